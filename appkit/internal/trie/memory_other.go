//go:build !linux

package trie

func preferHugePages([]byte) {}
