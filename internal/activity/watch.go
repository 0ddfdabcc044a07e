package activity

// A watcher asks about many accounts at one height, where a page asks about one account at many. So it reads no run.
// All watchers share one scan of each height, which the first to come makes.

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/history"
)

const (
	// The scans that are kept hold their transactions, which at 100,000 a second are those of three seconds.
	keptScans, keptScanBytes = 256, 128 << 20
	// sightingBytes is about what a transaction takes in memory besides its encoding.
	sightingBytes = 300
	mentionBytes  = 64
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
		w[i] = watched{keyOfAccount(account), account}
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

// A mention is an account's part in a sighting.
type mention struct {
	sighting int32
	earlier  int32 // the account's mention before it, counted from one
}

// sightings are all those of one height.
type sightings struct {
	all      []sighting
	mentions []mention
	latest   map[format.Address]int32 // each account's last mention, counted from one
	filter   []uint64                 // has a bit set for each account's key, which spares most accounts the map
	bytes    int
}

func (x *Index) sight(height format.Height) (*sightings, error) {
	if !x.history.Complete().Has(height) {
		return nil, &history.PrunedError{Height: height, Oldest: x.history.Oldest()}
	}
	usual := int(x.sightings.accounts.Load())
	found := &sightings{latest: make(map[format.Address]int32, usual), mentions: make([]mention, 0, usual), all: make([]sighting, 0, usual/2)}
	s := scan{index: x, height: height, add: func(tx *format.Tx, result *format.Result, at place, _ int) {
		for subject := range tx.Subjects(at.part(), result) {
			if subject.Application == "" && !subject.IsPayment() {
				found.mention(subject.Account)
			}
		}
		found.all, found.bytes = append(found.all, sighting{tx, result, at}), found.bytes+len(tx.Bytes)+sightingBytes
	}}
	if err := s.run(); err != nil {
		return nil, err
	}
	x.sightings.accounts.Store(int64(len(found.latest)))
	found.bytes += max(usual, len(found.mentions)) * mentionBytes
	found.filter = make([]uint64, 1+len(found.latest)/2)
	for account := range found.latest {
		word, bit := found.bitOf(keyOfAccount(account))
		*word |= bit
	}
	return found, nil
}

// mention notes an account of the sighting that is added next.
func (s *sightings) mention(account format.Address) {
	if earlier := s.latest[account]; earlier == 0 || int(s.mentions[earlier-1].sighting) < len(s.all) {
		s.mentions = append(s.mentions, mention{int32(len(s.all)), earlier})
		s.latest[account] = int32(len(s.mentions))
	}
}

func keyOfAccount(account format.Address) uint64 {
	return keyOf(hashOf(format.Subject{Account: account}), 0)
}

// bitOf returns the word and the bit of the filter that stand for a key.
func (s *sightings) bitOf(key uint64) (*uint64, uint64) {
	word, _ := bits.Mul64(key, uint64(len(s.filter)))
	return &s.filter[word], 1 << (key >> (64 - hashBits) % 64)
}

// of returns those that concern any of some accounts, in the order of a history.
func (s *sightings) of(w Watched) (found []*sighting) {
	for i := range w {
		if word, bit := s.bitOf(w[i].key); *word&bit == 0 {
			continue
		}
		for at := s.latest[w[i].account]; at > 0; at = s.mentions[at-1].earlier {
			found = append(found, &s.all[s.mentions[at-1].sighting])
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

	accounts atomic.Int64 // that the last scan has found, by which the next is sized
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
	found := all.of(w)
	ids := make([]format.ID, len(found))
	for i, s := range found {
		ids[i] = s.tx.ID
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
	entries = slices.Grow(entries, min(len(found), maxPageBytes/sightingBytes))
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
