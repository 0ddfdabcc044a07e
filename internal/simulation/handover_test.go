package simulation

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/execute/replica"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/rules/order"
	reports "tidewater.example/megablock/internal/rules/report"
)

// The scenes here play the heights around one handover by hand, for what seeds seldom show or take long to.

// handoverAt is the first height of their second roster.
const handoverAt = 2 * genesis.Notice

// The first three validators are a quorum only before it, and the last two only from then on.
var formerQuorum, laterQuorum = []int{0, 1, 2}, []int{2, 3}

func handoverBook() *genesis.Book {
	g := &genesis.Genesis{
		Network: "handover", Time: time.UnixMilli(0), Validators: certificatetest.Validators(1, 1, 1, 1), Applications: []genesis.Application{{Name: "a"}},
	}
	book, c := genesis.NewBook(g), g.Charter()
	c.Start, c.Previous, c.Roster = handoverAt, g.Hash(), certificatetest.Validators(1, 1, 3, 3)
	must.Do(book.Add(c))
	return book
}

// checkHandover sees that at each height the word of its own quorum counts, and not that of the other.
func checkHandover(t *testing.T, counts func(height format.Height, validators []int) bool) {
	for height := format.Height(handoverAt - 2); height <= handoverAt+1; height++ {
		former, later := counts(height, formerQuorum), counts(height, laterQuorum)
		if started := height >= handoverAt; former == started || later != started {
			t.Errorf("handover: %+d heights from the start, the former quorum counts: %t, and the later: %t", int(height)-handoverAt, former, later)
		}
	}
}

func TestCertificatesCountByTheRosterOfTheirHeight(t *testing.T) {
	book := handoverBook()
	verifier := certificate.Following(book)
	checkHandover(t, func(height format.Height, signers []int) (counts bool) {
		for _, claimed := range []*genesis.Charter{book.At(0), book.Newest()} {
			m := &format.Manifest{Height: height, Apps: make([]format.SubBlock, 1)}
			m.Root = m.CombinedRoot()
			_, err := verifier.Verify(certificatetest.SignFor(claimed.Roster, certificatetest.Key, book.Genesis(), m, 1, signers...))
			counts = counts || err == nil
		}
		return counts
	})
}

// bookOnly is the history of a replica whose copy never starts.
type bookOnly struct {
	replica.History
	book *genesis.Book
}

func (h bookOnly) Book() *genesis.Book { return h.book }

func (bookOnly) Dissent(format.Part) (format.Height, bool, error) { return 0, false, nil }

// A validator whose copy is away votes for whatever result this gives it.
func TestReportsCountByTheRosterOfTheHeightBeingDecided(t *testing.T) {
	segment := &order.Segment{Digest: format.Hash{1}}
	standing := reports.Standing{Reports: []reports.Report{{Input: format.Sum(append(make([]byte, len(format.Hash{})), segment.Digest[:]...))}}}
	atOnce, cancel := context.WithCancel(t.Context())
	cancel()
	for _, age := range []format.Height{0, 3} { // of the reports, in heights
		checkHandover(t, func(height format.Height, reporters []int) bool {
			book := handoverBook()
			r := must.Get(replica.New(replica.Config{Genesis: book.Genesis(), History: bookOnly{book: book}, Logger: slog.New(slog.DiscardHandler)}))
			book.Reach(height - 1 - age)
			for _, validator := range reporters {
				r.AddStanding(mesh.Peer(validator), standing)
			}
			book.Reach(height - 1)
			return len(r.Await(atOnce, replica.Base{Height: height}, replica.SegmentTasks([]*order.Segment{segment}))) == 1
		})
	}
}
