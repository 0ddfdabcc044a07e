//go:build !linux

package batchlog

func dropPages(uintptr) {}
