package rig

import (
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/cmd/trial/internal/machine"
	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/internal/config"
	"tidewater.example/megablock/internal/testnet"
)

// idleNode has one application, the ledger, and does nothing.
const idleNode = `#!/bin/sh
cd "$MEGABLOCK_HOME" && mkdir -p run
echo "panic: planted" > logs/ledger.log
sleep 600 &
echo $! > run/next && mv run/next run/app.ledger.pid
wait
exec sleep 600
`

// keep starts validator 0 of a workload with the given faults, and waits for its ledger.
func keep(t *testing.T, list ...workload.Fault) *Keeper {
	t.Helper()
	w := &workload.Workload{Validators: 4, Network: workload.Network{Regions: 1}, Phases: []workload.Phase{{Faults: list}}}
	plan := &Plan{Workload: w, Product: filepath.Join(t.TempDir(), "node"), Log: slog.New(slog.DiscardHandler)}
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	must(os.WriteFile(plan.Product, []byte(idleNode), 0o700))
	var err error
	plan.Sites, err = LocalSites(w.Validators)
	must(err)
	spec := testnet.Spec{Applications: apps.Genesis(1)}
	for _, site := range plan.Sites {
		spec.Nodes = append(spec.Nodes, testnet.NodeSpec{Power: 1, Mesh: site.Mesh, API: site.API})
	}
	plan.Network, err = testnet.New(spec)
	must(err)
	k, err := Start(plan, 0, config.Home(t.TempDir()), nil)
	must(err)
	t.Cleanup(func() {
		awaitLedger(k)
		_, err := k.Close()
		must(err)
	})
	awaitLedger(k)
	return k
}

func awaitLedger(k *Keeper) {
	for k.family.running() && k.family.apps[0].pid == 0 && len(k.record.Violations) == 0 {
		k.family.survey()
	}
}

func TestFaultsMayOverlapAndCauseNoViolation(t *testing.T) {
	k := keep(t, workload.Fault{Action: workload.Pause}, workload.Fault{Action: workload.Kill}, workload.Fault{Action: workload.Wipe})
	pause, kill, wipe := k.faults[0], k.faults[1], k.faults[2]
	first, ledger, left := k.family.node.pid, k.family.apps[0].pid, filepath.Join(k.data, "state")
	_ = os.WriteFile(left, nil, 0o600)
	for _, f := range []*fault{pause, kill, wipe} {
		if _, err := k.strike(f); err != nil {
			t.Fatal(err)
		}
	}
	for _, pid := range []int{first, ledger} {
		if _, alive := machine.Inspect(pid); alive {
			t.Errorf("process %d survived", pid)
		}
	}
	if _, err := os.Stat(left); err == nil || k.count(pause) != 2 || k.count(kill) != 2 || k.count(wipe) != 1 {
		t.Errorf("deeds %v; the data: %v", k.deeds, err)
	}
	if err := k.undo(kill); err != nil || k.family.running() {
		t.Errorf("it runs while it is being wiped: %v", err)
	}
	if err := k.undo(wipe); err != nil || !k.family.node.paused {
		t.Errorf("it did not come back paused: %v", err)
	}
	if err := k.undo(pause); err != nil || k.takeStock(record.Sample{}) != nil || len(k.record.Violations) > 0 {
		t.Errorf("%v, %v", err, k.record.Violations)
	}
}

func TestAnUnexpectedDeathIsAViolation(t *testing.T) {
	k := keep(t)
	_ = syscall.Kill(k.family.apps[0].pid, syscall.SIGKILL)
	for len(k.record.Violations) == 0 {
		_ = k.takeStock(record.Sample{})
		runtime.Gosched()
	}
	if v := k.record.Violations[0]; v.Rule != record.RuleSurvival || !strings.Contains(v.Detail, "ledger ended: panic: planted") {
		t.Errorf("%+v", v)
	}
}

func TestAPartitionCutsOnlyAcrossItsEdge(t *testing.T) {
	both := &fault{Fault: workload.Fault{Action: workload.Partition}, victims: []int{0, 1}}
	oneWay := &fault{Fault: workload.Fault{Action: workload.Partition, OneWay: true}, victims: []int{0, 1}}
	got := [...]bool{both.cuts(0, 1), both.cuts(0, 2), both.cuts(2, 0), both.cuts(2, 3), oneWay.cuts(0, 2), oneWay.cuts(2, 0)}
	if want := [...]bool{false, true, true, false, true, false}; got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}
