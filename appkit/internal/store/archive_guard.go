package store

// An archive may hold the only copy of past states. A note beside state/ and archive/ says that they belong together,
// so that the loss of either costs no states until the operator has removed the note.

import (
	"errors"
	"fmt"
	"io/fs"

	"tidewater.example/megablock/internal/base/durable"
)

const guardText = "This application keeps its past states in archive/. While this file exists, it gives up none because state/ or archive/ is lost.\n"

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

// checkMaySkip fails if the state lies below its archive's newest. It has then been lost, and a better copy could run
// the heights that an import would skip.
func (s *Store) checkMaySkip() error {
	head, err := s.head()
	if err != nil {
		return err
	}
	head.tree.Release()
	if a := s.saver.archive; a != nil && head.height < a.found && isGuarded(s.options) {
		return fmt.Errorf("state/ is at height %d and archive/ at %d: stop the node and put back a newer state/, or remove %s to skip the states since",
			head.height, a.found, guardNote(s.options))
	}
	return nil
}
