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

// followCorrections ends the run once the book has a config that the applications were not started with.
func (n *node) followCorrections(ctx context.Context) error {
	for changed := n.book.Changed(); n.book.Corrections() == n.corrections; changed = n.book.Changed() {
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
	return errNewConfig
}

// configOf returns the hash of the config that an application starts from.
func (s *settings) configOf(part format.Part) format.Hash {
	g, _ := s.book.GenesisOf(part)
	return format.Sum(g.Applications[part].Config)
}

// shelveOutdated moves aside what a corrected application has stored under another config, since it would start from that.
// Such data holds no more than a first state. A file beside the directory names the config that it is for.
func (n *node) shelveOutdated(name string, config format.Hash) error {
	dir := n.data.Application(name)
	mark := dir + ".config"
	if noted, err := os.ReadFile(mark); string(noted) == config.String() || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	n.children.keep(name, nil, "", config)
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
	return wholefile.Write(mark, []byte(config.String()), 0o600)
}
