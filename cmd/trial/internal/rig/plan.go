// Package rig runs real validators and does to them what a workload says.
//
// Each validator has a [Keeper], which starts it, stages its faults and spikes
// by the clock, and watches it. Keepers never talk to each other or to the
// clients, so it makes no difference whether they share a process or a network.
package rig

import (
	"log/slog"
	"slices"

	"tidewater.example/megablock/cmd/trial/internal/schedule"
	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/node/testnet"
)

// A Plan is what the keepers of one run have in common.
type Plan struct {
	Workload *workload.Workload
	Network  *testnet.Network
	Accounts []format.Address
	Sites    []Site
	// ApplicationSites, unless nil, says where each validator's applications run apart from it.
	ApplicationSites []Place
	// RealDelay says that the machines' own network separates the regions.
	RealDelay bool
	// Product is the megablock binary. StandIn is the trial binary, which runs
	// only the validators and applications that need a hook. Skewed is the
	// product as built for a wrong clock, if [Plan.Skews] asks for it.
	Product, StandIn, Skewed string
	Log                      *slog.Logger

	// FollowerThreads is a follower's share of this machine's cores, which Go would take from a container's limit.
	FollowerThreads int

	followerSites []Site
}

// Skews reports whether one of the validators ever has a wrong clock.
func (p *Plan) Skews(validators ...int) bool {
	all := faultsOf(p.Workload)
	return slices.ContainsFunc(validators, func(v int) bool { return len(all.on(v, workload.WrongClock)) > 0 })
}

// A fault is one of the workload's, with its place and its victims.
type fault struct {
	workload.Fault
	schedule.Entry
	victims []int
}

func (f *fault) strikes(validator int) bool { return slices.Contains(f.victims, validator) }

// cuts reports whether the fault loses what one validator sends to another.
func (f *fault) cuts(from, to int) bool {
	return f.Action == workload.Partition && f.strikes(from) != f.strikes(to) && (!f.OneWay || f.strikes(from))
}

// faults is any list of them: all of a workload's, or those in force.
type faults []*fault

func faultsOf(w *workload.Workload) faults {
	var all faults
	for p, phase := range w.Phases {
		for i, f := range phase.Faults {
			all = append(all, &fault{f, schedule.Entry{Phase: p, Index: i}, w.Holders(f.Who, p)})
		}
	}
	return all
}

// on returns those of the faults that do one of the actions to a validator.
func (fs faults) on(validator int, actions ...workload.Action) faults {
	return slices.DeleteFunc(slices.Clone(fs), func(f *fault) bool {
		return !f.strikes(validator) || !slices.Contains(actions, f.Action)
	})
}

// whole reports whether one of the faults names no application.
func (fs faults) whole() bool {
	return slices.ContainsFunc(fs, func(f *fault) bool { return f.App == nil })
}

// apps returns the applications that the faults name.
func (fs faults) apps() workload.Apps {
	var apps workload.Apps
	for _, f := range fs {
		if f.App != nil {
			apps |= workload.AppsOf(*f.App)
		}
	}
	return apps
}

func (fs faults) cut(from, to int) bool {
	return slices.ContainsFunc(fs, func(f *fault) bool { return f.cuts(from, to) })
}

// Honest returns the validators that are never Byzantine and never diverge.
func Honest(w *workload.Workload) []int {
	var honest []int
	all := faultsOf(w)
	for validator := range w.Nodes() {
		if len(all.on(validator, workload.Byzantine, workload.Diverge)) == 0 {
			honest = append(honest, validator)
		}
	}
	return honest
}
