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

	footprint
	launched   time.Time
	launchedAt format.Height // the client's height then

	tries int
	// serial numbers the current attempt, or the wait before the next, so that
	// news of earlier ones can be told apart.
	serial  int
	try     // the latest attempt
	lastErr error

	// watching lists the sessions that may yet bring the receipt.
	watching []*session
	first    [1]*session // backs watching, since most flights need one attempt
	// unordered is who says that the expiry passed with the ID never ordered.
	unordered testimony
	canvassed int // the serial during which the others were last asked
	// hopeless is who says that the sender cannot pay, or that an application is unknown, and hopelessTimes how often.
	hopeless      testimony
	hopelessTimes int
}

// A try is one attempt of a flight.
type try struct {
	endpoint int
	session  *session // that carries it; nil once it has failed
	// It was sent at this time and height. The time is zero while the flight waits
	// for an endpoint.
	sent      time.Time
	sentAt    format.Height
	overtaken time.Time // when that was first seen, or zero
	admitted  bool
	sampled   bool // it has been nominated for a survey
	charged   bool // its endpoint has been charged with a miss
	// admittedAfter is its age when the admission came.
	admittedAfter time.Duration
	// suspect let the attempt before down, perhaps as any node would have. It is charged
	// if this one does better.
	suspect int
}

// canvassSerial marks a sending that is no attempt. See guard.canvass.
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
		if !f.hasTurn && tx.Sections().Reference != 0 {
			c.launchInTurn(f, c.join(tx.Reference()))
			return
		}
	case f.Bytes != nil:
		f.id = standIn(f.Bytes)
	case f.tries == 0:
		f.Done(nil, withOutlook(NotSent, err))
		return
	default:
		f.Done(nil, withOutlook(MaySettle, err)) // The signer's error says nothing of the earlier signings.
		return
	}
	c.takeOff(f)
}

func (c *Client) takeOff(f *flight) {
	f.watching = f.first[:0]
	g := c.begin(f.id)
	defer g.end()
	f.launched = g.now
	f.launchedAt = g.Height()
	g.hedger.begin(f.kind(), g.now)
	g.backoff.begin(f.footprint, g.now)
	g.shard.add(f)
	g.attempt(f)
}

func (c *Client) footprint(tx *format.Tx) footprint {
	parts := make([]format.Part, 0, 8)
	for _, leg := range tx.Legs {
		part, _ := c.Network().Part(leg.App) // an unknown one is refused anyway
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
func (g *guard) attempt(f *flight) {
	f.serial++
	f.session = nil
	f.sent = time.Time{}
	if g.abandoned(f) {
		return
	}
	if f.tries >= f.Route.Retry.Tries {
		g.waitOn(f)
		return
	}
	var endpoint int
	if f.tries == 0 {
		endpoint = g.router.first(f.kind(), f.Route.Entry, g.hedger.isSlow(f.footprint, g.interval(), g.now), g.now)
	} else {
		other := func(e int) bool { return e != f.endpoint }
		endpoint = g.router.next(f.kind(), g.now, g.router.sparing(f.tries, f.unheard), g.router.sparing(f.tries, other), f.unheard, f.fresh, other, anyone)
	}
	if endpoint == none {
		g.remind(f, f.Route.Retry.rest(g.now.Sub(f.launched)))
		return
	}
	g.dispatch(f, endpoint)
}

// fresh reports whether an endpoint may have something new to say.
func (f *flight) fresh(endpoint int) bool {
	holds := func(s *session) bool { return s.link.index == endpoint }
	return endpoint != f.endpoint && !f.unordered.includes(endpoint) && !slices.ContainsFunc(f.watching, holds)
}

// unheard is fresh, but for those that have called the flight hopeless.
func (f *flight) unheard(endpoint int) bool {
	return f.fresh(endpoint) && !f.hopeless.includes(endpoint)
}

// dispatch makes an attempt.
func (g *guard) dispatch(f *flight, endpoint int) {
	suspect := none
	if f.lastErr != nil && !f.charged {
		suspect = f.endpoint
	}
	f.tries++
	f.try = try{endpoint: endpoint, sent: g.now, sentAt: g.Height(), suspect: suspect}
	f.session = g.carry(f, endpoint, f.serial)
	switch {
	case f.session == nil && g.links()[endpoint].trails(g.now):
		// It works as fast as it can. To avoid it until a probe has answered would leave it idle.
		g.charge(f)
		f.tries, f.sent = f.tries-1, time.Time{}
		g.remind(f, f.Route.Retry.rest(g.now.Sub(f.launched)))
	case f.session == nil:
		g.fail(f, errQueueFull)
	case f.Route.Retry.fixed():
		g.remind(f, f.Route.Retry.After)
	default:
		g.remind(f, spread)
	}
}

// carry queues the flight's bytes for an endpoint, and returns nil if there is no room.
func (g *guard) carry(f *flight, endpoint, serial int) *session {
	s := g.send(endpoint, sending{f, serial}, f.Bytes)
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
func (g *guard) remind(f *flight, after time.Duration) {
	g.shard.alarms.set(g.now.Add(after), alarm{f, f.serial})
}

// abandoned ends a flight whose client or context has, and reports whether it did.
func (g *guard) abandoned(f *flight) bool {
	switch {
	case g.life.Err() != nil:
		g.finish(f, nil, ErrClosed)
	case f.ctx.Err() != nil:
		g.finish(f, nil, ended(f.ctx))
	}
	return f.over
}

// waitOn keeps a flight that has no tries left, for as long as a receipt may come.
// A transaction ordered just before its expiry may settle later, but one that
// has waited a whole window more is left for the caller to look up.
func (g *guard) waitOn(f *flight) {
	if len(f.watching) == 0 || g.Height() > f.id.Expiry()+g.genesis.Window {
		g.giveUp(f)
		return
	}
	g.remind(f, f.Route.Retry.timeout())
}

func (g *guard) giveUp(f *flight) {
	g.finish(f, nil, fmt.Errorf("%w after %d attempts: %w", ErrGaveUp, f.tries, f.lastErr))
}

// setBack ends the current attempt.
func (g *guard) setBack(f *flight, err error) {
	f.session, f.lastErr = nil, err
	// What all honest nodes refuse is no fault of this one. Or the client would turn to one that ignores the shares.
	refusal, refused := errors.AsType[*Error](err)
	shared := refused && refusal.Backlog && g.crowds.has(f.footprint, g.now)
	if f.Route.Retry.fixed() && !shared {
		g.charge(f)
	}
	if f.Setback != nil {
		f.Setback(Setback{Endpoint: f.endpoint, Err: err})
	}
}

// charge counts the current attempt against its endpoint, once.
func (g *guard) charge(f *flight) {
	if !f.charged {
		f.charged = true
		g.router.missed(f.endpoint, f.kind())
	}
}

// fail ends the current attempt by the endpoint's fault, and makes the next.
func (g *guard) fail(f *flight, err error) {
	g.router.failed(f.endpoint, errors.Is(err, ErrUnverifiable), g.now)
	g.charge(f)
	g.setBack(f, err)
	if refusal, ok := errors.AsType[*Error](err); ok && refusal.Code == apiv1.ErrorCode_ERROR_CODE_CATCHING_UP {
		g.router.catchesUp(f.endpoint, g.now)
		// Catching up takes seconds, and refusing takes no time. So the later tries are spread out.
		if f.tries >= maxHedgedTries && f.tries < f.Route.Retry.Tries {
			f.serial++
			f.sent = time.Time{}
			g.remind(f, pauseAfter(f.tries-maxHedgedTries+1))
			return
		}
	}
	g.attempt(f)
}

// review handles the flight's alarm.
func (g *guard) review(f *flight) {
	if f.Route.Retry.fixed() || f.sent.IsZero() {
		g.timeOut(f)
		return
	}
	if g.abandoned(f) {
		return
	}
	p := g.prospect(f)
	why := p.judge()
	switch why {
	case timedOut:
		g.timeOut(f)
		return
	case turnedAway:
		g.sendAgain(f, p.age)
		return
	case late:
		if !f.charged {
			g.charge(f)
			g.router.wasLate(f.endpoint, g.now)
		}
	case onTime, dropped, stranded, slow:
	}
	if p.admitted && !p.dropped && !f.sampled && g.isSample(f, p) {
		f.sampled = true
		g.router.nominate(f.endpoint, f.id, p.crowded)
	}
	if why != onTime && g.hedge(f, why) {
		return
	}
	g.remind(f, p.nextReview())
}

// isSample reports whether all should have an admitted attempt by now. In a crowd the admission itself may
// have been late. And a network that has lately refused others is overloaded beyond doubt.
func (g *guard) isSample(f *flight, p prospect) bool {
	if p.crowded && (p.age-f.admittedAfter < spread-slack || g.crowds.has(f.footprint, g.now.Add(-recordMemory))) {
		return false
	}
	return p.age >= spread+p.trip
}

func (g *guard) prospect(f *flight) prospect {
	m := g.router.view(f.endpoint)
	p := prospect{
		age: g.now.Sub(f.sent), trip: m.trip(), tries: f.tries, lost: m.lostAt.After(f.sent), failing: m.record.failingAt.After(f.sent),
		admitted: f.admitted, sampled: f.sampled, dropped: !slices.Contains(f.watching, f.session),
		heights: g.Height() - f.sentAt, blockInterval: g.interval(),
	}
	p.flowing = p.age >= defaultAfter && g.hedger.isFlowing(g.now)
	trails := f.session != nil && f.session.flow.trails(g.now)
	p.crowded = (trails && !m.withheldAt.After(f.sent) || g.crowds.has(f.footprint, g.now)) && g.hedger.isSlow(f.footprint, p.blockInterval, g.now)
	p.failing = p.failing && (!p.crowded || !trails)
	// Other refusals are about one node, and the next may have room at once.
	if refusal, ok := errors.AsType[*Error](f.lastErr); ok && f.session == nil && refusal.Backlog {
		p.backlog, p.retryAfter = true, refusal.RetryAfter
	}
	if !f.overtaken.IsZero() {
		p.overtakenFor = g.now.Sub(f.overtaken)
	} else if g.hedger.overtaken(f.footprint, f.sent) {
		f.overtaken = g.now
	}
	return p
}

// hedge sends the same bytes through one more endpoint, if there is one, and a hedge
// to spare. The receipt may still come from any that has them.
func (g *guard) hedge(f *flight, why verdict) bool {
	if f.tries >= f.Route.Retry.Tries || !g.hedger.allow(f.kind(), why, f.tries, g.now) {
		return false
	}
	endpoint := g.router.next(f.kind(), g.now, g.router.sparing(f.tries, f.unheard), g.router.sparing(f.tries, f.fresh))
	if endpoint == none {
		return false
	}
	switch {
	case f.session == nil: // its refusal has been told
	case f.admitted:
		g.setBack(f, ErrLate)
	default:
		g.setBack(f, ErrSilent)
	}
	f.serial++
	g.dispatch(f, endpoint)
	return true
}

// sendAgain sends a flight again that was turned away so long ago, unless too many are.
func (g *guard) sendAgain(f *flight, age time.Duration) {
	switch waited := g.now.Sub(f.launched); {
	case f.tries >= f.Route.Retry.Tries || waited/defaultAfter >= time.Duration(f.Route.Retry.Tries):
		g.waitOn(f)
	case g.backoff.allow(f.footprint, waited, g.now):
		g.attempt(f)
	default:
		g.remind(f, min(age, defaultAfter)) // seldom, since a flood may leave millions
	}
}

// timeOut gives up the current attempt, or ends the wait for an endpoint.
func (g *guard) timeOut(f *flight) {
	switch {
	case f.session == nil:
		g.attempt(f)
	case f.admitted:
		g.setBack(f, ErrLate)
		g.attempt(f)
	default:
		g.fail(f, ErrSilent)
	}
}

// disconnect handles the end of a session that the flight was sent on.
func (g *guard) disconnect(f *flight, s *session, err error) {
	f.unwatch(s)
	if f.session == s {
		g.fail(f, err)
	}
}

// refuse handles a session's refusal of one sending.
func (g *guard) refuse(sent sending, s *session, refusal *Error) {
	f := sent.flight
	if i := slices.Index(f.watching, s); i >= 0 {
		f.watching = slices.Delete(f.watching, i, i+1)
	}
	if sent.serial != f.serial {
		return
	}
	switch culprit, err := g.weigh(f, refusal); culprit {
	case theEndpoint:
		g.fail(f, err)
	case theRequest:
		g.setBack(f, refusal)
		g.finish(f, nil, withOutlook(NeverSettles, refusal))
	case theData, theLoad:
		g.setBack(f, refusal)
		if refusal.Backlog {
			g.backoff.refuse(f.footprint, g.now)
			g.crowds.refuse(g.router, f.footprint, s.link.index, g.now)
		} else if refusal.Code == apiv1.ErrorCode_ERROR_CODE_OVERLOADED {
			g.charge(f) // other refusals may be the same everywhere
		}
		unknown := refusal.Code == apiv1.ErrorCode_ERROR_CODE_UNKNOWN_APPLICATION
		if unknown { // A caller would take the [*Error] for final.
			f.lastErr = errors.New(refusal.Error())
		}
		hopeless := (unknown || refusal.Code == apiv1.ErrorCode_ERROR_CODE_UNFUNDED) && g.hearHopeless(f)
		if (hopeless || f.tries >= f.Route.Retry.Tries) && len(f.watching) == 0 && !f.over {
			g.giveUp(f)
		}
	}
}

// hopelessTries is enough for a quota that refills, and lets a sender without credit hear of it in a few seconds.
const hopelessTries = 5

// hearHopeless counts such a refusal of the current attempt, and reports whether there have been enough, and not only from liars.
// At the pace of retries, a third of a large network would take minutes. So after the first few it asks the next at once, which uses up no try.
func (g *guard) hearHopeless(f *flight) bool {
	f.hopelessTimes++
	f.hopeless.add(g.router, f.endpoint)
	switch {
	case f.hopelessTimes < hopelessTries:
		return false
	case f.hopeless.convincing(g.router) || f.hopeless.unanimous(g.router):
		return true
	}
	if endpoint := g.router.next(f.kind(), g.now, f.unheard); endpoint != none {
		f.serial++
		f.tries--
		g.dispatch(f, endpoint)
	}
	return false
}

// weigh checks a refusal against what the client can find out for itself. A false
// one does not stay an [*Error], on whose word a caller might sign anew.
func (g *guard) weigh(f *flight, refusal *Error) (culprit, error) {
	if refusal.Code == apiv1.ErrorCode_ERROR_CODE_EXPIRY_TOO_FAR && f.id.Expiry() <= g.Height()+g.genesis.Window {
		return theEndpoint, refusal // it is behind
	}
	if culprit := culpritOf(refusal); culprit != theRequest {
		return culprit, refusal
	}
	switch validity := g.validity(f.Bytes); {
	case validity == invalid:
		return theRequest, refusal
	case validity == unplaced && refusal.Code == apiv1.ErrorCode_ERROR_CODE_UNKNOWN_APPLICATION:
		return theData, refusal
	}
	return theEndpoint, unverifiable("a sound transaction was refused as %s", refusal.Error())
}

// lapse records a session's word that the flight expired unordered, and signs
// anew once enough power agrees.
func (g *guard) lapse(f *flight, s *session) {
	endpoint := s.link.index
	f.unwatch(s)
	f.unordered.add(g.router, endpoint)
	switch {
	case g.Height() < f.id.Expiry():
		// The endpoint lies, or a new signing would be as stale as this one.
	case f.unordered.convincing(g.router):
		g.supersede(f, Setback{Endpoint: endpoint, Err: ErrLapsed})
	case f.unordered.unanimous(g.router):
		f.lastErr = errFewWitnesses
		g.giveUp(f)
	case f.canvassed != f.serial:
		f.canvassed = f.serial
		g.canvass(f)
	}
}

// canvass asks every other endpoint about an expired flight, by sending it. A
// third of a hundred validators is more than a policy's tries could reach. The
// bytes can no longer be ordered, so each reply is a receipt or a testimony.
func (g *guard) canvass(f *flight) {
	for _, endpoint := range g.router.reachable(g.now, func(e int) bool { return !f.unordered.includes(e) }) {
		g.carry(f, endpoint, canvassSerial)
	}
}

// settle handles the flight's verified receipt.
func (g *guard) settle(f *flight, endpoint int, receipt *Receipt) {
	if status := receipt.Outcome.Status; status == format.Refused || status == format.Expired {
		g.supersede(f, Setback{Endpoint: endpoint, Receipt: receipt})
		return
	}
	g.learn(f, endpoint, receipt)
	g.finish(f, receipt, nil)
}

// learn draws the lessons of a flight that ran, and whose receipt an endpoint brought.
func (g *guard) learn(f *flight, endpoint int, receipt *Receipt) {
	// Bytes that had been sent before settle early, and overtake nobody.
	if receipt.Ordered > f.launchedAt && f.twin == nil {
		g.hedger.settle(f.footprint, f.launched, g.now)
		if f.session != nil && len(f.watching) == 1 { // or else an earlier attempt may have done it
			g.backoff.settle(f.footprint, g.now.Sub(f.sent), g.interval(), g.now)
			f.session.flow.deliver(g.now.Sub(f.sent), g.interval(), g.now)
		}
	}
	switch {
	case endpoint != f.endpoint || f.charged:
	case f.lastErr == nil:
		g.router.served(endpoint, f.kind(), g.now)
	case f.suspect != none:
		g.router.missed(f.suspect, f.kind())
	}
}

// supersede ends a flight that can never run, and launches a new signing in its
// place if the submission allows.
func (g *guard) supersede(f *flight, why Setback) {
	if f.Sign == nil || f.tries >= f.Route.Retry.Tries {
		g.finish(f, why.Receipt, withOutlook(NeverSettles, why.Err))
		return
	}
	if f.Setback != nil {
		f.Setback(why)
	}
	next := &flight{Submission: f.Submission, ctx: f.ctx, tries: f.tries, try: try{endpoint: f.endpoint}}
	next.Bytes = nil
	g.shard.remove(f)
	g.successors = append(g.successors, next)
}

func (g *guard) finish(f *flight, receipt *Receipt, err error) {
	g.endings = append(g.endings, ending{f.Done, receipt, err})
	g.shard.remove(f)
}
