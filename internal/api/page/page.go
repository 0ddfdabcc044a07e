// Package page serves the web page that every node shows on its API port.
//
// The page reads status and state through the public API. What the API would
// give only as whole megablocks, it gets here as small JSON summaries. Those are
// the page's own and no contract, and nothing in them is proven.
//
// The package does nothing until a browser asks. Then it summarises each height
// once, for all who watch.
package page

import (
	"context"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"golang.org/x/time/rate"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/format/schema"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/history"
)

//go:embed static
var static embed.FS

// policy lets the page load nothing but its own files. Trusted types make the
// browser refuse to turn any string into markup, whatever a transaction says.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// Requests take turns, and each turn is followed by a rest of restFactor times
// its length. So however many ask, they get about a quarter of one core.
const (
	restFactor  = 3
	maxRest     = time.Second
	maxTurnWait = 3 * time.Second
)

// Config is what the page shows.
type Config struct {
	Genesis *genesis.Genesis
	History *history.Store
	// Current returns why the node's newest state may not be the network's, or nil.
	Current func() error
	// Lookup returns a transaction's fate, and IsFetching whether a read has failed only for heights that are on their way.
	Lookup     func(format.ID) (history.Fate, error)
	IsFetching func(error) bool
	// SchemaOf returns an application's schema, or nil.
	SchemaOf func(application string) *schema.Schema
	Latency  prometheus.Histogram // seconds from admission to receipt
	Logger   *slog.Logger
}

type page struct {
	Config
	verifier *certificate.Verifier
	faultLog rate.Sometimes

	turn      chan struct{}           // held while history is read; guards summaries
	summaries [2 * maxRecent]*summary // by height, modulo their number
}

// New returns the handler of "/" and of all under "/page/".
func New(config Config) http.Handler {
	p := &page{
		Config: config, verifier: certificate.Following(config.History.Book()),
		faultLog: rate.Sometimes{Interval: time.Minute}, turn: make(chan struct{}, 1),
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) { http.ServeFileFS(w, r, static, "static/index.html") })
	mux.Handle("GET /page/static/{file}", http.StripPrefix("/page", http.FileServerFS(static)))
	mux.Handle("GET /page/network", answer(p, p.network))
	mux.Handle("GET /page/recent/{after}", answer(p, p.recent))
	mux.Handle("GET /page/heights/{height}", answer(p, p.megablock))
	mux.Handle("GET /page/heights/{height}/results", answer(p, p.listing))
	mux.Handle("GET /page/transactions/{id}", answer(p, p.transaction))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Referrer-Policy", "no-referrer")
		w.Header().Set("Cache-Control", "no-cache")
		mux.ServeHTTP(w, r)
	})
}

var errBusy = errors.New("this node's page is busy; try again")

// A staleError is the reason for which an answer that may be out of date was held back.
type staleError struct{ error }

// answer serves as JSON what view returns. A slow reader holds up nobody, since
// the reply is written after the turn.
func answer[V any](p *page, view func(*http.Request) (V, error)) http.Handler {
	encode := func(r *http.Request) ([]byte, error) {
		release, err := p.takeTurn(r.Context())
		if err != nil {
			return nil, err
		}
		defer release()
		v, err := view(r)
		if err != nil {
			return nil, err
		}
		return json.Marshal(v)
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		body, err := encode(r)
		if err != nil {
			status, message := p.explain(err)
			w.WriteHeader(status)
			body, _ = json.Marshal(map[string]string{"message": message}) // strings always encode
		}
		_, _ = w.Write(body) // fails only if the browser has gone
	})
}

func (p *page) takeTurn(ctx context.Context) (release func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, maxTurnWait)
	defer cancel()
	select {
	case p.turn <- struct{}{}:
		began := time.Now()
		return func() { time.AfterFunc(min(restFactor*time.Since(began), maxRest), func() { <-p.turn }) }, nil
	case <-ctx.Done():
		return nil, errBusy
	}
}

func (p *page) explain(err error) (status int, message string) {
	switch {
	case errors.Is(err, format.ErrMalformed):
		return http.StatusBadRequest, err.Error()
	case p.IsFetching(err):
		return http.StatusServiceUnavailable, "this node has skipped heights, and is still fetching them"
	case errors.Is(err, history.ErrNotYet), isPruned(err):
		return http.StatusNotFound, err.Error()
	case errors.Is(err, errBusy), errors.As(err, new(staleError)):
		return http.StatusServiceUnavailable, err.Error()
	}
	p.faultLog.Do(func() { p.Logger.Error("the page failed on a local fault", "error", err) })
	return http.StatusInternalServerError, "this node has a fault, which it has logged"
}

func isPruned(err error) bool {
	_, pruned := errors.AsType[*history.PrunedError](err)
	return pruned
}

func readHeight(text string) (format.Height, error) {
	n, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%w: %.24q is not a height", format.ErrMalformed, text)
	}
	return format.Height(n), nil
}

// A network is what the page needs of the genesis.
type network struct {
	IntervalMs   int64       `json:"intervalMs"`
	Applications []string    `json:"applications"`
	SinglesOnly  []string    `json:"singlesOnly,omitempty"` // those that are asked in their own bytes
	Assets       []string    `json:"assets,omitempty"`      // that the genesis lists
	Validators   []validator `json:"validators"`            // as they are or soon will be
	Former       []former    `json:"former,omitempty"`      // the newest first
}

// A former is the validators' powers below a height.
type former struct {
	Below  format.Height `json:"below"`
	Powers []int64       `json:"powers"`
}

// maxFormer bounds how many changes back the page weighs signatures rightly.
const maxFormer = 16

type validator struct {
	Name  string `json:"name"`
	Power int64  `json:"power"`
}

func (p *page) network(*http.Request) (network, error) {
	n := network{IntervalMs: p.History.Book().Interval().Milliseconds()}
	for _, app := range p.History.Book().Network().Applications {
		n.Applications, n.Assets = append(n.Applications, app.Name), append(n.Assets, app.Issues...)
		if app.SinglesOnly && !p.takesCalls(app.Name) {
			n.SinglesOnly = append(n.SinglesOnly, app.Name)
		}
	}
	for _, v := range p.History.Book().Coming() {
		if v.Name != "" || !v.IsVacant() { // One that has been removed keeps its slot.
			n.Validators = append(n.Validators, validator{v.Name, v.Power})
		}
	}
	book := p.History.Book()
	for start := book.Era(book.Newest().Start).Start; start > 0 && len(n.Former) < maxFormer; start = book.Era(start - 1).Start {
		f := former{Below: start, Powers: make([]int64, len(n.Validators))}
		for slot, v := range book.Era(start - 1).Roster {
			if v.Power > 0 && slot < len(f.Powers) {
				f.Powers[slot] = v.Power
			}
		}
		n.Former = append(n.Former, f)
	}
	return n, nil
}

// A histogram counts from the node's start. The browser subtracts one from the next.
type histogram struct {
	Total    uint64   `json:"total"`
	BoundsMs []int    `json:"boundsMs"`
	Within   []uint64 `json:"within"` // how many took at most each bound
}

func (p *page) latency() (histogram, error) {
	var metric dto.Metric
	err := p.Latency.Write(&metric)
	h := histogram{Total: metric.GetHistogram().GetSampleCount()}
	for _, bucket := range metric.GetHistogram().GetBucket() {
		h.BoundsMs, h.Within = append(h.BoundsMs, int(1000*bucket.GetUpperBound())), append(h.Within, bucket.GetCumulativeCount())
	}
	return h, err
}

// takesCalls reports whether an application has a schema, and so takes calls though it be singles_only.
func (p *page) takesCalls(application string) bool {
	charter := p.History.Book().Newest()
	part := charter.Part(application)
	return part >= 0 && charter.Applications[part].Schema != format.Hash{} || p.SchemaOf(application) != nil
}
