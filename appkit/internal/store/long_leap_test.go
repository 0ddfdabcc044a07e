package store

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
)

// countWrites returns how many writes lead from one height to another.
func countWrites(s *Store, from, to format.Height) (count int, err error) {
	for page := range protocol.WritesPages {
		err = errors.Join(err, s.Writes(from, to, page, atOnce, func(writes []trie.Change) error { count += len(writes); return nil }))
	}
	return count, err
}

func TestAShortLeapIsServedHoweverMuchHasChangedSince(t *testing.T) {
	t.Parallel()
	const valueBytes, last = 1000, 20
	options := reaching(vfs.NewMem(), last)
	options.mergedBytes = last / 2 * valueBytes
	s := open(t, options)
	for height := range last {
		commit(t, s, model{"hot": fmt.Sprint(height, strings.Repeat("x", valueBytes))})
		must.Do(s.saver.save())
	}
	if count, err := countWrites(s, 1, 3); count != 1 || err != nil {
		t.Errorf("two heights have %d writes: %v", count, err)
	}
	if _, err := countWrites(s, 1, last); !errors.Is(err, protocol.ErrBadQuery) {
		t.Errorf("all heights are merged within the bound: %v", err)
	}
}

// The lease keeps the snapshot's height for as long as its import takes, but not the log from there on.
func TestACopyCanLeapFromASnapshotThatTookLongerThanTheLogReaches(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "a copy cannot leap after an import that outlasts its peers' logs")
	const reach, imported = 20, 1
	s := open(t, reaching(vfs.NewMem(), reach))
	for height := range 2 * reach {
		commit(t, s, model{"a": fmt.Sprint(height)})
		must.Get(s.Export(imported, 0, 0))
		must.Do(s.saver.save())
	}
	if _, err := countWrites(s, imported, imported+reach); errors.Is(err, protocol.ErrHeightNotKept) {
		bug.Errorf("the writes since the snapshot are gone")
	} else if err != nil {
		t.Error(err)
	}
}
