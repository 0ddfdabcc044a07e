// Package chance is where a component gets its random choices, such as which peer it asks first.
//
// In the product they come from Go's runtime, so nobody can predict them. A test that depends on such
// a choice would pass or fail by luck, so tests seed them: see package chancetest.
package chance

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
)

// A Source is safe for concurrent use. The zero Source draws from the runtime.
type Source struct{ seeded *stream }

type stream struct {
	mu  sync.Mutex
	pcg *rand.PCG
}

// seeding counts the sources that have been made since the last call of [Seed].
type seeding struct {
	seed  uint64
	count atomic.Uint64
}

var current atomic.Pointer[seeding]

// Seed makes each later source a function of the seed and of how many came before it. Only tests may call it.
func Seed(seed uint64) { current.Store(&seeding{seed: seed}) }

// New returns a source for one component, whose draws then do not depend on when other components draw.
func New() Source {
	s := current.Load()
	if s == nil {
		return Source{}
	}
	return Source{&stream{pcg: rand.NewPCG(s.seed, s.count.Add(1))}}
}

// Uint64 implements [rand.Source].
func (s Source) Uint64() uint64 {
	if s.seeded == nil {
		return rand.Uint64()
	}
	s.seeded.mu.Lock()
	defer s.seeded.mu.Unlock()
	return s.seeded.pcg.Uint64()
}

// IntN is [rand.IntN].
func (s Source) IntN(n int) int { return rand.New(s).IntN(n) }

// Perm is [rand.Perm].
func (s Source) Perm(n int) []int { return rand.New(s).Perm(n) }

// Shuffle is [rand.Shuffle].
func (s Source) Shuffle(n int, swap func(i, j int)) { rand.New(s).Shuffle(n, swap) }
