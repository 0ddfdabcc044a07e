package execute

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/mesh"
)

// A validator that differs from others asks one of them for the fingerprints of
// a step, by part and input, to find the transaction on which they part.
var fingerprintTopic = mesh.Topic{ID: 0x32, Class: mesh.Sync, MaxBytes: format.MaxCutBytes / 16}

// Bounds on that search. Its answer is a lead for the operator, and nothing more.
const (
	maxWitnesses = 3
	witnessWait  = time.Second
)

// watchDispute raises the alarm, once, if this node ran a step on which no result
// can reach a quorum.
func (a *application) watchDispute() {
	a.mu.Lock()
	defer a.mu.Unlock()
	inputs := a.tally.Disputed()
	if len(inputs) == 0 && a.dissent == 0 {
		a.alarm = nil
	}
	if a.alarm != nil || a.session == nil {
		return
	}
	for _, input := range inputs {
		if s, steps := a.session, a.session.head.path(input); steps != nil {
			height := steps[len(steps)-1].task.height
			a.alarm = &Alarm{Height: height}
			go a.raise(s, height, steps, format.Hash{})
			return
		}
	}
}

// raise saves the evidence of finished steps that grew from the session's head,
// and tells the operator. The committed root is zero if there is none.
func (a *application) raise(s *session, height format.Height, steps []*step, committed format.Hash) {
	a.mu.Lock()
	e := evidence{Application: a.Name, Height: height, BaseHeight: s.height, BaseRoot: s.head.Root, CommittedRoot: committed}
	copies := make([]step, 0, len(steps))
	for _, st := range steps {
		if st.task != nil { // else it has been committed since
			copies = append(copies, *st)
		}
	}
	a.mu.Unlock()

	for _, st := range copies {
		e.addStep(st.task, st.results, st.Root)
		if e.Transaction == (format.ID{}) {
			e.Transaction = a.firstDifference(s.ctx, &st)
		}
	}
	path, err := e.save(a.x.evidenceDir)
	if err != nil {
		a.log.Error("evidence not saved", "error", err)
	}
	message := "ALARM: validators disagree on this application's result, and no result can reach two thirds; mend it and restart it wherever it is wrong"
	if committed != (format.Hash{}) {
		message = "ALARM: this node's result differs from the committed one; it stops voting until the application is mended and restarted"
	}
	a.log.Error(message, "height", height, "transaction", e.Transaction, "evidence", path)

	a.mu.Lock()
	defer a.mu.Unlock()
	a.alarm = &Alarm{Height: height, Transaction: e.Transaction, Evidence: path}
}

// firstDifference returns the first transaction of a step for which a validator
// that reported another result has another fingerprint, or zero.
func (a *application) firstDifference(ctx context.Context, st *step) format.ID {
	if a.x.network == nil {
		return format.ID{}
	}
	ctx, cancel := context.WithTimeout(ctx, witnessWait)
	defer cancel()
	var witnesses []int
	a.changed.Await(ctx, &a.mu, func() bool {
		witnesses = a.tally.Opponents(st.input, st.Result)
		_, agreed := a.tally.Agreed(st.input)
		return agreed || len(witnesses) > 0
	})
	own := fingerprints(st.results)
	for _, witness := range witnesses[:min(len(witnesses), maxWitnesses)] {
		theirs, err := a.x.network.Call(ctx, mesh.Peer(witness), fingerprintTopic, append([]byte{byte(a.part)}, st.input[:]...))
		if err != nil || len(theirs) != len(own) {
			continue
		}
		for at := 0; at < len(own); at += fingerprintBytes {
			if !bytes.Equal(own[at:at+fingerprintBytes], theirs[at:at+fingerprintBytes]) {
				return st.task.id(at / fingerprintBytes)
			}
		}
	}
	return format.ID{}
}

func (x *Executor) serveFingerprints(_ context.Context, _ mesh.Peer, request []byte) ([]byte, error) {
	if len(request) != 1+len(format.Hash{}) || int(request[0]) >= len(x.apps) {
		return nil, format.ErrMalformed
	}
	a := x.apps[request[0]]
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, p := range slices.Backward(a.prints) {
		if p.input == format.Hash(request[1:]) {
			return p.prints, nil
		}
	}
	return nil, errors.New("no such step")
}
