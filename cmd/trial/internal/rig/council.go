package rig

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/cmd/trial/internal/hook"
	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/cmd/trial/internal/schedule"
	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// A Council does what operators do for a workload's amendments, with the product's command. It needs every keeper.
type Council struct {
	Plan    *Plan
	Keepers []*Keeper
	Home    config.Home // a client's
	Client  *client.Client
	Witness record.Witness

	motions   int
	installed bool
}

// Run passes each phase's motion. It stops at one that is refused, or does not hold by the end of its phase.
func (c *Council) Run(ctx context.Context, timeline *schedule.Timeline) error {
	var timers sync.WaitGroup
	defer timers.Wait()
	for p, phase := range c.Plan.Workload.Phases {
		if len(phase.Amend) == 0 || timeline.Reach(ctx, p, 0) != nil {
			continue
		}
		within, cancel := context.WithCancelCause(ctx)
		timers.Go(func() {
			_ = timeline.Reach(within, p+1, 0) // It fails only once cancelled.
			cancel(errors.New("the phase has ended"))
		})
		start, err := c.amend(within, p)
		if cancel(nil); err != nil {
			return fmt.Errorf("the motion of phase %s: %w", phase.Name, err)
		}
		for _, k := range c.subjects(p, workload.HandOver) {
			if c.await(ctx, start+genesis.Notice) == nil { // Until then it is of use.
				_ = k.setIdle(true) // Only a start can fail.
			}
		}
	}
	return nil
}

// subjects returns the validators that a phase changes.
func (c *Council) subjects(phase int, change workload.Change) (keepers []*Keeper) {
	w := c.Plan.Workload
	for _, a := range workload.Amendments(w.Phases[phase:phase+1], change) {
		for _, index := range w.Holders(a.Who, phase) {
			keepers = append(keepers, c.Keepers[index])
		}
	}
	return keepers
}

func (c *Council) successor(k *Keeper) *Keeper {
	count := c.Plan.Workload.Validators
	return c.Keepers[count+k.index%count]
}

// amend passes a phase's motion, and returns its first height once that has come.
func (c *Council) amend(ctx context.Context, phase int) (format.Height, error) {
	for _, k := range c.subjects(phase, workload.HandOver) {
		for status, _ := c.successor(k).status(ctx); !status.GetReady(); status, _ = c.successor(k).status(ctx) {
			if !wait.Sleep(ctx, genesis.MinBlockInterval) {
				return 0, fmt.Errorf("the successor of validator %d is not ready (%w): %s", k.index, context.Cause(ctx), status.GetDetail())
			}
		}
	}
	ofValidators, err := c.prepareValidators(phase)
	if err != nil {
		return 0, err
	}
	ofApplications, err := c.prepareApplications(ctx, phase)
	if err != nil {
		return 0, err
	}
	start, err := c.vote(ctx, phase, strings.Join(append(ofValidators, ofApplications...), ", "))
	if err != nil {
		return 0, err
	}
	c.Plan.Log.Info("a motion has passed", "phase", c.Plan.Workload.Phases[phase].Name, "holds from", start)
	for _, k := range c.subjects(phase, workload.Join) {
		if err := c.successor(k).setIdle(false); err != nil {
			return 0, err
		}
	}
	if err := c.await(ctx, start); err != nil {
		return 0, err
	}
	return start, c.count(ctx, c.Client)
}

func public(key ed25519.PrivateKey) string { return "@" + format.AddressOf(key).Checksummed() }

// prepareValidators returns a phase's calls for validators, and makes the keys that those name.
func (c *Council) prepareValidators(phase int) (calls []string, err error) {
	w, nodes, network := c.Plan.Workload, c.Plan.Network.Nodes, c.Plan.Network.Genesis.Hash()
	for _, k := range c.subjects(phase, workload.Join) {
		n, site := &nodes[c.successor(k).index], c.Plan.Sites[c.successor(k).index]
		calls = append(calls, fmt.Sprintf("add %s %s %s %s %q %q %v", n.Name, public(n.ConsensusKey), public(n.NodeKey), public(n.OperatorKey), site.Mesh, "http://"+site.API,
			genesis.ProveKeys(network, n.Name, n.ConsensusKey, n.NodeKey, format.AddressOf(n.OperatorKey))))
	}
	for _, k := range c.subjects(phase, workload.HandOver) {
		calls = append(calls, fmt.Sprintf("validator %s power %d, remove %s", nodes[c.successor(k).index].Name, w.Powers()[k.index%w.Validators], nodes[k.index].Name))
	}
	for _, k := range c.subjects(phase, workload.Rotate) {
		next := func(kind, file string) ed25519.PrivateKey {
			seed := w.Derive(kind, k.index, phase)
			key := ed25519.NewKeyFromSeed(seed[:])
			err = errors.Join(err, keyfile.Save(file, key))
			return key
		}
		node := next("node key", k.home.Successor().NodeKeyFile()) // first, as by 'megablock amend keys'
		name, consensus := nodes[k.index].Name, next("consensus key", k.home.Successor().ConsensusKeyFile())
		calls = append(calls, fmt.Sprintf("rotate %s %s %s %v", name, public(consensus), public(node), genesis.ProveKeys(network, name, consensus, node, format.Address{})))
	}
	return calls, err
}

// prepareApplications returns a phase's calls for applications, and puts their programs in place.
func (c *Council) prepareApplications(ctx context.Context, phase int) (calls []string, err error) {
	for _, a := range c.Plan.Workload.Phases[phase].Amend {
		name := ""
		if a.App != nil {
			name = c.Plan.Network.Genesis.Applications[*a.App].Name
		}
		switch a.Action {
		case workload.Install:
			for _, k := range c.Keepers {
				err = errors.Join(err, k.install())
			}
			calls, c.installed = append(calls, fmt.Sprintf(`install %s 1 bundles ""`, workload.Added)), true
		case workload.Upgrade:
			for _, k := range c.Keepers {
				if err := k.upgrade(ctx, *a.App); err != nil {
					return nil, err
				}
			}
			calls = append(calls, fmt.Sprintf("application %s rules %d", name, workload.UpgradedRules))
		case workload.Suspend:
			calls = append(calls, "application "+name+" state suspended")
		case workload.Resume:
			calls = append(calls, "application "+name+" state running")
		}
	}
	return calls, err
}

// vote has the operators vote until a motion passes, and returns the height from which it holds.
func (c *Council) vote(ctx context.Context, phase int, calls string) (format.Height, error) {
	c.motions++
	args := []string{"amend", "--json", "--home", string(c.Home), "--motion", fmt.Sprint(c.motions), calls}
	for _, index := range c.Plan.Workload.Holders(nil, phase) {
		args = append(args, "--key", c.Keepers[index].home.OperatorKeyFile())
	}
	var complaint bytes.Buffer
	command := exec.CommandContext(ctx, c.Plan.Product, args...)
	command.Stderr = &complaint
	output, err := command.Output()
	var result struct{ Start format.Height }
	if err != nil || json.Unmarshal(output, &result) != nil || result.Start == 0 {
		return 0, fmt.Errorf("it was not announced (%w): %s%s", errors.Join(err, context.Cause(ctx)), complaint.Bytes(), output)
	}
	return result.Start, nil
}

func (c *Council) await(ctx context.Context, height format.Height) error {
	for c.Client.Height() < height {
		if !wait.Sleep(ctx, genesis.MinBlockInterval) {
			return fmt.Errorf("the chain is at height %d of %d: %w", c.Client.Height(), height, context.Cause(ctx))
		}
	}
	return nil
}

// count has a transaction applied by the added application, if there is one. The witness judges its output.
func (c *Council) count(ctx context.Context, through *client.Client) error {
	if !c.installed {
		return nil
	}
	tx, err := through.Sign(client.Transaction{Key: c.Plan.Network.Nodes[0].OperatorKey, Legs: []format.Leg{client.Leg(workload.Added, "count")}})
	if err != nil {
		return err
	}
	c.Witness.Sent(record.Sent{ID: tx.ID, Bytes: tx.Bytes, Legs: tx.Legs, FailLeg: -1})
	receipt, err := through.SubmitSigned(ctx, tx)
	if err != nil {
		return fmt.Errorf("a call of %s: %w", workload.Added, err)
	}
	if c.Witness.Received(record.Received{Receipt: receipt.Receipt, Certificate: receipt.Certificate.Bytes}); receipt.Outcome.Status != format.Applied {
		return fmt.Errorf("a call of %s was %v", workload.Added, receipt.Outcome)
	}
	return nil
}

// Welcome checks, after [Council.Run], that a client which has only the genesis and
// the address of any one of the last validators reaches the newest height.
func (c *Council) Welcome(ctx context.Context) error {
	for _, index := range c.Plan.Workload.Holders(nil, len(c.Plan.Workload.Phases)) {
		if err := c.welcomeAt(ctx, index); err != nil {
			return fmt.Errorf("a new client of validator %d: %w", index, err)
		}
	}
	return nil
}

func (c *Council) welcomeAt(ctx context.Context, index int) error {
	g, err := genesis.Load(c.Home.GenesisFile())
	if err != nil {
		return err
	}
	endpoints := []client.Endpoint{{URL: "http://" + c.Plan.Sites[index].API}}
	newcomer, err := client.New(client.Config{Genesis: g, Endpoints: endpoints, Dir: c.Home.Path(fmt.Sprint("newcomer", index))})
	if err != nil {
		return err
	}
	defer newcomer.Close()
	for tip := c.Client.Height(); newcomer.Height() < tip; wait.Sleep(ctx, genesis.MinBlockInterval) {
		if _, err := newcomer.Sync(ctx); err != nil {
			return fmt.Errorf("at height %d of %d: %w", newcomer.Height(), tip, err)
		}
	}
	return c.count(ctx, newcomer)
}

// setIdle ends the validator for good, or starts it for the first time.
func (k *Keeper) setIdle(idle bool) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.idle = idle; idle {
		k.family.survey()
		kill(k.family.all()...)
	}
	return k.settle()
}

// install names the added application's program in the configuration.
func (k *Keeper) install() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	c := &k.plan.Network.Nodes[k.index].Config
	c.Applications[workload.Added] = config.Application{Command: []string{k.plan.StandIn, AppCommand, workload.Added}}
	return c.Save(k.home.ConfigFile())
}

// upgrade replaces an application's program, and waits until the node, if it runs, has the new one at work.
func (k *Keeper) upgrade(ctx context.Context, app workload.App) error {
	if err := hook.InstallUpgrade(k.home, app); err != nil {
		return err
	}
	k.mu.Lock()
	k.family.survey()
	kill(&k.family.apps[app])
	k.mu.Unlock()
	for wait.Sleep(ctx, genesis.MinBlockInterval) {
		status, err := k.status(ctx)
		if err != nil || slices.ContainsFunc(status.Applications, isUpgraded) {
			return nil
		}
	}
	return fmt.Errorf("validator %d does not run the new program: %w", k.index, context.Cause(ctx))
}

func isUpgraded(app *apiv1.ApplicationStatus) bool {
	return app.Connected && app.NewestRules == workload.UpgradedRules
}
