//go:build !linux

package durable

import "github.com/cockroachdb/pebble/v2/vfs"

// hasWriter cannot be told here.
func hasWriter(vfs.File) bool { return false }

// cachedIn cannot be told here either, so no file is adopted.
func cachedIn(vfs.File, int64) func(at int64, length int) bool {
	return func(int64, int) bool { return false }
}
