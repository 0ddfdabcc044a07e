package gateway

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"tidewater.example/megablock/evm/internal/machine"
	"tidewater.example/megablock/format"
)

// An index is a gateway's database. Its blocks can be made again from the instance's history, so no answer waits for their sync.
// What the gateway has accepted or dropped cannot, so that is synced before any answer. A waiting transaction is deleted in the write that adds its block.
type index struct {
	db *pebble.DB
	// kept counts the writes that an answer must wait for, and synced is a count that a sync has covered.
	kept, synced atomic.Uint64
}

// The first byte of each kind of key, with what follows it and what it holds. Values are RLP.
const (
	keyProgress    = 'm' // a progress
	keyBlock       = 'b' // number: a block
	keyBlockNumber = 'h' // block hash: its number
	keyIncluded    = 't' // number, index: an included
	keyPlace       = 'x' // transaction hash: a place
	keyNonce       = 'n' // address: the nonce after its last transaction
	keyWaiting     = 'w' // transaction hash: a waiting
	keyDrop        = 'd' // transaction hash: why it was dropped
	keyDropOrder   = 'e' // the count of earlier drops, modulo keptDrops: a transaction hash
	keyDropCount   = 'c' // the count of all drops
	keyBundle      = 'u' // digest: a relayed
)

// keptDrops is how many dropped transactions are remembered. Of an older one the gateway knows nothing.
const keptDrops = 1 << 20

// A progress says how far the index has come.
type progress struct {
	Identity      format.Hash // of the network and the instance
	Chain         uint64
	First, Latest uint64        // blocks; both are zero before there is any
	Receipts      uint64        // up to the latest block
	Next          format.Height // the first that it lacks
}

// A place is that of a transaction.
type place struct{ Number, Index uint64 }

func blockKey(number uint64) []byte { return binary.BigEndian.AppendUint64([]byte{keyBlock}, number) }

func (p place) key() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{keyIncluded}, p.Number), p.Index)
}

func keyOf(kind byte, name []byte) []byte { return append([]byte{kind}, name...) }

func openIndex(disk vfs.FS, dir string, log *slog.Logger) (*index, error) {
	options := &pebble.Options{FS: disk, Logger: pebbleLog{log}, MemTableSize: 32 << 20, CacheSize: 64 << 20}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // Most hashes that are asked for are not there yet.
	db, err := pebble.Open(dir, options)
	if err != nil {
		return nil, fmt.Errorf("open the index in %s, which only one gateway can use: %w", dir, err)
	}
	return &index{db: db}, nil
}

type pebbleLog struct{ log *slog.Logger }

func (pebbleLog) Infof(string, ...any)              {}
func (l pebbleLog) Errorf(text string, args ...any) { l.log.Error(fmt.Sprintf(text, args...)) }
func (pebbleLog) Fatalf(text string, args ...any)   { panic(fmt.Sprintf(text, args...)) }

// load returns nil if the key is absent.
func load[T any](x *index, key []byte) (*T, error) {
	encoded, closer, err := x.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	value := new(T)
	return value, rlp.DecodeBytes(encoded, value)
}

// scan yields the values from one key up to another.
func scan[T any](x *index, from, before []byte) iter.Seq2[*T, error] {
	return func(yield func(*T, error) bool) {
		it, err := x.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: before})
		if err != nil {
			yield(nil, err)
			return
		}
		defer it.Close()
		for it.First(); it.Valid(); it.Next() {
			if value := new(T); !yield(value, rlp.DecodeBytes(it.Value(), value)) {
				return
			}
		}
		if it.Error() != nil {
			yield(nil, it.Error())
		}
	}
}

func (x *index) block(number uint64) (*block, error) { return load[block](x, blockKey(number)) }

func (x *index) transactions(number uint64) iter.Seq2[*included, error] {
	return scan[included](x, place{number, 0}.key(), place{number + 1, 0}.key())
}

func (x *index) placeOf(hash common.Hash) (*place, error) {
	return load[place](x, keyOf(keyPlace, hash[:]))
}

// nonceOf is at most the account's nonce, which contracts and delegations raise too.
func (x *index) nonceOf(a common.Address) (uint64, error) {
	nonce, err := load[uint64](x, keyOf(keyNonce, a[:]))
	if nonce == nil {
		return 0, err
	}
	return *nonce, err
}

// keep writes a waiting transaction, which may have been dropped before.
func (x *index) keep(w *waiting) error {
	change := x.write()
	change.set(keyOf(keyWaiting, w.Tx.Hash().Bytes()), w)
	change.remove(keyOf(keyDrop, w.Tx.Hash().Bytes()))
	return x.promise(change)
}

// drop puts a reason in place of a waiting transaction. It serves one goroutine at a time.
func (x *index) drop(hash common.Hash, why string) error {
	count, err := load[uint64](x, []byte{keyDropCount})
	count = cmp.Or(count, new(uint64))
	turn := binary.BigEndian.AppendUint64([]byte{keyDropOrder}, *count%keptDrops)
	oldest, oldestErr := load[common.Hash](x, turn)
	change := x.write()
	if change.err = errors.Join(err, oldestErr); oldest != nil {
		change.remove(keyOf(keyDrop, oldest[:]))
	}
	change.remove(keyOf(keyWaiting, hash[:]))
	change.set(keyOf(keyDrop, hash[:]), why)
	change.set(turn, hash)
	change.set([]byte{keyDropCount}, *count+1)
	return x.promise(change)
}

// promise commits a write that the next [index.sync] must cover.
func (x *index) promise(change *write) error {
	defer x.kept.Add(1)
	return change.commit()
}

// sync comes before each answer, and so once for a whole batch of requests. It costs nothing if all that was kept is on the disk.
func (x *index) sync() error {
	if x.synced.Load() >= x.kept.Load() {
		return nil
	}
	return x.flush()
}

// flush puts all that was written on the disk.
func (x *index) flush() error {
	kept := x.kept.Load()
	err := x.db.LogData(nil, pebble.Sync)
	if err == nil {
		x.synced.Store(kept) // If an older count overwrites a newer, that costs one sync too many.
	}
	return err
}

// A write collects changes that take effect together.
type write struct {
	batch *pebble.Batch
	err   error
}

func (x *index) write() *write { return &write{batch: x.db.NewBatch()} }

func (w *write) set(key []byte, value any) {
	encoded, err := rlp.EncodeToBytes(value)
	w.err = errors.Join(w.err, err, w.batch.Set(key, encoded, nil))
}

func (w *write) remove(key []byte) { w.err = errors.Join(w.err, w.batch.Delete(key, nil)) }

func (w *write) addBlock(chain uint64, b *block) {
	w.set(blockKey(b.Number), b)
	w.set(keyOf(keyBlockNumber, machine.BlockHash(chain, b.Number).Bytes()), b.Number)
	for i := range b.txs {
		t, at := &b.txs[i], place{b.Number, uint64(i)}
		w.set(at.key(), t)
		w.set(keyOf(keyPlace, t.Hash[:]), at)
		w.set(keyOf(keyNonce, t.Run.From[:]), t.Run.Nonce+1)
		w.remove(keyOf(keyWaiting, t.Hash[:]))
	}
}

func (w *write) commit() error {
	defer w.batch.Close()
	if w.err != nil {
		return w.err
	}
	return w.batch.Commit(pebble.NoSync)
}
