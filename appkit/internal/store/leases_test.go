package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
)

func TestAnImporterGetsALeaseAfterHostileOnes(t *testing.T) {
	bug := knownbug.Expect(t, "four peers can take all of an application's leases on snapshots")
	const honest = maxLeasedHeights + 1
	s := open(t, optionsFor(vfs.NewMem(), nil))
	for height := format.Height(1); height < 40; height++ {
		if commit(t, s, model{"a": fmt.Sprint(height)}); height <= honest {
			must.Get(s.Export(height, 0, int(height)))
		}
		must.Do(s.saver.save())
	}
	if _, err := s.Export(honest, 0, honest); err != nil {
		bug.Errorf("the fifth importer cannot go on: %v", err)
	}
}
