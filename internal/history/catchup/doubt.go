package catchup

import (
	"cmp"
	"context"
	"errors"
	"sync"
)

// A doubt is why a search for older history cannot be called done, although it has ended. A timer may end
// a pass, so that other work gets its turn. Only a whole pass that raises no doubt ends one.
type doubt struct {
	mu            sync.Mutex
	present, last string // of this pass, and the one before
}

func (d *doubt) raise(why string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.present = "a peer may have older history, so empty no other disk: " + why
}

// raiseIfUnanswered raises the doubt if a search has ended with err before every peer in reach had declined.
func (d *doubt) raiseIfUnanswered(err error) {
	if unanswered(err) || errors.Is(err, context.DeadlineExceeded) {
		d.raise(err.Error())
	}
}

func (d *doubt) endPass() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.present, d.last = "", d.present
}

// reason returns the doubt in words, or nothing if there is none.
func (d *doubt) reason() string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return cmp.Or(d.present, d.last)
}
