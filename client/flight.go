package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater.example/megablock/format"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// A flight is one signing of a submission, from its first attempt to its
// receipt. Signing anew makes a new flight, which inherits the tries used.
//
// The lock of the ID's shard guards everything but the ID.
type flight struct {
	Submission
	ctx  context.Context
	id   format.ID
	twin *flight // the next flight with the same ID
	over bool

	footprint  footprint
	launched   time.Time
	launchedAt format.Height // the client's height then

	tries int
	// serial numbers the current attempt, or the wait before the next, so that
	// news of earlier ones can be told apart.
	serial   int
	endpoint int      // of the latest attempt
	session  *session // that carries the current attempt; nil once that has failed
	admitted bool     // the current attempt
	lastErr  error

	// The current attempt was sent at this time and height. The time is zero while
	// the flight waits for an endpoint.
	sent      time.Time
	sentAt    format.Height
	overtaken time.Time // when that was first seen, or zero
	blamed    bool      // its endpoint has been charged with a miss
	// suspect took the attempt before, and is charged if the current one does better.
	suspect int

	// watching lists the sessions that may yet bring the receipt.
	watching []*session
	first    [1]*session // backs watching, since most flights need one attempt
	// unordered is who says that the expiry passed with the ID never ordered.
	unordered testimony
	canvassed int // the serial during which the others were last asked
}

// canvassSerial marks a sending that is no attempt. See turn.canvass.
const canvassSerial = -1

var errFewWitnesses = errors.New("every endpoint says that the transaction expired unordered, " +
	"but they hold too little power to make it safe to sign anew")

// launch signs a flight if need be, and makes its first attempt.
func (c *Client) launch(f *flight) {
	tx, err := f.transaction()
	switch {
	case err == nil:
		f.id = tx.ID
		f.Bytes = tx.Bytes
		f.footprint = c.footprint(tx)
	case f.Bytes != nil:
		f.id = standIn(f.Bytes)
	default:
		f.Done(nil, err)
		return
	}
	f.watching = f.first[:0]
	f.suspect = none
	t := c.begin(f.id)
	defer t.end()
	f.launched = t.now
	f.launchedAt = t.Height()
	t.hedger.begin(submitting, t.now)
	t.shard.add(f)
	t.attempt(f)
}

func (c *Client) footprint(tx *format.Tx) footprint {
	parts := make([]format.Part, 0, 8)
	for _, leg := range tx.Legs {
		part, _ := c.genesis.Part(leg.App) // an unknown one is refused anyway
		parts = append(parts, part)
	}
	return footprintOf(parts...)
}

func (f *flight) transaction() (*format.Tx, error) {
	switch {
	case f.Bytes != nil:
		return format.ParseTx(f.Bytes)
	case f.Sign == nil:
		return nil, errors.New("the submission has neither Bytes nor Sign")
	}
	return f.Sign()
}

func (f *flight) unwatch(s *session) {
	f.watching = slices.DeleteFunc(f.watching, func(other *session) bool { return other == s })
}

// standIn returns an ID for bytes that are no transaction. It has expired, and no
// receipt names it.
func standIn(encoded []byte) format.ID {
	id := format.ID(format.Sum(encoded))
	clear(id[:8])
	return id
}

// attempt sends the flight through the next endpoint, or waits if there is none.
func (t *turn) attempt(f *flight) {
	f.serial++
	f.session = nil
	f.sent = time.Time{}
	switch {
	case t.life.Err() != nil:
		t.finish(f, nil, ErrClosed)
		return
	case f.ctx.Err() != nil:
		t.finish(f, nil, context.Cause(f.ctx))
		return
	case f.tries >= f.Route.Retry.Tries && !t.hopeful(f):
		t.giveUp(f)
		return
	}
	if f.tries >= f.Route.Retry.Tries {
		t.remind(f, f.Route.Retry.timeout())
		return
	}
	if endpoint := t.roster.choose(f.choice(), t.now); endpoint != none {
		t.dispatch(f, endpoint)
		return
	}
	t.remind(f, f.Route.Retry.rest(t.now.Sub(f.launched)))
}

func (f *flight) choice() choice {
	c := choice{duty: submitting, route: f.Route, previous: f.endpoint, tries: f.tries}
	if f.endpoint != none {
		c.spent = f.spent
	}
	return c
}

// spent reports whether an endpoint has nothing new to say. A fixed timetable goes back
// to one that holds the flight, since it may run out of others.
func (f *flight) spent(endpoint int) bool {
	holds := func(s *session) bool { return s.link.index == endpoint }
	return f.unordered.includes(endpoint) || !f.Route.Retry.fixed() && slices.ContainsFunc(f.watching, holds)
}

// dispatch makes an attempt.
func (t *turn) dispatch(f *flight, endpoint int) {
	f.suspect = none
	if f.lastErr != nil && !f.blamed {
		f.suspect = f.endpoint
	}
	f.tries++
	f.endpoint = endpoint
	f.sent = t.now
	f.sentAt = t.Height()
	f.overtaken = time.Time{}
	f.admitted = false
	f.blamed = false
	f.session = t.carry(f, endpoint, f.serial)
	switch {
	case f.session == nil:
		t.fail(f, errQueueFull)
	case f.Route.Retry.fixed():
		t.remind(f, f.Route.Retry.After)
	default:
		t.remind(f, admitWithin)
	}
}

// carry queues the flight's bytes for an endpoint, and returns nil if there is no room.
func (t *turn) carry(f *flight, endpoint, serial int) *session {
	s := t.send(endpoint, sending{f, serial}, f.Bytes)
	if s == nil {
		return nil
	}
	f.watching = append(f.watching, s)
	if f.Attempt != nil {
		f.Attempt(endpoint)
	}
	return s
}

// remind has the flight reviewed after a while, unless it has moved on by then.
func (t *turn) remind(f *flight, after time.Duration) {
	t.shard.alarms.set(t.now.Add(after), alarm{f, f.serial})
}

// hopeful reports whether a receipt may still arrive without another attempt.
// A transaction ordered just before its expiry may settle later, but one that
// has waited a whole window more is left for the caller to look up.
func (t *turn) hopeful(f *flight) bool {
	return len(f.watching) > 0 && t.Height() <= f.id.Expiry()+t.genesis.Window
}

func (t *turn) giveUp(f *flight) {
	t.finish(f, nil, fmt.Errorf("%w after %d attempts: %w", ErrGaveUp, f.tries, f.lastErr))
}

// setBack ends the current attempt.
func (t *turn) setBack(f *flight, err error) {
	f.session, f.lastErr = nil, err
	if f.Route.Retry.fixed() {
		t.charge(f)
	}
	if f.Setback != nil {
		f.Setback(Setback{Endpoint: f.endpoint, Err: err})
	}
}

// charge counts the current attempt against its endpoint, once.
func (t *turn) charge(f *flight) {
	if !f.blamed {
		f.blamed = true
		t.roster.missed(f.endpoint, submitting)
	}
}

// fail ends the current attempt by the endpoint's fault, and makes the next.
func (t *turn) fail(f *flight, err error) {
	t.roster.failed(f.endpoint, errors.Is(err, ErrUnverifiable), t.now)
	t.charge(f)
	t.setBack(f, err)
	t.attempt(f)
}

// review handles the flight's alarm.
func (t *turn) review(f *flight) {
	if f.Route.Retry.fixed() || f.sent.IsZero() {
		t.timeOut(f)
		return
	}
	if f.ctx.Err() != nil {
		t.finish(f, nil, context.Cause(f.ctx))
		return
	}
	p := t.prospect(f)
	why := p.judge()
	switch why {
	case timedOut:
		t.timeOut(f)
		return
	case unheard:
		t.roster.unheard(f.endpoint, f.sent, t.now)
		t.charge(f)
	case overtaken:
		t.charge(f)
	case onTime, dropped, slow:
	}
	if why != onTime && t.hedge(f, why) {
		return
	}
	t.remind(f, reviewAfter(p.age))
}

func (t *turn) prospect(f *flight) prospect {
	p := prospect{
		age: t.now.Sub(f.sent), trip: t.roster.trip(f.endpoint), tries: f.tries,
		admitted: f.admitted, dropped: !slices.Contains(f.watching, f.session),
		heights: t.Height() - f.sentAt, blockInterval: t.genesis.BlockInterval.Duration,
	}
	if !f.overtaken.IsZero() {
		p.overtakenFor = t.now.Sub(f.overtaken)
	} else if t.hedger.overtaken(f.footprint, f.sent) {
		f.overtaken = t.now
	}
	return p
}

// hedge sends the same bytes through one more endpoint, if there is one and the budget
// allows. The receipt may still come from any that has them.
func (t *turn) hedge(f *flight, why verdict) bool {
	if f.tries >= f.Route.Retry.Tries || !t.hedger.allow(submitting, why, f.tries, t.now) {
		return false
	}
	endpoint := t.roster.another(f.choice(), t.now)
	if endpoint == none {
		return false
	}
	switch {
	case f.session == nil: // its refusal has been told
	case f.admitted:
		t.setBack(f, ErrLate)
	default:
		t.setBack(f, ErrSilent)
	}
	f.serial++
	t.dispatch(f, endpoint)
	return true
}

// timeOut gives up the current attempt, or ends the wait for an endpoint.
func (t *turn) timeOut(f *flight) {
	switch {
	case f.session == nil:
		t.attempt(f)
	case f.admitted:
		t.setBack(f, ErrLate)
		t.attempt(f)
	default:
		t.fail(f, ErrSilent)
	}
}

// disconnect handles the end of a session that the flight was sent on.
func (t *turn) disconnect(f *flight, s *session, err error) {
	f.unwatch(s)
	if f.session == s {
		t.fail(f, err)
	}
}

// refuse handles a session's refusal of one sending.
func (t *turn) refuse(sent sending, s *session, refusal *Error) {
	f := sent.flight
	if i := slices.Index(f.watching, s); i >= 0 {
		f.watching = slices.Delete(f.watching, i, i+1)
	}
	if sent.serial != f.serial {
		return
	}
	switch blame, err := t.weigh(f, refusal); blame {
	case blameEndpoint:
		t.fail(f, err)
	case blameRequest:
		t.setBack(f, refusal)
		t.finish(f, nil, refusal)
	case blameData, blameLoad:
		t.setBack(f, refusal)
		if refusal.Code == apiv1.ErrorCode_ERROR_CODE_OVERLOADED {
			t.charge(f) // other refusals may be the same everywhere
		}
		if f.tries >= f.Route.Retry.Tries && len(f.watching) == 0 {
			t.giveUp(f)
		}
	}
}

// weigh checks a refusal against what the client can find out for itself. A false
// one does not stay an [*Error], on whose word a caller might sign anew.
func (t *turn) weigh(f *flight, refusal *Error) (blame, error) {
	if refusal.Code == apiv1.ErrorCode_ERROR_CODE_EXPIRY_TOO_FAR && f.id.Expiry() <= t.Height()+t.genesis.Window {
		return blameEndpoint, refusal // it is behind
	}
	blame := blameFor(refusal)
	if blame == blameRequest && t.admissible(f.Bytes) {
		return blameEndpoint, unverifiable("a sound transaction was refused as %s", refusal.Error())
	}
	return blame, refusal
}

// lapse records a session's word that the flight expired unordered, and signs
// anew once enough power agrees.
func (t *turn) lapse(f *flight, s *session) {
	endpoint := s.link.index
	f.unwatch(s)
	f.unordered.add(t.roster, endpoint)
	switch {
	case t.Height() < f.id.Expiry():
		// The endpoint lies, or a new signing would be as stale as this one.
	case f.unordered.convincing(t.roster):
		t.supersede(f, Setback{Endpoint: endpoint, Err: ErrLapsed})
	case f.unordered.unanimous(t.roster):
		f.lastErr = errFewWitnesses
		t.giveUp(f)
	case f.canvassed != f.serial:
		f.canvassed = f.serial
		t.canvass(f)
	}
}

// canvass asks every other endpoint about an expired flight, by sending it. A
// third of a hundred validators is more than a policy's tries could reach. The
// bytes can no longer be ordered, so each reply is a receipt or a testimony.
func (t *turn) canvass(f *flight) {
	for _, endpoint := range t.roster.unavoided(t.now) {
		if !f.unordered.includes(endpoint) {
			t.carry(f, endpoint, canvassSerial)
		}
	}
}

// settle handles the flight's verified receipt.
func (t *turn) settle(f *flight, endpoint int, receipt *Receipt) {
	if status := receipt.Outcome.Status; status == format.Refused || status == format.Expired {
		t.supersede(f, Setback{Endpoint: endpoint, Receipt: receipt})
		return
	}
	t.learn(f, endpoint, receipt)
	t.finish(f, receipt, nil)
}

// learn draws the lessons of a flight that ran, and whose receipt an endpoint brought.
func (t *turn) learn(f *flight, endpoint int, receipt *Receipt) {
	// Bytes that had been sent before settle early, and overtake nobody.
	if receipt.Ordered > f.launchedAt && f.twin == nil {
		t.hedger.settle(f.footprint, f.launched)
	}
	switch {
	case endpoint != f.endpoint || f.blamed:
	case f.lastErr == nil:
		t.roster.served(endpoint, submitting)
	case f.suspect != none:
		t.roster.missed(f.suspect, submitting)
	}
}

// supersede ends a flight that can never run, and launches a new signing in its
// place if the submission allows.
func (t *turn) supersede(f *flight, why Setback) {
	if f.Sign == nil || f.tries >= f.Route.Retry.Tries {
		t.finish(f, why.Receipt, why.Err)
		return
	}
	if f.Setback != nil {
		f.Setback(why)
	}
	next := &flight{Submission: f.Submission, ctx: f.ctx, tries: f.tries, endpoint: f.endpoint}
	next.Bytes = nil
	t.shard.remove(f)
	t.successors = append(t.successors, next)
}

func (t *turn) finish(f *flight, receipt *Receipt, err error) {
	t.endings = append(t.endings, ending{f.Done, receipt, err})
	t.shard.remove(f)
}
