package pace

import (
	"context"
	"flag"
	"log/slog"
	"os"
	"os/exec"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/client"
	"tidewater.example/megablock/cmd/trial/internal/check"
	"tidewater.example/megablock/cmd/trial/internal/load"
	"tidewater.example/megablock/cmd/trial/internal/machine"
	"tidewater.example/megablock/cmd/trial/internal/model"
	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/cmd/trial/internal/rig"
	"tidewater.example/megablock/cmd/trial/internal/schedule"
	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/node/testnet"
)

var (
	rate       = flag.Float64("rate", 2000, "transactions a second")
	seconds    = flag.Float64("seconds", 2, "how long to send them")
	mode       = flag.String("client", "shipped", "even or shipped")
	cores      = flag.Int("cores", 8, "of the generator; the stand-in has the rest")
	validators = flag.Int("validators", 8, "how many endpoints the stand-in has")
	stall      = flag.Duration("stall", 0, "how long the stand-in commits nothing, once, so that it refuses and clients retry")
)

// addressesVariable makes this program the stand-in, and says where it listens.
const addressesVariable = "PACE_ADDRESSES"

func TestMain(m *testing.M) {
	flag.Parse()
	if addresses := strings.Fields(os.Getenv(addressesVariable)); len(addresses) > 0 {
		w, g, accounts := setting(addresses)
		load.ReserveHeap(context.Background(), w, 1)
		runStandIn(g, accounts.Addresses, addresses)
	}
	os.Exit(m.Run())
}

// setting returns the traffic of peak.json, at the flags' rate, and a network for it.
func setting(addresses []string) (*workload.Workload, *genesis.Genesis, *load.Accounts) {
	w := must.Get(workload.Parse(must.Get(os.ReadFile("../../../../workloads/peak.json"))))
	must.Get(w.Override(workload.Overrides{Rate: rate, Validators: validators, Accounts: new(int(10 * *rate)), Only: []string{"peak"}}))
	reads := w.Streams["reads"]
	reads.Reads = map[workload.ReadKind]float64{workload.ReadRoots: 1}
	w.Streams["reads"], w.Phases[0].Seconds = reads, workload.Seconds(*seconds)
	accounts := load.NewAccounts(w)
	spec := testnet.Spec{Seed: "pace", Time: time.Unix(1_800_000_000, 0), Applications: apps.Genesis(len(accounts.Addresses))}
	for _, address := range addresses {
		spec.Nodes = append(spec.Nodes, testnet.NodeSpec{Power: 1, Mesh: address, API: address})
	}
	g := must.Get(testnet.New(spec)).Genesis
	for i := range g.Validators {
		copy(g.Validators[i].ConsensusKey[:], certificatetest.Key(i)[32:])
	}
	return w, g, accounts
}

func BenchmarkGenerator(b *testing.B) {
	addresses, all := must.Get(testnet.FreeAddresses(*validators)), must.Get(machine.Cores())
	own := min(*cores, len(all))
	standIn := exec.Command(os.Args[0], os.Args[1:]...)
	standIn.Env, standIn.Stderr = append(os.Environ(), addressesVariable+"="+strings.Join(addresses, " ")), os.Stderr
	must.Get(machine.Start(standIn, all[own:]))
	defer func() { _ = standIn.Process.Kill() }()
	w, g, accounts := setting(addresses)
	if err := machine.Confine(all[:own]); err != nil {
		b.Fatal(err)
	}
	defer func() { _ = machine.Confine(all) }()
	defer debug.SetGCPercent(debug.SetGCPercent(load.GCPercent))

	ctx, stop := context.WithCancel(b.Context())
	defer stop()
	load.ReserveHeap(ctx, w, 1)
	c := must.Get(client.New(client.Config{Genesis: g}))
	must.Get(c.Sync(ctx))
	var timeline *schedule.Timeline
	checker := must.Get(check.New(check.Config{
		Genesis: g, Accounts: accounts.Addresses, Shares: 1, Honest: rig.Honest(w), FirstRules: model.NewestRules,
		Now: func() time.Duration { return timeline.Now() }, Log: slog.New(slog.DiscardHandler),
	}))
	timeline = schedule.New(w, time.Now().Add(2*time.Second))
	go func() { _ = checker.Run(ctx) }()
	before, _ := machine.Inspect(os.Getpid())
	result := must.Get(load.New(load.Config{
		Workload: w, Genesis: g, Accounts: accounts, Shares: 1, Clients: []*client.Client{c},
		Mode: must.Get(workload.ParseClient(*mode)), Timeline: timeline, Witness: checker,
	}).Run(ctx))
	after, _ := machine.Inspect(os.Getpid())

	// The checker has this long to catch up. The stand-in cannot answer the rest of an audit.
	auditing, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	result.Add(checker.Audit(auditing).Findings)
	sent := judge(b, result)
	b.ReportMetric(float64((after.CPU-before.CPU).Microseconds())/float64(sent), "µs/tx")
	b.ReportMetric(float64(after.Resident>>20), "MiB")
	b.ReportMetric(machine.SampleVerify(auditing)[0], "yardstick")
	b.ReportMetric(0, "ns/op")
}

// judge fails on a wrong or missing answer. Lateness depends on the machine, so it is a figure.
func judge(b *testing.B, result record.Client) (sent uint64) {
	var all record.Tally
	for _, cell := range result.Cells {
		if !cell.Read {
			all.Merge(cell.Tally)
		}
	}
	if len(result.Violations) > 0 || all.Answered < all.Sent {
		b.Errorf("%d of %d were answered; violations: %v", all.Answered, all.Sent, result.Violations)
	}
	lapses := 0
	for _, lapse := range result.NotRun {
		if !strings.Contains(lapse.Detail, "be audited") {
			b.Log(lapse.Detail)
			lapses++
		}
	}
	b.ReportMetric(float64(lapses), "lapses")
	b.ReportMetric(all.Quantile(0.99), "p99-ms")
	b.ReportMetric(float64(all.Attempts)/float64(all.Sent), "attempts")
	return all.Sent
}
