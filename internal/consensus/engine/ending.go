package engine

import (
	"slices"

	"tidewater.example/megablock/format"
)

// This file is about a start at the last height of an era. The next roster may have gone on out of sight, and nobody
// dials its new machines before that height is decided. But the roster that is ending knows all about that one height.
// So on its word a key recovers and votes there, while it still neither vouches, nor passes for current, nor signs above.

// mayEndEra reports whether the open height is an era's last, enough of its roster have testified, and the wait for the rest is over.
func (g *greeting) mayEndEra() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.sinceLastJoined() >= g.patience && g.surely(func() bool {
		ending := g.inForce()
		return ending != g.roster() && ending.hidesNoQuorum(func(i int) bool {
			return i == g.self || g.peers[i].answered && g.speaksIn(ending, i) && slices.Contains(g.peers[i].machine.Keys, ending.members[i].NodeKey)
		})
	})
}

func (g *greeting) recoverOnlyAt(height format.Height) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.lastOfEra = height
}

// permits reports whether the key may go by its record at one height.
func (g *greeting) permits(height format.Height) bool {
	g.mu.Lock()
	recovered := height == g.lastOfEra
	g.mu.Unlock()
	return recovered && height > 0 || g.settled(height)
}

// found is [Engine.Current], for voting alone.
func (e *Engine) found() (height format.Height, known bool) {
	newest := e.Newest()
	if height, known = e.Current(); known || !e.greeting.mayEndEra() || e.awaitedByQuorumKey() != nil {
		return height, known
	}
	return newest, true
}
