package page

import (
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"unicode"
	"unicode/utf8"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/format/schema"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/history"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/lane/batchlog"
)

const window = 10

// A fixture is a page over a chain that the test grows. The page in a browser is
// tested in e2e.
type fixture struct {
	*historytest.Chain
	t       testing.TB
	log     *batchlog.Log
	config  Config
	handler http.Handler
}

func start(t testing.TB, g *genesis.Genesis) *fixture {
	disk := vfs.NewMem()
	log := must.Get(batchlog.Open("batches", batchlog.Options{FS: disk}))
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = log.Run(ctx) })
	store := must.Get(history.Open(history.Config{Genesis: g, Dir: "history", FS: disk, Log: log}))
	t.Cleanup(func() {
		cancel()
		running.Wait()
		_, _ = store.Close(), log.Close()
	})
	config := Config{
		Genesis: g, History: store, Logger: slog.Default(), Current: func() error { return nil },
		Lookup: store.Lookup, IsFetching: func(error) bool { return false },
		SchemaOf: func(string) *schema.Schema { return nil },
		Latency:  prometheus.NewHistogram(prometheus.HistogramOpts{Name: "latency", Buckets: []float64{0.5, 1}}),
	}
	return &fixture{historytest.NewChain(g), t, log, config, New(config)}
}

func (f *fixture) commit(txs []*format.Tx, slow ...format.Part) {
	h := f.Next(txs, slow...)
	h.Log(f.t, f.log)
	h.Write(f.t, f.config.History)
}

func (f *fixture) get(path string) *httptest.ResponseRecorder {
	reply := httptest.NewRecorder()
	f.handler.ServeHTTP(reply, httptest.NewRequest(http.MethodGet, path, nil))
	return reply
}

func get[V any](f *fixture, path string, args ...any) (view V) {
	f.t.Helper()
	reply := f.get(fmt.Sprintf(path, args...))
	if err := json.Unmarshal(reply.Body.Bytes(), &view); err != nil || reply.Code != http.StatusOK {
		f.t.Fatalf("%s: status %d, %v: %s", path, reply.Code, err, reply.Body)
	}
	return view
}

func TestSummariesFollowASlowApplication(t *testing.T) {
	f := start(t, historytest.Genesis(4, 3, window))
	f.commit([]*format.Tx{f.Tx(window, 0), f.Tx(window, 1), f.Tx(window, 0, 1), f.Tx(window, 2, 0, 2), f.Tx(window, 9)}, 1)
	f.commit([]*format.Tx{f.Tx(window, 1), f.Tx(window, 1, 0)}, 1)
	f.commit([]*format.Tx{f.Tx(window, 0, 2)})
	f.config.Latency.Observe(0.7)

	got := get[news](f, "/page/recent/0")
	want := []summary{
		{Height: 1, Singles: []int{1, 0, 0}, Legs: []int{1, 0, 2}, Behind: []int{0, 1, 0}, Bundles: 1, Unrun: 1, Links: []link{{[]int{0, 2}, 1, 0}}},
		{Height: 2, Singles: []int{0, 0, 0}, Legs: []int{0, 0, 0}, Behind: []int{0, 2, 0}, Links: []link{}},
		{Height: 3, Singles: []int{0, 2, 0}, Legs: []int{3, 2, 1}, Behind: []int{0, 0, 0}, Bundles: 3, Links: []link{{[]int{0, 1}, 2, 0}, {[]int{0, 2}, 1, 0}}},
	}
	if len(got.Megablocks) != len(want) {
		t.Fatalf("got %d megablocks, want %d", len(got.Megablocks), len(want))
	}
	for i, s := range got.Megablocks {
		verified := must.Get(certificate.NewVerifier(f.Genesis).Verify(must.Get(f.config.History.Certificate(s.Height)).Bytes))
		want[i].Time, want[i].Signers, want[i].Proposer = verified.Manifest.Time, verified.Signers, s.Proposer
		if !reflect.DeepEqual(*s, want[i]) {
			t.Errorf("got  %+v\nwant %+v", *s, want[i])
		}
	}
	if want := (histogram{1, []int{500, 1000}, []uint64{0, 1}}); !reflect.DeepEqual(got.Latency, want) {
		t.Errorf("latency is %+v, want %+v", got.Latency, want)
	}
	if later := get[news](f, "/page/recent/2").Megablocks; len(later) != 1 || later[0].Height != 3 {
		t.Errorf("after height 2 came %+v", later)
	}
}

func TestTheLiveViewIsBounded(t *testing.T) {
	f := start(t, historytest.Genesis(100, 12, window))
	for range maxRecent + 1 {
		f.commit(nil)
	}
	if got := len(get[news](f, "/page/recent/0").Megablocks); got != maxRecent {
		t.Errorf("got %d empty megablocks, want %d", got, maxRecent)
	}
	const heavy = 8
	for range heavy {
		f.commit(f.Traffic(30_000))
	}
	if got := len(get[news](f, "/page/recent/0").Megablocks); got == 0 || got >= heavy {
		t.Errorf("got %d of %d heavy megablocks, want the newest few", got, heavy)
	}
	if size := f.get(fmt.Sprint("/page/recent/", f.Height()-1)).Body.Len(); size > 2<<10 {
		t.Errorf("one summary takes %d bytes", size)
	}
}

func TestEveryFateIsTold(t *testing.T) {
	f := start(t, historytest.Genesis(4, 3, window))
	single, stray, quick, late, expiring := f.Tx(window, 0), f.Tx(window, 9), f.Tx(window, 0, 2), f.Tx(window, 0, 1), f.Tx(1, 1, 2)
	f.commit([]*format.Tx{single, stray, quick, late, expiring}, 1)
	pending := f.Tx(window, 2)
	f.commit([]*format.Tx{pending}, 2)

	for name, c := range map[string]struct {
		tx   *format.Tx
		want string
	}{
		"single":      {single, "applied at 1, ordered at 1: 1 legs, 0 purses"},
		"turned away": {stray, "rejected at 1, ordered at 1: 1 legs, 0 purses"},
		"bundle":      {quick, "applied at 1, ordered at 1: 2 legs, 2 purses"},
		"late bundle": {late, "applied at 2, ordered at 1: 2 legs, 2 purses"},
		"expired":     {expiring, "expired at 2, ordered at 0: 0 legs, 0 purses"},
		"pending":     {pending, "pending at 2, ordered at 0: 0 legs, 0 purses"},
		"unknown":     {f.Tx(window, 0), "unknown at 2, ordered at 0: 0 legs, 0 purses"},
	} {
		told := get[transaction](f, "/page/transactions/%s", c.tx.ID)
		purses := slices.DeleteFunc(slices.Clone(told.Legs), func(l leg) bool { return l.Purse == nil })
		got := fmt.Sprintf("%s at %d, ordered at %d: %d legs, %d purses", told.State, told.Height, told.Ordered, len(told.Legs), len(purses))
		if got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestASettledTransactionIsNotCalledPendingWhileItsApplicationTrails(t *testing.T) {
	f := start(t, historytest.Genesis(4, 1, window))
	tx := f.Tx(window, 0)
	h := f.Next([]*format.Tx{tx})
	h.Log(t, f.log)
	h.Write(t, f.config.History, 0)
	if reply := f.get("/page/transactions/" + tx.ID.String()); reply.Code != http.StatusServiceUnavailable {
		t.Errorf("got status %d and %s, want a refusal", reply.Code, reply.Body)
	}
	if err := f.config.History.AddResults(1, 0, h.Results[0]); err != nil {
		t.Fatal(err)
	}
	if told := get[transaction](f, "/page/transactions/%s", tx.ID); told.State != "applied" {
		t.Errorf("once the application has run it, it is %s", told.State)
	}
}

func TestListingsCoverASubBlock(t *testing.T) {
	f := start(t, historytest.Genesis(4, 1, window))
	f.commit(f.Traffic(600))
	var want, got []format.ID
	failed := 0
	for _, result := range must.Get(f.config.History.Results(1, 0))[0].List {
		if want = append(want, result.ID); result.Outcome.Status != format.Applied {
			failed++
		}
	}
	for skip := 0; skip < len(want); skip += listingLength {
		for _, told := range get[listing](f, "/page/heights/1/results?application=app0&skip=%d", skip).Transactions {
			got = append(got, told.ID)
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("listed %d transactions, which are not the sub-block's %d", len(got), len(want))
	}
	if l := get[listing](f, "/page/heights/1/results?application=app0&failed"); l.Total != failed || failed == 0 {
		t.Errorf("listed %d failures, want %d", l.Total, failed)
	}
}

// The policy would block these anyway, but only where a browser gets to them.
func TestFilesNeedNothingThatThePolicyForbids(t *testing.T) {
	f := start(t, historytest.Genesis(1, 1, window))
	forbidden := regexp.MustCompile(`innerHTML|outerHTML|insertAdjacentHTML|document\.write|eval\(| style=| on[a-z]+=|https?://[^"']*`)
	for _, file := range must.Get(fs.Glob(static, "static/*")) {
		path := "/page/" + file
		if file == "static/index.html" {
			path = "/"
		}
		reply := f.get(path)
		if reply.Code != http.StatusOK || reply.Header().Get("Content-Security-Policy") != policy {
			t.Errorf("%s: status %d, headers %v", path, reply.Code, reply.Header())
		}
		for _, found := range forbidden.FindAllString(reply.Body.String(), -1) {
			if found != "http://www.w3.org/2000/svg" {
				t.Errorf("%s has %q", file, found)
			}
		}
	}
}

func FuzzRequest(f *testing.F) {
	fixture := start(f, historytest.Genesis(4, 3, window))
	fixture.commit(fixture.Traffic(50))
	for _, seed := range []string{
		"recent/-1", "recent/18446744073709551615", "heights/0", "heights/1", "heights/2", "heights/<b>", "heights/2/results",
		"heights/1/results?application=none", "heights/1/results?skip=-9223372036854775808", "transactions/00",
		"transactions/" + strings.Repeat("f", 64), "transactions/" + strings.Repeat("0", 64), "static/../page.go",
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, path string) {
		if target, err := url.ParseRequestURI("/page/" + path); err == nil {
			reply := httptest.NewRecorder()
			if fixture.handler.ServeHTTP(reply, &http.Request{Method: http.MethodGet, URL: target}); reply.Code == http.StatusInternalServerError {
				t.Errorf("%s was taken for the node's own fault", target)
			}
		}
	})
}

func FuzzReadable(f *testing.F) {
	f.Add(format.EncodeCall("write", format.Text("\u202e\n"+strings.Repeat("é", 500))))
	f.Add([]byte("key=value"))
	f.Add(make([]byte, 1000))
	f.Fuzz(func(t *testing.T, call []byte) {
		text := readable(call)
		if len(text) > maxCallBytes+len("…") || !utf8.ValidString(text) || strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }) {
			t.Errorf("%q", text)
		}
	})
}

// BenchmarkViews measures one second of Tidewater's traffic as one megablock.
func BenchmarkViews(b *testing.B) {
	f := start(b, historytest.Genesis(100, 12, window))
	txs := f.Traffic(30_000)
	f.commit(txs)
	p := &page{Config: f.config, verifier: certificate.NewVerifier(f.Genesis)}
	r := httptest.NewRequest(http.MethodGet, "/", nil)
	for name, value := range map[string]string{"after": "0", "height": "1", "id": txs[len(txs)-11].ID.String()} {
		r.SetPathValue(name, value)
	}
	measure := func(name string, view func() []byte) {
		b.Run(name, func(b *testing.B) {
			var size int
			for b.Loop() {
				size = len(view())
			}
			b.ReportMetric(float64(size), "reply-bytes")
		})
	}
	measure("first watcher", func() []byte { clear(p.summaries[:]); return must.Get(json.Marshal(must.Get(p.recent(r)))) })
	measure("other watchers", func() []byte { return must.Get(json.Marshal(must.Get(p.recent(r)))) })
	measure("bundle", func() []byte { return must.Get(json.Marshal(must.Get(p.transaction(r)))) })
	measure("listing", func() []byte { return must.Get(json.Marshal(must.Get(p.listing(r)))) })
	measure("whole megablock", func() (whole []byte) {
		for _, part := range must.Get(f.config.History.Megablock(context.Background(), 1, true)).Parts {
			whole = part.Results.Append(whole)
			for _, segment := range part.Segments {
				whole = append(whole, slices.Concat(segment.Txs...)...)
			}
		}
		return whole
	})
}
