package history

import (
	"encoding/json"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/history/heights"
)

// Beyond the retention a backfill leaves spareBytes free, and one part in spareShare of history's size.
const (
	spareBytes = 2 << 30
	spareShare = 4
)

// maxStretches is how many a store may have before a backfill rations new ones. It bounds
// what a peer can do that alone has some heights, and serves every other one.
const maxStretches = 256

// Wants is what the store should keep, less what it holds. It follows from the layout
// alone, so a want ends only when it is held or leaves the retention.
type Wants struct {
	// Blocks go to [Store.Extend]. The retention has room for them, an application has yet to run them, or they are Claimed.
	Blocks heights.Set
	// Claimed are those of Blocks that are wanted only because an archive may lack them. Other validators keep them
	// for that reason, and their disks may be replaced next. What only an archive has need not come back.
	Claimed heights.Set
	// Further are those below Blocks that a retention by size may yet have room for. Its estimate goes by the heights above, which may be far larger.
	Further heights.Set
	// Results are held but for some results. Those go to [Store.AddResults], and then [Store.Reclaim] is told.
	Results heights.Set
	// Tight means that a range of Blocks may be filled only from its top, since pruning would
	// soon take a new stretch. Crowded means that there are so many that new ones must be rationed.
	Tight, Crowded bool
	// NoSpace means that Blocks lie beyond the retention, and must wait until the disk has more room.
	NoSpace bool

	prunings uint64 // that had ended at the time
}

// Held returns the heights whose megablocks the store can serve.
func (s *Store) Held() heights.Set {
	held := s.held()
	return held.blocks().Minus(heights.From(held.last + 1)).Minus(s.Damaged())
}

// Wants returns what a backfill is to fetch.
func (s *Store) Wants() (Wants, error) {
	w := Wants{prunings: s.prunings.Load()}
	held := s.held()
	base, gaps := held.base(), held.gaps()
	if w.Results = held.lacking.Within(held.blocks()); held.hollow(base) {
		w.Results = w.Results.Within(heights.From(base + 1)) // What lies below a hole is kept only for an application to run.
	}
	if len(gaps) == 0 {
		return w, nil
	}
	room, err := s.room(held)
	if err != nil && !slices.Equal(s.held().stretches, held.stretches) {
		return s.Wants() // Pruning came in between.
	} else if err != nil {
		return Wants{}, err
	}
	newest := func(count format.Height) heights.Set { return heights.Above(base-min(count, base), base) }
	w.Blocks = heights.Of(gaps.Top()).Within(newest(max(room, s.owed(held.layout))))
	bound := s.retention.Bytes
	if w.Tight = room == 0 || bound > 0 && s.lastingSize() > bound-2*bound/pruneSteps; !w.Tight {
		w.Blocks = w.Blocks.Plus(gaps.Within(newest(room)).Within(heights.From(held.holeTop + 1)))
	}
	if bound > 0 && room > 0 {
		w.Further = gaps.Within(heights.From(held.holeTop + 1)).Minus(w.Blocks)
	}
	w.Claimed = gaps.Within(s.claimed()).Within(heights.From(held.holeTop + 1)).Minus(w.Blocks)
	w.Blocks = w.Blocks.Plus(w.Claimed)
	w.NoSpace, w.Crowded = len(w.Blocks) > 0 && room == 0 && s.nearlyFull(), len(held.stretches) >= maxStretches
	return w, nil
}

// Reclaim notes that some of the wanted results have been added, and that their heights now lack none.
func (s *Store) Reclaim(w Wants, whole heights.Set) error {
	s.moving.Lock()
	defer s.moving.Unlock()
	if s.prunings.Load() != w.prunings {
		return ErrMoved
	}
	next := s.held().layout
	next.lacking = next.lacking.Minus(whole)
	return s.move(next)
}

// Recheck is [Store.Reclaim] for those of some heights that it finds to lack no results.
func (s *Store) Recheck(w Wants, some heights.Range) error {
	whole := heights.Of(some)
	for part := range s.parts() {
		unmade, err := s.Unmade(format.Part(part), some.Base, some.Last)
		if err != nil {
			return err
		}
		whole = whole.Minus(heights.Only(unmade...))
	}
	if len(whole) == 0 {
		return nil
	}
	return s.Reclaim(w, whole)
}

// Complete returns the heights that are held with all their results, or will be. Its last range begins at [Store.Oldest].
func (s *Store) Complete() heights.Set {
	held := s.held()
	return held.blocks().Minus(held.lacking)
}

// NextKept returns the first height from a given one on that the store [Store.Keeps].
func (s *Store) NextKept(height format.Height) format.Height {
	return s.held().blocks().Within(heights.From(height))[0].Base + 1
}

// Reopen makes a gap of what has been pruned, if an application at a height needs that
// to replay. The next pruning closes it again.
func (s *Store) Reopen(height format.Height) error {
	s.moving.Lock()
	defer s.moving.Unlock()
	next := s.held().layout
	if base := next.base(); next.short || height >= base || height >= next.stretches[0].base && !next.hollow(base) {
		return nil
	}
	next.short = true
	return s.move(next)
}

// adoptRetention makes a gap of what has been pruned, if the retention may cover more than in the last run.
func (s *Store) adoptRetention() error {
	var last Retention // A store that names none is taken to be unchanged, unless it keeps everything.
	stored, err := s.db.get(retentionKey)
	if err == nil {
		err = json.Unmarshal(stored, &last)
	}
	if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		return err
	}
	next, all := s.layout, s.retention == Retention{}
	if all || stored != nil && (s.retention.Bytes > last.Bytes || s.retention.Age > last.Age) {
		next.short = next.short || next.first() > 1
	}
	if all {
		next.holeTop = 0
	}
	if last == s.retention && next.short == s.short && next.holeTop == s.holeTop {
		return nil
	}
	if stored, err = json.Marshal(s.retention); err != nil {
		return err
	}
	s.layout = next
	return s.db.commit(func(b *pebble.Batch) {
		next.write(b)
		set(b, retentionKey, stored)
	})
}

// nearlyFull reports whether the disk is too full for heights beyond the retention. It
// leaves the node room to go on, and to prune once the application is back.
func (s *Store) nearlyFull() bool {
	usage, err := s.diskUsage()
	return err == nil && int64(usage.AvailBytes) < max(spareBytes, s.Size()/spareShare)
}

// owed counts the heights up to the base that some application has yet to make durable.
// Like pruning, a backfill cannot know that any peer will ever have a snapshot of it.
func (s *Store) owed(l layout) format.Height {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if !l.cutOff(s.retainedEach) {
		return 0
	}
	return l.base() - min(s.retained, l.base())
}

// room estimates how many more heights the retention covers below the base. It ends
// where pruning would have cut, which is a step short of where pruning starts, so the
// two do not undo each other's work. Older stretches do not count: they give way.
func (s *Store) room(held extent) (format.Height, error) {
	base := held.base()
	if held.hollow(base) {
		return 0, nil
	}
	room := float64(base)
	if age := s.retention.Age; age > 0 {
		at, err := s.summary(base)
		if err != nil {
			return 0, err
		}
		spare := age.Milliseconds() - s.age(held, base, at.time)
		room = min(room, float64(spare)/float64(max(s.Book().At(base).BlockInterval.Milliseconds(), 1)))
	}
	if bound := s.retention.Bytes; bound > 0 {
		own, err := s.volumeAbove(held, base)
		if err != nil {
			return 0, err
		}
		all, err := s.volumeAbove(held, 0)
		if err != nil {
			return 0, err
		}
		waiting, err := s.waitingVolume(held, 0)
		if err != nil {
			return 0, err
		}
		if own > 0 {
			used := max(float64(s.lastingSize())*float64(own)/float64(all+waiting), 1)
			spare := float64(bound-bound/pruneSteps) - used
			room = min(room, spare/used*float64(held.last-base))
		}
	}
	always := float64(s.alwaysKept()) - float64(held.last-base)
	return format.Height(math.Ceil(max(room, always, 0))), nil
}
