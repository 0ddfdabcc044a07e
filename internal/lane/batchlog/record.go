package batchlog

import (
	"encoding/binary"
	"hash/crc32"

	"tidewater.example/megablock/format"
)

// A record is a header and an entry's bytes. The header is, in big-endian order:
//
//	checksum of the rest of the header  4
//	checksum of the bytes               4
//	size of the bytes                   4
//	until                               8
//	digest                             32
//
// Checksums start from a salt that only the file's name holds. Recovery searches
// past damage for the next header, and must not find one that a client planted
// in a transaction: whatever is in the log counts as verified.
const (
	headerBytes    = 52
	maxRecordBytes = headerBytes + format.MaxTranscriptBytes
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(salt uint32, b []byte) uint32 { return crc32.Update(salt, castagnoli, b) }

func appendRecord(b []byte, salt uint32, entry Entry) []byte {
	if headerBytes+len(entry.Bytes) > maxRecordBytes {
		panic("batchlog: an entry is larger than any batch or transcript")
	}
	start := len(b)
	b = binary.BigEndian.AppendUint32(append(b, 0, 0, 0, 0), checksum(salt, entry.Bytes))
	b = binary.BigEndian.AppendUint32(b, uint32(len(entry.Bytes)))
	b = binary.BigEndian.AppendUint64(b, uint64(entry.Until))
	b = append(b, entry.Digest[:]...)
	binary.BigEndian.PutUint32(b[start:], checksum(salt, b[start+4:]))
	return append(b, entry.Bytes...)
}

// parseRecord decodes the record at the front of b, if a sound one is there.
func parseRecord(b []byte, salt uint32) (Entry, bool) {
	if len(b) < headerBytes || binary.BigEndian.Uint32(b) != checksum(salt, b[4:headerBytes]) {
		return Entry{}, false
	}
	body, size := b[headerBytes:], binary.BigEndian.Uint32(b[8:])
	if uint64(size) > uint64(len(body)) || binary.BigEndian.Uint32(b[4:]) != checksum(salt, body[:size]) {
		return Entry{}, false
	}
	return Entry{
		Digest: format.Hash(b[20:]),
		Bytes:  body[:size:size],
		Until:  format.Height(binary.BigEndian.Uint64(b[12:])),
	}, true
}

// scan visits every sound record in data, and returns how many bytes were in none.
func scan(data []byte, salt uint32, visit func(entry Entry, offset int64)) (damaged int) {
	for at := 0; at < len(data); {
		if entry, ok := parseRecord(data[at:], salt); ok {
			visit(entry, int64(at))
			at += headerBytes + len(entry.Bytes)
		} else {
			at, damaged = at+1, damaged+1
		}
	}
	return damaged
}
