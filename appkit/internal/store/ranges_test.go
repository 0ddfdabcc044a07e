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
	"tidewater.example/megablock/internal/app/proof"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/app/ranges"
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
	return ranges.Around(trie.PathOf([]byte(key)), bits)
}

// peerAt returns a store that has a state at a height.
func peerAt(t testing.TB, height format.Height, state model) *Store {
	return openAt(t, optionsFor(vfs.NewMem(), state), height)
}

func openAt(t testing.TB, options Options, height format.Height) *Store {
	s := open(t, options)
	must.Get(s.Commit(t.Context(), must.Get(s.Info()).Version, height))
	return s
}

func advance(plan *ranges.Plan, w ranges.Want, tooLarge bool) {
	if tooLarge {
		plan.TooLarge(w)
	} else {
		plan.Served(w)
	}
}

func rootAt(s *Store, height format.Height) trie.Hash {
	reader, release, err := s.Read(height)
	must.Do(err)
	defer release()
	return must.Get(reader.RangeHash(trie.Range{}))
}

// fetch has a store import all that it lacks of a peer's height, and returns how many ranges that was. It tells took of each, unless that is nil.
func fetch(t testing.TB, s, peer *Store, floor, height format.Height, took func(ranges.Want)) (count int) {
	t.Helper()
	for plan := ranges.Begin(must.Get(s.HeldRanges()).Ranges, floor, height, 0); !plan.Done(); {
		w, _ := plan.Next(height)
		tooLarge := must.Get(s.ImportRange(w, rootAt(peer, height), must.Get(peer.ExportRange(w)).Data))
		if advance(plan, w, tooLarge); !tooLarge {
			if count++; took != nil {
				took(w)
			}
		}
	}
	return count
}

// stagedRoot returns the root of what a store's stage holds, at whatever heights. The branch, if there is one, must agree.
func stagedRoot(t interface{ Fatal(...any) }, s *Store) trie.Hash {
	var all []trie.Change
	r := parcelReader{stage: &s.stage}
	for _, part := range s.stage.parcels {
		all = append(all, must.Get(r.entries(part))...)
	}
	root := trie.HashOf(all)
	if s.stage.branch != nil && s.stage.branch.Hash() != root {
		t.Fatal("the branch differs from the parcels")
	}
	return root
}

// mixed returns a state that has another's keys in a range.
func (m model) mixed(other model, within trie.Range) model {
	mixed := m.with(nil)
	for key := range m.with(other) {
		if within.Has(trie.PathOf([]byte(key))) {
			mixed[key] = other[key]
		}
	}
	return mixed
}

func TestAnyRangeComesWholeOrAsWrites(test *testing.T) {
	peer, states := servePast(test)
	rapid.Check(test, func(t *rapid.T) {
		from := format.Height(rapid.IntRange(1, rangeHeights).Draw(t, "from"))
		to := rapid.IntRange(int(from), rangeHeights).Draw(t, "to")
		key := rapid.SampledFrom(slices.Concat(crowdedKeys(), someKeys)).Draw(t, "key")
		w := ranges.Want{Range: rangeAround(key, rapid.OneOf(rapid.IntRange(0, 24), rapid.IntRange(0, 256)).Draw(t, "bits")), Height: format.Height(to), Since: from}
		if rapid.Bool().Draw(t, "whole") {
			w.Since = 0
		}
		s := must.Get(Open(pagedOptions(vfs.NewMem(), states[from], rapid.SampledFrom([]int64{0, 1}).Draw(t, "memory"))))
		defer s.Close()
		must.Get(s.Commit(test.Context(), must.Get(s.Info()).Version, from))
		must.Get(s.HeldRanges())
		reply := must.Get(peer.ExportRange(w)).Data
		if must.Get(s.ImportRange(w, states[to].root(), reply)) || stagedRoot(t, s) != states[from].mixed(states[to], w.Range).root() {
			t.Fatalf("a reply of kind %d leads to another state", reply[0])
		}
		if kind := trie.RangeKind(reply[0]); w.Since != 0 && kind == trie.RangeWhole || w.Since == 0 && kind == trie.RangeWrites {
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
	peer, s := openAt(t, pagedOptions(vfs.NewMem(), first, 1<<20), 1), open(t, optionsFor(vfs.NewMem(), model{"stale": "1"}))
	commit(t, peer, second)
	for i, want := range []model{first, first.with(second)} {
		if replies := fetch(t, s, peer, 0, format.Height(i+1), nil); stagedRoot(t, s) != want.root() || replies > 16 {
			t.Fatalf("%d replies have not led to height %d", replies, i+1)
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
	return rangeTrial{peer, openAt(t, pagedOptions(vfs.NewMem(), states[trialHeight], 20_000), trialHeight), states, states[rangeHeights].root()}
}

// give reports whether the store has taken a reply, on top of its committed state and of a whole range that it has imported.
// That must then give the true range, and otherwise nothing may have changed.
func (r rangeTrial) give(t testing.TB, within trie.Range, reply []byte) (taken bool) {
	before := must.Get(r.store.Info())
	for _, imported := range []bool{false, true} {
		r.store.stage.release()
		r.store.stage.drop(func(*parcel) bool { return true })
		must.Get(r.store.HeldRanges())
		if own := (ranges.Want{Range: within, Height: trialHeight}); imported {
			must.Get(r.store.ImportRange(own, before.Root, must.Get(r.store.ExportRange(own)).Data))
		}
		tooLarge, err := r.store.ImportRange(ranges.Want{Range: within, Height: rangeHeights, Since: trialHeight}, r.root, reply)
		switch root := stagedRoot(t, r.store); {
		case err == nil && (tooLarge || root != r.states[trialHeight].mixed(r.states[rangeHeights], within).root()):
			t.Fatalf("the reply %x gives a false range", reply)
		case err != nil && !errors.Is(err, protocol.ErrBadChunk):
			t.Fatal(err)
		case err != nil && root != before.Root, must.Get(r.store.Info()).Root != before.Root:
			t.Fatalf("the reply %x has changed the store", reply)
		case imported && taken != (err == nil):
			t.Fatalf("the reply %x is taken only in one case", reply)
		}
		taken = err == nil
	}
	return taken
}

func (r rangeTrial) honest(within trie.Range) (replies [][]byte) {
	for _, since := range []format.Height{0, trialHeight} {
		replies = append(replies, must.Get(r.peer.ExportRange(ranges.Want{Range: within, Height: rangeHeights, Since: since})).Data)
	}
	return replies
}

func TestNoEditOfAReplyGivesAFalseRange(t *testing.T) {
	slowtest.SkipIfShort(t)
	r := newRangeTrial(t)
	var some []trie.Range
	for _, key := range []string{crowdedKeys()[0], crowdedKeys()[399], "absent"} {
		for _, bits := range []int{0, 9, 13, 15, 256} {
			some = append(some, rangeAround(key, bits))
		}
	}
	for _, within := range some {
		for _, reply := range r.honest(within) {
			if !r.give(t, within, reply) {
				t.Fatalf("the true reply for %d bits is refused", within.Bits)
			}
			for _, other := range some {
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
	if _, err := r.peer.ExportRange(ranges.Want{Range: within, Height: rangeHeights, Since: rangeHeights + 1}); !errors.Is(err, protocol.ErrHeightNotKept) {
		t.Errorf("the writes from a height that is not kept give %v", err)
	}
}

func TestWritesThatNoApplicationCouldMakeAreRefused(t *testing.T) {
	r := newRangeTrial(t)
	sound, none := trie.AppendEntry(nil, []byte("key"), []byte("value")), []byte{byte(trie.RangeWrites), proof.LeafDomain}
	for name, writes := range map[string][]byte{
		"an empty key":        trie.AppendEntry(nil, nil, []byte{1}),
		"the store's own key": trie.AppendEntry(nil, []byte(proof.AnchorKey), nil),
		"a long key":          trie.AppendEntry(nil, make([]byte, trie.MaxKeyBytes+1), []byte{1}),
		"a long value":        trie.AppendEntry(nil, []byte{1}, make([]byte, trie.MaxValueBytes+1)),
		"half a value":        sound[:len(sound)-1],
		"no value":            sound[:4],
	} {
		if r.give(t, trie.Range{}, slices.Concat(none, writes)) {
			t.Errorf("%s is taken", name)
		}
	}

	// Each of these leads to the root that it is checked against, so only its key or its length can refuse it. No tree can hold an empty key.
	offer := func(key, value string) error {
		r.store.stage.release()
		r.store.stage.drop(func(*parcel) bool { return true })
		must.Get(r.store.HeldRanges())
		root := r.states[trialHeight].with(model{key: value}).root()
		_, err := r.store.ImportRange(ranges.Want{Height: rangeHeights, Since: trialHeight}, root, trie.AppendEntry(slices.Clone(none), []byte(key), []byte(value)))
		return err
	}
	longestKey, longestValue := strings.Repeat("k", trie.MaxKeyBytes), strings.Repeat("v", trie.MaxValueBytes)
	if err := offer(longestKey, longestValue); err != nil {
		t.Fatalf("the largest sound write gives %v", err)
	}
	for name, write := range map[string][2]string{
		"the store's own key": {proof.AnchorKey, "value"},
		"a long key":          {longestKey + "k", "value"},
		"a long value":        {"key", longestValue + "v"},
	} {
		if err := offer(write[0], write[1]); !errors.Is(err, protocol.ErrBadChunk) {
			t.Errorf("%s with its own root gives %v", name, err)
		}
	}
}

// Each height rewrites one large record, so the log is far larger than the net writes between any two.
func TestServingWritesReadsABoundedPartOfTheLog(t *testing.T) {
	t.Parallel()
	const valueBytes, last = 200_000, 40
	s := open(t, reaching(vfs.NewMem(), 1000))
	runTo := func(last format.Height) {
		for s.height() < last {
			commit(t, s, model{"hot": fmt.Sprint(s.height(), strings.Repeat("x", valueBytes))})
			must.Do(s.saver.save())
		}
	}
	runTo(last)
	short := must.Get(s.ExportRange(ranges.Want{Range: rangeAround("hot", 16), Height: 3, Since: 1}))
	if reply := must.Get(trie.ParseRange(rootAt(s, 3), rangeAround("hot", 16), short.Data)); reply.Kind != trie.RangeWrites || len(reply.Changes) != 1 {
		t.Errorf("two heights have %d writes, in a reply of kind %d", len(reply.Changes), reply.Kind)
	}
	if short.Work < (last-4)*valueBytes {
		t.Errorf("the peer is charged for only %d bytes of the log", short.Work)
	}
	runTo(sinceBytes/valueBytes + 10)
	if wide := must.Get(s.ExportRange(ranges.Want{Height: s.height(), Since: 1})); trie.RangeKind(wide.Data[0]) != trie.RangeWhole {
		t.Errorf("it has gone on through the log for all keys, and gives a reply of kind %d", wide.Data[0])
	}
}

func TestAShortLeapIsServedHoweverMuchHasChangedSince(t *testing.T) {
	t.Parallel()
	const valueBytes = 200_000
	s, peer := open(t, reaching(vfs.NewMem(), 1000)), open(t, reaching(vfs.NewMem(), 1000))
	for height := range sinceBytes/valueBytes + 10 {
		writes := model{"hot": fmt.Sprint(height, strings.Repeat("x", valueBytes)), fmt.Sprint(height): "new", fmt.Sprint(height - 2): ""}
		if commit(t, peer, writes); height == 0 {
			commit(t, s, writes)
		}
		must.Do(peer.saver.save())
	}
	want := ranges.Want{Height: 3, Since: 1}
	data := must.Get(peer.ExportRange(want)).Data
	if reply := must.Get(trie.ParseRange(rootAt(peer, 3), want.Range, data)); reply.Kind != trie.RangeWrites || len(reply.Changes) != 4 {
		t.Errorf("two heights have %d writes, in a reply of kind %d", len(reply.Changes), reply.Kind)
	}
	must.Get(s.HeldRanges())
	must.Get(s.ImportRange(want, rootAt(peer, 3), data))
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
