package appkit

import (
	"crypto/rand"
	"encoding/base64"
	"errors"
	"runtime"
	"slices"
	"strings"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/slowtest"
)

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestASegmentsMemoryFollowsItsRecordsAndNotItsWrites(t *testing.T) {
	const writes, recordBytes = 2000, 200_000
	app := App{Name: "tally", Run: func(leg *Leg) error {
		n := tallies.Get(leg, leg.Sender) + 1
		tallies.Set(leg, leg.Sender, n)
		memos.Set(leg, leg.Sender, strings.Repeat(string(rune('a'+n%26)), recordBytes))
		if leg.Method == "fail" {
			return Reject("no", "never")
		}
		return nil
	}}
	host := noError(Open(app, tallyOptions()))
	defer host.Close()
	run := func(repeats int, single bool) protocol.ExecuteResponse {
		var items []protocol.Item
		for _, method := range slices.Repeat([]string{"add", "fail"}, repeats) {
			items = append(items, protocol.Item{Sender: Address{1}, Single: single, Legs: []protocol.Leg{{Call: format.EncodeCall(method)}}})
		}
		return noError(host.Execute(t.Context(), protocol.ExecuteRequest{Parent: noError(host.Info(t.Context())).Version, Height: 1, Items: items, Seal: true}))
	}
	if run(30, true).Root != run(30, false).Root {
		t.Error("singles lead to another root than the same legs of bundles")
	}
	before := liveBytes()
	run(writes, true)
	if kept := liveBytes() - before; kept > writes*recordBytes/4 {
		t.Errorf("%d writes of one record of %d bytes keep %d MiB", writes, recordBytes, kept>>20)
	}
}

func TestReadsReachAsFarBackWithLargeRecords(t *testing.T) {
	slowtest.SkipIfShort(t)
	app := App{Name: "tally", Run: func(leg *Leg) error {
		for i := range byte(4) {
			text := make([]byte, 200_000)
			noError(rand.Read(text))
			memos.Set(leg, Address{i}, base64.StdEncoding.EncodeToString(text)[:len(text)])
		}
		return nil
	}}
	options := tallyOptions()
	options.Dir, options.Keep, options.Reads, options.Genesis.BlockInterval.Duration = t.TempDir(), 1, 20*genesis.MinBlockInterval, genesis.MinBlockInterval
	items := []protocol.Item{{Sender: Address{1}, Single: true, Legs: []protocol.Leg{{Call: format.EncodeCall("put")}}}}
	for height := range format.Height(18) { // Each close saves, and so cuts the log.
		host := noError(Open(app, options))
		response := noError(host.Execute(t.Context(), protocol.ExecuteRequest{Parent: noError(host.Info(t.Context())).Version, Height: height + 1, Items: items}))
		noError(host.Commit(t.Context(), response.Version, height+1))
		if _, err := host.Query(t.Context(), protocol.QueryRequest{Height: 1, Key: []byte("any")}); errors.Is(err, protocol.ErrHeightNotKept) {
			t.Errorf("reads should reach 20 heights back, and height 1 is gone at %d", height+1)
		}
		noError(0, host.Close())
	}
}

func TestAnApplicationStaysWithinThreeTimesASmallSettingOfMemory(t *testing.T) {
	slowtest.SkipIfShort(t)
	bug := knownbug.Expect(t, "an application takes over three times a small state_memory_mib")
	app := App{Name: "tally", Run: func(leg *Leg) error {
		memos.Set(leg, leg.Sender, strings.Repeat("x", 4000))
		return nil
	}}
	options, before := tallyOptions(), liveBytes()
	options.Dir, options.Memory = t.TempDir(), 1
	host := noError(Open(app, options))
	defer host.Close()
	for height := range format.Height(3) {
		items := make([]protocol.Item, 1500)
		for i := range items {
			items[i] = protocol.Item{Sender: Address{1, byte(height), byte(i), byte(i >> 8)}, Single: true, Legs: []protocol.Leg{{Call: format.EncodeCall("put")}}}
		}
		response := noError(host.Execute(t.Context(), protocol.ExecuteRequest{Parent: noError(host.Info(t.Context())).Version, Height: height + 1, Items: items}))
		if took := liveBytes() - before; took > 3<<20 {
			bug.Errorf("with a setting of 1 MiB, its heap alone has %d", took>>20)
		}
		noError(host.Commit(t.Context(), response.Version, height+1))
	}
}
