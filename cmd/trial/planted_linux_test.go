package main

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/megablock/cmd/trial/internal/check"
	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/cmd/trial/internal/report"
)

// networks bounds how many run at once. Each has 52 processes.
var networks = make(chan struct{}, 4)

// TestPlantedBugs proves that the checks can fail. Each bug is planted in a
// network that really runs, and must be found under the rules that it breaks and
// no others. Without a bug, the same workloads must bring no finding.
//
//gate:cores 5
func TestPlantedBugs(t *testing.T) {
	for _, b := range bugs {
		t.Run(b.name, func(t *testing.T) {
			if testing.Short() {
				t.Skip("it runs a network")
			}
			if b.workload == blackout && os.Geteuid() != 0 {
				t.Skip("a power loss needs root")
			}
			t.Parallel()
			networks <- struct{}{}
			defer func() { <-networks }()
			b.judge(t, b.run(t))
		})
	}
}

// run runs the bug's workload with this test binary in the place of the product.
// A link's name tells each process which bug it has.
func (b bug) run(t *testing.T) *report.Report {
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	p := &part{clients: true, shares: 1, validators: []int{0, 1, 2, 3}}
	if b.client != nil {
		p.tamper = func(w record.Witness, config check.Config) record.Witness { return b.client(w, config, p.plan.Network) }
	}
	p.binary, p.overrides.BlockInterval = filepath.Join(t.TempDir(), plantedPrefix+b.name), "200ms"
	if b.scarce {
		p.overrides.Accounts, p.overrides.Window, p.overrides.PublicRate, p.lean = new(10_000), 20, 2000, true
	}
	if err := os.Symlink(self, p.binary); err != nil {
		t.Fatal(err)
	}
	if err := p.read(b.workload); err != nil {
		t.Fatal(err)
	}
	r, err := report.Judge(p.run(t.Context(), t.Output()))
	if err != nil {
		t.Fatal(err)
	}
	var summary bytes.Buffer
	_ = r.WriteText(&summary)
	t.Log(&summary)
	return r
}

func (b bug) judge(t *testing.T, r *report.Report) {
	allowed := slices.Clone(b.also)
	for _, want := range b.want {
		allowed = append(allowed, want.rule)
		if !slices.ContainsFunc(r.Violations, func(f report.Finding) bool { return f.Rule == want.rule && strings.Contains(f.Detail, want.text) }) {
			t.Errorf("no violation of rule %d says %q", want.rule, want.text)
		}
	}
	for _, f := range r.Violations {
		if !slices.Contains(allowed, f.Rule) {
			t.Errorf("rule %d is blamed: %s", f.Rule, f.Detail)
		}
	}
	if len(b.want) > 0 {
		if r.Verdict != report.Failed {
			t.Errorf("the verdict is %q", r.Verdict)
		}
		return
	}
	for _, f := range r.NotRun {
		if !strings.Contains(f.Detail, "generator") { // which may be late on a busy machine
			t.Errorf("not run: %s", f.Detail)
		}
	}
}

const (
	calm      = "testdata/calm.json"
	chartered = "testdata/chartered.json" // calm, for so many heights that the first charter comes into force
	banked    = "testdata/banked.json"
	paying    = "testdata/paying.json"
	blackout  = "testdata/blackout.json"
)

type finding struct {
	rule record.Rule
	text string
}
