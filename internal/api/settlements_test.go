package api

import (
	"fmt"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/cputime"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/history"
)

// duesOf returns those of a whole sub-block, in which every other result has outputs.
func duesOf(height format.Height, part format.Part, segments, each int) (dues []due) {
	sub := &history.Settled{Certificate: &certificate.Certificate{Height: height}, Part: part}
	for segment := range segments {
		list := make([]format.Result, each)
		for i := range list {
			list[i].ID = format.ID(format.Sum(fmt.Append(nil, height, part, segment, i)))
			if i%2 == 0 {
				list[i].Outputs = format.Outputs{format.NewOutput(nil, [][]byte{list[i].ID[:], make([]byte, i%64)})}
			}
			dues = append(dues, due{settled: sub, segment: segment, index: i})
		}
		sub.Results = append(sub.Results, &format.SegmentResults{Ordered: format.Height(segment + 1), List: list})
	}
	sub.Results.Root()
	return dues
}

// BenchmarkSettlements encodes 1,024 receipts. An application that catches up settles several segments at once.
func BenchmarkSettlements(b *testing.B) {
	for _, segments := range []int{1, 4, 64} {
		b.Run(fmt.Sprint("segments=", segments), func(b *testing.B) {
			st, dues := new(submitStream), duesOf(100, 0, segments, 1024/segments)
			b.ReportAllocs()
			stop := cputime.Start()
			for b.Loop() {
				for rest := dues; len(rest) > 0; {
					_, rest = st.settlements(rest)
				}
			}
			b.ReportMetric(float64(stop().Nanoseconds())/float64(b.N*len(dues)), "CPU-ns/receipt")
		})
	}
}
