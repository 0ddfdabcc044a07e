package keyset

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
)

const (
	tagPiece = 'J'
	tagBytes = len(format.KeyTag{})
	// MaxPieceBytes has room for a tag of each transaction of a cut, and of each bundle that may wait. Either takes over 128 bytes.
	MaxPieceBytes = 16 << 20
)

// A Link names a piece of a log. The zero value comes before the first.
type Link struct {
	Height format.Height
	Hash   format.Hash
}

func (l Link) append(b []byte) []byte { return append(codec.AppendUint(b, l.Height), l.Hash[:]...) }

func readLink(r *codec.Reader) (l Link) {
	l.Height = format.Height(r.Uint())
	r.Fill(l.Hash[:])
	return l
}

// A Log is the tip of all the changes to the keys with one end.
type Log struct {
	End   Minute
	Count int // of the keys that are in it now
	Tip   Link
}

// Logs are sorted by their ends.
type Logs []Log

func (logs Logs) find(end Minute) (int, bool) {
	return slices.BinarySearchFunc(logs, end, func(l Log, end Minute) int { return cmp.Compare(l.End, end) })
}

// Count returns how many keys the logs have.
func (logs Logs) Count() (count int) {
	for _, l := range logs {
		count += l.Count
	}
	return count
}

// Encode returns the encoding of the tips, which is empty if there are none.
func (logs Logs) Encode() (b []byte) {
	for _, l := range logs {
		b = l.Tip.append(codec.AppendUint(codec.AppendUint(b, uint64(l.End)), l.Count))
	}
	return b
}

// ParseLogs decodes the tips.
func ParseLogs(b []byte) (Logs, error) {
	return codec.Parse(b, func(r *codec.Reader) (logs Logs) {
		for r.Len() > 0 && r.Err() == nil {
			logs = append(logs, Log{Minute(r.Int(math.MaxInt32, "end")), r.Int(math.MaxInt32, "count"), readLink(r)})
		}
		return logs
	})
}

// A Piece is what one height has done to one log.
type Piece struct {
	End    Minute
	Height format.Height
	Bytes  []byte
}

// A body is a piece taken apart. No tag is in it twice.
type body struct {
	previous      Link
	entered, left []byte // tags
}

func (l *Log) extend(height format.Height, b body) Piece {
	encoded := append(make([]byte, 0, 64+len(b.entered)+len(b.left)), tagPiece)
	encoded = codec.AppendBytes(codec.AppendBytes(l.Tip.append(encoded), b.entered), b.left)
	l.Count, l.Tip = l.Count+(len(b.entered)-len(b.left))/tagBytes, Link{height, format.Sum(encoded)}
	return Piece{l.End, height, encoded}
}

func parseBody(encoded []byte) (body, error) {
	return codec.Parse(encoded, func(r *codec.Reader) body {
		r.Tag(tagPiece, "a piece of a log of keys")
		b := body{readLink(r), r.Bytes(MaxPieceBytes, "entered"), r.Bytes(MaxPieceBytes, "left")}
		if len(b.entered)%tagBytes != 0 || len(b.left)%tagBytes != 0 {
			r.Fail("a part of a tag")
		}
		return b
	})
}

// Previous returns the link in a piece, without verifying it.
func Previous(encoded []byte) (Link, error) {
	b, err := parseBody(encoded)
	return b.previous, err
}

// Follow verifies that a link names some bytes, and returns the link to the piece before.
func (l Link) Follow(encoded []byte) (Link, error) {
	if format.Sum(encoded) != l.Hash {
		return Link{}, fmt.Errorf("the keys of height %d do not match the node's root", l.Height)
	}
	return Previous(encoded)
}

// An Archive has the pieces of the logs.
type Archive interface {
	KeyPiece(end Minute, height format.Height) ([]byte, error)
}

// walk verifies a log's pieces above a height, newest first.
func (l Log) walk(archive Archive, above format.Height, visit func(body)) error {
	for link := l.Tip; link.Height > above; {
		encoded, err := archive.KeyPiece(l.End, link.Height)
		if err == nil {
			link, err = link.Follow(encoded)
		}
		if err != nil {
			return err
		}
		b, _ := parseBody(encoded) // Follow has parsed it.
		visit(b)
	}
	return nil
}

// Check fails unless an archive has every piece of the logs above a height.
func (logs Logs) Check(archive Archive, above format.Height) error {
	for _, l := range logs {
		if err := l.walk(archive, above, func(body) {}); err != nil {
			return err
		}
	}
	return nil
}

// Restore returns the keys of some certified logs, at their height's time. It takes those after an earlier height, which
// it leaves as they are, and reads only the pieces since. The archive need not be trusted.
func Restore(earlier Keys, height format.Height, logs Logs, time int64, archive Archive) (Keys, error) {
	if len(logs) == 0 {
		return Keys{}, nil
	}
	t := earlier.table.clone()
	for _, l := range logs {
		// Going backward, the first mention of a tag says where it has ended up.
		var entered []format.KeyTag
		left := map[format.KeyTag]struct{}{}
		err := l.walk(archive, height, func(b body) {
			for tag := range slices.Chunk(b.entered, tagBytes) {
				if _, gone := left[format.KeyTag(tag)]; !gone {
					entered = append(entered, format.KeyTag(tag))
				}
			}
			for tag := range slices.Chunk(b.left, tagBytes) {
				left[format.KeyTag(tag)] = struct{}{}
			}
		})
		if err != nil {
			return Keys{}, err
		}
		for tag := range left {
			if t.end(tag) == l.End { // Otherwise another log has it now.
				t.put(entry{tag, 0}, time)
			}
		}
		t.putAll(len(entered), func(i int) entry { return entry{entered[i], l.End} }, time)
	}
	return Keys{logs: logs, table: t}, nil
}
