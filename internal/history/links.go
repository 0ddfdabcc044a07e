package history

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// linkKey belongs to no height, so no pruning reaches it.
func linkKey(index int) []byte {
	return binary.BigEndian.AppendUint64([]byte("\xfflink"), uint64(index))
}

// Book returns the charters of the store's links: those of every height up to [Store.Last], held
// or not, and possibly later ones. Only the store may add to it.
func (s *Store) Book() *genesis.Book { return s.book }

// Link returns an encoded link, counted from 0, or fails with [ErrNotYet].
func (s *Store) Link(index int) ([]byte, error) {
	if index >= len(s.book.Charters()) {
		return nil, ErrNotYet
	}
	return s.db.get(linkKey(index))
}

// AddLink keeps a verified link for ever, unless the store has one to its charter. That must
// otherwise follow the newest. It must not run beside itself, or beside [Store.Append].
func (s *Store) AddLink(encoded []byte, charter *genesis.Charter) error {
	if charter.Previous == s.book.HashOf(s.book.Newest()) {
		if err := s.db.commit(func(b *pebble.Batch) { set(b, linkKey(len(s.book.Charters())), encoded) }); err != nil {
			return err
		}
	}
	return s.book.Add(charter)
}

func (s *Store) loadLinks() error {
	for index := 0; ; index++ {
		if err := s.loadLink(index); errors.Is(err, pebble.ErrNotFound) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read link %d: %w", index, err)
		}
	}
}

func (s *Store) loadLink(index int) error {
	encoded, err := s.db.get(linkKey(index))
	if err != nil {
		return err
	}
	link, err := format.ParseLink(encoded)
	if err != nil {
		return err
	}
	charter, err := genesis.ParseCharter(link.Charter)
	if err != nil {
		return err
	}
	return s.book.Add(charter)
}
