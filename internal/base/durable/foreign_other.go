//go:build !linux

package durable

import "github.com/cockroachdb/pebble/v2/vfs"

// hasWriter cannot be told here, so no file is adopted.
func hasWriter(vfs.File) bool { return true }

func cachedIn(vfs.File, int64) func(at int64, length int) bool { return everyPiece }
