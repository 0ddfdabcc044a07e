package signer

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"

	"tidewater.example/megablock/internal/codec"
	"tidewater.example/megablock/internal/durable"
)

// The file is two pages, each a checksum, a serial number and a record. A save
// overwrites the older page in place, so it takes one sync where writing a new
// file and renaming it takes two. If a crash tears the page, the other one holds,
// and rightly so: the signature in the torn page had not left.
const (
	pageBytes = 4096
	tagPage   = 'V'
)

type file struct {
	handle *os.File
	serial uint64 // of the newer page
}

// openFile opens the file, and makes its name durable.
func openFile(path string, flags int) (*file, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	dir := filepath.Dir(path)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	handle, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|flags, 0o600)
	if err != nil {
		return nil, err
	}
	// What a killed process wrote may be readable and not yet on the disk.
	if err := errors.Join(handle.Sync(), durable.SyncDir(dir), durable.SyncDir(filepath.Dir(dir))); err != nil {
		return nil, errors.Join(err, handle.Close())
	}
	return &file{handle: handle}, nil
}

// load returns the newest intact record, or one that is lost.
func (f *file) load() (Record, error) {
	pages := make([]byte, 2*pageBytes)
	if _, err := f.handle.ReadAt(pages, 0); errors.Is(err, io.EOF) {
		return Record{Lost: true}, f.handle.Truncate(0)
	} else if err != nil {
		return Record{}, err
	}
	newest := Record{Lost: true}
	for _, page := range [][]byte{pages[:pageBytes], pages[pageBytes:]} {
		if binary.BigEndian.Uint32(page) != crc32.ChecksumIEEE(page[4:]) {
			continue
		}
		r := codec.NewReader(page[4:])
		r.Tag(tagPage, "a signer's page")
		if serial, record := r.Uint(), readRecord(r); r.Err() == nil && serial > f.serial {
			f.serial, newest = serial, record
		}
	}
	return newest, nil
}

// save returns once the record would survive a power loss. The first goes to
// the second page, which gives the file its full length.
func (f *file) save(record Record) error {
	serial := f.serial + 1
	page := record.append(codec.AppendUint(append(make([]byte, 4, pageBytes), tagPage), serial))[:pageBytes]
	binary.BigEndian.PutUint32(page, crc32.ChecksumIEEE(page[4:]))
	if _, err := f.handle.WriteAt(page, int64(serial%2)*pageBytes); err != nil {
		return err
	}
	if err := durable.SyncData(f.handle); err != nil {
		return err
	}
	f.serial = serial
	return nil
}
