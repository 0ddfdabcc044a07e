package durable

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"maps"
	"os"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// InventoryName is the file of an [Inventory] in the directory that it belongs to.
const InventoryName = "inventory"

// An Inventory lists the files that need only a sync, each in one state.
//
// The kernel reports a failed write to one sync, and then takes the pages for written. So a sync proves nothing
// about what another program has put into a file. A file is therefore written again unless it is listed,
// and is listed once that is done, or if it was written through [Inventory.FS].
//
// An inventory that is lost, damaged, old or copied only has more files written again.
// The zero value keeps its list in memory.
type Inventory struct {
	path string

	mu      sync.Mutex
	files   map[stamp]string // with their paths, once they have been met
	written int64            // how many stamps its own file has
	limit   int64            // at how many those of the past are dropped, unless it is zero
}

// A stamp stands for one state of one file. No program can set the time of change that it covers.
type stamp uint64

const noStamp stamp = 0

const (
	stampBytes = 8
	// minStamps keeps a short list from being written anew all the time.
	minStamps = 1024
)

func stampOf(stat *unix.Stat_t, err error) stamp {
	if err != nil || stat.Mode&unix.S_IFMT != unix.S_IFREG {
		return noStamp
	}
	hash := fnv.New64a()
	fmt.Fprint(hash, stat.Ino, stat.Size, stat.Mtim.Nano(), stat.Ctim.Nano())
	return stamp(hash.Sum64())
}

func stampOfFile(file vfs.File) stamp {
	var stat unix.Stat_t
	return stampOf(&stat, unix.Fstat(int(file.Fd()), &stat))
}

func stampAt(path string) stamp {
	var stat unix.Stat_t
	return stampOf(&stat, unix.Stat(path, &stat))
}

// OpenInventory reads the inventory of a real directory, and does as [Inventory.Sync] for all that it is to list.
func OpenInventory(dir string, paths ...string) (*Inventory, error) {
	v := &Inventory{path: vfs.Default.PathJoin(dir, InventoryName), files: map[stamp]string{}}
	list, _ := os.ReadFile(v.path)
	for ; len(list) >= stampBytes; list = list[stampBytes:] {
		v.files[stamp(binary.LittleEndian.Uint64(list))] = ""
		v.written++
	}
	v.write(os.O_CREATE, nil)
	if err := v.Sync(paths...); err != nil {
		return nil, err
	}
	v.dropPast()
	return v, nil
}

func (v *Inventory) has(s stamp) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	_, listed := v.files[s]
	return listed
}

func (v *Inventory) add(s stamp, path string) {
	if s == noStamp {
		return
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.files == nil {
		v.files = map[stamp]string{}
	}
	_, listed := v.files[s]
	if v.files[s] = path; !listed {
		v.write(0, binary.LittleEndian.AppendUint64(nil, uint64(s)))
	}
	if v.limit > 0 && v.written > v.limit {
		v.dropPast()
	}
}

// dropPast keeps only the files that are still as they were listed.
func (v *Inventory) dropPast() {
	maps.DeleteFunc(v.files, func(s stamp, path string) bool { return stampAt(path) != s })
	var list []byte
	for s := range v.files {
		list = binary.LittleEndian.AppendUint64(list, uint64(s))
	}
	v.written = 0
	v.write(0, list)
	_ = os.Truncate(v.path, int64(len(list))) // What stays beyond is still true.
	v.limit = 2*v.written + minStamps
}

// write adds stamps to the inventory's own file, if it can.
func (v *Inventory) write(flags int, stamps []byte) {
	if file, err := os.OpenFile(v.path, os.O_WRONLY|flags, 0o600); err == nil {
		_, _ = file.WriteAt(stamps, v.written*stampBytes)
		file.Close()
	}
	v.written += int64(len(stamps) / stampBytes)
}

// SyncFile makes a real file or directory durable, without what that holds, unless it is missing or not ours to read.
func (v *Inventory) SyncFile(path string) error { return v.sync(vfs.Default, path, false) }

// SyncOwn is [Inventory.SyncFile] for what this process has just written.
func (v *Inventory) SyncOwn(path string) error { return v.sync(vfs.Default, path, true) }

func (v *Inventory) sync(disk vfs.FS, path string, own bool) error {
	file, err := disk.Open(path)
	if err != nil {
		return ours(err)
	}
	defer file.Close()
	defer takeTurnAt(file)()
	found := stampOfFile(file)
	if err := syncNoted(disk, path, file); err != nil || found == noStamp {
		return err
	}
	if !own && !v.has(found) {
		if err := adopt(disk, path, file); cannotWrite(err) {
			return nil
		} else if err != nil {
			return fmt.Errorf("write %s again, since another program may have put it there: %w", path, err)
		}
		if err := syncNoted(disk, path, file); err != nil {
			return err
		}
	}
	v.add(stampOfFile(file), path)
	return nil
}

// takeTurnAt locks a file that has several names. Another node may be starting with it, and each would take the other's sync for one that was cut off.
func takeTurnAt(file vfs.File) (done func()) {
	var stat unix.Stat_t
	fd := int(file.Fd())
	if unix.Fstat(fd, &stat) != nil || stat.Mode&unix.S_IFMT != unix.S_IFREG || stat.Nlink < 2 {
		return func() {}
	}
	for errors.Is(unix.Flock(fd, unix.LOCK_EX), unix.EINTR) {
	}
	return func() { _ = unix.Flock(fd, unix.LOCK_UN) }
}

// adopt writes what the kernel has of a file that another program wrote. What it has dropped is beyond help.
func adopt(disk vfs.FS, path string, file vfs.File) error {
	info, err := file.Stat()
	if err != nil || info.Size() == 0 { // A lock file has nothing to lose, and to open it may take long.
		return err
	}
	if hasWriter(file) {
		return errHasWriter
	}
	return writeAgain(disk, path, file, info.Size(), cachedIn(file, info.Size()))
}

// cannotWrite reports whether a file was not written again because it is not ours to write.
func cannotWrite(err error) bool {
	return err != nil && ours(err) == nil || errors.Is(err, errHasWriter) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.ETXTBSY)
}

func everyPiece(int64, int) bool { return true }
