package harness

import (
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// SetPace gives a network that has not started the shortest blocks, and a window.
func (n *Network) SetPace(window format.Height) {
	n.SetBlockInterval(genesis.MinBlockInterval)
	n.SetWindow(window)
}

func BuiltIn(names ...string) []genesis.Application {
	return slices.DeleteFunc(apps.Genesis(1), func(a genesis.Application) bool { return !slices.Contains(names, a.Name) })
}

// Within reports whether a condition comes to hold in time.
func Within(limit time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(limit); !condition(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// A round is so many large transactions at once.
const (
	LargeBytes, RoundTxs = 100_000, 25
	RoundBytes           = LargeBytes * RoundTxs
)

func (v *Node) DataMiB() (bytes int64) {
	_ = filepath.WalkDir(v.DataDir(), func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil {
				bytes += info.Size()
			}
		}
		return nil
	})
	return bytes >> 20
}
