package trie

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"tidewater.example/megablock/internal/base/must"
)

// A coldFile counts how often its one reader waits for the disk. All that was requested arrives during one wait.
type coldFile struct {
	data         []byte
	requested    []int64 // offsets
	arrived      int     // how many of those have
	reads, waits int
}

func (c *coldFile) Prefetch(offset, _ int64) error {
	c.requested = append(c.requested, offset)
	return nil
}

func (c *coldFile) ReadAt(b []byte, offset int64) (int, error) {
	if c.reads++; !slices.Contains(c.requested[:c.arrived], offset) {
		c.waits, c.arrived = c.waits+1, len(c.requested)
	}
	return bytes.NewReader(c.data).ReadAt(b, offset)
}

// oneShard returns a forest with some keys, which all lie in the first shard, and its file.
func oneShard(t *testing.T, keys [][]byte) (*Forest, *coldFile) {
	var entries []Change
	for _, key := range keys {
		entries = append(entries, Change{PathOf(key), key, heavyValue(key)})
	}
	data, stubs := Paginate(Sorted(entries))
	file := &coldFile{data: data}
	r := Restore(1<<30, nil)
	r.Shelve(0, must.Get(OpenShard(1, file, int64(len(data)))))
	r.Add(stubs)
	f := must.Get(r.Finish(Size{}))
	t.Cleanup(f.Close)
	file.reads, file.waits = 0, 0
	return f, file
}

// heavyValue leaves room for only a few in a page.
func heavyValue(key []byte) []byte { return bytes.Repeat(key, 100) }

func TestFetchedKeysAreReadWithoutTheDisk(t *testing.T) {
	var even, ground [][]byte
	for i := 0; len(even) < 600; i++ {
		key := fmt.Append(nil, "key", i)
		if path := PathOf(key); path.Shard() == 0 {
			if even = append(even, key); path[1] < 32 || len(even)%20 == 0 {
				ground = append(ground, key)
			}
		}
	}
	for name, stored := range map[string][][]byte{"spread evenly": even[:500], "ground into one half": ground} {
		f, file := oneShard(t, stored)
		want := func(key []byte) []byte {
			if slices.ContainsFunc(stored, func(k []byte) bool { return bytes.Equal(k, key) }) {
				return heavyValue(key)
			}
			return nil
		}
		f.Fetch(even)
		clear(file.data)
		for _, key := range even {
			if got := f.Get(key); !bytes.Equal(got, want(key)) || f.Err() != nil {
				t.Fatalf("among keys %s, %s has %.20q: %v", name, key, got, f.Err())
			}
		}
	}
}

// oneHeight returns keys of the first shard and a change to each, which are too few for a second worker.
func oneHeight() (keys [][]byte, changes []Change) {
	for i := 0; len(keys) < minWorkerChanges; i++ {
		key := fmt.Append(nil, "key", i)
		if path := PathOf(key); path.Shard() == 0 {
			keys, changes = append(keys, key), append(changes, Change{path, key, []byte("new")})
		}
	}
	return keys, Sorted(changes)
}

func TestManyColdPagesShareOneWait(t *testing.T) {
	keys, changes := oneHeight()
	for name, use := range map[string]func(*Forest){
		"reading ahead": func(f *Forest) { f.Fetch(keys) },
		"a seal":        func(f *Forest) { f.head.Apply(changes).Release() },
	} {
		f, file := oneShard(t, keys)
		if use(f); f.Err() != nil || file.reads != f.head.shards.pages || 4*file.waits > file.reads {
			t.Errorf("%s waits %d times for %d reads of %d pages: %v", name, file.waits, file.reads, f.head.shards.pages, f.Err())
		}
		*file = coldFile{}
		if use(f); file.reads > 0 || len(file.requested) > 0 {
			t.Errorf("%s requests %d pages that are cached, and reads %d", name, len(file.requested), file.reads)
		}
	}
}

func TestABacklogTakesOneReadForEachColdKey(t *testing.T) {
	keys, changes := oneHeight()
	f, file := oneShard(t, keys)
	f.pages.limit = len(file.data) / 4
	f.Fetch(keys)
	f.head.Apply(changes).Release()
	if must.Do(f.Err()); file.reads > len(keys) {
		t.Errorf("%d keys take %d reads", len(keys), file.reads)
	}
}

func TestEntriesOfEveryShortLengthAreCutOrRefused(t *testing.T) {
	for _, keyBytes := range []int{0, 1, 126, 127, 128, 129} {
		for _, valueBytes := range []int{0, 1, 127, 128, 129} {
			key, value := bytes.Repeat([]byte{'k'}, keyBytes), bytes.Repeat([]byte{'v'}, valueBytes)
			entry := AppendEntry(nil, key, value)
			k, v, rest, err := CutPair(append(entry, 7))
			if right := err == nil && bytes.Equal(k, key) && bytes.Equal(v, value) && len(rest) == 1; right != (keyBytes > 0) {
				t.Errorf("a key of %d bytes and a value of %d: %v", keyBytes, valueBytes, err)
			}
			for size := range entry {
				if _, _, _, err := CutPair(entry[:size]); err == nil {
					t.Errorf("the first %d of %d bytes pass for an entry", size, len(entry))
				}
			}
		}
	}
}
