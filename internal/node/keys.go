package node

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/durable"
	"tidewater.example/megablock/internal/base/keyfile"
)

var errKeysStay = errors.New("the node cannot put its new keys in place: move the files in next/keys/ over those in keys/ before it starts again")

// keyInForce returns the node key by which others know this node now.
func (n *node) keyInForce() ed25519.PrivateKey { return *n.key.Load() }

// followKeys takes a validator from one pair of keys to the next, as a rule without a pause. If it could
// not take them up beforehand, it steps out, puts them in place and fails with [errNewKeys].
func (n *node) followKeys(ctx context.Context) (err error) {
	slot, _ := n.book.Holder(n.validator.NodeKey)
	var taken ed25519.PrivateKey // the next node key, once the engine and the mesh have it
	for told, tick := false, time.Tick(genesis.MinBlockInterval); ; {
		changed, own := n.book.Changed(), format.AddressOf(n.keyInForce())
		switch newest, _ := n.book.Holder(own); {
		case newest != slot && n.book.Now()[slot].NodeKey != own:
			return errNewSlot
		case !n.book.IsRetired(own) && !n.isDropped(slot):
			if taken == nil && n.book.Coming()[slot].NodeKey != own {
				if taken, err = n.takeUpKeys(slot); err != nil {
					return err
				}
			}
		case n.awaitsKey(n.book.Now()[slot].NodeKey):
			if err := n.promoteKeys(n.book.Now()[slot]); err != nil && taken == nil {
				return fmt.Errorf("%w: %w", errKeysStay, err)
			} else if err != nil {
				n.log.Warn(errKeysStay.Error(), "error", err)
			} else if taken == nil {
				return errNewKeys
			}
			n.key.Store(new(taken))
			taken, told = nil, false
			n.log.Info("the charter has replaced this validator's keys by those that were waiting")
		case !told: // It goes on, since the others may yet need its last votes.
			told = true
			n.log.Warn("the charter has removed this validator, or replaced its keys: stop this node once the others have gone on, and destroy its keys")
		}
		n.steppingOut.Store(taken == nil && stepsOut(n.book.Newest(), n.book.Now(), slot, n.book.Reached(), n.book.Heights(drainHeights)))
		select {
		case <-changed:
		case <-tick:
		case <-ctx.Done():
			return nil
		}
	}
}

// isDropped reports whether the peers have gone on to a charter that gives a slot keys which this node lacks.
// They then turn it away, so it may never see the last height of its own.
func (n *node) isDropped(slot int) bool {
	coming := n.book.Coming()[slot].NodeKey
	return coming != format.AddressOf(n.keyInForce()) && n.consensus.IsRefused() && !n.awaitsKey(coming)
}

// awaitsKey reports whether a node key waits in the home.
func (s *settings) awaitsKey(key format.Address) bool {
	next, waits := s.waitingKey()
	return waits && next == key
}

// waitingKey returns the node key that waits in the home, if one does.
func (s *settings) waitingKey() (key format.Address, waits bool) {
	next, err := keyfile.Load(s.home.Successor().NodeKeyFile())
	if err != nil {
		return key, false
	}
	return format.AddressOf(next), true
}

// takeUpKeys gives the engine and the mesh the keys that are announced for a slot, and returns the node key, or
// nil if it is not the time. That is the second half of the notice, by when every peer that votes admits the key.
func (n *node) takeUpKeys(slot int) (node ed25519.PrivateKey, err error) {
	era, decided := n.book.Era(^format.Height(0)), n.consensus.Newest()
	if _, current := n.consensus.Current(); !current || decided+genesis.Notice/2 < era.Start || decided+1 >= era.Start || n.keyIsPinned.Load() {
		return node, nil
	}
	consensus, _ := keyfile.Load(n.home.Successor().ConsensusKeyFile())
	if consensus == nil || format.AddressOf(consensus) != era.Roster[slot].ConsensusKey || !n.awaitsKey(era.Roster[slot].NodeKey) {
		return node, nil
	}
	if node, err = keyfile.Load(n.home.Successor().NodeKeyFile()); err != nil {
		return nil, err
	}
	if err := n.consensus.Succeed(consensus, node); err != nil {
		return nil, err
	}
	return node, n.mesh.SetKey(node)
}

// nextKeys returns the public halves of the keys that wait in the home, if both do.
func (s *settings) nextKeys() (keys []string) {
	for _, file := range []string{s.home.Successor().ConsensusKeyFile(), s.home.Successor().NodeKeyFile()} {
		key, err := keyfile.Load(file)
		if err != nil {
			return nil
		}
		keys = append(keys, format.AddressOf(key).String())
	}
	return keys
}

// promoteKeys moves the waiting keys over the node's, and so destroys those. The node key, which must be the
// entry's, goes first: see [settings.finishPromotion].
func (s *settings) promoteKeys(entry genesis.Validator) error {
	if err := s.nameSuccessor(); err != nil {
		return err
	}
	if err := moveKey(s.home.Successor().NodeKeyFile(), s.home.NodeKeyFile()); err != nil {
		return err
	}
	return s.promoteConsensusKey(entry)
}

// finishPromotion completes a [settings.promoteKeys] that a crash has cut short. The home must be locked.
func (s *settings) finishPromotion() error { return s.promoteConsensusKey(s.validator) }

func (s *settings) promoteConsensusKey(entry genesis.Validator) error {
	if s.strandedKey(entry) == nil {
		return nil
	}
	return moveKey(s.home.Successor().ConsensusKeyFile(), s.home.ConsensusKeyFile())
}

// strandedKey returns the consensus key that still waits although a charter pairs it with the node key in force, or nil.
func (s *settings) strandedKey(entry genesis.Validator) ed25519.PrivateKey {
	key, err := keyfile.Load(s.home.Successor().ConsensusKeyFile())
	if node, waits := s.waitingKey(); err != nil || waits && node != entry.NodeKey || format.AddressOf(key) != entry.ConsensusKey {
		return nil
	}
	return key
}

// moveKey also works between file systems. A crash may then leave the key in both places.
// One that is found in both stays so, since they may be one file under two mounts.
func moveKey(from, to string) error {
	key, err := keyfile.Load(from)
	if there, _ := keyfile.Load(to); err != nil || key.Equal(there) {
		return err
	}
	if err := os.Rename(from, to); !errors.Is(err, syscall.EXDEV) {
		return cmp.Or(err, durable.SyncDir(vfs.Default, filepath.Dir(to)))
	}
	draft := to + ".next"
	if err := cmp.Or(os.RemoveAll(draft), keyfile.Save(draft, key)); err != nil {
		return err
	}
	if err := moveKey(draft, to); err != nil {
		return err
	}
	return os.Remove(from)
}
