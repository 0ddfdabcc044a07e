package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
)

const rangeHeights = 12

// servePast returns a paged store that has run the [churned] heights. Only its log has the older ones.
func servePast(t testing.TB) (*Store, []model) {
	states := churned(rangeHeights)
	s := open(t, pagedOptions(vfs.NewMem(), states[0], 20_000))
	for h := 1; h <= rangeHeights; h++ {
		commit(t, s, churn(h))
		must.Do(s.saver.save())
	}
	return s, states
}

// rangeAround returns the range of so many bits that has a key.
func rangeAround(key string, bits int) trie.Range {
	return trie.Range{Prefix: trie.PathOf([]byte(key)), Bits: bits}
}

// mixed returns a state that has another's keys in a range.
func (m model) mixed(other model, within trie.Range) model {
	mixed := m.with(nil)
	for key := range m.with(other) {
		if within.Has(new(trie.PathOf([]byte(key)))) {
			mixed[key] = other[key]
		}
	}
	return mixed
}

func TestAnyRangeComesWholeOrAsWrites(test *testing.T) {
	peer, states := servePast(test)
	rapid.Check(test, func(t *rapid.T) {
		from, to := format.Height(rapid.IntRange(0, rangeHeights).Draw(t, "from")), rapid.IntRange(0, rangeHeights).Draw(t, "to")
		key := rapid.SampledFrom(slices.Concat(crowdedKeys(), someKeys)).Draw(t, "key")
		within, since := rangeAround(key, rapid.OneOf(rapid.IntRange(0, 24), rapid.IntRange(0, 256)).Draw(t, "bits")), &from
		if rapid.Bool().Draw(t, "whole") {
			since = nil
		}
		s := must.Get(Open(pagedOptions(vfs.NewMem(), states[from], rapid.SampledFrom([]int64{0, 1}).Draw(t, "memory"))))
		defer s.Close()
		reply := must.Get(peer.Range(within, since, format.Height(to)))
		id := must.Get(s.Absorb(must.Get(s.Info()).Version, states[to].root(), within, reply))
		if must.Get(s.Seal(id)) != states[from].mixed(states[to], within).root() {
			t.Fatalf("a reply of kind %d leads to another state", reply[0])
		}
		if kind := trie.RangeKind(reply[0]); since != nil && kind == trie.RangeWhole || since == nil && kind == trie.RangeWrites {
			t.Fatalf("a reply of kind %d", kind)
		}
	})
}

func TestALargeStateComesInRangesOfBoundedSize(t *testing.T) {
	slowtest.SkipIfShort(t)
	first, second := model{}, model{}
	for i := range 200 {
		first[fmt.Sprint("key", i)], second[fmt.Sprint("key", i+20)] = strings.Repeat("a", 50_000), strings.Repeat("b", 50_000)
	}
	peer, s := open(t, pagedOptions(vfs.NewMem(), first, 1<<20)), open(t, optionsFor(vfs.NewMem(), model{"stale": "1"}))
	commit(t, peer, second)
	id := must.Get(s.Info()).Version
	var from *format.Height
	for to, want := range []model{first, first.with(second)} {
		replies := 0
		for missing := []trie.Range{{}}; len(missing) > 0; replies++ {
			within := missing[0]
			reply := must.Get(peer.Range(within, from, format.Height(to)))
			if next := must.Get(s.Absorb(id, want.root(), within, reply)); next != 0 {
				id, missing = next, missing[1:]
			} else {
				halves := within.Halves()
				missing = append(missing[1:], halves[:]...)
			}
		}
		if from = new(format.Height(to)); must.Get(s.Seal(id)) != want.root() || replies < 3 || replies > 30 {
			t.Fatalf("%d replies have not led to height %d", replies, to)
		}
	}
}

// A rangeTrial gives replies to a store that is at height 2, and wants a range at the peer's last height.
type rangeTrial struct {
	peer, store *Store
	states      []model
	root        trie.Hash
}

const trialHeight = format.Height(2)

func newRangeTrial(t testing.TB) rangeTrial {
	peer, states := servePast(t)
	return rangeTrial{peer, open(t, pagedOptions(vfs.NewMem(), states[trialHeight], 20_000)), states, states[rangeHeights].root()}
}

// give reports whether the store has taken a reply. That must then give the true range, and otherwise nothing may have changed.
func (r rangeTrial) give(t testing.TB, within trie.Range, reply []byte) (taken bool) {
	before := must.Get(r.store.Info())
	id, err := r.store.Absorb(before.Version, r.root, within, reply)
	if err == nil && (id == 0 || must.Get(r.store.Seal(id)) != r.states[trialHeight].mixed(r.states[rangeHeights], within).root()) {
		t.Fatalf("the reply %x gives a false range", reply)
	} else if err != nil && !errors.Is(err, trie.ErrNotTheRange) {
		t.Fatal(err)
	}
	if r.store.Release(id); len(r.store.versions) != 1 || must.Get(r.store.Info()).Root != before.Root {
		t.Fatalf("the reply %x has changed the store", reply)
	}
	return err == nil
}

func (r rangeTrial) honest(within trie.Range) [][]byte {
	return [][]byte{must.Get(r.peer.Range(within, nil, rangeHeights)), must.Get(r.peer.Range(within, new(trialHeight), rangeHeights))}
}

func TestNoEditOfAReplyGivesAFalseRange(t *testing.T) {
	slowtest.SkipIfShort(t)
	r := newRangeTrial(t)
	var ranges []trie.Range
	for _, key := range []string{crowdedKeys()[0], crowdedKeys()[399], "absent"} {
		for _, bits := range []int{0, 9, 13, 15, 256} {
			ranges = append(ranges, rangeAround(key, bits))
		}
	}
	for _, within := range ranges {
		for _, reply := range r.honest(within) {
			if !r.give(t, within, reply) {
				t.Fatalf("the true reply for %d bits is refused", within.Bits)
			}
			for _, other := range ranges {
				r.give(t, other, reply)
			}
			for kind := range byte(5) {
				r.give(t, within, append([]byte{kind}, reply[1:]...))
			}
			for at := 1; at < len(reply); at += 1 + len(reply)/200 {
				flipped := bytes.Clone(reply)
				flipped[at] ^= 1 << (at % 8)
				if r.give(t, within, flipped) || r.give(t, within, reply[:at]) {
					t.Fatalf("a reply for %d bits is taken with byte %d changed, or without the rest", within.Bits, at)
				}
			}
		}
	}
}

func TestAWriteThatChangesNothingIsRefused(t *testing.T) {
	r := newRangeTrial(t)
	key := crowdedKeys()[slices.IndexFunc(crowdedKeys(), func(key string) bool {
		return r.states[trialHeight][key] != "" && r.states[trialHeight][key] == r.states[rangeHeights][key]
	})]
	within := rangeAround(key, 256)
	if r.give(t, within, trie.AppendEntry(r.honest(within)[1], []byte(key), []byte(r.states[trialHeight][key]))) {
		t.Error("the reply is taken")
	}
	if _, err := r.peer.Range(within, new(format.Height(rangeHeights+1)), rangeHeights); !errors.Is(err, protocol.ErrHeightNotKept) {
		t.Errorf("the writes from a height that is not kept give %v", err)
	}
}

func FuzzRange(f *testing.F) {
	r := newRangeTrial(f)
	keys := append(slices.Clone(crowdedKeys()), "absent")
	for _, key := range []uint16{0, 400} {
		for _, bits := range []uint8{11, 14, 255} {
			for _, reply := range r.honest(rangeAround(keys[key], int(bits))) {
				f.Add(key, bits, reply)
			}
		}
	}
	f.Fuzz(func(t *testing.T, key uint16, bits uint8, reply []byte) {
		r.give(t, rangeAround(keys[int(key)%len(keys)], int(bits)), reply)
	})
}
