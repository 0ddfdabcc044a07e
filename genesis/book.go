package genesis

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
)

// A Book is a genesis and the charters that have followed it, as far as they are known. A charter
// is announced some heights before it starts, so whoever has applied a height knows the charter
// of the next [FirstNotice] heights. It is safe for concurrent use.
type Book struct {
	genesis     *Genesis
	adding      sync.Mutex
	charters    atomic.Pointer[[]*Charter] // the first is the terms of the genesis
	eras        atomic.Pointer[[]*Era]
	network     atomic.Pointer[Genesis]
	corrections atomic.Pointer[[]correction]
	room        int // see [Book.Reserve]; zero is no bound
	reached     atomic.Uint64
	changed     wait.Change // guarded by adding
}

// How many heights after its announcement a charter starts.
const (
	// FirstNotice is that of the first, and of one that only adds operators who were late for it.
	// A height that is built early, on an undecided one, then knows its charter.
	FirstNotice = 2
	// Notice is that of an amendment by the council.
	Notice = 64
)

// NewBook returns a book that knows only the genesis.
func NewBook(g *Genesis) *Book {
	b := &Book{genesis: g}
	b.charters.Store(&[]*Charter{g.Charter()})
	b.eras.Store(&[]*Era{{Roster: g.firstRoster()}})
	b.network.Store(g.Founding())
	b.corrections.Store(new([]correction))
	return b
}

// Genesis returns the genesis.
func (b *Book) Genesis() *Genesis { return b.genesis }

// At returns the charter that governs a height.
func (b *Book) At(height format.Height) *Charter {
	charters := *b.charters.Load()
	i := len(charters) - 1
	for charters[i].Start > height {
		i--
	}
	return charters[i]
}

// Newest returns the last charter announced, which may not have started.
func (b *Book) Newest() *Charter { return b.At(^format.Height(0)) }

// Quarantine is that of the height that is being decided. It changes no result, only what a validator votes for.
func (b *Book) Quarantine() bool { return b.At(b.Reached() + 1).Quarantine }

// Charters returns the charters announced, oldest first. The terms of the genesis are not among them.
func (b *Book) Charters() []*Charter { return slices.Clip((*b.charters.Load())[1:]) }

// Find returns the charter with a hash, or nil. The zero hash stands for the terms of the genesis.
func (b *Book) Find(hash format.Hash) *Charter {
	if hash == (format.Hash{}) {
		return b.At(0)
	}
	for _, c := range slices.Backward(b.Charters()) {
		if c.Hash() == hash {
			return c
		}
	}
	return nil
}

// Add adds a charter that the network is known to have announced. It does nothing if the book has
// it, and fails unless it follows the newest.
func (b *Book) Add(c *Charter) error {
	b.adding.Lock()
	defer b.adding.Unlock()
	newest := b.Newest()
	switch {
	case c.Start <= newest.Start && b.At(c.Start).Hash() == c.Hash():
		return nil
	case c.Start <= newest.Start || c.Previous != b.HashOf(newest):
		return fmt.Errorf("the charter from height %d does not follow that from height %d", c.Start, newest.Start)
	case b.room > 0 && len(c.Roster) > b.room:
		return ErrNoRoom
	}
	b.addEra(c)
	b.addCorrections(newest, c)
	b.network.Store(b.Network().with(c))
	defer b.changed.Fire()
	charters := append(slices.Clip(*b.charters.Load()), c)
	b.charters.Store(&charters)
	return nil
}

// HashOf returns what the charter after c must have as its Previous.
func (b *Book) HashOf(c *Charter) format.Hash {
	if c.Adopted() {
		return c.Hash()
	}
	return b.genesis.Hash()
}
