package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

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

	tries int
	// serial numbers the current attempt, or the wait before the next, so that
	// news of earlier ones can be told apart.
	serial   int
	endpoint int      // of the latest attempt
	session  *session // that carries the current attempt; nil once that has failed
	admitted bool     // the current attempt
	lastErr  error

	// watching lists the sessions that may yet bring the receipt.
	watching []*session
	first    [1]*session // backs watching, since most flights need one attempt
	// unordered is who says that the expiry passed with the ID never ordered.
	unordered testimony
	probed    int // the serial during which the others were last asked
}

// probeSerial marks a sending that is no attempt. See turn.probe.
const probeSerial = -1

var errFewWitnesses = errors.New("every endpoint says that the transaction expired unordered, " +
	"but they hold too little power to make it safe to sign anew")

// launch signs a flight if need be, and makes its first attempt.
func (c *Client) launch(f *flight) {
	if f.Bytes != nil {
		f.id = identify(f.Bytes)
	} else {
		tx, err := f.sign()
		if err != nil {
			f.Done(nil, err)
			return
		}
		f.id, f.Bytes = tx.ID, tx.Bytes
	}
	f.watching = f.first[:0]
	t := c.begin(f.id)
	defer t.end()
	t.shard.add(f)
	t.attempt(f)
}

func (f *flight) sign() (*format.Tx, error) {
	if f.Sign == nil {
		return nil, errors.New("the submission has neither Bytes nor Sign")
	}
	return f.Sign()
}

func (f *flight) unwatch(s *session) {
	f.watching = slices.DeleteFunc(f.watching, func(other *session) bool { return other == s })
}

// identify returns a transaction's ID. Bytes that are no transaction get a
// stand-in, which has expired and which no receipt names.
func identify(encoded []byte) format.ID {
	if tx, err := format.ParseTx(encoded); err == nil {
		return tx.ID
	}
	id := format.ID(format.Sum(encoded))
	clear(id[:8])
	return id
}

// attempt sends the flight through the next endpoint, or waits if there is none.
func (t *turn) attempt(f *flight) {
	f.serial++
	f.session, f.admitted = nil, false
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
	t.shard.alarms.set(t.now.Add(f.Route.Retry.After), alarm{f, f.serial})
	if f.tries >= f.Route.Retry.Tries {
		return
	}
	endpoint := t.roster.choose(f.Route.Entry, f.endpoint, &f.unordered, t.now)
	if endpoint == none {
		return
	}
	f.tries++
	f.endpoint = endpoint
	if f.session = t.send(endpoint, sending{f, f.serial}, f.Bytes); f.session == nil {
		t.fail(f, errQueueFull)
		return
	}
	f.watching = append(f.watching, f.session)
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
	t.roster.disappoint(f.endpoint, t.now)
	if f.Setback != nil {
		f.Setback(Setback{Endpoint: f.endpoint, Err: err})
	}
}

// fail ends the current attempt by the endpoint's fault, and makes the next.
func (t *turn) fail(f *flight, err error) {
	t.roster.avoid(f.endpoint, t.now)
	t.setBack(f, err)
	t.attempt(f)
}

// timeOut handles the flight's alarm.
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
	f.unordered.add(&t.roster, endpoint)
	switch {
	case t.Height() < f.id.Expiry():
		// The endpoint lies, or a new signing would be as stale as this one.
		t.suspectStale()
	case f.unordered.convincing(&t.roster):
		t.supersede(f, Setback{Endpoint: endpoint, Err: ErrLapsed})
	case f.unordered.unanimous(&t.roster):
		f.lastErr = errFewWitnesses
		t.giveUp(f)
	case f.probed != f.serial:
		f.probed = f.serial
		t.probe(f)
	}
}

// probe asks every other endpoint about an expired flight, by sending it. A
// third of a hundred validators is more than a policy's tries could reach. The
// bytes can no longer be ordered, so each reply is a receipt or a testimony.
func (t *turn) probe(f *flight) {
	for _, endpoint := range t.roster.everyone {
		if f.unordered.includes(endpoint) || t.roster.avoided(endpoint, t.now) {
			continue
		}
		if s := t.send(endpoint, sending{f, probeSerial}, f.Bytes); s != nil {
			f.watching = append(f.watching, s)
		}
	}
}

// settle handles the flight's verified receipt.
func (t *turn) settle(f *flight, endpoint int, receipt *Receipt) {
	if status := receipt.Outcome.Status; status == format.Refused || status == format.Expired {
		t.supersede(f, Setback{Endpoint: endpoint, Receipt: receipt})
		return
	}
	t.finish(f, receipt, nil)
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
