package engine

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/durable"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/consensus/certificate"
)

const (
	// certificatesDir is the store's, in the engine's own.
	certificatesDir = "certificates"
	// minKept certificates stay although released, for peers that are a little behind.
	minKept = 64
	// maxKept bounds the certificates that nobody has released. At 100 validators
	// they take about 40 MB, on disk and in memory.
	maxKept = 2048
	// fileRecords is how many certificates share a file. Files are deleted whole.
	fileRecords = 256
	// A record is a length, a checksum and a certificate.
	recordHeaderBytes = 8
)

// A store is the recent certificates, in memory and in append-only files. Their
// heights rise, with a gap wherever the engine jumped.
//
// Every start begins a new file, so a torn record is never followed by a good one.
// Whatever cannot be read is simply not held: peers have it.
type store struct {
	fs  vfs.FS
	dir string
	// saving times each append, until it is durable. The next height cannot be decided here before.
	saving stopwatch

	// These belong to the one goroutine at a time that appends.
	files   []storeFile
	handle  vfs.File      // of the last file, if this run began it
	records int           // in that file
	syncing chan error    // nil unless the last append is yet to be synced
	floor   format.Height // files that end below it go when that append is synced

	mu       sync.Mutex
	held     map[format.Height]*certificate.Certificate
	top      format.Height
	released format.Height
	grown    wait.Change // fired when top rises
}

type storeFile struct {
	path string
	last format.Height
}

func openStore(fs vfs.FS, dir string) (*store, error) {
	s := &store{fs: fs, dir: dir, held: map[format.Height]*certificate.Certificate{}}
	if err := durable.MakeDir(fs, dir); err != nil {
		return nil, err
	}
	names, err := fs.List(dir)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	for _, name := range names {
		if err := s.load(fs.PathJoin(dir, name)); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (s *store) load(path string) error {
	data, err := durable.ReadFile(s.fs, path)
	if err != nil {
		return err
	}
	var last format.Height
	for c, rest := readRecord(data); c != nil; c, rest = readRecord(rest) {
		s.held[c.Height], last = c, c.Height
	}
	if last == 0 {
		return s.fs.Remove(path)
	}
	s.files, s.top = append(s.files, storeFile{path, last}), max(s.top, last)
	return nil
}

// readRecord returns the first certificate in data, or nil if it is not intact.
func readRecord(data []byte) (c *certificate.Certificate, rest []byte) {
	if len(data) < recordHeaderBytes {
		return nil, nil
	}
	size, sum, body := binary.BigEndian.Uint32(data), binary.BigEndian.Uint32(data[4:]), data[recordHeaderBytes:]
	if uint64(size) > uint64(len(body)) || crc32.ChecksumIEEE(body[:size]) != sum {
		return nil, nil
	}
	c, err := certificate.Parse(body[:size:size])
	if err != nil {
		return nil, nil
	}
	return c, body[size:]
}

// append makes a certificate above the tip visible, and starts to make it durable.
// Readers need not wait for that: a quorum has synced its precommits, so after any
// crash the same manifest is decided again.
func (s *store) append(c *certificate.Certificate) error {
	if err := s.sync(); err != nil {
		return err
	}
	s.saving.start()
	if s.handle == nil || s.records == fileRecords {
		if err := s.beginFile(c.Height); err != nil {
			return err
		}
	}
	record := binary.BigEndian.AppendUint32(make([]byte, 0, recordHeaderBytes+len(c.Bytes)), uint32(len(c.Bytes)))
	record = append(binary.BigEndian.AppendUint32(record, crc32.ChecksumIEEE(c.Bytes)), c.Bytes...)
	if _, err := s.handle.Write(record); err != nil {
		return err
	}
	s.records++
	s.files[len(s.files)-1].last, s.floor = c.Height, s.publish(c)
	handle, syncing := s.handle, make(chan error, 1)
	s.syncing = syncing
	go func() {
		err := handle.Sync()
		s.saving.stop()
		syncing <- err
	}()
	return nil
}

// sync returns once the tip is durable, and deletes the files that are no longer needed.
func (s *store) sync() error {
	if s.syncing == nil {
		return nil
	}
	err := <-s.syncing
	if s.syncing = nil; err != nil {
		return err
	}
	for ; s.files[0].last < s.floor; s.files = s.files[1:] {
		if err := s.fs.Remove(s.files[0].path); err != nil {
			return err
		}
	}
	return nil
}

func (s *store) beginFile(first format.Height) error {
	if err := s.close(); err != nil {
		return err
	}
	path := s.fs.PathJoin(s.dir, fmt.Sprintf("%020d", first))
	handle, err := s.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	s.handle, s.records, s.files = handle, 0, append(s.files, storeFile{path: path})
	return durable.SyncDir(s.fs, s.dir)
}

// publish makes c the tip, and forgets all below the height that it returns.
func (s *store) publish(c *certificate.Certificate) (floor format.Height) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held[c.Height], s.top = c, c.Height
	s.grown.Fire()

	below := func(n format.Height) format.Height { return s.top - min(s.top, n-1) }
	floor = min(max(s.released, below(maxKept)), below(minKept))
	maps.DeleteFunc(s.held, func(height format.Height, _ *certificate.Certificate) bool { return height < floor })
	return floor
}

func (s *store) close() error {
	if s.handle == nil {
		return nil
	}
	handle := s.handle
	s.handle = nil
	return errors.Join(s.sync(), handle.Close())
}

func (s *store) release(height format.Height) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.released = max(s.released, height)
}

func (s *store) height() format.Height {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.top
}

// lacks returns the highest height below the tip that is not held, or zero.
func (s *store) lacks() format.Height {
	s.mu.Lock()
	defer s.mu.Unlock()
	height := s.top
	for s.held[height] != nil {
		height--
	}
	return height
}

// tip returns the highest certificate, or nil at the genesis.
func (s *store) tip() *certificate.Certificate {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.held[s.top]
}

func (s *store) get(height format.Height) *certificate.Certificate {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.held[height]
}

// await waits until the tip is at a height or above.
func (s *store) await(ctx context.Context, height format.Height) error {
	if !s.grown.Await(ctx, &s.mu, func() bool { return s.top >= height }) {
		return ctx.Err()
	}
	return nil
}
