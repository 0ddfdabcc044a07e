package adversary

import (
	"bytes"
	"math/rand/v2"
	"slices"

	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/execute"
	"tidewater.example/megablock/internal/lane"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/rules/report"
)

// keptBatches is how many overheard batches are kept for replaying.
const keptBatches = 64

// overhear keeps some batches to replay. It returns nil for one that is of no use.
func (a *adversary) overhear(message []byte) *format.Batch {
	b, err := format.ParseBatch(message)
	if err != nil || len(b.Txs) == 0 {
		return nil
	}
	a.mu.Lock()
	if len(a.overheard) < keptBatches {
		a.overheard = append(a.overheard, b)
	} else if rand.IntN(4) == 0 && b.Seq > 0 { // no accomplice's injection
		a.overheard[1+rand.IntN(keptBatches-1)] = b // the first stays, to expire
	}
	a.mu.Unlock()
	return b
}

// censor overhears a batch, and reports whether to hide it from the node inside,
// whose proposals then leave it out. Every other lane is hidden whole, and the rest
// get holes. It pauses in every other act, so that there is something to forge.
func (a *adversary) censor(from mesh.Peer, message []byte) bool {
	b := a.overhear(message)
	if b == nil || a.act()%2 == 0 || from%2 == 1 && b.Seq%8 != 0 {
		return false
	}
	a.panel.Did(workload.Inject)
	return true
}

// replays returns transactions that others have admitted, and that have mostly been
// applied since.
func (a *adversary) replays() []*format.Tx {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.overheard) == 0 {
		return nil
	}
	return slices.Clone(pick(a.overheard...).Txs)
}

// poisoned returns replays with one that no honest validator would admit.
func (a *adversary) poisoned() []*format.Tx {
	txs := a.replays()
	if len(txs) == 0 {
		return nil
	}
	i := rand.IntN(len(txs))
	b := bytes.Clone(txs[i].Bytes)
	switch rand.IntN(3) {
	case 0: // the same ID under a wrong signature
		b[len(b)-40] ^= 1
	case 1: // a new salt under the old signature, which would pay twice
		b[1+len(format.Address{})] ^= 1
	default:
		foreign, err := format.Draft{Genesis: format.Sum([]byte("elsewhere")), Expiry: txs[i].ID.Expiry(), Legs: txs[i].Legs}.Sign(a.key)
		must(err)
		b = foreign.Bytes
	}
	var err error
	txs[i], err = format.ParseTx(b)
	must(err)
	return txs
}

// injectBatch adds a stray batch to this validator's lane, and hands another peer the
// same to carry in its own.
func (a *adversary) injectBatch() {
	txs := pick(a.replays, a.replays, a.poisoned)()
	if len(txs) == 0 {
		return
	}
	b := format.NewBatch(int(a.Self()), 0, randomHash(), txs)
	a.Broadcast(lane.TopicBatch, b.Bytes)
	a.Send(pick(a.peers(0)...), lane.TopicHandOff, b.Bytes)
	a.panel.Did(workload.Inject)
}

// misreport falsifies result reports, and complains of every lane.
func (a *adversary) misreport(topic mesh.Topic, message []byte) bool {
	switch topic {
	case execute.ReportTopic:
		standings, err := report.Parse(message)
		must(err)
		for i := range standings {
			s := &standings[i]
			s.Dissenting, s.Epoch = a.act()%2 == 1, s.Epoch+uint64(a.act())+1
			for j := range s.Reports {
				s.Reports[j].Root[0] ^= 1 // accomplices agree on the same wrong root
			}
		}
		message = report.Encode(standings)
	default:
		return false
	}
	a.Broadcast(topic, message)
	a.panel.Did(workload.Inject)
	return true
}

// slander is holdings that say that no lane has supplied anything.
var slander = []byte{0, 0}
