package genesis

// First returns a book of only so many of the charters.
func (b *Book) First(count int) *Book {
	first := NewBook(b.genesis)
	for _, c := range b.Charters()[:count] {
		_ = first.Add(c) // They have followed each other once.
	}
	return first
}

// Forget drops all but so many charters, for a client that has proof that a recovery voided the rest.
func (b *Book) Forget(keep int) {
	b.adding.Lock()
	defer b.adding.Unlock()
	rest := b.First(keep)
	b.charters.Store(rest.charters.Load())
	b.eras.Store(rest.eras.Load())
	b.network.Store(rest.network.Load())
	b.corrections.Store(rest.corrections.Load())
	b.reached.Store(uint64(rest.Newest().Start))
	b.changed.Fire()
}
