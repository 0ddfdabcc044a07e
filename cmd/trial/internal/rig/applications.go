package rig

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"net"
	"strconv"

	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/cmd/trial/internal/schedule"
	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/node/config"
)

// remote returns where a validator's application listens on its own machine,
// and the key that it has there.
func (p *Plan) remote(validator int, app workload.App) (host, port string, key ed25519.PrivateKey) {
	site, seed := p.ApplicationSites[validator], p.Workload.Derive("application", validator, app)
	return site.Host, strconv.Itoa(site.Port + int(app)), ed25519.NewKeyFromSeed(seed[:])
}

// Applications are those of one validator, on a machine apart from it, where an
// operator would run them. Call [Applications.Run] and then [Applications.Close].
type Applications struct {
	plan      *Plan
	home      config.Home
	processes [workload.AppCount]process
	record    record.Applications
}

// StartApplications starts a validator's applications, on the given cores or on any.
func StartApplications(plan *Plan, index int, home config.Home, cores []int) (*Applications, error) {
	a := &Applications{plan: plan, home: home, record: record.Applications{Index: index}}
	err := plan.Network.WriteGenesis(home)
	for app := range workload.AllApps.All() {
		if err == nil {
			err = a.start(app, cores)
		}
	}
	if err != nil {
		a.Close()
		return nil, fmt.Errorf("the applications of validator %d: %w", index, err)
	}
	return a, nil
}

func (a *Applications) start(app workload.App, cores []int) error {
	g := a.plan.Network.Genesis
	host, port, key := a.plan.remote(a.record.Index, app)
	if !net.ParseIP(host).IsLoopback() {
		host = ""
	}
	name := g.Applications[app].Name
	keyFile := a.home.Path(name + ".key")
	if err := keyfile.Save(keyFile, key); err != nil {
		return err
	}
	_, err := a.processes[app].start(a.home.LogFile(name), cores, nil, a.plan.Product, "app", name, "--",
		"--genesis", a.home.GenesisFile(), "--dir", a.home.Path(name), "--listen", "tls:"+net.JoinHostPort(host, port),
		"--key", keyFile, "--node-key", g.Validators[a.record.Index].NodeKey.String())
	return err
}

// remoteApplication returns how a validator reaches one of its applications.
func (p *Plan) remoteApplication(validator int, app workload.App) config.Application {
	host, port, key := p.remote(validator, app)
	return config.Application{Address: "tls:" + net.JoinHostPort(host, port), Key: format.AddressOf(key)}
}

// Run records the applications' costs and deaths at every tick, until ctx ends.
func (a *Applications) Run(ctx context.Context, timeline *schedule.Timeline) {
	for tick := range ticks(ctx, timeline) {
		sample := record.Sample{Tick: tick}
		var used usage
		for app := range workload.AllApps.All() {
			if p := &a.processes[app]; p.pid != 0 && !p.account(&used) {
				*p = process{}
				name := a.plan.Network.Genesis.Applications[app].Name
				detail := fmt.Sprintf("validator %d: %s ended: %s", a.record.Index, name, lastWords(a.home.LogFile(name)))
				a.record.Violations = append(a.record.Violations, record.Violation{Rule: record.RuleSurvival, At: sample.At(), Detail: detail})
			}
		}
		if sample.MemoryMiB = uint32(used.resident >> 20); tick > 0 {
			sample.AppsMillis = uint32(used.cpu.Milliseconds())
		}
		a.record.Samples = append(a.record.Samples, sample)
	}
}

// Close kills the applications, and returns their record.
func (a *Applications) Close() record.Applications {
	for i := range a.processes {
		kill(&a.processes[i])
	}
	return a.record
}
