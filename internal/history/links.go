package history

import "tidewater.example/megablock/genesis"

// Book returns the charters of every height up to [Store.Last], held or not, and possibly later ones.
func (s *Store) Book() *genesis.Book { return s.links.Book() }

// Link returns an encoded link, counted from 0, or fails with [ErrNotYet].
func (s *Store) Link(index int) ([]byte, error) {
	if index >= len(s.Book().Charters()) {
		return nil, ErrNotYet
	}
	return s.links.Link(index)
}

// AddLink is [links.Store.Add].
func (s *Store) AddLink(encoded []byte, charter *genesis.Charter) error {
	return s.links.Add(encoded, charter)
}

// network returns the genesis with every application that the book has.
func (s *Store) network() *genesis.Genesis { return s.Book().Network() }

// parts counts those. A later call may count more.
func (s *Store) parts() int { return len(s.network().Applications) }
