//go:build !linux

package durable

import "github.com/cockroachdb/pebble/v2/vfs"

func identify(vfs.File) identity { return identity{} }
