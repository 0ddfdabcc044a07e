package blame

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tidewater.example/megablock/genesis"
)

// A Record holds the offences of every validator, which it knows by its
// slot. It is safe for concurrent use, and may be called under any lock.
type Record struct {
	book     *genesis.Book
	logger   *slog.Logger
	counted  *prometheus.CounterVec
	diverted func(slot int)

	mu     sync.Mutex
	sheets []sheet // by validator
}

// New returns a record in which everyone is trusted. The logger and the registerer may be nil.
func New(g *genesis.Genesis, logger *slog.Logger, registerer prometheus.Registerer) *Record {
	return Following(genesis.NewBook(g), logger, registerer)
}

// Following is [New] for validators that may change.
func Following(book *genesis.Book, logger *slog.Logger, registerer prometheus.Registerer) *Record {
	return &Record{
		book:   book,
		logger: cmp.Or(logger, slog.New(slog.DiscardHandler)),
		counted: promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
			Name: "megablock_blame_offences_total", Help: "Offences that this node has seen other validators commit.",
		}, []string{"offence"}),
		sheets: make([]sheet, book.Slots()),
	}
}

// Divert is for a node on which others stand in the validators' slots. Nothing is recorded then, and caught,
// which must not block, is told of each slot whose peer is proved faulty. It must precede all other use.
func (r *Record) Divert(caught func(slot int)) { r.diverted = caught }

// Charge notes an offence. The first of a term is logged, with details as in [slog.Logger.Log].
func (r *Record) Charge(validator int, o Offence, details ...any) {
	if r.diverted != nil {
		if table[o].faulty {
			r.diverted(validator)
		}
		return
	}
	r.counted.WithLabelValues(o.String()).Inc()
	r.mu.Lock()
	first := r.sheets[validator].charge(o, time.Now())
	r.mu.Unlock()
	if !first {
		return
	}
	level := slog.LevelDebug
	if table[o].faulty {
		level = slog.LevelWarn
	}
	logger := r.logger.With("validator", r.book.Coming()[validator].Name, "offence", o.String())
	logger.Log(context.Background(), level, "distrusting a validator for a while", details...)
}

// Pardon forgets a validator's offences, which were those of keys that it no longer has.
func (r *Record) Pardon(validator int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sheets[validator] = sheet{}
}

// Cost returns what a validator's offences cost it now. It is zero for one that is trusted.
func (r *Record) Cost(validator int) Cost {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.sheets[validator].cost(time.Now())
}

// An Entry is an offence whose term is running.
type Entry struct {
	Validator int
	Offence   Offence
	Left      time.Duration
}

// List returns the running terms, in the order of the genesis.
func (r *Record) List() (entries []Entry) {
	now := time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	for validator := range r.sheets {
		for o := range Offence(offences) {
			if left := r.sheets[validator].left(o, now); left > 0 {
				entries = append(entries, Entry{validator, o, left})
			}
		}
	}
	return entries
}
