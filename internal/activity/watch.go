package activity

// A watcher asks about many accounts at one height, where a page asks about one account at many. So it reads no run.
// All watchers share one scan of each height, which the first to come makes.

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/history"
)

const (
	// The scans that are kept hold their transactions, which at 100,000 a second are those of three seconds.
	keptScans, keptScanBytes = 256, 128 << 20
	// sightingBytes is about what a transaction takes in memory besides its encoding.
	sightingBytes = 300
)

// Watched is a set of accounts.
type Watched []watched // by hash

type watched struct {
	key     uint64 // as in a posting
	account format.Address
}

// Watch returns the set of some accounts.
func Watch(accounts []format.Address) Watched {
	w := make(Watched, len(accounts))
	for i, account := range accounts {
		w[i] = watched{keyOf(hashOf(format.Subject{Account: account}), 0), account}
	}
	slices.SortFunc(w, func(a, b watched) int {
		return cmp.Or(cmp.Compare(a.key, b.key), slices.Compare(a.account[:], b.account[:]))
	})
	return slices.Compact(w)
}

// A sighting is a transaction that a height settled.
type sighting struct {
	tx     *format.Tx
	result *format.Result
	place  place
}

func (s *sighting) concerns(account format.Address) bool {
	for subject := range s.tx.Subjects(s.place.part(), s.result) {
		if subject == (format.Subject{Account: account}) {
			return true
		}
	}
	return false
}

// sightings are all those of one height.
type sightings struct {
	all      []sighting
	postings []posting // of accounts, sorted; the place of each is an index into all
	filter   []uint64  // has a bit set for each posting's key, which spares most accounts a search
	bytes    int
}

func (x *Index) sight(height format.Height) (*sightings, error) {
	if !x.history.Complete().Has(height) {
		return nil, &history.PrunedError{Height: height, Oldest: x.history.Oldest()}
	}
	found := new(sightings)
	s := scan{x, height, func(tx *format.Tx, result *format.Result, at place, _ int) {
		for subject := range tx.Subjects(at.part(), result) {
			if subject.Application == "" && !subject.IsPayment() {
				found.postings = append(found.postings, posting{key: keyOf(hashOf(subject), 0), place: place(len(found.all))})
			}
		}
		found.all, found.bytes = append(found.all, sighting{tx, result, at}), found.bytes+len(tx.Bytes)+sightingBytes
	}}
	if err := s.run(); err != nil {
		return nil, err
	}
	sortPostings(found.postings, make([]posting, len(found.postings)))
	found.filter = make([]uint64, 1+len(found.postings)/2)
	for _, p := range found.postings {
		word, bit := found.bitOf(p.key)
		*word |= bit
	}
	return found, nil
}

// bitOf returns the word and the bit of the filter that stand for a key.
func (s *sightings) bitOf(key uint64) (*uint64, uint64) {
	word, _ := bits.Mul64(key, uint64(len(s.filter)))
	return &s.filter[word], 1 << (key >> (64 - hashBits) % 64)
}

// of returns those that concern any of some accounts, in the order of a history.
func (s *sightings) of(w Watched) (found []*sighting) {
	for i := range w {
		key := w[i].key
		if word, bit := s.bitOf(key); *word&bit == 0 {
			continue
		}
		at, _ := slices.BinarySearchFunc(s.postings, key, func(p posting, key uint64) int { return cmp.Compare(p.key, key) })
		for ; at < len(s.postings) && s.postings[at].key == key; at++ {
			if one := &s.all[s.postings[at].place]; one.concerns(w[i].account) {
				found = append(found, one)
			}
		}
	}
	slices.SortFunc(found, func(a, b *sighting) int { return cmp.Compare(a.place, b.place) })
	return slices.Compact(found)
}

// A sightingCache keeps the scans that watchers have used last. The zero value is empty.
type sightingCache struct {
	mu    sync.Mutex
	scans *simplelru.LRU[format.Height, *sharedScan]
	bytes int
	used  bool
}

type sharedScan struct {
	get   func() (*sightings, error)
	bytes int // that the cache counts for it
}

func (x *Index) sightingsAt(height format.Height) (*sightings, error) {
	c := &x.sightings
	c.mu.Lock()
	if c.used = true; c.scans == nil {
		c.scans, _ = simplelru.NewLRU(keptScans, func(_ format.Height, s *sharedScan) { c.bytes -= s.bytes }) // It fails only for a size of zero.
	}
	shared, kept := c.scans.Get(height)
	if !kept {
		shared = &sharedScan{get: sync.OnceValues(func() (*sightings, error) { return x.sight(height) })}
		c.scans.Add(height, shared)
	}
	c.mu.Unlock()
	found, err := shared.get()
	if !kept {
		c.weigh(height, shared, found)
	}
	return found, err
}

// weigh counts a scan that has ended, and makes room for it. It forgets one that has failed.
func (c *sightingCache) weigh(height format.Height, shared *sharedScan, found *sightings) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if still, _ := c.scans.Peek(height); still != shared {
		return
	}
	if found == nil {
		c.scans.Remove(height)
		return
	}
	shared.bytes = found.bytes
	for c.bytes += found.bytes; c.bytes > keptScanBytes && c.scans.Len() > 1; {
		c.scans.RemoveOldest()
	}
}

// forgetIfUnused empties the cache if nobody has come since the last call.
func (c *sightingCache) forgetIfUnused() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.used && c.scans != nil {
		c.scans.Purge()
	}
	c.used = false
}

// Digest returns the [format.ActivityDigest] of some accounts at a height up to [Index.Newest].
func (x *Index) Digest(height format.Height, w Watched) ([]byte, error) {
	all, err := x.sightingsAt(height)
	if err != nil {
		return nil, err
	}
	var ids []format.ID
	for _, s := range all.of(w) {
		ids = append(ids, s.tx.ID)
	}
	return format.ActivityDigest(ids), nil
}

// Entries returns about a megabyte at most of what some accounts' histories have at a height up to [Index.Newest],
// after skipping so many entries, and whether there is more.
func (x *Index) Entries(height format.Height, w Watched, skip int) (entries []Entry, more bool, _ error) {
	all, err := x.sightingsAt(height)
	if err != nil {
		return nil, false, err
	}
	var (
		results format.Results
		bytes   int
	)
	found := all.of(w)[skip:]
	for i, s := range found {
		if bytes >= maxPageBytes {
			return entries, true, nil
		}
		if i == 0 || s.place.part() != found[i-1].place.part() {
			if results, err = x.history.Results(height, s.place.part()); err != nil {
				return nil, false, err
			}
		}
		receipt, err := receiptAt(results, height, s.place)
		if err != nil {
			return nil, false, err
		}
		entries = append(entries, Entry{s.tx, receipt})
		bytes += len(s.tx.Bytes) + receipt.Outputs.Size() + len(receipt.Path)*len(format.Hash{})
	}
	return entries, false, nil
}
