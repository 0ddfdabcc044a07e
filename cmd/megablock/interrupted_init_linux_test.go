package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"tidewater.example/megablock/internal/node/config"
)

// The disk gets room for one more file each time.
func TestInitCanBeRepeatedAfterItsDiskHasFilled(t *testing.T) {
	home := t.TempDir()
	if err := syscall.Mount("tmpfs", home, "tmpfs", 0, "size=4k"); err != nil {
		t.Skipf("this machine cannot mount a file system: %v", err)
	}
	defer func() { succeed(t, syscall.Unmount(home, syscall.MNT_DETACH)) }()
	mine := filepath.Join(home, "keys/mine.key")
	succeed(t, errors.Join(os.Mkdir(filepath.Dir(mine), 0o700), os.WriteFile(mine, nil, 0o600)))
	err := quietly(t, config.Home(home), "init")
	wantError(t, err, "no space")
	for pages := 2; errors.Is(err, syscall.ENOSPC) && pages < 1000; pages++ {
		succeed(t, syscall.Mount("", home, "", syscall.MS_REMOUNT, fmt.Sprintf("size=%dk", 4*pages)))
		err = quietly(t, config.Home(home), "init")
	}
	succeed(t, err)
	wantError(t, quietly(t, config.Home(home), "init"), "already holds")
	succeed(t, errors.Join(os.Remove(mine), os.Remove(filepath.Join(home, "keys/node.key"))))
}
