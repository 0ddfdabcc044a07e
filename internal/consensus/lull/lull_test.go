package lull

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/engine/contract"
)

const interval = 100 * time.Millisecond

// An eager chain always has work, and accepts anything.
type eager struct{ contract.Chain }

func (eager) Verify(context.Context, contract.Round, []byte) bool { return true }

func (eager) Propose(_ context.Context, round contract.Round) ([]byte, error) {
	if round.Idle {
		return encode(format.Manifest{Height: round.Height}), nil
	}
	return encode(format.Manifest{Height: round.Height, Cut: format.Cut{{Count: 1}}}), nil
}

func encode(m format.Manifest) []byte {
	m.Root = m.CombinedRoot()
	return m.Encode()
}

// A run is one validator on a chain whose heights are dated by the decision two below.
type run struct {
	*guard
	t     *testing.T
	round contract.Round
	next  int64
}

func newRun(t *testing.T, age, skew time.Duration) *run {
	g := Guard(eager{}, interval).(*guard)
	g.wall = func() time.Time { return time.Now().Add(skew) }
	then := time.Now().Add(-age).UnixMilli()
	return &run{g, t, contract.Round{Height: 100, Time: then}, then}
}

// play decides heights that each take so long. It returns a letter for each: w if the validator
// proposes work, a if it only accepts that, and - if it does neither.
func (r *run) play(heights int, each time.Duration) (letters string) {
	for range heights {
		time.Sleep(each)
		ctx, own := r.t.Context(), must.Get(r.Propose(r.t.Context(), r.round))
		cut, transcript := must.Get(eager{}.Propose(ctx, r.round)), encode(format.Manifest{Height: 1, Transcript: format.Hash{1}})
		locked := r.round
		if locked.Polka = true; !r.Verify(ctx, r.round, own) || !r.Verify(ctx, locked, cut) || r.Verify(ctx, r.round, cut) != r.Verify(ctx, r.round, transcript) {
			r.t.Errorf("height %d: it refuses its own block or one with a polka, or tells cuts from transcripts", r.round.Height)
		}
		switch {
		case string(own) == string(cut):
			letters += "w"
		case r.Verify(ctx, r.round, cut):
			letters += "a"
		default:
			letters += "-"
		}
		r.round, r.next = contract.Round{Height: r.round.Height + 1, Time: r.next}, time.Now().UnixMilli()
	}
	return letters
}

func TestNothingIsOrderedAtATimeFromBeforeAPause(t *testing.T) {
	halt := func(r *run) string { r.play(20, interval); return r.play(1, 8*time.Second) + r.play(4, interval) }
	start := func(r *run) string { return r.play(5, interval) }
	for name, c := range map[string]struct {
		age, skew time.Duration
		play      func(*run) string
		want      string
	}{
		"a halt":                 {0, 0, halt, "--aww"},
		"a halt after others":    {0, 0, func(r *run) string { halt(r); halt(r); return halt(r) }, "--aww"},
		"a longer halt at once":  {0, 0, func(r *run) string { halt(r); return r.play(1, time.Minute) + r.play(4, interval) }, "--aww"},
		"as long a halt at once": {0, 0, func(r *run) string { halt(r); return r.play(1, 8*time.Second) + r.play(4, interval) }, "--aww"},
		"many halts, a few heights apart": {0, 0, func(r *run) (last string) {
			for range 10 {
				last = r.play(1, 8*time.Second) + r.play(5, interval)
			}
			return last
		}, "--awww"},
		"a halt, with a fast clock":   {0, time.Hour, halt, "---ww"},
		"a halt, with a slow clock":   {0, -time.Hour, halt, "aaaww"},
		"a start after an outage":     {time.Hour, 0, start, "--www"},
		"a start on a running chain":  {0, 0, start, "wwwww"},
		"the same, with a fast clock": {0, time.Hour, start, "---ww"},
	} {
		synctest.Test(t, func(t *testing.T) {
			if got := c.play(newRun(t, c.age, c.skew)); got != c.want {
				t.Errorf("%s: got %s, want %s", name, got, c.want)
			}
		})
	}
}

func TestANetworkWhoseEveryHeightIsSlowGoesOnOrdering(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if got := newRun(t, 0, 0).play(100, 30*time.Second); strings.Trim(got[8:], "w") != "" {
			t.Errorf("the heights are %s", got)
		}
	})
}

// A validator may hear of a height only in its last round, and at once build the next.
func TestAHeightThatOnlySeemsQuickBeginsNoNewLullOnASlowNetwork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRun(t, 0, 0)
		r.play(12, 30*time.Second)
		for range 10 {
			if got := r.play(2, 2*time.Second) + r.play(3, 30*time.Second); got != "wwwww" {
				t.Fatalf("the heights below %d are %s", r.round.Height, got)
			}
		}
	})
}

// Its proposer builds two heights ahead of one that is then decided quickly, and the next are slow again.
func TestHeightsThatAreBuiltAheadBeginNoNewLullOnASlowNetwork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRun(t, 0, 0)
		r.play(20, 8*time.Second)
		for _, lag := range []format.Height{0, 1, 2} {
			r.round.Lag = lag
			r.play(1, interval)
		}
		if got := r.play(5, 8*time.Second); got != "wwwww" {
			t.Errorf("the slow heights after them were %q", got)
		}
	})
}

func TestASlowNetworkOrdersWorkSoonAfterItsStart(t *testing.T) {
	bug := knownbug.Expect(t, "where every height is slow, the first six or seven after a start order nothing")
	synctest.Test(t, func(t *testing.T) {
		if got := newRun(t, 0, 0).play(10, 30*time.Second); strings.Index(got, "w") > staleHeights+1 {
			bug.Errorf("the heights are %s", got)
		}
	})
}

func TestThreeSlowHeightsShowThatTheNetworkIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRun(t, 0, 0)
		r.play(6, 20*time.Second)
		if got := r.play(3, 20*time.Second) + r.play(3, 31*time.Second); got != "wwwwww" {
			t.Errorf("the seventh height and the next are %s", got)
		}
		if got := r.play(1, time.Minute); got != "-" {
			t.Error("a halt goes unnoticed")
		}
	})
}

// The guard is also asked during a halt, about the open height and about the one that is built ahead.
func TestOneHaltDoesNotPassForASlowNetwork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRun(t, 0, 0)
		r.play(20, interval)
		r.judge(r.round)
		r.play(2, 8*time.Second)
		r.play(3, interval)
		if got := r.play(1, 12*time.Second); got != "-" {
			t.Error("the next halt goes unnoticed")
		}
	})
}

// With three heights in flight, the two above the usual ones are still dated by precommits from before the halt.
func TestHeightsInFlightLengthenTheLull(t *testing.T) {
	for lag, refused := range map[format.Height]bool{0: false, 2: true} {
		synctest.Test(t, func(t *testing.T) {
			r := newRun(t, 0, 0)
			r.play(20, interval)
			before := time.Now().UnixMilli()
			r.play(1, 8*time.Second)
			r.play(3, interval)
			if refuses, _ := r.judge(contract.Round{Height: r.round.Height, Time: before, Lag: lag}); refuses != refused {
				t.Errorf("at a lag of %d it refuses work: %t", lag, refuses)
			}
		})
	}
}
