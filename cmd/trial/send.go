package main

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/cmd/trial/internal/load"
	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/cmd/trial/internal/report"
	"tidewater.example/megablock/cmd/trial/internal/rig"
	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/node/config"
)

// A clientSide is this machine's clients, one for each of its regions, and
// the witness of what they do.
type clientSide struct {
	clients     []*client.Client
	ofFollowers *client.Client // or nil
	witness     record.Witness
	home        config.Home
}

func (p *part) newClientSide(ctx context.Context, beside *errgroup.Group) (*clientSide, error) {
	home := config.Home(filepath.Join(p.dir, "client"))
	if err := p.plan.Network.WriteGenesis(home); err != nil {
		return nil, err
	}
	g, err := genesis.Load(home.GenesisFile())
	if err != nil {
		return nil, err
	}
	side := &clientSide{home: home}
	if side.witness, err = p.newWitness(g); err != nil {
		return nil, err
	}
	if err := p.dialFollowers(ctx, side, g); err != nil {
		return nil, err
	}
	for _, region := range p.regions() {
		var relays rig.Relays
		endpoints, err := p.plan.Endpoints(region, &relays)
		beside.Go(func() error { return relays.Run(ctx) })
		var c *client.Client
		if err == nil {
			c, err = client.New(client.Config{Genesis: g, Dir: home.Path("load"), Endpoints: endpoints, Retry: load.Retry(p.workload.Client, workload.DefaultStream())})
		}
		if err != nil {
			side.close()
			return nil, err
		}
		side.clients = append(side.clients, c)
	}
	return side, nil
}

// regions returns the regions whose clients this share stands for.
func (p *part) regions() []int {
	network := p.workload.Network
	regions := []int{p.share % network.Regions}
	for r := p.share + p.shares; r < network.Regions && network.RTT > 0 && !p.overrides.RealDelay; r += p.shares {
		regions = append(regions, r)
	}
	return regions
}

func (s *clientSide) sync(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, c := range s.clients {
		group.Go(func() error {
			if _, err := c.Sync(ctx); err != nil {
				return fmt.Errorf("the network was not ready in time: %w", err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (s *clientSide) close() {
	for _, c := range s.clients {
		c.Close()
	}
}

// send sends this share of the load, and has it audited.
func (p *part) send(ctx context.Context, beside *errgroup.Group, side *clientSide, progress io.Writer) error {
	generator := load.New(load.Config{
		Workload: p.workload, Genesis: p.plan.Network.Genesis, Accounts: p.accounts, Share: p.share, Shares: p.shares,
		Clients: side.clients, OfFollowers: side.ofFollowers, Mode: p.workload.Client, Timeline: p.timeline, Witness: side.witness,
		EdgeSignatures: p.overrides.EdgeSignatures,
	})
	beside.Go(func() error {
		if err := side.witness.Run(ctx); ctx.Err() == nil {
			return fmt.Errorf("the checker stopped: %w", err)
		}
		return nil
	})
	sending, sent := context.WithCancel(ctx)
	beside.Go(func() error {
		p.showProgress(sending, generator, progress)
		return nil
	})
	welcome := p.amend(ctx, beside, side)
	result, err := generator.Run(ctx)
	sent()
	if err == nil {
		testimony := p.audit(ctx, side.witness, welcome)
		result.Add(testimony.Findings)
		result.Roots = testimony.Roots
	}
	p.record.Clients = append(p.record.Clients, result)
	return err
}

func (p *part) audit(ctx context.Context, witness record.Witness, welcome func(context.Context) record.Findings) record.Testimony {
	p.log.Info("auditing")
	drained := p.timeline.Edges()[len(p.workload.Phases)] + p.workload.Drain.Duration()
	// A validator that the last fault struck has the drain in which to come back,
	// so that what it then says is checked too.
	recovering, cancel := context.WithTimeout(ctx, drained-p.timeline.Now())
	defer cancel()
	if err := p.awaitValidators(recovering); err != nil {
		p.log.Warn("at the end of the drain", "error", err)
	}
	allowed := p.linger
	if p.local() {
		allowed = localAuditTime
	}
	auditing, cancel := context.WithTimeout(ctx, drained+allowed-p.timeline.Now())
	defer cancel()
	findings := welcome(auditing)
	testimony := witness.Audit(auditing)
	testimony.Add(findings)
	return testimony
}

// showProgress prints a line now and then, and more seldom in a long run.
func (p *part) showProgress(ctx context.Context, generator *load.Generator, w io.Writer) {
	const mostLines = 250
	period := max(5*time.Second, (p.workload.Duration.Duration() / mostLines).Round(5*time.Second))
	for at := period; p.timeline.Sleep(ctx, at) == nil; at += period {
		name := "drain"
		if phase := p.timeline.Phase(at - 1); phase < len(p.workload.Phases) {
			name = p.workload.Phases[phase].Name
		}
		recent, waiting, height := generator.Progress()
		quantile := func(q float64) report.Number { return report.Number(recent.Latency.Quantile(q, recent.Answered)) }
		fmt.Fprintf(w, "%5.0f s  %-16s height %-6d sent %6.0f/s  final %6.0f/s  p50 %5v ms  p99 %5v ms  waiting %d\n",
			at.Seconds(), name, height, float64(recent.Sent)/period.Seconds(), float64(recent.Answered)/period.Seconds(),
			quantile(0.5), quantile(0.99), waiting)
	}
}
