package durable

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// An Odometer shows that a [Register]'s files have been overwritten in place with older content.
//
// Nothing in or about those files can show it, since a restore brings back their times too, and
// their time of last change also moves with chmod and chown. So the odometer is an empty file that
// has the register's serial in its name, and is renamed after each save. A restore must either leave
// the later name standing, or make the earlier one anew, which is then a copy.
//
// Where the file system keeps no time of birth, only the time of last change tells a copy, and a rename
// moves that too. There the odometer is a directory, and takes its identity from a [seal] inside it.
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
		found, telling, err := o.identify(name)
		if err != nil {
			return nil, err
		}
		if telling && found == stated && o.name == "" {
			o.name, o.identity = name, stated
		} else {
			o.others = append(o.others, name)
		}
		o.reading = max(o.reading, serial)
	}
	if o.directory, err = fs.OpenDir(o.dir); err != nil {
		return nil, err
	}
	return o, nil
}

// identify returns the identity of an odometer's file or directory, and whether that would tell it from a copy.
// A file system in memory gives no identity at all. Only tests use it, and its files pass for the originals.
func (o *Odometer) identify(name string) (id identity, telling bool, err error) {
	path := o.fs.PathJoin(o.dir, name)
	info, err := o.fs.Stat(path)
	if err != nil {
		return id, false, err
	}
	if info.IsDir() {
		return readSeal(o.fs.PathJoin(path, seal))
	}
	file, err := o.fs.Open(path)
	if err != nil {
		return id, false, err
	}
	id = identify(file)
	return id, id != identity{} || info.Sys() == nil, file.Close()
}

// seal names an empty file that is never touched once it is made. No restore can bring back its time of last
// change. Its time of modification lies far back, which shows up a file system that reports the one for the other.
const seal = "seal"

func readSeal(path string) (id identity, telling bool, err error) {
	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); errors.Is(err, os.ErrNotExist) {
		return id, false, nil
	} else if err != nil {
		return id, false, &os.PathError{Op: "stat", Path: path, Err: err}
	}
	return identity{Born: stat.Ctim.Nano()}, stat.Ctim.Nano() > stat.Mtim.Nano(), nil
}

// create makes a new odometer under a name, in place of whatever a crash has left there.
func (o *Odometer) create(name string) (identity, error) {
	path := o.fs.PathJoin(o.dir, name)
	if err := o.fs.RemoveAll(path); err != nil {
		return identity{}, err
	}
	file, err := o.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return identity{}, err
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return identity{}, err
	}
	if id, telling, err := o.identify(name); telling || err != nil {
		return id, err
	}

	if err := errors.Join(o.fs.Remove(path), o.fs.MkdirAll(path, 0o700)); err != nil {
		return identity{}, err
	}
	sealPath := o.fs.PathJoin(path, seal)
	if file, err = o.fs.Create(sealPath, vfs.WriteCategoryUnspecified); err != nil {
		return identity{}, err
	}
	if err := errors.Join(os.Chtimes(sealPath, time.Time{}, time.Unix(1e9, 0)), file.Sync(), file.Close(), SyncDir(o.fs, path)); err != nil {
		return identity{}, err
	}
	id, _, err := o.identify(name)
	return id, err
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
		id, err := o.create(draft)
		if err != nil {
			return err
		}
		o.name, o.identity = draft, id
	}
	for _, other := range o.others {
		if err := o.fs.RemoveAll(o.fs.PathJoin(o.dir, other)); err != nil {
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
