package traffic

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/must"
)

// BenchmarkHeight takes the two busiest applications, with a million accounts of
// which some are hot, through heights of 3,000 singles. It begins once old heights
// are being freed, and reports the median of each step.
func BenchmarkHeight(b *testing.B) {
	const singles, keep = 3000, 200
	accounts := make([]format.Address, 1_000_000)
	for i := range accounts {
		accounts[i] = format.Address(format.Sum(binary.AppendUvarint(nil, uint64(i))))
	}
	network := &genesis.Genesis{Applications: apps.Genesis(len(accounts))}
	for app := range App(2) {
		b.Run(app.String(), func(b *testing.B) {
			host := must.Get(appkit.Open(apps.All()[app], appkit.Options{Genesis: network, Accounts: accounts, Keep: keep, Dir: b.TempDir()}))
			defer host.Close()
			m := New(accounts, rand.New(rand.NewPCG(1, 1)))
			zipf := rand.NewZipf(m.random, 1.001, 1, uint64(len(accounts)-1))
			version, height := must.Get(host.Info(b.Context())).Version, format.Height(0)
			watch := stopwatch{}
			advance := func() {
				height++
				request := protocol.ExecuteRequest{Parent: version, Height: height, Time: 1_800_000_000_000}
				for range singles {
					sender, target := int(zipf.Uint64()), int(zipf.Uint64())
					legs := []protocol.Leg{{Call: m.Single(app, sender, target, false).Call}}
					request.Items = append(request.Items, protocol.Item{Sender: accounts[sender], Legs: legs, Single: true})
				}
				watch.time("execute", func() { version = must.Get(host.Execute(b.Context(), request)).Version })
				watch.time("seal", func() { must.Get(host.Seal(b.Context(), version)) })
				watch.time("commit", func() { must.Get(host.Commit(b.Context(), version, height)) })
			}
			for range keep + keep/2 {
				advance()
			}
			for clear(watch); b.Loop(); {
				advance()
			}
			for unit, times := range watch {
				slices.Sort(times)
				b.ReportMetric(float64(times[len(times)/2].Microseconds()), unit)
			}
		})
	}
}

// A stopwatch lists the wall times of steps, and the whole process's CPU times.
type stopwatch map[string][]time.Duration

func (w stopwatch) time(name string, step func()) {
	start, cpu := time.Now(), processCPU()
	step()
	w[name+"-µs"] = append(w[name+"-µs"], time.Since(start))
	w[name+"-cpu-µs"] = append(w[name+"-cpu-µs"], processCPU()-cpu)
}

func processCPU() time.Duration {
	var usage syscall.Rusage
	must.Get(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
