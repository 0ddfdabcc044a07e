package node

import (
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// programs returns a function that names the applications which this node would run if the council added
// them now, and the files of [Options.Programs] that are installed. Their sections need no restart, so it reads
// the configuration whenever that has changed.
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
		installed := slices.Clip(names)
		for _, name := range slices.Sorted(maps.Keys(n.options.Programs)) {
			if _, err := os.Stat(n.options.Programs[name]); err == nil {
				installed = append(installed, filepath.Base(n.options.Programs[name]))
			}
		}
		return installed
	}
}

// programOf returns what an application's config names as its program. That only chooses
// among [Options.Programs], so the chain can never make a node run a command.
func (s *settings) programOf(name string) string {
	part, _ := s.book.Network().Part(name)
	g, _ := s.book.GenesisOf(part)
	var config struct{ Program string }
	_ = json.Unmarshal(g.Applications[part].Config, &config) // Most configs name none.
	return config.Program
}
