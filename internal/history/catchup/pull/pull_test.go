package pull

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/mesh"
)

// A rig is a scheduler among some peers, of which any two are credible.
type rig struct {
	*Scheduler
	now   time.Time
	reach []Candidate
}

func newRig(peers int) *rig {
	r := &rig{Scheduler: New(func(some map[mesh.Peer]bool) bool { return len(some) >= 2 }), now: time.Unix(1e9, 0)}
	for peer := range mesh.Peer(peers) {
		r.reach = append(r.reach, Candidate{Peer: peer, Newest: 1 << 40})
	}
	return r
}

func (r *rig) want(piece Piece) *Piece {
	r.Want(r.now, &piece)
	return &piece
}

func (r *rig) after(d time.Duration) []*Call {
	r.now = r.now.Add(d)
	calls, _ := r.Step(r.now, r.reach)
	return calls
}

// serve has only one peer in reach deliver a piece.
func (r *rig) serve(peer, bytes int) {
	r.want(Piece{})
	calls, _ := r.Step(r.now, r.reach[peer:peer+1])
	r.now = r.now.Add(time.Millisecond)
	r.Done(r.now, calls[0], Served, bytes)
}

func TestAPeersRoomDoublesWithEachRoundTrip(t *testing.T) {
	const bytes = 100_000
	r := newRig(1)
	for range 200 {
		r.want(Piece{Bytes: bytes})
	}
	for _, want := range []int{1, 2, 4, 8, 16, 32, mesh.MaxSyncCalls, mesh.MaxSyncCalls} {
		calls := r.after(0)
		if len(calls) != want {
			t.Fatalf("it gets %d calls, want %d", len(calls), want)
		}
		r.after(prompt + time.Microsecond)
		for _, c := range calls {
			r.Done(r.now, c, Served, bytes)
		}
	}
}

func TestAPeersRoomGrowsAgainAfterItsLinkHasTurnedSlow(t *testing.T) {
	r := newRig(1)
	for range sampled {
		r.serve(0, 1000)
	}
	var calls []*Call
	for end := r.now.Add(memory + 10*time.Second); r.now.Before(end); {
		for range mesh.MaxSyncCalls {
			r.want(Piece{})
		}
		calls = r.after(0)
		r.now = r.now.Add(time.Second)
		for _, c := range calls {
			r.Done(r.now, c, Served, 1000)
		}
	}
	if len(calls) != mesh.MaxSyncCalls {
		t.Errorf("it gets %d calls in a round trip", len(calls))
	}
}

func TestAPeerThatHasForgottenItsCallsIsAskedOnlyAfterTheOthers(t *testing.T) {
	r := newRig(2)
	forgotten := r.want(Piece{Bytes: leastWindow})
	r.after(0)
	r.Drop(forgotten)
	r.after(longPatience)
	r.want(Piece{Height: 1, Bytes: leastWindow})
	next := r.want(Piece{Height: 2, Bytes: leastWindow})
	calls := r.after(0)
	if len(calls) != 1 || calls[0].Peer != 1 {
		t.Fatalf("there are %d calls, want one to the peer that answers", len(calls))
	}
	if calls = r.after(longPatience); !slices.ContainsFunc(calls, func(c *Call) bool { return c.Piece == next }) {
		t.Error("nobody is asked once both are silent")
	}
}

func TestTheLowestPieceGoesFirst(t *testing.T) {
	r := newRig(1)
	r.want(Piece{Height: 2, Bytes: leastWindow})
	lowest := r.want(Piece{Height: 1, Bytes: leastWindow})
	if calls := r.after(0); len(calls) != 1 || calls[0].Piece != lowest {
		t.Errorf("the calls are %v", calls)
	}
}

func TestACopyGoesToAPeerThatIsKnownToAnswer(t *testing.T) {
	r := newRig(100)
	r.want(Piece{})
	r.after(0)
	r.serve(50, 4<<20)
	if calls := r.after(patience + prompt); len(calls) != 1 || calls[0].Peer != 50 {
		t.Errorf("the calls are %v", calls)
	}
}

func TestAPieceThatHasFailedGoesToAPeerThatIsKnownToAnswer(t *testing.T) {
	r := newRig(100)
	r.want(Piece{})
	first := r.after(0)[0]
	r.serve(50, 100)
	r.Done(r.now, first, Failed, 0)
	if calls := r.after(0); len(calls) != 1 || calls[0].Peer != 50 {
		t.Errorf("the calls are %v", calls)
	}
}

// Peer 0 is blamed for a stall, and the others' last replies were late.
func TestAPeerThatHasStalledIsNotAskedBeforeThoseThatWereOnlyLate(t *testing.T) {
	r := newRig(3)
	r.serve(0, 100)
	for peer := 1; peer < len(r.reach); peer++ {
		r.want(Piece{})
		calls, _ := r.Step(r.now, r.reach[peer:peer+1])
		r.now = r.now.Add(2 * prompt)
		r.Done(r.now, calls[0], Served, 100)
	}
	r.reach[0].Distrusted = true
	r.want(Piece{})
	if calls := r.after(0); len(calls) != 1 || calls[0].Peer == 0 {
		t.Errorf("the calls are %v", calls)
	}
}

func TestALonePieceAndItsCopyGoToPeersThatHaveAnsweredElsewhere(t *testing.T) {
	r := newRig(6)
	r.reach[3].Answers, r.reach[5].Answers = true, true
	r.want(Piece{})
	if calls := append(r.after(0), r.after(patience)...); len(calls) != 2 || calls[0].Peer != 3 || calls[1].Peer != 5 {
		t.Errorf("the calls are %+v", calls)
	}
}

func TestAStripeDoesNotQueueBehindAPage(t *testing.T) {
	r := newRig(2)
	r.want(Piece{Bytes: 4 << 20})
	r.want(Piece{Bytes: 1000})
	r.want(Piece{Bytes: 1 << 20})
	if calls := r.after(0); calls[2].Peer == calls[0].Peer {
		t.Error("it does")
	}
}

func TestAPeerIsAskedForANewPieceBeforeACopyUntilItHasOvertakenTheHolder(t *testing.T) {
	const bytes = 100_000
	r := newRig(2)
	held := r.want(Piece{Bytes: bytes})
	for range 1000 {
		r.want(Piece{Height: 1, Bytes: bytes})
	}
	open, delivered := r.after(0)[1:], 0
	for ; !slices.ContainsFunc(open, func(c *Call) bool { return c.Piece == held }); delivered += bytes {
		r.now = r.now.Add(prompt)
		r.Done(r.now, open[0], Served, bytes)
		open = append(open[1:], r.after(0)...)
	}
	if delivered < leastLead || delivered > leastLead+bytes {
		t.Errorf("the copy follows %d bytes", delivered)
	}
}

func TestSpareCopiesGrowOnlyWhileTheyArePrompt(t *testing.T) {
	r := newRig(40)
	for range 20 {
		r.want(Piece{Bytes: leastWindow})
	}
	r.after(0)
	r.now = r.now.Add(time.Second)
	for _, turn := range []struct {
		copies int
		take   time.Duration
	}{{1, prompt}, {2, prompt}, {4, time.Second}, {1, prompt}} {
		calls := r.after(0)
		if len(calls) != turn.copies {
			t.Fatalf("%d copies, want %d", len(calls), turn.copies)
		}
		r.now = r.now.Add(turn.take)
		for _, c := range calls {
			r.Done(r.now, c, Served, leastWindow)
		}
	}
}

// On a full link no honest peer is idle, so none is asked while the liar holds the request.
func TestALiarsWordEndsNoSearchBeforeTheOthersHaveBeenAsked(t *testing.T) {
	r := newRig(3)
	piece := r.want(Piece{Grace: time.Second})
	calls := r.after(piece.Grace)
	for answers, outcome := range []Outcome{Gone, NotYet, NotYet} {
		if piece.End != Sought {
			t.Fatalf("it has given up after %d answers", answers)
		}
		r.Done(r.now, calls[0], outcome, 0)
		calls = r.after(0)
	}
	if piece.End != Passed {
		t.Error("all have declined, and it goes on")
	}
}

// Peers answer in any way, at any time, or never. From some moment on, one of them serves each new call.
func TestNoHistoryKeepsAPieceFromItsKeeper(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := newRig(rapid.IntRange(1, 5).Draw(t, "peers"))
		var pieces []*Piece
		var open []*Call
		for range rapid.IntRange(0, 200).Draw(t, "events") {
			var pause time.Duration
			switch event := rapid.IntRange(0, 7).Draw(t, "event"); {
			case event == 0:
				c := &r.reach[rapid.IntRange(0, len(r.reach)-1).Draw(t, "peer")]
				c.Distrusted, c.Oldest = rapid.Bool().Draw(t, "distrusted"), format.Height(rapid.Uint8().Draw(t, "oldest"))
			case event == 1:
				pause = time.Millisecond << rapid.IntRange(0, 20).Draw(t, "pause")
			case event < 4 || len(open) == 0:
				height, bytes := format.Height(rapid.Uint8().Draw(t, "height")), rapid.IntRange(0, 4<<20).Draw(t, "bytes")
				pieces = append(pieces, r.want(Piece{Height: height, Bytes: bytes, Patient: rapid.Bool().Draw(t, "patient"), Among: rapid.SampledFrom([][]mesh.Peer{nil, {0, 1, 2}}).Draw(t, "among")}))
			default:
				c := open[rapid.IntRange(0, len(open)-1).Draw(t, "call")]
				r.Done(r.now, c, Outcome(rapid.IntRange(0, int(Failed)).Draw(t, "outcome")), c.Piece.Bytes)
				open = without(open, c)
			}
			for _, c := range r.after(pause) {
				if c.Piece.winner != nil || slices.ContainsFunc(open, func(o *Call) bool { return o.Piece == c.Piece && o.Peer == c.Peer }) {
					t.Fatal("a peer is asked for what is served, or for what it holds")
				}
				open = append(open, c)
			}
		}
		keeper := mesh.Peer(rapid.IntRange(0, len(r.reach)-1).Draw(t, "keeper"))
		r.finish(t, keeper, open)
		for _, piece := range pieces {
			unheard := slices.ContainsFunc(r.reach, func(c Candidate) bool {
				asked, _ := piece.Heard(c.Peer)
				return !asked && (piece.Among == nil || slices.Contains(piece.Among, c.Peer))
			})
			if piece.winner == nil && (piece.End != Hopeless || unheard) {
				t.Fatalf("a want has ended as %d, with a peer unheard: %t", piece.End, unheard)
			}
		}
	})
}

// finish has only the keeper answer, until nothing is wanted. The other calls time out.
func (r *rig) finish(t *rapid.T, keeper mesh.Peer, open []*Call) {
	for deadline := r.now.Add(3 * ReplyTimeout); !r.Idle(); {
		if r.now.After(deadline) {
			t.Fatalf("%d pieces are still wanted", len(r.pieces))
		}
		open = slices.DeleteFunc(append(open, r.after(time.Second)...), func(c *Call) bool {
			switch {
			case c.Peer == keeper && c.sent.Equal(r.now):
				r.Done(r.now, c, Served, c.Piece.Bytes)
			case r.now.Sub(c.sent) >= ReplyTimeout:
				r.Done(r.now, c, Failed, 0)
			default:
				return false
			}
			return true
		})
	}
}

// One reply and the step after it, among 99 peers with 64 heights on their way.
func BenchmarkStep(b *testing.B) {
	r := newRig(99)
	var open []*Call
	for height := format.Height(0); b.Loop(); height++ {
		if r.want(Piece{Height: height}); len(open) == 64 {
			r.Done(r.now, open[0], Served, 100_000)
			open = open[1:]
		}
		open = append(open, r.after(time.Millisecond)...)
	}
}
