package store

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/ranges"
	"tidewater.example/megablock/internal/base/must"
)

func TestPastHeightsLeaveTheMemoryToTheLogWhenItIsShort(t *testing.T) {
	t.Parallel()
	const heights, recordBytes = 40, 250_000
	at := func(height format.Height) model {
		return model{"large": fmt.Sprint(height, strings.Repeat("x", recordBytes))}
	}
	options := optionsFor(vfs.NewMem(), at(0))
	options.Memory, options.Keep = 16<<20, Retention{Least: 64, Most: 64}
	s := open(t, options)
	for height := range format.Height(heights) {
		must.Do(s.saver.save())
		commit(t, s, at(height+1))
	}
	if kept := (len(s.kept) - 1) * recordBytes; kept > int(options.Memory/4) {
		t.Errorf("its past heights take %d bytes of memory", kept)
	}
	must.Do(checkHeight(s, 1, at(1)))
	must.Get(s.ExportRange(ranges.Want{Height: 1}))
}
