package signer

import (
	"errors"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

// inParent runs a script beside a signer's directory.
func inParent(t *testing.T, path, script string) {
	t.Helper()
	cmd := exec.Command("sh", "-ec", script)
	cmd.Dir = filepath.Dir(path)
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", script, err, output)
	}
}

// Each of these keeps the inodes of the record's files, and the first two their times.
func TestARecordThatIsWrittenBackInPlaceIsLost(t *testing.T) {
	for name, restore := range map[string]string{
		"over the directory":        "cp -a backup/. signer",
		"with newer files deleted":  `for f in $(ls signer); do [ -e backup/$f ] || rm signer/$f; done; cp -a backup/. signer`,
		"its two files alone":       "for f in record.0 record.1; do dd if=backup/$f of=signer/$f conv=notrunc; done",
		"with all the rest deleted": "rm signer/odometer*; cp backup/record.* signer",
	} {
		t.Run(name, func(t *testing.T) {
			path := create(t)
			s := open(t, path)
			must.Get(s.Sign(statement(4, 0, Precommit, blocks[1]), false))
			inParent(t, path, "cp -a signer backup")
			must.Get(s.Sign(statement(5, 0, Prevote, blocks[1]), false))
			inParent(t, path, restore)
			for range 2 { // A start does not wipe out the signs.
				if _, err := open(t, path).Sign(statement(5, 0, Prevote, blocks[2]), false); !errors.Is(err, ErrAbstaining) {
					t.Fatalf("asked for a second prevote, it says: %v", err)
				}
			}
			check(t, open(t, path).Abstain(6))
			for height := range format.Height(2) {
				must.Get(open(t, path).Sign(statement(7+height, 0, Prevote, blocks[1]), false))
			}
		})
	}
}

func TestABackupFromBeforeTheFirstSignatureIsLostInPlace(t *testing.T) {
	path := create(t)
	inParent(t, path, "cp -a signer backup")
	must.Get(open(t, path).Sign(statement(1, 0, Prevote, blocks[1]), false))
	inParent(t, path, "cp -a backup/. signer")
	if !open(t, path).Record().Lost {
		t.Error("it passes for the record of a key that has never signed")
	}
}

// Operators do these to all their validators at once, and that must not halt the chain.
func TestHousekeepingLosesNoRecord(t *testing.T) {
	path := create(t)
	for height, script := range []string{
		"chmod -R go-rwx signer", "chown -R $(id -u) signer", "touch signer signer/*",
		"cp -a signer same; cp -a same/. signer", "cp -al signer links",
	} {
		must.Get(open(t, path).Sign(statement(format.Height(height+1), 0, Prevote, blocks[1]), false))
		if inParent(t, path, script); open(t, path).Record().Lost {
			t.Fatalf("the record is lost after %q", script)
		}
	}
}

// The vote is saved, and the process dies before the odometer moves. The next one sends that vote.
func TestAStartBringsTheOdometerUpToDate(t *testing.T) {
	path := create(t)
	must.Get(open(t, path).Sign(statement(4, 0, Precommit, blocks[1]), false))
	inParent(t, path, "cp -a signer backup")
	must.Get(open(t, path).Sign(statement(5, 0, Prevote, blocks[1]), false))
	inParent(t, path, "mv signer/odometer* signer/$(basename backup/odometer*)")
	must.Get(open(t, path).Sign(statement(5, 0, Prevote, blocks[1]), false))
	if inParent(t, path, "cp -a backup/. signer"); !open(t, path).Record().Lost {
		t.Error("the backup passes for the record")
	}
}

// The saves after a loss must not be numbered anew, or a backup from before it would have the higher number.
func TestABackupFromBeforeALossIsLostInPlace(t *testing.T) {
	for _, loss := range []string{"truncate -s 100 signer/record.0", "truncate -s 0 signer/record.*", "cp early/record.* signer"} {
		path := create(t)
		inParent(t, path, "cp -a signer early")
		s := open(t, path)
		for height := range format.Height(10) {
			must.Get(s.Sign(statement(1+height, 0, Prevote, blocks[1]), false))
		}
		inParent(t, path, "cp -a signer backup; "+loss)
		check(t, open(t, path).Abstain(11))
		must.Get(open(t, path).Sign(statement(12, 0, Prevote, blocks[1]), false))
		inParent(t, path, "cp backup/record.* signer")
		if _, err := open(t, path).Sign(statement(12, 0, Prevote, blocks[2]), false); !errors.Is(err, ErrAbstaining) {
			t.Errorf("after %q, asked for a second prevote, it says: %v", loss, err)
		}
	}
}

// A birthless disk is the real one, with the descriptors hidden by which times of birth are asked for.
type birthless struct{ vfs.FS }

type birthlessFile struct{ vfs.File }

func (birthlessFile) Fd() uintptr { return vfs.InvalidFd }

func (d birthless) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(path, category)
	return birthlessFile{file}, err
}

func (d birthless) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(path, options...)
	return birthlessFile{file}, err
}

func (d birthless) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(path, category, options...)
	return birthlessFile{file}, err
}

func TestARestoreThatAlsoDeletesIsNoticedWithoutTimesOfBirth(t *testing.T) {
	const deleteNewer = `for f in $(ls signer); do [ -e backup/$f ] || rm -r signer/$f; done; `
	for name, restore := range map[string]string{
		"with its times":           deleteNewer + "cp -a backup/. signer",
		"without its times":        deleteNewer + "cp -r backup/. signer",
		"only what differs":        deleteNewer + "cp backup/record.* signer; cp -an backup/odometer* signer",
		"without the seal":         deleteNewer + "cp backup/record.* signer; mkdir signer/$(basename backup/odometer*)",
		"in place of the original": "rm -r signer; mv backup signer",
		"with nothing deleted":     "cp -a backup/. signer",
	} {
		t.Run(name, func(t *testing.T) {
			disk, path := birthless{vfs.Default}, filepath.Join(t.TempDir(), "signer")
			check(t, Create(disk, path))
			start := func() *Signer {
				s := must.Get(Open(disk, path, key, signBytes))
				t.Cleanup(func() { s.Close() })
				return s
			}
			must.Get(start().Sign(statement(4, 0, Precommit, blocks[1]), false))
			time.Sleep(20 * time.Millisecond) // The clock of a file system ticks coarsely.
			inParent(t, path, "cp -a signer backup")
			must.Get(start().Sign(statement(5, 0, Prevote, blocks[1]), false))
			inParent(t, path, restore)
			for range 2 {
				if _, err := start().Sign(statement(5, 0, Prevote, blocks[2]), false); !errors.Is(err, ErrAbstaining) {
					t.Fatalf("asked for a second prevote, it says: %v", err)
				}
			}
			check(t, start().Abstain(6))
			for height := range format.Height(2) {
				must.Get(start().Sign(statement(7+height, 0, Prevote, blocks[1]), false))
			}
		})
	}
}
