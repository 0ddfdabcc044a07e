package appkit

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"tidewater.example/megablock/appkit/internal/store"
	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/prefetch"
)

// This file runs a segment of an application that has postings, in four steps:
//
//  1. On all cores, each chunk of singles is rehearsed.
//  2. On all cores, each shard of the keys that were posted to is read and decoded, once for each key.
//  3. On one, the changes are applied to the decoded records in order. A single that was not rehearsed to its end,
//     or one of whose changes is refused, runs as any other would.
//  4. On all cores, the records are encoded. Then each key's last goes to the draft.
//
// See journal/decisions/postings.md.

const (
	// leastPosted is the shortest segment that is worth these steps.
	leastPosted  = 64
	chunkSingles = 256
	// workerSingles is how many singles are worth waking a thread for.
	workerSingles = 1024
	// bookSingles is how many take the steps together. Their records then stay in the processor's caches, and memory is bounded.
	bookSingles = 16 << 10
)

// An entry is the record under a key that is posted to.
type entry struct {
	record []uint64 // or nil if the draft must be asked for it
	last   *posting // that has changed it, or nil if the draft has the record too
	// bytes is the size of the record's encoding, and stored that of the draft's. Either is zero if there is none.
	bytes, stored int32
	fields        *field // the first of the record's type
	surfaced      bool   // see [book.surface]
}

// A shard has the entries of the keys whose hashes choose it.
type shard struct {
	entries map[string]*entry
	slab    codec.Slab[entry]
	numbers codec.Slab[uint64]
}

// A book holds records as numbers, ahead of the draft.
type book struct {
	chunks []*rehearsal
	used   int // of those
	shards []shard
	ahead  trie.Size // what the draft's size lacks

	undo     []savedEntry    // of the single that is being posted
	surfaced []surfacedEntry // by the one that is running
	scratch  []byte
}

type savedEntry struct {
	at  *entry
	was entry
}

type surfacedEntry struct {
	*entry
	keyBytes int
}

var books = sync.Pool{New: func() any { return new(book) }}

// inParallel calls do with each number below count, on this goroutine and up to workers-1 others.
func inParallel(workers, count int, do func(int)) {
	var next atomic.Int64
	work := func() {
		for i := int(next.Add(1) - 1); i < count; i = int(next.Add(1) - 1) {
			do(i)
		}
	}
	var others sync.WaitGroup
	for range min(workers, count) - 1 {
		others.Go(work)
	}
	work()
	others.Wait()
}

// runPosted gives the same results and state as [execution.runSingles].
func (e *execution) runPosted(singles *protocol.Singles) {
	b, first := books.Get().(*book), 0
	defer books.Put(b)
	for chunks := range slices.Chunk(singles.Chunks(chunkSingles), bookSingles/chunkSingles) {
		for b.used = len(chunks); len(b.chunks) < b.used; {
			b.chunks = append(b.chunks, new(rehearsal))
		}
		for i, chunk := range chunks {
			b.chunks[i].singles, b.chunks[i].first, first = chunk, first, first+chunk.Len()
		}
		goesOn := e.runBook(b, min(runtime.GOMAXPROCS(0), 1+len(chunks)*chunkSingles/workerSingles))
		if b.reset(); !goesOn {
			return
		}
	}
}

// runBook reports false if the draft has ended.
func (e *execution) runBook(b *book, workers int) bool {
	chunks := b.chunks[:b.used]
	inParallel(workers, len(chunks), func(i int) { chunks[i].run(e.runner, e.draft) })

	b.shards = slices.Grow(b.shards[:0], workers)[:workers]
	inParallel(workers, workers, func(i int) { b.open(i, e.draft) })

	e.book = b
	defer func() { e.book = nil }()
	for _, r := range chunks {
		if !e.post(r) {
			return false
		}
	}

	inParallel(workers, len(chunks), func(i int) { chunks[i].encode(e.singles) })
	for _, r := range chunks {
		r.store(e.draft)
	}
	return e.draft.EndItem(true)
}

func (b *book) shardOf(hash uint32) int { return int(uint64(hash) * uint64(len(b.shards)) >> 32) }

// open gives each posting of a shard its entry.
func (b *book) open(index int, draft *store.Draft) {
	s := &b.shards[index]
	if s.entries == nil {
		s.entries = map[string]*entry{}
	}
	var keys [][]byte
	var opened []*posting
	read := func() {
		draft.LendEach(keys, func(i int, value []byte) {
			fields := opened[i].changes.fields()
			opened[i].entry.load(fields, value, s.numbers.Take(len(fields)))
		})
		keys, opened = keys[:0], opened[:0]
	}
	for _, r := range b.chunks[:b.used] {
		for i := range r.postings {
			p := &r.postings[i]
			if b.shardOf(p.hash) != index {
				continue
			}
			key := r.key(p)
			if p.entry = s.entries[string(key)]; p.entry != nil {
				continue
			}
			p.entry = &s.slab.Take(1)[:1][0]
			s.entries[codec.String(key)] = p.entry
			if keys, opened = append(keys, key), append(opened, p); len(keys) == trie.MaxExpected {
				read()
			}
		}
	}
	read()
}

// load decodes the draft's value into an empty slice. It leaves the entry without a record if that is of another type.
func (n *entry) load(fields []field, value []byte, into []uint64) {
	*n = entry{record: into[:len(fields)], bytes: int32(len(value)), stored: int32(len(value)), fields: &fields[0]}
	if len(value) == 0 {
		return
	}
	if rest, ok := cutFields(fields, unsafe.Pointer(&n.record[0]), value); !ok || len(rest) > 0 {
		n.record = nil
	}
}

// ahead returns how much the state's size would change if the draft got the record.
func (n *entry) ahead(keyBytes int) trie.Size {
	return trie.SizeOfLengths(keyBytes, int(n.bytes)).Minus(trie.SizeOfLengths(keyBytes, int(n.stored)))
}

// post takes a chunk through the third step. It reports false if the draft has ended.
func (e *execution) post(r *rehearsal) bool {
	var buffer protocol.ItemBuffer
	start, outputs := 0, 0
	for i, single := range r.singles.All() {
		item := &r.items[i]
		// Joined legs may have changed a policy since the rehearsal has read it.
		if item.posted = item.posted && !e.runner.policies.stale && e.postSingle(r, start, item.end, single); item.posted {
			e.singles.SetOutputs(r.first+i, r.outputs[outputs:item.outputsEnd]...)
		} else if !e.runSingle(r.first+i, buffer.One(single)) {
			return false
		}
		start, outputs = item.end, item.outputsEnd
	}
	return true
}

// postSingle applies some of a chunk's postings, all or none. It leaves a single that meets a bound on the size to be judged as it runs.
func (e *execution) postSingle(r *rehearsal, start, end int, single protocol.Single) (applied bool) {
	b := e.book
	before, ahead := e.size(), b.ahead
	b.undo = b.undo[:0]
	grown := before // by every posting that adds bytes, which bounds what any one of several legs adds
	inDraft := false
	defer func() {
		if applied || inDraft { // A panic there is the kit's own trouble.
			return
		}
		_ = recover() // The single will meet the same panic as it runs.
		for _, saved := range slices.Backward(b.undo) {
			*saved.at = saved.was
		}
		b.ahead = ahead
	}()
	for i := start; i < end; i++ {
		r.expect(i)
		p := &r.postings[i]
		n, fields, keyBytes := p.entry, p.changes.fields(), int(p.keyEnd-p.keyStart)
		if n.record == nil {
			inDraft = true
			n.load(fields, e.draft.Get(r.key(p)), make([]uint64, len(fields)))
			inDraft = false
		}
		after := r.numbers[p.numbers:][:len(fields)]
		if n.record == nil || n.fields != &fields[0] || !p.changes.apply(int(p.argument), n.record, after) {
			return false
		}
		was := n.ahead(keyBytes)
		b.undo, b.ahead = append(b.undo, savedEntry{n, *n}), b.ahead.Minus(was)
		n.record, n.last, n.bytes = after, p, int32(numbersBytes(fields, after))
		now := n.ahead(keyBytes)
		b.ahead, grown.Bytes = b.ahead.Plus(now), grown.Bytes+max(now.Bytes-was.Bytes, 0)
	}
	after := e.size()
	if single.Joined {
		after = grown
	}
	most, bounded := single.Growth()
	return sizeLimit(max(before.Bytes, after.Bytes)) <= e.runner.limit && (!bounded || checkGrowth(before, after, 0, most) == nil)
}

// expect prepares for the postings after one. Other cores have written their entries.
func (r *rehearsal) expect(i int) {
	const ahead = 8
	if i+2*ahead < len(r.postings) {
		prefetch.At(r.postings[i+2*ahead].entry, int(unsafe.Sizeof(entry{})))
		if record := r.postings[i+ahead].entry.record; record != nil {
			prefetch.At(&record[0], len(record)*int(numberBytes))
		}
	}
}

// surface is told of each key that a running single uses. If the book is ahead there, it writes
// the record to the draft as part of that single, so that all else can go by the draft alone.
func (b *book) surface(draft *store.Draft, key []byte) {
	n := b.shards[b.shardOf(shardHash(key))].entries[string(key)]
	if n == nil || n.surfaced {
		return
	}
	n.surfaced, b.surfaced = true, append(b.surfaced, surfacedEntry{n, len(key)})
	if n.last != nil {
		b.scratch = appendNumbers(b.scratch[:0], n.last.changes.fields(), n.record)
		draft.Replace(key, int(n.stored), b.scratch)
		b.ahead = b.ahead.Minus(n.ahead(len(key)))
	}
}

// settle follows a single that has run. If that is kept, the draft has the newest of what it used. If not, the book is ahead again.
func (b *book) settle(kept bool) {
	for _, n := range b.surfaced {
		if n.surfaced = false; kept {
			*n.entry = entry{}
		} else {
			b.ahead = b.ahead.Plus(n.ahead(n.keyBytes))
		}
	}
	b.surfaced = b.surfaced[:0]
}

// encode gives each single that was posted the effects that its writes would have had.
func (r *rehearsal) encode(results *protocol.SingleResults) {
	start := 0
	for i, item := range r.items {
		var effects uint32
		for j := start; j < item.end && item.posted; j++ {
			p, kept := &r.postings[j], len(r.values)
			fields := p.changes.fields()
			r.values = appendNumbers(r.values, fields, r.numbers[p.numbers:][:len(fields)])
			if effects = withWrite(effects, r.key(p), r.values[kept:]); p.entry.last == p {
				p.valueEnd = uint32(len(r.values))
			} else {
				r.values = r.values[:kept]
			}
		}
		if start = item.end; item.posted {
			results.SetEffects(r.first+i, effects)
		}
	}
}

// store writes the records that are their keys' last.
func (r *rehearsal) store(draft *store.Draft) {
	start := uint32(0)
	for i := range r.postings {
		if p := &r.postings[i]; p.valueEnd > 0 {
			draft.Replace(r.key(p), int(p.entry.stored), r.values[start:p.valueEnd])
			start = p.valueEnd
		}
	}
}

func (b *book) reset() {
	for i := range b.shards {
		clear(b.shards[i].entries)
	}
	for _, r := range b.chunks[:b.used] {
		r.reset()
	}
	b.ahead = trie.Size{}
}
