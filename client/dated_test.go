package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	ts "tidewater.example/megablock/internal/base/typescripttest"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// A dynasty is a network whose validators change their powers. Its founder begins with 7 of 10.
type dynasty struct {
	*genesis.Book
	links   [][]byte
	time    int64 // what its certificates add to the first millisecond
	signers []int // those of its certificates, unless all
	rotates bool  // whether its amendments give the last validator another key

	format    uint64 // of its amendments, unless that is 2
	additions genesis.Additions
}

const rotated = 9 // the number of a validator's second key

var plainHead = make([]byte, 100)

func newDynasty() *dynasty {
	validators := certificatetest.Validators(7, 1, 1, 1)
	return &dynasty{Book: genesis.NewBook(&genesis.Genesis{
		Network: "test", Time: time.UnixMilli(1), Window: 100, BlockInterval: genesis.Duration{Duration: time.Hour}, Validators: validators,
	})}
}

func (d *dynasty) amend(start format.Height, powers ...int64) []byte {
	c := d.Genesis().Charter()
	c.Format, c.Previous, c.Start = max(genesis.Format, d.format), d.HashOf(d.Newest()), start
	c.Additions = d.additions
	for slot, power := range powers {
		c.Roster[slot].Power = power
	}
	if d.rotates {
		c.Roster[3].ConsensusKey = format.AddressOf(certificatetest.Key(rotated))
	}
	must.Do(d.Add(c))
	d.links = append(d.links, format.Link{Certificate: d.certify(d.manifest(start-genesis.Notice, nil)), Charter: c.Encode()}.Encode())
	return d.links[len(d.links)-1]
}

func (d *dynasty) manifest(height format.Height, results format.Results) *format.Manifest {
	m := &format.Manifest{Height: height, Apps: make([]format.SubBlock, 1), Node: format.SubBlock{Root: format.NodeRoot(format.Hash{}, d.Newest().Hash()), Results: results.Root()}}
	if len(d.Charters()) == 0 {
		m.Node.Root = format.Sum(plainHead)
	}
	m.Root = m.CombinedRoot()
	return m
}

func (d *dynasty) certify(m *format.Manifest, signers ...int) []byte {
	roster := d.Era(m.Height).Roster
	key := func(slot int) ed25519.PrivateKey {
		if roster[slot].ConsensusKey != format.AddressOf(certificatetest.Key(slot)) {
			slot = rotated
		}
		return certificatetest.Key(slot)
	}
	return certificatetest.SignFor(roster, key, d.Genesis(), m, 1+d.time, slices.Concat(signers, d.signers)...)
}

func (d *dynasty) at(height format.Height) []any {
	return []any{height, d.certify(d.manifest(height, nil))}
}

// wantHeights shows both verifiers some links and certificates. It wants their heights after each, and 0 for a refusal.
func (d *dynasty) wantHeights(t *testing.T, want []format.Height, steps ...any) {
	v, got := NewVerifier(d.Genesis()), make([]format.Height, len(steps))
	pattern := `^\[`
	for i, step := range steps {
		var err error
		if link, ok := step.([]byte); ok {
			err = v.Links(len(v.Charters()), link)
		} else {
			_, err = v.Certificate(step.([]any)[0].(format.Height), step.([]any)[1].([]byte))
		}
		if pattern += fmt.Sprint(want[i], `[,\]]`); err == nil {
			got[i] = v.Height()
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("the heights are %v, want %v", got, want)
	}
	ts.Concludes(t, pattern, d.Genesis(), 0, ts.Question{"heights", steps})
}

func TestAPrecommitOfAFailedRoundIsNoQuorumByOutdatedPowers(t *testing.T) {
	d := newDynasty()
	link := d.amend(100, 2, 1, 1, 1)
	undecided := []any{format.Height(300), d.certify(d.manifest(300, nil), 0)}
	d.wantHeights(t, []format.Height{0}, undecided)
	ts.Believes(t, false, d.Genesis(), ts.Question{"certificate", [][]byte{link}, undecided[0], undecided[1]})
}

func TestALateLinkLowersTheHeightOnlyIfItDisprovesTheCertificate(t *testing.T) {
	t.Run("the same validators", func(t *testing.T) {
		d := newDynasty()
		link := d.amend(100)
		d.wantHeights(t, []format.Height{300, 300, 300}, d.at(300), link, d.at(200))
	})
	t.Run("others", func(t *testing.T) {
		d := newDynasty()
		forged := d.at(1_000_000)
		link := d.amend(100, 1)
		d.wantHeights(t, []format.Height{1_000_000, 99, 0, 200}, forged, link, forged, d.at(200))

		v := NewVerifier(d.Genesis())
		must.Get(v.Certificate(1_000_000, forged[1].([]byte)))
		underWay := v.hold(v.Height(), 1)
		must.Do(v.Links(0, link))
		if _, err := underWay.certificate(1_000_000, nil); !errors.Is(err, ErrUnverifiable) {
			t.Errorf("a read that was under way gets %v", err)
		}
	})
	t.Run("others, and then the same again", func(t *testing.T) {
		d := newDynasty()
		away, back := d.amend(100, 1), d.amend(200)
		d.wantHeights(t, []format.Height{300, 99, 150, 300}, d.at(300), away, d.at(150), back)
	})
}

// A chronicler is a node at height 500, which says that one transaction of height 5 has used reference 7, or that none has.
type chronicler struct {
	apiv1connect.UnimplementedNodeServiceHandler
	*dynasty
	tx      *format.Tx
	outcome format.Outcome
	pruned  bool
	used    bool                // by the row
	far     bool                // it shows its roots and its history after others do
	proof   *format.HeightProof // of height 5, if it has one
	asked   func(first uint32)  // unless nil, is called before it gives its links
	fifth   *format.Manifest    // unless nil, what it shows at height 5 whatever the newest charter
}

func (c chronicler) results() format.Results {
	return format.Results{{Ordered: 5, List: []format.Result{{ID: c.tx.ID, Outcome: c.outcome}}}}
}

// shown returns its manifest of height 5.
func (c chronicler) shown() *format.Manifest { return cmp.Or(c.fifth, c.manifest(5, c.results())) }

func prunedRefusal() error {
	refusal := connect.NewError(connect.CodeOutOfRange, errors.New("pruned"))
	refusal.AddDetail(must.Get(connect.NewErrorDetail(&apiv1.Error{Code: apiv1.ErrorCode_ERROR_CODE_PRUNED})))
	return refusal
}

func (c chronicler) GetLinks(_ context.Context, r *connect.Request[apiv1.GetLinksRequest]) (*connect.Response[apiv1.GetLinksResponse], error) {
	if c.asked != nil {
		c.asked(r.Msg.GetFirst())
	}
	reply := &apiv1.GetLinksResponse{Links: c.links[min(int(r.Msg.GetFirst()), len(c.links)):], Height: 500, Certificate: c.certify(c.manifest(500, nil)), Head: plainHead}
	if hash := c.Newest().Hash(); len(c.links) > 0 {
		reply.NodeHashes, reply.Head = append(make([]byte, len(hash)), hash[:]...), nil
	}
	return connect.NewResponse(reply), nil
}

func (c chronicler) GetRoots(_ context.Context, r *connect.Request[apiv1.GetRootsRequest]) (*connect.Response[apiv1.GetRootsResponse], error) {
	m, signers := c.manifest(500, nil), []int(nil)
	if r.Msg.GetHeight() == 5 {
		signers = []int{0}
		if c.pruned {
			return nil, prunedRefusal()
		}
		if m = c.shown(); c.far {
			time.Sleep(100 * time.Millisecond)
		}
	}
	return connect.NewResponse(&apiv1.GetRootsResponse{Height: uint64(m.Height), CombinedRoot: m.Root.String(), Certificate: &apiv1.Certificate{Encoding: c.certify(m, signers...)}}), nil
}

func (c chronicler) GetHistory(context.Context, *connect.Request[apiv1.GetHistoryRequest]) (*connect.Response[apiv1.GetHistoryResponse], error) {
	if c.pruned {
		return connect.NewResponse(&apiv1.GetHistoryResponse{Height: 500, OldestHeight: 400, Next: "400", Done: true}), nil
	}
	if c.tx == nil {
		return connect.NewResponse(&apiv1.GetHistoryResponse{Height: 500, Next: "1", Done: true}), nil
	}
	if c.far {
		time.Sleep(300 * time.Millisecond)
	}
	receipt := &apiv1.Receipt{Height: 5, Proof: c.results().Receipt(5, format.NodePart, 0, 0).Append(nil)}
	return connect.NewResponse(&apiv1.GetHistoryResponse{
		Height: 500, Next: "1", Done: true, Entries: []*apiv1.HistoryEntry{{Transaction: c.tx.Bytes, Receipt: receipt}},
		Certificates: []*apiv1.Certificate{{Height: 5, Encoding: c.certify(c.shown(), 0)}},
	}), nil
}

func (c chronicler) GetReceipts(ctx context.Context, _ *connect.Request[apiv1.GetReceiptsRequest]) (*connect.Response[apiv1.GetReceiptsResponse], error) {
	page := must.Get(c.GetHistory(ctx, nil)).Msg
	fate := &apiv1.Fate{Id: c.tx.ID.String(), State: apiv1.Fate_STATE_FINAL, Receipt: page.Entries[0].Receipt}
	return connect.NewResponse(&apiv1.GetReceiptsResponse{Height: 500, Fates: []*apiv1.Fate{fate}, Certificates: page.Certificates}), nil
}

func (c chronicler) GetAccount(context.Context, *connect.Request[apiv1.GetAccountRequest]) (*connect.Response[apiv1.GetAccountResponse], error) {
	row := format.Row{Account: format.AddressOf(newKey(0)), MaxRanges: format.DefaultRanges, Used: []format.Range{{Gap: 1, Length: 2}, {Gap: 5, Length: 1}}}
	if c.used {
		row.Used[1].Gap--
	}
	return connect.NewResponse(&apiv1.GetAccountResponse{Height: 500, Row: row.Append(nil)}), nil
}

func (c chronicler) serve(t *testing.T) string {
	_, handler := apiv1connect.NewNodeServiceHandler(c)
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	return server.URL
}

// useReference returns a transaction with reference 7 of the first key's account.
func (d *dynasty) useReference(key ed25519.PrivateKey, asParty bool) *format.Tx {
	draft := format.Draft{Genesis: d.Genesis().Hash(), Expiry: 15, Legs: []format.Leg{{App: "a"}}, Sections: format.Sections{Reference: 7}}
	if asParty {
		draft.Parties, draft.Actors = []format.Party{{Account: format.AddressOf(newKey(0)), Policy: format.OneKey(format.AddressOf(key))}}, []uint8{0}
		draft.Seals = []format.Seal{draft.Seal(0, format.AddressOf(key), key)}
	}
	return must.Get(draft.Sign(key))
}

// Two nodes keep the height, and show two certificates. Either Alice's own payment has applied, and the other is forged with a key that is not hers.
// Or hers has lapsed, and the other was rejected under her new key. Only a proof of the height tells which, and here the second is true.
func TestAPastQuorumThatShowsItsCertificateLeavesNoReferenceUndecided(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	d, holder := newDynastyOf4(), format.AddressOf(newKey(0))
	forger := chronicler{dynasty: d, tx: d.useReference(newKey(0), false)}.bluffing()
	honest := chronicler{dynasty: d, tx: d.useReference(newKey(2), true), outcome: format.Outcome{Status: format.Rejected, Code: "funds"}, far: true}.proving()
	g := *d.Genesis()
	g.Validators = slices.Clone(g.Validators)
	for i, node := range []chronicler{forger, honest, {pruned: true}, {pruned: true}} {
		node.dynasty, node.used = d, true
		g.Validators[i].API = node.serve(t)
	}
	for first := range 2 {
		fate, err := dial(t, &g, nil, 4).Reference(t.Context(), holder, 7, ReadOptions{Route: Route{Entry: []int{first}}})
		if err != nil || fate.Entry == nil || fate.Entry.ID != honest.tx.ID || fate.Entry.Outcome != honest.outcome {
			t.Errorf("asking node %d first: %+v, %v", first, fate, err)
		}
		ts.Concludes(t, `^"rejected"$`, &g, first, ts.Question{"reference", holder[:], 7})
		ts.Concludes(t, honest.shown().Root.String(), &g, first, ts.Question{"roots", 5})
	}
}

// The same two nodes, on a network that has not passed format 4. The client hears the same in both cases, and so must not decide.
func TestBeforeFormat4TwoCertificatesOfAHeightDecideNoReference(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	d, holder := newDynasty(), format.AddressOf(newKey(0))
	d.amend(100, 1)
	g := *d.Genesis()
	g.Validators = slices.Clone(g.Validators)
	for i, node := range []chronicler{
		{tx: d.useReference(newKey(0), false)},
		{tx: d.useReference(newKey(2), true), outcome: format.Outcome{Status: format.Rejected, Code: "funds"}, far: true},
		{pruned: true},
		{pruned: true},
	} {
		node.dynasty, node.used = d, true
		g.Validators[i].API = node.serve(t)
	}
	for first := range 2 {
		q := HistoryQuery{Subject: format.Subject{Account: holder, Reference: 7}, NewestFirst: true}
		if page, err := dial(t, &g, nil, 4).History(t.Context(), q, ReadOptions{Route: Route{Entry: []int{first}}}); err == nil && len(page.Entries) > 0 {
			t.Errorf("got %+v", page.Entries[0].Outcome)
		}
	}
	ts.Concludes(t, `^Unanswered`, &g, 0, ts.Question{"reference", holder[:], 7, 3 * ts.Briefly})
	ts.Concludes(t, `^Unanswered`, &g, 1, ts.Question{"roots", 5, 3 * ts.Briefly})
}

func TestAPastQuorumCannotForgeTheFateOfAReference(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	d, alice, forger := newDynasty(), newKey(0), newKey(1)
	d.amend(100, 1)
	holder, sign := format.AddressOf(alice), d.useReference
	own, byNewKey := sign(alice, false), sign(newKey(2), true)
	unsigned := must.Get(format.ParseTx(append(slices.Clone(own.Signed()), byNewKey.Signature()...)))
	rejected := format.Outcome{Status: format.Rejected, Code: "funds"}
	q := HistoryQuery{Subject: format.Subject{Account: holder, Reference: 7}, NewestFirst: true}
	network := func(first, others chronicler) (g genesis.Genesis, urls []string) {
		g = *d.Genesis()
		g.Validators = slices.Clone(g.Validators)
		for i, node := range []chronicler{first, others, others, others} {
			node.dynasty = d
			urls = append(urls, node.serve(t))
			g.Validators[i].API = urls[i]
		}
		return g, urls
	}
	// history asks the first of some URLs first.
	history := func(g *genesis.Genesis, urls []string) (*HistoryPage, error) {
		return dial(t, g, urls, 2).History(t.Context(), q, ReadOptions{Route: Route{Entry: []int{0}}})
	}
	t.Run("with bytes that she did sign", func(t *testing.T) {
		g, _ := network(chronicler{tx: own, outcome: rejected}, chronicler{tx: byNewKey})
		if page, err := history(&g, nil); err != nil || page.Entries[0].Outcome.Status != format.Applied {
			t.Errorf("got %+v, %v", page, err)
		}
		ts.Concludes(t, `^"applied"$`, &g, 0, ts.Question{"reference", holder[:], 7})
	})
	// The validators have pruned the height. The forger is an archive that the user has named, and so is believed about its certificate.
	g, validators := network(chronicler{pruned: true, used: true}, chronicler{pruned: true, used: true})
	beside := func(archive chronicler) []string {
		archive.dynasty, archive.used = d, true
		return append([]string{archive.serve(t)}, validators...)
	}
	t.Run("an honest archive", func(t *testing.T) {
		urls := beside(chronicler{tx: own})
		if page, err := history(&g, urls); err != nil || page.Entries[0].Outcome.Status != format.Applied {
			t.Errorf("got %+v, %v", page, err)
		}
		ts.Concludes(t, `^"applied"$`, &g, 0, ts.Question{"reference", holder[:], 7, 120_000, urls})
	})
	for name, forged := range map[string]*format.Tx{"without her signature": unsigned, "by a key that is not her lock": sign(forger, true)} {
		t.Run(name, func(t *testing.T) {
			urls := beside(chronicler{tx: forged, outcome: rejected})
			if page, err := history(&g, urls); err != nil || len(page.Entries) > 0 {
				t.Errorf("got %+v, %v", page, err)
			}
			ts.Concludes(t, `^Unanswered`, &g, 0, ts.Question{"reference", holder[:], 7, 3 * ts.Briefly, urls})
		})
	}
}

// dial returns a client of some URLs, or else of the validators, that has learnt the links.
func dial(t *testing.T, g *genesis.Genesis, urls []string, tries int) *Client {
	config := Config{Genesis: g, Dir: t.TempDir(), Retry: Retry{After: time.Hour, Tries: tries}}
	for _, url := range urls {
		config.Endpoints = append(config.Endpoints, Endpoint{URL: url})
	}
	client := must.Get(New(config))
	t.Cleanup(func() { client.Close() })
	must.Get(client.Terms(t.Context(), ReadOptions{}))
	return client
}

func TestOneNodeCannotHideAReferenceFromTypeScript(t *testing.T) {
	t.Parallel()
	d := newDynasty()
	d.amend(100)
	tx := must.Get(format.Draft{Genesis: d.Genesis().Hash(), Expiry: 15, Legs: []format.Leg{{App: "a"}}, Sections: format.Sections{Reference: 7}}.Sign(newKey(0)))
	holder := tx.Sender()
	for want, used := range map[string]*format.Tx{"applied": tx, "none": nil} {
		g := *d.Genesis()
		g.Validators = slices.Clone(g.Validators)
		g.Validators[0].API, g.Validators[1].API = chronicler{dynasty: d, tx: used}.serve(t), chronicler{dynasty: d}.serve(t)
		ts.Concludes(t, `^"`+want, &g, 1, ts.Question{"reference", holder[:], 7})
	}
}

func TestAClientOfOneFollowerLearnsAFateThatPastValidatorsCertified(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	d, holder, key := newDynasty(), format.AddressOf(newKey(0)), newKey(2)
	d.amend(100, 1)
	draft := format.Draft{Genesis: d.Genesis().Hash(), Expiry: 15, Legs: []format.Leg{{App: "a"}}, Sections: format.Sections{
		Reference: 7, Parties: []format.Party{{Account: holder, Policy: format.OneKey(format.AddressOf(key))}}, Actors: []uint8{0},
	}}
	draft.Seals = []format.Seal{draft.Seal(0, format.AddressOf(key), key)}
	node, g := chronicler{dynasty: d, tx: must.Get(draft.Sign(key))}, *d.Genesis()
	g.Validators = slices.Clone(g.Validators)
	for i := range g.Validators {
		g.Validators[i].API = node.serve(t)
	}
	follower := node.serve(t)
	client := must.Get(New(Config{Genesis: &g, Endpoints: []Endpoint{{URL: follower}}, Retry: Retry{After: time.Hour, Tries: 1}}))
	defer client.Close()
	must.Get(client.Terms(t.Context(), ReadOptions{}))
	if _, err := client.History(t.Context(), HistoryQuery{Subject: format.Subject{Account: holder, Reference: 7}, NewestFirst: true}, ReadOptions{}); err != nil {
		t.Error(err)
	}
	ts.NotFooled(t, &g, follower, follower, ts.Question{"reference", holder[:], 7})
}

// The client is new, so it must also learn that the founder has lost its power.
func TestAPastQuorumCannotForgeAHeightThatOthersKeep(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	d := newDynasty()
	d.amend(100, 1)
	tx := must.Get(format.Draft{Genesis: d.Genesis().Hash(), Expiry: 15, Legs: []format.Leg{{App: "a"}}}.Sign(newKey(0)))
	honest, g := chronicler{dynasty: d, tx: tx}, *d.Genesis()
	g.Validators = slices.Clone(g.Validators)
	for i := range g.Validators {
		g.Validators[i].API = honest.serve(t)
	}
	g.Validators[1].API = chronicler{dynasty: d, tx: tx, outcome: format.Outcome{Status: format.Rejected, Code: "funds"}}.serve(t)
	client := must.Get(New(Config{Genesis: &g, Dir: t.TempDir(), Retry: Retry{After: time.Hour}}))
	defer client.Close()
	if fate, err := client.Lookup(t.Context(), tx.ID, ReadOptions{Route: Route{Entry: []int{1}}}); err != nil || fate.Receipt.Outcome.Status != format.Applied {
		t.Errorf("got %+v, %v", fate, err)
	}
	ts.Concludes(t, honest.manifest(5, honest.results()).Root.String(), &g, 1, ts.Question{"roots", 5})
}

func TestAUseThatCannotBeShownIsNotCalledAbsent(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	d, holder := newDynasty(), format.AddressOf(newKey(0))
	d.amend(100, 1)
	g := *d.Genesis()
	g.Validators = slices.Clone(g.Validators)
	for i := range g.Validators {
		g.Validators[i].API = chronicler{dynasty: d, used: true}.serve(t)
	}
	ts.Concludes(t, "^Unanswered: reference 7 is used", &g, 0, ts.Question{"reference", holder[:], 7})
}

func TestTypeScriptAwaitsTheOneValidatorThatKeepsAReference(t *testing.T) {
	t.Parallel()
	d, holder := newDynasty(), format.AddressOf(newKey(0))
	d.amend(100)
	g := *d.Genesis()
	g.Validators = slices.Clone(g.Validators)
	for i := range g.Validators {
		g.Validators[i].API = chronicler{dynasty: d, used: true}.serve(t)
	}
	g.Validators[3].API = chronicler{dynasty: d, used: true, far: true, tx: d.useReference(newKey(0), false)}.serve(t)
	ts.Concludes(t, `^"applied"`, &g, 0, ts.Question{"reference", holder[:], 7})
}
