//go:build !amd64 || purego

package multisum

const vectors = false

func compress(*[width][32]byte, *[width][128]byte, int) { panic("multisum: no vector instructions") }
