package abci

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/internal/base/durable"
)

// A file is a regular file, a directory or a symbolic link among an application's.
type file struct {
	name   string // from the top of the application's directory
	path   string // where it really is
	mode   fs.FileMode
	size   int64
	link   string // of a link: where it leads in a copy
	linked bool   // it is reached by a link out of the directory
}

// listFiles lists a directory and all below it, parents first. It follows links that lead elsewhere, as to
// another disk. It leaves out what cannot be read, since the application runs as the same user.
func listFiles(dir string) ([]file, error) {
	dir, err := filepath.Abs(dir)
	if err == nil {
		dir, err = filepath.EvalSymlinks(dir)
	}
	if err != nil {
		return nil, err
	}
	var files []file
	// A tree is the directory, or the target of a link that leads out of the earlier ones.
	trees := []file{{name: ".", path: dir}}
	for i := 0; i < len(trees); i++ {
		top := trees[i]
		if err := filepath.WalkDir(top.path, func(path string, entry fs.DirEntry, err error) error {
			var info fs.FileInfo
			if err == nil {
				info, err = entry.Info()
			}
			if err != nil {
				return unlessDenied(err)
			}
			name, _ := top.nameOf(path)
			f := file{name: name, path: path, mode: info.Mode(), size: info.Size(), linked: i > 0}
			if f.mode.Type() == fs.ModeSymlink {
				var elsewhere string
				if f.link, elsewhere, err = f.resolve(trees); elsewhere != "" {
					trees = append(trees, file{name: name, path: elsewhere})
					return nil
				}
			}
			if f.mode.Type()&^(fs.ModeDir|fs.ModeSymlink) == 0 {
				files = append(files, f)
			}
			return err
		}); err != nil {
			return nil, err
		}
	}
	return files, nil
}

func unlessDenied(err error) error {
	if errors.Is(err, fs.ErrPermission) {
		return nil
	}
	return err
}

// nameOf returns the name of what lies at a path, if that is f or below it.
func (f file) nameOf(path string) (name string, below bool) {
	rest, err := filepath.Rel(f.path, path)
	return filepath.Join(f.name, rest), err == nil && filepath.IsLocal(rest)
}

// resolve returns either what a link should be in a copy, or its target if that is a new tree.
func (f file) resolve(trees []file) (link, elsewhere string, err error) {
	if target, err := filepath.EvalSymlinks(f.path); err == nil {
		for _, tree := range trees {
			if name, below := tree.nameOf(target); below {
				link, err = filepath.Rel(filepath.Dir(f.name), name)
				return link, "", err
			}
		}
		info, err := os.Stat(target)
		_, above := file{path: target}.nameOf(trees[0].path)
		if err == nil && !above && (info.IsDir() || info.Mode().IsRegular()) {
			return "", target, nil
		}
	}
	link, err = os.Readlink(f.path)
	return link, "", err
}

// syncFiles makes a directory's content survive a power loss. Nothing may be changing it,
// since a file that has changed is written again.
func syncFiles(inventory *durable.Inventory, dir string) error {
	return syncEach(dir, inventory.SyncFile)
}

func syncEach(dir string, sync func(path string) error) error {
	files, err := listFiles(dir)
	for _, f := range files {
		if f.link == "" {
			err = errors.Join(err, sync(f.path))
		}
	}
	return err
}

// hasLinkOut reports whether a directory has a link that leads out of it.
func hasLinkOut(dir string) bool {
	files, _ := listFiles(dir)
	return slices.ContainsFunc(files, func(f file) bool { return f.linked })
}

// mountsIn returns the mount points that are a directory or lie below it.
func mountsIn(dir string) (points []string, _ error) {
	parent, err := filepath.Abs(filepath.Dir(dir))
	if err == nil {
		parent, err = filepath.EvalSymlinks(parent)
	}
	if err != nil {
		return nil, err
	}
	// Device numbers would not show a bind mount. Only Linux has this table.
	table, _ := os.ReadFile("/proc/self/mountinfo")
	unescape := strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)
	top := file{path: filepath.Join(parent, filepath.Base(dir))}
	for line := range strings.Lines(string(table)) {
		if fields := strings.Split(line, " "); len(fields) > 4 {
			point := unescape.Replace(fields[4])
			if _, below := top.nameOf(point); below && !slices.Contains(points, point) {
				points = append(points, point)
			}
		}
	}
	return points, nil
}

// checkMovable fails with EBUSY if a directory is a mount point or has one below it. The kernel would move the
// second kind, and after a reboot the mounted files would be back at the old path, there to pass for debris.
func checkMovable(dir string) error {
	points, err := mountsIn(dir)
	if len(points) > 0 {
		return fmt.Errorf("%s is a mount point, so the state cannot be moved aside (%w): mount %s instead", points[0], syscall.EBUSY, filepath.Dir(dir))
	}
	return err
}

// checkRemovable fails if a directory is a mount point or has one below it. The adapter
// has built nothing on a mount, and [os.RemoveAll] would empty one before it failed.
func checkRemovable(dir string) error {
	points, err := mountsIn(dir)
	if len(points) > 0 {
		return fmt.Errorf("%s is to be deleted, but %s is a mount point: unmount it, and start again", dir, points[0])
	}
	return err
}

// checkRoom fails unless a copy of a directory would leave half of the room that is free at a path. The
// node needs room too, and a replay, during which the node is stopped, needs it for a copy of the copy.
func checkRoom(from, at string) error {
	files, err := listFiles(from)
	if err != nil {
		return err
	}
	var size uint64
	for _, f := range files {
		size += uint64(f.size)
	}
	if disk, err := vfs.Default.GetDiskUsage(at); err == nil && size > disk.AvailBytes/2 {
		return fmt.Errorf("%s has %d MiB, and only %d are free", from, size>>20, disk.AvailBytes>>20)
	}
	return nil
}

// copyFiles makes a synced copy of a directory, which shares nothing with it.
func copyFiles(inventory *durable.Inventory, from, to string) error {
	files, err := listFiles(from)
	if err != nil {
		return err
	}
	for _, f := range files {
		if err := f.copyTo(filepath.Join(to, f.name)); err != nil {
			return err
		}
	}
	return syncEach(to, inventory.SyncOwn)
}

func (f file) copyTo(path string) error {
	switch {
	case f.link != "":
		return os.Symlink(f.link, path)
	case f.mode.IsDir():
		return os.MkdirAll(path, f.mode.Perm()|0o700)
	}
	in, err := os.Open(f.path)
	if err != nil {
		return unlessDenied(err)
	}
	defer in.Close()
	out, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, f.mode.Perm())
	if err != nil {
		return err
	}
	_, err = io.Copy(out, in)
	return errors.Join(err, out.Close())
}
