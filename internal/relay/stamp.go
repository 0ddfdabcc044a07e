package relay

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/codec"
)

const (
	// maxHops bounds the nodes that a nonce passes on its way to a validator, and maxNonces those that one puts together.
	maxHops, maxNonces = 24, 32
	// spread is how far an honest validator's newest height may be above that of most others.
	spread = 2

	witnessDomain = "megablock newest height\x00"
)

// A stamp shows what validators took for the newest height at some time after a nonce was made. Each node on the
// way to a validator hashes together the nonces that have reached it, so a validator signs one hash for any number of followers.
type stamp struct {
	// lists lead to what was signed. The first has the nonce, and each later one the hash of the one before.
	lists [][]format.Hash
	words []word // by rising slot
}

// A word is a validator's signature, with its node key, over a hash, the newest height that it knew of, and whether it served anyone.
type word struct {
	slot      int
	newest    format.Height
	signature [ed25519.SignatureSize]byte
	open      bool
}

func witnessed(network, hash format.Hash, newest format.Height, open bool) []byte {
	return codec.AppendBool(codec.AppendUint(slices.Concat([]byte(witnessDomain), network[:], hash[:]), newest), open)
}

func (w word) isBy(validators genesis.Roster, network, hash format.Hash) bool {
	return w.slot < len(validators) && !validators[w.slot].IsVacant() &&
		ed25519.Verify(validators[w.slot].NodeKey[:], witnessed(network, hash, w.newest, w.open), w.signature[:])
}

func (w word) append(b []byte) []byte {
	return append(codec.AppendBool(codec.AppendUint(codec.AppendUint(b, w.slot), w.newest), w.open), w.signature[:]...)
}

func readWord(r *codec.Reader) word {
	w := word{slot: r.Int(format.MaxValidators, "slot"), newest: format.Height(r.Uint()), open: r.Bool()}
	r.Fill(w.signature[:])
	return w
}

func appendHashes(list []format.Hash, b []byte) []byte {
	return codec.AppendList(b, list, func(h format.Hash, b []byte) []byte { return append(b, h[:]...) })
}

func sumOf(list []format.Hash) format.Hash { return format.Sum(appendHashes(list, nil)) }

func (s stamp) encode() []byte {
	return codec.AppendList(codec.AppendList(nil, s.lists, appendHashes), s.words, word.append)
}

func readStamp(r *codec.Reader) stamp {
	readHash := func(r *codec.Reader) (h format.Hash) { r.Fill(h[:]); return h }
	return stamp{
		codec.List(r, maxHops, 1, "lists", func(r *codec.Reader) []format.Hash {
			return codec.List(r, maxNonces, len(format.Hash{}), "nonces", readHash)
		}),
		codec.List(r, format.MaxValidators, ed25519.SignatureSize, "words", readWord),
	}
}

var (
	errOtherNonce = errors.New("the stamp is not for the nonce")
	errNoQuorum   = errors.New("the stamp is not a quorum's")
)

// check returns the stamp with only the words that count, and a height that an honest validator has vouched for.
// It fails unless those are a quorum's. A bad word need not be a lie, since the two nodes may know different validators.
func (s stamp) check(validators genesis.Roster, network, nonce format.Hash) (_ stamp, tip format.Height, err error) {
	for _, list := range s.lists {
		if !slices.Contains(list, nonce) {
			return stamp{}, 0, errOtherNonce
		}
		nonce = sumOf(list)
	}
	var words []word
	for _, w := range s.words {
		if (words == nil || w.slot > words[len(words)-1].slot) && w.isBy(validators, network, nonce) {
			words = append(words, w)
		}
	}
	power := int64(0)
	for _, w := range slices.SortedFunc(slices.Values(words), func(a, b word) int { return cmp.Compare(b.newest, a.newest) }) {
		if power += validators.Power(w.slot); power >= validators.Credible() {
			tip = w.newest
			break
		}
	}
	// A follower waits for the height in a word, so those of liars must not make up the quorum.
	s.words = slices.DeleteFunc(words, func(w word) bool { return w.newest > tip+spread })
	if powerOf(validators, s.words) < validators.Quorum() {
		return stamp{}, 0, errNoQuorum
	}
	return s, tip, nil
}

func powerOf(validators genesis.Roster, words []word) (power int64) {
	for _, w := range words {
		power += validators.Power(w.slot)
	}
	return power
}

func (s stamp) wordOf(slot int) (word, bool) {
	i, found := slices.BinarySearchFunc(s.words, slot, func(w word, slot int) int { return w.slot - slot })
	if !found {
		return word{}, false
	}
	return s.words[i], true
}
