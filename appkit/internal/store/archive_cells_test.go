package store

import (
	"crypto/sha512"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/proof"
	"tidewater.example/megablock/internal/base/durable"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
)

// onlyArchived leave every height but the last to the archive.
func onlyArchived(fs vfs.FS, genesis model, memory int64) Options {
	options := optionsFor(fs, genesis)
	options.Archive, options.Memory, options.Keep = true, memory, exactly(0)
	return options
}

// checkArchived proves some keys at a height from the archive alone, and reads all.
func checkArchived(s *Store, height format.Height, want model, keys ...string) error {
	reader, found, err := s.saver.archive.read(height, nil)
	if !found || err != nil {
		return fmt.Errorf("height %d is not found: %w", height, err)
	}
	root := want.root()
	if entries, err := reader.RangeEntries(trie.Range{}); err != nil || trie.HashOf(entries) != root {
		return fmt.Errorf("height %d has other entries: %w", height, err)
	}
	for _, key := range append(keys, "absent") {
		value, encoded, err := reader.Prove([]byte(key))
		if err := errors.Join(err, proof.Verify(root, []byte(key), value, encoded)); err != nil || string(value) != want[key] {
			return fmt.Errorf("height %d, key %s: %w", height, key, err)
		}
	}
	return nil
}

// Large values under keys that begin alike have ranges cut and joined again on several levels.
func TestAnArchiveReadsEveryHeightAsItWas(test *testing.T) {
	slowtest.SkipIfShort(test)
	test.Parallel()
	keys := rapid.SampledFrom(slices.Concat(crowdedKeys()[:20], someKeys))
	rapid.Check(test, func(t *rapid.T) {
		states := []model{crowded(30)}
		options := onlyArchived(vfs.NewMem(), states[0], rapid.SampledFrom([]int64{0, 1}).Draw(t, "memory"))
		s := must.Get(Open(options))
		defer func() { s.Close() }()
		for height := range rapid.IntRange(1, 20).Draw(t, "heights") {
			writes := model{}
			for range rapid.IntRange(0, 6).Draw(t, "writes") {
				writes[keys.Draw(t, "key")] = strings.Repeat(fmt.Sprint(height%10), rapid.SampledFrom([]int{0, 0, 1, 50, 140_000}).Draw(t, "bytes"))
			}
			commit(test, s, writes)
			switch states = append(states, states[height].with(writes)); rapid.IntRange(0, 5).Draw(t, "then") {
			case 0:
				must.Do(s.Close())
				s = must.Get(Open(options))
			case 1, 2:
				must.Do(errors.Join(s.saver.save(), s.sweeper.catchUp()))
			}
		}
		must.Do(s.saver.save())
		for height, want := range states {
			if err := checkArchived(s, format.Height(height), want, keys.Draw(t, "proved")); err != nil {
				t.Fatal(err)
			}
		}
		if s.saver.archive.line != 1 {
			t.Fatalf("it has written the whole state %d times", s.saver.archive.line)
		}
	})
}

// The release ee4f8228 has written testdata/ee4f8228/archive, with the nodes of the first 30 heights of [churned].
func TestAnArchiveOfAnEarlierReleaseGoesOnThroughACrashAtEveryWrite(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const heights = inheritedHeights + 2
	states := churned(heights + 1)
	all := crashes(func(fs vfs.FS, promised *atomic.Int64) {
		must.Do(durable.MakeDir(fs, "store"))
		must.Get(vfs.Clone(vfs.Default, fs, "testdata/ee4f8228/archive", "store", vfs.CloneSync))
		promised.Store(inheritedHeights)
		s := must.Get(Open(onlyArchived(fs, nil, 0)))
		for h := inheritedHeights + 1; h <= heights; h++ {
			commit(t, s, churn(h))
			must.Do(s.saver.save())
			promised.Store(int64(h))
		}
		must.Do(s.Close())
	})
	for i, c := range all {
		if c.promised == 0 { // The copy is not whole yet.
			continue
		}
		s, err := Open(onlyArchived(c.fs, nil, 0))
		if err != nil || int64(s.height()) < c.promised {
			t.Fatalf("after a crash at %s: %v", c.at, err)
		}
		for s.height() <= heights {
			commit(t, s, churn(int(s.height())+1))
		}
		must.Do(s.saver.save())
		for _, height := range []int{i % inheritedHeights, inheritedHeights, inheritedHeights + 1, heights, heights + 1} {
			if err := checkArchived(s, format.Height(height), states[height], crowdedKeys()[i%400]); err != nil {
				t.Fatalf("after a crash at %s: %v", c.at, err)
			}
		}
		must.Do(s.Close())
	}
}

// Its state is put back from a backup, and the chain goes another way from there, as after heights were voided.
func TestAnArchiveKeepsEachHeightWhenAReplayPartsFromIt(t *testing.T) {
	t.Parallel()
	fs, states := vfs.NewMem(), churned(6)
	options := onlyArchived(fs, states[0], 0)
	run := func(from, to int, other model) {
		s := open(t, options)
		for h := from; h <= to; h++ {
			commit(t, s, churn(h).with(other))
		}
		must.Do(s.Close())
	}
	run(1, 2, nil)
	must.Get(vfs.Clone(fs, fs, "store/state", "backup"))
	run(3, 6, nil)
	must.Do(fs.RemoveAll("store/state"))
	must.Get(vfs.Clone(fs, fs, "backup", "store/state"))
	run(3, 3, nil)
	run(4, 5, model{"other": "1"})
	s := open(t, options)
	for height, want := range states {
		if height == 4 || height == 5 {
			want = want.with(model{"other": "1"})
		}
		if err := checkArchived(s, format.Height(height), want); err != nil {
			t.Error(err)
		}
	}
}

// archiveLedger has an archive take the ledger's writes, with keys and values that do not compress. It returns the bytes that each key which a height changes has added.
func archiveLedger(t testing.TB, options Options, accounts, heights, writes int) (s *Store, roots []trie.Hash, bytesEach float64) {
	random := rand.NewChaCha8([32]byte{})
	at := func(index int) (key, value []byte) {
		value = make([]byte, 24)
		_, _ = random.Read(value)
		return ledgerKey(index), value
	}
	options.Genesis = func(g *Genesis) error {
		for index := range accounts {
			g.Set(at(index))
		}
		return nil
	}
	s = open(t, options)
	size := func() uint64 {
		db := s.saver.archive.db
		must.Do(errors.Join(s.saver.save(), db.Flush(), db.Compact(t.Context(), everything.Start, everything.End, false)))
		return must.Get(db.EstimateDiskUsage(everything.Start, everything.End))
	}
	before, zipf := uint64(0), rand.NewZipf(rand.New(random), 1.01, 1, uint64(accounts-1))
	changed, roots := 0, []trie.Hash{must.Get(s.Info()).Root}
	for height := format.Height(1); height <= format.Height(heights); height++ {
		d, seen := must.Get(s.Begin(must.Get(s.Info()).Version, 0, writes)), map[int]bool{}
		for range writes {
			index := int(zipf.Uint64())
			d.Set(at(index))
			seen[index] = true
		}
		d.EndItem(true)
		id, _, err := d.Finish()
		must.Get(s.Commit(t.Context(), must.Get(id, err), height))
		if changed, roots = changed+len(seen), append(roots, must.Get(s.Info()).Root); height%heightsEachSave == 0 {
			must.Do(s.saver.save())
		}
		if height == heightsEachSave { // The first state has now been compacted with later cells.
			before, changed = size(), 0
		}
	}
	return s, roots, float64(size()-before) / float64(changed)
}

// ledgerKey has no part in common with other keys. Otherwise the first state would shrink as compactions mix it with later cells, and hide their size.
func ledgerKey(index int) []byte {
	sum := sha512.Sum512(binary.BigEndian.AppendUint64(nil, uint64(index)))
	return sum[:len(account{}.key)]
}

func TestAnArchiveTakesAtMost150BytesForEachWrite(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	if _, _, each := archiveLedger(t, onlyArchived(vfs.NewMem(), nil, 0), 300_000, 3*heightsEachSave, 4000); each > 150 {
		t.Errorf("a key that a height changes takes %.0f bytes", each)
	}
}

// BenchmarkArchive proves keys at random heights of 20 s of an archive.
func BenchmarkArchive(b *testing.B) {
	const heights = 20 * heightsEachSecond
	options := onlyArchived(vfs.Default, nil, *benchMemory<<20)
	options.Dir = b.TempDir()
	s, roots, each := archiveLedger(b, options, *benchKeys, heights, *benchRate/heightsEachSecond)
	for b.Loop() {
		height, key := rand.N[format.Height](heights), ledgerKey(rand.IntN(*benchKeys))
		reader, release, err := s.Read(height)
		value, encoded, err := must.Get(reader, err).Prove(key)
		must.Do(errors.Join(err, proof.Verify(roots[height], key, value, encoded)))
		release()
	}
	b.ReportMetric(each, "B/write")
}
