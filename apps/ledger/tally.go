package ledger

import (
	"crypto/sha256"
	"encoding/binary"

	"tidewater.example/megablock/format"
)

// TallyRules are the first under which the ledger keeps a [Tally] for each account.
// On a network that began with charter format 4 it does so from the first height.
const TallyRules = 3

// A Tally sums up all of an account's postings, in every asset. Balances alone cannot show that a list of postings
// is complete, since postings that cancel could be missing from it.
type Tally struct {
	Postings uint64 `since:"3"`
	// Digest covers the order, assets, amounts and counterparties. Its highest bit is set, so that its length never changes.
	Digest uint64 `since:"3"`
}

// After returns the tally with one more posting.
func (t Tally) After(p Posting) Tally {
	var sign byte
	if p.Debit {
		sign = 1
	}
	var buffer [2*8 + 1 + len(format.Address{}) + format.MaxNameBytes]byte
	b := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer[:0], t.Digest), p.Amount)
	sum := sha256.Sum256(append(append(append(b, sign), p.Counterparty[:]...), p.Asset...))
	return Tally{t.Postings + 1, binary.BigEndian.Uint64(sum[:]) | 1<<63}
}

// TallyKey returns the key under which an account's tally can be proven, and how to read it from that key's value.
func TallyKey(address format.Address) (key []byte, read func(value []byte) (Tally, error)) {
	return accounts.Key(address), func(value []byte) (Tally, error) {
		record, err := parseAccount(value)
		return record.Tally, err
	}
}

func parseAccount(value []byte) (account, error) {
	if value == nil {
		return account{}, nil
	}
	return accounts.Parse(value)
}
