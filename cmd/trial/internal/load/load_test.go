package load

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/client"
	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/cmd/trial/internal/schedule"
	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/node/testnet"
)

const file = `{"schema":1,"name":"t","seed":1,"rate":3000,"validators":4,"accounts":100,
"network":{"regions":1,"rtt_ms":0},"duration_s":0.3,"drain_s":0,"pass":[],
"streams":{"s":{"mix":{"ledger":3,"small8":1,"names":0},"entry":{"from":0.25,"upto":0.75},"fail_share":0.1,"invalid_share":0.05,
"bundles":{"share":0.2,"shapes":[{"weight":1,"legs":["ledger","exchange"],"chained":true,"fail":{"1":0.25}}]},
"races":{"share":0.3,"ways":3},"duplicates":{"share":0.1,"copies":2,"delay_s":[0,2]},"payload":[[0,1],[101,1]]}},
"phases":[{"name":"p","seconds":0.3,"load":{"s":1}}]}`

func parse(t testing.TB) *workload.Workload {
	w, err := workload.Parse([]byte(file))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestRequestsComeInTheSharesThatTheStreamAsks(t *testing.T) {
	const arrivals = 80_000
	w := parse(t)
	d := newDrawer(w, w.Streams["s"], "", NewAccounts(w).Addresses, w.Rand())
	counts := map[string]float64{}
	for range arrivals {
		group, entries := d.arrival(nil, 0), map[int]bool{}
		for _, r := range group {
			single := r.race == 0 && len(r.legs) == 1
			for name, is := range map[string]bool{
				"all": true, "race": r.race != 0, "bundle": len(r.legs) > 1, "failing bundle": r.failLeg == 1,
				"failing single": r.failLeg == 0, "ledger": single && r.legs[0].App == "ledger", "names": single && r.legs[0].App == "names",
				"invalid": r.flaw != sound, "duplicated": len(r.copies) == 2, "payload": len(r.memo) == 101, "entry 0": slices.Contains(r.entry, 0),
			} {
				if is {
					counts[name]++
				}
			}
			entries[r.entry[0]] = true
		}
		if len(entries) != len(group) {
			t.Fatalf("a race of %d entered through %v", len(group), entries)
		}
	}
	for name, share := range map[string]float64{
		"all": 1, "race": 0.3, "bundle": 0.2, "failing bundle": 0.05, "failing single": 0.05, "ledger": 0.375, "names": 0,
		"invalid": 0.05, "duplicated": 0.1, "payload": 0.5, "entry 0": 0,
	} {
		if want := share * arrivals / d.arrivalsPerRequest; math.Abs(counts[name]-want) > 0.05*want {
			t.Errorf("%s: %v requests, want about %v", name, counts[name], want)
		}
	}
}

// A notebook is a witness that keeps what was sent.
type notebook struct {
	record.Witness
	mu   sync.Mutex
	sent []record.Sent
}

func (n *notebook) Sent(s record.Sent) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.sent = append(n.sent, s)
}

// newGenerator returns share 1 of 3, for a network of which nothing is up.
func newGenerator(t testing.TB, witness record.Witness) *Generator {
	return generatorOf(t, parse(t), witness)
}

func generatorOf(t testing.TB, w *workload.Workload, witness record.Witness) *Generator {
	accounts := NewAccounts(w)
	nodes := slices.Repeat([]testnet.NodeSpec{{Power: 1, Mesh: "127.0.0.1:1", API: "127.0.0.1:1"}}, w.Validators)
	network, err := testnet.New(testnet.Spec{Seed: "load", Nodes: nodes, Applications: apps.Genesis(w.Accounts)})
	if err != nil {
		t.Fatal(err)
	}
	c, err := client.New(client.Config{Genesis: network.Genesis})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return New(Config{
		Workload: w, Genesis: network.Genesis, Accounts: accounts, Share: 1, Shares: 3,
		Clients: []*client.Client{c}, Timeline: schedule.New(w, time.Now()), Witness: witness,
	})
}

func TestTheLoadGoesOnWithoutAnswersAndRepeatsFromItsSeed(t *testing.T) {
	var runs [2]notebook
	for i := range runs {
		result, err := newGenerator(t, &runs[i]).Run(context.Background())
		if err != nil {
			t.Fatal(err)
		}
		var total record.Tally
		for _, cell := range result.Cells {
			total.Merge(cell.Tally)
		}
		valid := uint64(0)
		for _, sent := range runs[i].sent {
			tx, err := format.ParseTx(sent.Bytes)
			if sound := err == nil && tx.Verify(); sound == sent.Invalid {
				t.Fatalf("sent as invalid: %v, but sound: %v", sent.Invalid, sound)
			}
			if !sent.Invalid {
				if valid++; record.Owner(tx, 3) != 1 || tx.ID != sent.ID {
					t.Fatalf("%s is not this share's", tx.ID)
				}
			}
		}
		if total.Sent != valid || valid < 200 || valid > 400 || total.Answered+total.Refused != 0 || total.Attempts == 0 {
			t.Errorf("%d valid requests, counted as %+v", valid, total)
		}
	}
	if !slices.EqualFunc(runs[0].sent, runs[1].sent, func(a, b record.Sent) bool { return bytes.Equal(a.Bytes, b.Bytes) }) {
		t.Error("one seed gave two loads")
	}
}

// The subscribers wait half a minute for a network that has gone. Requests that went on as long could reach the next run's.
func TestRequestsEndBeforeTheSubscribersDo(t *testing.T) {
	slowtest.SkipIfShort(t)
	w := must.Get(workload.Parse([]byte(`{"schema":1,"name":"t","seed":1,"rate":300,"validators":4,"accounts":100,
"network":{"regions":1,"rtt_ms":0},"duration_s":0.3,"drain_s":0,"pass":[],
"streams":{"s":{"mix":{"ledger":1},"banks":{"count":1,"subscribers":3}}},"phases":[{"name":"p","seconds":0.3,"load":{"s":1}}]}`)))
	sent := new(notebook)
	g := generatorOf(t, w, sent)
	ctx, cancel := context.WithCancelCause(t.Context())
	errEnded := errors.New("every request has ended")
	go func() {
		for wait.Sleep(ctx, time.Millisecond) {
			sent.mu.Lock()
			if len(sent.sent) > 1 && g.pending.Load() == 0 {
				cancel(errEnded)
			}
			sent.mu.Unlock()
		}
	}()
	result, _ := g.Run(ctx)
	if !slices.ContainsFunc(result.NotRun, func(l record.Lapse) bool { return strings.Contains(l.Detail, errEnded.Error()) }) {
		t.Errorf("the subscribers ended first: %v", result.NotRun)
	}
}

func TestTheShippedClientIsToldOnlyWhatAStreamSpellsOut(t *testing.T) {
	all, some := []int{0, 1, 2, 3}, []int{1, 2, 3}
	spelt := func(s *workload.Stream) { s.Retry = &workload.Retry{After: 50, Tries: 2} }
	for name, c := range map[string]struct {
		mode   workload.Client
		change func(*workload.Stream)
		entry  []int
		retry  client.Retry
	}{
		"no flag":           {"", func(*workload.Stream) {}, all, client.Retry{After: 3 * time.Second, Tries: 20}},
		"even, a retry":     {workload.Even, spelt, all, client.Retry{After: 50 * time.Millisecond, Tries: 2}},
		"shipped":           {workload.Shipped, func(*workload.Stream) {}, nil, client.Retry{}},
		"shipped, a retry":  {workload.Shipped, spelt, nil, client.Retry{After: 50 * time.Millisecond, Tries: 2}},
		"shipped, an entry": {workload.Shipped, func(s *workload.Stream) { s.Entry = parse(t).Streams["s"].Entry }, some, client.Retry{}},
	} {
		g, stream := newGenerator(t, nil), workload.DefaultStream()
		g.Mode = c.mode
		stream.Mix = g.Workload.Streams["s"].Mix
		c.change(&stream)
		w := g.newWorker(0, "s", stream, 0)
		r := request{intent: w.draw.arrival(nil, 0)[0], worker: w}
		if got := r.route(); !slices.Equal(got.Entry, c.entry) || got.Retry != c.retry {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func BenchmarkDrawAndSign(b *testing.B) {
	w := newGenerator(b, nil).workers(0, "s")[0]
	var intents []intent
	for b.Loop() {
		if len(intents) == 0 {
			intents = w.draw.arrival(nil, 0)
		}
		if _, err := w.newRequest(intents[0], 0, 0); err != nil {
			b.Fatal(err)
		}
		intents = intents[1:]
	}
}
