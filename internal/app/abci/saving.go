package abci

import (
	"fmt"
	"io/fs"
	"os"

	"tidewater.example/megablock/format"
)

// lookEvery is how many blocks pass between two looks at the application's files. It is
// well below keptBlocks, so that one which saves every block is always seen to in time.
const lookEvery = keptBlocks / 4

// A sighting is how the application's files looked after it had committed a block. ABCI cannot
// ask what is saved, but one whose files still look the same has saved nothing since.
type sighting struct {
	block int64
	files format.Hash
}

func sight(dir string, block int64) sighting {
	return sighting{block, format.Sum(appendFiles(nil, os.DirFS(dir), ".", true))}
}

// appendFiles leaves out a file that it cannot read about, as when a compaction has just deleted it.
// It may follow symbolic links, as to another disk, but no further ones from there, which could loop.
func appendFiles(list []byte, dir fs.FS, root string, follow bool) []byte {
	_ = fs.WalkDir(dir, root, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || entry.IsDir():
		case follow && entry.Type() == fs.ModeSymlink:
			list = appendFiles(list, dir, path, false)
		default:
			if info, err := entry.Info(); err == nil {
				list = fmt.Appendln(list, path, info.Size(), info.ModTime().UnixNano())
			}
		}
		return nil
	})
	return list
}

// watchAnew forgets what was seen of an earlier state, or of an earlier run of the application.
func (a *Adapter) watchAnew() {
	a.sighting = sight(a.stateDir(), a.committed)
	a.writtenAfter.Store(0)
}

// watch follows each commit, under the gate.
func (a *Adapter) watch() {
	if a.committed%lookEvery != 0 {
		return
	}
	now := sight(a.stateDir(), a.committed)
	if now.files != a.sighting.files {
		a.writtenAfter.Store(a.sighting.block)
	}
	a.sighting = now
}
