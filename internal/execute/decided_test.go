package execute

import (
	"testing"

	"tidewater.example/megablock/format"
)

// A full cut may be only 256 transactions, and an application that is down lets none be forgotten.
func TestHeldMegablocksAreBoundedInBytes(t *testing.T) {
	var d decidedBlocks
	for height := range format.Height(maxHeldBlocks) {
		d.add(&decidedBlock{manifest: &format.Manifest{Height: height}, bytes: format.MaxCutBytes})
	}
	if held := len(d.held) * format.MaxCutBytes; held > maxHeldItems*itemBytes {
		t.Errorf("%d MiB are held", held>>20)
	}
}
