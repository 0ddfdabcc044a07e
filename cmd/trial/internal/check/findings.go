package check

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/megablock/cmd/trial/internal/record"
)

// mostFindings is how many findings of one kind are spelt out.
const mostFindings = 3

// findings collects what is wrong. It is safe for concurrent use.
type findings struct {
	now func() time.Duration
	*dossier
}

type dossier struct {
	log *slog.Logger
	// forked is set once a height has been committed twice. A validator may then hold
	// another branch than the model, so a difference between them says nothing of
	// where money went.
	forked atomic.Bool

	mu     sync.Mutex
	list   record.Findings
	counts map[kind]int
	// blind is set once the checker has missed something, after which what it
	// finds proves nothing.
	blind bool
}

// A kind of finding is one message. One fault tends to cause thousands of a
// kind, which must not crowd out the first of another.
type kind struct {
	rule    record.Rule // zero for a lapse
	message string
}

func newFindings(now func() time.Duration, log *slog.Logger) *findings {
	return &findings{now, &dossier{log: log, counts: map[kind]int{}}}
}

// datedBy returns the same findings with another clock.
func (f *findings) datedBy(now func() time.Duration) *findings { return &findings{now, f.dossier} }

func (f *findings) violate(rule record.Rule, message string, args ...any) {
	at := f.now()
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.admit(kind{rule, message}) {
		v := record.Violation{Rule: rule, At: at, Detail: fmt.Sprintf(message, args...)}
		f.list.Violations = append(f.list.Violations, v)
		f.log.Error("violation", "rule", rule, "detail", v.Detail)
	}
}

// lapse notes something that could not be checked, so the run cannot pass.
func (f *findings) lapse(message string, args ...any) {
	at := f.now()
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.admit(kind{0, message}) {
		l := record.Lapse{At: at, Detail: fmt.Sprintf(message, args...)}
		f.list.NotRun = append(f.list.NotRun, l)
		f.log.Warn("not checked", "detail", l.Detail)
	}
}

// abandon notes a lapse that ends all checking.
func (f *findings) abandon(message string, args ...any) {
	f.lapse(message, args...)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.blind = true
}

var errAbandoned = errors.New("checking was abandoned")

// err returns errAbandoned or nil.
func (f *findings) err() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.blind {
		return errAbandoned
	}
	return nil
}

func (f *findings) admit(k kind) bool {
	f.counts[k]++
	return !f.blind && f.counts[k] <= mostFindings
}

func (f *findings) all() (all record.Findings) {
	f.mu.Lock()
	defer f.mu.Unlock()
	all.Add(f.list)
	return all
}
