package execute_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"pgregory.net/rapid"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/rules/bundle"
	"tidewater.example/megablock/internal/rules/order"
)

// audit runs a node's whole history through the serial oracle, and compares
// every outcome and root, and the books at the end.
func (c *cluster) audit(n *node) {
	c.t.Helper()
	oracle := newSerial(c.t, c.genesis)
	for height := format.Height(1); height <= c.Newest(); height++ {
		for _, app := range append(slices.Clone(vaults), "") {
			part := format.NodePart
			if app != "" {
				part = partOf(app)
			}
			for _, segment := range n.resultsAt(height, part) {
				for _, r := range segment.List {
					if r.Outcome.Status == format.Expired || c.txs[r.ID].IsNode() {
						continue
					}
					if want := oracle.run(c.txs[r.ID], segment.Ordered, c.timeOf(segment.Ordered)); brief(r.Outcome) != want {
						c.t.Fatalf("height %d: %v is %s, and serially %s", height, c.txs[r.ID].Legs, r.Outcome, want)
					}
				}
			}
		}
		for _, app := range vaults {
			if n.block(height).Manifest.Apps[partOf(app)].Root != oracle.root(app) {
				c.t.Fatalf("height %d: %s has another root than serially", height, app)
			}
		}
	}
	for _, app := range vaults {
		if n.root(app) != oracle.root(app) {
			c.t.Fatalf("node %d's %s is not at the committed state", n.self, app)
		}
	}
	c.auditBooks(n)
}

// auditBooks checks that what the vaults gave, others took, and that the node's
// holdings say the same.
func (c *cluster) auditBooks(n *node) {
	var net [2]uint64
	for _, app := range vaults {
		value := must.Get(n.Query(context.Background(), partOf(app), protocol.QueryRequest{Height: c.Newest(), Key: format.EncodeCall("book")})).Value
		fields := append(must.Get(format.ParseValues(value)), make(format.Values, 5)...)
		for i, asset := range assets {
			gained := fields[3+i].Uint - fields[1+i].Uint
			net[i] += gained
			if held := n.Status().Applications[partOf(app)].Holdings[asset]; app != "mint" && held != openingBalance+gained {
				c.t.Fatalf("%s holds %d %s, and its book says %d", app, held, asset, openingBalance+gained)
			}
		}
	}
	if net != [2]uint64{} {
		c.t.Fatalf("the supply has changed by %v", net)
	}
}

func TestProposerVerifierAndSerialRunAgree(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		heights := rapid.SliceOfN(rapid.SliceOfN(someLegs(), 10, 80), 1, 3).Draw(t, "heights")
		rapid.SyncTest(t, func(t *rapid.T) {
			c := newCluster(t, vaultGenesis(2))
			for _, txs := range heights {
				ids := c.submit(txs...)
				c.decide(0)
				if i := slices.IndexFunc(ids, func(id format.ID) bool { return c.nodes[1].outcome(id) == "pending" }); i >= 0 {
					t.Fatalf("%v is still pending", txs[i])
				}
			}
			for _, p := range c.nodes[1].processes {
				if calls := p.legCalls.Load(); calls > int64(len(heights)) {
					t.Fatalf("the verifier made %d calls for the legs of %d heights", calls, len(heights))
				}
			}
			c.audit(c.nodes[0])
			c.audit(c.nodes[1])
		})
	})
}

// forge returns the best manifest that a lying proposer can make of a transcript:
// it has the node's own sub-block to match, if there is one, and the applications'
// roots that the transcript's calls really lead to.
func (c *cluster) forge(honest *format.Manifest, transcript format.Transcript) *format.Manifest {
	m := *honest
	m.Apps, m.Transcript = slices.Clone(m.Apps), transcript.Digest()
	c.Publish(transcript.Encode())
	segments := make([]int, len(m.Apps))
	settlement, err := order.New(c.genesis).Order(m.Time, must.Get(c.Batches(context.Background(), m.Cut, 0))).Settle(segments, transcript)
	if err == nil {
		m.Node = settlement.Node
		for part, work := range settlement.Work {
			m.Apps[part].Legs, m.Apps[part].Root = work.Legs.Legs, c.rootAfter(vaults[part], work.Legs)
		}
	}
	m.Root = m.CombinedRoot()
	return &m
}

func (c *cluster) rootAfter(app string, share bundle.Share) format.Hash {
	host := c.nodes[0].process(app).host.Load()
	request := protocol.ExecuteRequest{Parent: must.Get(host.Info(context.Background())).Version, Height: 1, Time: c.timeOf(1), Items: share.Items, Seal: true}
	return must.Get(host.Execute(context.Background(), request)).Root
}

// tamperings returns every way to change one entry that the test knows.
func tamperings(e format.Entry, legs int) map[string]format.Entry {
	changed := map[string]format.Entry{}
	add := func(name string, purses []format.Purse, outcome format.Outcome) {
		changed[name] = format.Entry{Bundle: e.Bundle, Purses: purses, Outcome: outcome}
	}
	for i, purse := range e.Purses {
		with := func(p format.Purse) []format.Purse { return slices.Replace(slices.Clone(e.Purses), i, i+1, p) }
		add(fmt.Sprint("changed amount ", i), with(purse.WithAmount("X", purse.Amount("X")+1)), e.Outcome)
		add(fmt.Sprint("dropped leg ", i), slices.Delete(slices.Clone(e.Purses), i, i+1), e.Outcome)
		add(fmt.Sprint("false abort by an application ", i), e.Purses[:i], format.Reject(i, "mood", "the mood is 3"))
		add(fmt.Sprint("false abort by the node ", i), e.Purses[:i+1], format.Reject(i, format.CodeOverdrawn, "it is said"))
		if len(purse.Obligations) > 0 {
			add(fmt.Sprint("dropped obligation ", i), with(format.Purse{Coins: purse.Coins}), e.Outcome)
		}
	}
	add("extra leg", append(slices.Clone(e.Purses), format.Purse{}), e.Outcome)
	add("expired", nil, format.Outcome{Status: format.Expired, Code: format.CodeExpired})
	if e.Outcome.Status != format.Applied {
		add("false success", append(slices.Clone(e.Purses), make([]format.Purse, legs-len(e.Purses))...), format.Outcome{})
		add("another reason", e.Purses, format.Reject(int(e.Outcome.Leg), e.Outcome.Code, "another"))
	}
	return changed
}

func TestVerifierRejectsTamperedTranscripts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		bundles := rapid.SliceOfN(someLegs().Filter(func(legs []format.Leg) bool { return len(legs) > 1 }), 2, 12).Draw(t, "bundles")
		victim := rapid.IntRange(0, len(bundles)-1).Draw(t, "victim")
		rapid.SyncTest(t, func(t *rapid.T) {
			c := newCluster(t, vaultGenesis(2))
			c.submit(bundles...)
			honest := c.propose(0)
			transcript := must.Get(format.ParseTranscript(must.Get(c.Transcript(context.Background(), honest.Transcript, 0))))
			if c.votes(0, c.forge(honest, transcript)) != 2 {
				t.Fatalf("the forger cannot even copy the honest megablock")
			}
			for name, entry := range tamperings(transcript[victim], len(bundles[transcript[victim].Bundle.Index])) {
				if c.votes(0, c.forge(honest, slices.Replace(slices.Clone(transcript), victim, victim+1, entry))) > 0 {
					t.Fatalf("%s is accepted", name)
				}
			}
			if c.votes(0, c.forge(honest, append(slices.Clone(transcript), transcript[victim]))) > 0 {
				t.Fatalf("a bundle run twice is accepted")
			}

			// Another order is a true transcript only if a serial run in that order says so.
			reordered := slices.Insert(slices.Delete(slices.Clone(transcript), victim, victim+1), 0, transcript[victim])
			if m := c.forge(honest, reordered); c.votes(0, m) > 0 {
				c.commit(m)
				c.audit(c.nodes[1])
			}
		})
	})
}

func TestVerifierRejectsTamperedManifests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(2))
		c.submit(
			[]format.Leg{leg("a", "give", 0, 5), leg("b", "take", 0, 0)},
			[]format.Leg{leg("a", "give", 0, 6), leg("b", "take", 0, 0)},
		)
		honest := c.propose(0)
		transcript := must.Get(format.ParseTranscript(must.Get(c.Transcript(t.Context(), honest.Transcript, 0))))
		slices.Reverse(transcript)
		if c.votes(0, c.forge(honest, transcript)) > 0 {
			t.Error("a reordering is accepted")
		}
		for name, tamper := range map[string]func(*format.Manifest){
			"a split bundle":       func(m *format.Manifest) { m.Apps[1] = format.SubBlock{Root: c.nodes[1].root("a")} },
			"another root":         func(m *format.Manifest) { m.Apps[2].Root[0]++ },
			"an idle one's root":   func(m *format.Manifest) { m.Apps[3].Root[0]++ },
			"another results root": func(m *format.Manifest) { m.Apps[3].Results[0]++ },
			"another node root":    func(m *format.Manifest) { m.Node.Root[0]++ },
			"other bundle results": func(m *format.Manifest) { m.Node.Results[0]++ },
			"another time":         func(m *format.Manifest) { m.Time++ },
			"a missing sub-block":  func(m *format.Manifest) { m.Apps = m.Apps[:3] },
			"a missing transcript": func(m *format.Manifest) { m.Transcript = format.Hash{} },
		} {
			m := must.Get(format.ParseManifest(honest.Encode()))
			tamper(m)
			if m.Root = m.CombinedRoot(); c.votes(0, m) > 0 {
				t.Errorf("%s is accepted", name)
			}
		}
		// None of this raised an alarm, or stands in the way of the truth.
		for _, app := range c.nodes[1].Status().Applications {
			if app.Disputed || app.Dissenting || app.Alarm != nil {
				t.Errorf("a lying proposer has caused %+v", app)
			}
		}
		c.decide(1)
		c.audit(c.nodes[0])
	})
}

func TestBadInputIsRejectedWithoutTrace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(2))
		before, touch := c.decide(0), leg("a", "touch", 0, 0)
		for _, bad := range []struct {
			want string
			legs []format.Leg
		}{
			{"0 unknown_application", []format.Leg{leg("nobody", "touch", 0, 0)}},
			{"1 unknown_application", []format.Leg{touch, leg("nobody", "touch", 0, 0)}},
			{"1 malformed", []format.Leg{touch, {App: "b", Call: []byte{0xff}}}},
			{"1 too_large", []format.Leg{touch, {App: "b", Call: make([]byte, format.MaxBundleCallBytes)}}},
			{"2 overflow", []format.Leg{touch, leg("mint", "lend", 0, 1<<63), leg("mint", "lend", 0, 1<<63)}},
			{"1 purse_not_empty", []format.Leg{leg("b", "give", 0, 1), touch}},
			{"0 purse_not_empty", []format.Leg{leg("b", "give", 0, 1)}},
			{"1 unpaid_obligation", []format.Leg{leg("b", "lend", 0, 1), leg("a", "take", 0, 0)}},
			{"1 holdings_overflow", []format.Leg{leg("mint", "give", 0, 1<<64-10), leg("a", "take", 0, 0)}},
			{"1 meter", []format.Leg{touch, leg("b", "burn", 0, 0)}},
			{"1 panic", []format.Leg{touch, leg("b", "panic", 0, 0)}},
		} {
			id := c.submit(bad.legs)[0]
			trace := must.Get(c.nodes[1].DryRun(t.Context(), c.txs[id]))
			m := c.decide(0)
			if got := c.nodes[1].outcome(id); got != bad.want || brief(trace.Outcome) != bad.want {
				t.Errorf("got %s, and %s in a dry run; want %s", got, trace.Outcome, bad.want)
			}
			for part, sub := range m.Apps {
				if sub.Root != before.Apps[part].Root {
					t.Errorf("%s left a trace in %s", bad.want, vaults[part])
				}
			}
		}
		c.auditBooks(c.nodes[1])
	})
}

// The kit offers no way to steal, so the thief is a process that lies to the node.
func TestThiefLosesOnlyItsOwn(t *testing.T) {
	for want, steal := range map[string]func(format.Purse) format.Purse{
		"1 overdrawn":          func(p format.Purse) format.Purse { return p.WithAmount("Y", openingBalance+1) },
		"applied":              func(p format.Purse) format.Purse { return p.WithAmount("Y", openingBalance) },
		"1 foreign_obligation": func(p format.Purse) format.Purse { return format.Purse{Coins: p.Coins} },
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, vaultGenesis(2))
			tamper := func(r *protocol.Result) { r.Purses[0] = steal(r.Purses[0]) }
			for _, n := range c.nodes {
				n.process("c").tamper.Store(&tamper)
			}
			theft := []format.Leg{leg("a", "lend", 0, 10), leg("c", "touch", 0, 0), leg("a", "repay", 0, 0)}
			ids := c.submit(theft, theft)
			c.decide(0)
			if got := c.nodes[1].outcome(ids[0]); got != want {
				t.Errorf("got %s, want %s", got, want)
			}
			if c.nodes[1].outcome(ids[1]) == "applied" {
				t.Error("the thief paid out twice what it held")
			}
		})
	}
}

func TestDryRunTracesEachLeg(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(1))
		id := c.submit([]format.Leg{leg("a", "lend", 0, 10), leg("b", "swap", 1, 0), leg("a", "repay", 0, 0)})[0]
		root := c.nodes[0].root("a")
		trace := must.Get(c.nodes[0].DryRun(t.Context(), c.txs[id]))
		if trace.Outcome.Status != format.Applied || len(trace.Legs) != 3 || c.nodes[0].root("a") != root {
			t.Fatalf("trace %+v", trace)
		}
		for i, leg := range trace.Legs {
			if len(leg.Writes) == 0 || i > 0 && !leg.In.Equal(trace.Legs[i-1].Out) || leg.Out.IsEmpty() != (i == 2) {
				t.Errorf("leg %d: %+v", i, leg)
			}
		}
	})
}

// Clients know an empty transcript only by the zero digest. They could never verify
// a megablock that named one by its hash, and would stop following the chain there.
func TestVerifierRejectsANamedEmptyTranscript(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(2))
		m, empty := c.propose(0), format.Transcript{}.Encode()
		c.Publish(empty)
		if m.Transcript = format.Sum(empty); c.votes(0, m) > 0 {
			t.Error("it is accepted")
		}
	})
}
