package node

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"tidewater.example/megablock/internal/base/durable"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
)

// Each layout returns a mount point that the archive's data depends on. The test needs root.
func TestAnArchiveMissesADiskHoweverThatIsAttached(t *testing.T) {
	t.Parallel()
	type mounter func(source, point string) string
	for name, layOut := range map[string]func(data, outside string, mount mounter) string{
		"history is a link to it": func(data, outside string, mount mounter) string {
			must.Do(errors.Join(os.RemoveAll(data+"/history"), os.Symlink(outside, data+"/history")))
			return mount("", outside)
		},
		"an application's directory is a link to it": func(data, outside string, mount mounter) string {
			must.Do(os.Symlink(outside, data+"/applications/ledger"))
			return mount("", outside)
		},
		"it covers an old history": func(data, _ string, mount mounter) string { return mount("", data+"/history") },
		"it covers all old data":   func(data, _ string, mount mounter) string { return mount("", data) },
		"it is mounted in two places": func(data, _ string, mount mounter) string {
			return mount(mount("", data+"/applications"), data+"/history")
		},
	} {
		t.Run(name, func(t *testing.T) {
			home := config.Home(t.TempDir())
			n := &node{settings: &settings{home: home, data: home.Data(config.Default())}, log: slog.New(slog.DiscardHandler)}
			n.config.History.Archive = true
			must.Do(errors.Join(n.markArchive(), os.Mkdir(filepath.Join(string(n.data), "applications"), 0o700)))
			point := layOut(string(n.data), t.TempDir(), func(source, point string) string {
				var flags uintptr
				if source != "" {
					flags = syscall.MS_BIND
				}
				if err := syscall.Mount(source, point, "tmpfs", flags, ""); err != nil {
					t.Skip(err)
				}
				t.Cleanup(func() { _ = syscall.Unmount(point, syscall.MNT_DETACH) }) // unless it is gone
				return point
			})
			must.Do(errors.Join(n.checkMount(), n.checkMount(), syscall.Unmount(point, syscall.MNT_DETACH)))
			for try := range 2 {
				if n.checkMount() == nil {
					t.Errorf("start %d succeeds without its disk", try+1)
				}
			}
			must.Do(errors.Join(os.Remove(home.MountMark()), n.checkMount()))
		})
	}
}

// A container's volume is a mount point, whether or not its host has mounted the disk. The test needs root.
func TestAnArchiveMissesADiskBehindAVolume(t *testing.T) {
	t.Parallel()
	home := config.Home(t.TempDir())
	n := &node{settings: &settings{home: home, data: home.Data(config.Default())}, log: slog.New(slog.DiscardHandler)}
	n.config.History.Archive = true
	data := string(n.data)
	must.Do(os.Mkdir(data, 0o700))
	mount := func() {
		if err := syscall.Mount("", data, "tmpfs", 0, ""); err != nil {
			t.Skip(err)
		}
		t.Cleanup(func() { must.Do(syscall.Unmount(data, syscall.MNT_DETACH)) })
		if durable.Identity(data) == "" {
			t.Skip("this file system keeps no times of birth")
		}
	}
	mount()
	must.Do(errors.Join(n.checkMount(), n.markArchive(), os.RemoveAll(n.data.History())))
	if err := n.checkMount(); err != nil {
		t.Errorf("on the same disk, emptied: %v", err)
	}
	for was := durable.Identity(data); durable.Identity(data) == was; time.Sleep(time.Millisecond) { // Times may be coarse.
		mount()
	}
	if must.Do(n.markArchive()); n.checkMount() == nil {
		t.Error("it starts on another disk")
	}
}
