package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/ranges"
	"tidewater.example/megablock/internal/base/durable"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
)

const pagesDir = "store/state/pages"

// crowdedKeys lie in two shards, as densely as those of a million accounts do.
var crowdedKeys = sync.OnceValue(func() (keys []string) {
	for i := 0; len(keys) < 400; i++ {
		key := fmt.Sprint("account", i)
		if path := trie.PathOf([]byte(key)); path.Shard() < 2 {
			keys = append(keys, key)
		}
	}
	return keys
})

func crowded(keys int) model {
	m := model{}
	for _, key := range crowdedKeys()[:keys] {
		m[key] = strings.Repeat("g", 60)
	}
	return m
}

func pagedOptions(fs vfs.FS, genesis model, memory int64) Options {
	options := optionsFor(fs, genesis)
	options.Memory, options.Reach = memory, Reach{Heights: 100, Bytes: 1 << 30}
	return options
}

func hot(s *Store) int64 {
	head := s.forest.Head()
	defer head.Release()
	return head.Hot()
}

func sameProofs(a, b *Store, height format.Height, keys []string) error {
	var proofs [2][]byte
	for i, s := range []*Store{a, b} {
		reader, release, err := s.Read(height)
		if err != nil {
			return err
		}
		defer release()
		for _, key := range keys {
			value, proof, err := reader.Prove([]byte(key))
			if err != nil {
				return err
			}
			proofs[i] = slices.Concat(proofs[i], value, proof)
		}
	}
	if !bytes.Equal(proofs[0], proofs[1]) {
		return fmt.Errorf("the proofs of height %d differ", height)
	}
	return nil
}

func TestAStateOnDiskMatchesOneInMemory(test *testing.T) {
	slowtest.SkipIfShort(test)
	keys := rapid.SampledFrom(append(slices.Clone(crowdedKeys()), someKeys...))
	values := rapid.SampledFrom([]string{"", "", "1", strings.Repeat("g", 60), strings.Repeat("v", 900), strings.Repeat("w", 5000)})
	writes := rapid.MapOfN(keys, values, 0, 40)
	rapid.Check(test, func(t *rapid.T) {
		want := crowded(rapid.SampledFrom([]int{0, 40, 300}).Draw(t, "accounts"))
		options := pagedOptions(vfs.NewMem(), want, rapid.SampledFrom([]int64{1, 20_000, 200_000}).Draw(t, "memory"))
		options.Archive = rapid.Bool().Draw(t, "archive")
		paged, whole := must.Get(Open(options)), must.Get(Open(pagedOptions(vfs.NewMem(), want, 0)))
		stop := func() {
			if must.Do(paged.Close()); paged.forest.Bytes() != 0 {
				t.Fatal("a tree was never released")
			}
		}
		defer func() { stop(); must.Do(whole.Close()) }()
		t.Repeat(map[string]func(*rapid.T){
			// The second height is sealed before the first commits, beside a rival, as a proposer has it.
			"commit": func(t *rapid.T) {
				first, rival, second := model(writes.Draw(t, "first")), model(writes.Draw(t, "rival")), model(writes.Draw(t, "second"))
				info := must.Get(paged.Info())
				a := must.Get(execute(paged, info.Version, first))
				must.Get(paged.Seal(a))
				must.Do(paged.sweeper.catchUp())
				if must.Get(paged.Seal(must.Get(execute(paged, info.Version, rival)))) != want.with(rival).root() {
					t.Fatal("the rival has a wrong root")
				}
				b := must.Get(execute(paged, a, second))
				must.Get(paged.Seal(b))
				must.Get(paged.Commit(test.Context(), a, info.Height+1))
				must.Get(paged.Commit(test.Context(), b, info.Height+2))
				commit(test, whole, first)
				commit(test, whole, second)
				want = want.with(first).with(second)
			},
			"prove": func(t *rapid.T) {
				newest := must.Get(whole.Info()).Height
				height := newest - format.Height(rapid.Uint64Max(min(uint64(newest), 50)).Draw(t, "age"))
				must.Do(sameProofs(paged, whole, height, rapid.SliceOfN(keys, 1, 20).Draw(t, "keys")))
			},
			"export": func(t *rapid.T) {
				all := ranges.Want{Height: must.Get(whole.Info()).Height}
				if !bytes.Equal(must.Get(paged.ExportRange(all)).Data, must.Get(whole.ExportRange(all)).Data) {
					t.Fatal("the ranges differ")
				}
			},
			"save":    func(*rapid.T) { must.Do(errors.Join(paged.saver.save(), whole.saver.save())) },
			"fold":    func(*rapid.T) { foldAll(paged) },
			"files":   func(*rapid.T) { must.Do(errors.Join(checkFiles(paged), whole.saver.save())) },
			"restart": func(*rapid.T) { stop(); paged = must.Get(Open(options)) },
			"": func(t *rapid.T) {
				info := must.Get(paged.Info())
				if info.Root != must.Get(whole.Info()).Root || int64(info.Usage.Bytes) != want.size().Bytes {
					t.Fatalf("Info returns %+v", info)
				}
				d := must.Get(paged.Begin(info.Version, 0, 0))
				defer d.Discard()
				for _, key := range rapid.SliceOfN(keys, 10, 10).Draw(t, "read") {
					if got := d.Get([]byte(key)); string(got) != want[key] {
						t.Fatalf("%s reads as %q, want %q", key, got, want[key])
					}
				}
			},
		})
	})
}

func TestAGrowingStateStaysWithinItsMemory(t *testing.T) {
	const memory = 20_000
	fs, want, random := vfs.NewMem(), model{}, rand.New(rand.NewPCG(1, 2))
	s := open(t, pagedOptions(fs, want, memory))
	for h := range 300 {
		writes := model{}
		for range 8 {
			writes[crowdedKeys()[random.IntN(400)]] = fmt.Sprint(strings.Repeat("v", 100), h)
		}
		commit(t, s, writes)
		if want = want.with(writes); hot(s) > 2*memory {
			t.Fatalf("at height %d it keeps %d bytes in memory", h, hot(s))
		}
	}
	must.Do(errors.Join(checkHeight(s, 300, want), s.Close()))
	if files := must.Get(fs.List(pagesDir)); want.size().Bytes < 4*memory || len(files) > 6 {
		t.Errorf("%d bytes in three shards have left %d files", want.size().Bytes, len(files))
	}
}

func TestAStateThatNearlyFitsGetsNoPages(t *testing.T) {
	slowtest.SkipIfShort(t)
	s := open(t, pagedOptions(vfs.NewMem(), nil, bulk(2000, "v").size().Bytes))
	for _, keys := range []int{2400, 2600} {
		commit(t, s, bulk(keys, "v"))
		must.Do(s.sweeper.catchUp())
		if swept := len(s.sweeper.pending()) > 0; swept != (keys > 2500) {
			t.Errorf("with memory for 2,000 keys, a state of %d is swept: %t (%d bytes of %d)", keys, swept, hot(s), s.options.Memory)
		}
	}
}

func TestAStartReadsNoPage(t *testing.T) {
	fs, want := vfs.NewMem(), crowded(400)
	s := open(t, pagedOptions(fs, want, 1<<20))
	commit(t, s, model{crowdedKeys()[0]: "new", crowdedKeys()[1]: ""})
	must.Do(s.Close())
	var reads atomic.Int64
	counting := errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasPrefix(op.Path, pagesDir) {
			reads.Add(1)
		}
		return nil
	}))
	s = open(t, pagedOptions(counting, want, 1<<20))
	if files := len(must.Get(fs.List(pagesDir))); files != 2 || reads.Load() != 4 {
		t.Errorf("it read %d times from %d files, which each have a footer and a table", reads.Load(), files)
	}
	must.Do(checkHeight(s, 1, want.with(model{crowdedKeys()[0]: "new", crowdedKeys()[1]: ""})))
}

func TestADamagedPageNeverReadsAsAbsent(t *testing.T) {
	want := crowded(60)
	sound := vfs.NewCrashableMem()
	must.Do(must.Get(Open(pagedOptions(sound, want, 1<<20))).Close())
	path := sound.PathJoin(pagesDir, slices.Min(must.Get(sound.List(pagesDir))))
	content := must.Get(durable.ReadFile(sound, path))
	uses := []func(*Store) error{
		func(s *Store) error { return checkHeight(s, 0, want) },
		func(s *Store) error { _, err := s.ExportRange(ranges.Want{}); return err },
		func(s *Store) error {
			d := must.Get(s.Begin(must.Get(s.Info()).Version, 0, 0))
			for key := range want {
				d.Get([]byte(key))
			}
			_, _, err := d.Finish()
			return err
		},
	}
	for at := 0; at < len(content); at += 23 {
		fs, damaged := sound.CrashClone(vfs.CrashCloneCfg{}), bytes.Clone(content)
		damaged[at] ^= 1 << (at % 8)
		must.Do(durable.ReplaceFile(fs, path, damaged))
		s, err := Open(pagedOptions(fs, want, 1<<20))
		if errors.Is(err, errDamaged) { // It is in the table.
			continue
		}
		must.Do(err)
		if err := uses[at%len(uses)](s); !errors.Is(err, trie.ErrBadPage) {
			t.Fatalf("with byte %d damaged, a use returns %v", at, err)
		}
		<-s.Failed()
		if err := s.Close(); !errors.Is(err, errDamaged) {
			t.Fatalf("with byte %d damaged, Close returns %v", at, err)
		}
	}
}

// The state begins whole in the database, as the first release had it. It is converted, swept, and replaced by ranges.
func TestPagesSurviveACrashAtEveryWrite(t *testing.T) {
	slowtest.SkipIfShort(t)
	const heights, memory = 8, 2000
	states := []model{crowded(60)}
	imported := crowded(90).with(model{"imported": "1"})
	source := peerAt(t, heights+1, imported)
	all := crashes(func(fs vfs.FS, durable *atomic.Int64) {
		var s *Store
		for h := 1; h <= heights; h++ {
			switch h {
			case 1:
				s = must.Get(Open(pagedOptions(fs, states[0], 0)))
			case 3:
				must.Do(s.Close())
				s = must.Get(Open(pagedOptions(fs, states[0], memory)))
			}
			writes := model{crowdedKeys()[h]: "", crowdedKeys()[10+h]: fmt.Sprint(h), crowdedKeys()[100+h]: fmt.Sprint(h)}
			states = append(states, states[h-1].with(writes))
			commit(t, s, writes)
			must.Do(errors.Join(s.sweeper.catchUp(), s.saver.save()))
			durable.Store(int64(h))
		}
		states = append(states, imported)
		fetch(t, s, source, heights, heights+1, nil)
		must.Do(s.CommitRanges(t.Context(), heights+1, imported.root()))
		durable.Store(heights + 1)
		must.Do(s.Close())
	})
	for _, c := range all {
		s, err := Open(pagedOptions(c.fs, states[0], 1<<20))
		if err != nil {
			t.Fatalf("after a crash at %s: %v", c.at, err)
		}
		info := must.Get(s.Info())
		if int64(info.Height) < c.promised || info.Height <= heights && info.Oldest != 0 {
			t.Errorf("after a crash at %s it has %+v, though height %d was durable", c.at, info, c.promised)
		}
		if err := errors.Join(checkHeight(s, info.Oldest, states[info.Oldest]), checkHeight(s, info.Height, states[info.Height]), s.Close()); err != nil {
			t.Fatalf("after a crash at %s: %v", c.at, err)
		}
	}
	t.Logf("%d crashes", len(all))
}

// See TestAStoreOfTheFirstReleaseKeepsItsPastHeights for what it holds.
func TestAStoreOfTheFirstReleaseGoesIntoPages(t *testing.T) {
	options := pagedOptions(vfs.Default, nil, 1)
	options.Dir = t.TempDir()
	must.Do(os.CopyFS(options.Dir, os.DirFS("testdata/be37683")))
	for range 2 {
		s := open(t, options)
		if hot(s) != 0 {
			t.Errorf("%d bytes are still in memory", hot(s))
		}
		for h := format.Height(7); h <= 10; h++ {
			must.Do(checkHeight(s, h, model{"a": fmt.Sprint(h), fmt.Sprint(h): fmt.Sprint(h), fmt.Sprint(h - 1): fmt.Sprint(h - 1)}))
		}
		must.Do(s.Close())
	}
}

func TestAGenesisReadsWhatHasGoneToTheDisk(t *testing.T) {
	want, random := model{}, rand.New(rand.NewPCG(3, 4))
	options := pagedOptions(vfs.NewMem(), nil, 1<<20)
	options.Genesis = func(g *Genesis) error {
		g.limit = 50
		for i := range 2000 {
			key := crowdedKeys()[random.IntN(400)]
			if got := g.Get([]byte(key)); string(got) != want[key] || got != nil && len(got) == 0 {
				return fmt.Errorf("%s reads as %q, want %q", key, got, want[key])
			}
			if want[key] = fmt.Sprint(i); i%4 == 0 {
				want[key] = ""
			}
			g.Set([]byte(key), []byte(want[key]))
		}
		return nil
	}
	s := open(t, options)
	must.Do(checkHeight(s, 0, want))
	if got := must.Get(s.Info()).Usage.Bytes; int64(got) != want.size().Bytes {
		t.Errorf("it has %d bytes, want %d", got, want.size().Bytes)
	}
}

// Each version has as many cold keys as a height of a replay, which asks for a root only after the last.
func TestALongReplayReadsNoPageAgainAtItsSeal(t *testing.T) {
	slowtest.SkipIfShort(t)
	synctest.Test(t, func(t *testing.T) {
		const versions, each = 40, 500
		all, disk := model{}, &meteredFS{FS: vfs.NewMem(), counts: map[string]int{}}
		for i := range versions * each {
			all[fmt.Sprint("account", i)] = strings.Repeat("g", 60)
		}
		s := must.Get(Open(pagedOptions(disk, all, 1<<20)))
		defer func() { must.Do(s.Close()) }()
		id, executing, sealing := must.Get(s.Info()).Version, 0, 0
		disk.take()
		for version := range versions {
			writes := model{}
			for i := range each {
				writes[fmt.Sprint("account", version*each+i)] = "new"
			}
			d := must.Get(s.Begin(id, 0, 0))
			writes.write(d)
			d.EndItem(true)
			executing += disk.take()["reads/write"]
			next, _, err := d.Finish()
			id = must.Get(next, err)
			synctest.Wait()
			sealing += disk.take()["reads/write"]
			maps.Copy(all, writes)
		}
		root := must.Get(s.Seal(id))
		if sealing += disk.take()["reads/write"]; root != all.root() || executing > len(all) || sealing > executing/100 {
			t.Errorf("%d cold keys take %d reads, and %d more to seal", len(all), executing, sealing)
		}
	})
}
