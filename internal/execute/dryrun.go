package execute

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/execute/replica"
	"tidewater.example/megablock/internal/execute/schedule"
	"tidewater.example/megablock/internal/rules/bundle"
	"tidewater.example/megablock/internal/rules/order"
)

const (
	// dryRunBudget bounds each call of a dry run, and dryRunTime all of them.
	dryRunBudget = 250 * time.Millisecond
	dryRunTime   = time.Second
	// dryRunTries bounds the attempts, since a commit may take the state away.
	dryRunTries = 3
)

// A Trace is what a transaction would do on top of a height.
type Trace struct {
	Height  format.Height
	Outcome format.Outcome
	Legs    []LegTrace // the legs that ran
}

// A LegTrace is what one leg did. A rejected leg has no Out.
type LegTrace struct {
	App     string
	In, Out format.Purse
	Output  format.Output
	Writes  []protocol.Write
}

// DryRun returns what a transaction would do if it came first after the newest
// height. It changes nothing, and checks neither signature nor expiry.
func (x *Executor) DryRun(ctx context.Context, tx *format.Tx) (trace Trace, err error) {
	for range dryRunTries {
		if trace, err = x.dryRun(ctx, tx); err == nil || ctx.Err() != nil || errors.As(err, new(*TurnedAwayError)) {
			break
		}
	}
	return trace, err
}

// view returns the node's own state, and the height that is open above it.
func (x *Executor) view(ctx context.Context, tx *format.Tx) (order.View, *openHeight, error) {
	x.stateMu.RLock()
	view := x.state.View(tx)
	x.stateMu.RUnlock()
	// No tentative height will do, since it may stand on another block than the view does.
	h, err := x.awaitOpen(ctx, view.Height()+1, func(*openHeight) bool { return false })
	return view, h, err
}

// dryRun judges all by one height. It treats a single as a bundle of one leg, which the same rules judge.
func (x *Executor) dryRun(ctx context.Context, tx *format.Tx) (Trace, error) {
	wait, cancel := context.WithTimeout(ctx, dryRunBudget)
	defer cancel()
	view, h, err := x.view(wait, tx)
	if err != nil {
		return Trace{}, fmt.Errorf("%w: %w", ErrCatchingUp, err)
	}
	height := view.Height()
	if outcome := view.Try(h.time, tx); tx.IsNode() || outcome.Status != format.Applied {
		return Trace{Height: height, Outcome: outcome}, nil
	}
	b, outcome := bundle.New(x.hosted(), format.Position{}, tx)
	if b == nil {
		return Trace{Height: height, Outcome: outcome}, nil
	}
	if a := x.apps()[b.Parts[0]]; a.SinglesOnly {
		return Trace{}, &TurnedAwayError{Outcome: format.Reject(0, format.CodeSinglesOnly, a.Name+" cannot undo work, so it has no dry run")}
	}
	bases := h.bases()
	branches := make([]*replica.Branch, len(h.apps))
	for _, part := range b.Parts {
		branches[part] = h.apps[part].Branch(wait, bases[part], nil)
		if branches[part] == nil {
			return Trace{}, fmt.Errorf("%s: %w", x.apps()[part].Name, ErrCatchingUp)
		}
	}

	p := newPasses(height+1, h.time, x.history.Book().At(height+1), branches)
	p.trace = true
	defer p.release()
	// A caller that leaves still waits for the applications, so that it cannot pile up calls in them.
	return p.traceAlone(context.WithoutCancel(ctx), view.Holdings(), b)
}

// traceAlone runs passes on one bundle until it has settled.
func (p *passes) traceAlone(ctx context.Context, holdings bundle.Holdings, b *bundle.Bundle) (Trace, error) {
	resolver := bundle.NewResolver(holdings)
	resolver.Open(&bundle.Attempt{Bundle: b})
	last := make([][]protocol.Result, len(p.branches)) // by application
	for began := time.Now(); len(resolver.Window()) > 0 && time.Since(began) < dryRunTime; {
		pass := schedule.Pass{Calls: resolver.Pass(), Budget: dryRunBudget, Timeout: dryRunBudget + grace}
		var results [][]protocol.Result
		for i, reply := range p.run(ctx, pass) {
			last[pass.Calls[i].Part] = reply.Results
			results = append(results, reply.Results)
		}
		resolver.Observe(pass.Calls, results)
	}
	transcript := resolver.Transcript()
	if slices.ContainsFunc(p.branches, func(b *replica.Branch) bool { return errors.Is(b.Failure(), protocol.ErrTraceTooLarge) }) {
		reason := "its legs write more than the 4 MiB that a dry run can show; that does not keep the transaction from applying"
		return Trace{}, &TurnedAwayError{Outcome: format.Reject(0, format.CodeTooLarge, reason)}
	}
	if len(transcript) == 0 {
		return Trace{}, errors.Join(ErrUnavailable, errors.New("a leg did not finish in time"))
	}
	return traceOf(p.height-1, b, transcript[0], last), nil
}

func traceOf(height format.Height, b *bundle.Bundle, entry format.Entry, results [][]protocol.Result) Trace {
	trace := Trace{Height: height, Outcome: entry.Outcome}
	ran := len(b.Parts)
	if entry.Outcome.Status != format.Applied {
		ran = int(entry.Outcome.Leg) + 1
	}
	var (
		purse format.Purse
		next  = make([]int, len(results)) // by application: its next leg
	)
	for i, part := range b.Parts[:ran] {
		leg := LegTrace{App: b.Tx.Legs[i].App, In: purse, Output: entry.Outputs.Of(i)}
		if i < len(entry.Purses) {
			leg.Out = entry.Purses[i]
		}
		if writes := results[part][0].Writes; next[part] < len(writes) {
			leg.Writes = writes[next[part]]
		}
		next[part]++
		trace.Legs, purse = append(trace.Legs, leg), leg.Out
	}
	return trace
}
