package trie

// RecordOverhead is what a record counts beside its key and value. It is about what its leaf, an
// inner node and a slot of the index take. Results depend on it, so it does not follow those.
const RecordOverhead = 128

// A Size measures records, or by how much they have changed. That of a state
// depends on its content alone, and not on the way that led to it.
type Size struct{ Records, Bytes int64 }

// SizeOf returns the size of a record, which is zero if its value is empty.
func SizeOf(key, value []byte) Size { return SizeOfLengths(len(key), len(value)) }

// SizeOfLengths is [SizeOf] for a key and a value of so many bytes.
func SizeOfLengths(key, value int) Size {
	if value == 0 {
		return Size{}
	}
	return Size{1, int64(RecordOverhead + key + value)}
}

// Plus returns the sum of two sizes.
func (s Size) Plus(t Size) Size { return Size{s.Records + t.Records, s.Bytes + t.Bytes} }

// Minus returns the difference of two sizes.
func (s Size) Minus(t Size) Size { return Size{s.Records - t.Records, s.Bytes - t.Bytes} }
