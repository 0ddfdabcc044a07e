package genesis

// Before returns a book of all charters but the newest, of which there must be one.
func (b *Book) Before() *Book {
	before, charters := NewBook(b.genesis), b.Charters()
	for _, c := range charters[:len(charters)-1] {
		_ = before.Add(c) // They have followed each other once.
	}
	return before
}

// Forget drops the newest charter, for a client that has proof that a recovery voided it.
func (b *Book) Forget() {
	b.adding.Lock()
	defer b.adding.Unlock()
	rest := b.Before()
	b.charters.Store(rest.charters.Load())
	b.eras.Store(rest.eras.Load())
	b.network.Store(rest.network.Load())
	b.reached.Store(uint64(rest.Newest().Start))
	b.changed.Fire()
}
