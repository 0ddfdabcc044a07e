package appkit

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
)

func TestAheadHearsOfWaitingCallsAndItsPanicHarmsNothing(t *testing.T) {
	var heard sync.Map
	app := newTallyApp(t).App
	app.Ahead = func(call []byte) {
		if heard.Store(string(call), true); string(call) == "last" {
			panic("a bug")
		}
	}
	var items []protocol.Item
	for _, call := range []string{"first", "second", "last"} {
		items = append(items, protocol.Item{Legs: []protocol.Leg{{Call: []byte(call)}}})
	}
	if wanted := noError(served(t, app, tallyOptions()).(protocol.Expecter).Expect(t.Context(), items)); !wanted {
		t.Error("it wants to hear of no more")
	}
	for _, item := range items {
		if _, ok := heard.Load(string(item.Legs[0].Call)); !ok {
			t.Errorf("it has not heard of %s", item.Legs[0].Call)
		}
	}
}

func TestAheadLeavesAThreadToTheExecution(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var inside atomic.Int64
		app, release := newTallyApp(t).App, make(chan struct{})
		app.Ahead = func([]byte) {
			inside.Add(1)
			<-release
		}
		host := noError(Open(app, tallyOptions()))
		defer host.Close()
		threads := runtime.GOMAXPROCS(0)
		items := slices.Repeat([]protocol.Item{itemOf(1, "add")}, 2*threads)
		noError(host.Execute(t.Context(), protocol.ExecuteRequest{Parent: noError(host.Info(t.Context())).Version, Height: 1, Items: items}))
		go host.Expect(t.Context(), items)
		if synctest.Wait(); int(inside.Load()) != max(1, threads-1) {
			t.Errorf("%d goroutines prepare calls, on %d threads", inside.Load(), threads)
		}
		close(release)
		synctest.Wait()
	})
}

func TestAnApplicationCanRaiseItsMeter(t *testing.T) {
	for meter, want := range map[uint64]string{0: CodeMeter, 2*MeterLimit - 1: CodeMeter, 2 * MeterLimit: ""} {
		app := newTallyApp(t).App
		app.Meter, app.Run = meter, func(leg *Leg) error { leg.Charge(2 * MeterLimit); return nil }
		host := served(t, app, tallyOptions())
		items := []protocol.Item{{Legs: []protocol.Leg{{Call: format.EncodeCall("work")}}, Single: true}}
		response := noError(host.Execute(t.Context(), protocol.ExecuteRequest{Parent: noError(host.Info(t.Context())).Version, Height: 1, Items: items}))
		if got := response.Results[0].Code; got != want {
			t.Errorf("with a meter of %d the leg ends with %q, want %q", meter, got, want)
		}
	}
}
