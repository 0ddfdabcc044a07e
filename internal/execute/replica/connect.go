package replica

import (
	"context"
	"errors"
	"fmt"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
)

// connect asks the process what state it has.
func (d *driver) connect(ctx context.Context) error {
	info, err := d.informed().Info(ctx)
	if err != nil {
		return fmt.Errorf("info: %w", err)
	}
	d.phase, d.info = found, info
	if !info.Bundles && !d.SinglesOnly {
		return nil // It is refused, and so counts for nothing.
	}
	d.mu.Lock()
	d.committed, d.durable, d.program = info.Height, min(d.durable, info.Durable), info
	d.changed.Fire()
	d.mu.Unlock()
	// The process may have come back lower, and pruning does not wait for the next height.
	d.node.Retain()
	return nil
}

// identify begins the checks of a state whose height the node has reached.
func (d *driver) identify() error {
	d.phase = restoring
	return d.checkFirstRoot(d.info)
}

// open begins a session, if the process has a committed state and can run what is queued there.
func (d *driver) open(ctx context.Context) error {
	info := d.info
	if err := d.checkStart(info); err != nil || d.phase == diverged {
		return err
	}
	if refusal, err := d.tryBacklog(ctx, info); err != nil {
		return err
	} else if refusal.Ordered != 0 {
		d.refused = amended{Application: d.process, version: info.Version, refusal: refusal}
		return nil
	}
	// History may be an older copy than the process's store, and lack its results.
	if err := d.history.Skip(d.Part, info.Height); err != nil {
		return fatalError{err}
	}
	d.setSession(newSession(ctx, d.Replica, info), info)
	d.phase, d.offered = following, false
	d.node.Retain()
	d.log.Info("application is running", "release", info.Release, "height", info.Height)
	return nil
}

// checkFirstRoot stands in for the manifests until one gives the application's root. Nothing has run
// by then, so a process must still have the root that this node saw at height 0.
func (d *driver) checkFirstRoot(info protocol.Info) error {
	if info.Height == 0 {
		if info.NeedsSnapshot || info.IsFounding() { // It has not made that state.
			return nil
		}
		if err := d.history.SetFirstRoot(d.Part, info.Root); err != nil {
			return fatalError{err}
		}
		return nil
	}
	if d.node.Unnamed(d.Part) == 0 {
		return nil
	}
	first, err := d.history.FirstRoot(d.Part)
	if err != nil {
		return fmt.Errorf("read its first root: %w", err)
	}
	if info.Root != first {
		return fmt.Errorf("it has a state of height %d that this node did not give it, and this chain has run nothing of it yet: stop it and delete its data", info.Height)
	}
	return nil
}

// checkStart finds the copy diverged, unless the process starts from a committed state.
func (d *driver) checkStart(info protocol.Info) error {
	var committed format.SubBlock
	if info.Height > 0 {
		record, err := d.history.Record(info.Height)
		if err != nil {
			return fmt.Errorf("check its state at height %d: %w", info.Height, err)
		}
		committed = record.Manifest.App(d.Part)
	}
	if committed.IsUnnamed() { // The first manifest with a root will tell.
		if info.Root == (format.Hash{}) {
			return errors.New("its root is zero, which the protocol forbids")
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		d.genesisRoot = info.Root
		return nil
	}
	want := committed.Root
	if info.Root == want {
		return d.endDissent(info.Height, info.Height)
	}
	if err := d.dissentOverDamage(info.Height, info.Durable); err != nil {
		return err
	}
	d.log.Error("ALARM: the application's stored state is not the committed one; stop it and delete its data, and it will be restored",
		"height", info.Height, "root", info.Root, "committed", want)
	d.phase = diverged
	return nil
}
