package order_test

import (
	"encoding/binary"
	"flag"
	"math"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/rules/order"
	"tidewater.example/megablock/internal/rules/order/keyset"
)

func customer(i int) format.Address {
	return format.Address(format.Sum(binary.BigEndian.AppendUint64(nil, uint64(i))))
}

// forEach commits a height in which account 1 sends some legs, sixteen to a transaction.
func (g *governed) forEach(count int, legOf func(int) format.Leg) {
	var legs []format.Leg
	for i := range count {
		legs = append(legs, legOf(i))
	}
	var txs []*format.Tx
	for some := range slices.Chunk(legs, format.MaxLegs) {
		txs = append(txs, g.sign(keyOf(1), some...))
	}
	if codes := slices.Compact(g.order(txs...)); count > 0 && !slices.Equal(codes, []string{""}) {
		g.t.Fatalf("got %q", codes)
	}
}

// dropSwept leaves the chain only the pieces that its head still needs, and returns their size.
func (g *governed) dropSwept() (bytes int) {
	logs := must.Get(must.Get(g.Record(g.Height())).Logs())
	g.keys = slices.DeleteFunc(g.keys, func(p keyset.Piece) bool { return p.Height < logs[len(logs)-1].From })
	for _, p := range g.keys {
		bytes += len(p.Bytes)
	}
	return bytes
}

func TestRowsBeyondTheOldLimitAreRestoredFromABoundedLog(t *testing.T) {
	g, r := adopted(t, 1), rand.New(rand.NewPCG(1, 2))
	g.pass(leg("grant", account(1), 0, math.MaxInt, 16))
	g.forEach(100, func(i int) format.Leg { return leg("open", customer(i)) })
	behind := must.Get(order.Restore(g.genesis, g.last, g))
	g.enact(leg("set", "format", 4))
	g.enact(leg("set", "max_rows", genesis.MostRows))
	rows := 100
	for rows < 2*int(g.genesis.MaxRows()) {
		g.forEach(500, func(i int) format.Leg { return leg("open", customer(rows+i)) })
		rows += 500
	}
	for step := range 120 {
		g.forEach(r.IntN(3)*r.IntN(200), func(int) format.Leg { return leg("give", customer(r.IntN(rows)), 1) })
		if bytes := g.dropSwept(); bytes > 5*rows*80 {
			t.Fatalf("the log of %d rows has %d bytes", rows, bytes)
		}
		if step%7 != 0 && step%40 != 1 {
			continue
		}
		states := []*order.State{must.Get(order.Restore(g.genesis, g.last, g))}
		if step%40 < 2 { // at first from before the format, and then from before and after the log's start
			behind = must.Get(order.RestoreFrom(behind, g.genesis, g.last, since{g, behind.Height()}))
			states = append(states, behind)
		}
		for _, restored := range states {
			if a := customer(r.IntN(rows)); restored.Rows() != g.Rows() || !reflect.DeepEqual(restored.Row(a), g.Row(a)) {
				t.Fatalf("step %d restores %d rows of %d", step, restored.Rows(), g.Rows())
			}
		}
		g.State = states[0]
	}
	if record := must.Get(g.Record(g.Height())); record.Size() > 4096 {
		t.Errorf("a record has %d bytes", record.Size())
	}
	last := &g.keys[0].Bytes[len(g.keys[0].Bytes)-1]
	*last ^= 1
	if _, err := order.Restore(g.genesis, g.last, g); err == nil || order.CheckRestore(0, g.genesis, g.last, g) == nil {
		t.Error("a forged piece is taken")
	}
}

func TestUnderFormat4AnAccountRemembersMoreRanges(t *testing.T) {
	g := withKeys(t)
	use := func(reference uint64) *format.Tx {
		d := g.draft(format.Leg{App: "a"})
		d.Reference = reference
		return must.Get(d.Sign(keyOf(1)))
	}
	for i := range uint64(genesis.LeastRanges) {
		g.wantEnded(use(10 + 2*i))
	}
	g.wantEnded(use(9))
	g.wantEnded(use(1000))
	g.wantEnded(use(8), format.CodeStaleReference)
}

var manyRows = flag.Int("rows", 100_000, "how many rows BenchmarkManyRows opens; ten million take 8 GB")

// A height of 4,000 references of as many accounts, and a restore, with many rows.
func BenchmarkManyRows(b *testing.B) {
	g := adopted(b, 1)
	g.pass(leg("grant", account(1), 0, math.MaxInt, 16))
	g.enact(leg("set", "format", 4))
	g.enact(leg("set", "max_rows", genesis.MostRows))
	logged := 0
	for rows := 0; rows < *manyRows; rows += order.MaxRowLegs {
		g.forEach(order.MaxRowLegs, func(i int) format.Leg { return leg("open", customer(rows+i)) })
		logged, g.batches[len(g.batches)-1] = g.dropSwept(), nil
	}
	var txs []*format.Tx
	for i := range 4000 {
		d := g.draft(format.Leg{App: "a"})
		d.Reference = 1
		txs = append(txs, must.Get(d.Blank(customer(i*(*manyRows/4000)))))
	}
	cut := batchesOf(txs...)
	b.Run("height", func(b *testing.B) {
		for b.Loop() {
			g.Order(g.time, cut)
		}
	})
	b.Run("restore", func(b *testing.B) {
		var before, after runtime.MemStats
		var restored *order.State
		runtime.GC()
		runtime.ReadMemStats(&before)
		for b.Loop() {
			restored = must.Get(order.Restore(g.genesis, g.last, g))
		}
		runtime.GC()
		runtime.ReadMemStats(&after)
		b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/float64(restored.Rows()), "memory-B/row")
		b.ReportMetric(float64(logged)/float64(restored.Rows()), "log-B/row")
	})
}
