package format

import (
	"math"

	"tidewater.example/megablock/internal/base/codec"
)

// The codes of node legs.
const (
	CodeUnsupported = "unsupported"  // the network takes that form or call, and this release gives it no meaning
	CodeBadCall     = "bad_call"     // no such method, or not those arguments
	CodeNoRow       = "no_row"       // the account has no row
	CodeExists      = "exists"       // the account has a row already, or the validator an operator
	CodeTableFull   = "table_full"   // there are as many rows as the charter allows
	CodeNoCredit    = "no_credit"    // the account has less credit than the leg takes
	CodeStaleMotion = "stale_motion" // the vote is not for the council's next motion
)

// Limits on a row.
const (
	// DefaultRanges is how many ranges of references a row remembers, and MaxRanges how many by grant.
	DefaultRanges = 16
	MaxRanges     = 4096
	// MaxRate keeps a window's quota far from an overflow.
	MaxRate uint64 = 1 << 48
)

// A Row is what the node's own state holds of one account. No row is ever deleted.
type Row struct {
	Slot    int     `json:"slot"` // rows are numbered as they are opened
	Account Address `json:"account"`
	// Lock is the key, or the hash of the policy, that acts for the account.
	Lock   Address `json:"lock"`
	Credit uint64  `json:"credit"`
	// Rate is the credit that each height adds to the quota. Quota is what was left of it after height AsOf.
	Rate  uint64 `json:"rate"`
	Quota uint64 `json:"quota"`
	AsOf  Height `json:"as_of"`
	// Used is the references from Floor up that the account has used, in at most MaxRanges ranges.
	MaxRanges int     `json:"max_ranges"`
	Floor     uint64  `json:"floor,string"`
	Used      []Range `json:"used,omitempty"`
}

// A Range is Length consecutive numbers, which begin Gap after the end of the range before, or after the floor.
type Range struct {
	Gap    uint64 `json:"gap,string"`
	Length uint64 `json:"length,string"`
}

// Refilled returns the row with the quota that it has at a later height, by which it has gained its rate so many times.
// A quota holds a window's worth at most.
func (r Row) Refilled(height Height, refills uint64, window Height) Row {
	r.Quota = min(r.Quota+r.Rate*min(refills, uint64(window)), r.Rate*uint64(window))
	r.AsOf = height
	return r
}

// Append appends the row's encoding to b.
func (r Row) Append(b []byte) []byte {
	b = append(append(codec.AppendUint(b, r.Slot), r.Account[:]...), r.Lock[:]...)
	for _, n := range [...]uint64{r.Credit, r.Rate, r.Quota, uint64(r.AsOf), uint64(r.MaxRanges), r.Floor} {
		b = codec.AppendUint(b, n)
	}
	return codec.AppendList(b, r.Used, func(u Range, b []byte) []byte { return codec.AppendUint(codec.AppendUint(b, u.Gap), u.Length) })
}

func readRow(r *codec.Reader) Row {
	row := Row{
		Slot: r.Int(math.MaxInt32, "slot"), Account: Address(readHash(r)), Lock: Address(readHash(r)),
		Credit: r.Uint(), Rate: r.Uint(), Quota: r.Uint(), AsOf: Height(r.Uint()),
		MaxRanges: r.Int(MaxRanges, "max_ranges"), Floor: r.Uint(),
		Used: codec.List(r, MaxRanges, 2, "ranges", func(r *codec.Reader) Range { return Range{r.Uint(), r.Uint()} }),
	}
	if row.Rate > MaxRate {
		r.Fail("a rate of %d", row.Rate)
	}
	return row
}

// ParseRow decodes a row.
func ParseRow(b []byte) (Row, error) { return codec.Parse(b, readRow) }

// ParseRows decodes a list of rows.
func ParseRows(b []byte) ([]Row, error) {
	return codec.Parse(b, func(r *codec.Reader) []Row { return codec.List(r, math.MaxInt32, 2*len(Address{}), "rows", readRow) })
}
