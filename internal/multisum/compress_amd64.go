//go:build !purego

package multisum

import "golang.org/x/sys/cpu"

// vectors says whether compress may be called.
var vectors = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW

// compress hashes the first blocks of each padded message.
//
//go:noescape
func compress(sums *[width][32]byte, padded *[width][128]byte, blocks int)
