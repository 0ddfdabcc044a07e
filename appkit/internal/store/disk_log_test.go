package store

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/must"
)

// So it is after a release without the log has saved some heights.
func TestNoHeightIsReadAcrossAGapInTheLog(t *testing.T) {
	at := func(height format.Height) model { return model{"height": fmt.Sprint(height)} }
	for _, gap := range []format.Height{2, 3} {
		options := optionsFor(vfs.NewMem(), at(0))
		options.Keep = Retention{Least: 8, Most: 8}
		s := open(t, options)
		for height := range format.Height(4) {
			commit(t, s, at(height+1))
			must.Do(s.saver.save())
		}
		db := s.saver.disk.db
		must.Do(errors.Join(db.Delete(heightKey(segmentPrefix, gap), pebble.NoSync), db.Flush(), s.Close()))
		s = open(t, options)
		if err, oldest := checkHeight(s, 1, at(1)), must.Get(s.Info()).Oldest; !errors.Is(err, protocol.ErrHeightNotKept) || oldest != gap+1 {
			t.Errorf("with a gap after height %d, the oldest is %d, and height 1 is read with: %v", gap, oldest, err)
		}
	}
}
