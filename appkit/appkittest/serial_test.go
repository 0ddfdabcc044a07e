package appkittest

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/execute/schedule"
	"tidewater.example/megablock/internal/rules/bundle"
	"tidewater.example/megablock/internal/rules/order"
)

// A scripted transaction is a line of the applications' scripts.
type scripted struct {
	sender string
	legs   []string
}

func readScripts(t *testing.T) (txs []scripted) {
	line := regexp.MustCompile(`(?m)^(\w+): (.*?)(?: =>.*)?$`)
	for _, path := range must(filepath.Glob("../../apps/testdata/*.txt")) {
		for _, match := range line.FindAllStringSubmatch(string(must(os.ReadFile(path))), -1) {
			txs = append(txs, scripted{match[1], strings.Split(match[2], ";")})
		}
	}
	if len(txs) == 0 {
		t.Fatal("there are no scripts")
	}
	return txs
}

func startAll(t *testing.T) *Network {
	funded := []string{"alice", "bob", "carol"}
	n := must(New(Config{Apps: apps.All(), Sections: apps.Genesis(len(funded)), Accounts: funded}))
	t.Cleanup(n.Close)
	return n
}

// propose finds a transcript as a proposer does, with calls that now and then end early.
func (n *Network) propose(t *testing.T, o *order.Ordering, r *rand.Rand) format.Transcript {
	everyApp := bundle.Set(1)<<len(n.apps) - 1
	s := schedule.New(o, everyApp, schedule.Below{}, schedule.LimitsFor(time.Second, schedule.Cut{}, time.Hour))
	versions := map[format.Part]protocol.Version{}
	for elapsed := time.Millisecond; ; elapsed += time.Millisecond {
		pass, ok := s.Next()
		if !ok {
			return s.Transcript()
		}
		var replies []schedule.Reply
		for _, call := range pass.Calls {
			if r.IntN(100) == 0 {
				call.Items = call.Items[:r.IntN(len(call.Items))]
			}
			parent, branched := versions[call.Part]
			if !branched {
				parent = n.apps[call.Part].version
			}
			response := must(n.apps[call.Part].Execute(t.Context(), protocol.ExecuteRequest{
				Parent: parent, Rewind: call.Rewind, Height: o.Height, Time: n.now.UnixMilli(), Items: call.Items, Rules: n.apps[call.Part].rules,
			}))
			versions[call.Part] = response.Version
			replies = append(replies, schedule.Reply{Results: response.Results})
		}
		s.Observe(pass, replies, elapsed)
	}
}

// settle runs a megablock's legs as a voter does, and commits them.
func (n *Network) settle(t *testing.T, height format.Height, s *order.Settlement) {
	for part, app := range n.apps {
		share := s.Work[part].Legs
		response := must(app.Execute(t.Context(), protocol.ExecuteRequest{Parent: app.version, Height: height, Time: n.now.UnixMilli(), Items: share.Items, Rules: app.rules}))
		if bundle.Digest(response.Results) != bundle.Digest(share.Claimed) {
			t.Fatalf("%s does not return what the transcript claims", n.genesis.Applications[part].Name)
		}
		must(app.Commit(t.Context(), response.Version, height))
		app.version = response.Version
	}
}

func TestPassesComeToTheSameAsRunningBundlesOneAtATime(t *testing.T) {
	scripts, r := readScripts(t), rand.New(rand.NewPCG(1, 2))
	together, alone := startAll(t), startAll(t)
	state, senders, applied := order.New(together.genesis), map[format.ID]string{}, 0
	for height := format.Height(1); height <= 10; height++ {
		cut := new(format.Batch)
		for salt := range uint64(300) {
			drawn := scripts[r.IntN(len(scripts))]
			if len(drawn.legs) == 1 {
				drawn.legs = slices.Concat(drawn.legs, scripts[r.IntN(len(scripts))].legs)
			}
			draft := format.Draft{Salt: salt, Expiry: height + 10}
			for _, leg := range drawn.legs[:min(len(drawn.legs), format.MaxLegs)] {
				draft.Legs = append(draft.Legs, together.parse(leg))
			}
			tx := must(draft.Sign(together.key(drawn.sender)))
			cut.Txs, senders[tx.ID] = append(cut.Txs, tx), drawn.sender
		}
		o := state.Order(0, []*format.Batch{cut})
		transcript := together.propose(t, o, r)
		settlement := must(o.Settle(make([]int, len(together.apps)), transcript))
		together.settle(t, height, settlement)
		state.Advance(settlement)

		for i, b := range settlement.Run {
			want, _ := alone.Run(senders[b.Tx.ID], b.Tx.Legs...)
			if got := transcript[i].Outcome; got != want {
				t.Fatalf("bundle %d of height %d is %v, and alone %v", i, height, got, want)
			}
			if got := transcript[i].Result(b.Tx.ID).Outputs; !slices.Equal(got, alone.Outputs()) {
				t.Fatalf("bundle %d of height %d has the outputs %q, and alone %q", i, height, got, alone.Outputs())
			}
			if want.Status == format.Applied {
				applied++
			}
		}
		for _, name := range apps.Names() {
			if together.Root(name) != alone.Root(name) {
				t.Fatalf("%s comes to another state at height %d", name, height)
			}
		}
	}
	if applied < 100 {
		t.Errorf("only %d bundles applied", applied)
	}
}
