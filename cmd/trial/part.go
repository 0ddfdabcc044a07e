package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/megablock/cmd/trial/internal/check"
	"tidewater.example/megablock/cmd/trial/internal/load"
	"tidewater.example/megablock/cmd/trial/internal/machine"
	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/cmd/trial/internal/rig"
	"tidewater.example/megablock/cmd/trial/internal/schedule"
	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/internal/base/usertext"
	"tidewater.example/megablock/internal/base/wait"
)

const (
	// On one machine the network gets this long to come up, and the audit this
	// long after the drain. Neither is waited out.
	localStartTime = 10 * time.Minute
	localAuditTime = 2 * time.Minute
	// runUp is the time from a network that is ready to its first phase, in which
	// the generator signs ahead.
	runUp = 1500 * time.Millisecond
)

// A part is what one machine does in a run: some validators, the applications of
// some, a share of the load, or on one machine all of it.
type part struct {
	options
	validators     []int
	followers      []int
	applicationsOf []int
	clients        bool
	share, shares  int
	// tamper, unless nil, stands between the clients and their witness. It is how
	// tests plant the bugs of a client.
	tamper func(record.Witness, check.Config) record.Witness

	workload     *workload.Workload
	log          *slog.Logger
	dir          string // removed at the end
	accounts     *load.Accounts
	plan         *rig.Plan
	keepers      []*rig.Keeper
	applications []*rig.Applications
	timeline     *schedule.Timeline
	lingered     bool // it has no clients, and has seen the last phase end
	record       record.Record
}

// local reports whether the whole run is on this machine.
func (p *part) local() bool { return p.hosts == nil }

// hosted returns the nodes whose processes run here.
func (p *part) hosted() []int { return slices.Concat(p.nodes(), p.applicationsOf) }

// name returns what a report calls this machine.
func (p *part) name() string {
	switch {
	case p.local():
		return "this machine"
	case p.clients:
		return record.ClientName(p.share)
	case len(p.nodes()) > 0:
		return p.workload.NodeName(p.nodes()[0])
	}
	return fmt.Sprint("applications ", p.applicationsOf)
}

// run does the part and cleans up. Whatever goes wrong is in the record.
func (p *part) run(ctx context.Context, progress io.Writer) *record.Record {
	p.log = newLogger(progress)
	debug.SetGCPercent(load.GCPercent)
	err := p.perform(ctx, progress)
	if ctx.Err() != nil && !p.lingered {
		err = errors.New("interrupted")
	}
	if errors.Is(err, rig.ErrDied) {
		p.record.Violations = append(p.record.Violations, record.Violation{Rule: record.RuleSurvival, Detail: err.Error()})
		err = errors.New("the network did not come up")
	}
	if err := errors.Join(err, p.cleanUp()); err != nil {
		p.record.NotRun = append(p.record.NotRun, record.Lapse{At: -1, Detail: err.Error()})
	}
	if p.keep != "" {
		if err := p.record.Save(filepath.Join(p.keep, "record")); err != nil {
			p.log.Error("the record was not kept", "error", err)
		}
	}
	return &p.record
}

func (p *part) perform(ctx context.Context, progress io.Writer) (err error) {
	for _, dir := range []string{p.scratch, p.keep, p.profile} {
		if dir != "" {
			err = errors.Join(err, os.MkdirAll(dir, 0o755))
		}
	}
	if err != nil {
		return err
	}
	if p.dir, err = os.MkdirTemp(p.scratch, "trial-"); err != nil {
		return err
	}
	if p.dir, err = filepath.Abs(p.dir); err != nil {
		return err
	}
	p.log.Info("preparing", "workload", p.workload.Name, "validators", p.workload.Validators, "accounts", p.workload.Accounts, "in", p.dir)
	p.free = p.overrides.Free || predatesPrices(ctx, p.binary)
	if err := p.layOut(); err != nil {
		return err
	}
	if err := p.startProcesses(ctx); err != nil {
		return err
	}

	// What runs beside the work ends with it, and stops it by failing.
	ctx, stop := context.WithCancel(ctx)
	beside, ctx := errgroup.WithContext(ctx)
	err = p.work(ctx, beside, progress)
	stopped := ctx.Err() != nil
	stop()
	if failure := beside.Wait(); stopped || err == nil {
		return failure
	}
	return err
}

func (p *part) work(ctx context.Context, beside *errgroup.Group, progress io.Writer) (err error) {
	var side *clientSide
	if p.clients {
		if side, err = p.newClientSide(ctx, beside); err != nil {
			return err
		}
		defer side.close()
		load.ReserveHeap(ctx, p.workload, p.shares)
	}
	if p.startFile != "" {
		if err := p.awaitStartFile(ctx); err != nil {
			return err
		}
	}
	if err := p.awaitNetwork(ctx, side); err != nil {
		return err
	}
	if p.local() {
		p.start = time.Now().Add(runUp)
		p.record.Run.Start = p.start
	}
	p.timeline = schedule.New(p.workload, p.start)
	p.log.Info("ready", "starts in", -p.timeline.Now().Round(100*time.Millisecond), "lasts", p.workload.Duration.Duration())
	p.watch(ctx, beside)
	if side == nil {
		return p.stay(ctx)
	}
	return p.send(ctx, beside, side, progress)
}

// stay keeps a part without clients up for the clients' audit. A signal may end
// that early, since a client that has not finished by then says so itself.
func (p *part) stay(ctx context.Context) error {
	phases, rest := len(p.workload.Phases), p.workload.Drain.Duration()+p.linger
	if err := p.timeline.Reach(ctx, phases, 0); err != nil {
		return err
	}
	p.lingered = true
	p.log.Info("lingering", "for", rest)
	return p.timeline.Reach(ctx, phases, rest)
}

// awaitStartFile waits until this machine's validators vote, and then until a file gives the start.
func (p *part) awaitStartFile(ctx context.Context) error {
	const poll = 100 * time.Millisecond
	if err := p.awaitValidators(ctx); err != nil {
		return err
	}
	p.log.Info("prepared", "waits for", p.startFile)
	for wait.Sleep(ctx, poll) {
		text, err := usertext.ReadFile(p.startFile)
		if errors.Is(err, fs.ErrNotExist) || err == nil && len(text) == 0 {
			continue
		}
		if err == nil {
			p.start, err = parseStart(strings.TrimSpace(string(text)))
		}
		if err != nil {
			return fmt.Errorf("--start-file: %w", err)
		}
		p.record.Run.Start = p.start
		return nil
	}
	return ctx.Err()
}

// awaitNetwork waits until this machine's validators vote, and its clients know the height.
func (p *part) awaitNetwork(ctx context.Context, side *clientSide) error {
	deadline := p.start
	if p.local() {
		deadline = time.Now().Add(localStartTime)
	} else if time.Until(deadline) < runUp {
		return fmt.Errorf("the start, %v, came before this machine was prepared: give a later one", p.start)
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if err := p.awaitValidators(ctx); err != nil || side == nil {
		return err
	}
	if !p.local() {
		// A client avoids a validator that it finds down, so it must not look too early.
		select {
		case <-time.After(time.Until(p.start) - 2*runUp):
		case <-ctx.Done():
		}
	}
	return side.sync(ctx)
}

func (p *part) awaitValidators(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, keeper := range p.keepers {
		group.Go(func() error { return keeper.AwaitReady(ctx) })
	}
	return group.Wait()
}

// watch sets going all that follows the timeline, but for the load.
func (p *part) watch(ctx context.Context, beside *errgroup.Group) {
	for _, keeper := range p.keepers {
		beside.Go(func() error { return keeper.Run(ctx, p.timeline) })
	}
	do := func(task func()) { beside.Go(func() error { task(); return nil }) }
	for _, applications := range p.applications {
		do(func() { applications.Run(ctx, p.timeline) })
	}
	do(func() { p.record.Machines = []record.Machine{rig.WatchMachine(ctx, p.timeline, p.name(), p.clients)} })
	if len(p.keepers) > 0 {
		do(func() { p.record.VerifyMicros = machine.SampleVerify(ctx) })
	}
	if len(p.timeline.Edges()) <= len(p.workload.Phases) {
		do(func() { p.plan.WatchHeight(ctx, p.timeline) })
	}
	if p.profile != "" {
		do(func() {
			if err := p.takeProfiles(ctx); err != nil {
				p.log.Warn("no profile", "error", err)
			}
		})
	}
}

// cleanUp ends every process, and removes all that is not to be kept.
func (p *part) cleanUp() error {
	var errs []error
	for _, keeper := range p.keepers {
		rec, err := keeper.Close()
		if errs = append(errs, err); rec.Index < p.workload.Nodes() {
			p.record.Validators = append(p.record.Validators, rec)
		} else {
			p.record.Followers = append(p.record.Followers, rec)
		}
	}
	for _, applications := range p.applications {
		p.record.Applications = append(p.record.Applications, applications.Close())
	}
	if p.keep != "" {
		for _, index := range p.hosted()[:len(p.keepers)+len(p.applications)] {
			home := p.home(index)
			kept := filepath.Join(p.keep, filepath.Base(string(home)))
			errs = append(errs, os.RemoveAll(kept), os.CopyFS(kept, os.DirFS(home.Path("logs"))))
		}
	}
	return errors.Join(append(errs, os.RemoveAll(p.dir))...)
}
