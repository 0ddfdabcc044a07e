package engine

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/durable"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/consensus/signer"
)

// witnessPeriod is how often the witness file is brought up to date.
const witnessPeriod = time.Second

// A witnessFile keeps the furthest statement of each validator across a restart. It serves
// only to notice a signer's record that has been rolled back: a peer's when that greets this
// node, and this node's own if the rest of its disk was not. Nothing waits for it.
type witnessFile struct {
	register *durable.Register
	saved    []byte
}

// openWitnessFile also returns the statements, by validator. They are unchecked.
func openWitnessFile(fs vfs.FS, path string) (*witnessFile, []signer.Statement, error) {
	register, saved, err := durable.OpenRegister(fs, path)
	if err != nil {
		return nil, nil, err
	}
	// What cannot be read is not remembered.
	statements, _ := codec.Parse(saved, func(r *codec.Reader) []signer.Statement {
		return codec.List(r, format.MaxValidators, 1, "statements", signer.ReadStatement)
	})
	return &witnessFile{register: register, saved: saved}, statements, nil
}

// run saves what has been seen, from time to time and when ctx ends.
func (w *witnessFile) run(ctx context.Context, seen *attendance) error {
	for running := true; running; {
		running = wait.Sleep(ctx, witnessPeriod)
		content := codec.AppendList(nil, seen.lastFromAll(), signer.Statement.Append)
		if bytes.Equal(content, w.saved) {
			continue
		}
		if err := w.register.Save(content); err != nil {
			return fmt.Errorf("save the validators' last statements: %w", err)
		}
		w.saved = content
	}
	return nil
}
