package order_test

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/rules/bundle"
	"tidewater.example/megablock/internal/rules/order"
	"tidewater.example/megablock/internal/rules/order/keyset"
)

const window = 4

var network = &genesis.Genesis{
	Network: "test", Window: window,
	Applications: []genesis.Application{{Name: "a"}, {Name: "b"}, {Name: "old", SinglesOnly: true}},
}

var key = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func newTx(salt uint64, expiry format.Height, memoBytes int, apps ...string) *format.Tx {
	return signTx(key, salt, expiry, memoBytes, apps...)
}

func keyOf(payer byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{payer}, ed25519.SeedSize))
}

func signTx(key ed25519.PrivateKey, salt uint64, expiry format.Height, memoBytes int, apps ...string) *format.Tx {
	draft := format.Draft{Salt: salt, Expiry: expiry, Memo: make([]byte, memoBytes)}
	for _, app := range apps {
		draft.Legs = append(draft.Legs, format.Leg{App: app})
	}
	tx, err := draft.Sign(key)
	if err != nil {
		panic(err)
	}
	return tx
}

func batchesOf(txs ...*format.Tx) (batches []*format.Batch) {
	for some := range slices.Chunk(txs, 4) {
		batches = append(batches, format.NewBatch(0, 1, format.Hash{}, some))
	}
	return batches
}

// succeed returns a transcript in which every leg leaves the purse empty.
func succeed(bundles ...*bundle.Bundle) (transcript format.Transcript) {
	for _, b := range bundles {
		transcript = append(transcript, format.Entry{Bundle: b.Position, Purses: make([]format.Purse, len(b.Parts))})
	}
	return transcript
}

// A chain is a state with its archive, which holds records as bytes.
type chain struct {
	*order.State
	book    *genesis.Book
	records [][]byte
	batches [][]*format.Batch
	last    *format.Manifest
	keys    []keyset.Piece
	// leftovers has those of the height that was last asked for.
	leftovers map[format.Height]map[order.Slot][]byte
	// beforeAdvance, unless nil, sees each settlement while it is undecided.
	beforeAdvance func(*order.Settlement)
}

func (c *chain) Record(h format.Height) (*order.Record, error) {
	if h == 0 || int(h) > len(c.records) {
		return nil, fmt.Errorf("no height %d", h)
	}
	return order.ParseRecord(c.records[h-1])
}

func (c *chain) Book() *genesis.Book {
	if c.book == nil {
		c.book = genesis.NewBook(network)
	}
	return c.book
}

func (c *chain) KeyPiece(end keyset.Minute, h format.Height) ([]byte, error) {
	if i := slices.IndexFunc(c.keys, func(p keyset.Piece) bool { return p.End == end && p.Height == h }); i >= 0 {
		return c.keys[i].Bytes, nil
	}
	return nil, fmt.Errorf("no keys of height %d", h)
}

func (c *chain) Batches(h format.Height) ([]*format.Batch, error) { return c.batches[h-1], nil }

func (c *chain) Leftover(h format.Height, slot order.Slot) ([]byte, error) {
	if c.leftovers[h] == nil {
		record, err := c.Record(h)
		if err != nil {
			return nil, err
		}
		left, err := record.Leftovers(network, func() ([]*format.Batch, error) { return c.Batches(h) })
		if err != nil {
			return nil, err
		}
		c.leftovers = map[format.Height]map[order.Slot][]byte{h: left}
	}
	return c.leftovers[h][slot], nil
}

func (c *chain) commit(o *order.Ordering, batches []*format.Batch, segments []int, transcript format.Transcript) *order.Settlement {
	s, err := o.Settle(segments, transcript)
	if err != nil {
		panic(err)
	}
	c.last = &format.Manifest{Height: o.Height, Time: o.Time, Node: s.Node}
	c.last.Root = c.last.CombinedRoot()
	record := s.Record(c.last, window)
	if charter := record.Announced(); charter != nil {
		must.Do(c.Book().Add(must.Get(genesis.ParseCharter(charter.Encode()))))
	}
	c.records, c.batches = append(c.records, record.Encode()), append(c.batches, batches)
	c.keys = append(c.keys, record.Pieces()...)
	if c.beforeAdvance != nil {
		c.beforeAdvance(s)
	}
	c.Advance(s)
	return s
}

// step orders transactions, and settles a random share of what waits.
func (c *chain) step(t *rapid.T, txs []*format.Tx) (*order.Settlement, format.Transcript) {
	batches := batchesOf(txs...)
	o := c.Order(int64(c.Height())*1000, batches)
	var (
		segments []int
		caughtUp bundle.Set
	)
	for part, queue := range o.Queues {
		n := rapid.IntRange(0, len(o.Runnable(format.Part(part)))).Draw(t, "segments")
		if segments = append(segments, n); n == len(queue) {
			caughtUp = caughtUp.With(format.Part(part))
		}
	}
	ready := slices.DeleteFunc(slices.Collect(o.Waiting.All()), func(b *bundle.Bundle) bool { return !b.Apps.Within(caughtUp) })
	ready = rapid.Permutation(ready).Draw(t, "turns")
	transcript := succeed(ready[:rapid.IntRange(0, len(ready)).Draw(t, "bundles")]...)
	return c.commit(o, batches, segments, transcript), transcript
}

var pool = func() (txs []*format.Tx) {
	for expiry := range format.Height(16) {
		for _, apps := range [][]string{{"a"}, {"b"}, {"old"}, {"nobody"}, {"a", "b"}, {"b", "b"}, {"a", "old"}} {
			txs = append(txs, newTx(0, expiry, 0, apps...))
		}
	}
	return txs
}()

func ids(s *order.Settlement) (ids []format.ID) {
	for _, work := range s.Work {
		for _, segment := range work.Segments {
			for _, tx := range segment.Txs {
				ids = append(ids, tx.ID)
			}
		}
	}
	for _, segment := range s.Results {
		for _, result := range segment.List {
			ids = append(ids, result.ID)
		}
	}
	return ids
}

func TestEveryTimelyTransactionEndsOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := &chain{State: order.New(network)}
		want, got := map[format.ID]int{}, map[format.ID]int{}
		for height := format.Height(1); height <= 12; height++ {
			txs := rapid.SliceOfN(rapid.SampledFrom(pool), 0, 40).Draw(t, "cut")
			for _, tx := range txs {
				if expiry := tx.ID.Expiry(); height <= expiry && expiry < height+window {
					want[tx.ID] = 1
				}
			}
			s, _ := c.step(t, txs)
			for _, id := range ids(s) {
				got[id]++
			}
		}
		o := c.Order(0, nil)
		all := []int{len(o.Queues[0]), len(o.Queues[1]), len(o.Queues[2])}
		for _, id := range ids(c.commit(o, nil, all, succeed(slices.Collect(o.Waiting.All())...))) {
			got[id]++
		}
		for _, tx := range pool {
			if got[tx.ID] != want[tx.ID] {
				t.Fatalf("%s ended %d times, not %d", tx.ID, got[tx.ID], want[tx.ID])
			}
		}
	})
}

func TestAfterOrdersLikeAdvanceAndChangesNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c, cuts := &chain{State: order.New(network)}, rapid.SliceOfN(rapid.SampledFrom(pool), 0, 40)
		for range 12 {
			next, early := batchesOf(cuts.Draw(t, "next cut")...), new(order.Ordering)
			c.beforeAdvance = func(s *order.Settlement) {
				before := c.Order(0, next)
				if early = c.After(s).Order(0, next); !reflect.DeepEqual(before, c.Order(0, next)) {
					t.Fatal("After changed the state")
				}
			}
			if c.step(t, cuts.Draw(t, "cut")); !reflect.DeepEqual(early, c.Order(0, next)) {
				t.Fatalf("height %d is ordered differently before the one below is decided", early.Height)
			}
		}
	})
}

func TestRestoreAndRecallMatchTheLiveState(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c, jumper := &chain{State: order.New(network)}, order.New(network)
		for range 12 {
			s, transcript := c.step(t, rapid.SliceOfN(rapid.SampledFrom(pool), 0, 40).Draw(t, "cut"))
			work, _, err := order.Recall(network, c, c.Height(), transcript)
			if err != nil {
				t.Fatal(err)
			}
			for part, want := range s.Work {
				same := slices.EqualFunc(work[part].Segments, want.Segments, func(a, b *order.Segment) bool { return a.Digest == b.Digest })
				if !same || !slices.Equal(work[part].Legs.IDs, want.Legs.IDs) {
					t.Fatalf("part %d is recalled differently", part)
				}
			}
			restored, err := order.Restore(network, c.last, c)
			if err != nil {
				t.Fatal(err)
			}
			live, _ := c.Order(0, batchesOf(pool...)).Settle(make([]int, 3), nil)
			again, _ := restored.Order(0, batchesOf(pool...)).Settle(make([]int, 3), nil)
			if live.Node != again.Node {
				t.Fatal("the restored state orders differently")
			}
			if rapid.Bool().Draw(t, "jumps") {
				jumper = must.Get(order.RestoreFrom(jumper, network, c.last, since{c, jumper.Height()}))
				if again, _ := jumper.Order(0, batchesOf(pool...)).Settle(make([]int, 3), nil); live.Node != again.Node {
					t.Fatal("a state that has jumped orders differently")
				}
			}
		}
	})
}

// since is an archive without the records up to a height.
type since struct {
	order.Archive
	height format.Height
}

func (s since) Record(height format.Height) (*order.Record, error) {
	if height <= s.height {
		return nil, order.ErrUnreadable
	}
	return s.Archive.Record(height)
}

func TestRestoreRefusesAForgedArchive(t *testing.T) {
	for name, forge := range map[string]func(*order.Record){
		"an ID left out of the window": func(r *order.Record) { r.Placement.Segments[0] = nil },
		"a queued single skipped":      func(r *order.Record) { r.Placement.Skipped = []int{0} },
		"another time":                 func(r *order.Record) { r.Manifest.Time++ },
	} {
		c := &chain{State: order.New(network)}
		for _, txs := range [][]*format.Tx{{newTx(0, 4, 0, "a"), newTx(0, 4, 0, "a", "b")}, nil} {
			c.commit(c.Order(0, batchesOf(txs...)), batchesOf(txs...), make([]int, 3), nil)
		}
		record, _ := c.Record(1)
		forge(record)
		c.records[0] = record.Encode()
		if _, err := order.Restore(network, c.last, c); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestInvalidSettlements(t *testing.T) {
	o := order.New(network).Order(0, batchesOf(newTx(0, 1, 0, "a"), newTx(0, 1, 0, "old"), newTx(0, 1, 0, "a", "b")))
	once := succeed(slices.Collect(o.Waiting.All())...)
	if _, err := o.Settle([]int{1, 0, 0}, once); err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		segments   []int
		transcript format.Transcript
	}{
		"a bundle ahead of a segment":     {[]int{0, 0, 0}, once},
		"a bundle twice":                  {[]int{1, 0, 0}, slices.Repeat(once, 2)},
		"a single as a bundle":            {[]int{1, 0, 0}, format.Transcript{{Bundle: format.Position{Ordered: 1}}}},
		"a segment that does not exist":   {[]int{1, 1, 0}, nil},
		"uncommitted work without undo":   {[]int{1, 0, 1}, nil},
		"an application left out of list": {[]int{1, 0}, nil},
	} {
		if _, err := o.Settle(c.segments, c.transcript); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestBacklogIsBounded(t *testing.T) {
	const memoBytes = format.MaxTxBytes - 256
	c := &chain{State: order.New(network)}
	for _, want := range []struct{ admission, ordering format.Status }{
		{format.Applied, format.Applied}, {format.Refused, format.Applied}, {format.Refused, format.Refused},
	} {
		expiry := c.Height() + 1
		var txs []*format.Tx
		for salt := range uint64(order.MaxQueueBytes/2/memoBytes + 1) {
			txs = append(txs, newTx(salt, expiry, memoBytes, "a"))
		}
		if got := c.Admit(txs[0]).Status; got != want.admission {
			t.Errorf("height %d: admission says %s", expiry, got)
		}
		if got := c.Admit(newTx(0, expiry, 0, "b")).Status; got != format.Applied {
			t.Errorf("height %d: another application's single is %s", expiry, got)
		}
		s := c.commit(c.Order(0, batchesOf(txs...)), nil, make([]int, 3), nil)
		if refused := len(s.Results) > 0 && s.Results[0].List[0].Outcome.Status == format.Refused; refused != (want.ordering == format.Refused) {
			t.Errorf("height %d: ordering refused is %t", expiry, refused)
		}
	}
}

// fatBundles returns bundles of one payer that weigh a little more than so many bytes.
func fatBundles(payer byte, bytes int) (txs []*format.Tx) {
	const memoBytes = format.MaxTxBytes - 256
	for salt := range uint64(bytes/memoBytes + 1) {
		txs = append(txs, signTx(keyOf(payer), salt, window, memoBytes, "a", "b"))
	}
	return txs
}

func TestAPayerFillsOnlyItsOwnRoom(t *testing.T) {
	c := &chain{State: order.New(network)}
	flood, other := fatBundles(1, 2*order.MaxPayerBytes), newTx(0, window, 0, "a", "b")
	s := c.commit(c.Order(0, batchesOf(flood...)), nil, make([]int, 3), nil)
	if refused := len(ids(s)); refused < len(flood)/2 {
		t.Errorf("one cut holds twice the bound, and %d of its %d bundles are refused", refused, len(flood))
	}
	if got := c.Admit(flood[0]).Status; got != format.Refused {
		t.Errorf("the payer's next bundle is %s", got)
	}
	if got := c.Admit(other).Status; got != format.Applied {
		t.Errorf("another payer's bundle for the same applications is %s", got)
	}
}

func TestManyPayersCannotKeepANewBundleOut(t *testing.T) {
	const share = order.MaxPayerBytes * 7 / 8
	c := &chain{State: order.New(network)}
	var flood []*format.Tx
	for payer := range byte(order.MaxWaitingBytes/share + 1) {
		flood = append(flood, fatBundles(payer+1, share)...)
	}
	c.commit(c.Order(0, batchesOf(flood...)), nil, make([]int, 3), nil)

	other := newTx(0, window, 0, "a", "b")
	if got := c.Admit(other).Status; got != format.Applied {
		t.Errorf("admission says %s", got)
	}
	o := c.Order(0, batchesOf(other))
	if !slices.ContainsFunc(slices.Collect(o.Waiting.All()), func(b *bundle.Bundle) bool { return b.Tx.ID == other.ID }) {
		t.Error("the new bundle gets no turn")
	}
	waiting := 0
	for b := range o.Waiting.All() {
		waiting += len(b.Tx.Bytes)
	}
	if waiting > order.MaxWaitingBytes {
		t.Fatalf("%d bytes wait", waiting)
	}
	for i, result := range c.commit(o, nil, make([]int, 3), nil).Results[0].List {
		if result.ID != flood[i].ID || result.Outcome.Status != format.Refused {
			t.Errorf("result %d is %v, and not the refusal of the oldest bundle", i, result)
		}
	}
}

func FuzzRecord(f *testing.F) {
	c := &chain{State: order.New(network)}
	c.commit(c.Order(0, batchesOf(pool...)), batchesOf(pool...), []int{1, 0, 0}, nil)
	f.Add(c.records[0])
	f.Fuzz(func(t *testing.T, b []byte) {
		record, err := order.ParseRecord(b)
		if err != nil {
			return
		}
		if !bytes.Equal(record.Encode(), b) {
			t.Fatalf("accepted %x, which is not canonical", b)
		}
		_, _ = order.Restore(network, c.last, &chain{records: [][]byte{b}, batches: c.batches})
	})
}

// A stall of a minute leaves so many, and each that is refused comes back signed anew.
func TestABacklogOfOrdinaryBundlesIsNotRefused(t *testing.T) {
	const bundles, ofBusiest = 100_000, 7_000
	var txs []*format.Tx
	for i := range bundles {
		legs := []format.Leg{{App: "a", Call: make([]byte, 48)}, {App: "b", Call: make([]byte, 48)}}
		draft := format.Draft{Salt: uint64(i), Expiry: window, Legs: legs, Memo: make([]byte, 32)}
		unsigned := draft.Unsigned(format.Address{byte(i / ofBusiest)})
		txs = append(txs, must.Get(format.ParseTx(append(unsigned, make([]byte, ed25519.SignatureSize)...))))
	}
	c := &chain{State: order.New(network)}
	c.commit(c.Order(0, batchesOf(txs...)), nil, make([]int, 3), nil)
	if waiting := c.Order(0, nil).Waiting.Len(); waiting != bundles {
		t.Errorf("%d of %d bundles still wait", waiting, bundles)
	}
	if outcome := c.Admit(txs[0]); outcome.Status != format.Applied {
		t.Errorf("the busiest payer's next bundle is %s", outcome)
	}
}

func TestARestoredStateRefusesTheSameBundles(t *testing.T) {
	c := &chain{State: order.New(network)}
	var flood []*format.Tx
	for payer := range byte(order.MaxWaitingBytes/order.MaxPayerBytes + 1) {
		flood = append(flood, fatBundles(payer+1, order.MaxPayerBytes)...)
	}
	c.commit(c.Order(0, batchesOf(flood...)), batchesOf(flood...), make([]int, 3), nil)
	restored := must.Get(order.Restore(network, must.Get(c.Record(1)).Manifest, c))

	next := batchesOf(signTx(keyOf(1), 1000, window, 0, "a", "b"), newTx(0, window, 0, "a", "b"))
	want := must.Get(c.Order(0, next).Settle(make([]int, 3), nil))
	got := must.Get(restored.Order(0, next).Settle(make([]int, 3), nil))
	if refused := len(ids(want)); refused < 2 || got.Node != want.Node {
		t.Errorf("with %d refused, the node's sub-block is %v after a restore, and %v without", refused, got.Node, want.Node)
	}
}

// The honest bundle is the oldest, and a flood on its own application would push it out first.
func TestAFloodOnOneApplicationCrowdsOutOnlyItsOwnBundles(t *testing.T) {
	c := &chain{State: order.New(network)}
	txs := []*format.Tx{newTx(0, window, 0, "a", "a")}
	for i := range order.MaxWaitingBytes/format.MaxTxBytes + 20 {
		draft := format.Draft{Expiry: window, Legs: []format.Leg{{App: "b"}, {App: "b"}}, Memo: make([]byte, format.MaxTxBytes-256)}
		txs = append(txs, unsigned(draft, format.Address{byte(i), byte(i >> 8)}))
	}
	c.commit(c.Order(0, batchesOf(txs...)), nil, make([]int, 3), nil)
	o := c.Order(0, nil)
	if o.Waiting.Len() == len(txs) || o.Waiting.Touching(0) != 1 {
		t.Errorf("%d of %d bundles still wait, and %d of them in the quiet application", o.Waiting.Len(), len(txs), o.Waiting.Touching(0))
	}
}

func TestBundlesThatPileUpBehindAStalledApplicationAreNotAdmitted(t *testing.T) {
	c := &chain{State: order.New(network)}
	txs := []*format.Tx{newTx(0, window, 0, "b")}
	for payer := range byte(order.MaxWaitingBytes / order.MaxPayerBytes) {
		txs = append(txs, fatBundles(payer+1, order.MaxPayerBytes/2)...)
	}
	c.commit(c.Order(0, batchesOf(txs...)), nil, make([]int, 3), nil)
	if got := c.Admit(newTx(1, window, 0, "a", "b")).Status; got != format.Refused {
		t.Errorf("one more for the stalled application is %s", got)
	}
	for _, tx := range []*format.Tx{newTx(1, window, 0, "a", "a"), newTx(1, window, 0, "b")} {
		if got := c.Admit(tx).Status; got != format.Applied {
			t.Errorf("%v is %s", tx.Legs, got)
		}
	}
}

func unsigned(draft format.Draft, sender format.Address) *format.Tx {
	return must.Get(format.ParseTx(append(draft.Unsigned(sender), make([]byte, ed25519.SignatureSize)...)))
}

// Cuts here span several pages, of which heights take and expire scattered bundles.
func TestPagesHoldWhatAPlainListWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c, want := &chain{State: order.New(network)}, []format.ID(nil)
		for height := format.Height(1); height <= 5; height++ {
			txs := make([]*format.Tx, rapid.SampledFrom([]int{0, 3, 1024, 1100}).Draw(t, "cut"))
			for i := range txs {
				draft := format.Draft{Salt: uint64(height)<<16 | uint64(i), Expiry: height + format.Height(i%window), Legs: []format.Leg{{App: "a"}, {App: "b"}}}
				txs[i] = unsigned(draft, format.Address{byte(i % 3)})
				want = append(want, txs[i].ID)
			}
			o := c.Order(0, batchesOf(txs...))
			var run []*bundle.Bundle
			every, isRun := rapid.IntRange(1, 5).Draw(t, "every"), map[format.ID]bool{}
			for b := range o.Waiting.All() {
				if b.Position.Index%every == 0 {
					run, isRun[b.Tx.ID] = append(run, b), true
				}
			}
			want = slices.DeleteFunc(want, func(id format.ID) bool { return id.Expiry() < height || isRun[id] })
			left := c.commit(o, batchesOf(txs...), make([]int, 3), succeed(run...)).Waiting()
			var got []format.ID
			for b := range left.All() {
				got = append(got, b.Tx.ID)
			}
			if !slices.Equal(got, want) || left.Len() != len(want) || left.Touching(1) != len(want) {
				t.Fatalf("height %d leaves %d bundles and counts %d, want %d", height, len(got), left.Len(), len(want))
			}
		}
		if _, err := order.Restore(network, c.last, c); err != nil {
			t.Fatal(err)
		}
	})
}
