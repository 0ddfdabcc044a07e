package batchlog

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"tidewater.example/megablock/format"
)

// An index file holds, in big-endian order:
//
//	rows     digest 32, offset 8, size 4; sorted by digest
//	fences   the first digest of each page of rows
//	filter   a Bloom filter of the digests
//	trailer  rows 8, size of the data file 8, until 8, checksum of all but the rows 4
//
// Rows need no checksum, because the record that a row leads to has its own.
const (
	digestBytes    = len(format.Hash{})
	rowBytes       = digestBytes + 12
	pageRows       = 64
	trailerBytes   = 28
	filterRowBytes = 2 // with eight probes, one false hit in 1,700
)

// A place is where a record lies in its file.
type place struct {
	offset int64
	size   int
}

// An index is the part of an index file that stays in memory.
type index struct {
	rows      int
	dataBytes int64
	until     format.Height
	fences    []byte
	filter    []byte
}

func compareDigests(a, b format.Hash) int { return bytes.Compare(a[:], b[:]) }

func fenceBytes(rows int) int { return (rows + pageRows - 1) / pageRows * digestBytes }

// summaryBytes returns the size of all that follows the rows.
func summaryBytes(rows int) int { return fenceBytes(rows) + rows*filterRowBytes + trailerBytes }

func (x *index) fileBytes() int64 { return int64(x.rows*rowBytes + summaryBytes(x.rows)) }

// encodeIndex returns the index file for a data file.
func encodeIndex(places map[format.Hash]place, dataBytes int64, until format.Height, salt uint32) []byte {
	x := index{rows: len(places), filter: make([]byte, len(places)*filterRowBytes)}
	b := make([]byte, 0, x.fileBytes())
	for i, digest := range slices.SortedFunc(maps.Keys(places), compareDigests) {
		at := places[digest]
		b = binary.BigEndian.AppendUint64(append(b, digest[:]...), uint64(at.offset))
		b = binary.BigEndian.AppendUint32(b, uint32(at.size))
		if i%pageRows == 0 {
			x.fences = append(x.fences, digest[:]...)
		}
		for word := range digestBytes / 4 {
			at, mask := x.probe(&digest, word)
			x.filter[at] |= mask
		}
	}
	b = append(append(b, x.fences...), x.filter...)
	for _, field := range []uint64{uint64(x.rows), uint64(dataBytes), uint64(until)} {
		b = binary.BigEndian.AppendUint64(b, field)
	}
	return binary.BigEndian.AppendUint32(b, checksum(salt, b[x.rows*rowBytes:]))
}

// parseIndex decodes all that follows an index file's rows, or returns nil.
func parseIndex(summary []byte, salt uint32) *index {
	end := len(summary) - trailerBytes
	if end < 0 || binary.BigEndian.Uint32(summary[end+24:]) != checksum(salt, summary[:end+24]) {
		return nil
	}
	rows := binary.BigEndian.Uint64(summary[end:])
	if rows == 0 || rows > uint64(end) || summaryBytes(int(rows)) != len(summary) {
		return nil
	}
	return &index{
		rows:      int(rows),
		dataBytes: int64(binary.BigEndian.Uint64(summary[end+8:])),
		until:     format.Height(binary.BigEndian.Uint64(summary[end+16:])),
		fences:    summary[:fenceBytes(int(rows))],
		filter:    summary[fenceBytes(int(rows)):end],
	}
}

// probe returns the filter's bit for one word of a digest, which is a hash already.
func (x *index) probe(digest *format.Hash, word int) (at int, mask byte) {
	bit := uint64(binary.LittleEndian.Uint32(digest[4*word:])) * uint64(8*len(x.filter)) >> 32
	return int(bit / 8), 1 << (bit % 8)
}

// page returns the part of the index file that would list digest, unless it is
// certain that none does.
func (x *index) page(digest format.Hash) (place, bool) {
	for word := range digestBytes / 4 {
		if at, mask := x.probe(&digest, word); x.filter[at]&mask == 0 {
			return place{}, false
		}
	}
	low, high := 0, len(x.fences)/digestBytes
	for high-low > 1 {
		if middle := (low + high) / 2; compareDigests(format.Hash(x.fences[middle*digestBytes:]), digest) <= 0 {
			low = middle
		} else {
			high = middle
		}
	}
	return place{int64(low * pageRows * rowBytes), min(pageRows, x.rows-low*pageRows) * rowBytes}, true
}

// findRow looks for digest in a page of rows.
func findRow(page []byte, digest format.Hash) (place, bool) {
	for row := range slices.Chunk(page, rowBytes) {
		if format.Hash(row) == digest {
			offset, size := binary.BigEndian.Uint64(row[digestBytes:]), binary.BigEndian.Uint32(row[digestBytes+8:])
			return place{int64(offset), int(size)}, size <= maxRecordBytes
		}
	}
	return place{}, false
}
