//go:build !linux

package durable

import "os"

// SyncData is [os.File.Sync]. On Linux it is cheaper.
func SyncData(file *os.File) error { return file.Sync() }
