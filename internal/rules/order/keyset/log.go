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
	// maxKeyPieceBytes has room for a tag of each transaction of a cut, and of each bundle that may wait. Either takes over 128 bytes.
	// maxRowPieceBytes has room for the rows that a cut may change, for one with 128 ranges of each such bundle, and for a sweep.
	maxKeyPieceBytes, maxRowPieceBytes = 16 << 20, 512 << 20
	// Rows stands for the end of the log of the accounts' rows, which has none. That log is stored and fetched as those of the keys are.
	Rows Minute = math.MaxInt32
)

// MaxPieceBytes bounds a piece of the log with some end.
func MaxPieceBytes(end Minute) int {
	if end == Rows {
		return maxRowPieceBytes
	}
	return maxKeyPieceBytes
}

// A Link names a piece of a log. The zero value comes before the first.
type Link struct {
	Height format.Height
	Hash   format.Hash
}

// Append appends the link's encoding to b.
func (l Link) Append(b []byte) []byte { return append(codec.AppendUint(b, l.Height), l.Hash[:]...) }

// ReadLink reads what [Link.Append] wrote.
func ReadLink(r *codec.Reader) (l Link) {
	l.Height = format.Height(r.Uint())
	r.Fill(l.Hash[:])
	return l
}

// A Log is the tip of all the changes to the keys with one end.
type Log struct {
	End   Minute
	Count int // of the keys that are in it now
	Tip   Link
	// From is the first height whose piece is still needed. Only the log of [Rows] has one.
	From format.Height
}

// Above returns the height above which a node needs the pieces, if it has the state after some height.
func (l Log) Above(earlier format.Height) format.Height { return max(earlier, max(l.From, 1)-1) }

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
		b = l.Tip.Append(codec.AppendUint(codec.AppendUint(b, uint64(l.End)), l.Count))
	}
	return b
}

// ParseLogs decodes the tips.
func ParseLogs(b []byte) (Logs, error) {
	return codec.Parse(b, func(r *codec.Reader) (logs Logs) {
		for r.Len() > 0 && r.Err() == nil {
			logs = append(logs, Log{End: Minute(r.Int(math.MaxInt32, "end")), Count: r.Int(math.MaxInt32, "count"), Tip: ReadLink(r)})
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

// Extend adds a height's piece to the log.
func (l *Log) Extend(height format.Height, body []byte) Piece {
	encoded := append(l.Tip.Append(append(make([]byte, 0, 64+len(body)), tagPiece)), body...)
	l.Tip = Link{height, format.Sum(encoded)}
	return Piece{l.End, height, encoded}
}

// cutPiece returns the link in a piece, and the body after it.
func cutPiece(encoded []byte) (previous Link, body []byte, _ error) {
	r := codec.NewReader(encoded)
	r.Tag(tagPiece, "a piece of a log")
	previous, body = ReadLink(r), r.Take(r.Len())
	return previous, body, r.Close()
}

// A body is that of a piece of keys. No tag is in it twice.
type body struct {
	entered, left []byte // tags
}

func (l *Log) extend(height format.Height, b body) Piece {
	l.Count += (len(b.entered) - len(b.left)) / tagBytes
	return l.Extend(height, codec.AppendBytes(codec.AppendBytes(make([]byte, 0, 16+len(b.entered)+len(b.left)), b.entered), b.left))
}

func parseBody(encoded []byte) (body, error) {
	return codec.Parse(encoded, func(r *codec.Reader) body {
		b := body{r.Bytes(maxKeyPieceBytes, "entered"), r.Bytes(maxKeyPieceBytes, "left")}
		if len(b.entered)%tagBytes != 0 || len(b.left)%tagBytes != 0 {
			r.Fail("a part of a tag")
		}
		return b
	})
}

// Previous returns the link in a piece, without verifying it.
func Previous(encoded []byte) (Link, error) {
	previous, _, err := cutPiece(encoded)
	return previous, err
}

// Follow verifies that a link names some bytes, and returns the link to the piece before.
func (l Link) Follow(encoded []byte) (Link, error) {
	if format.Sum(encoded) != l.Hash {
		return Link{}, fmt.Errorf("the keys or rows of height %d do not match the node's root", l.Height)
	}
	return Previous(encoded)
}

// An Archive has the pieces of the logs.
type Archive interface {
	KeyPiece(end Minute, height format.Height) ([]byte, error)
}

// Walk verifies the pieces that are needed after an earlier height, and shows their bodies, newest first.
func (l Log) Walk(archive Archive, earlier format.Height, visit func(body []byte) error) error {
	for link := l.Tip; link.Height > l.Above(earlier); {
		encoded, err := archive.KeyPiece(l.End, link.Height)
		if err == nil {
			link, err = link.Follow(encoded)
		}
		if err == nil {
			_, body, _ := cutPiece(encoded) // Follow has parsed it.
			err = visit(body)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Check fails unless an archive has every piece of the logs above a height.
func (logs Logs) Check(archive Archive, above format.Height) error {
	for _, l := range logs {
		if err := l.Walk(archive, above, func([]byte) error { return nil }); err != nil {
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
		err := l.Walk(archive, height, func(encoded []byte) error {
			b, err := parseBody(encoded)
			for tag := range slices.Chunk(b.entered, tagBytes) {
				if _, gone := left[format.KeyTag(tag)]; !gone {
					entered = append(entered, format.KeyTag(tag))
				}
			}
			for tag := range slices.Chunk(b.left, tagBytes) {
				left[format.KeyTag(tag)] = struct{}{}
			}
			return err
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
