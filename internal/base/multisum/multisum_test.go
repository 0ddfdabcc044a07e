package multisum

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"
)

// eachWay runs once for each way of hashing that this processor has.
func eachWay(run func(way string)) {
	defer func(had bool) { hasTwo = had }(hasTwo)
	if hasTwo {
		run("two")
	}
	hasTwo = false
	run("one")
}

// check hashes messages of the given sizes, with a flush in place of each 255.
func check(t *testing.T, seed [32]byte, sizes []byte) {
	var q Queue
	random := rand.NewChaCha8(seed)
	got, want := make([][32]byte, len(sizes)), make([][32]byte, len(sizes))
	for i, size := range sizes {
		if size == 255 {
			q.Flush()
			continue
		}
		message := make([]byte, size)
		_, _ = random.Read(message)
		if want[i] = sha256.Sum256(message); size <= MaxBytes && i%2 == 0 {
			copy(q.Reserve(&got[i], len(message)), message)
		} else {
			q.Add(&got[i], message)
		}
		clear(message)
	}
	q.Flush()
	for i := range want {
		if got[i] != want[i] {
			t.Fatalf("message %d, of %d bytes: got %x, want %x", i, sizes[i], got[i], want[i])
		}
	}
}

// Every size follows every other in every place of a group, however full that is.
func TestMatchesStandardLibrary(t *testing.T) {
	eachWay(func(way string) { t.Run(way, checkEverySize) })
}

func checkEverySize(t *testing.T) {
	for first := range byte(MaxBytes + 3) {
		var sizes []byte
		for second := range byte(MaxBytes + 3) {
			for _, size := range []byte{first, second} {
				for range width + int(first+second)%width {
					sizes = append(sizes, size)
				}
				sizes = append(sizes, 255)
			}
		}
		check(t, [32]byte{first}, sizes)
	}
}

func FuzzQueue(f *testing.F) {
	f.Add([]byte("\x00\x01\x37\x38\x3f\x40\x77\x78\xff and messages of many other sizes, enough to fill a group"))
	f.Fuzz(func(t *testing.T, sizes []byte) { eachWay(func(string) { check(t, sha256.Sum256(sizes), sizes) }) })
}

func BenchmarkSum(b *testing.B) {
	for _, size := range []int{41, 74} {
		message := make([]byte, size)
		var sums [4 * width][32]byte
		eachWay(func(way string) {
			b.Run(fmt.Sprint(way, "/", size), func(b *testing.B) {
				var q Queue
				for i := 0; b.Loop(); i++ {
					q.Add(&sums[i%len(sums)], message)
				}
			})
		})
		b.Run(fmt.Sprint("standard/", size), func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				sums[i%len(sums)] = sha256.Sum256(message)
			}
		})
	}
}
