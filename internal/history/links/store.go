// Package links keeps the proofs of a network's charters for ever, and exchanges them with peers.
//
// They are apart from the rest of history, because a node needs them first: they say who its peers are, and who it is.
package links

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/durable"
	"tidewater.example/megablock/internal/consensus/certificate"
)

// A Store is a directory with a file for each link, and the book of their charters. It is safe for concurrent use.
type Store struct {
	fs       vfs.FS
	dir      string
	book     *genesis.Book
	verifier *certificate.Verifier // kept, since a new one hashes the whole genesis
	adding   sync.Mutex

	damaged sync.Map // by index, until it is mended
	race    race
}

var errDamaged = errors.New("the link's file is damaged")

// Open reads a directory, which need not exist, up to the first link that is missing or damaged. Peers have the rest.
// A nil fs is the real disk.
func Open(fs vfs.FS, dir string, g *genesis.Genesis) (*Store, error) {
	s := &Store{fs: cmp.Or(fs, vfs.Default), dir: dir, book: genesis.NewBook(g)}
	s.verifier = certificate.Following(s.book)
	for index := 0; ; index++ {
		if err := s.load(index); errors.Is(err, os.ErrNotExist) || errors.Is(err, errDamaged) {
			return s, nil
		} else if err != nil {
			return nil, fmt.Errorf("read %s: %w", s.path(index), err)
		}
	}
}

func (s *Store) path(index int) string { return s.fs.PathJoin(s.dir, fmt.Sprintf("%06d.link", index)) }

func (s *Store) load(index int) error {
	encoded, err := unseal(durable.ReadFile(s.fs, s.path(index)))
	if err != nil {
		return err
	}
	link, err := format.ParseLink(encoded)
	if err != nil {
		return err
	}
	charter, err := genesis.ParseCharter(link.Charter)
	if err == nil {
		err = charter.CheckForNode()
	}
	if err != nil {
		return err
	}
	s.book.Reach(s.book.Newest().Start) // None is announced before the last has started.
	return s.book.Add(charter)
}

// Book returns the charters of the links. Only the store may add to it.
func (s *Store) Book() *genesis.Book { return s.book }

// Link returns an encoded link, counted from 0. If the book has it and its file is bad, that is fetched again.
func (s *Store) Link(index int) ([]byte, error) {
	held := index < len(s.book.Charters())
	link, err := s.read(index)
	if held && (errors.Is(err, errDamaged) || errors.Is(err, os.ErrNotExist) || errors.Is(err, syscall.EIO)) {
		s.damaged.Store(index, true)
	}
	return link, err
}

// Damaged returns the indices of the links whose files have been found bad, and are yet to be fetched again.
func (s *Store) Damaged() (indices []int) {
	for index := range s.damaged.Range {
		indices = append(indices, index.(int))
	}
	slices.Sort(indices)
	return indices
}

func (s *Store) lacks(index int) bool {
	_, damaged := s.damaged.Load(index)
	return damaged || index >= len(s.book.Charters())
}

// mend replaces a damaged link by another, if that proves the same charter.
func (s *Store) mend(index int, encoded []byte) error {
	charters, before := s.book.Charters(), genesis.NewBook(s.book.Genesis())
	for _, charter := range charters[:index] {
		if err := before.Add(charter); err != nil {
			return err
		}
	}
	if charter, _ := certificate.VerifyLink(before, encoded); charter == nil || charter.Hash() != charters[index].Hash() {
		return nil
	}
	s.adding.Lock()
	defer s.adding.Unlock()
	defer s.damaged.Delete(index)
	return s.save(index, encoded)
}

func (s *Store) save(index int, encoded []byte) error {
	if err := durable.MakeDir(s.fs, s.dir); err != nil {
		return err
	}
	sum := format.Sum(encoded)
	return durable.ReplaceFile(s.fs, s.path(index), append(sum[:], encoded...))
}

// read waits for no sync, since [Store.load] or [Store.save] has made the file durable.
func (s *Store) read(index int) ([]byte, error) {
	file, err := s.fs.Open(s.path(index))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return unseal(io.ReadAll(file))
}

func unseal(content []byte, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	link := content[min(len(content), len(format.Hash{})):]
	if sum := format.Sum(link); !bytes.HasPrefix(content, sum[:]) {
		return nil, errDamaged
	}
	return link, nil
}

// SetAsideAbove renames the links that were announced above a height, and reports whether there were any. The store must then be opened again.
func (s *Store) SetAsideAbove(height format.Height) (some bool, err error) {
	for index := len(s.book.Charters()) - 1; index >= 0; index-- {
		encoded, err := s.read(index)
		if err != nil {
			return some, err
		}
		link, err := format.ParseLink(encoded)
		if err != nil {
			return some, err
		}
		c, err := certificate.Parse(link.Certificate)
		if err != nil || c.Height <= height {
			return some, err
		}
		if err := cmp.Or(s.fs.Rename(s.path(index), s.fs.PathJoin(s.dir, fmt.Sprint("aside-of-height-", c.Height))), durable.SyncDir(s.fs, s.dir)); err != nil {
			return some, err
		}
		some = true
	}
	return some, nil
}

// Add keeps a verified link, unless the store has one to its charter. That must otherwise
// follow the newest. After [genesis.ErrNoRoom] the link is kept for the next [Open].
func (s *Store) Add(encoded []byte, charter *genesis.Charter) error {
	s.adding.Lock()
	defer s.adding.Unlock()
	// A validator applies the vote for a later format as any other, so it is here that its release ends.
	if err := charter.CheckForNode(); err != nil {
		return err
	}
	if charter.Previous == s.book.HashOf(s.book.Newest()) {
		if err := s.save(len(s.book.Charters()), encoded); err != nil {
			return err
		}
	}
	return s.book.Add(charter)
}
