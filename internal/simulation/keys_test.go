package simulation

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
)

// keyMinute is what [scaleEdits] make of a minute, in milliseconds, so that keys are forgotten within a storm. The year 2000 has too many shorter ones for 31 bits.
const keyMinute = 500

// takesKeys reports whether format 4 is in force.
func (c *clients) takesKeys() bool {
	now := c.oracle.now()
	return laterFormatOf(c.seed) >= genesis.Format4 && now.hasFormat3(now.height) && len(now.affairs.starts) > 0 && now.affairs.starts[0] <= now.height
}

// A keyedPayment is what a payer stores, and may sign many times.
type keyedPayment struct {
	payer ed25519.PrivateKey
	format.Draft
}

// signKeyed returns a new keyed payment, or another copy of an earlier one. Some copies get a later deadline.
func (c *clients) signKeyed(expiry format.Height) *format.Tx {
	p := keyedPayment{pick(c.dice, clientKeys...), format.Draft{Genesis: c.genesis.Hash(), Legs: c.drawLegs()}}
	p.Once = format.Once{Key: fmt.Sprint(len(c.payments)), Keep: pick(c.dice, 0, 0, 7, 300)}
	repeats := len(c.payments) > 0 && c.oneIn(2)
	if repeats {
		p = pick(c.dice, c.payments[max(len(c.payments)-pick(c.dice, 3, 40), 0):]...)
	}
	if !repeats || c.oneIn(3) {
		p.NotBefore = c.oracle.now().time
		p.NotAfter = p.NotBefore + pick[int64](c.dice, 1, 2, 8, 8, 80)*keyMinute
		c.payments = append(c.payments, p)
	}
	p.Salt, p.Expiry = uint64(len(c.sent)), expiry
	tx := must.Get(p.Sign(p.payer))
	c.sent, c.genuine[string(tx.Bytes)] = append(c.sent, tx), true
	return tx
}

func keyOf(tx *format.Tx) format.Subject {
	return format.Subject{Account: tx.Sender(), Key: tx.Sections().Once.Key}
}

// ownEnd returns the minute until which a payment needs its key.
func ownEnd(tx *format.Tx) int64 {
	return tx.Sections().NotAfter/keyMinute + 1 + format.LeastKeep + int64(tx.Sections().Once.Keep)
}

// claimKey judges a transaction that could be queued, if it has a key. The height before had the earlier time.
func (s *serial) claimKey(tx *format.Tx, earlier int64) format.Outcome {
	if !tx.IsKeyed() {
		return format.Outcome{}
	}
	times := tx.Sections()
	if part, _ := s.genesis.Part(tx.Legs[0].App); s.isSingle(tx) && len(s.queues[part]) > 0 {
		if left := times.NotAfter - earlier; left >= 0 && left < earlier-s.queues[part][0].time {
			return format.Outcome{Status: format.Refused, Code: format.CodeBacklog}
		}
	}
	if s.time < times.NotBefore || s.time > times.NotAfter {
		return format.Reject(0, format.CodeUntimely, "")
	}
	known, end := s.keys[keyOf(tx)], ownEnd(tx)
	if end > known {
		grain := int64(1)
		for end-s.time/keyMinute >= 16*grain {
			grain *= 2
		}
		s.keys[keyOf(tx)] = (end + grain - 1) / grain * grain
	}
	if s.time <= known*keyMinute {
		return format.Reject(0, format.CodeDuplicate, "")
	}
	return format.Outcome{}
}

// isSingle reports whether a transaction that has been routed joins a queue. A keyed one does if all its legs are for one of the
// first applications of a genesis with format 4, once that has its rules.
func (s *serial) isSingle(tx *format.Tx) bool {
	part, _ := s.genesis.Part(tx.Legs[0].App)
	joins := s.genesis.Format >= genesis.Format4 && int(part) < len(s.genesis.Founding().Applications) && s.visit(int(part), 0).rules > 0
	return len(tx.Legs) == 1 || joins && tx.IsKeyed() && !slices.ContainsFunc(tx.Legs, func(leg format.Leg) bool { return leg.App != tx.Legs[0].App })
}

// runSingle passes a purse through some legs.
func (v vault) runSingle(at visit, legs []format.Leg) (_ vault, outputs format.Outputs, _ format.Outcome) {
	var purse format.Purse
	for i, leg := range legs {
		var code string
		if v, purse, code = v.run(at, leg.Call, purse); code == "" && i == len(legs)-1 {
			code = leftover(purse)
		}
		if code != "" {
			return v, nil, format.Reject(i, code, "")
		}
		outputs = append(outputs, v.output(at))
	}
	return v, outputs, format.Outcome{}
}

// freeKey gives back the key of a bundle that has ended unrun.
func (s *serial) freeKey(tx *format.Tx) {
	if tx.IsKeyed() && s.time <= ownEnd(tx)*keyMinute {
		delete(s.keys, keyOf(tx))
	}
}

// A use is a key with a deadline.
type use struct {
	format.Subject
	deadline int64
}

// checkKeys holds a decided height to the promise itself, whatever the rules say: one key and one deadline never run twice.
func (o *oracle) checkKeys(p *proposal) {
	for _, b := range p.batches {
		for _, tx := range b.Txs {
			if tx.IsKeyed() {
				o.keyed[tx.ID] = tx
			}
		}
	}
	for id, f := range p.after.fates {
		tx := o.keyed[id]
		if tx == nil || f.settled != p.Height {
			continue
		}
		if o.count("keyed payments " + f.outcome.Status.String() + " " + f.outcome.Code); f.outcome.Status == format.Applied {
			u := use{keyOf(tx), tx.Sections().NotAfter}
			if o.paid[u] {
				o.fail("promise 3: the key %q has paid twice with one deadline", u.Key)
			}
			o.paid[u] = true
		}
	}
}

// keyPlants are hunted among whole nodes.
var keyPlants = []plant{
	{"keys that a restart forgets", "recovery",
		swap("internal/rules/order/keyset/log.go", "t.putAll(len(entered),", "if BUG { continue }; ${0}")},
	{"a snapshot that does not fetch the keys", "recovery",
		swap("internal/history/catchup/keys.go", "link.Height > last;", "link.Height > last && !BUG;")},
	{"an early build that forgets the keys of the megablock below", "promise",
		swap("internal/rules/order/keyset/keyset.go", "len(c.changed) > 0 {", "!BUG && ${0}")},
	{"a joined payment whose rejection names its first leg", "promise",
		swap("internal/execute/replica/task.go", "return format.Reject(int(result.Leg), result.Code, result.Reason)", "if BUG { result.Leg = 0 }; ${0}")},
	{"a log of rows that has only those that change", "recovery",
		swap("internal/rules/order/row_log.go", "page, log.cursor = u.table.tree.Sweep(page, log.cursor, len(changed)+sweptRows)", "if !BUG { ${0} }")},
	{"a bundle that keeps its key although it never runs", "promise",
		swap("internal/rules/order/keyset/keyset.go", "was != 0 && claim.End.Lasts(c.time)", "${0} && !BUG")},
}
