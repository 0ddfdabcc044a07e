package appkit

import (
	"hash/maphash"
	"slices"

	"tidewater.example/megablock/appkit/internal/store"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
)

// A rehearsal runs a chunk of singles without any state but the issuers' policies, and notes their postings as if each were accepted.
// It is the view that they have, and ends any single that reads or writes.
type rehearsal struct {
	singles protocol.Singles
	first   int // the index of the first in its segment
	runner  runner
	draft   *store.Draft // for [peek] alone

	items    []rehearsed
	postings []posting
	outputs  []format.Output // of each leg
	kinds    []changes
	keys     []byte
	numbers  []uint64 // each posting's record after it
	values   []byte   // the encodings of those that are their key's last
}

// A rehearsed single has the postings and the outputs from the ends of the one before.
type rehearsed struct {
	end, outputsEnd int
	// posted says that its postings stand for it. It is cleared if the single has to run after all.
	posted bool
}

// A posting is one call of [Posting.Post].
type posting struct {
	changes          changes
	entry            *entry
	hash             uint32 // of the key, which chooses its shard
	keyStart, keyEnd uint32
	argument         uint32 // its index among the changes
	numbers          uint32 // where its record begins
	valueEnd         uint32 // where its encoding ends, if it is kept
}

var shardSeed = maphash.MakeSeed()

func shardHash(key []byte) uint32 { return uint32(maphash.Bytes(shardSeed, key)) }

func (r *rehearsal) key(p *posting) []byte { return r.keys[p.keyStart:p.keyEnd] }

// Get and Set empty the meter, which ends the method as soon as they return.
func (r *rehearsal) Get([]byte) []byte { r.runner.leg.budget = 0; return nil }
func (r *rehearsal) Set(_, _ []byte)   { r.runner.leg.budget = 0 }

// note takes a posting whose key has just been appended. It charges the most that reading and writing the record can cost.
func (r *rehearsal) note(leg *Leg, keyStart int, c changes, argument int) {
	key, count := r.keys[keyStart:], len(c.fields())
	if len(key) > MaxKeyBytes || count*numberWidth > MaxRecordBytes {
		leg.budget = 0
	}
	leg.Charge(ReadCost + WriteCost + 2*uint64(len(key)+count*numberWidth))
	r.postings = append(r.postings, posting{
		changes: c, hash: shardHash(key), keyStart: uint32(keyStart), keyEnd: uint32(len(r.keys)), argument: uint32(argument), numbers: uint32(len(r.numbers)),
	})
	r.numbers = slices.Grow(r.numbers, count)[:len(r.numbers)+count]
}

// maxRehearsedBytes bounds the keys and records that a chunk notes. Its further singles just run.
const maxRehearsedBytes = 256 << 10

// run uses the memory of the rehearsal before.
func (r *rehearsal) run(like *runner, draft *store.Draft) {
	r.draft = draft
	r.runner = runner{app: like.app, height: like.height, now: like.now, rules: like.rules, limit: like.limit, leg: r.runner.leg}
	var (
		buffer protocol.ItemBuffer
		last   rehearsed
	)
	for _, single := range r.singles.All() {
		if last.posted = len(r.keys)+len(r.numbers)*int(numberBytes) < maxRehearsedBytes && r.rehearse(buffer.One(single)); last.posted {
			last.end, last.outputsEnd = len(r.postings), len(r.outputs)
		}
		r.items, r.postings, r.outputs = append(r.items, last), r.postings[:last.end], r.outputs[:last.outputsEnd]
	}
}

// rehearse reports whether a single's postings stand for it.
func (r *rehearsal) rehearse(item *protocol.Item) bool {
	var rejection *Rejection
	r.outputs, _, rejection = r.runner.passPurse(item, r.outputs, func(in protocol.Leg) (format.Purse, *Rejection) {
		purse, rejection := r.runner.runLeg(r, item.Sender, in, isAlone(item))
		// A method that has recovered from the meter's panic leaves that empty.
		if leg := &r.runner.leg; rejection == nil && (leg.budget == 0 || leg.prepaid > 0 || leg.due) {
			rejection = errMeter
		}
		return purse, rejection
	})
	return rejection == nil
}

// reset lets go of all that belongs to the request.
func (r *rehearsal) reset() {
	clear(r.outputs[:cap(r.outputs)])
	clear(r.postings[:cap(r.postings)])
	for _, kind := range r.kinds {
		kind.reset()
	}
	*r = rehearsal{items: r.items[:0], outputs: r.outputs[:0], postings: r.postings[:0], kinds: r.kinds, keys: r.keys[:0], numbers: r.numbers[:0], values: r.values[:0]}
}
