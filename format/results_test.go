package format_test

import (
	"errors"
	"slices"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/cputime"
	"tidewater.example/megablock/internal/base/must"
)

// manyResults returns some of which every other has outputs, of up to so many bytes, and one in 50 is a rejection.
func manyResults(count, outputBytes int) []format.Result {
	list := make([]format.Result, count)
	for i := range list {
		list[i].ID = format.ID(format.Sum(format.Uint(uint64(i)).Append(nil)))
		if i%2 == 0 {
			list[i].Outputs = format.Outputs{format.NewOutput(nil, [][]byte{slices.Repeat(list[i].ID[:1], i/2%outputBytes)})}
		} else if i%50 == 1 {
			list[i].Outcome = rejection
		}
	}
	return list
}

// The tree hashes many leaves side by side, and a receipt is verified one hash at a time.
func TestEveryReceiptOfLargeSubBlocksVerifies(t *testing.T) {
	var subs []format.Results
	for _, sizes := range [][]int{{700}, {1, 63}, {64, 65}, {129, 2, 3, 4, 5}} {
		var rs format.Results
		for i, size := range sizes {
			rs = append(rs, &format.SegmentResults{Ordered: format.Height(i + 1), List: manyResults(size, 350)})
		}
		subs = append(subs, rs)
	}
	var encoder format.ReceiptEncoder
	for _, rs := range slices.Concat(subs, subs) {
		m := sealed(format.Manifest{Height: 9, Apps: []format.SubBlock{{Results: rs.Root()}}})
		stored := must.Get(format.ParseResults(rs.Append(nil)))
		for segment, s := range rs {
			for index, result := range s.List {
				encoded := encoder.Append(nil, rs, 9, 0, segment, index)
				if !slices.Equal(encoded, stored.Receipt(9, 0, segment, index).Append(nil)) {
					t.Fatalf("result %d of segment %d has two receipts", index, segment)
				}
				r := must.Get(format.ParseReceipt(encoded))
				if err := errors.Join(r.Attach(result.Outputs.Append(nil)), r.Verify(m)); err != nil || r.ID != result.ID {
					t.Fatalf("result %d of segment %d has the receipt of %s: %v", index, segment, r.ID, err)
				}
			}
		}
	}
}

func benchmarkEach(b *testing.B, txs int, all func()) {
	b.ReportAllocs()
	stop := cputime.Start()
	for b.Loop() {
		all()
	}
	b.ReportMetric(float64(stop().Nanoseconds())/float64(b.N*txs), "CPU-ns/tx")
}

func BenchmarkResults(b *testing.B) {
	list := manyResults(1000, 100)
	b.Run("root", func(b *testing.B) { benchmarkEach(b, len(list), func() { format.Results{{List: list}}.Root() }) })
	b.Run("encode", func(b *testing.B) { benchmarkEach(b, len(list), func() { format.Results{{List: list}}.Append(nil) }) })
}
