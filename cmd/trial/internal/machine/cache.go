package machine

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// TrimCache has the kernel drop the files under a directory from its cache, those written longest ago first, down
// to a limit. That is about what a smaller machine would do, and unlike a cgroup it takes no privilege.
// It returns the bytes that stay, which may be more if they are not yet on the disk.
func TrimCache(dir string, limit int64) (cached int64, err error) {
	type file struct {
		path    string
		written time.Time
		cached  int64
	}
	var files []file
	err = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, gone error) error {
		if gone != nil || !entry.Type().IsRegular() {
			return nil //nolint:nilerr // Files come and go.
		}
		return withFile(path, func(f *os.File) error {
			bytes, err := cachedBytes(f)
			if bytes == 0 {
				return err
			}
			info, err := f.Stat()
			if err == nil {
				files, cached = append(files, file{path, info.ModTime(), bytes}), cached+bytes
			}
			return err
		})
	})
	slices.SortFunc(files, func(a, b file) int { return a.written.Compare(b.written) })
	for ; err == nil && cached > limit && len(files) > 0; files = files[1:] {
		cached -= files[0].cached
		err = withFile(files[0].path, func(f *os.File) error {
			dropErr := dropCache(f)
			left, err := cachedBytes(f)
			cached += left
			return errors.Join(dropErr, err)
		})
	}
	return cached, err
}

// withFile passes over a file that has been deleted.
func withFile(path string, do func(*os.File) error) error {
	f, err := os.Open(path)
	if os.IsNotExist(err) {
		return nil
	} else if err != nil {
		return err
	}
	defer f.Close()
	return do(f)
}
