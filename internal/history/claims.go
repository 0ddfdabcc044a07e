package history

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/history/heights"
)

// claims has, by its key, the first height that each archive lacks, and zero for a follower that has said that it is none.
//
// Only the keys are stored. After a restart each archive claims everything, until it says how far it has come.
// So does a listed follower that the store has never heard, since its claim may have been on a disk that is gone.
type claims struct {
	saving sync.Mutex // held while from changes, and before mu

	mu       sync.Mutex
	from     map[string]format.Height // never changed in place
	gaps     map[string]heights.Set   // see [Holdings.Gaps]
	laggards []Laggard                // at the last pruning
}

// A Laggard is an archive that lacks heights which the retention would let go.
type Laggard struct {
	Archive string // its key, or [noArchive]
	Heights format.Height
}

// noArchive stands for the one that [Config.AwaitArchive] waits for.
const noArchive = "none"

func (l Laggard) String() string {
	if l.Archive == noArchive {
		return fmt.Sprintf("history outgrows its retention by %d heights that no archive has: run one and list it in mesh.followers, "+
			"or make history.await_archive false to delete them for good", l.Heights)
	}
	return fmt.Sprintf("history outgrows its retention by %d heights that archive %s lacks: bring that back, or take it off mesh.followers "+
		"(a follower counts as an archive until it has connected; restart one of an earlier release)", l.Heights, l.Archive)
}

func (c *claims) all() map[string]format.Height {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.from
}

// listed is [Config.Followers].
func (s *Store) listed() []string {
	if s.followers == nil {
		return nil
	}
	return s.followers()
}

// claimKeys has where the followers are stored that claim nothing after a restart, and those that claim from height 1.
var claimKeys = [2][]byte{plainKey, archivesKey}

func (s *Store) loadClaims() error {
	s.claims.from, s.claims.gaps = map[string]format.Height{}, map[string]heights.Set{}
	for from, at := range claimKeys {
		keys, err := s.db.get(at)
		if err != nil && !errors.Is(err, pebble.ErrNotFound) {
			return err
		}
		for follower := range strings.FieldsSeq(string(keys)) {
			s.claims.from[follower] = format.Height(from)
		}
	}
	return s.loadUnstarted()
}

// unstartedFile lies beside a store that was laid out with its followers, none of which has therefore run or claimed anything.
const unstartedFile = "UNSTARTED"

// loadUnstarted takes that file's word once, unless an earlier release has run beside it.
func (s *Store) loadUnstarted() error {
	path := s.db.fs.PathJoin(s.db.dir, unstartedFile)
	if _, err := s.db.fs.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := s.db.fs.Remove(path); err != nil || s.last > 0 || len(s.claims.from) > 0 {
		return err
	}
	for _, follower := range s.listed() {
		s.claims.from[follower] = 0
	}
	return s.saveClaims(s.claims.from)
}

func (s *Store) saveClaims(claims map[string]format.Height) error {
	var lists [len(claimKeys)][]string
	for _, follower := range slices.Sorted(maps.Keys(claims)) {
		from := min(claims[follower], 1)
		lists[from] = append(lists[from], follower)
	}
	return errors.Join(s.db.commit(func(b *pebble.Batch) {
		for from, at := range claimKeys {
			set(b, at, []byte(strings.Join(lists[from], " ")))
		}
	}), s.db.sync())
}

// Claim keeps the heights from a given one on for an archive, which is an index in [Config.Followers].
// That holds whatever the retention, across restarts, and for as long as it is listed.
// It replaces the archive's earlier claim, and zero says that the follower is no archive.
//
// That height goes by the [Store.First] that the archive last heard. A backfill or an older disk may lower that, so its gaps are kept too.
func (s *Store) Claim(follower int, from format.Height, gaps ...heights.Range) error {
	key := s.keyOf(follower)
	if key == "" && from == 0 {
		return nil
	} else if key == "" {
		return errors.New("only a listed follower may claim heights")
	}
	s.claims.saving.Lock()
	defer s.claims.saving.Unlock()
	before := s.claims.all()
	next := maps.Clone(before)
	next[key] = from
	if old, heard := before[key]; !heard || (old == 0) != (from == 0) {
		if err := s.saveClaims(next); err != nil {
			return err
		}
	}
	s.claims.mu.Lock()
	defer s.claims.mu.Unlock()
	s.claims.from, s.claims.gaps[key] = next, gaps
	return nil
}

// OtherArchives returns the followers beside one that are or may be archives, or none unless that is listed. All are indexes in [Config.Followers].
func (s *Store) OtherArchives(follower int) (archives []int) {
	listed := s.listed()
	for other := range listed {
		if other != follower && s.keyOf(follower) != "" && s.MayBeArchive(other) {
			archives = append(archives, other)
		}
	}
	return archives
}

// IsArchive reports whether a follower is listed, and has claimed heights.
func (s *Store) IsArchive(follower int) bool { return s.claims.all()[s.keyOf(follower)] > 0 }

// MayBeArchive reports whether a follower is listed, and has not said that it is no archive.
func (s *Store) MayBeArchive(follower int) bool {
	return mayBeArchive(s.claims.all(), s.keyOf(follower))
}

func (s *Store) keyOf(follower int) string {
	if listed := s.listed(); 0 <= follower && follower < len(listed) {
		return listed[follower]
	}
	return ""
}

// A claim is the heights that one archive may lack.
type claim struct {
	archive string
	heights heights.Set
}

// claimsInForce returns one for each listed follower that is or may be an archive, or for the one that is awaited until any has claimed.
func (s *Store) claimsInForce() (list []claim) {
	listed := s.listed()
	s.claims.mu.Lock()
	defer s.claims.mu.Unlock()
	for _, key := range listed {
		if mayBeArchive(s.claims.from, key) {
			list = append(list, claim{key, heights.From(s.claims.from[key]).Plus(s.claims.gaps[key])})
		}
	}
	if s.awaitArchive && !slices.ContainsFunc(list, func(c claim) bool { return s.claims.from[c.archive] > 0 }) {
		return []claim{{noArchive, heights.From(1)}}
	}
	return list
}

func mayBeArchive(claims map[string]format.Height, key string) bool {
	from, heard := claims[key]
	return key != "" && (from > 0 || !heard)
}

// claimed returns the heights that pruning would spare for an archive, if the store held them.
func (s *Store) claimed() (all heights.Set) {
	for _, c := range s.claimsInForce() {
		all = all.Plus(c.heights)
	}
	return all
}

// lastUnclaimed returns the newest height up to doomed that every listed archive has, and those that lack any.
func (s *Store) lastUnclaimed(held extent, doomed format.Height) (unclaimed format.Height, laggards []Laggard) {
	unclaimed = doomed
	for _, c := range s.claimsInForce() {
		if from := c.heights.Within(held.blocks())[0].Base + 1; from <= doomed { // Neither set has an end.
			unclaimed, laggards = min(unclaimed, from-1), append(laggards, Laggard{c.archive, doomed - from + 1})
		}
	}
	return unclaimed, laggards
}

// Laggards returns the archives for whose sake the last pruning spared heights.
func (s *Store) Laggards() []Laggard {
	s.claims.mu.Lock()
	defer s.claims.mu.Unlock()
	return s.claims.laggards
}

// noteLaggards raises and ends the alarms. The caller holds moving.
func (s *Store) noteLaggards(laggards []Laggard) {
	before := map[string]bool{}
	for _, l := range s.Laggards() {
		before[l.Archive] = true
	}
	for _, l := range laggards {
		if !before[l.Archive] {
			s.logger.Warn("history cannot be pruned, and will fill the disk", "reason", l.String())
		}
		delete(before, l.Archive)
		s.metrics.claimed.WithLabelValues(l.Archive).Set(float64(l.Heights))
	}
	for archive := range before {
		s.metrics.claimed.WithLabelValues(archive).Set(0)
	}
	s.claims.mu.Lock()
	defer s.claims.mu.Unlock()
	s.claims.laggards = laggards
}

// First returns the height that pruning would take first.
func (s *Store) First() format.Height { return s.held().first() }

// Holdings is what a store has synced.
type Holdings struct {
	extent
	marks []marks
}

// Holdings syncs the store, and returns what it can therefore do without a peer's copy of.
// That is no height which is or may be damaged, nor one whose results an application has yet to make: it may never.
func (s *Store) Holdings() (Holdings, error) {
	s.mu.RLock()
	h := Holdings{s.extent, slices.Clone(s.marks[:s.parts()])}
	s.mu.RUnlock()
	h.lacking = h.lacking.Plus(heights.Above(0, s.unscrubbed())).Plus(s.Damaged()).Plus(s.Unsound())
	for part, m := range h.marks {
		h.lacking = h.lacking.Plus(heights.Above(max(s.late[part].complete(), m.checked, h.oldest()-1), h.last))
	}
	return h, cmp.Or(s.Sync(), s.db.pin())
}

// FirstLacking returns the first height that is still needed of a peer, given its [Store.First] and
// [Store.Oldest]. Results below the latter do not count, or ones that nobody has would end its pruning for good.
func (h Holdings) FirstLacking(first, oldest format.Height) format.Height {
	results := h.lacking
	for _, m := range h.marks {
		results = results.Plus(heights.Above(max(m.checked, h.oldest()-1), m.skipped))
	}
	held := h.blocks().Minus(heights.From(h.last + 1)).Minus(results.Within(heights.From(oldest)))
	return heights.From(first).Minus(held)[0].Base + 1
}

// Gaps returns the heights whose megablocks it lacks, now and to come.
func (h Holdings) Gaps() heights.Set {
	return heights.From(1).Minus(h.blocks()).Plus(heights.From(h.last + 1))
}
