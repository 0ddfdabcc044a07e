package appkit

import (
	"os"
	"path/filepath"
	"sync"
	"time"

	"tidewater.example/megablock/genesis"
)

// distinctMark is an empty file in an application's directory. It spares later starts the count, which sorts all accounts.
const distinctMark = "accounts-are-distinct"

// A census is what [App.Recount] needs to know of the genesis's accounts.
type census struct {
	listed, repeats uint64
	err             error // It stops only the rules that need the count.
}

// A censusTaker takes the census until one succeeds, so a restored file needs no restart.
type censusTaker struct {
	options Options

	mu   sync.Mutex
	last census
	next time.Time // for [censusTaker.recent]; zero before the first try
}

func (t *censusTaker) take() census { return t.takeUnless(false) }

// recent spends at most a tenth of the time on a file that stays damaged, since anyone can have it called.
func (t *censusTaker) recent() census { return t.takeUnless(true) }

func (t *censusTaker) takeUnless(resting bool) census {
	t.mu.Lock()
	defer t.mu.Unlock()
	if began := time.Now(); t.next.IsZero() || t.last.err != nil && (!resting || began.After(t.next)) {
		t.last = takeCensus(t.options)
		t.next = began.Add(10 * time.Since(began))
	}
	return t.last
}

func takeCensus(options Options) (c census) {
	accounts, mark := options.Accounts, filepath.Join(options.Dir, distinctMark)
	if _, err := os.Stat(mark); err == nil && options.Dir != "" {
		return c
	}
	if accounts == nil {
		var file mappedFile
		defer file.unmap()
		accounts, c.err = options.Genesis.ReadAccounts(file.read)
	}
	c.listed, c.repeats = uint64(len(accounts)), genesis.Repeats(accounts)
	if c.err == nil && c.repeats == 0 && options.Dir != "" {
		_ = os.WriteFile(mark, nil, 0o600) // Without it the next start counts again.
	}
	return c
}

// recount runs [App.Recount] before a leg, on a meter of its own, and at no cost to the sender.
func (e *execution) recount() {
	if e.census.repeats > 0 {
		e.runner.app.Recount(&Genesis{state: state{view: e, budget: MeterLimit}}, e.census.listed, e.census.repeats)
	}
}
