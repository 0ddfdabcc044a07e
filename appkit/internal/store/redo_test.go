package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/internal/base/disktest"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
)

// foldAll leaves a fold of every shard of the saved tree for the next seal, whatever the memory.
func foldAll(s *Store) {
	defer s.sweeper.pause()()
	for index := range trie.Shards {
		if fold := must.Get(s.saver.disk.fold(index, ^uint32(0), s.options.Memory)); fold != nil {
			s.sweeper.mu.Lock()
			s.sweeper.folds = append(s.sweeper.folds, fold)
			s.sweeper.mu.Unlock()
		}
	}
}

func savedTree(s *Store) *trie.Tree { return s.saver.disk.log.endTree() }

// The heights make patches, rewrite files, and outgrow the log, so that whole cells replace its oldest segments.
func TestTheRedoLogSurvivesACrashAtEveryWrite(t *testing.T) {
	slowtest.SkipIfShort(t)
	const heights, memory = 10, 1 << 20
	states, patched, rewritten, trimmed := []model{crowded(300)}, false, false, false
	all := crashes(func(fs vfs.FS, promised *atomic.Int64) {
		s := must.Get(Open(pagedOptions(fs, states[0], memory)))
		files := idsOf(savedTree(s))
		for h := 1; h <= heights; h++ {
			writes := churn(h).with(churn(heights + h)).with(churn(2*heights + h))
			if h == heights/2 {
				s.saver.disk.redo.segments[0] += 2 * leastRedoBytes // as if the log were that long
			}
			states = append(states, states[h-1].with(writes))
			commit(t, s, writes)
			must.Do(s.saver.save())
			if promised.Store(int64(h)); h%2 == 0 {
				foldAll(s)
			}
			patched = patched || savedTree(s).PatchBytes() > 0
		}
		rewritten, trimmed = idsOf(savedTree(s))[0] != files[0] && idsOf(savedTree(s))[1] != files[1], s.saver.disk.redo.first > 1
		must.Do(s.Close())
	})
	if !patched || !rewritten || !trimmed {
		t.Fatalf("the script has failed: patched %t, rewritten %t, trimmed %t", patched, rewritten, trimmed)
	}
	for _, c := range all {
		checkCrash(t, c, memory, states)
	}
	t.Logf("%d crashes", len(all))
}

// A fold is made before the key changes, and applied after it has changed back. In between the state may be saved, or not.
func TestAKeyThatChangesAndChangesBackSurvivesAFold(t *testing.T) {
	key := crowdedKeys()[3]
	for _, between := range []string{"", "other"} {
		for _, saves := range []bool{false, true} {
			want := crowded(300).with(model{key: "first"})
			options := pagedOptions(vfs.NewMem(), crowded(300), 1<<20)
			s := open(t, options)
			commit(t, s, model{key: "first"})
			must.Do(s.saver.save())
			changed := must.Get(execute(s, must.Get(s.Info()).Version, model{key: between}))
			must.Get(s.Seal(changed))
			foldAll(s)
			if must.Get(s.Commit(t.Context(), changed, 2)); saves {
				must.Do(s.saver.save())
			}
			back := must.Get(execute(s, changed, model{key: "first"}))
			folds := s.sweeper.pending()
			s.sweeper.folds = nil
			must.Get(s.Commit(t.Context(), back, 3))
			s.sweeper.folds = folds
			commit(t, s, nil)
			if hot(s) != 0 {
				t.Fatalf("the script has failed: %d bytes are in memory", hot(s))
			}
			must.Do(errors.Join(checkFiles(s), checkHeight(s, 4, want), s.Close()))
			must.Do(checkHeight(open(t, options), 4, want))
		}
	}
}

func TestAColdWriteCostsAFewEntriesOfTheFiles(t *testing.T) {
	slowtest.SkipIfShort(t)
	const heights, entryBytes = 600, 75
	disk, random := &meteredFS{FS: vfs.NewMem(), counts: map[string]int{}}, rand.New(rand.NewPCG(1, 2))
	s := open(t, pagedOptions(disk, crowded(400), 1))
	disk.take()
	for h := range heights {
		commit(t, s, model{crowdedKeys()[random.IntN(400)]: fmt.Sprintf("%060d", h)})
		must.Do(s.sweeper.catchUp())
	}
	if each := disk.take()["pages-B/write"] / heights; each == 0 || each > 12*entryBytes || hot(s) > 2000 {
		t.Errorf("each write has cost %d bytes of pages, and %d bytes are in memory", each, hot(s))
	}
}

func TestTheRedoLogFollowsTheStateAndNotItsAge(t *testing.T) {
	for name, value := range map[string]string{"many small saves": "v", "large ones": strings.Repeat("v", 100_000)} {
		fs, want := vfs.NewMem(), crowded(400)
		options := optionsFor(fs, want)
		s := open(t, options)
		const heights = 200
		for h := range heights {
			commit(t, s, model{"hot": fmt.Sprint(h, value)})
			must.Do(s.saver.save())
		}
		segments := len(s.saver.disk.redo.segments)
		must.Do(s.Close())
		size := 0
		for _, path := range disktest.Files(fs, "store/state") {
			size += len(disktest.Read(fs, path))
		}
		if most := 2*leastRedoBytes + 8*int(want.with(model{"hot": value}).size().Bytes); segments > heights/2 || size > most {
			t.Errorf("%s have left %d segments, and %d bytes of at most %d", name, segments, size, most)
		}
		must.Do(checkHeight(open(t, options), heights, want.with(model{"hot": fmt.Sprint(heights-1, value)})))
	}
}

func TestDeletedKeysCountAgainstTheMemory(t *testing.T) {
	const memory = 5000
	s := open(t, pagedOptions(vfs.NewMem(), crowded(400), memory))
	for _, key := range crowdedKeys() {
		commit(t, s, model{key: ""})
		must.Do(errors.Join(s.saver.save(), s.sweeper.catchUp()))
		if deleted := s.saver.disk.redo.deletedBytes.Load(); deleted > 2*memory {
			t.Fatalf("the deleted keys take %d bytes", deleted)
		}
	}
	foldAll(s)
	commit(t, s, nil)
	must.Do(errors.Join(checkHeight(s, 401, nil), checkFiles(s), s.Close()))
	must.Do(checkHeight(open(t, s.options), 401, nil))
}

// New keys beside one page would make each read of that hash them all.
func TestNoPatchCrowdsAPage(t *testing.T) {
	grown := model{}
	for _, key := range crowdedKeys() {
		grown[key] = strings.Repeat("n", 600)
	}
	for name, settle := range map[string]func(*Store) *Store{
		"by a fold":  func(s *Store) *Store { must.Do(s.saver.save()); foldAll(s); commit(t, s, nil); return s },
		"by a start": func(s *Store) *Store { commit(t, s, nil); must.Do(s.Close()); return open(t, s.options) },
	} {
		fs := vfs.NewMem()
		must.Do(must.Get(Open(pagedOptions(fs, crowded(10), 1))).Close())
		s := open(t, pagedOptions(fs, nil, 1<<40))
		commit(t, s, grown)
		s = settle(s)
		must.Do(errors.Join(checkFiles(s), checkHeight(s, 2, grown)))
		if bytes := savedTree(s).PatchBytes(); bytes > 0 {
			t.Errorf("%s the patches have %d bytes", name, bytes)
		}
		must.Do(s.Close())
		must.Do(checkHeight(open(t, s.options), 2, grown))
	}
}

// Each file of a store with patches is damaged in turn. It opens with the right values, or fails with a remedy.
func TestNoDamageToTheRedoLogGivesAWrongValue(t *testing.T) {
	slowtest.SkipIfShort(t)
	const heights = 3
	sound, states := vfs.NewCrashableMem(), churned(heights)
	optionsOn := func(fs vfs.FS) Options {
		options := pagedOptions(fs, states[0], 1<<20)
		options.Dir = "/store"
		return options
	}
	s := must.Get(Open(optionsOn(sound)))
	for h := 1; h <= heights; h++ {
		commit(t, s, churn(h))
		must.Do(s.saver.save())
	}
	must.Do(s.Close())
	for damage, disk := range disktest.Damaged(sound, "/store") {
		options, ended := optionsOn(disk), make(chan error, 2)
		options.Halt = func(err error) { ended <- err; select {} }
		go func() {
			s, err := Open(options)
			if err == nil {
				err = errors.Join(checkHeight(s, heights, states[heights]), s.Close())
			}
			ended <- err
		}()
		if err := <-ended; err != nil && !errors.Is(err, errDamaged) {
			t.Errorf("%v: %v", damage, err)
		}
	}
}
