package harness

import (
	"cmp"
	"flag"
	"math/rand/v2"
	"sync"
	"time"
)

// The tests of extreme inputs are brief, and draw from a fixed seed. To search for new failures:
//
//	go test ./e2e/hostile -run Extreme -v -extreme-time 5m -extreme-seed 0
var (
	ExtremeTime = flag.Duration("extreme-time", 20*time.Second, "how long each test of extreme inputs goes on")
	extremeSeed = flag.Uint64("extreme-seed", 1, "the seed of the extreme inputs, or 0 for a new one")
)

var ChosenSeed = sync.OnceValue(func() uint64 { return cmp.Or(*extremeSeed, rand.Uint64()) })

// Dice makes every draw. The seed fixes their sequence, but not which goroutine gets which, nor the heights that they meet.
var Dice = rand.New(new(SharedSource))

type SharedSource struct {
	mu     sync.Mutex
	source *rand.PCG
}

func (s *SharedSource) Uint64() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.source == nil { // the flags have been parsed by now
		s.source = rand.NewPCG(ChosenSeed(), 0)
	}
	return s.source.Uint64()
}

func OneOf[T any](options ...T) T { return options[Dice.IntN(len(options))] }
func OneIn(n int) bool            { return Dice.IntN(n) == 0 }
