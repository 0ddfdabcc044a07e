// Package signer guards a validator's consensus key.
//
// It never signs two statements for one position, never prevotes against its
// lock, and lets no signature leave before its record is on the disk. It refuses
// nothing else: whether a block deserves a vote is not its business.
//
// A record can be lost, or replaced by an old copy. The signer notices the first
// by itself. For the second it depends on its caller, who must ask the network
// what the key has signed before signing anything. Either way the remedy is
// [Signer.Abstain].
package signer

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"sync"

	"tidewater.example/megablock/format"
)

// ErrDisk is wrapped by the error of a failed write. The signer then does not
// know what its file holds, and refuses everything until it is opened again.
var ErrDisk = errors.New("signer: cannot save the record")

// Create writes the file of a key that has never signed. It must be called only
// when the key or the network is new, and never to replace a file that was lost.
// It fails if the file exists.
func Create(path string) error {
	f, err := openFile(path, os.O_EXCL)
	if err == nil {
		err = errors.Join(f.save(Record{}), f.handle.Close())
	}
	if err != nil {
		return fmt.Errorf("signer: create: %w", err)
	}
	return nil
}

// A Remote is a key in another process, which insists on reading what it signs.
type Remote interface {
	crypto.Signer
	// SignStatement returns the statement with a valid signature. It may change the
	// time to that at which it signed the same before, and changes nothing else.
	SignStatement(Statement) (Statement, error)
	// Connected reports whether SignStatement is worth trying. It does not block.
	Connected() bool
}

// A Signer is a key and its record. It is safe for concurrent use.
type Signer struct {
	key       crypto.Signer
	signBytes func(Statement) []byte

	mu     sync.Mutex
	file   *file
	record Record
	broken error
}

// Open returns the signer whose record is at path. If the file is missing or
// unreadable as a record, the record is [Record.Lost].
//
// The key is an ed25519 key, which may live in another process or a device.
// It signs what signBytes makes of a statement.
func Open(path string, key crypto.Signer, signBytes func(Statement) []byte) (*Signer, error) {
	f, err := openFile(path, 0)
	if err != nil {
		return nil, fmt.Errorf("signer: %w", err)
	}
	record, err := f.load()
	if err != nil {
		return nil, fmt.Errorf("signer: %w", errors.Join(err, f.handle.Close()))
	}
	return &Signer{key: key, signBytes: signBytes, file: f, record: record}, nil
}

// Close releases the file.
func (s *Signer) Close() error { return s.file.handle.Close() }

// Record returns what the signer remembers.
func (s *Signer) Record() Record {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.record
}

// Sign returns the signed statement that the key stands by at want's position.
// That is want itself, with two exceptions, so that a caller who has forgotten
// something gets the right vote instead of none:
//
//   - If the key has signed there before, it is that statement.
//   - A prevote at the height of the lock is for the locked block, unless the
//     caller has released the lock: it has seen more than two thirds prevote for
//     something else, in a round after the lock's and not after want's.
func (s *Signer) Sign(want Statement, released bool) (Statement, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.broken != nil {
		return Statement{}, s.broken
	}
	say, repeat, err := s.record.decide(want, released)
	if err != nil || repeat && say.signed() {
		return say, err
	}
	// A remote keeps a record of its own. Should its reply be lost, it will sign
	// nothing else at this position, so the question must outlive a crash.
	if _, remote := s.key.(Remote); remote && !repeat {
		clear(say.Signature[:])
		if err := s.save(s.record.with(say)); err != nil {
			return Statement{}, err
		}
	}
	if say, err = s.useKey(say); err != nil {
		return Statement{}, fmt.Errorf("signer: key: %w", err)
	}
	if err := s.save(s.record.with(say)); err != nil {
		return Statement{}, err
	}
	return say, nil
}

func (s *Signer) useKey(say Statement) (Statement, error) {
	if remote, ok := s.key.(Remote); ok {
		return remote.SignStatement(say)
	}
	signature, err := s.key.Sign(rand.Reader, s.signBytes(say), crypto.Hash(0))
	if err == nil && len(signature) != ed25519.SignatureSize {
		err = fmt.Errorf("a signature of %d bytes", len(signature))
	}
	copy(say.Signature[:], signature)
	return say, err
}

// Connected reports whether the key is within reach.
func (s *Signer) Connected() bool {
	remote, ok := s.key.(Remote)
	return !ok || remote.Connected()
}

// Abstain makes the signer refuse every height up to and including through, for
// good. It restores a lost record, so through must be past every height at which
// the key may have signed.
func (s *Signer) Abstain(through format.Height) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.broken != nil || !s.record.Lost && through <= s.record.Abstain {
		return s.broken
	}
	record := s.record
	record.Lost, record.Abstain = false, through
	return s.save(record)
}

func (s *Signer) save(record Record) error {
	if err := s.file.save(record); err != nil {
		s.broken = fmt.Errorf("%w: %w", ErrDisk, err)
		return s.broken
	}
	s.record = record
	return nil
}
