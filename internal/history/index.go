package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/rules/order"
)

// The index has no key for each transaction. An ID carries its expiry, and the
// transactions of one cut have few different ones, so a height writes a few long
// values, keyed by expiry, by a shard of the ID's hash and by height. A lookup
// scans the values of its expiry and shard, from at most a window of heights.
//
// An entry is 8 bytes: 4 of the hash, a place, and an index of 3. It only says
// where to look. The whole ID is compared there, so a collision costs a read.
const (
	indexShards = 16
	entryBytes  = 8
)

// A place is where an entry's index points: an application's segment in the
// height's placement, or one of these.
type place uint8

const (
	placeNode    = place(format.NodePart) // the node's list in the placement
	placeResults = placeNode - 1          // the node's results
)

func shard(id *format.ID) byte { return id[8] % indexShards }
func tag(id *format.ID) uint32 { return binary.BigEndian.Uint32(id[9:]) }

// entries collects one height's index entries, by expiry and shard.
type entries map[format.Height]*[indexShards][]byte

func (e entries) add(id *format.ID, at place, index int) {
	shards := e[id.Expiry()]
	if shards == nil {
		shards = new([indexShards][]byte)
		e[id.Expiry()] = shards
	}
	values := &shards[shard(id)]
	*values = binary.BigEndian.AppendUint64(*values, uint64(tag(id))<<32|uint64(at)<<24|uint64(index))
}

// addPlacement adds every ID that a cut ordered.
func (e entries) addPlacement(p order.Placement) {
	add := func(ids []format.ID, at place) {
		for i := range ids {
			e.add(&ids[i], at, i)
		}
	}
	add(p.Node, placeNode)
	for part, ids := range p.Segments {
		add(ids, place(part))
	}
}

func (e entries) write(b *pebble.Batch, height format.Height) {
	for expiry, shards := range e {
		for i, value := range shards {
			if len(value) > 0 {
				set(b, binary.BigEndian.AppendUint64(key(expiry, kindIndex, byte(i)), uint64(height)), value)
			}
		}
	}
}

// newEntries returns those of a height, given the node's own results.
func newEntries(record *order.Record, results format.Results) entries {
	e := entries{}
	e.addPlacement(record.Placement)
	for _, segment := range results {
		for i := range segment.List {
			e.add(&segment.List[i].ID, placeResults, i)
		}
	}
	return e
}

// writeIndex indexes what a height ordered and what it settled. A single keeps
// its index within its segment, so one key settles a whole segment.
func writeIndex(b *pebble.Batch, record *order.Record, results format.Results) {
	height := record.Manifest.Height
	newEntries(record, results).write(b, height)
	for part, segments := range record.Settled {
		for _, ordered := range segments {
			set(b, key(ordered, kindSettledAt, byte(part)), codec.AppendUint(nil, height))
		}
	}
}

// A State is how far a transaction has come, as far as this node can tell.
type State uint8

// The states. Of two that the index suggests for one ID, the later holds.
const (
	// Unknown means that no height up to [Fate.AsOf] has ordered it. If its expiry
	// is no later than that, none ever will.
	Unknown State = iota
	// Pending means that it is ordered, and its result is not here yet.
	Pending
	// Pruned means that this node lacks heights or results that may tell.
	Pruned
	// Final means that it is settled, and has a receipt.
	Final
)

func (s State) String() string { return [...]string{"unknown", "pending", "pruned", "final"}[s] }

// MayChange reports whether a node that is further on may know better.
func (s State) MayChange() bool { return s == Unknown || s == Pending }

// A Fate is what has become of a transaction.
type Fate struct {
	State State
	AsOf  format.Height // the last height in history at the time
	// Height and Part name the sub-block that settled it. They are set if it is
	// final, and also if it is pending only because this node has yet to run that
	// sub-block.
	Height format.Height
	Part   format.Part

	results        format.Results
	segment, index int
}

// Receipt returns a final transaction's receipt. The path that proves it comes
// only on request, since for an old height it means hashing a whole sub-block.
func (f Fate) Receipt(prove bool) format.Receipt {
	if prove {
		return f.results.Receipt(f.Height, f.Part, f.segment, f.index)
	}
	segment := f.results[f.segment]
	result := segment.List[f.index]
	return format.Receipt{ID: result.ID, Outcome: result.Outcome, Outputs: result.Outputs, Height: f.Height, Part: f.Part, Ordered: segment.Ordered, Index: f.index}
}

// A lead is an index entry that may be about the ID being looked up.
type lead struct {
	height format.Height
	place  place
	index  int
}

// Lookup tells what has become of a transaction. Its error is always a fault.
func (s *Store) Lookup(id format.ID) (Fate, error) {
	leads, held, err := s.scan(&id)
	if err != nil {
		return Fate{}, fmt.Errorf("look up %s: %w", id, err)
	}
	// Every ID that expires at the base or later is in the index, if it was ordered.
	var fate Fate
	if len(leads) == 0 && id.Expiry() < held.base() {
		fate.State = Pruned
	}
	for _, lead := range slices.Backward(leads) {
		found, err := s.follow(lead, id, held)
		if _, pruned := errors.AsType[*PrunedError](err); pruned || found.State == Unknown && id.Expiry() < held.base() {
			found = Fate{State: Pruned}
		} else if err != nil {
			return Fate{}, fmt.Errorf("look up %s: %w", id, err)
		}
		if found.State > fate.State {
			fate = found
		}
		if fate.State == Final {
			break
		}
	}
	fate.AsOf = held.last
	s.metrics.lookups[fate.State].Inc()
	return fate, nil
}

// scan returns the entries that match an ID's tag, oldest first, with the extent
// that they are complete for.
func (s *Store) scan(id *format.ID) ([]lead, extent, error) {
	// The iterator is opened under the lock, so that the base cannot move first.
	s.mu.RLock()
	held, prefix := s.extent, key(id.Expiry(), kindIndex, shard(id))
	if id.Expiry() > held.last+s.genesis.Window {
		s.mu.RUnlock()
		return nil, held, nil
	}
	end := binary.BigEndian.AppendUint64(slices.Clone(prefix), uint64(held.last+1))
	iterator, err := s.db.pebble.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: end})
	s.mu.RUnlock()
	if err != nil {
		return nil, held, err
	}

	var leads []lead
	for want, ok := tag(id), iterator.First(); ok; ok = iterator.Next() {
		for value := iterator.Value(); len(value) >= entryBytes; value = value[entryBytes:] {
			if entry := binary.BigEndian.Uint64(value); uint32(entry>>32) == want {
				height := format.Height(binary.BigEndian.Uint64(iterator.Key()[len(prefix):]))
				leads = append(leads, lead{height, place(entry >> 24), int(entry & (1<<24 - 1))})
			}
		}
	}
	return leads, held, iterator.Close()
}

// follow returns what one lead shows of an ID as of an extent's last height. That is
// Unknown if the lead is about another transaction.
func (s *Store) follow(l lead, id format.ID, held extent) (Fate, error) {
	switch l.place {
	case placeResults:
		return s.final(l, id, l.height, format.NodePart)
	case placeNode:
		return s.unsettled(l, id, held)
	}
	part, settled := format.Part(l.place), format.Height(0)
	if err := s.db.getHeights(key(l.height, kindSettledAt, byte(part)), &settled); err != nil {
		return Fate{}, err
	}
	if settled == 0 || settled > held.last {
		return s.unsettled(l, id, held)
	}
	fate, err := s.final(l, id, settled, part)
	if errors.Is(err, ErrNotYet) {
		fate, err = s.pending(l, id)
		fate.Height, fate.Part = settled, part
	}
	return fate, err
}

// unsettled follows a lead that no height here is known to have settled. If it is
// from below the base, one that is not here may have. A hole that was cut since the scan
// counts too: its sweep deletes the key that tells, and the record can outlast that in a cache.
func (s *Store) unsettled(l lead, id format.ID, held extent) (Fate, error) {
	fate, err := s.pending(l, id)
	if fate.State != Pending || l.height > max(held.base(), s.held().base()) {
		return fate, err
	}
	waits, err := order.Waits(s.network(), s, held.last, l.height, format.Part(l.place), id)
	if !waits {
		fate.State = Pruned
	}
	return fate, err
}

// pending looks for an ID in the placement of the lead's height.
func (s *Store) pending(l lead, id format.ID) (Fate, error) {
	record, err := s.Record(l.height)
	if err != nil {
		return Fate{}, err
	}
	ids := record.Placement.Node
	if l.place != placeNode {
		ids = record.Placement.Segments[l.place]
	}
	if ids[l.index] != id {
		return Fate{}, nil
	}
	return Fate{State: Pending}, nil
}

// final looks for an ID in a sub-block's results, in the segment of the lead's height.
func (s *Store) final(l lead, id format.ID, height format.Height, part format.Part) (Fate, error) {
	results, err := s.Results(height, part)
	if err != nil {
		return Fate{}, err
	}
	for i, segment := range results {
		if segment.Ordered == l.height && l.index < len(segment.List) {
			if segment.List[l.index].ID != id {
				return Fate{}, nil
			}
			return Fate{State: Final, Height: height, Part: part, results: results, segment: i, index: l.index}, nil
		}
	}
	return Fate{}, fmt.Errorf("the results of part %d at height %d lack an entry of the index", part, height)
}
