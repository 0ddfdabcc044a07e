package client

// Each entry of a watch has a proof, and what a stream leaves out has none. So one endpoint streams the entries,
// and others only a digest of each height's. A height is yielded once those whose entries the client has, or whose
// digest is that of all the entries which it has, hold over a third of the power: one of them is honest.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

const (
	// watchPatience is by how much a stream may fall behind another before a watch opens more.
	watchPatience = 500 * time.Millisecond
	// watchRest is how long a watch leaves an endpoint alone that has refused it.
	watchRest = time.Second
)

// An Activity is all that touched some accounts at one height. Nothing did at the heights between the last Activity and this.
type Activity struct {
	Height    format.Height
	Entries   []WatchedEntry // in the order of a history; often none
	Agreement Agreement      // that none is left out
}

// A WatchedEntry is an entry of the histories of some of the watched accounts.
type WatchedEntry struct {
	Entry
	Accounts []format.Address
}

// Watch yields what touches any of up to [format.MaxWatchedAccounts] accounts, from a height on and then as it is settled.
// It moves between endpoints as they fail, lie or lag, and repeats nothing. To resume later, or with other accounts, give
// the height after the last that it yielded. To begin now, give the height after that of [Client.Sync].
//
// A node reads the whole of each height for it, so for a few accounts' distant past [Client.History] is quicker.
// It ends with an error when ctx does, or when the tries run out between one height and the next.
func (c *Client) Watch(ctx context.Context, accounts []format.Address, from format.Height, o ReadOptions) iter.Seq2[*Activity, error] {
	return func(yield func(*Activity, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		w, err := c.newWatch(ctx, accounts, from, o)
		for err == nil {
			var activity *Activity
			if activity, err = w.next(ctx); err == nil && !yield(activity, nil) {
				return
			}
		}
		yield(nil, err)
	}
}

// A watch decides which streams to keep open, and what they have established.
type watch struct {
	*Client
	route    Route
	accounts map[format.Address]bool
	encoded  []byte
	bell     wait.Bell // rung by a feed that has news

	height  format.Height // the next to establish
	feeds   []*feed
	resting map[int]time.Time // until when, by endpoint
	// lag is for how long the slowest of the feeds has kept the others waiting, less a block interval for each height.
	lag time.Duration

	// These are of the height in hand.
	failures   int
	lastErr    error
	refusers   testimony
	objections objections
}

func (c *Client) newWatch(ctx context.Context, accounts []format.Address, from format.Height, o ReadOptions) (*watch, error) {
	w := &watch{Client: c, route: o.Route, accounts: map[format.Address]bool{}, bell: wait.NewBell(), height: from, resting: map[int]time.Time{}}
	for _, account := range accounts {
		if !w.accounts[account] {
			w.accounts[account], w.encoded = true, append(w.encoded, account[:]...)
		}
	}
	if from == 0 || len(w.accounts) == 0 || len(w.accounts) > format.MaxWatchedAccounts {
		return nil, fmt.Errorf("a watch needs a height, and from 1 to %d accounts", format.MaxWatchedAccounts)
	}
	return w, c.orient(ctx, ReadOptions{Route: o.Route})
}

// next establishes one height, or several that are empty.
func (w *watch) next(ctx context.Context) (*Activity, error) {
	var heardAt, certifiedAt time.Time
	interval := w.interval()
	w.failures, w.refusers, w.objections = 0, testimony{}, objections{router: w.router}
	due := time.NewTimer(interval + w.route.Retry.or(w.retry).timeout())
	defer due.Stop()
	for {
		now := time.Now()
		if err := w.collect(now); err != nil {
			return nil, err
		}
		if certifiedAt.IsZero() && w.Height() >= w.height {
			certifiedAt = now
		}
		if heardAt.IsZero() && (!certifiedAt.IsZero() || w.first((*feed).hasSpoken) != nil) {
			heardAt = now
			due.Reset(interval + watchPatience - w.lag)
		}
		entries := w.shown()
		digest := digestOfEntries(entries)
		w.staff(ctx, digest, now)
		if activity := w.verdict(entries, digest); activity != nil {
			w.lag = min(max(0, w.lag+now.Sub(heardAt)-interval), watchPatience)
			w.moveOn(activity)
			return activity, nil
		}
		if err := w.exhaustion(); err != nil {
			return nil, err
		}
		if len(w.feeds) == 0 {
			due.Reset(watchPatience)
		}
		select {
		case <-w.life.Done():
			return nil, ErrClosed
		case <-ctx.Done():
			return nil, errors.Join(ended(ctx), w.lastErr)
		case <-w.bell:
		case now := <-due.C:
			for _, f := range w.feeds {
				f.late = !f.hasSpoken()
				f.excused = f.excused || f.late && !certifiedAt.IsZero() && min(now.Sub(certifiedAt), now.Sub(f.opened)) >= defaultAfter
			}
			due.Reset(interval + watchPatience)
		}
	}
}

// first returns the first feed that passes a test, or nil.
func (w *watch) first(test func(*feed) bool) *feed {
	if i := slices.IndexFunc(w.feeds, test); i >= 0 {
		return w.feeds[i]
	}
	return nil
}

// weightOf returns the testimony of the feeds that pass a test.
func (w *watch) weightOf(test func(*feed) bool) *testimony {
	t := new(testimony)
	for _, f := range w.feeds {
		if test(f) {
			t.add(w.router, f.endpoint)
		}
	}
	return t
}

func (w *watch) hangUp(test func(*feed) bool) {
	w.feeds = slices.DeleteFunc(w.feeds, func(f *feed) bool {
		if !test(f) {
			return false
		}
		f.cancel()
		return true
	})
}

// collect takes what each feed has said of the height, and drops those that have failed.
func (w *watch) collect(now time.Time) (fatal error) {
	w.hangUp(func(f *feed) bool {
		err := f.advance(w.height)
		if err != nil && fatal == nil {
			fatal = w.fail(f.endpoint, err, now)
		}
		return err != nil
	})
	return fatal
}

// fail notes why a feed has ended, and returns an error if no other can do better.
func (w *watch) fail(endpoint int, err error, now time.Time) (fatal error) {
	w.lastErr, w.resting[endpoint] = callError(err), now.Add(watchRest)
	switch culprit := culpritOf(w.lastErr); {
	case errors.Is(err, ErrUpgradeNeeded):
		return err
	case hasCode(w.lastErr, apiv1.ErrorCode_ERROR_CODE_HEIGHT_NOT_REACHED):
		return nil
	case connect.CodeOf(err) == connect.CodeUnimplemented: // It is of an earlier release, and good for all else.
	case culprit == theEndpoint:
		w.router.failed(endpoint, errors.Is(err, ErrUnverifiable), now)
	case culprit == theRequest:
		refusal, _ := errors.AsType[*Error](w.lastErr)
		w.lastErr = fmt.Errorf("one node says, and too few confirm: %s", refusal.Error())
		if w.refusers.add(w.router, endpoint); w.objections.add(endpoint, refusal) || w.refusers.unanimous(w.router) {
			return w.objections.verdict()
		}
	}
	w.failures++
	return nil
}

// exhaustion returns an error once the tries have run out, unless the feeds that are open could yet be enough.
func (w *watch) exhaustion() error {
	enough := len(w.feeds) > 0 && !w.isOwedAThird() || w.weightOf(func(*feed) bool { return true }).convincing(w.router)
	if enough || w.failures < w.route.Retry.or(w.retry).Tries+len(w.links()) {
		return nil
	}
	return fmt.Errorf("%w after %d attempts: %w", ErrGaveUp, w.failures, w.lastErr)
}

// shown returns all the entries that any feed has shown of the height.
func (w *watch) shown() (entries []WatchedEntry) {
	for _, f := range w.feeds {
		if f.hasSpoken() && f.word.height == w.height {
			entries = append(entries, f.word.entries...)
		}
	}
	slices.SortStableFunc(entries, func(a, b WatchedEntry) int { return a.Before().Compare(b.Before()) })
	return slices.CompactFunc(entries, func(a, b WatchedEntry) bool { return a.Before() == b.Before() })
}

func digestOfEntries(entries []WatchedEntry) []byte {
	ids := make([]format.ID, len(entries))
	for i, e := range entries {
		ids[i] = e.ID
	}
	return format.ActivityDigest(ids)
}

// backs reports whether a feed knows of no entry of the height beyond those of a digest, which has all that were shown.
func (w *watch) backs(f *feed, digest []byte) bool {
	switch {
	case !f.hasSpoken():
		return false
	case f.full:
		return true
	case f.word.height > w.height:
		return digest == nil
	}
	return bytes.Equal(f.word.digest, digest)
}

// staff opens feeds until those that are not late would be enough.
func (w *watch) staff(ctx context.Context, digest []byte, now time.Time) {
	free := func(endpoint int) bool {
		return !now.Before(w.resting[endpoint]) && w.first(func(f *feed) bool { return f.endpoint == endpoint }) == nil
	}
	if len(w.feeds) == 0 {
		if endpoint := w.router.first(reads, w.route.Entry, false, now); endpoint != none && free(endpoint) {
			w.feeds = append(w.feeds, w.dial(ctx, endpoint, true))
		}
	}
	for !w.weightOf(func(f *feed) bool { return !f.late }).convincing(w.router) {
		endpoint := w.router.next(reads, now, free)
		if endpoint == none {
			break
		}
		w.feeds = append(w.feeds, w.dial(ctx, endpoint, len(w.feeds) == 0))
	}
	if w.first(func(f *feed) bool { return f.full && !f.hasSpoken() && !f.late }) != nil {
		return // Its entries may end all doubt.
	}
	// A witness is asked for its entries if nobody else gives any, or if its digest is of others.
	sourced := w.first(func(f *feed) bool { return f.full && f.hasSpoken() }) != nil
	if f := w.first(func(f *feed) bool { return !f.full && f.hasSpoken() && (!sourced || !w.backs(f, digest)) }); f != nil {
		f.cancel()
		promoted := w.dial(ctx, f.endpoint, true)
		promoted.differed = sourced
		w.feeds[slices.Index(w.feeds, f)] = promoted
	}
}

// verdict returns the activity of the height, once that is established.
func (w *watch) verdict(entries []WatchedEntry, digest []byte) *Activity {
	backs := func(f *feed) bool { return w.backs(f, digest) }
	if w.first(func(f *feed) bool { return f.full && f.hasSpoken() }) == nil { // Only a certificate shows that there is such a height.
		return nil
	}
	backing := w.weightOf(backs)
	h := w.hearingOf(backing, backing)
	h.opposed = w.first(func(f *feed) bool { return !backs(f) && !f.excused }) != nil
	if h.basis() == unconfirmed {
		return nil
	}
	activity := &Activity{Height: math.MaxUint64, Entries: entries, Agreement: h.basis().agreement()}
	for _, f := range w.feeds {
		if backs(f) {
			activity.Height = min(activity.Height, max(f.word.emptyThrough(), w.height))
		}
	}
	if len(entries) > 0 {
		activity.Height = w.height
	}
	return activity
}

// moveOn goes past an activity, and closes the feeds that have turned out to be spare.
func (w *watch) moveOn(activity *Activity) {
	sources := 0
	w.hangUp(func(f *feed) bool {
		if !f.hasSpoken() {
			if f.late {
				w.router.missed(f.endpoint, reads)
				w.lag = 0
			}
			return activity.Agreement == OfAThird
		}
		if f.full && !f.differed {
			sources++
			return sources > 1
		}
		return false
	})
	w.height = activity.Height + 1
}
