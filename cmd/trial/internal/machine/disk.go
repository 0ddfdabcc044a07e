package machine

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"
)

const (
	// diskBytes is the size of a disk's sparse image: room for a node's default retention.
	diskBytes = 64 << 30
	// unmountWait is how long killed processes may take to let go of their files.
	unmountWait = 30 * time.Second
)

// A Disk is an ext4 file system of its own, on a loop device, that can lose
// power. Killing a process loses nothing, since the kernel still writes out what
// it was given; only this shows whether a program syncs.
type Disk struct {
	image, dir string
	mounted    bool
}

// NewDisk makes an empty file system in the file image, and mounts it at dir.
// It needs root.
func NewDisk(image, dir string) (*Disk, error) {
	if os.Geteuid() != 0 {
		return nil, errors.New("a power loss can be staged only by root")
	}
	err := errors.Join(os.MkdirAll(dir, 0o700), os.WriteFile(image, nil, 0o600), os.Truncate(image, diskBytes))
	if err != nil {
		return nil, err
	}
	// A sparse file reads as zeros, so nothing needs to be written out first.
	if err := run("mkfs.ext4", "-q", "-m", "0", "-T", "largefile", "-E", "lazy_itable_init=1,lazy_journal_init=1", image); err != nil {
		return nil, err
	}
	d := &Disk{image: image, dir: dir}
	return d, d.mount()
}

func (d *Disk) mount() error {
	err := run("mount", "-o", "loop,discard,noinit_itable", d.image, d.dir)
	d.mounted = err == nil
	return err
}

// LosePower drops every write that has not been synced, and fails all later ones.
func (d *Disk) LosePower() error {
	dir, err := os.Open(d.dir)
	if err != nil {
		return err
	}
	defer dir.Close()
	return shutDown(dir)
}

// Restore brings the disk back after a loss of power. The processes that used
// it must have been killed.
func (d *Disk) Restore() error {
	if err := d.Close(); err != nil {
		return err
	}
	return d.mount()
}

// Close unmounts the disk, which frees its loop device.
func (d *Disk) Close() error {
	for began := time.Now(); d.mounted; time.Sleep(10 * time.Millisecond) {
		err := syscall.Unmount(d.dir, 0)
		if err == nil {
			d.mounted = false
			break
		}
		if !errors.Is(err, syscall.EBUSY) || time.Since(began) > unmountWait {
			return fmt.Errorf("unmount %s: %w", d.dir, err)
		}
	}
	return nil
}

func run(program string, args ...string) error {
	if output, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, bytes.TrimSpace(output))
	}
	return nil
}
