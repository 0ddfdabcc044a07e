package client

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	ts "tidewater.example/megablock/internal/base/typescripttest"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

const anchorHeight = 499

// newDynastyOf4 returns one that was founded with format 4, and whose founder has lost its power at height 100.
func newDynastyOf4() *dynasty {
	d := newDynasty()
	g := *d.Genesis()
	g.Format = genesis.Format4
	d.Book, d.format = genesis.NewBook(&g), genesis.Format4
	d.amend(100, 1)
	return d
}

// A pastChain is a chain's heights from first to last, of which only height 5 matters.
type pastChain struct {
	first, last format.Height
	fifth       format.HeightLeaf
}

func (p pastChain) step(height format.Height) (tree format.HeightTree, leaf format.Hash, _ error) {
	for tree = format.NewHeightTree(p.first); ; tree = tree.With(leaf) {
		if leaf = (format.HeightLeaf{Height: tree.Next()}).Hash(); tree.Next() == 5 {
			leaf = p.fifth.Hash()
		}
		if tree.Next() == height {
			return tree, leaf, nil
		}
	}
}

func (p pastChain) tree() format.HeightTree {
	tree, _, _ := p.step(p.last + 1)
	return tree
}

// prove returns the proof of height 5 in one tree, under an anchor that has another or the same.
func (d *dynasty) prove(in, anchored pastChain, height format.Height, signers ...int) *format.HeightProof {
	head := format.Head{Parts: format.HeadParts{{Name: format.HeightsPart, Value: anchored.tree().Encode()}}}
	part, _ := head.Prove(format.HeightsPart, d.Newest().Hash())
	m := d.manifest(height, nil)
	m.Node.Root = format.NodeRoot(head.Hash(), part.Charter)
	m.Root = m.CombinedRoot()
	return &format.HeightProof{Leaf: in.fifth, Path: must.Get(in.tree().Root().Path(5, in.step)), Tree: part, Anchor: d.certify(m, signers...)}
}

// chain returns the heights below the anchor, if the chronicler's word is true.
func (c chronicler) chain() pastChain {
	return pastChain{1, anchorHeight - 1, c.shown().Leaf(1 + c.time)}
}

// proving returns the chronicler on a chain where its word is true.
func (c chronicler) proving() chronicler {
	c.proof = c.prove(c.chain(), c.chain(), anchorHeight)
	return c
}

// bluffing returns the chronicler with a proof that only the founder's old power upholds.
func (c chronicler) bluffing() chronicler {
	chain := c.chain()
	chain.last = 98
	c.proof = c.prove(chain, chain, 99, 0)
	return c
}

func (c chronicler) GetHeightProof(context.Context, *connect.Request[apiv1.GetHeightProofRequest]) (*connect.Response[apiv1.GetHeightProofResponse], error) {
	if c.proof == nil {
		return nil, prunedRefusal()
	}
	return connect.NewResponse(&apiv1.GetHeightProofResponse{Height: anchorHeight, Proof: c.proof.Encode()}), nil
}

// amid returns the genesis with four validators that are all the same node, and their URLs.
func (d *dynasty) amid(t *testing.T, validator chronicler) (g genesis.Genesis, urls []string) {
	g, validator.dynasty = *d.Genesis(), d
	g.Validators = slices.Clone(g.Validators)
	for i := range g.Validators {
		g.Validators[i].API = validator.serve(t)
		urls = append(urls, g.Validators[i].API)
	}
	return g, urls
}

// wantFifth has both clients ask some URLs for height 5. They must give the chronicler's, or with none call the height pruned.
func wantFifth(t *testing.T, g *genesis.Genesis, urls []string, want *chronicler) {
	t.Helper()
	got, err := dial(t, g, urls, 4).Roots(t.Context(), ReadOptions{Height: 5, Route: Route{Entry: []int{0}}})
	pattern := "^Refused: PRUNED"
	if want != nil {
		pattern = want.shown().Root.String()
	}
	if want == nil && !hasCode(err, apiv1.ErrorCode_ERROR_CODE_PRUNED) || want != nil && (err != nil || got.Manifest.Root.String() != pattern) {
		t.Errorf("got %+v, %v", got, err)
	}
	ts.Concludes(t, pattern, g, 0, ts.Question{"roots", 5, 120_000, urls})
}

func TestRetiredKeysCannotForgeAReceiptOfTheirOwnTime(t *testing.T) {
	d := newDynastyOf4()
	honest := chronicler{dynasty: d, tx: d.useReference(newKey(0), false)}.proving()
	forger := chronicler{dynasty: d, tx: honest.tx, outcome: format.Outcome{Status: format.Rejected, Code: "funds"}}.bluffing()
	v := NewVerifier(d.Genesis())
	must.Do(v.Links(0, d.links...))
	must.Get(v.Certificate(500, d.certify(d.manifest(500, nil))))
	verify := func(c chronicler) error {
		_, err := v.Receipt(c.results().Receipt(5, format.NodePart, 0, 0).Append(nil), d.certify(c.shown(), 0))
		return err
	}
	if err := verify(forger); !errors.Is(err, ErrNeedsHeightProof) {
		t.Errorf("without a proof: %v", err)
	}
	if err := v.HeightProof(forger.proof.Encode()); !errors.Is(err, ErrUnverifiable) || verify(forger) == nil {
		t.Errorf("with a proof by the same keys: %v", err)
	}
	must.Do(v.HeightProof(honest.proof.Encode()))
	if forged, genuine := verify(forger), verify(honest); !errors.Is(forged, ErrUnverifiable) || genuine != nil {
		t.Errorf("with the true proof, the forgery gives %v, and the true receipt %v", forged, genuine)
	}
	d.time++
	if err := verify(honest); !errors.Is(err, ErrUnverifiable) {
		t.Errorf("with the true manifest under a header of another time: %v", err)
	}
}

func TestNoFalseProofUpholdsAHeight(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	d := newDynastyOf4()
	honest := chronicler{dynasty: d, tx: d.useReference(newKey(0), false)}.proving()
	forger := chronicler{dynasty: d, tx: honest.tx, outcome: format.Outcome{Status: format.Rejected, Code: "funds"}}
	g, _ := d.amid(t, chronicler{pruned: true})
	wished := forger.proving().proof
	for name, edit := range map[string]func(*format.HeightProof){
		"the true path from its own leaf":   func(p *format.HeightProof) { p.Leaf = wished.Leaf },
		"its own tree under today's anchor": func(p *format.HeightProof) { p.Leaf, p.Path, p.Tree = wished.Leaf, wished.Path, wished.Tree },
		"an anchor of the old roster":       func(p *format.HeightProof) { *p = *forger.bluffing().proof },
		"an anchor that it signed alone":    func(p *format.HeightProof) { *p = *d.prove(forger.chain(), forger.chain(), anchorHeight, 0) },
		"no anchor":                         func(p *format.HeightProof) { *p, p.Anchor = *wished, nil },
	} {
		t.Run(name, func(t *testing.T) {
			forger.proof = new(*honest.proof)
			edit(forger.proof)
			wantFifth(t, &g, []string{forger.serve(t)}, nil)
		})
	}
	t.Run("beside an archive that has the true one", func(t *testing.T) {
		wantFifth(t, &g, []string{forger.bluffing().serve(t), honest.serve(t)}, &honest)
	})
}

// The archive lacks the heights that lead to today's tree, or they are from before format 4.
func TestAHeightLeadsToARootThatACertifiedCharterNames(t *testing.T) {
	for name, tag := range map[string]genesis.Tag{"at its announcement": genesis.TagHeights, "by the council": genesis.TagEarlierHeights} {
		t.Run(name, func(t *testing.T) {
			t.Setenv("XDG_CACHE_HOME", t.TempDir())
			d := newDynasty()
			d.format = genesis.Format4
			d.amend(100, 1)
			archive, today := chronicler{dynasty: d, tx: d.useReference(newKey(0), false)}, pastChain{first: 100, last: anchorHeight - 1}
			archive.fifth = d.manifest(5, archive.results())
			old := pastChain{1, 99, archive.fifth.Leaf(1)}
			uncovered := d.prove(old, today, anchorHeight)
			d.additions = genesis.Additions{{Tag: tag, Value: old.tree().Root().Encode()}}
			d.amend(200, 1)
			g, validators := d.amid(t, chronicler{pruned: true})

			archive.proof = d.prove(old, today, anchorHeight)
			wantFifth(t, &g, append([]string{archive.serve(t)}, validators...), &archive)
			archive.proof = uncovered // For all that its anchor shows, retired keys have made up the link to the last charter.
			wantFifth(t, &g, []string{archive.serve(t)}, nil)
		})
	}
}

func TestAHeightThatNoRootCoversNeedsAThirdOfTodaysPower(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	d := newDynasty()
	d.format = genesis.Format4
	d.amend(100, 1)
	keeper := chronicler{dynasty: d, tx: d.useReference(newKey(0), false)}
	g, validators := d.amid(t, keeper)
	wantFifth(t, &g, validators, &keeper)
	g, validators = d.amid(t, chronicler{pruned: true})
	wantFifth(t, &g, append([]string{keeper.serve(t)}, validators...), nil)
	wantFifth(t, &g, []string{keeper.serve(t)}, nil)
}

// That is what an honest archive shows until the council has named the root of its heights.
func TestAReceiptThatNobodyProvesEndsInTheReason(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	d := newDynastyOf4()
	archive := chronicler{dynasty: d, tx: d.useReference(newKey(0), false), used: true}
	g, _ := d.amid(t, chronicler{pruned: true})
	const reason = "no endpoint proves it"
	alone, first := dial(t, &g, []string{archive.serve(t)}, 4), ReadOptions{Route: Route{Entry: []int{0}}}
	if fate, err := alone.Lookup(t.Context(), archive.tx.ID, first); !hasCode(err, apiv1.ErrorCode_ERROR_CODE_PRUNED) || !strings.Contains(err.Error(), reason) {
		t.Errorf("the lookup gives %+v, %v", fate, err)
	}
	if fate, err := alone.Reference(t.Context(), format.AddressOf(newKey(0)), 7, first); err == nil || !strings.Contains(err.Error(), reason) {
		t.Errorf("the reference gives %+v, %v", fate, err)
	}
}

// The validators changed under format 3, so the link that brings format 4 changes none.
func TestARestartedClientStillDemandsProofs(t *testing.T) {
	d := newDynasty()
	d.amend(100, 1)
	d.format = genesis.Format4
	d.amend(200, 1)
	forger := chronicler{dynasty: d, tx: d.useReference(newKey(0), false)}
	config := Config{Genesis: d.Genesis(), Dir: t.TempDir(), Endpoints: []Endpoint{{URL: chronicler{dynasty: d, pruned: true}.serve(t)}}}
	first := must.Get(New(config))
	must.Get(first.Terms(t.Context(), ReadOptions{}))
	first.Close()

	config.Endpoints = []Endpoint{{URL: forger.serve(t)}}
	second := must.Get(New(config))
	defer second.Close()
	if got, err := second.Roots(t.Context(), ReadOptions{Height: 5}); !hasCode(err, apiv1.ErrorCode_ERROR_CODE_PRUNED) {
		t.Errorf("got %+v, %v", got, err)
	}
}

// The fork's link comes first, so the validator's first reply does not follow it.
func TestLinksThatDisplaceAForksRetireItsKeys(t *testing.T) {
	d := newDynastyOf4()
	d.time, d.links, d.Book = 1, nil, genesis.NewBook(d.Genesis())
	d.amend(100, 1)
	d.amend(200, 1)
	fork := &dynasty{Book: genesis.NewBook(d.Genesis()), format: genesis.Format4}
	fork.amend(100)
	forger := chronicler{dynasty: fork, tx: d.useReference(newKey(0), false)}
	c := must.Get(New(Config{Genesis: d.Genesis(), Dir: t.TempDir(), Endpoints: []Endpoint{
		{URL: forger.serve(t)}, {URL: chronicler{dynasty: d, pruned: true}.serve(t), Validator: d.Genesis().Validators[1].Name},
	}}))
	defer c.Close()
	must.Do(c.verifier.Links(0, fork.links...))
	if got, err := c.Roots(t.Context(), ReadOptions{Height: 5, Route: Route{Entry: []int{0}}}); err == nil || len(c.Charters()) != 2 {
		t.Errorf("got %+v, %v, with %d charters", got, err, len(c.Charters()))
	}
}

func TestAReaderOfConsecutiveHeightsFetchesProofsAhead(t *testing.T) {
	d := newDynastyOf4()
	c := must.Get(New(Config{Genesis: d.Genesis(), Dir: t.TempDir(), Endpoints: []Endpoint{{URL: "http://node.invalid"}}}))
	c.Close() // It needs no node.
	c.verifier.book = d.Book
	c.verifier.highest.Store(anchorHeight)
	if ahead := slices.Collect(c.likelyNext(50)); len(ahead) > 0 {
		t.Errorf("a single read also fetches %v", ahead)
	}
	trips, fetched := 0, 0
	for height := format.Height(1); height < 100; height++ {
		if c.verifier.provenLeaf(height) == nil {
			trips++
			for _, next := range append(slices.Collect(c.likelyNext(height)), height) {
				fetched++
				c.verifier.proven[next].Store(&format.HeightLeaf{Height: next})
			}
		}
	}
	if trips > 7 || fetched != 99 {
		t.Errorf("99 heights take %d proofs in %d round trips", fetched, trips)
	}
}
