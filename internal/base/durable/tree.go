package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sync/errgroup"
)

// syncsAtOnce lets one flush of the disk serve many files.
const syncsAtOnce = 64

// SyncTree makes a real directory durable with all that it holds. A store takes the files that it
// finds for synced, but whoever has moved or copied them there has left them in the page cache.
//
// It follows links only at dir and directly in it, and passes over what is missing or not ours to read.
// It must run before the stores are opened, since closing a file releases this process's lock on it.
func SyncTree(dir string) error {
	var syncs errgroup.Group
	syncs.SetLimit(syncsAtOnce)
	sync := func(path string) { syncs.Go(func() error { return SyncPath(path) }) }
	var walk func(root string, follow bool) error
	walk = func(root string, follow bool) error {
		root, err := filepath.EvalSymlinks(root)
		if err != nil {
			return ours(err)
		}
		sync(filepath.Dir(root))
		return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			switch {
			case err != nil:
				return ours(err)
			case entry.IsDir(), entry.Type().IsRegular():
				sync(path)
			case entry.Type() == fs.ModeSymlink && follow && filepath.Dir(path) == root:
				return walk(path, false)
			}
			return nil
		})
	}
	return errors.Join(walk(dir, true), syncs.Wait())
}

// SyncPath makes a real file or directory durable, unless it is missing or not ours to read.
func SyncPath(path string) error {
	file, err := os.Open(path)
	if err == nil {
		err = errors.Join(file.Sync(), file.Close())
	}
	if errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS) {
		return nil // A file system that is only read has nothing to sync.
	}
	return ours(err)
}

func ours(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return nil
	}
	return err
}
