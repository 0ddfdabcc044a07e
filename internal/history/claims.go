package history

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/history/heights"
)

// claims has, by its key, the first height that each archive lacks.
//
// Only the keys are stored. After a restart each claims everything, until it says how far it has come.
type claims struct {
	saving sync.Mutex // held while from changes, and before mu

	mu       sync.Mutex
	from     map[string]format.Height // never changed in place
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
	return fmt.Sprintf("history outgrows its retention by %d heights that archive %s lacks: bring that back, or take it off mesh.followers", l.Heights, l.Archive)
}

func (c *claims) all() map[string]format.Height {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.from
}

func (s *Store) loadClaims() error {
	s.claims.from = map[string]format.Height{}
	keys, err := s.db.get(archivesKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	for archive := range strings.FieldsSeq(string(keys)) {
		s.claims.from[archive] = 1
	}
	return err
}

// Claim keeps the heights from a given one on for an archive, which is an index in [Config.Followers].
// That holds whatever the retention, across restarts, and for as long as it is listed.
// It replaces the archive's earlier claim, and zero says that the follower is no archive.
func (s *Store) Claim(follower int, from format.Height) error {
	listed := s.followers()
	if unlisted := follower >= len(listed) || listed[follower] == ""; unlisted && from == 0 {
		return nil
	} else if unlisted {
		return errors.New("only a listed follower may claim heights")
	}
	s.claims.saving.Lock()
	defer s.claims.saving.Unlock()
	before := s.claims.all()
	next := maps.Clone(before)
	if next[listed[follower]] = from; from == 0 {
		delete(next, listed[follower])
	}
	if len(next) != len(before) {
		keys := strings.Join(slices.Sorted(maps.Keys(next)), " ")
		if err := errors.Join(s.db.commit(func(b *pebble.Batch) { set(b, archivesKey, []byte(keys)) }), s.db.sync()); err != nil {
			return err
		}
	}
	s.claims.mu.Lock()
	defer s.claims.mu.Unlock()
	s.claims.from = next
	return nil
}

// OtherArchives returns the archives beside a follower, or none unless that is listed. All are indexes in [Config.Followers].
func (s *Store) OtherArchives(follower int) (archives []int) {
	listed, claims := s.followers(), s.claims.all()
	if follower < 0 || follower >= len(listed) || listed[follower] == "" {
		return nil
	}
	for other, key := range listed {
		if other != follower && claims[key] > 0 {
			archives = append(archives, other)
		}
	}
	return archives
}

// lastUnclaimed returns the newest height up to doomed that every listed archive has, and those that lack any.
func (s *Store) lastUnclaimed(held extent, doomed format.Height) (unclaimed format.Height, laggards []Laggard) {
	unclaimed, claims := doomed, s.claims.all()
	archives := slices.DeleteFunc(slices.Clone(s.followers()), func(key string) bool { return claims[key] == 0 })
	if len(archives) == 0 && s.awaitArchive {
		archives = []string{noArchive}
	}
	for _, archive := range archives {
		if from := max(claims[archive], held.first()); from <= doomed {
			unclaimed, laggards = min(unclaimed, from-1), append(laggards, Laggard{archive, doomed - from + 1})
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
func (s *Store) Holdings() (Holdings, error) {
	s.mu.RLock()
	h := Holdings{s.extent, slices.Clone(s.marks[:s.parts()])}
	s.mu.RUnlock()
	return h, s.Sync()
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
