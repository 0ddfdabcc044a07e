package node

import (
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/testnet"
)

func equals(count int) genesis.Roster {
	return certificatetest.Validators(slices.Repeat([]int64{1}, count)...)
}

func TestAValidatorStepsOutForNewKeysOnlyIfOthersStay(t *testing.T) {
	for rotated, want := range map[int]bool{0: false, 1: true, 2: true, 3: false} {
		roster := equals(4)
		c := &genesis.Charter{Start: 1000, Roster: slices.Clone(roster)}
		for slot := range rotated {
			c.Roster[slot].NodeKey = format.Address{byte(slot + 1)}
		}
		if stepsOut(c, roster, 0, c.Start-2, drainHeights) != want || stepsOut(c, roster, 0, c.Start-2-drainHeights, drainHeights) {
			t.Errorf("with %d of 4 rotated", rotated)
		}
	}
}

func TestAReopeningNodeAsksNoPeerForLinks(t *testing.T) {
	t.Parallel()
	peer := must.Get(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	defer peer.Close()
	var asked atomic.Bool
	go func() {
		for conn, err := peer.Accept(); err == nil; conn, err = peer.Accept() {
			asked.Store(true)
			conn.Close()
		}
	}()
	network := must.Get(testnet.New(testnet.Spec{
		Applications: []genesis.Application{{Name: "ledger"}},
		Nodes:        []testnet.NodeSpec{{Power: 1, Mesh: "127.0.0.1:1", API: "127.0.0.1:2"}, {Power: 1, Mesh: peer.Addr().String(), API: "127.0.0.1:3"}},
	}))
	home := config.Home(t.TempDir())
	must.Get(0, network.WriteHome(0, home))
	kept := &inForce{config: must.Get(LoadConfig(home))}
	kept.config.Applications = map[string]config.Application{"coming": {Command: []string{"true"}}}
	if must.Get(findSettings(t.Context(), home, kept, slog.New(slog.DiscardHandler))); asked.Load() {
		t.Error("with its ports closed, it has waited for a peer")
	}
}
