package apicodec

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/protoweight"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

const slack = 1024

func TestDenseMessagesAreRefused(t *testing.T) {
	const many = 1000
	id := strings.Repeat(`,{["\`, 13) // inside a string, none of these counts
	for name, c := range map[string]struct {
		message proto.Message
		want    error
	}{
		"IDs":            {&apiv1.GetReceiptsRequest{Ids: slices.Repeat([]string{id}, many)}, nil},
		"empty IDs":      {&apiv1.GetReceiptsRequest{Ids: make([]string, many)}, protoweight.ErrTooDense},
		"packed numbers": {&apiv1.GetRootsRequest{Proof: &apiv1.Proof{HeldHeights: make([]uint64, many)}}, protoweight.ErrTooDense},
		"messages":       {&apiv1.QueryResponse{Reads: slices.Repeat([]*apiv1.Read{{}}, many)}, protoweight.ErrTooDense},
		"a deep list": {&apiv1.Megablock{Parts: []*apiv1.SubBlock{
			{Segments: []*apiv1.Segment{{Transactions: make([][]byte, many)}}},
		}}, protoweight.ErrTooDense},
	} {
		for encoding, decode := range map[string]func(proto.Message) error{
			"binary": func(into proto.Message) error {
				return binaryCodec{slack: slack}.Unmarshal(must.Get(proto.Marshal(c.message)), into)
			},
			"JSON": func(into proto.Message) error {
				return jsonCodec{slack: slack}.Unmarshal(must.Get(protojson.Marshal(c.message)), into)
			},
		} {
			got := c.message.ProtoReflect().New().Interface()
			err := decode(got)
			if !errors.Is(err, c.want) || proto.Equal(got, c.message) != (err == nil) || err != nil && proto.Size(got) > 0 {
				t.Errorf("%s in %s: decoded %d bytes, with %v; want %v", name, encoding, proto.Size(got), err, c.want)
			}
		}
	}
}

// FuzzScale compares the lenient codec with protobuf's own decoder. Whatever the
// spelling, what passes has no more members than its weight allows.
func FuzzScale(f *testing.F) {
	f.Add(must.Get(proto.Marshal(&apiv1.SubmitStreamResponse{
		Refusals: []*apiv1.Refusal{{Error: &apiv1.Error{Message: "no"}, Ordinals: []uint64{1, 300}}}, Lapsed: [][]byte{{1}},
	})))
	f.Add(bytes.Repeat([]byte{2<<3 | 2, 2, 2 << 3, 0}, 100)) // numbers that are not packed
	f.Add([]byte{15 << 3, 1})                                // a field of a later release
	f.Fuzz(func(t *testing.T, b []byte) {
		var got, want apiv1.SubmitStreamResponse
		err := binaryCodec{slack: slack}.Unmarshal(b, &got)
		plainErr := proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(b, &want)
		if err != nil {
			if plainErr == nil && !errors.Is(err, protoweight.ErrTooDense) && !errors.Is(err, protoweight.ErrGroup) {
				t.Fatalf("refused a sound message: %v", err)
			}
			return
		}
		weight := protoweight.BytesWeight * (len(got.Lapsed) + len(got.Pruned))
		for _, refusal := range got.Refusals {
			weight += protoweight.MessageWeight + protoweight.NumberWeight*len(refusal.Ordinals)
		}
		for _, settlement := range got.Settlements {
			weight += protoweight.MessageWeight + protoweight.BytesWeight*len(settlement.Receipts)
		}
		if weight > len(b)+slack {
			t.Fatalf("%d bytes passed with a weight of %d", len(b), weight)
		}
	})
}
