package flatmap

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"tidewater.example/megablock/internal/base/cputime"
)

func TestItBehavesAsAMap(t *testing.T) {
	var m Map[int, int]
	want, dice := map[int]int{}, rand.New(rand.NewPCG(1, 2))
	// It grows and shrinks by turns.
	for round, puts := range []int{90, 50, 2, 70, 0} {
		for range 60_000 {
			key := dice.IntN(20_000)
			old, had := want[key]
			if m.Expect(&key); (m.Get(&key) != nil) != had {
				t.Fatalf("it has %d: %t", key, !had)
			}
			if dice.IntN(100) < puts {
				value, isNew := m.Put(&key)
				if *value != old || isNew == had {
					t.Fatalf("putting %d finds %d and %t, want %d", key, *value, isNew, old)
				}
				*value, want[key] = old+1, old+1
			} else if value, found := m.Delete(&key); value != old || found != had {
				t.Fatalf("deleting %d finds %d and %t, want %d", key, value, found, old)
			} else {
				delete(want, key)
			}
		}
		seen := map[int]int{}
		m.DeleteFunc(func(key, value *int) bool {
			seen[*key] += *value
			return *key%3 == round
		})
		if !maps.Equal(seen, want) {
			t.Fatalf("a pass has met %d keys, and not each of %d once", len(seen), len(want))
		}
		if maps.DeleteFunc(want, func(key, _ int) bool { return key%3 == round }); m.Len() != len(want) {
			t.Fatalf("it has %d keys, want %d", m.Len(), len(want))
		}
	}
}

func TestItGivesBackTheMemoryOfAPeak(t *testing.T) {
	var m Map[int, int]
	for key := range 100_000 {
		m.Put(&key)
	}
	for key := range 100_000 {
		m.Delete(&key)
	}
	for i := range m.shards {
		if slots := len(m.shards[i].slots); slots > sparse*leastSlots {
			t.Fatalf("an empty shard has %d slots", slots)
		}
	}
}

// BenchmarkLife adds, changes and deletes each key, with 131,072 others in the table.
func BenchmarkLife(b *testing.B) {
	const held, group = 1 << 17, 1 << 12
	keys := make([][32]byte, 8*held+Ahead)
	for i := range keys {
		keys[i] = sha256.Sum256(fmt.Append(nil, i))
	}
	var flat Map[[32]byte, [4]*int]
	plain := map[[32]byte][4]*int{}
	for name, steps := range map[string][3]func(i int){
		"map": {
			func(i int) {
				if _, ok := plain[keys[i]]; !ok {
					plain[keys[i]] = [4]*int{}
				}
			},
			func(i int) { plain[keys[i]] = [4]*int{1: plain[keys[i]][0]} },
			func(i int) { delete(plain, keys[i]) },
		},
		"flat": {
			func(i int) { flat.Expect(&keys[i+Ahead]); flat.Put(&keys[i]) },
			func(i int) { flat.Expect(&keys[i+Ahead]); flat.Get(&keys[i])[1] = nil },
			func(i int) { flat.Expect(&keys[i+Ahead]); flat.Delete(&keys[i]) },
		},
	} {
		b.Run(name, func(b *testing.B) {
			stop := cputime.Start()
			for at := 0; b.Loop(); at += group {
				for step, from := range []int{at, at - held/2, at - held} {
					for i := 0; i < group && from >= 0; i++ {
						steps[step]((from + i) % (8 * held))
					}
				}
			}
			b.ReportMetric(float64(stop().Nanoseconds())/float64(b.N*group), "CPU-ns/key")
		})
	}
}
