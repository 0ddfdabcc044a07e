package certificate

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

var (
	// Validators judge signatures by ZIP-215, under which a batch and its single signatures fare alike.
	zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}
	// expandedKeys is shared, since a process may have many verifiers of one network.
	expandedKeys = cache.NewVerifier(cache.NewLRUCache(2 * format.MaxValidators))
)

// A voter is a validator with power.
type voter struct {
	slot         int
	power        int64
	key, address []byte
}

// voters are a roster as a commit lists it: by falling power, and then by rising address.
type voters struct {
	list   []voter
	hash   format.Hash // as a header has it
	quorum int64
}

func votersOf(era *genesis.Era) *voters {
	vs := &voters{quorum: era.Roster.Quorum()}
	for slot, v := range era.Roster {
		if v.Power > 0 {
			address := sha256.Sum256(v.ConsensusKey[:])
			vs.list = append(vs.list, voter{slot, v.Power, v.ConsensusKey[:], address[:addressBytes]})
		}
	}
	slices.SortFunc(vs.list, func(a, b voter) int {
		return cmp.Or(cmp.Compare(b.power, a.power), bytes.Compare(a.address, b.address))
	})
	leaves := make([]format.Hash, len(vs.list))
	for i, v := range vs.list {
		leaves[i] = leaf(appendUint(appendBytes(nil, 1, appendBytes(nil, 1, v.key)), 2, uint64(v.power)))
	}
	vs.hash = format.Fold(leaves)
	return vs
}

// verify checks that a quorum signed a decision, and that no signature in it is bad.
func (vs *voters) verify(d *decision, quick func([]format.Claim) bool) error {
	if len(d.precommits) != len(vs.list) {
		return fmt.Errorf("it has places for %d validators, not %d", len(d.precommits), len(vs.list))
	}
	claims, power := make([]format.Claim, 0, len(vs.list)), int64(0)
	for seat, p := range d.precommits {
		v := vs.list[seat]
		switch {
		case p.flag == flagAbsent:
			continue
		case !bytes.Equal(p.address, v.address):
			return fmt.Errorf("the place of validator %d holds another's precommit", v.slot)
		case p.flag == flagCommit:
			power += v.power
		}
		claims = append(claims, format.Claim{Key: format.Address(v.key), Message: d.appendSigned(nil, p), Signature: p.signature})
	}
	if power < vs.quorum {
		return fmt.Errorf("its signers have a power of %d, and a quorum is %d", power, vs.quorum)
	}
	if quick != nil && quick(claims) {
		return nil
	}
	batch := ed25519.NewBatchVerifierWithCapacity(len(claims))
	for i := range claims {
		expandedKeys.AddWithOptions(batch, claims[i].Key[:], claims[i].Message, claims[i].Signature, zip215)
	}
	if !batch.VerifyBatchOnly(rand.Reader) {
		return errors.New("it has a wrong signature")
	}
	return nil
}

// signers returns the slots whose precommits are for the decision, in ascending order.
func (vs *voters) signers(d *decision) (slots []int) {
	for seat, p := range d.precommits {
		if p.flag == flagCommit {
			slots = append(slots, vs.list[seat].slot)
		}
	}
	slices.Sort(slots)
	return slots
}
