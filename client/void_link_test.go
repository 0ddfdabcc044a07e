package client

import (
	"os"
	"slices"
	"testing"
	"time"

	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	ts "tidewater.example/megablock/internal/base/typescripttest"
)

func TestAClientThatHasSavedAVoidLinkFollowsTheTrueChain(t *testing.T) {
	for name, c := range map[string]struct {
		replaced bool  // by another amendment
		time     int64 // of the second chain's heights; the first one's is 0
		signers  []int
		follows  bool
	}{
		"no amendment since":           {time: 5, follows: true},
		"another amendment":            {replaced: true, time: 5, follows: true},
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
			if second.time, second.signers = c.time, c.signers; c.replaced {
				second.amend(210, 9)
			}
			for _, d := range []*dynasty{first, second} {
				g, follows := *d.Genesis(), d == first || c.follows
				g.Validators = slices.Clone(g.Validators)
				for i := range g.Validators {
					g.Validators[i].API = chronicler{dynasty: d}.serve(t)
				}
				config := Config{Genesis: &g, Dir: dir, Retry: Retry{After: time.Hour, Tries: 4}}
				client := must.Get(New(config))
				terms, err := client.Terms(t.Context(), ReadOptions{})
				if client.Close(); follows != (err == nil) || follows && terms.InForce.Hash() != d.Newest().Hash() {
					t.Fatalf("got %+v, %v", terms, err)
				}
				if _, err := os.Stat(config.linkDir().path(1)); (err == nil) != (len(d.links) == 2 || !follows) {
					t.Errorf("the second link's file: %v", err)
				}
				if follows {
					ts.Concludes(t, d.Newest().Hash().String(), &g, 0, ts.Question{"sync"})
				} else {
					ts.Concludes(t, "^Unanswered", &g, 0, ts.Question{"sync", ts.Briefly})
				}
			}
		})
	}
}

func TestAClientDropsTwoVoidAmendments(t *testing.T) {
	void, live := newDynasty(), newDynasty()
	void.amend(100)
	live.amend(100)
	void.amend(200, 1)
	void.amend(300, 2)
	followAfter(t, knownbug.Expect(t, "a client keeps two void amendments"), void, live)
}

// followAfter wants a client that has saved the links of a void chain to follow the live one, as a new client does.
func followAfter(t *testing.T, bug *knownbug.Bug, void, live *dynasty) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	follow := func(d *dynasty, dir string, errorf func(string, ...any)) {
		g := *d.Genesis()
		g.Validators = slices.Clone(g.Validators)
		for i := range g.Validators {
			g.Validators[i].API = chronicler{dynasty: d}.serve(t)
		}
		client := must.Get(New(Config{Genesis: &g, Dir: dir, Retry: Retry{After: time.Hour, Tries: 4}}))
		defer client.Close()
		if terms, err := client.Terms(t.Context(), ReadOptions{}); err != nil || terms.InForce.Hash() != d.Newest().Hash() {
			errorf("it lacks the charter in force: %v", err)
		}
	}
	dir := t.TempDir()
	live.time = 5
	follow(live, t.TempDir(), t.Errorf)
	follow(void, dir, t.Errorf)
	follow(live, dir, bug.Errorf)
}
