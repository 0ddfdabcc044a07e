package store

import (
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"tidewater.example/megablock/appkit/internal/trie"
)

const (
	// The saved tips are read in so many stretches, by the first byte of their paths.
	stretches = 256
	// tipReaders share those, since three quarters of a start go into merging the tables of many saves.
	tipReaders = 4
)

// eachStretch gives take all the saved tips, in the order of their paths.
func (d *disk) eachStretch(take func(...trie.Change) error) error {
	type stretch struct {
		tips []trie.Change
		err  error
		read sync.WaitGroup
	}
	var ahead [tipReaders]stretch
	defer func() {
		for i := range ahead {
			ahead[i].read.Wait()
		}
	}()
	for next := range stretches + tipReaders {
		s := &ahead[next%tipReaders]
		s.read.Wait()
		tips := s.tips
		if s.err != nil {
			return s.err
		}
		if next < stretches {
			s.read.Go(func() { s.tips, s.err = d.readStretch(byte(next), len(tips)) })
		}
		if err := take(tips...); err != nil {
			return err
		}
	}
	return nil
}

func (d *disk) readStretch(first byte, expected int) (tips []trie.Change, err error) {
	const typicalTipBytes = 64
	bounds := pebble.IterOptions{LowerBound: []byte{entryPrefix, first}, UpperBound: []byte{entryPrefix, first + 1}}
	if first == stretches-1 {
		bounds.UpperBound = []byte{entryPrefix + 1}
	}
	it, err := d.db.NewIter(&bounds)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, it.Close()) }()
	tips = make([]trie.Change, 0, expected+expected/8)
	var data []byte
	for it.First(); it.Valid(); it.Next() {
		value := it.Value()
		if len(data)+len(value) > cap(data) {
			data = make([]byte, 0, min(loadBytes, typicalTipBytes*max(expected, len(tips))))
		}
		data = append(data, value...)
		tip, err := trie.ParseTip(it.Key()[1:], data[len(data)-len(value):])
		if err != nil {
			return nil, errDamaged
		}
		tips = append(tips, tip)
	}
	return tips, nil
}
