// Package conform checks that a program keeps the application protocol, as
// docs/reference/application-protocol.md describes it.
//
// It knows nothing of what the application does. It runs sample calls along
// different paths, in different copies and across crashes, and compares what
// must be equal.
package conform

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
)

// CheckTimeout turns a hang into a failure. It includes loading a genesis.
const CheckTimeout = 2 * time.Minute

// A Subject is an implementation, with enough to make it do something.
type Subject struct {
	// Start runs a copy, with the state that the copy of that name had when it last
	// ran, or else at the genesis. It returns once the copy answers. Kill ends it as
	// a crash would, and waits for that.
	Start func(ctx context.Context, name string) (app protocol.Application, kill func(), err error)
	// Time is that of the genesis, in Unix milliseconds.
	Time int64
	// Calls are singles from Sender. Run in order on the genesis, they must change
	// the root. Some may be rejected.
	Sender format.Address
	Calls  [][]byte
	// Purse, unless it is empty, makes each call a leg of a bundle, which starts with it.
	Purse format.Purse
	// Key is one whose value the calls change. Without it, reads are checked less.
	Key []byte
}

// A Verdict is how a check ended.
type Verdict string

// The verdicts. A check is skipped if it is about an ability that the application
// does not claim.
const (
	Passed  Verdict = "passed"
	Failed  Verdict = "FAILED"
	Skipped Verdict = "skipped"
)

// A Finding is the result of one check.
type Finding struct {
	Check   string  `json:"check"`
	Verdict Verdict `json:"verdict"`
	Detail  string  `json:"detail,omitempty"`
}

// Run makes every check, each on copies of its own, and reports each as it ends.
func Run(ctx context.Context, subject Subject, report func(Finding)) {
	for _, c := range checks {
		report(c.run(ctx, subject))
	}
}

type check struct {
	name string
	body func(*trial)
}

// A trial is one check in progress. Like a test, it ends at its first finding, by
// a panic that goes no further than [check.run].
type trial struct {
	Subject
	ctx   context.Context
	name  string
	kills []func()
	rules uint64 // the newest that the subject has
}

func (c check) run(ctx context.Context, subject Subject) (finding Finding) {
	ctx, cancel := context.WithTimeout(ctx, CheckTimeout)
	defer cancel()
	t := &trial{Subject: subject, ctx: ctx, name: c.name}
	defer func() {
		for _, kill := range t.kills {
			kill()
		}
		switch stopped := recover().(type) {
		case nil:
		case Finding:
			finding = stopped
		default:
			panic(stopped)
		}
	}()
	c.body(t)
	return Finding{Check: c.name, Verdict: Passed}
}

func (t *trial) require(ok bool, problem string, args ...any) {
	if !ok {
		panic(Finding{t.name, Failed, fmt.Sprintf(problem, args...)})
	}
}

func (t *trial) skipUnless(ok bool, why string) {
	if !ok {
		panic(Finding{t.name, Skipped, why})
	}
}

func (t *trial) succeeds(err error, what string) { t.require(err == nil, "%s: %v", what, err) }

func (t *trial) failsWith(err, want error, what string) {
	t.require(errors.Is(err, want), "%s must fail with the status for %q, but the error is %v", what, want, err)
}

// An instance is one run of a copy. Its methods end the trial if a call fails.
type instance struct {
	*trial
	app  protocol.Application
	kill func()
	// began is what it said of itself at its start.
	began protocol.Info
}

func (t *trial) start(name string) *instance {
	app, kill, err := t.Start(t.ctx, t.name+"-"+name)
	t.succeeds(err, "start")
	t.kills = append(t.kills, kill)
	i := &instance{trial: t, app: app, kill: kill}
	i.shift()
	i.began = i.info()
	t.rules = i.began.NewestRules
	described, err := app.Describe(t.ctx, t.rules)
	t.succeeds(err, "Describe")
	t.require(format.Sum(described) == i.began.Schema || described == nil && i.began.Schema == format.Hash{}, "Info does not have the hash of the schema that Describe gives")
	t.require(i.began.Bundles || t.Purse.IsEmpty(), "the samples have a purse, but it takes no part in bundles")
	return i
}

func (i *instance) info() protocol.Info {
	info, err := i.app.Info(i.ctx)
	i.succeeds(err, "Info")
	return info
}

// request returns the request for items at a height, a second after the one before.
func (t *trial) request(parent protocol.Version, height format.Height, items []protocol.Item) protocol.ExecuteRequest {
	return protocol.ExecuteRequest{Parent: parent, Height: height, Time: t.timeOf(height), Items: items, Rules: t.rules, Seal: true}
}

func (t *trial) timeOf(height format.Height) int64 { return t.Time + 1000*int64(height) }

func (t *trial) singles(calls ...[]byte) (items []protocol.Item) {
	for _, call := range calls {
		items = append(items, protocol.Item{Sender: t.Sender, Legs: []protocol.Leg{{Call: call}}, Single: true})
	}
	return items
}

// items returns the sample calls.
func (t *trial) items() []protocol.Item {
	items := t.singles(t.Calls...)
	for i := range items {
		items[i].Legs[0].Purse, items[i].Single = t.Purse, t.Purse.IsEmpty()
	}
	return items
}

func (i *instance) execute(request protocol.ExecuteRequest) protocol.ExecuteResponse {
	response, err := i.app.Execute(i.ctx, request)
	i.succeeds(err, "Execute")
	return response
}

// samples runs the sample calls.
func (i *instance) samples(parent protocol.Version, height format.Height) protocol.ExecuteResponse {
	return i.execute(i.request(parent, height, i.items()))
}

func (i *instance) commit(version protocol.Version, height format.Height) (durable format.Height) {
	durable, err := i.app.Commit(i.ctx, version, height)
	i.succeeds(err, "Commit")
	return durable
}

// advance runs and commits the samples at each height after the committed one up
// to last, and returns the responses by height.
func (i *instance) advance(last format.Height) map[format.Height]protocol.ExecuteResponse {
	responses, now := map[format.Height]protocol.ExecuteResponse{}, i.info()
	for height, version := now.Height+1, now.Version; height <= last; height++ {
		responses[height] = i.samples(version, height)
		version = responses[height].Version
		i.commit(version, height)
	}
	return responses
}

// same requires two responses to agree in all that is hashed.
func (t *trial) same(got, want protocol.ExecuteResponse, what string) {
	t.require(len(got.Results) == len(want.Results), "%s: %d results, not %d", what, len(got.Results), len(want.Results))
	for n, g := range got.Results {
		w := want.Results[n]
		t.require(g.Code == w.Code && g.Reason == w.Reason && g.Leg == w.Leg && slices.EqualFunc(g.Purses, w.Purses, format.Purse.Equal) && slices.Equal(g.Outputs, w.Outputs),
			"%s: item %d is %s, and elsewhere %s", what, n, describe(g), describe(w))
	}
	t.require(got.Root == want.Root, "%s: the root is %s, not %s", what, got.Root, want.Root)
}

// describe puts results into words.
func describe(results ...protocol.Result) string {
	var list []string
	for _, r := range results {
		text := "accepted"
		if r.Code != "" {
			text = fmt.Sprintf("rejected as %s (%s)", r.Code, r.Reason)
		}
		for _, purse := range r.Purses {
			text += fmt.Sprintf(" [purse: %s]", purse)
		}
		for _, output := range r.Outputs {
			text += fmt.Sprintf(" [output: %s]", output)
		}
		list = append(list, text)
	}
	return strings.Join(list, "; ")
}
