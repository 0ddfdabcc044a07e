package protocol

// This file has the calls by which a copy fetches a newer state in ranges, and their transport. Package ranges has the idea.

import (
	"context"
	"errors"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/ranges"
	pb "tidewater.example/megablock/proto/megablock/application/v1"
)

// Ranges are the calls that need [Info.Ranges].
type Ranges interface {
	// ExportRange returns a range with its proof, at a committed height, and keeps nothing for the asker.
	// It fails with [ErrHeightNotKept] if it lacks either height, and with [ErrBadQuery] if it has given up after much work.
	ExportRange(ctx context.Context, want ranges.Want) (RangeData, error)

	// HeldRanges says at which height the application has each range. It precedes the other two calls,
	// which fail with [ErrUnknownVersion] if there has been a commit or a restart since.
	HeldRanges(ctx context.Context) (Held, error)

	// ImportRange checks a peer's data, which may be hostile, against the root of the want's height. It keeps the range beside the
	// committed state, or reports that the data prove it too large for one reply. False data fail with [ErrBadChunk], and change nothing.
	ImportRange(ctx context.Context, want ranges.Want, root format.Hash, data []byte) (tooLarge bool, err error)

	// CommitRanges makes the ranges, which are all at one height, the committed state.
	CommitRanges(ctx context.Context, height format.Height, root format.Hash) error
}

// RangeData is the reply of [Ranges.ExportRange].
type RangeData struct {
	Data []byte // at most [MaxChunkBytes]
	// Work is about how many other bytes the application has read for them. The peer is charged for both.
	Work int
}

// Held is the reply of [Ranges.HeldRanges].
type Held struct {
	// Height and Root are those of the committed state, which supplies every range that has not been imported.
	Height format.Height
	Root   format.Hash
	Ranges ranges.Map[format.Height]
	// Reach is for how many heights the application is set to keep its writes.
	Reach format.Height
}

// NoRanges supplies those calls to an application that does not report [Info.Ranges].
type NoRanges struct{}

// ExportRange fails as if the height were not kept.
func (NoRanges) ExportRange(context.Context, ranges.Want) (RangeData, error) {
	return RangeData{}, ErrHeightNotKept
}

// HeldRanges fails.
func (NoRanges) HeldRanges(context.Context) (Held, error) { return Held{}, errors.ErrUnsupported }

// ImportRange fails.
func (NoRanges) ImportRange(context.Context, ranges.Want, format.Hash, []byte) (bool, error) {
	return false, errors.ErrUnsupported
}

// CommitRanges fails.
func (NoRanges) CommitRanges(context.Context, format.Height, format.Hash) error {
	return errors.ErrUnsupported
}

var errBadRange = errors.New("a range or a root that is malformed")

func encodeRange(r ranges.Range) *pb.Range {
	return &pb.Range{Prefix: r.Prefix[:], Bits: uint32(r.Bits)}
}

func decodeRange(message *pb.Range) (r ranges.Range, ok bool) {
	r.Bits = int(message.GetBits())
	return r, copy(r.Prefix[:], message.GetPrefix()) == len(r.Prefix) && r.Valid()
}

func encodeWant(w ranges.Want) *pb.ExportRangeRequest {
	return &pb.ExportRangeRequest{Range: encodeRange(w.Range), Height: uint64(w.Height), Since: uint64(w.Since)}
}

func decodeWant(message *pb.ExportRangeRequest) (_ ranges.Want, ok bool) {
	r, ok := decodeRange(message.GetRange())
	return ranges.Want{Range: r, Height: format.Height(message.GetHeight()), Since: format.Height(message.GetSince())}, ok
}

// ExportRange implements [Application].
func (c *Client) ExportRange(ctx context.Context, want ranges.Want) (RangeData, error) {
	var r pb.ExportRangeResponse
	if err := c.call(ctx, "ExportRange", encodeWant(want), &r, MaxChunkBytes+maxBriefBytes); err != nil {
		return RangeData{}, err
	}
	if len(r.Data) > MaxChunkBytes {
		return RangeData{}, badReply("a range of %d bytes", len(r.Data))
	}
	return RangeData{r.Data, int(r.WorkBytes)}, nil
}

func (s server) exportRange(ctx context.Context, r *pb.ExportRangeRequest) (*pb.ExportRangeResponse, error) {
	want, ok := decodeWant(r)
	if !ok {
		return nil, errBadRange
	}
	reply, err := s.app.ExportRange(ctx, want)
	return &pb.ExportRangeResponse{Data: reply.Data, WorkBytes: uint32(reply.Work)}, err
}

// HeldRanges implements [Application].
func (c *Client) HeldRanges(ctx context.Context) (Held, error) {
	var r pb.HeldRangesResponse
	if err := c.call(ctx, "HeldRanges", new(pb.HeldRangesRequest), &r, maxAnswerBytes); err != nil {
		return Held{}, err
	}
	held := Held{Height: format.Height(r.Height), Reach: format.Height(r.Reach)}
	for _, part := range r.Ranges {
		within, _ := decodeRange(part.GetRange()) // The map's check covers it.
		held.Ranges = append(held.Ranges, ranges.Part[format.Height]{Range: within, Value: format.Height(part.GetHeight())})
	}
	if copy(held.Root[:], r.Root) != len(held.Root) || !held.Ranges.Valid() {
		return Held{}, badReply("no root, or ranges that do not have each key once and in order")
	}
	return held, nil
}

func (s server) heldRanges(ctx context.Context, _ *pb.HeldRangesRequest) (*pb.HeldRangesResponse, error) {
	held, err := s.app.HeldRanges(ctx)
	response := &pb.HeldRangesResponse{Height: uint64(held.Height), Root: held.Root[:], Reach: uint64(held.Reach)}
	for _, part := range held.Ranges {
		response.Ranges = append(response.Ranges, &pb.HeldRange{Range: encodeRange(part.Range), Height: uint64(part.Value)})
	}
	return response, err
}

// ImportRange implements [Application].
func (c *Client) ImportRange(ctx context.Context, want ranges.Want, root format.Hash, data []byte) (tooLarge bool, _ error) {
	var r pb.ImportRangeResponse
	if err := c.call(ctx, "ImportRange", &pb.ImportRangeRequest{Request: encodeWant(want), Root: root[:], Data: data}, &r, maxBriefBytes); err != nil {
		return false, err
	}
	if r.TooLarge && want.Bits == ranges.MaxBits {
		return false, badReply("the range of one key is too large")
	}
	return r.TooLarge, nil
}

func (s server) importRange(ctx context.Context, r *pb.ImportRangeRequest) (*pb.ImportRangeResponse, error) {
	want, ok := decodeWant(r.Request)
	if !ok || len(r.Root) != len(format.Hash{}) {
		return nil, errBadRange
	}
	tooLarge, err := s.app.ImportRange(ctx, want, format.Hash(r.Root), r.Data)
	return &pb.ImportRangeResponse{TooLarge: tooLarge}, err
}

// CommitRanges implements [Application].
func (c *Client) CommitRanges(ctx context.Context, height format.Height, root format.Hash) error {
	return c.call(ctx, "CommitRanges", &pb.CommitRangesRequest{Height: uint64(height), Root: root[:]}, new(pb.CommitRangesResponse), maxBriefBytes)
}

func (s server) commitRanges(ctx context.Context, r *pb.CommitRangesRequest) (*pb.CommitRangesResponse, error) {
	if len(r.Root) != len(format.Hash{}) {
		return nil, errBadRange
	}
	return new(pb.CommitRangesResponse), s.app.CommitRanges(ctx, format.Height(r.Height), format.Hash(r.Root))
}
