package engine

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cometbft/cometbft/consensus"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/durable"
)

// A wal is the path of CometBFT's write-ahead log, from which a restart recovers
// the round, the lock and the votes of the height in progress. When that file grows
// large CometBFT renames it, with a rising number for a suffix.
//
// Losing the log costs time and nothing else, because the signer has the lock too.
type wal string

// reset rewrites the log to hold the end of height decided, and the intact records
// that followed it. CometBFT then never meets a torn record, which it repairs only
// sometimes, nor a log without that marker, after which it would ignore the log.
func (w wal) reset(decided format.Height) error {
	if err := durable.MakeDir(filepath.Dir(string(w))); err != nil {
		return err
	}
	renamed, err := w.renamed()
	if err != nil {
		return err
	}
	var files [][]byte
	for _, path := range append(renamed, string(w)) {
		data, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		files = append(files, data)
	}
	marker := &consensus.TimedWALMessage{Time: time.Now(), Msg: consensus.EndHeightMessage{Height: int64(decided)}}
	var content bytes.Buffer
	encoder := consensus.NewWALEncoder(&content)
	for _, record := range slices.Insert(recordsAfter(int64(decided), files), 0, marker) {
		if err := encoder.Encode(record); err != nil {
			return err
		}
	}
	if err := durable.ReplaceFile(string(w), content.Bytes()); err != nil {
		return err
	}
	return w.dropRenamed()
}

// recordsAfter returns the unbroken run of records that follows the last marker
// for the end of a height.
func recordsAfter(height int64, files [][]byte) (records []*consensus.TimedWALMessage) {
	inRun := false
	for _, file := range files {
		for decoder := consensus.NewWALDecoder(bytes.NewReader(file)); ; {
			record, err := decoder.Decode()
			if err != nil {
				inRun = inRun && errors.Is(err, io.EOF)
				break
			}
			if end, ok := record.Msg.(consensus.EndHeightMessage); ok {
				if inRun = end.Height == height; inRun {
					records = nil
				}
			} else if inRun {
				records = append(records, record)
			}
		}
	}
	return records
}

// dropRenamed deletes all but the current file. They are of no use at the moment
// when a height has been decided, and CometBFT would keep a gigabyte of them.
func (w wal) dropRenamed() error {
	renamed, err := w.renamed()
	for _, path := range renamed {
		err = errors.Join(err, os.Remove(path))
	}
	return err
}

// renamed returns the earlier files, oldest first.
func (w wal) renamed() ([]string, error) {
	dir, name := filepath.Split(string(w))
	entries, err := os.ReadDir(dir)
	var paths []string
	numbers := map[string]int{}
	for _, entry := range entries {
		suffix, _ := strings.CutPrefix(entry.Name(), name+".")
		if number, err := strconv.Atoi(suffix); err == nil {
			path := filepath.Join(dir, entry.Name())
			paths, numbers[path] = append(paths, path), number
		}
	}
	slices.SortFunc(paths, func(a, b string) int { return numbers[a] - numbers[b] })
	return paths, err
}
