package client

import (
	"slices"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	ts "tidewater.example/megablock/internal/base/typescripttest"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func TestRetiredKeysCannotForgeAReceiptOfTheirOwnTime(t *testing.T) {
	bug := knownbug.Expect(t, "retired keys with two thirds of a past roster can forge receipts of their own time")
	s := newSuccession(t)
	v := NewVerifier(s.genesis)
	must.Do(v.Links(0, s.link))
	must.Get(v.Certificate(handover, s.current(handover)))
	const height = handover - 1
	tx := must.Get(format.Draft{Expiry: handover + 1, Legs: []format.Leg{{App: "a"}}}.Sign(newKey(0)))
	results := format.Results{{Ordered: height, List: []format.Result{{ID: tx.ID}}}}
	forged := sealed(s.genesis, s.genesis.Roster(), certificatetest.Key, &format.Manifest{Height: height, Node: format.SubBlock{Results: results.Root()}})
	if _, err := v.Receipt(results.Receipt(height, format.NodePart, 0, 0).Append(nil), forged); err == nil {
		bug.Errorf("a client that knows their successors verifies a forged receipt of height %d", height)
	}
}

// The founder has lost its power, and a thief has its key. In each case one node shows height 5, which all others have pruned.
func TestOneValidatorCannotForgeAHeightThatTheOthersHavePruned(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	d := newDynasty()
	d.amend(100, 1)
	keeper, g := chronicler{dynasty: d, tx: d.useReference(newKey(0), false)}, *d.Genesis()
	g.Validators = slices.Clone(g.Validators)
	for i := range g.Validators {
		g.Validators[i].API = chronicler{dynasty: d, pruned: true}.serve(t)
	}
	g.Validators[0].API = keeper.serve(t)
	thief, others, archive := g.Validators[0].API, []string{g.Validators[1].API, g.Validators[2].API, g.Validators[3].API}, keeper.serve(t)
	for name, c := range map[string]struct {
		urls     []string
		believed bool
	}{
		"the default endpoints":           {nil, false},
		"all validators by name":          {append([]string{thief}, others...), false},
		"half of them":                    {[]string{thief, others[0]}, false},
		"beside an archive that lacks it": {append([]string{thief, chronicler{dynasty: d, pruned: true}.serve(t)}, others...), false},
		"an archive that the user names":  {append([]string{archive}, others...), true},
		"the only endpoint":               {[]string{thief}, true},
	} {
		t.Run(name, func(t *testing.T) {
			if _, err := dial(t, &g, c.urls, 4).Roots(t.Context(), ReadOptions{Height: 5, Route: Route{Entry: []int{0}}}); c.believed && err != nil || !c.believed && !hasCode(err, apiv1.ErrorCode_ERROR_CODE_PRUNED) {
				t.Errorf("got %v", err)
			}
			want := "^Refused: PRUNED"
			if c.believed {
				want = keeper.manifest(5, keeper.results()).Root.String()
			}
			ts.Concludes(t, want, &g, 0, ts.Question{"roots", 5, 120_000, c.urls})
		})
	}
}
