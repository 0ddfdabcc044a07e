package durable

import (
	"errors"
	"os"
	"syscall"
)

// SyncData is [os.File.Sync] without the file's times, so that bytes which were
// overwritten in place do not wait for the file system's journal.
func SyncData(file *os.File) error {
	for {
		if err := syscall.Fdatasync(int(file.Fd())); !errors.Is(err, syscall.EINTR) {
			return os.NewSyscallError("fdatasync", err)
		}
	}
}
