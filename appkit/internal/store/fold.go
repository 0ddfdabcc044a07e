package store

import (
	"hash/crc32"
	"strconv"

	"tidewater.example/megablock/appkit/internal/trie"
)

// A file is rewritten once its patch has about one part in patchShare of its size. So a cold key that is written costs eight
// entries of the disk, however large the state, and the patches take a fifteenth of the files' size in memory: 5 bytes an account.
// A small file waits for its share of one part in patchMemoryShare of the state's memory.
const patchShare, patchMemoryShare = 8, 4

// patchLimit returns how long a shard's patch may grow. All shards are written alike, so each file gets
// its own factor, from a half to one and a half. Otherwise they would all be rewritten at the same time.
func patchLimit(shard *trie.Shard, memory int64) int64 {
	limit := max(shard.FileBytes()/patchShare, memory/patchMemoryShare/trie.Shards)
	return limit/2 + limit*int64(crc32.ChecksumIEEE([]byte(strconv.FormatUint(shard.ID, 10)))%256)/256
}

// fold returns a fold of one shard of the saved tree, or nil if there is nothing to fold, or that tree lacks
// the last. Pages that were written after a generation stay in memory. It uses the disk only if the patch has grown too long.
func (d *disk) fold(index int, recent uint32, memory int64) (*trie.Fold, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	saved, log := d.log.end.tree, &d.redo.shards[index]
	old := saved.Shard(index)
	if old != log.newest {
		return nil, nil
	}
	fold, leaves := saved.Fold(index, recent)
	deleted := log.deletions()
	if fold.IsEmpty() && len(deleted) == 0 {
		return nil, nil
	}
	if old != nil {
		leaves = append(leaves, deleted...)
		trie.SetPaths(leaves)
		fold.Shard = old.Patched(trie.Sorted(leaves))
	}
	if old == nil || fold.Shard.Crowded() || fold.Shard.PatchBytes() > patchLimit(old, memory) {
		file, err := saved.Rewrite(index, deleted)
		if fold.Shard = nil; file != nil {
			fold.Shard, err = d.pages.write(index, file)
		}
		if err != nil {
			return nil, err
		}
	}
	d.redo.folded(index, fold.Shard)
	return fold, nil
}
