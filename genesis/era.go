package genesis

import (
	"cmp"
	"errors"
	"slices"

	"tidewater.example/megablock/format"
)

// An Era is the heights that share a roster. A [Book] has one value for each, which must not be changed.
type Era struct {
	Start format.Height
	// Roster has the local genesis's directions where the charter gives none. After
	// [Book.Reserve] it ends in vacant slots, and is as long in every era.
	Roster Roster
}

// ErrNoRoom means that a charter has more slots than were reserved.
var ErrNoRoom = errors.New("the network has gained more validators than this run of the node has room for")

// Reserve makes room for so many more validators than the newest charter has slots, and no
// more. A node can then keep one array by slot for a whole run. It must precede all concurrent use.
func (b *Book) Reserve(spare int) {
	b.room = min(len(b.Newest().Roster)+spare, format.MaxValidators)
	for _, era := range *b.eras.Load() {
		era.Roster = b.padded(era.Roster)
	}
}

func (b *Book) padded(r Roster) Roster {
	return slices.Concat(r, make(Roster, max(0, b.room-len(r))))
}

// Slots returns a bound on the validators' slots. A node numbers its followers from there.
func (b *Book) Slots() int { return len(b.Era(^format.Height(0)).Roster) }

func (b *Book) addEra(c *Charter) {
	roster := b.padded(c.Roster)
	for slot, first := range b.genesis.Validators {
		if slot < len(roster) && !roster[slot].IsVacant() {
			v := &roster[slot]
			v.Mesh, v.API = cmp.Or(v.Mesh, first.Mesh), cmp.Or(v.API, first.API)
		}
	}
	if eras := *b.eras.Load(); !slices.Equal(roster, eras[len(eras)-1].Roster) {
		b.eras.Store(new(append(slices.Clip(eras), &Era{c.Start, roster})))
	}
}

// Era returns the era of a height.
func (b *Book) Era(height format.Height) *Era {
	eras := *b.eras.Load()
	i := len(eras) - 1
	for eras[i].Start > height {
		i--
	}
	return eras[i]
}

// Reach notes that a height is known to be decided.
func (b *Book) Reach(height format.Height) {
	b.adding.Lock()
	defer b.adding.Unlock()
	if before := b.Reached(); height > before {
		if b.reached.Store(uint64(height)); b.Era(height+1) != b.Era(before+1) {
			b.changed.Fire()
		}
	}
}

// Reached returns the highest height that has been given to [Book.Reach].
func (b *Book) Reached() format.Height { return format.Height(b.reached.Load()) }

// Now returns the roster of the height that is being decided, as far as [Book.Reach] has told.
func (b *Book) Now() Roster { return b.Era(b.Reached() + 1).Roster }

// Coming returns the newest roster, which may not be in force yet.
func (b *Book) Coming() Roster { return b.Era(^format.Height(0)).Roster }

// Changed returns a channel that is closed once a charter is added, or another era is reached.
func (b *Book) Changed() <-chan struct{} {
	b.adding.Lock()
	defer b.adding.Unlock()
	return b.changed.Next()
}

// formerAddresses bounds [Book.FormerMesh]. It allows for a correction that is itself a slip.
const formerAddresses = 2

// FormerMesh returns where a slot's validator was before it came to its present address, the latest first.
func (b *Book) FormerMesh(slot int) (addresses []string) {
	now := b.Era(b.Reached() + 1)
	for _, era := range slices.Backward(*b.eras.Load()) {
		if era.Start > now.Start || slot >= len(era.Roster) || len(addresses) == formerAddresses {
			continue
		}
		if address := era.Roster[slot].Mesh; address != "" && address != now.Roster[slot].Mesh && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// Holder returns the slot that last had a node key, and its entry then. The slot is -1 if none ever had.
func (b *Book) Holder(nodeKey format.Address) (slot int, entry Validator) {
	for _, era := range slices.Backward(*b.eras.Load()) {
		if slot := era.Roster.SlotOf(nodeKey); slot >= 0 {
			return slot, era.Roster[slot]
		}
	}
	return -1, Validator{}
}

// IsRetired reports whether a node key has had a slot, and the eras in which it had are over.
func (b *Book) IsRetired(nodeKey format.Address) bool {
	now := b.Era(b.Reached() + 1)
	for _, era := range slices.Backward(*b.eras.Load()) {
		if era.Roster.SlotOf(nodeKey) >= 0 {
			return era.Start < now.Start
		}
	}
	return false
}
