package durable

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// An Odometer shows that a [Register]'s files have been overwritten in place with older content.
//
// Nothing in or about those files can show it, since a restore brings back their times too, and
// their time of last change also moves with chmod and chown. So the odometer is an empty file that
// has the register's serial in its name, and is renamed after each save. A restore must either leave
// the later name standing, or make the earlier one anew, which is then a copy.
//
// A crash between a save and the rename leaves the reading too low, but nothing leaves it too high.
//
// An Odometer is not safe for concurrent use.
type Odometer struct {
	fs          vfs.FS
	dir, prefix string
	directory   vfs.File // stays open, so that a process which is short of descriptors can still save

	reading  uint64
	name     string   // of the file that is no copy, if there is one
	identity identity // of that file
	others   []string
}

// OpenOdometer reads the odometer whose file begins with path. It changes nothing.
func OpenOdometer(fs vfs.FS, path string) (*Odometer, error) {
	o := &Odometer{fs: fs, dir: fs.PathDir(path), prefix: fs.PathBase(path) + "-"}
	names, err := fs.List(o.dir)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	for _, name := range names {
		var serial uint64
		var stated identity
		rest, ours := strings.CutPrefix(name, o.prefix)
		if _, err := fmt.Sscanf(rest, "%d-%d-%d", &serial, &stated.Inode, &stated.Born); !ours || err != nil {
			continue
		}
		file, err := fs.Open(fs.PathJoin(o.dir, name))
		if err != nil {
			return nil, err
		}
		if identify(file) == stated && o.name == "" {
			o.name, o.identity = name, stated
		} else {
			o.others = append(o.others, name)
		}
		if err := file.Close(); err != nil {
			return nil, err
		}
		o.reading = max(o.reading, serial)
	}
	if o.directory, err = fs.OpenDir(o.dir); err != nil {
		return nil, err
	}
	return o, nil
}

// Close releases the directory.
func (o *Odometer) Close() error { return o.directory.Close() }

// Reading returns a serial that the register has reached.
func (o *Odometer) Reading() uint64 { return o.reading }

// Copied reports whether the odometer is a copy or is missing, so that its reading proves nothing.
func (o *Odometer) Copied() bool { return o.name == "" }

// Set takes the serial of a save that has returned, and syncs it. If a power loss
// could take the reading back, a backup from just before would pass for the register.
func (o *Odometer) Set(serial uint64) error {
	if o.Copied() {
		draft := o.prefix + "new"
		file, err := o.fs.Create(o.fs.PathJoin(o.dir, draft), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		o.name, o.identity = draft, identify(file)
		if err := errors.Join(file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	for _, other := range o.others {
		if err := o.fs.Remove(o.fs.PathJoin(o.dir, other)); err != nil {
			return err
		}
	}
	name := fmt.Sprintf("%s%d-%d-%d", o.prefix, serial, o.identity.Inode, o.identity.Born)
	if name != o.name {
		if err := o.fs.Rename(o.fs.PathJoin(o.dir, o.name), o.fs.PathJoin(o.dir, name)); err != nil {
			return err
		}
	}
	o.reading, o.name, o.others = serial, name, nil
	return o.directory.Sync()
}
