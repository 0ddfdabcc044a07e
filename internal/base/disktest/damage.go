// Package disktest has disks that misbehave, for the tests of whatever keeps files.
package disktest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/internal/base/must"
)

// A Kind is what befalls a file.
type Kind string

// The kinds of damage.
const (
	Flip    Kind = "has a flipped bit"
	Cut     Kind = "is cut"
	Zeroed  Kind = "is all zeros"
	Missing Kind = "is missing"
)

// A Damage is one mishap of one file.
type Damage struct {
	Path string
	Kind Kind
	At   int // the byte, of a flip or a cut
}

func (d Damage) String() string {
	if d.Kind == Flip || d.Kind == Cut {
		return fmt.Sprintf("%s %s at byte %d", d.Path, d.Kind, d.At)
	}
	return fmt.Sprintf("%s %s", d.Path, d.Kind)
}

// Damaged yields copies of a disk, in each of which one file under dir has one damage. Every file
// is lost, zeroed, and flipped and cut near its start, in its middle and near its end. Pebble's
// manifests and logs are also cut between records, and flipped just before.
func Damaged(disk *vfs.MemFS, dir string) iter.Seq2[Damage, *vfs.MemFS] {
	return func(yield func(Damage, *vfs.MemFS) bool) {
		for _, path := range Files(disk, dir) {
			content := Read(disk, path)
			damages := []Damage{{path, Missing, 0}}
			if size := len(content); size > 0 {
				damages = append(damages, Damage{path, Zeroed, 0}, Damage{path, Cut, 0})
				for _, at := range []int{min(12, size-1), size / 2, max(size-3, 0)} {
					damages = append(damages, Damage{path, Flip, at}, Damage{path, Cut, at})
				}
			}
			for _, end := range recordEnds(disk.PathBase(path), content) {
				damages = append(damages, Damage{path, Flip, end - 1}, Damage{path, Cut, end})
			}
			for _, d := range damages {
				damaged := Clone(disk)
				d.Apply(damaged)
				if !yield(d, damaged) {
					return
				}
			}
		}
	}
}

// Apply does the damage.
func (d Damage) Apply(disk vfs.FS) {
	content := Read(disk, d.Path)
	must.Do(disk.Remove(d.Path))
	switch d.Kind {
	case Missing:
		return
	case Flip:
		content[d.At] ^= 0x10
	case Cut:
		content = content[:d.At]
	case Zeroed:
		clear(content)
	}
	Write(disk, d.Path, content)
}

// recordEnds returns where the first and the last few records end, in a manifest or a log of Pebble's.
func recordEnds(name string, content []byte) (ends []int) {
	const few = 4
	number, err := strconv.ParseUint(strings.TrimSuffix(name, ".log"), 10, 64)
	if err != nil && !strings.HasPrefix(name, "MANIFEST") {
		return nil
	}
	for records := newReader(record.NewReader, bytes.NewReader(content), number); ; {
		next, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, next)
		}
		if err != nil {
			break
		}
		ends = append(ends, int(records.Offset()))
	}
	if len(ends) > 2*few {
		ends = slices.Delete(ends, few, len(ends)-few)
	}
	return ends
}

// newReader converts a log's number to a type that Pebble does not export.
func newReader[N ~uint64](open func(io.Reader, N) *record.Reader, r io.Reader, number uint64) *record.Reader {
	return open(r, N(number))
}

// Clone copies the files of a disk that is at rest, synced or not.
func Clone(disk *vfs.MemFS) *vfs.MemFS {
	clone := vfs.NewCrashableMem()
	copyInto(clone, disk, "/")
	return clone
}

// copyInto skips a file that is removed meanwhile, since a program that has halted may still be tidying up.
func copyInto(clone, disk *vfs.MemFS, path string) {
	file, err := disk.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	defer must.Get(file, err).Close()
	if !must.Get(file.Stat()).IsDir() {
		must.Do(clone.MkdirAll(disk.PathDir(path), 0o700))
		Write(clone, path, must.Get(io.ReadAll(file)))
		return
	}
	for _, name := range must.Get(disk.List(path)) {
		copyInto(clone, disk, disk.PathJoin(path, name))
	}
}

// Files lists the files in and below a directory.
func Files(disk vfs.FS, dir string) (paths []string) {
	for _, name := range must.Get(disk.List(dir)) {
		if path := disk.PathJoin(dir, name); must.Get(disk.Stat(path)).IsDir() {
			paths = append(paths, Files(disk, path)...)
		} else {
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	return paths
}

// Gone lists the files under dir that one disk has, and a later one lacks.
func Gone(before, after vfs.FS, dir string) []string {
	left := Files(after, dir)
	return slices.DeleteFunc(Files(before, dir), func(path string) bool { return slices.Contains(left, path) })
}

// Read returns a file's content.
func Read(disk vfs.FS, path string) []byte {
	file := must.Get(disk.Open(path))
	defer file.Close()
	return must.Get(io.ReadAll(file))
}

// Write creates or replaces a file.
func Write(disk vfs.FS, path string, content []byte) {
	file := must.Get(disk.Create(path, vfs.WriteCategoryUnspecified))
	defer file.Close()
	must.Get(file.Write(bytes.Clone(content)))
}
