package store

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"tidewater.example/megablock/internal/base/durable"
)

// Each start adds tables to the archive, and the compaction that would merge them ends the process at a damaged one.
// So that table is noted, and the next start reads it before it writes anything.

func suspectNote(o Options) string { return o.FS.PathJoin(o.Dir, "archive.suspect") }

func noteSuspect(o Options, err error) {
	if info := pebble.ExtractDataCorruptionInfo(err); info != nil {
		_ = durable.ReplaceFile(o.FS, suspectNote(o), []byte(o.FS.PathBase(info.Path))) // The next start would meet it again.
	}
}

// checkSuspect fails if the noted table is still there, and still damaged.
func checkSuspect(o Options, options *pebble.Options) error {
	note, err := o.FS.Open(suspectNote(o))
	if err != nil {
		return nil
	}
	name, _ := io.ReadAll(note)
	_ = note.Close()
	path := o.FS.PathJoin(archiveDir(o), string(name))
	if err := readTable(o, options.Clone(), path); pebble.IsCorruptionError(err) {
		return fmt.Errorf("%s: %w", path, err)
	}
	return o.FS.Remove(suspectNote(o))
}

func readTable(o Options, options *pebble.Options, path string) error {
	file, err := o.FS.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	options.EnsureDefaults()
	table, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		_ = readable.Close()
		return err
	}
	defer table.Close()
	return table.ValidateBlockChecksums()
}
