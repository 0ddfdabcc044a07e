package replica

import (
	"context"
	"errors"
	"fmt"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/rules/order"
)

// errReplaced takes a copy whose state has been replaced back to the start, like a process that has restarted.
var errReplaced = errors.New("its state has been replaced")

// restore offers catch-up the copy, which stands at a height.
func (d *driver) restore(ctx context.Context, height format.Height) error {
	restored, err := d.replaceState(ctx, height)
	if err == nil && restored {
		return errReplaced
	}
	d.offered = true
	return err
}

// replaceState lets catch-up replace the process's state at height by a snapshot.
//
// A snapshot cannot show that the application is mended. So a dissenting copy runs the height that it got wrong again, unless it
// cannot get there, or its operator has deleted its data. Height 0 shows that only of a copy that had saved some.
func (d *driver) replaceState(ctx context.Context, height format.Height) (restored bool, err error) {
	rulesFrom := d.info.RulesFrom
	if unnamed := min(d.node.Unnamed(d.Part), d.haltHeight); unnamed > height {
		if height == 0 && d.history.Book().Absent(d.Part) > 0 { // A replay would read all of history, and find nothing.
			return true, d.leap(ctx, height, unnamed)
		}
		if _, _, err := d.node.Decided(height+1, d.Part); err == nil && height+1 >= rulesFrom {
			return false, nil
		}
		return true, d.leap(ctx, height, unnamed)
	}
	if (height > 0 || d.unsaved) && height < d.dissenting() && height+1 >= rulesFrom {
		// What is only damaged will be fetched again, and a read that has failed will be tried again.
		_, _, err := d.node.Decided(height+1, d.Part)
		if err == nil || errors.As(err, new(*order.DamagedError)) || errors.Is(err, order.ErrUnreadable) {
			return false, err
		}
	}
	if err := d.holdDissent(height); err != nil {
		return false, err
	}
	return d.catchup.RestoreApplication(ctx, d.Part, d.informed(), height)
}

// leap takes the place of a snapshot while no manifest has given a root to check one against.
// Nothing has run by then, so the process has the state of the later height already.
func (d *driver) leap(ctx context.Context, from, to format.Height) error {
	if err := d.history.Sync(); err != nil {
		return fatalError{err}
	}
	info, err := d.process.Info(ctx)
	if err != nil {
		return fmt.Errorf("info: %w", err)
	}
	if info.Height != from {
		return errRestarted
	}
	if _, err := d.process.Commit(ctx, info.Version, to); err != nil {
		return fmt.Errorf("commit: %w", err)
	}
	return nil
}
