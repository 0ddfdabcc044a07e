package signer

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/internal/base/codec"
)

// This file moves a record from one stopped machine to another, so that only one has it at any time.

// Peek returns the record in dir.
func Peek(fs vfs.FS, dir string) (Record, error) {
	s, err := Open(fs, dir, nil, nil)
	if err != nil {
		return Record{}, err
	}
	return *s.Record(), s.Close()
}

// Give returns the encoding of the record in dir, once that is lost here and names its receiver. It can be repeated for the same receiver.
func Give(fs vfs.FS, dir, receiver string) (encoded []byte, err error) {
	s, err := Open(fs, dir, nil, nil)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	record := *s.Record()
	switch {
	case record.HandedTo == receiver:
	case record.HandedTo != "":
		return nil, errors.New("the record has already been given to another machine, or for another code")
	case record.Lost:
		return nil, errors.New("this machine's record is missing, copied or out of date, so it has none to give")
	}
	record.Lost, record.HandedTo = true, receiver
	if err := s.save(record); err != nil {
		return nil, err
	}
	record.Lost, record.HandedTo = false, ""
	return record.encode(), nil
}

// Take replaces the record in dir with what [Give] has returned. The caller sees to it that this is done once, and on one machine.
func Take(fs vfs.FS, dir string, encoded []byte) error {
	record, err := codec.Parse(encoded, readRecord)
	if err != nil {
		return err
	}
	return rewrite(fs, dir, func(r *Record) { *r = record })
}
