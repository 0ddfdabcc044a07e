package node

import (
	"maps"
	"os"
	"slices"
	"sync"
	"time"
)

// programs returns a function that names the applications which this node would run if the council added
// them now. Their sections need no restart, so it reads the configuration whenever that has changed.
func (n *node) programs() func() []string {
	var (
		mu       sync.Mutex
		names    []string
		modified time.Time
	)
	return func() []string {
		mu.Lock()
		defer mu.Unlock()
		if info, err := os.Stat(n.home.ConfigFile()); err == nil && !info.ModTime().Equal(modified) {
			c, _ := LoadConfig(n.home) // From a faulty one it would start none.
			names = slices.AppendSeq(slices.Clone(n.options.BuiltIn), maps.Keys(c.Applications))
			slices.Sort(names)
			names, modified = slices.Compact(names), info.ModTime()
		}
		return names
	}
}
