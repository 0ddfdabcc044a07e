package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/durable"
	"tidewater.example/megablock/internal/base/wholefile"
)

var errNewConfig = errors.New("the council has corrected an application's config")

// configMark is a file in a corrected application's directory, so that it goes with any copy. It names the config that the data is for.
const configMark = "megablock.config"

// markEvery is how soon a directory that was emptied beside the running node has its mark again.
const markEvery = time.Second

// followCorrections ends the run once the book has a config that the applications were not started with.
func (n *node) followCorrections(ctx context.Context) error {
	var marking <-chan time.Time
	if n.corrections > 0 {
		marking = time.Tick(markEvery)
	}
	for changed := n.book.Changed(); n.book.Corrections() == n.corrections; changed = n.book.Changed() {
		select {
		case <-changed:
		case <-marking:
			n.marked.Range(func(dir, config any) bool {
				if _, err := os.Lstat(filepath.Join(dir.(string), configMark)); errors.Is(err, fs.ErrNotExist) {
					_ = markConfig(dir.(string), config.(format.Hash)) // The directory may be gone too, or its disk full.
				}
				return true
			})
		case <-ctx.Done():
			return nil
		}
	}
	return errNewConfig
}

func markConfig(dir string, config format.Hash) error {
	return wholefile.Write(filepath.Join(dir, configMark), []byte(config.String()), 0o600)
}

// configOf returns the hash of the config that an application starts from.
func (s *settings) configOf(part format.Part) format.Hash {
	g, _ := s.book.GenesisOf(part)
	return format.Sum(g.Applications[part].Config)
}

// shelveOutdated moves aside what a corrected application has stored under another config, since it would start from that.
// Such data holds no more than a first state.
func (n *node) shelveOutdated(name string, config format.Hash) (err error) {
	dir := n.data.Application(name)
	defer func() {
		if err == nil {
			n.marked.Store(dir, config)
		}
	}()
	if noted, err := os.ReadFile(filepath.Join(dir, configMark)); string(noted) == config.String() || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	n.children.kill(name) // It has never run anything, may hang, and the chain waits for this node.
	if err := durable.MakeDir(vfs.Default, dir); err != nil {
		return err
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	shelf := fmt.Sprint("outdated.", time.Now().UnixNano()) // within it, since it may be a mount point
	for _, entry := range entries {
		if entry.Name() == "lost+found" {
			continue
		}
		if err := errors.Join(os.MkdirAll(filepath.Join(dir, shelf), 0o700), os.Rename(filepath.Join(dir, entry.Name()), filepath.Join(dir, shelf, entry.Name()))); err != nil {
			return fmt.Errorf("%s is of a config that the council has replaced, so empty it: %w", dir, err)
		}
	}
	if err := durable.SyncDir(vfs.Default, dir); err != nil {
		return err
	}
	if _, err := os.Lstat(filepath.Join(dir, shelf)); err == nil {
		n.log.Warn("an application's data is of a config that the council has replaced, and was moved aside", "application", name, "dir", filepath.Join(dir, shelf))
	}
	return markConfig(dir, config)
}
