package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/client/evm"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/usertext"
	"tidewater.example/megablock/internal/base/wait"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// A validator that has just started is ready a moment before it votes. It is asked so often, a second apart.
const votingProbes = 5

// lastingRisks is [risks], after a short wait for validators that do not vote yet.
func lastingRisks(ctx context.Context, old, next *genesis.Charter, roster genesis.Roster, asking prober) []string {
	for probes := 1; ; probes++ {
		all := asking.probe(ctx)
		found := risks(old, next, roster, all)
		abstaining := slices.ContainsFunc(all, func(s nodeStatus) bool { return s.GetReady() && !s.GetVoting() })
		if found == nil || !abstaining || probes == votingProbes || !wait.Sleep(ctx, time.Second) {
			return found
		}
	}
}

// risks returns why a charter should not be announced yet, by what the validators say of themselves.
// The roster is that in force, with its directions.
func risks(old, next *genesis.Charter, roster genesis.Roster, all networkStatus) (risks []string) {
	statusOf := func(slot int) *apiv1.GetStatusResponse {
		i := slices.IndexFunc(all, func(s nodeStatus) bool {
			return s.err == nil && slot < len(roster) && usertext.SameURL(s.url, roster[slot].API) && s.GetValidator() == roster[slot].Name
		})
		if i < 0 {
			return nil
		}
		return all[i].GetStatusResponse
	}
	needQuorum := func(what string, meets func(slot int) bool) {
		var lacking []string
		for slot, v := range next.Roster {
			if v.Power > 0 && !meets(slot) {
				lacking = append(lacking, v.Name)
			}
		}
		if power := next.Roster.Sum(meets); power < next.Roster.Quorum() {
			risks = append(risks, fmt.Sprintf("only %d of the %d voting power that a quorum needs %s, and not %s", power, next.Roster.Quorum(), what, strings.Join(lacking, ", ")))
		}
	}
	// A node whose signer is away serves its clients, and so is ready.
	ready := func(slot int) bool {
		return statusOf(slot).GetReady() && (roster[slot].Power == 0 && !statusOf(slot).GetSignerAbsent() || statusOf(slot).GetVoting())
	}
	if !slices.Equal(old.Roster, next.Roster) {
		needQuorum("is known to be ready", ready)
	}
	keyed := func(slot int) bool {
		v, status := next.Roster[slot], statusOf(slot)
		return ready(slot) && (v.NodeKey == roster[slot].NodeKey || slices.Equal(status.GetNextKeys(), []string{v.ConsensusKey.String(), v.NodeKey.String()}))
	}
	if !slices.Equal(old.Roster, next.Roster) && risks == nil {
		needQuorum("is ready and has the keys that it will need", keyed)
	}
	if !slices.Equal(old.Roster, next.Roster) && risks == nil {
		// A validator hears only those that dial it, and nothing shows that a new address is right before it holds.
		needQuorum("is ready and stays at its mesh address", func(slot int) bool {
			v := next.Roster[slot]
			return keyed(slot) && (v.Mesh == old.Roster[slot].Mesh || v.Mesh == roster[slot].Mesh || v.Power >= next.Roster.Quorum())
		})
	}
	if next.Format != old.Format {
		// Even the first vote has another result on an earlier release.
		needQuorum(fmt.Sprintf("is known to have a release with format %d", next.Format), func(slot int) bool { return statusOf(slot).GetNewestFormat() >= next.Format })
		for slot, v := range old.Roster {
			if status := statusOf(slot); status != nil && status.GetNewestFormat() < next.Format {
				risks = append(risks, v.Name+" would stop: upgrade it first")
			}
		}
	}
	for slot, v := range next.Roster {
		if !v.IsVacant() && v.ConsensusKey == v.NodeKey && old.Roster.SlotOf(v.NodeKey) < 0 {
			risks = append(risks, v.Name+" would have the same consensus key and node key, which no home has")
		}
		if v.Mesh == "" || slot < len(old.Roster) && v.Mesh == old.Roster[slot].Mesh && v.API == old.Roster[slot].API {
			continue
		}
		if err := v.CheckAddresses(); err != nil {
			risks = append(risks, fmt.Sprintf("nobody could reach %s: its %v", v.Name, err))
		}
	}
	for part, t := range next.Applications {
		if part >= len(old.Applications) || t.ConfigHash != old.Applications[part].ConfigHash {
			if err := checkConfig(t.Application, t.SinglesOnly); err != nil {
				risks = append(risks, fmt.Sprintf("%v (if another program than megablock reads that config, give --force)", err))
			}
		}
		if _, builtIn := apps.Lookup(t.Name); part >= len(old.Applications) && !builtIn {
			needQuorum("is known to have a program for "+t.Name, func(slot int) bool {
				status := statusOf(slot)
				return status != nil && (len(status.GetPrograms()) == 0 || slices.Contains(status.GetPrograms(), t.Name) ||
					evm.IsInstance(t.Application) && slices.Contains(status.GetPrograms(), evmProgram))
			})
		}
		// A queued payment waits for such a program, even if the council changes its mind.
		if next.JoinsLegs(part) && !old.JoinsLegs(part) {
			needQuorum("is known to have a program of "+t.Name+" that takes joined legs", func(slot int) bool {
				apps := statusOf(slot).GetApplications()
				return part < len(apps) && apps[part].GetJoins()
			})
		}
		// One that cannot undo work has one program at a time, which is replaced only afterwards.
		if part < len(old.Applications) && t.Rules != old.Applications[part].Rules && !t.SinglesOnly {
			needQuorum(fmt.Sprintf("is known to have a program of %s with rules %d", t.Name, t.Rules), func(slot int) bool {
				apps := statusOf(slot).GetApplications()
				return part < len(apps) && apps[part].GetNewestRules() >= t.Rules
			})
		}
	}
	return risks
}
