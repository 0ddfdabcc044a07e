package rig

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/megablock/cmd/trial/internal/clock"
	"tidewater.example/megablock/cmd/trial/internal/hook"
	"tidewater.example/megablock/cmd/trial/internal/machine"
	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/cmd/trial/internal/schedule"
	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// The commands by which the trial binary stands in for the product.
const (
	NodeCommand = "byzantine-node"
	AppCommand  = "hooked-app"
)

// HomeVariable names the validator's home in the environment of its processes.
const HomeVariable = "MEGABLOCK_HOME"

// storedDir is the directory, in a home, that stands for the validator's disk.
const storedDir = "disk"

// A Keeper runs one validator or follower through a workload. Call [Keeper.AwaitReady],
// [Keeper.Run] and [Keeper.Close] in that order.
type Keeper struct {
	plan   *Plan
	index  int
	home   config.Home
	stored string // holds the data and the signer's record, which every fault of a disk strikes alike
	cores  []int  // its own, when no fault takes any; nil for any
	log    *slog.Logger
	faults faults
	http   *http.Client
	api    apiv1connect.NodeServiceClient // direct, whatever is done to the network

	panel      *hook.Panel
	cues       map[cue]func() // each starts one spike
	links      *links
	stopRelays func() error
	stopSigner func() error  // nil without a remote signer
	disk       *machine.Disk // nil unless a fault ever needs it
	clock      *clock.Clock  // likewise

	mu     sync.Mutex
	family family
	active faults
	idle   bool  // it has yet to join, or has left
	cached int64 // bytes of its files that the kernel has kept, if its memory is limited
	starts int   // of the node
	deeds  map[*fault]uint64
	record record.Validator
}

// A cue is one spike entry in one application.
type cue struct {
	schedule.Entry
	app workload.App
}

// Start writes a validator's home and starts it, on the given cores or on any.
// Calls for one plan must not overlap.
func Start(plan *Plan, index int, home config.Home, cores []int) (*Keeper, error) {
	k := &Keeper{
		plan: plan, index: index, home: home, cores: cores, idle: index >= plan.Workload.Validators && index < plan.Workload.Nodes(),
		log:    plan.Log.With("node", plan.Network.Nodes[index].Name),
		faults: faultsOf(plan.Workload),
		http:   &http.Client{Transport: &http.Transport{}},
		cues:   map[cue]func(){},
		deeds:  map[*fault]uint64{},
		family: family{home: home, cores: cores, env: []string{HomeVariable + "=" + string(home)}},
		record: record.Validator{Index: index},
	}
	if err := k.setUp(); err != nil {
		_, closeErr := k.Close()
		return nil, fmt.Errorf("%v: %w", k, errors.Join(err, closeErr))
	}
	return k, nil
}

func (k *Keeper) setUp() (err error) {
	c := &k.plan.Network.Nodes[k.index].Config
	k.stored = k.home.Path(storedDir)
	c.Data = storedDir + "/data"
	c.Signer.Record = storedDir + "/signer"
	if len(k.faults.on(k.index, workload.PowerLoss, workload.SlowDisk)) > 0 {
		if k.disk, err = machine.NewDisk(k.home.Path("disk.img"), k.stored); err != nil {
			return err
		}
	}
	if k.cores == nil && len(k.faults.on(k.index, workload.SlowCPU)) > 0 {
		if k.cores, err = machine.Cores(); err != nil {
			return err
		}
	}
	if k.links, err = newLinks(k.plan, k.index, k.faults, c); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	relayed := make(chan error, 1)
	go func() { relayed <- k.links.relays.Run(ctx) }()
	k.stopRelays = func() error {
		cancel()
		return <-relayed
	}
	address := c.API.Listen
	if strings.HasPrefix(address, ":") {
		address = "127.0.0.1" + address
	}
	k.api = apiv1connect.NewNodeServiceClient(k.http, "http://"+address)

	if k.follows() {
		k.family.env = append(k.family.env, fmt.Sprint("GOMAXPROCS=", k.plan.FollowerThreads))
	}
	k.chooseBinaries(c)
	if err := k.startSigner(c); err != nil {
		return err
	}
	if err := k.plan.Network.WriteHome(k.index, k.home); err != nil {
		return err
	}
	if err := errors.Join(dropDefaults(k.home.ConfigFile()), k.writePass(), os.MkdirAll(k.home.Path("logs"), 0o755)); err != nil {
		return err
	}
	if k.disk != nil {
		// An operator's first start comes long after init; nothing of init is in flight.
		if err := k.disk.Restore(); err != nil {
			return err
		}
	}
	if err := k.wirePanel(); err != nil {
		return err
	}
	if k.plan.Skews(k.index) {
		var variable string
		if k.clock, variable, err = clock.Open(k.home.Path("trial.clock")); err != nil {
			return err
		}
		k.family.env = append(k.family.env, variable)
	}
	return k.settle()
}

// chooseBinaries leaves the product in every place that needs no hook.
func (k *Keeper) chooseBinaries(c *config.Config) {
	product := k.plan.Product
	if k.plan.Skews(k.index) {
		product = k.plan.Skewed
	}
	k.family.command = []string{product, "start"}
	if len(k.faults.on(k.index, workload.Byzantine)) > 0 {
		k.family.command = []string{k.plan.StandIn, NodeCommand}
	}
	hooked := k.faults.on(k.index, workload.Diverge).apps() | k.plan.Workload.Amended(workload.Upgrade)
	for _, phase := range k.plan.Workload.Phases {
		for _, spike := range phase.Spikes {
			hooked |= spike.Apps
		}
	}
	c.Applications = map[string]config.Application{}
	for app := range workload.AllApps.All() {
		name := k.plan.Network.Genesis.Applications[app].Name
		switch {
		case k.plan.ApplicationSites != nil:
			c.Applications[name] = k.plan.remoteApplication(k.index, app)
		case hooked.Has(app):
			c.Applications[name] = config.Application{Command: []string{k.plan.StandIn, AppCommand, name}}
		default:
			c.Applications[name] = config.Application{Command: []string{product, "app", name}}
		}
		k.family.appNames = append(k.family.appNames, name)
	}
}

func (k *Keeper) wirePanel() (err error) {
	if k.panel, err = hook.OpenPanel(k.home); err != nil {
		return err
	}
	k.panel.Validator = uint32(k.index)
	carriers := map[cue]int{}
	for _, carrier := range schedule.Carriers(k.plan.Workload) {
		carriers[cue{carrier.Entry, carrier.App}] = carrier.Account
	}
	for p, phase := range k.plan.Workload.Phases {
		for i, spike := range phase.Spikes {
			for app := range spike.Apps.All() {
				c := cue{schedule.Entry{Phase: p, Index: i}, app}
				cost := hook.Cost{Phase: p, Index: i, Millis: spike.Cost, CPU: spike.CPU}
				if spike.Kind.Carried() {
					cost.Carrier = k.plan.Accounts[carriers[c]]
				}
				if k.cues[c], err = k.panel.AddCost(app, cost); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// AwaitReady waits until the node serves, has committed a height and, if it is a validator, votes, unless it is not meant to run.
func (k *Keeper) AwaitReady(ctx context.Context) error {
	const poll = 100 * time.Millisecond
	for state := "it does not answer"; ; {
		k.mu.Lock()
		k.family.survey()
		deaths, idle := k.family.deaths, k.idle
		k.mu.Unlock()
		if len(deaths) > 0 {
			return fmt.Errorf("%v: %w: %s", k, ErrDied, deaths[0])
		}
		if idle {
			return nil
		}
		if status, err := k.status(ctx); err == nil {
			if status.Ready && (status.Voting || k.follows()) && status.Height > 0 && appsConnected(status) {
				return nil
			}
			state = fmt.Sprintf("%v at height %d with %d peers: %s", status.Phase, status.Height, status.Peers, status.Detail)
		}
		if !wait.Sleep(ctx, poll) {
			return fmt.Errorf("%v was not ready in time: %s", k, state)
		}
	}
}

// ErrDied marks the death of a process before the run began.
var ErrDied = errors.New("a process died")

// Run stages the validator's faults and spikes, and watches it until ctx ends.
// An error means that the rig has failed, and not the validator.
func (k *Keeper) Run(ctx context.Context, timeline *schedule.Timeline) error {
	group, running := errgroup.WithContext(ctx)
	for _, f := range k.faults {
		if f.strikes(k.index) || f.Action == workload.Partition && !k.follows() {
			group.Go(func() error { return k.stage(running, timeline, f) })
		}
	}
	for p, phase := range k.plan.Workload.Phases {
		for i, spike := range phase.Spikes {
			if !spike.Kind.Carried() {
				group.Go(func() error { return k.cueSpikes(running, timeline, schedule.Entry{Phase: p, Index: i}) })
			}
		}
	}
	group.Go(func() error { return k.sample(running, timeline) })
	group.Go(func() error { return k.limitCache(running) })
	group.Go(func() error { return k.collectRoots(running) })
	group.Go(func() error { return k.collectStages(running, timeline) })
	group.Go(func() error { return k.collectSteps(running) })
	group.Go(func() error { return k.collectTraffic(running, timeline) })
	if err := group.Wait(); ctx.Err() == nil {
		return fmt.Errorf("%v: %w", k, err)
	}
	return k.collectSpikes(timeline)
}

func (k *Keeper) cueSpikes(ctx context.Context, timeline *schedule.Timeline, entry schedule.Entry) error {
	begin, err := timeline.Edge(ctx, entry.Phase)
	if err != nil {
		return err
	}
	for offset, app := range schedule.Spikes(k.plan.Workload, entry, k.index) {
		if err := timeline.Sleep(ctx, begin+offset); err != nil || timeline.Ended(entry.Phase, begin+offset) {
			return err
		}
		k.cues[cue{entry, app}]()
	}
	return nil
}

func (k *Keeper) collectSpikes(timeline *schedule.Timeline) error {
	stalls, err := hook.Stalls(k.home)
	for _, s := range stalls {
		began, cost := timeline.At(s.Began), k.plan.Workload.Phases[s.Phase].Spikes[s.Index].Cost.Duration()
		k.record.Spikes = append(k.record.Spikes, record.Spike{Phase: s.Phase, Index: s.Index, App: s.App, Began: began, Ended: began + cost})
	}
	return err
}

// Close kills the validator, frees all but its home, and returns its record.
func (k *Keeper) Close() (record.Validator, error) {
	errs := []error{k.setDiskDelay(nil)}
	k.family.survey()
	kill(k.family.all()...)
	k.http.CloseIdleConnections()
	if k.stopSigner != nil {
		errs = append(errs, k.stopSigner())
	}
	if k.stopRelays != nil {
		errs = append(errs, k.stopRelays())
	}
	if k.links != nil {
		k.links.relays.Close()
	}
	if k.disk != nil {
		errs = append(errs, k.disk.Close())
	}
	return k.record, errors.Join(errs...)
}
