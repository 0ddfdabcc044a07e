package certificate

import (
	"sync"
	"sync/atomic"

	"tidewater.example/megablock/genesis"
)

// Eras keeps something that is costly to make for each of the last few eras that were asked about. The zero value is ready.
type Eras[T any] struct {
	mu   sync.Mutex
	kept atomic.Pointer[[]ofEra[T]]
}

type ofEra[T any] struct {
	era   *genesis.Era
	value T
}

const keptEras = 8

// Get returns an era's value.
func (e *Eras[T]) Get(era *genesis.Era, build func(*genesis.Era) T) T {
	if value, ok := e.find(era); ok {
		return value
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	value, ok := e.find(era)
	if !ok {
		value = build(era)
		kept := []ofEra[T]{{era, value}}
		if before := e.kept.Load(); before != nil {
			kept = append(kept, (*before)[:min(len(*before), keptEras-1)]...)
		}
		e.kept.Store(&kept)
	}
	return value
}

func (e *Eras[T]) find(era *genesis.Era) (value T, ok bool) {
	if kept := e.kept.Load(); kept != nil {
		for _, k := range *kept {
			if k.era == era {
				return k.value, true
			}
		}
	}
	return value, false
}
