package activity

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/history"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/lane/batchlog"
)

// A fixture is a history, and what a plain reading of it gives for each subject.
type fixture struct {
	testing.TB
	chain    *historytest.Chain
	store    *history.Store
	log      *batchlog.Log
	dir      string
	random   *rand.Rand
	accounts int
	named    map[format.ID][]format.Subject // the sender, the payee, and the applications
	want     map[format.Subject][]format.ID
	late     []format.Part // whose results new heights lack
}

func newFixture(t testing.TB, applications, accounts int, edits ...func(*genesis.Genesis)) *fixture {
	g, dir := historytest.Genesis(4, applications, 30), t.TempDir()
	for _, edit := range edits {
		edit(g)
	}
	log := must.Get(batchlog.Open(dir+"/batches", batchlog.Options{FileBytes: 64 << 20}))
	store := must.Get(history.Open(history.Config{Genesis: g, Dir: dir + "/history", Log: log}))
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- log.Run(ctx) }()
	t.Cleanup(func() {
		cancel()
		_, _, _ = <-ended, store.Close(), log.Close()
	})
	return &fixture{
		t, historytest.NewChain(g), store, log, dir + "/activity", rand.New(rand.NewPCG(1, 2)), accounts,
		map[format.ID][]format.Subject{}, map[format.Subject][]format.ID{}, nil,
	}
}

func account(n int) (s format.Subject) {
	binary.BigEndian.PutUint64(s.Account[:], uint64(n+1))
	return s
}

func (f *fixture) payment() *format.Tx {
	from := f.random.IntN(f.accounts)
	named := []format.Subject{account(from), account((from + 1 + f.random.IntN(f.accounts-1)) % f.accounts)}
	d := format.Draft{Salt: f.random.Uint64(), Expiry: f.chain.Height() + 30}
	for _, part := range f.random.Perm(len(f.chain.Roots))[:1+f.random.IntN(5)/4] {
		app := fmt.Sprint("app", part)
		d.Legs = append(d.Legs, format.Leg{App: app, Call: format.EncodeCall("transfer", named[1].Account.Value(), format.Text("USD"), format.Uint(100))})
		named = append(named, format.Subject{Application: app})
	}
	tx := must.Get(d.Blank(named[0].Account))
	if f.named != nil {
		f.named[tx.ID] = named
	}
	return tx
}

// grow adds a height, in which some transactions are there twice.
func (f *fixture) grow(payments int, slow ...format.Part) *historytest.Height {
	var txs []*format.Tx
	for i := range payments {
		if txs = append(txs, f.payment()); i%50 == 7 {
			txs = append(txs, txs[i/2])
		}
	}
	h := f.chain.Next(txs, slow...)
	h.Log(f, f.log)
	h.Write(f, f.store, f.late...)
	for _, segment := range slices.Concat(append(h.Results, h.NodeResults)...) {
		for _, result := range segment.List {
			for i, subject := range f.named[result.ID] {
				if status := result.Outcome.Status; status == format.Applied || status == format.Rejected && i != 1 {
					f.want[subject] = append(f.want[subject], result.ID)
				}
			}
		}
	}
	return h
}

func (f *fixture) start(runPostings int) (x *Index, stop func()) {
	x = must.Get(Open(f.dir, f.store, slog.New(slog.DiscardHandler)))
	x.runPostings = runPostings
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	go func() { ended <- x.Run(ctx) }()
	return x, func() {
		cancel()
		<-ended
	}
}

// list pages through a history, with cursors that have been text. It waits for whatever the index lacks.
func (f *fixture) list(x *Index, q Query) (ids []format.ID) {
	for {
		newest, _ := x.Newest()
		page, err := x.Page(f.Context(), q)
		if errors.Is(err, ErrLacking) || newest < f.chain.Height() && q.Cursor.Height == 0 {
			time.Sleep(time.Millisecond)
			continue
		} else if err != nil {
			f.Fatal(err)
		}
		for _, e := range page.Entries {
			if ids = append(ids, e.Tx.ID); e.Receipt.ID != e.Tx.ID || e.Receipt.Verify(must.Get(f.store.Certificate(e.Receipt.Height)).Manifest) != nil {
				f.Fatalf("the receipt of %s does not verify", e.Tx.ID)
			}
		}
		if err := q.Cursor.UnmarshalText([]byte(page.Next.String())); page.Done || err != nil {
			return ids
		}
	}
}

func (f *fixture) check(x *Index) {
	f.Helper()
	for subject, want := range f.want {
		limit := 1 + f.random.IntN(40)
		backward := f.list(x, Query{Subject: subject, Backward: true, Limit: limit})
		slices.Reverse(backward)
		if forward := f.list(x, Query{Subject: subject, Limit: limit}); !slices.Equal(forward, want) || !slices.Equal(backward, want) {
			f.Fatalf("%+v has %d entries forward and %d backward, %d a page, and not these %d", subject, len(forward), len(backward), limit, len(want))
		}
	}
}

func (f *fixture) growUnevenly(heights int) {
	for range heights {
		f.grow(f.random.IntN(3)*f.random.IntN(40), []format.Part{0, 1}[:f.random.IntN(3)]...)
	}
}

func TestPagesAgreeWithAPlainReadingThroughRestartsAndDamage(t *testing.T) {
	f := newFixture(t, 3, 10)
	f.growUnevenly(15) // as a release without an index would have
	x, stop := f.start(700)
	f.growUnevenly(25)
	f.check(x)
	stop()

	files := must.Get(filepath.Glob(f.dir + "/*"))
	if len(files) < 4 {
		t.Fatalf("the files are %q", files)
	}
	directory := must.Get(os.ReadFile(files[2]))
	directory[len(directory)-directoryBytes/2] ^= 0x80
	must.Do(os.WriteFile(files[2], directory, 0o644))
	spoiled := must.Get(os.ReadFile(files[1]))
	spoiled[len(spoiled)/2] ^= 1
	if err := errors.Join(os.Remove(files[len(files)-1]), os.WriteFile(files[1], spoiled, 0o644), os.Truncate(files[0], 100)); err != nil {
		t.Fatal(err)
	}
	f.growUnevenly(5)
	x, stop = f.start(700)
	defer stop()
	f.growUnevenly(5)
	f.check(x)
}

func TestAStartKeepsOnlyFilesThatAreWholeAndOfItsOwnHistory(t *testing.T) {
	f := newFixture(t, 3, 10)
	x, stop := f.start(700)
	f.growUnevenly(25)
	f.check(x)
	stop()
	files := must.Get(filepath.Glob(f.dir + "/*"))
	must.Do(os.Truncate(files[0], 0))
	must.Get(Open(f.dir, f.store, slog.New(slog.DiscardHandler)))
	if left := must.Get(filepath.Glob(f.dir + "/*")); len(left) == 0 || !slices.Equal(left, files[1:]) {
		t.Errorf("of %q it keeps %q", files, left)
	}

	anew := newFixture(t, 3, 20) // as after recover-signer --void-above 0
	anew.dir = f.dir
	x, stop = anew.start(700)
	defer stop()
	anew.growUnevenly(25)
	anew.check(x)
}

func TestASubscriberIsWokenByItsOwnEntries(t *testing.T) {
	f := newFixture(t, 2, 2)
	x, stop := f.start(runPostings)
	defer stop()
	woken := make(chan int, 2)
	for _, n := range []int{0, 5} {
		go func() {
			x.Await(t.Context(), account(n), 1)
			woken <- n
		}()
	}
	f.grow(0)
	f.grow(10)
	if n := <-woken; n != 0 || len(woken) > 0 {
		t.Error("an account without entries was woken")
	}
	if _, err := x.Page(t.Context(), Query{Subject: account(0), Cursor: format.Cursor{Height: 4}, Limit: 1}); !errors.Is(err, history.ErrNotYet) {
		t.Errorf("a cursor beyond the newest height gives %v", err)
	}
}

func TestABundleThatASuspensionEndedLeavesNoGap(t *testing.T) {
	f := newFixture(t, 2, 2)
	h := f.chain.Next([]*format.Tx{f.chain.Tx(5, 0, 1)})
	ended := format.Result{ID: f.chain.Tx(5, 0, 1).ID, Outcome: format.Reject(0, format.CodeSuspended, "")}
	h.NodeResults = format.Results{{Ordered: 1, List: append([]format.Result{ended}, h.NodeResults[0].List...)}}
	h.Log(t, f.log)
	h.Write(t, f.store)
	x, stop := f.start(runPostings)
	defer stop()
	if postings, err := x.postingsOf(1, nil); err != nil || len(postings) == 0 {
		t.Errorf("the height has %d postings, and %v", len(postings), err)
	}
}

var benchmarkRuns = flag.Int("runs", 2, "the runs in BenchmarkPage, of which 160 hold 100 million transactions")

// BenchmarkPage has two heights of 3,750 transactions in each run, and fills that up with others' postings, as uneven as Tidewater's.
func BenchmarkPage(b *testing.B) {
	f := newFixture(b, 3, 15_000**benchmarkRuns/20)
	f.named = nil
	x := must.Get(Open(f.dir, f.store, slog.New(slog.DiscardHandler)))
	x.runs = nil
	others, applications := rand.NewZipf(f.random, 1.01, 1, 1e6), rand.NewZipf(f.random, 1.5, 1, 11)
	for range *benchmarkRuns {
		r := newRun(f.chain.Height() + 1)
		for range 2 {
			f.grow(3750)
			postings := must.Get(x.postingsOf(f.chain.Height(), nil))
			for len(postings) < runPostings/2 {
				subject := account(2*f.accounts + int(others.Uint64()))
				if len(postings)%3 == 0 {
					subject = format.Subject{Application: fmt.Sprint("other", applications.Uint64())}
				}
				postings = append(postings, posting{key: keyOf(hashOf(subject), 0), place: place(len(postings))})
			}
			r.add(postings)
		}
		x.save(r)
		x.runs = append(x.runs, r)
	}
	for i, name := range []string{"twenty in all runs", "none", "twenty, cold", "none, cold"} {
		first := i % 2 * f.accounts
		b.Run(name, func(b *testing.B) {
			var times []time.Duration
			entries := 0
			for b.Loop() {
				if strings.HasSuffix(name, "cold") {
					evict(b, filepath.Dir(f.dir))
				}
				began := time.Now()
				entries += len(must.Get(x.Page(b.Context(), Query{Subject: account(first + f.random.IntN(f.accounts)), Backward: true, Limit: 20})).Entries)
				times = append(times, time.Since(began))
			}
			slices.Sort(times)
			b.ReportMetric(float64(entries)/float64(b.N), "entries")
			b.ReportMetric(times[len(times)*99/100].Seconds()*1000, "p99-ms")
			b.ReportMetric(times[len(times)/2].Seconds()*1000, "p50-ms")
		})
	}
}
