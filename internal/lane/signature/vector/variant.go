package vector

// A Variant is a set of instructions. It also decides how an element lies in memory.
type Variant uint8

// The variants, the slower first.
const (
	AVX2 Variant = iota + 1
	IFMA
)
