package gateway

import (
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"

	"tidewater.example/megablock/client/evm"
	"tidewater.example/megablock/evm/internal/machine"
	"tidewater.example/megablock/format"
)

// Bounds on the transactions that wait in a gateway. Those behind a gap in their sender's
// nonces cost that sender nothing, so they are refused once the pool is half full.
const (
	maxWaiting, maxWaitingBytes = 1 << 17, 256 << 20
	maxNonceLead                = 4096
	gapLife                     = 3 * time.Hour

	// maxSharedBytes bounds the transactions of an envelope that has several.
	maxSharedBytes = 60 << 10
	// maxRefusals is how often the network may turn down a transaction's envelope for a cause that time may not cure.
	maxRefusals = 3
)

// These have go-ethereum's words, which tools look for.
var (
	errPoolFull = errors.New("txpool is full")
	errOutbid   = errors.New("replacement transaction underpriced: the transaction with that nonce has a higher tip, or has replaced this one")
	errUnderWay = errors.New("replacement transaction underpriced: the transaction with that nonce is under way, and no price replaces it")
)

// A waiting is a transaction that the gateway has accepted, and that is in no block yet.
type waiting struct {
	Tx      *types.Transaction
	From    common.Address
	Arrived uint64 // in Unix nanoseconds

	sent bool
	// doubts are its envelopes that have no receipt, and may yet run. It is not called dropped while there are any.
	doubts []doubt
	// leaving, unless nil, is why it will not be sent again. It is then in no queue, and waits only for its doubts to end.
	leaving error
	// What earlier envelopes have taught: that it needs one of its own, of some size, and perhaps with growth.
	alone, growth  bool
	size, refusals int
}

// A queue has one sender's transactions by nonce.
type queue struct {
	next  uint64 // at most the sender's nonce
	txs   map[uint64]*waiting
	taken bool // it is among the ready ones, or has an envelope under way
	// checked is the index's count of receipts when the sender's nonce was last read, plus one.
	checked uint64
}

// A pool decides what goes into which envelope. Lanes may reorder envelopes, so a sender is in only
// one at a time, with all its consecutive nonces. The pool does no I/O and has no lock.
type pool struct {
	queues  map[common.Address]*queue
	byHash  map[common.Hash]*waiting
	bytes   int
	leavers map[common.Hash]*waiting
	ready   []common.Address // in the order in which they have become so
	// dropped hears of each transaction that is in no block, and that no envelope of this gateway can still run.
	dropped func(*waiting, error)
}

func newPool(dropped func(*waiting, error)) *pool {
	return &pool{queues: map[common.Address]*queue{}, byHash: map[common.Hash]*waiting{}, leavers: map[common.Hash]*waiting{}, dropped: dropped}
}

// nextNonce returns the nonce after the sender's consecutive transactions, given a lower bound on its nonce.
func (p *pool) nextNonce(from common.Address, nonce uint64) uint64 {
	if q := p.queues[from]; q != nil {
		for nonce = max(nonce, q.next); q.txs[nonce] != nil; {
			nonce++
		}
	}
	return nonce
}

// check returns why a transaction cannot be added, given a lower bound on its sender's nonce.
func (p *pool) check(w *waiting, nonce uint64) error {
	var held *waiting
	if q := p.queues[w.From]; q != nil {
		nonce, held = max(nonce, q.next), q.txs[w.Tx.Nonce()]
	}
	full := max(len(p.byHash)*(maxWaitingBytes/maxWaiting), p.bytes)
	switch n := w.Tx.Nonce(); {
	case n < nonce:
		return fmt.Errorf("%w: next nonce %d, tx nonce %d", core.ErrNonceTooLow, nonce, n)
	case n-nonce >= maxNonceLead:
		return fmt.Errorf("%w: next nonce %d, tx nonce %d", core.ErrNonceTooHigh, nonce, n)
	case held != nil && held.sent:
		return errUnderWay
	case held != nil && held.Tx.GasTipCapCmp(w.Tx) > 0:
		return errOutbid
	case full >= maxWaitingBytes, full >= maxWaitingBytes/2 && n > p.nextNonce(w.From, nonce):
		return errPoolFull
	}
	return nil
}

// add takes a transaction, in place of an older one with the same nonce that has never been sent.
// What a restart brings back has had no [pool.check], so add may yet drop it and return why.
func (p *pool) add(w *waiting, nonce uint64) error {
	q := p.queues[w.From]
	if q == nil {
		q = &queue{txs: map[uint64]*waiting{}}
		p.queues[w.From] = q
	}
	defer p.advance(w.From, nonce)
	if left := p.leavers[w.Tx.Hash()]; left != nil {
		w.doubts = left.doubts
		p.remove(left, nil)
	}
	p.byHash[w.Tx.Hash()], p.bytes = w, p.bytes+int(w.Tx.Size())
	var refusal error
	switch held := q.txs[w.Tx.Nonce()]; {
	case w.Tx.Nonce() < max(nonce, q.next):
		refusal = errNonceUsed
	case held != nil && (held.sent || held.Arrived > w.Arrived):
		refusal = errUnderWay
	case held != nil:
		p.remove(held, fmt.Errorf("transaction %s has replaced it", w.Tx.Hash()))
	}
	if refusal != nil {
		p.remove(w, refusal)
		return refusal
	}
	q.txs[w.Tx.Nonce()] = w
	return nil
}

// remove takes a transaction out if it is still there. Unless why is nil, it reports it as dropped once no envelope can run it.
func (p *pool) remove(w *waiting, why error) {
	hash := w.Tx.Hash()
	if p.byHash[hash] != w {
		return
	}
	if q := p.queues[w.From]; q != nil && q.txs[w.Tx.Nonce()] == w {
		delete(q.txs, w.Tx.Nonce())
	}
	if why != nil && len(w.doubts) > 0 && !errors.Is(why, errNonceUsed) {
		w.leaving, p.leavers[hash] = why, w
		return
	}
	delete(p.byHash, hash)
	delete(p.leavers, hash)
	if p.bytes -= int(w.Tx.Size()); why != nil {
		p.dropped(w, why)
	}
}

var errNonceUsed = fmt.Errorf("%w: another transaction has used it", core.ErrNonceTooLow)

// advance notes that a sender's nonce is at least some number, and that the index has all which has made it so.
func (p *pool) advance(from common.Address, nonce uint64) {
	q := p.queues[from]
	if q == nil {
		return
	}
	if nonce == q.next+1 && q.txs[q.next] != nil {
		p.remove(q.txs[q.next], errNonceUsed)
	} else if nonce > q.next+1 {
		for n, w := range q.txs {
			if n < nonce {
				p.remove(w, errNonceUsed)
			}
		}
	}
	switch q.next = max(q.next, nonce); {
	case q.taken:
	case q.txs[q.next] != nil:
		q.taken, p.ready = true, append(p.ready, from)
	case len(q.txs) == 0:
		delete(p.queues, from)
	}
}

// included notes a transaction of a new block, whoever has sent it.
func (p *pool) included(t *included) {
	if w := p.byHash[t.Hash]; w != nil {
		p.remove(w, nil)
	}
	p.advance(t.Run.From, t.Run.Nonce+1)
}

func (p *pool) release(from common.Address) {
	p.queues[from].taken = false
	p.advance(from, 0)
}

// behindGaps returns some of the senders that wait behind a gap, and whose nonces have not been read since the index had a count of receipts.
func (p *pool) behindGaps(receipts uint64, most int) (senders []common.Address) {
	for from, q := range p.queues {
		if !q.taken && q.checked <= receipts && len(senders) < most {
			senders = append(senders, from)
		}
	}
	return senders
}

// observe notes a sender's nonce, as it was when the index had a count of receipts.
func (p *pool) observe(from common.Address, nonce, receipts uint64) {
	if q := p.queues[from]; q != nil {
		q.checked = receipts + 1
		p.advance(from, nonce)
	}
}

// expire drops what has waited too long behind a gap.
func (p *pool) expire(now time.Time) {
	for from, q := range p.queues {
		for _, w := range q.txs {
			if !q.taken && now.Sub(time.Unix(0, int64(w.Arrived))) > gapLife {
				p.remove(w, fmt.Errorf("no transaction with nonce %d came for %v", q.next, gapLife))
			}
		}
		p.advance(from, 0)
	}
}

// An envelope is the transactions of one send.
type envelope struct {
	txs        []*waiting
	gas, bytes uint64
	unanswered format.ID // its last signing, if that has no receipt and may yet run
}

func (e *envelope) fits(w *waiting) bool {
	return len(e.txs) == 0 ||
		!w.alone && !e.txs[0].alone && len(e.txs) < machine.MaxSent && e.gas+w.Tx.Gas() <= evm.MaxGas && e.bytes+w.Tx.Size() <= maxSharedBytes
}

// take returns the next envelope, or nil. It must be given back to [pool.finish].
func (p *pool) take() *envelope {
	e := new(envelope)
	for ; len(p.ready) > 0; p.ready = p.ready[1:] {
		from := p.ready[0]
		q := p.queues[from]
		if first := q.txs[q.next]; first == nil {
			p.release(from)
		} else if !e.fits(first) {
			break
		}
		for n := q.next; q.txs[n] != nil && e.fits(q.txs[n]); n++ {
			w := q.txs[n]
			w.sent, e.txs, e.gas, e.bytes = true, append(e.txs, w), e.gas+w.Tx.Gas(), e.bytes+w.Tx.Size()
		}
	}
	if len(e.txs) == 0 {
		return nil
	}
	return e
}

// leg returns the envelope's call, and the growth to buy. It pays for all its gas with
// bytes, which also leaves room for the usual logs. A slot costs 100 gas a byte, and code 200.
func (e *envelope) leg(instance string) (leg format.Leg, growth uint64) {
	raws := make([][]byte, len(e.txs))
	for i, w := range e.txs {
		raws[i], _ = w.Tx.MarshalBinary() // It was decoded from those bytes.
	}
	leg = evm.Send(instance, raws...)
	leg.Call = evm.Padded(leg.Call, max(e.txs[0].size, int(e.gas/evm.GasPerByte)))
	if e.txs[0].growth {
		growth = e.gas/64 + 1024
	}
	return leg, growth
}
