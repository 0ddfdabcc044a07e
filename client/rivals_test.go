package client

import (
	"errors"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	ts "tidewater.example/megablock/internal/base/typescripttest"
)

// forkOf returns a chain that the founders' keys have made, and whose link the true one cannot displace.
func forkOf(d *dynasty, ownKeys bool) *dynasty {
	fork := &dynasty{Book: genesis.NewBook(d.Genesis()), format: genesis.Format4, rotates: ownKeys, time: 1000, signers: []int{0}}
	if ownKeys {
		fork.amend(100, 1, 1, 1, 10)
	} else {
		fork.amend(100)
	}
	fork.signers = nil
	return fork
}

// forkedConfig names a fork's node, as the validator that has the power there, and then a true one.
func forkedConfig(t *testing.T, d, fork *dynasty) Config {
	forger, validators := chronicler{dynasty: fork, tx: d.useReference(newKey(0), false)}.proving(), d.Genesis().Validators
	return Config{Genesis: d.Genesis(), Dir: t.TempDir(), Endpoints: []Endpoint{
		{URL: forger.serve(t), Validator: validators[3].Name}, {URL: chronicler{dynasty: d, pruned: true}.serve(t), Validator: validators[1].Name},
	}}
}

// Nothing tells the client which chain is true. The fork's link has come first.
func TestAForkWithKeysOfItsOwnFoolsNoClientThatReachesAValidator(t *testing.T) {
	for name, c := range map[string]struct {
		ownKeys bool
		height  format.Height
	}{"a past height": {true, 5}, "the newest": {true, 0}, "a later link that changes no key": {false, 5}} {
		t.Run(name, func(t *testing.T) {
			d := newDynastyOf4()
			fork := forkOf(d, c.ownKeys)
			config := forkedConfig(t, d, fork)
			client := must.Get(New(config))
			defer client.Close()
			must.Do(client.verifier.Links(0, fork.links...))
			for range 2 {
				_, err := client.Roots(t.Context(), ReadOptions{Height: c.height, Route: Route{Entry: []int{0}}})
				if !errors.Is(err, ErrUnverifiable) || !strings.Contains(err.Error(), "two chains") {
					t.Errorf("the fork's height gives %v", err)
				}
			}
			if saved := must.Get(os.ReadDir(config.Dir)); len(saved) > 0 {
				t.Errorf("it has saved %v", saved)
			}
		})
	}
}

func TestAForkStopsNoClientThatHasSavedTheTrueLinks(t *testing.T) {
	d := newDynastyOf4()
	config := forkedConfig(t, d, forkOf(d, true))
	both := config.Endpoints
	for _, config.Endpoints = range [][]Endpoint{slices.Concat(both[1:], both[1:]), both} {
		client := must.Get(New(config))
		got, err := client.Roots(t.Context(), ReadOptions{})
		if client.Close(); err != nil || got.Manifest.Root != d.manifest(500, nil).Root {
			t.Fatalf("got %+v, %v", got, err)
		}
	}
}

func TestAForkAtTheURLOfAFounderFoolsNoClientThatReachesAValidator(t *testing.T) {
	d := newDynastyOf4()
	fork := forkOf(d, true)
	g, _ := d.amid(t, chronicler{pruned: true})
	g.Validators[3].API = chronicler{dynasty: fork}.serve(t)
	client := must.Get(New(Config{Genesis: &g, Dir: t.TempDir()}))
	defer client.Close()
	must.Do(client.verifier.Links(0, fork.links...))
	if _, err := client.Roots(t.Context(), ReadOptions{}); err == nil || !strings.Contains(err.Error(), "two chains") {
		t.Errorf("got %v", err)
	}
}

func TestAForkWithKeysOfItsOwnFoolsNoTypeScriptClientThatReachesAValidator(t *testing.T) {
	cache := t.TempDir()
	t.Setenv("XDG_CACHE_HOME", cache) // A link that an earlier run has saved is never questioned.
	d, followed := newDynastyOf4(), make(chan struct{})
	release := sync.OnceFunc(func() { close(followed) })
	defer release()
	forger := chronicler{dynasty: forkOf(d, true), tx: d.useReference(newKey(0), false)}.proving()
	forger.asked = func(first uint32) {
		if first > 0 {
			release()
		}
	}
	g, urls := d.amid(t, chronicler{pruned: true, asked: func(uint32) { <-followed }})
	answer := ts.Answer(t, &g, 0, ts.Question{"roots", 5, 120_000, []string{forger.serve(t), urls[1]}})
	if strings.Contains(answer, forger.shown().Root.String()) || !strings.Contains(answer, "two chains") {
		t.Errorf("the fork's height gives %s", answer)
	}
	if saved := must.Get(os.ReadDir(cache)); len(saved) > 0 {
		t.Errorf("it has saved %v", saved)
	}
}

func TestASilentEndpointStopsNoNewTypeScriptClient(t *testing.T) {
	cache := t.TempDir()
	t.Setenv("XDG_CACHE_HOME", cache)
	d := newDynastyOf4()
	g, urls := d.amid(t, chronicler{pruned: true})
	silent := chronicler{dynasty: d, asked: func(uint32) { <-t.Context().Done() }}.serve(t)
	if answer := ts.Answer(t, &g, 0, ts.Question{"roots", 0, 120_000, append(urls, silent)}); !strings.Contains(answer, `"height":500`) {
		t.Errorf("got %s", answer)
	}
	if len(must.Get(os.ReadDir(cache))) == 0 {
		t.Error("it has saved no link")
	}
}
