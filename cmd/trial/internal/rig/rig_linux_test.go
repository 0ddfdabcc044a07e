package rig

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"golang.org/x/sys/unix"

	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/cmd/trial/internal/machine"
	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/testnet"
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
	return keepAt(t, must.Get(LocalSites(4)), list...)
}

func keepAt(t *testing.T, sites []Site, list ...workload.Fault) *Keeper {
	t.Helper()
	w := &workload.Workload{Validators: len(sites), Network: workload.Network{Regions: 1}, Phases: []workload.Phase{{Faults: list}}}
	plan := &Plan{Workload: w, Sites: sites, Product: filepath.Join(t.TempDir(), "node"), Log: slog.New(slog.DiscardHandler)}
	check(t, os.WriteFile(plan.Product, []byte(idleNode), 0o700))
	spec := testnet.Spec{Applications: apps.Genesis(1)}
	for _, site := range plan.Sites {
		spec.Nodes = append(spec.Nodes, testnet.NodeSpec{Power: 1, Mesh: site.Mesh, API: site.API})
	}
	plan.Network = must.Get(testnet.New(spec))
	k, err := Start(plan, 0, config.Home(t.TempDir()), nil)
	check(t, err)
	t.Cleanup(func() {
		awaitLedger(k)
		_, err := k.Close()
		check(t, err)
	})
	awaitLedger(k)
	return k
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func awaitLedger(k *Keeper) {
	for k.family.running() && k.family.apps[0].pid == 0 && len(k.record.Violations) == 0 {
		k.family.survey()
	}
}

func TestFaultsMayOverlapAndCauseNoViolation(t *testing.T) {
	k := keep(t, workload.Fault{Action: workload.Pause}, workload.Fault{Action: workload.Kill}, workload.Fault{Action: workload.Wipe})
	pause, kill, wipe := k.faults[0], k.faults[1], k.faults[2]
	first, ledger, left := k.family.node.pid, k.family.apps[0].pid, filepath.Join(k.stored, "state")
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

func TestASlowCPUHoldsThroughARestartAndThenEnds(t *testing.T) {
	all := len(must.Get(machine.Cores()))
	if all < 2 {
		t.Skip("this machine has no core to take away")
	}
	k := keep(t, workload.Fault{Action: workload.SlowCPU, Share: 0.5}, workload.Fault{Action: workload.Kill})
	slow, kill, half := k.faults[0], k.faults[1], (all+1)/2
	expect := func(want int) {
		t.Helper()
		awaitLedger(k)
		for _, p := range []process{k.family.node, k.family.apps[0]} {
			var cores unix.CPUSet
			if check(t, unix.SchedGetaffinity(p.pid, &cores)); cores.Count() != want {
				t.Errorf("a process has %d cores, want %d", cores.Count(), want)
			}
		}
	}
	must.Get(k.strike(slow))
	expect(half)
	must.Get(k.strike(kill))
	check(t, k.undo(kill))
	expect(half)
	if got := k.count(slow); got != uint64(all-half) {
		t.Errorf("it counts %d of %d cores as taken", got, all)
	}
	check(t, k.undo(slow))
	expect(all)
}

// An earlier release would refuse any setting that has been added since.
func TestAValidatorsConfigurationHoldsOnlyWhatTheTrialSets(t *testing.T) {
	k := keep(t)
	if text := string(must.Get(os.ReadFile(k.home.ConfigFile()))); strings.Contains(text, "halt_height") || strings.Contains(text, "[log]") {
		t.Errorf("it states defaults:\n%s", text)
	}
	if diff := cmp.Diff(k.plan.Network.Nodes[0].Config, must.Get(config.Load(k.home.ConfigFile())), cmpopts.EquateEmpty()); diff != "" {
		t.Errorf("it has lost settings:\n%s", diff)
	}
}

// inBothModes runs a test on the sites of a run on one machine, and of one on many.
func inBothModes(t *testing.T, test func(*testing.T, []Site)) {
	t.Run("one machine", func(t *testing.T) { test(t, must.Get(LocalSites(4))) })
	t.Run("many machines", func(t *testing.T) {
		test(t, must.Get(HostSites([]string{"a.example", "b.example", "c.example", "d.example"})))
	})
}

// signersFiles returns the files of the signer's record, where the node would look for them.
func signersFiles(k *Keeper) []string {
	dir := k.home.SignerDir(must.Get(config.Load(k.home.ConfigFile())))
	return must.Get(filepath.Glob(filepath.Join(dir, "*")))
}

func TestAWipeDeletesTheSignersRecord(t *testing.T) {
	inBothModes(t, func(t *testing.T, sites []Site) {
		k := keepAt(t, sites, workload.Fault{Action: workload.Wipe})
		if len(signersFiles(k)) == 0 {
			t.Fatal("there is no record to begin with")
		}
		must.Get(k.strike(k.faults[0]))
		if left := signersFiles(k); len(left) > 0 {
			t.Errorf("the wipe left %v", left)
		}
	})
}

func TestAPowerLossDropsTheSignersUnsyncedWrites(t *testing.T) {
	dir := t.TempDir()
	disk, err := machine.NewDisk(filepath.Join(dir, "image"), filepath.Join(dir, "disk"))
	if err != nil {
		t.Skipf("this machine cannot stage a power loss: %v", err)
	}
	check(t, disk.Close())

	inBothModes(t, func(t *testing.T, sites []Site) {
		k := keepAt(t, sites, workload.Fault{Action: workload.PowerLoss})
		path := signersFiles(k)[0]
		synced := must.Get(os.ReadFile(path))
		before := must.Get(os.Stat(path)).Sys().(*syscall.Stat_t).Ino
		file := must.Get(os.OpenFile(path, os.O_WRONLY, 0))
		must.Get(file.WriteString("never synced"))
		check(t, file.Close())

		must.Get(k.strike(k.faults[0]))
		if !bytes.Equal(must.Get(os.ReadFile(path)), synced) {
			t.Error("the record is not what was last synced")
		}
		if must.Get(os.Stat(path)).Sys().(*syscall.Stat_t).Ino != before {
			t.Error("the record is another file now, which the signer would take for a copy")
		}
	})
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
