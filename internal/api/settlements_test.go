package api

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/cputime"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/history"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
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

func TestReceiptsThatShareTheirPathsComeOutWhole(t *testing.T) {
	dues := slices.Concat(duesOf(100, 0, 3, 1500), duesOf(100, 1, 1, 1), duesOf(101, 1, 1, 700))
	dues = slices.Delete(dues, 40, 900)
	old := dues[20]
	dues[10] = due{settled: old.settled, made: new(old.settled.Results.Receipt(100, 0, old.segment, old.index))}
	tell := func(st *submitStream) (receipts []format.Receipt, bytes int) {
		for rest := dues; len(rest) > 0; {
			var settlements []*apiv1.Settlement
			settlements, rest = st.settlements(rest)
			for _, s := range settlements {
				var decoder format.ReceiptDecoder
				shared := slices.Concat(s.SharedSteps, make([]byte, len(s.Receipts)))
				for i, encoded := range s.Receipts {
					receipts, bytes = append(receipts, must.Get(decoder.Parse(encoded, int(shared[i])))), bytes+len(encoded)
				}
				if !st.sharesPaths && s.SharedSteps != nil {
					t.Error("a client that has not asked is sent shared steps")
				}
			}
		}
		return receipts, bytes
	}
	whole, wholeBytes := tell(new(submitStream))
	shared, sharedBytes := tell(&submitStream{sharesPaths: true})
	if len(whole) != len(dues) || !reflect.DeepEqual(shared, whole) {
		t.Errorf("%d receipts differ from the %d whole ones", len(shared), len(whole))
	}
	if sharedBytes > wholeBytes/3 {
		t.Errorf("they take %d bytes, and %d when whole", sharedBytes, wholeBytes)
	}
	if _, err := new(format.ReceiptDecoder).Parse(whole[0].Append(nil), 1); !errors.Is(err, format.ErrMalformed) {
		t.Errorf("a first receipt that shares a step gives %v", err)
	}
}

// BenchmarkSettlements encodes 1,024 receipts. An application that catches up settles several segments at once.
func BenchmarkSettlements(b *testing.B) {
	for _, segments := range []int{1, 4, 64} {
		b.Run(fmt.Sprint("segments=", segments), func(b *testing.B) {
			st, dues := &submitStream{sharesPaths: true}, duesOf(100, 0, segments, 1024/segments)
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
