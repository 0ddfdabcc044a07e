package record

import (
	"context"
	"encoding/binary"

	"tidewater.example/megablock/format"
)

// A Witness is shown everything that one share of the clients sends and gets
// back, and checks it against the chain as the run goes.
//
// Sent, Received, Asking and Read are called from many goroutines, on the path whose
// latency is measured, and must not block. What they are given never changes.
type Witness interface {
	// Sent is called once for each distinct byte string, before it first leaves.
	Sent(Sent)
	// Received is called for each receipt that the client accepted as final,
	// whatever its status. Duplicates and lookups may bring one receipt many times.
	Received(Received)
	// Asking is called before a read that may be answered at the given height or a later one.
	// The function that it returns is called once the read is over, after any call to Read.
	Asking(from format.Height) (over func())
	// Read is called for each answer that the client accepted.
	Read(Read)

	// Run follows the chain until ctx ends.
	Run(ctx context.Context) error
	// Audit is called once, while Run goes on, after the last call to the
	// methods above and with no fault in force. It catches up with the chain,
	// makes the final checks and returns all that it found.
	Audit(ctx context.Context) Testimony
}

// A Testimony is what a witness has to say at the end.
type Testimony struct {
	Findings
	Roots []Root
}

// Sent is a transaction on its way out.
type Sent struct {
	// ID is zero if the encoding is broken. A transaction with a bad signature
	// has an ID that no valid one shares.
	ID      format.ID
	Bytes   []byte
	Legs    []format.Leg
	Invalid bool // it has a bad signature or a broken encoding, and must never be ordered
	FailLeg int  // the leg at which it was built to be rejected, or -1
	Odd     bool // ordering may reject it
	// Race, unless zero, is common to a group of which at most one may apply.
	Race uint64
	// Replaces, unless zero, is the earlier signing of the same request, which
	// the client believes can never run.
	Replaces format.ID
}

// Received is a final receipt with its evidence.
type Received struct {
	Receipt format.Receipt
	// Certificate is the encoded certificate of the receipt's height. Receipts
	// that the client verified against one certificate share its memory.
	Certificate []byte
}

// A Read is a question and its verified answer. Exactly one of Key, Manifest,
// Account and ID is set.
type Read struct {
	MinHeight format.Height // passed with the question, or 0
	AtHeight  format.Height // the exact height that was asked for, or 0
	Height    format.Height // stated in the answer

	App   string
	Key   []byte
	Value []byte // empty if the key is absent
	// Repeats, unless nil, is an earlier answer for this key and height, which the witness has been shown.
	Repeats *Read

	Manifest *format.Manifest // the answer to a read of roots

	// History is all that a subscriber to an account has heard of, up to Height.
	Account *format.Address
	History []format.ID

	ID format.ID
	// Unsettled says that the client is certain of there being no receipt for ID
	// up to Height. One that it finds goes to Received.
	Unsettled bool
}

// Owner returns which of so many shares of the clients answers for a
// transaction. Each share salts its transactions to be their owner, so one on
// the chain that its owner never sent is unsent.
func Owner(tx *format.Tx, shares int) int {
	const saltAt = 1 + len(format.Address{})
	return int(binary.BigEndian.Uint64(tx.Bytes[saltAt:]) % uint64(shares))
}

// NewRoot digests the roots of a height: the combined root, then the state root
// and results root of each application and of the node.
func NewRoot(height format.Height, roots ...format.Hash) Root {
	var all []byte
	for _, root := range roots {
		all = append(all, root[:]...)
	}
	sum := format.Sum(all)
	return Root{height, binary.BigEndian.Uint64(sum[:])}
}

// RootOf digests the roots in a manifest.
func RootOf(m *format.Manifest) Root {
	roots := []format.Hash{m.Root}
	for _, sub := range m.Apps {
		roots = append(roots, sub.Root, sub.Results)
	}
	return NewRoot(m.Height, append(roots, m.Node.Root, m.Node.Results)...)
}
