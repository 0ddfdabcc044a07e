package traffic

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
)

// BenchmarkExecute measures what a single costs each application on the real
// store, before the new root is hashed.
func BenchmarkExecute(b *testing.B) {
	const segment = 1000
	accounts := make([]format.Address, 100_000)
	for i := range accounts {
		accounts[i] = format.Address(format.Sum(binary.AppendUvarint(nil, uint64(i))))
	}
	network := &genesis.Genesis{Applications: apps.Genesis(len(accounts))}
	for app := range Apps {
		b.Run(app.String(), func(b *testing.B) {
			host, err := appkit.Open(apps.All()[app], appkit.Options{Genesis: network, Accounts: accounts})
			if err != nil {
				b.Fatal(err)
			}
			defer host.Close()
			info, _ := host.Info(b.Context())
			request := protocol.ExecuteRequest{Parent: info.Version, Height: 1, Time: 1_800_000_000_000}
			for m := New(accounts, rand.New(rand.NewPCG(1, 1))); len(request.Items) < segment; {
				sender, target := m.random.IntN(len(accounts)), m.random.IntN(len(accounts))
				legs := []protocol.Leg{{Call: m.Single(app, sender, target, false).Call}}
				request.Items = append(request.Items, protocol.Item{Sender: accounts[sender], Legs: legs, Single: true})
			}
			for b.Loop() {
				response, err := host.Execute(b.Context(), request)
				if err != nil {
					b.Fatal(err)
				}
				request.Release = []protocol.Version{response.Version}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*segment), "ns/single")
		})
	}
}
