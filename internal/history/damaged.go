package history

import (
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
)

// Damaged returns the heights that [Store.SetDamaged] has noted.
func (s *Store) Damaged() ([]format.Height, error) {
	encoded, err := s.db.get(damagedKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return codec.Parse(encoded, func(r *codec.Reader) []format.Height {
		return codec.List(r, math.MaxInt32, 1, "heights", func(r *codec.Reader) format.Height { return format.Height(r.Uint()) })
	})
}

// SetDamaged durably notes whether the disk has lost data of a height, which is to be fetched again.
func (s *Store) SetDamaged(height format.Height, damaged bool) error {
	s.noting.Lock()
	defer s.noting.Unlock()
	heights, err := s.Damaged()
	if err != nil || slices.Contains(heights, height) == damaged {
		return err
	}
	if heights = slices.DeleteFunc(heights, func(h format.Height) bool { return h == height }); damaged {
		heights = append(heights, height)
	}
	encoded := codec.AppendList(nil, heights, func(h format.Height, b []byte) []byte { return codec.AppendUint(b, h) })
	return errors.Join(s.db.commit(func(b *pebble.Batch) { set(b, damagedKey, encoded) }), s.db.sync())
}
