package lane

import (
	"math/rand/v2"
	"testing"

	"tidewater.example/megablock/format"
)

func TestATransactionIsHeldWhileASoundLaneHasItUnordered(t *testing.T) {
	p, txs := newPool(newLimits(4, 1e9, DefaultCapacity), 4, 0), newTxs(2)
	l := &Lanes{pool: p}
	expect := func(when string, shared, alone bool) {
		t.Helper()
		if l.Holds(txs[0].ID) != shared || l.Holds(txs[1].ID) != alone {
			t.Errorf("%s: want %v and %v", when, shared, alone)
		}
	}
	honest, replay, restricted := newChain(0, 1, txs[:1]), newChain(1, 1, txs[:1]), newChain(2, 1, txs)
	p.lanes[2].restricted = true
	p.addValid(restricted...)
	expect("in a restricted lane", false, false)
	p.addValid(honest[0], replay[0])
	expect("in two more", true, false)
	p.lanes[2].restricted = false
	p.order(1, []*format.Batch{restricted[0], replay[0]})
	expect("in the honest one alone", true, false)
	p.order(1000, nil)
	if p.index.counts.Len() > 0 {
		t.Errorf("%d entries outlive their batches", p.index.counts.Len())
	}
}

func TestTheIndexAgreesWithAMap(t *testing.T) {
	random, txs := rand.New(rand.NewPCG(1, 1)), newTxs(1000)
	x, counts, batches := newIndex(), map[format.ID]int{}, make([]*held, 40)
	for i := range batches {
		batches[i] = &held{Batch: new(format.Batch)}
		for range random.IntN(3 * indexAhead) {
			batches[i].Txs = append(batches[i].Txs, txs[random.IntN(len(txs))])
		}
	}
	for step := range 500 {
		h, change := batches[random.IntN(len(batches))], 1
		if h.indexed {
			x.remove(h)
			change = -1
		} else {
			x.add(h)
		}
		for _, tx := range h.Txs {
			counts[tx.ID] += change
		}
		for i, tx := range txs {
			if x.has(tx.ID) != (counts[tx.ID] > 0) {
				t.Fatalf("after step %d it is wrong about transaction %d, which is there %d times", step, i, counts[tx.ID])
			}
		}
	}
}

// BenchmarkIndex times what the index adds to each transaction.
func BenchmarkIndex(b *testing.B) {
	x, batches := newIndex(), make([]*held, 100)
	for i := range batches {
		batches[i] = &held{Batch: newChain(0, 1, newTxs(100))[0]}
		x.add(batches[i])
	}
	for i := 0; b.Loop(); i++ {
		x.remove(batches[i%100])
		x.add(batches[i%100])
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(100*b.N), "ns/tx")
}

// Its lane is restricted only once the batch has been judged, and not at all if a poll had that done first.
func TestATransactionInAnInvalidBatchIsNotHeld(t *testing.T) {
	p, _ := testPool(4)
	txs := newTxs(2)
	p.judge(p.extend(newChain(3, 1, txs[:1])[0], epoch), false)
	polled := p.keep(newChain(3, 1, txs[1:])[0])
	p.judge(polled, false)
	p.extend(polled.Batch, epoch)
	for i, tx := range txs {
		if (&Lanes{pool: p}).Holds(tx.ID) {
			t.Errorf("transaction %d passes for held, though no cut will take it", i)
		}
	}
}
