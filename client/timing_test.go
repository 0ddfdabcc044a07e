package client

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/genesis"
)

// unconnected returns a client of four endpoints that runs nothing.
func unconnected() *Client {
	g := &genesis.Genesis{BlockInterval: genesis.Duration{Duration: genesis.DefaultBlockInterval}}
	return &Client{genesis: g, router: newRig(4).router, hedger: new(hedger), verifier: &Verifier{book: genesis.NewBook(g)}, retry: Retry{Tries: 10}}
}

func TestAFollowerLeavesOnlyASourceThatKeepsItFromKnownHeights(t *testing.T) {
	const interval = genesis.DefaultBlockInterval
	for name, c := range map[string]struct {
		took           time.Duration
		behind, leaves bool
	}{
		"it drips":             {interval, true, true},
		"it gains on the tip":  {interval / 2, true, false},
		"the chain is as slow": {time.Second, false, false},
	} {
		f, leaves := follower{client: unconnected()}, false
		for range 1000 {
			leaves = leaves || f.observe(c.took, c.behind)
		}
		if leaves != c.leaves {
			t.Errorf("%s: the follower leaves: %t", name, leaves)
		}
	}
}

func TestAfterASlowMegablockTheNextMayTakeTwiceAsLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const took = 2 * defaultAfter
		f := follower{client: unconnected(), cancel: func() { t.Error("the stream was given up") }}
		f.observe(took, false)
		watch := f.watch()
		time.Sleep(2 * took)
		watch.Stop()
		f.options.large = true
		if got := f.client.newErrand(f.options, time.Now()).timeout(); got != 2*took {
			t.Errorf("a plain call is given %v", got)
		}
	})
}

// Each may take a gigabyte, and two would share a link that is slow for one.
func TestOneLargeReplyIsAwaitedAtATime(t *testing.T) {
	for _, large := range []bool{false, true} {
		now := time.Now()
		e := unconnected().newErrand(ReadOptions{large: large}, now)
		_, pause := e.attempt(now)
		hedged, _ := e.attempt(now.Add(pause))
		if widened := e.widen(now.Add(pause)); (hedged == none) != large || (widened == none) != large {
			t.Errorf("large: %t; it also asks %d and %d", large, hedged, widened)
		}
	}
}

func TestAnEndpointThatLiesToOneReadIsAvoidedByTheNext(t *testing.T) {
	c, now := unconnected(), time.Now()
	e := c.newErrand(ReadOptions{}, now)
	liar, _ := e.attempt(now)
	e.receive(liar, unverifiable("a false proof"), now)
	if slices.Contains(c.router.reachable(now, anyone), liar) {
		t.Error("it is not avoided")
	}
}

// reviewAt reviews the last try of a flight, which a far endpoint has had for some time.
func reviewAt(t *testing.T, age time.Duration, admitted bool) member {
	const far = 1
	g := guard{Client: unconnected(), shard: new(shard), now: time.Now()}
	g.life = t.Context()
	g.shard.alarms = alarms{epoch: g.now, buckets: map[int64][]alarm{}}
	s := new(session)
	g.review(&flight{
		ctx: t.Context(), id: standIn(nil), watching: []*session{s},
		try: try{endpoint: far, session: s, sent: g.now.Add(-age), admitted: admitted},
	})
	return g.router.view(far)
}

func TestALateAttemptCountsAgainstItsEndpointEvenWithoutAHedge(t *testing.T) {
	if reviewAt(t, 2*spread, false).penalty[singles] == 0 {
		t.Error("it has no penalty")
	}
}

// Asked sooner, honest validators would say that they lack it.
func TestATransactionIsSampledOnlyOnceItCanHaveSpread(t *testing.T) {
	if early, due := reviewAt(t, spread, true), reviewAt(t, spread+slack, true); early.sample != (sample{}) || due.sample == (sample{}) {
		t.Errorf("the samples are %v and %v", early.sample, due.sample)
	}
}

func TestASubmissionIsSeldomReviewedInALongStall(t *testing.T) {
	reviews := 0
	for age := spread; age < time.Minute; age += reviewAfter(age) {
		reviews++
	}
	if reviews > 60 {
		t.Errorf("%d reviews in a minute", reviews)
	}
}

// The faulty may be neighbours in the genesis.
func TestTheNewestHeightIsNotAskedInTheOrderOfTheGenesis(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, 100)
		m.run(2 * time.Second)
		if !slices.ContainsFunc(m.nodes[12:], func(n *modelNode) bool { return n.askedForRoots.Load() }) {
			t.Error("only the first dozen have been asked")
		}
	})
}
