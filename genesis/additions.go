package genesis

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/megablock/internal/base/codec"
)

// From [Format4] on, a charter's layout is fixed, and all that is new goes into additions. So a
// client can read the charters of later releases, and need not be upgraded with the nodes.

// A Tag says what an [Addition] holds. It is odd if a client that ignored the addition could reach a wrong answer.
type Tag uint64

// knownTags names the additions that this release understands.
var knownTags = map[Tag]string{
	TagHeights:        "heights",
	TagEarlierHeights: "earlier_heights",
	TagPrograms:       "programs",
	TagJoins:          "joins",
}

// BindsClients reports whether a client must understand the addition. Nodes must understand all.
func (t Tag) BindsClients() bool { return t%2 == 1 }

// An Addition is a field of the charter that whoever does not know it can skip.
type Addition struct {
	Tag   Tag    `json:"tag"`
	Value []byte `json:"value"` // not empty
}

// Additions are sorted by tag. A value never changes.
type Additions []Addition

const maxAdditions = 1024

func (a Additions) find(tag Tag) (int, bool) {
	return slices.BinarySearchFunc(a, tag, func(addition Addition, tag Tag) int { return cmp.Compare(addition.Tag, tag) })
}

// Get returns the value of an addition, or nil if there is none with that tag.
func (a Additions) Get(tag Tag) []byte {
	if i, ok := a.find(tag); ok {
		return a[i].Value
	}
	return nil
}

// With returns a copy in which an addition has that value. An empty value removes the addition.
func (a Additions) With(tag Tag, value []byte) Additions {
	rest := slices.DeleteFunc(slices.Clone(a), func(addition Addition) bool { return addition.Tag == tag })
	if len(value) == 0 {
		return rest
	}
	i, _ := rest.find(tag)
	return slices.Insert(rest, i, Addition{tag, value})
}

// changedFrom returns the tags whose values differ from earlier ones, in rising order.
func (a Additions) changedFrom(old Additions) (tags []Tag) {
	for _, addition := range slices.Concat(old, a) {
		if !bytes.Equal(old.Get(addition.Tag), a.Get(addition.Tag)) {
			tags = append(tags, addition.Tag)
		}
	}
	slices.Sort(tags)
	return slices.Compact(tags)
}

func (a Addition) append(b []byte) []byte {
	return codec.AppendBytes(codec.AppendUint(b, a.Tag), a.Value)
}

func readAdditions(r *codec.Reader) (all Additions) {
	for i := range r.Count(maxAdditions, 3, "additions") {
		a := Addition{Tag(r.Uint()), r.Bytes(MaxCharterBytes, "addition")}
		if len(a.Value) == 0 || i > 0 && a.Tag <= all[i-1].Tag {
			r.Fail("an addition is empty, or out of order")
		}
		all = append(all, a)
	}
	return all
}

// ErrUpgradeNeeded means that the network has passed a charter which this release cannot follow.
var ErrUpgradeNeeded = errors.New("this program must be upgraded")

// CheckForClient fails with [ErrUpgradeNeeded] if the charter has an addition that clients must understand, and this release does not.
func (c *Charter) CheckForClient() error { return c.checkAdditions(Tag.BindsClients) }

// CheckForNode fails with [ErrUpgradeNeeded] unless this release knows all of the charter's rules.
func (c *Charter) CheckForNode() error {
	if c.Format > NewestFormat {
		return fmt.Errorf("%w: the charter from height %d has format %d, and this release follows formats up to %d", ErrUpgradeNeeded, c.Start, c.Format, NewestFormat)
	}
	return c.checkAdditions(func(Tag) bool { return true })
}

func (c *Charter) checkAdditions(needed func(Tag) bool) error {
	for _, a := range c.Additions {
		if _, known := knownTags[a.Tag]; !known && needed(a.Tag) {
			return fmt.Errorf("%w: the charter from height %d, of format %d, has addition %d, which this release does not know", ErrUpgradeNeeded, c.Start, c.Format, a.Tag)
		}
	}
	return nil
}
