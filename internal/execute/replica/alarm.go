package replica

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/rules/report"
)

// An Alarm tells the operator where validators parted.
type Alarm struct {
	Height format.Height
	// Transaction is the first on which this node differs from a peer, or zero if
	// no peer could say.
	Transaction format.ID
	Evidence    string // the file that [Replay] takes

	ofSplit bool
	ofLegs  bool // of a bundle under quarantine, which will expire
}

// keptFingerprints bounds the steps whose fingerprints are kept for peers that differ.
const keptFingerprints = 128

// A validator that differs from others asks them for the fingerprints of a step, to find
// the transaction on which they part. These bound that search, over all the steps of a height, since
// the alarm and a dissenter's driver wait for it. Its answer is a lead for the operator, and nothing more.
const (
	witnessWait = time.Second     // for their reports, and for each one's answer
	searchTime  = 2 * time.Second // for all of that
)

// WatchReports is called at short intervals. It raises the alarm, once, if this node ran a step
// on which no result can reach a quorum, or on which the validators have long been split.
func (r *Replica) WatchReports() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.watchSplit()
	r.watchAlarm()
	if r.session != nil {
		r.forgetLeftOut(r.session)
		r.watchRules(r.session)
	}
}

// watchAlarm needs the lock held.
func (r *Replica) watchAlarm() {
	if r.dissent != 0 {
		return
	}
	inputs := r.tally().Disputed()
	message := disputeMessage
	if r.split.shown && (len(inputs) == 0 || r.splitOutlasts(inputs)) {
		inputs, message = []format.Hash{r.split.input}, splitMessage
	} else if len(inputs) > 0 && r.alarm != nil && r.alarm.ofSplit {
		r.alarm = nil // The dispute may be on another step, and a liar may have staged the split.
	}
	if len(inputs) == 0 {
		r.alarm = nil
	}
	// A quarantined bundle's alarm gives way to that of singles, which stay queued until the application is mended.
	if r.alarm != nil && !r.alarm.ofLegs || r.session == nil {
		return
	}
	s := r.session
	for _, input := range inputs {
		if e, copies := r.evidenceOf(s, input); copies != nil && (r.alarm == nil || !endsWithLegs(copies)) {
			r.alarm = &Alarm{Height: e.Height, ofSplit: message == splitMessage}
			go r.publish(s.ctx, message, e, copies)
			return
		}
	}
}

// splitOutlasts reports whether the split is on singles, and no dispute is. Those under quarantine are then on bundles, which expire.
func (r *Replica) splitOutlasts(disputed []format.Hash) bool {
	if r.session == nil || !r.history.Book().Quarantine() {
		return false
	}
	isSegment := func(input format.Hash) bool {
		st := last(nil, r.session.head.path(input))
		return st != nil && st.task != nil && st.task.segment != nil
	}
	return isSegment(r.split.input) && !slices.ContainsFunc(disputed, isSegment)
}

func endsWithLegs(copies []step) bool {
	return len(copies) > 0 && copies[len(copies)-1].task.segment == nil
}

// evidenceOf is [Replica.gather] for the step with that input, which may have been left out lately.
// It returns no copies if there is none.
func (r *Replica) evidenceOf(s *session, input format.Hash) (evidence, []step) {
	if steps := s.head.path(input); steps != nil {
		return r.gather(s, last(nil, steps).task.height, steps, format.Hash{})
	}
	for _, l := range s.leftOut {
		if l.input == input {
			return l.evidence, l.copies
		}
	}
	return evidence{}, nil
}

// leftOut is the evidence of legs that ran in a failed round, and that their height then left out. Under quarantine
// that can take less time than the reports which show a dispute. It holds no version in the application.
type leftOut struct {
	input    format.Hash
	until    time.Time
	evidence evidence
	copies   []step
}

// A session keeps only so many of those, and for several times what honest reports take.
const (
	maxLeftOut  = maxRivals
	leftOutKept = 10 * time.Second
)

// keepLeftOut copies the legs that the session will drop as it advances to head, unless
// their result has a quorum. It needs the lock held.
func (r *Replica) keepLeftOut(s *session, head *step, height format.Height) {
	r.forgetLeftOut(s)
	for _, own := range s.reports() {
		if _, agreed := r.tally().Agreed(own.Input); agreed {
			continue
		}
		steps := s.head.path(own.Input)
		if st := last(nil, steps); st != head && st.task.segment == nil && st.task.height <= height {
			e, copies := r.gather(s, st.task.height, steps, format.Hash{})
			s.leftOut = append(s.leftOut, leftOut{own.Input, time.Now().Add(leftOutKept), e, copies})
		}
	}
	s.leftOut = slices.Delete(s.leftOut, 0, max(len(s.leftOut)-maxLeftOut, 0))
}

// forgetLeftOut drops the copies that are old, or that can no longer be disputed. It needs the lock held.
func (r *Replica) forgetLeftOut(s *session) {
	s.leftOut = slices.DeleteFunc(s.leftOut, func(l leftOut) bool {
		_, agreed := r.tally().Agreed(l.input)
		return agreed || time.Now().After(l.until)
	})
}

// What the log says of each kind of alarm.
const (
	dissentMessage = "ALARM: this node's result differs from the committed one; it stops voting until the application is mended and restarted"
	disputeMessage = "ALARM: validators disagree on this application's result, and no result can reach two thirds; mend it and restart it wherever it is wrong"
	splitMessage   = "ALARM: validators report different results for this application, and none has two thirds; bring back those that are absent, or mend it wherever it is wrong"
)

// raise saves the evidence of finished steps that grew from the session's head,
// and tells the operator. The committed root is zero if there is none.
func (r *Replica) raise(s *session, message string, height format.Height, steps []*step, committed format.Hash) {
	r.mu.Lock()
	e, copies := r.gather(s, height, steps, committed)
	r.mu.Unlock()
	r.publish(s.ctx, message, e, copies)
}

// gather is the part of [Replica.raise] that needs the lock held. It returns evidence without steps, and copies of those.
func (r *Replica) gather(s *session, height format.Height, steps []*step, committed format.Hash) (evidence, []step) {
	e := evidence{Application: r.Name, Height: height, BaseHeight: s.height, BaseRoot: s.head.Root, CommittedRoot: committed}
	copies := make([]step, 0, len(steps))
	for _, st := range steps {
		if st.task != nil { // else it has been committed since
			copies = append(copies, step{task: st.task, input: st.input, results: st.results, Output: st.Output})
		}
	}
	return e, copies
}

// publish is the rest of [Replica.raise].
func (r *Replica) publish(ctx context.Context, message string, e evidence, copies []step) {
	height := e.Height
	for _, st := range copies {
		e.addStep(st.task, st.results.List(), st.Root)
	}
	e.Transaction = r.firstDifference(ctx, copies, message == dissentMessage)
	label := strconv.FormatUint(uint64(height), 10)
	if message == splitMessage {
		label = "split" // One faulty proposer can stage any number, so each replaces the last.
	}
	path, err := e.save(r.evidenceDir, label)
	if err != nil {
		r.log.Error("evidence not saved", "error", err)
	}
	advice := ""
	if r.SinglesOnly {
		advice = "; before a restart, run 'megablock replay' on the evidence, since it cannot undo the work by itself"
	}
	r.log.Error(message+advice, "height", height, "transaction", e.Transaction, "evidence", path)

	r.mu.Lock()
	defer r.mu.Unlock()
	if r.dissent != 0 && message != dissentMessage {
		return
	}
	r.alarm = &Alarm{Height: height, Transaction: e.Transaction, Evidence: path, ofSplit: message == splitMessage}
	r.alarm.ofLegs = r.history.Book().Quarantine() && message == disputeMessage && endsWithLegs(copies)
}

// firstDifference returns the first transaction of some steps for which a validator
// that reported another result has another fingerprint, or zero. Steps that are decided have a quorum, whose reports may still be on their way.
func (r *Replica) firstDifference(ctx context.Context, steps []step, decided bool) format.ID {
	if r.peers == nil {
		return format.ID{}
	}
	ctx, cancel := context.WithTimeout(ctx, searchTime)
	defer cancel()
	// Once this has ended, the reports that are already here still count.
	reporting, stop := context.WithTimeout(ctx, witnessWait)
	defer stop()
	for _, st := range steps {
		var witnesses []int
		var agreed bool
		r.changed.Await(reporting, &r.mu, func() bool {
			var result report.Result
			if result, agreed = r.tally().Agreed(st.input); agreed && result == st.Result {
				return true // Whoever contradicts a quorum has nothing to say of this copy.
			}
			witnesses = r.tally().Opponents(st.input, st.Result)
			return agreed || !decided && len(witnesses) > 0
		})
		if id := r.differenceIn(ctx, &st, witnesses, agreed || decided); id != (format.ID{}) || ctx.Err() != nil {
			return id
		}
	}
	return format.ID{}
}

// differenceIn returns the first transaction of a step for which witnesses have another fingerprint, or zero. Honest ones
// all name the same. So the word of over a third is true, and against a quorum no less counts.
func (r *Replica) differenceIn(ctx context.Context, st *step, witnesses []int, agreed bool) format.ID {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithTimeout(ctx, witnessWait)
	defer cancel()
	type word struct {
		witness int
		id      format.ID
	}
	own, words := fingerprintsOf(st.results), make(chan word, len(witnesses))
	for _, witness := range witnesses {
		asking.Go(func() {
			theirs, _ := r.peers.Fingerprints(ctx, mesh.Peer(witness), r.Part, st.input)
			words <- word{witness, st.firstUnlike(own, theirs)}
		})
	}
	roster, power, best := r.history.Book().Now(), map[format.ID]int64{}, format.ID{}
	for range witnesses {
		if w := <-words; w.id != (format.ID{}) {
			if power[w.id] += roster.Power(w.witness); power[w.id] >= roster.Blocking() {
				return w.id
			} else if power[w.id] > power[best] && !agreed {
				best = w.id
			}
		}
	}
	return best
}

// firstUnlike returns the first transaction on which two lists of the step's fingerprints differ, or zero.
func (st *step) firstUnlike(own, theirs []byte) format.ID {
	for at := 0; at < len(own) && len(theirs) == len(own); at += fingerprintBytes {
		if !bytes.Equal(own[at:at+fingerprintBytes], theirs[at:at+fingerprintBytes]) {
			return st.task.id(at / fingerprintBytes)
		}
	}
	return format.ID{}
}

type stepFingerprints struct {
	input format.Hash
	items []byte
}

// keepFingerprints needs the lock held.
func (r *Replica) keepFingerprints(input format.Hash, items []byte) {
	r.fingerprints = append(r.fingerprints, stepFingerprints{input, items})
	if len(r.fingerprints) > keptFingerprints {
		r.fingerprints = r.fingerprints[1:]
	}
}

// Fingerprints returns a checksum for each item of the step with that input, if the
// copy has run it lately.
func (r *Replica) Fingerprints(input format.Hash) ([]byte, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, kept := range slices.Backward(r.fingerprints) {
		if kept.input == input {
			return kept.items, nil
		}
	}
	return nil, errors.New("no such step")
}
