package machine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"tidewater.example/megablock/internal/base/wait"
)

const (
	// diskBytes is the size of a disk's sparse image: room for a node's default retention.
	diskBytes = 64 << 30
	// unmountWait is how long killed processes may take to let go of their files.
	unmountWait = 30 * time.Second
	// respite is how long a slow disk works between two stalls.
	respite = 5 * time.Millisecond
)

// A Disk is an ext4 file system of its own, on a loop device, that can lose
// power or be slow. Killing a process loses nothing, since the kernel still writes out what
// it was given; only this shows whether a program syncs.
type Disk struct {
	image, dir string
	mounted    bool

	delay  time.Duration
	mend   func() error // non-nil while there is a delay
	stalls atomic.Uint64
}

// NewDisk makes an empty file system in the file image, and mounts it at dir.
// It needs root.
func NewDisk(image, dir string) (*Disk, error) {
	if os.Geteuid() != 0 {
		return nil, errors.New("only root can stage the faults of a disk")
	}
	err := errors.Join(os.MkdirAll(dir, 0o700), os.WriteFile(image, nil, 0o600), os.Truncate(image, diskBytes))
	if err != nil {
		return nil, err
	}
	// A sparse file reads as zeros, so nothing needs to be written out first.
	if err := Run("mkfs.ext4", "-q", "-m", "0", "-T", "largefile", "-E", "lazy_itable_init=1,lazy_journal_init=1", image); err != nil {
		return nil, err
	}
	d := &Disk{image: image, dir: dir}
	return d, d.mount()
}

func (d *Disk) mount() error {
	err := Run("mount", "-o", "loop,discard,noinit_itable", d.image, d.dir)
	d.mounted = err == nil
	return err
}

// SetDelay makes the disk take no writes for so long at a time, with a moment
// between for those that have waited. Zero ends that. A process that waits for
// the disk cannot die.
func (d *Disk) SetDelay(delay time.Duration) (err error) {
	if delay == d.delay {
		return nil
	}
	if d.mend != nil {
		err = d.mend()
	}
	if d.delay, d.mend = delay, nil; delay > 0 {
		ctx, cancel := context.WithCancel(context.Background())
		ended := make(chan error, 1)
		go func() { ended <- d.stall(ctx, delay) }()
		d.mend = func() error {
			cancel()
			return <-ended
		}
	}
	return err
}

func (d *Disk) stall(ctx context.Context, delay time.Duration) error {
	dir, err := os.Open(d.dir)
	if err != nil {
		return err
	}
	defer dir.Close()
	for wait.Sleep(ctx, respite) {
		if err := freeze(dir, true); err != nil {
			return fmt.Errorf("freeze %s: %w", d.dir, err)
		}
		d.stalls.Add(1)
		wait.Sleep(ctx, delay)
		if err := freeze(dir, false); err != nil {
			return fmt.Errorf("thaw %s: %w", d.dir, err)
		}
	}
	return nil
}

// Stalls returns how often a delay has stopped the disk.
func (d *Disk) Stalls() uint64 { return d.stalls.Load() }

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
	// While a loop device has the image, a mount would join the old file system, which is shut down.
	for began := time.Now(); d.attached(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > unmountWait {
			return fmt.Errorf("%s is still mounted elsewhere", d.image)
		}
	}
	return d.mount()
}

// attached reports whether a loop device has the image.
func (d *Disk) attached() bool {
	image, _ := os.Stat(d.image)
	devices, _ := filepath.Glob("/sys/block/loop*/loop/backing_file")
	return slices.ContainsFunc(devices, func(device string) bool {
		path, _ := os.ReadFile(device)
		backing, err := os.Stat(strings.TrimSuffix(string(path), "\n"))
		return err == nil && os.SameFile(backing, image)
	})
}

// Close unmounts the disk, which frees its loop device.
func (d *Disk) Close() error {
	if err := d.SetDelay(0); err != nil {
		return err
	}
	for began := time.Now(); d.mounted; time.Sleep(10 * time.Millisecond) {
		err := syscall.Unmount(d.dir, 0)
		if err == nil {
			d.mounted = false
			// Each mount namespace that has begun meanwhile has a copy of the mount, which goes only with its directory.
			return errors.Join(os.Remove(d.dir), os.Mkdir(d.dir, 0o700))
		}
		if !errors.Is(err, syscall.EBUSY) || time.Since(began) > unmountWait {
			return fmt.Errorf("unmount %s: %w", d.dir, err)
		}
	}
	return nil
}

// Run runs a program to its end. An error names it, and has what it printed.
func Run(program string, args ...string) error {
	if output, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, bytes.TrimSpace(output))
	}
	return nil
}
