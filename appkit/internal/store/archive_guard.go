package store

// An archive may hold the only copy of past states. Two notes beside state/ and archive/ see
// that the loss of either costs no states, until the operator has removed the note that the error names.

import (
	"errors"
	"fmt"
	"io/fs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/durable"
)

const (
	guardText = "This application keeps its past states in archive/. While this file exists, it does not start without them.\n"
	lossText  = "%d is the height at which state/ was lost. While this file exists, the application imports no state until it is back there.\n"
)

func lossNote(o Options) string { return o.FS.PathJoin(o.Dir, "state.lost") }

func guardNote(o Options) string { return o.FS.PathJoin(o.Dir, "archive.guard") }

func isGuarded(o Options) bool {
	_, err := o.FS.Stat(guardNote(o))
	return err == nil
}

func guard(o Options) error {
	if isGuarded(o) {
		return nil
	}
	return durable.ReplaceFile(o.FS, guardNote(o), []byte(guardText))
}

func lostArchive(o Options) error {
	return fmt.Errorf("archive/ is missing or empty: stop the node and put back a copy. If the node has every height, move the whole directory aside instead, "+
		"and it replays them. Or remove %s to go on without the earlier states", guardNote(o))
}

// checkPresent fails if a state has had an archive, and that is gone. It creates nothing, so that a copy can be put back.
func checkPresent(o Options, saved state) error {
	if saved.height == 0 || !isGuarded(o) {
		return nil
	}
	if names, err := o.FS.List(archiveDir(o)); errors.Is(err, fs.ErrNotExist) || err == nil && len(names) == 0 {
		return lostArchive(o)
	}
	return nil // Opening it meets any other fault.
}

// checkLosses fails if the archive has been emptied, and notes how far it had come if the state has been lost.
//
// That a state lies below its archive shows no loss, since a crash between their two writes leaves it so.
func (a *archive) checkLosses(o Options, head state, found bool) error {
	switch newest, err := a.newestHeight(); {
	case err != nil:
		return err
	case newest == 0 && head.height > 0 && isGuarded(o):
		return lostArchive(o)
	case newest > 0 && !found:
		return durable.ReplaceFile(o.FS, lossNote(o), fmt.Appendf(nil, lossText, newest))
	}
	return nil
}

// checkMaySkip fails if the state has been lost, and has yet to regain its height. A copy of it could run the heights that an import would skip.
func (s *Store) checkMaySkip() error {
	o := s.options
	if !o.Archive {
		return nil
	}
	note, err := o.FS.Open(lossNote(o))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer note.Close()
	var lost format.Height
	if _, err := fmt.Fscanf(note, lossText, &lost); err != nil {
		return fmt.Errorf("read %s: %w: remove it to let the application skip heights", lossNote(o), err)
	}
	head, err := s.head()
	if err != nil {
		return err
	}
	if head.tree.Release(); head.height < lost {
		return fmt.Errorf("state/ was lost at height %d, and is now at %d: stop the node and put back a newer copy, or remove %s to skip the states since", lost, head.height, lossNote(o))
	}
	return nil
}
