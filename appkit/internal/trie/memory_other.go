//go:build !linux

package trie

func preferHugePages([]byte) {}
func populate([]byte)        {}
