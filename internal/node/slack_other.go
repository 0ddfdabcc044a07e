//go:build !linux

package node

func (*node) slackenTimers() error { return nil }
