//go:build !amd64 || purego

package multisum

var hasSixteen, hasTwo bool

func sumSixteen(*[16][32]byte, *[16][128]byte, int) { panic("multisum: no such instructions") }
func sumTwo(*[2][32]byte, *[2][128]byte, int)       { panic("multisum: no such instructions") }
