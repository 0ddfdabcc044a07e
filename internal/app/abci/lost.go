package abci

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
)

// hasLostState reports whether the application's files are all gone, and the journal alone cannot make a block again.
func (a *Adapter) hasLostState(block int64) (bool, error) {
	if hasFiles(a.stateDir()) || a.config.Strict {
		return false, nil
	}
	s, err := a.journalStart(block)
	if err == nil {
		_, err = a.journal.heads(int64(s.Height), block)
	}
	if errors.Is(err, errNoBlock) {
		return true, nil
	}
	return false, err
}

// replaceLostState puts the newest copy of the files in their place, from which the journal leads on. Without one it goes
// back to the genesis, if the node can then import a snapshot, and reports that it has.
func (a *Adapter) replaceLostState(block int64) (atGenesis bool, _ error) {
	for _, copied := range slices.Backward(a.copies) {
		if _, err := a.journal.block(copied); err != nil {
			continue
		}
		a.config.Logger.Warn("the application's files are gone, and a copy takes their place", "copy", a.copyDir(copied))
		if err := a.buildAnew(copied, func() error { return nil }); err != nil {
			return false, a.unusable(err)
		}
		a.process.stop()
		return false, a.discard(a.previousDir())
	}
	if !a.settings.Snapshots || len(a.copies) > 0 {
		return false, nil
	}
	// The files may only be out of reach, as on a disk that is not mounted.
	aside := filepath.Join(a.config.Dir, fmt.Sprint("journal.", block))
	if err := a.journal.copyTo(aside); err != nil {
		return false, err
	}
	a.config.Logger.Warn("the application's files are gone, so it starts anew. If they turn up, they need the journal that is kept", "journal", aside)
	return true, a.startAtGenesis()
}
