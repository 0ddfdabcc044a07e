package simulation

import "github.com/cockroachdb/pebble/v2/vfs"

// In the upper half of each billion of seeds, the fragile validator is also rolled back across
// reboots, and moves between two machines. It must sign nothing twice all the same.
// Only there do whole nodes have the guard against stale time.
func (w *world) hasRelapses() bool { return w.seed%turnoverSeeds > turnoverSeeds/2 }

// A machine is what a validator leaves behind when it moves to another.
type machine struct {
	disk *vfs.MemFS
	memo *memo
}

// relapse strikes the fragile validator, in a world that has relapses.
func (w *world) relapse() {
	for _, n := range w.nodes {
		if !w.hasRelapses() || !n.fragile || !n.hasKey() || !w.mayForget(n) || w.oneIn(3) {
			continue
		}
		if w.oneIn(4) {
			n.backUp()
			continue
		}
		n.kill()
		next := machine{n.backup, new(memo)}
		if w.oneIn(2) {
			w.strike("rollback and reboot", n)
		} else {
			w.strike("move to the other machine", n)
			if n.spare.disk == nil {
				n.spare = machine{vfs.NewMem(), new(memo)}
			}
			next, n.spare = n.spare, machine{n.engineDisk.CrashClone(noLoss(w.dice)), n.memo}
		}
		n.wipe()
		replaceDir(n.engineDisk, next.disk, signerDir)
		n.memo, n.rebooted, n.rolledBack = next.memo, true, true
		w.later(n.start)
	}
}
