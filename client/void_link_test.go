package client

import (
	"os"
	"slices"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	ts "tidewater.example/megablock/internal/base/typescripttest"
)

func TestAClientThatHasSavedAVoidLinkFollowsTheTrueChain(t *testing.T) {
	for name, c := range map[string]struct {
		replaced bool  // by another amendment
		time     int64 // of the second chain's heights; the first one's is 0
		rotates  bool  // which changes a key
		signers  []int
		follows  bool
	}{
		"no amendment since":           {time: 5, follows: true},
		"another amendment":            {replaced: true, time: 5, follows: true},
		"another that changes a key":   {replaced: true, rotates: true, time: 5, follows: true},
		"the void chain, shown again":  {replaced: true},
		"a founder without its powers": {time: 5, signers: []int{0}},
		"that founder's own amendment": {replaced: true, time: 5, signers: []int{0}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Setenv("XDG_CACHE_HOME", t.TempDir())
			first, second, dir := newDynasty(), newDynasty(), t.TempDir()
			first.amend(100)
			second.amend(100)
			first.amend(200, 1)
			if second.time, second.signers, second.rotates = c.time, c.signers, c.rotates; c.replaced {
				second.amend(210, 9)
			}
			d := first
			for _, follows := range []bool{true, c.follows} {
				d.wantFollowed(t, dir, follows)
				if _, err := os.Stat(Config{Genesis: d.Genesis(), Dir: dir}.linkDir().path(1)); (err == nil) != (len(d.links) == 2 || !follows) {
					t.Errorf("the second link's file: %v", err)
				}
				d = second
			}
		})
	}
}

// served returns the genesis, with the API of a chronicler for each validator.
func (d *dynasty) served(t *testing.T) *genesis.Genesis {
	g := *d.Genesis()
	g.Validators = slices.Clone(g.Validators)
	for i := range g.Validators {
		g.Validators[i].API = chronicler{dynasty: d}.serve(t)
	}
	return &g
}

// wantFollowed has both clients start from their saved links. They must show the dynasty's terms, or else none.
func (d *dynasty) wantFollowed(t *testing.T, dir string, follows bool) {
	t.Helper()
	g := d.served(t)
	client := must.Get(New(Config{Genesis: g, Dir: dir, Retry: Retry{After: time.Hour, Tries: 4}}))
	terms, err := client.Terms(t.Context(), ReadOptions{})
	if client.Close(); follows != (err == nil) || follows && (terms.InForce.Hash() != d.Newest().Hash() || terms.Pending != nil) {
		t.Errorf("got %+v, %v", terms, err)
	}
	if follows {
		ts.Concludes(t, d.HashOf(d.Newest()).String(), g, 0, ts.Question{"sync"})
	} else {
		ts.Concludes(t, "^Unanswered", g, 0, ts.Question{"sync", ts.Briefly})
	}
}

func TestAClientDropsAllVoidCharters(t *testing.T) {
	for name, c := range map[string]struct{ shared, void, live int }{
		"the first":               {0, 1, 0},
		"the first, for another":  {0, 1, 1},
		"two amendments":          {1, 2, 0},
		"three, for one":          {1, 3, 1},
		"two, for three":          {1, 2, 3},
		"all, for other charters": {0, 3, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Setenv("XDG_CACHE_HOME", t.TempDir())
			void, live, dir := newDynasty(), newDynasty(), t.TempDir()
			for range c.shared {
				void.amend(100)
				live.amend(100)
			}
			live.time = 5
			for i := range c.void {
				void.amend(format.Height(200+100*i), int64(1+i))
			}
			for i := range c.live {
				live.amend(format.Height(210+100*i), int64(9+i))
			}
			void.wantFollowed(t, dir, true)
			live.wantFollowed(t, dir, true)
		})
	}
}

// The void amendment leaves the validators alone, so the true chain's certificates verify, and the client has seen one that is later than the true link.
func TestAClientThatIsAheadOfTheTrueLinkDropsTheVoidOne(t *testing.T) {
	void, live := newDynasty(), newDynasty()
	void.amend(100)
	live.amend(100)
	void.amend(200)
	live.time = 5
	link := live.amend(210)
	live.time = 9
	client := must.Get(New(Config{Genesis: live.served(t), Dir: t.TempDir(), Retry: Retry{After: time.Hour, Tries: 4}}))
	defer client.Close()
	must.Do(client.verifier.Links(0, void.links...))
	must.Get(client.Roots(t.Context(), ReadOptions{}))
	if must.Do(client.verifier.Links(1, link)); client.Height() != 500 || client.verifier.book.Newest().Hash() != live.Newest().Hash() {
		t.Errorf("it is at height %d, with the charter from %d", client.Height(), client.verifier.book.Newest().Start)
	}
}

// The other chain's certificate verifies, and is no later than the link.
func TestAVoidCharterThatCannotBeDroppedIsNotShown(t *testing.T) {
	void, live := newDynasty(), newDynasty()
	void.amend(200)
	client := must.Get(New(Config{Genesis: live.served(t), Dir: t.TempDir(), Retry: Retry{After: time.Hour, Tries: 4}}))
	defer client.Close()
	must.Do(client.verifier.Links(0, void.links...))
	if terms, err := client.Terms(t.Context(), ReadOptions{}); err == nil {
		t.Errorf("got %+v", terms)
	}
}
