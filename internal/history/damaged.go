package history

import (
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/history/heights"
	"tidewater.example/megablock/internal/lane/batchlog"
)

// maxDamaged bounds the heights that are noted at once. The newest stay, since peers are likeliest to have them.
const maxDamaged = 4096

// Damaged returns the heights of which the disk has lost data. They are wanted until they read again, or are pruned.
func (s *Store) Damaged() heights.Set { return heights.Only(*s.damaged.Load()...) }

func (s *Store) loadDamaged() error {
	s.damaged.Store(new([]format.Height))
	encoded, err := s.db.get(damagedKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	*s.damaged.Load(), err = codec.Parse(encoded, func(r *codec.Reader) []format.Height {
		return codec.List(r, math.MaxInt32, 1, "heights", func(r *codec.Reader) format.Height { return format.Height(r.Uint()) })
	})
	return err
}

// NoteLoss reports whether the error of a read means that the logs have lost data of a height that is kept.
// That height is then among the [Store.Damaged].
func (s *Store) NoteLoss(height format.Height, err error) bool {
	if !errors.Is(err, batchlog.ErrNotFound) || errors.Is(err, batchlog.ErrUnreadable) || !s.Keeps(height) {
		return false
	}
	if len(s.Damaged()) == 0 { // The backfill may mend it before any application meets it.
		s.logger.Warn("the disk has lost data of a height, so it is fetched again: have the disk checked", "height", height)
	}
	_ = s.SetDamaged(height, true) // A failed write fails the store, which Run reports.
	return true
}

// SetDamaged durably notes whether a height is among the [Store.Damaged].
func (s *Store) SetDamaged(height format.Height, damaged bool) error {
	s.noting.Lock()
	defer s.noting.Unlock()
	list := *s.damaged.Load()
	if slices.Contains(list, height) == damaged {
		return nil
	}
	if list = slices.DeleteFunc(slices.Clone(list), func(h format.Height) bool { return h == height }); damaged {
		list = append(list, height)
		slices.Sort(list)
		list = list[max(len(list)-maxDamaged, 0):]
	}
	s.damaged.Store(&list)
	encoded := codec.AppendList(nil, list, func(h format.Height, b []byte) []byte { return codec.AppendUint(b, h) })
	return errors.Join(s.db.commit(func(b *pebble.Batch) { set(b, damagedKey, encoded) }), s.db.sync())
}
