package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/proof"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/app/ranges"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
)

func reaching(fs vfs.FS, heights int) Options {
	options := optionsFor(fs, nil)
	options.Reach = Reach{Heights: heights, Bytes: 1 << 30}
	return options
}

func randomWrites(dice *rand.Rand, count, keys, valueBytes int) model {
	writes := model{}
	for range count {
		writes[fmt.Sprint("k", dice.IntN(keys))] = strings.Repeat(fmt.Sprint(dice.IntN(3)), dice.IntN(3)*valueBytes)
	}
	return writes
}

// proofsAt returns the proofs of the first keys, present or not.
func proofsAt(s *Store, height format.Height) (proofs [][]byte, err error) {
	reader, release, err := s.Read(height)
	if err != nil {
		return nil, err
	}
	defer release()
	for key := range 12 {
		_, encoded, err := reader.Prove(fmt.Append(nil, "k", key))
		if err != nil {
			return nil, err
		}
		proofs = append(proofs, encoded)
	}
	return proofs, nil
}

func TestAPastHeightGivesTheProofsThatItGaveWhenItWasNew(t *testing.T) {
	for name, c := range map[string]struct{ heights, keys, writes, valueBytes, saveOneIn, checkEvery int }{
		"a few keys":       {60, 5, 3, 1, 5, 1},
		"empty buckets":    {30, 300, 40, 1, 5, 1},
		"many chunks":      {20, 6000, 2000, 1000, 5, 1},
		"across shortcuts": {4 * shortcutSegments, 40, 3, 1, 1, 61},
	} {
		t.Run(name, func(t *testing.T) {
			if c.saveOneIn == 1 {
				slowtest.SkipIfShort(t)
			}
			t.Parallel()
			dice, options := rand.New(rand.NewPCG(1, 2)), reaching(vfs.NewMem(), 2*c.heights)
			s, want, height := open(t, options), map[format.Height][][]byte{}, format.Height(0)
			for i := range c.heights {
				if i%c.checkEvery == 0 {
					want[height] = must.Get(proofsAt(s, height))
				}
				if height++; dice.IntN(10) == 0 { // as in a replay
					want[height] = nil
					height++
				}
				id := must.Get(execute(s, must.Get(s.Info()).Version, randomWrites(dice, dice.IntN(c.writes), c.keys, c.valueBytes)))
				must.Get(s.Commit(t.Context(), id, height))
				if dice.IntN(c.saveOneIn) == 0 {
					must.Do(s.saver.save())
				}
			}
			if c.saveOneIn == 1 && s.saver.disk.log.segments[shortcutSegments].shortcut == 0 {
				t.Error("there is no second shortcut")
			}
			for _, when := range []string{"before", "after"} {
				for height, proofs := range want {
					got, err := proofsAt(s, height)
					if !slices.EqualFunc(got, proofs, bytes.Equal) || proofs == nil && !errors.Is(err, protocol.ErrHeightNotKept) {
						t.Fatalf("%s a restart, height %d has other proofs: %v", when, height, err)
					}
				}
				must.Do(s.Close())
				s = open(t, options)
			}
		})
	}
}

// logTables returns the files that hold cells.
func logTables(s *Store) (paths []string) {
	for _, table := range slices.Concat(must.Get(s.saver.disk.db.SSTables())...) {
		if table.Smallest.UserKey[0] == cellPrefix {
			paths = append(paths, filepath.Join(s.options.Dir, "state", table.FileNum.String()+".sst"))
		}
	}
	return paths
}

func TestTheLogKeepsItsReachAndNoMore(t *testing.T) {
	for name, c := range map[string]struct {
		reach Reach
		want  format.Height
	}{"heights": {Reach{Heights: 20, Bytes: 1 << 30}, 20}, "bytes": {Reach{Heights: 20, Bytes: 105_000}, 10}, "no less than memory": {Reach{Heights: 20, Bytes: 1}, 3}} {
		t.Run(name, func(t *testing.T) {
			options := optionsFor(vfs.NewMem(), nil)
			options.Reach = c.reach
			at := func(height format.Height) model { return model{"a": fmt.Sprintf("%10000d", height)} }
			s := open(t, options)
			var reading sync.WaitGroup
			for height := format.Height(1); height <= 100; height++ {
				commit(t, s, at(height))
				oldest := max(must.Get(s.Info()).Oldest, 1)
				reading.Go(func() { // while it is being pruned
					if err := checkHeight(s, oldest, at(oldest)); err != nil && !errors.Is(err, protocol.ErrHeightNotKept) {
						t.Error(err)
					}
				})
				must.Do(s.saver.save())
			}
			reading.Wait()
			must.Do(s.Close())
			s = open(t, options)
			oldest := must.Get(s.Info()).Oldest
			if err := checkHeight(s, oldest, at(oldest)); err != nil || oldest != 100-c.want || len(logTables(s)) != int(c.want) {
				t.Errorf("it reaches back to %d, in %d tables: %v", oldest, len(logTables(s)), err)
			}
			if _, _, err := s.Read(oldest - 1); !errors.Is(err, protocol.ErrHeightNotKept) {
				t.Errorf("below that: %v", err)
			}
		})
	}
}

func TestAfterARestartEveryLoggedHeightIsExported(t *testing.T) {
	options := reaching(vfs.NewMem(), 100)
	s := open(t, options)
	for height := range 10 {
		commit(t, s, model{"a": fmt.Sprint(height + 1)})
	}
	must.Do(s.Close())
	s = open(t, options)
	for height := format.Height(1); height <= 10; height++ {
		must.Get(trie.ParseRange(model{"a": fmt.Sprint(height)}.root(), trie.Range{}, must.Get(s.ExportRange(ranges.Want{Height: height})).Data))
	}
}

// extend applies to a forest the net writes between two heights of a small store. It takes the forest for empty if the first is zero.
func extend(follower *trie.Forest, s *Store, from, to format.Height, root trie.Hash) {
	for _, half := range (trie.Range{}).Halves() {
		follower.Extend(must.Get(trie.ParseRange(root, half, must.Get(s.ExportRange(ranges.Want{Range: half, Height: to, Since: from})).Data)).Changes)
	}
}

// A roomyDisk always has so much room.
type roomyDisk struct {
	vfs.FS
	free, total uint64
}

func (d roomyDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.free, TotalBytes: d.total}, nil
}

const diskReach = 20

// reachOn returns how many of [diskReach] heights a log keeps, on a disk whose room and size are so many times all of them.
func reachOn(t *testing.T, free, total uint64) format.Height {
	const heightBytes, last = 10_000, 100
	options := optionsFor(roomyDisk{vfs.NewMem(), free * diskReach * heightBytes, total * diskReach * heightBytes}, nil)
	options.Reach = Reach{Heights: diskReach, Bytes: 1, spare: 1}
	s := open(t, options)
	for height := range last {
		commit(t, s, model{"a": fmt.Sprintf("%*d", heightBytes, height)})
		must.Do(s.saver.save())
	}
	return last - must.Get(s.Info()).Oldest
}

func TestTheLogKeepsItsHeightsWhileTheDiskHasRoom(t *testing.T) {
	t.Parallel()
	for free, total := range map[uint64]uint64{2 * roomShare: 1000, roomShare / 2: roomShare, 1: 2} {
		if reach := reachOn(t, free, total); reach < diskReach {
			t.Errorf("with room for %d such logs, it reaches %d heights back, and not %d", free, reach, diskReach)
		}
	}
}

func TestTheLogGivesWayBeforeTheDiskIsFull(t *testing.T) {
	t.Parallel()
	if reach := reachOn(t, 1, 100); reach >= diskReach {
		t.Errorf("it reaches %d heights back", reach)
	}
}

// A node ends below 1 GiB, admits nothing below 3, and fetches nothing for others below a quarter of its history.
func TestTheLogLeavesTheRoomThatItsNodeNeedsOnADiskOfAnySize(t *testing.T) {
	t.Parallel()
	for total, needed := range map[uint64]uint64{4 << 30: 3 << 30, 10 << 30: 3 << 30, 1000 << 30: 200 << 30} {
		options := optionsFor(roomyDisk{vfs.NewMem(), needed, total}, nil)
		options.Reach = Reach{Heights: diskReach, Bytes: 1}
		if most := open(t, options).saver.disk.currentReach().Bytes; most > int64(needed/roomShare) {
			t.Errorf("on a disk of %d GiB, it may take %d MiB of the last %d GiB", total>>30, most>>20, needed>>30)
		}
	}
}

func TestTheLogKeepsItsHeightsInTheLastFifthOfADisk(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "proven reads are cut short before the disk is full")
	if reach := reachOn(t, 4, 25); reach < diskReach {
		bug.Errorf("with room for 4 such logs, it reaches %d heights back, and not %d", reach, diskReach)
	}
}

func TestWritesAreMergedWhileHeightsAreCommittedAndSaved(t *testing.T) {
	dice, s := rand.New(rand.NewPCG(5, 6)), open(t, reaching(vfs.NewMem(), 1000))
	commit(t, s, randomWrites(dice, 50, 200, 1))
	first, done := must.Get(s.Info()).Root, make(chan struct{})
	var others sync.WaitGroup
	repeat := func(f func()) {
		others.Go(func() {
			for f(); ; f() {
				select {
				case <-done:
					return
				default:
				}
			}
		})
	}
	repeat(func() { must.Do(s.saver.save()) })
	repeat(func() {
		want, follower := must.Get(s.Info()), trie.NewForest()
		defer follower.Close()
		extend(follower, s, 0, 1, first)
		extend(follower, s, 1, want.Height, want.Root)
		head := follower.Head()
		if head.Release(); head.Hash() != want.Root {
			t.Errorf("the writes up to %d lead to another root", want.Height)
		}
	})
	for range 500 {
		commit(t, s, randomWrites(dice, 50, 200, 1))
	}
	close(done)
	others.Wait()
}

func TestMergedWritesLeadToTheLaterRoot(t *testing.T) {
	dice, s := rand.New(rand.NewPCG(3, 4)), open(t, reaching(vfs.NewMem(), 100))
	roots := []trie.Hash{model{}.root()}
	for height := 1; height <= 34; height++ {
		commit(t, s, randomWrites(dice, 50, 200, 1))
		if roots = append(roots, must.Get(s.Info()).Root); height%7 == 0 {
			must.Do(s.saver.save())
		}
	}
	follower, from := trie.NewForest(), format.Height(0)
	defer follower.Close()
	for _, to := range []format.Height{1, 2, 7, 17, 28, 30, 33, 34} { // The last six are not saved.
		extend(follower, s, from, to, roots[to])
		head := follower.Head()
		if head.Release(); head.Hash() != roots[to] {
			t.Fatalf("the writes from %d to %d lead to another root", from, to)
		}
		from = to
	}
	if _, err := s.ExportRange(ranges.Want{Height: 35, Since: 17}); !errors.Is(err, protocol.ErrHeightNotKept) {
		t.Errorf("writes into the future: %v", err)
	}
}

func TestTheWritesBetweenAnyTwoHeightsLeadFromTheOneToTheOther(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const last = 11
	dice, s := rand.New(rand.NewPCG(7, 8)), open(t, reaching(vfs.NewMem(), 100))
	roots := []trie.Hash{model{}.root()}
	for height := 1; height <= last; height++ {
		commit(t, s, randomWrites(dice, 20, 100, 1))
		if roots = append(roots, must.Get(s.Info()).Root); height%3 == 0 {
			must.Do(s.saver.save())
		}
	}
	for from := format.Height(1); from < last; from++ {
		for to := from + 1; to <= last; to++ {
			follower := trie.NewForest()
			for _, leap := range [][2]format.Height{{0, from}, {from, to}} {
				extend(follower, s, leap[0], leap[1], roots[leap[1]])
			}
			head := follower.Head()
			if head.Release(); head.Hash() != roots[to] {
				t.Fatalf("the writes from %d to %d lead to another root", from, to)
			}
			follower.Close()
		}
	}
}

func TestADamagedLogCostsOnlyTheReadsThatNeedIt(t *testing.T) {
	options := reaching(vfs.Default, 100)
	options.Dir, options.Keep = t.TempDir(), exactly(0)
	s := open(t, options)
	commit(t, s, model{"a": "1"})
	must.Do(s.saver.save())
	path := logTables(s)[0]
	commit(t, s, model{"a": "2"})
	must.Do(s.Close())
	content := must.Get(os.ReadFile(path))
	content[20]++
	must.Do(os.WriteFile(path, content, 0o600))

	s = open(t, options)
	if err := checkHeight(s, 0, model{"a": ""}); err == nil || !strings.Contains(err.Error(), "read the changes after height 0") {
		t.Errorf("the damaged height: %v", err)
	}
	commit(t, s, model{"a": "3"})
	if err := errors.Join(s.saver.save(), checkHeight(s, 1, model{"a": "1"})); err != nil {
		t.Error(err)
	}
}

func TestAPastThatDoesNotLeadToItsRootIsNoAnswer(t *testing.T) {
	s := open(t, reaching(vfs.NewMem(), 100))
	commit(t, s, model{"a": "1", "b": "1"})
	commit(t, s, model{"a": "2"})
	must.Do(s.saver.save())
	trail, _ := s.saver.disk.log.since(1)
	defer trail.release()
	reader, release, err := trail.end.tree.Recall(trail.root, func(region trie.Region) (map[string][]byte, error) {
		if region >= trie.FirstBucket {
			return map[string][]byte{}, nil
		}
		return trail.past(region)
	})
	must.Do(err)
	defer release()
	if value, err := reader.Get([]byte("a")); !errors.Is(err, trie.ErrWrongPast) {
		t.Errorf("without its record the key reads as %q, %v", value, err)
	}
	if value := must.Get(reader.Get([]byte(proof.AnchorKey))); string(value) != proof.AnchorValue {
		t.Errorf("an unchanged key reads as %q", value)
	}
}

// The store was written by be37683, and kept three past heights. Height h set "a" and the key h to h, and deleted the key h-2.
func TestAStoreOfTheFirstReleaseKeepsItsPastHeights(t *testing.T) {
	options := reaching(vfs.Default, 100)
	options.Dir = t.TempDir()
	must.Do(os.CopyFS(options.Dir, os.DirFS("testdata/be37683")))
	for range 3 {
		s := open(t, options)
		for h := format.Height(7); h <= 10; h++ {
			want := model{"a": fmt.Sprint(h), fmt.Sprint(h): fmt.Sprint(h), fmt.Sprint(h - 1): fmt.Sprint(h - 1), fmt.Sprint(h - 2): ""}
			if err := checkHeight(s, h, want); err != nil {
				t.Error(err)
			}
		}
		must.Do(s.saver.disk.scan(undoPrefix, func([]byte, []byte) error { return errors.New("an old undo is left") }))
		commit(t, s, model{"a": "new"})
		must.Do(s.Close())
	}
}
