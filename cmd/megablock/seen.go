package main

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/durable"
)

// A seenDir carries the highest verified height of one network from each command
// to the next, so that no read goes back. The height is the name of an empty file,
// which lets commands run at once without a lock, and none of them lower it.
type seenDir string

// height returns the highest height that was noted, or zero.
func (d seenDir) height(fs vfs.FS) (highest format.Height, err error) {
	err = d.each(fs, func(_ string, height format.Height) { highest = max(highest, height) })
	return highest, err
}

// note saves a height durably, before it removes the lower ones.
func (d seenDir) note(fs vfs.FS, height format.Height) error {
	if height == 0 {
		return nil
	}
	if err := durable.MakeDir(fs, string(d)); err != nil {
		return err
	}
	file, err := fs.OpenReadWrite(filepath.Join(string(d), strconv.FormatUint(uint64(height), 10)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Sync(), file.Close(), durable.SyncDir(fs, string(d))); err != nil {
		return err
	}
	return d.each(fs, func(path string, other format.Height) {
		if other < height {
			_ = fs.Remove(path) // another command may have been quicker
		}
	})
}

func (d seenDir) each(fs vfs.FS, visit func(path string, height format.Height)) error {
	names, err := fs.List(string(d))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if height, err := strconv.ParseUint(name, 10, 64); err == nil {
			visit(filepath.Join(string(d), name), format.Height(height))
		}
	}
	return err
}

// noteHeight saves the highest verified height as the floor of the home's later reads. It must precede whatever shows that height.
func (s *session) noteHeight() error {
	s.noting.Lock()
	defer s.noting.Unlock()
	if height := s.Height(); height > s.noted {
		if err := s.seen.note(vfs.Default, height); err != nil {
			return err
		}
		s.noted = height
	}
	return nil
}

// keepFloor is [session.noteHeight] for a command that it must not fail: whoever sees a payment fail pays again.
func (c *cli) keepFloor(s *session) {
	if err := s.noteHeight(); err != nil {
		c.warn("the next command may read an older height: %v", err)
	}
}

// Megablocks is that of the client, but saves each height before whoever follows the chain can show it.
func (s *session) Megablocks(ctx context.Context, transactions bool, o client.ReadOptions) iter.Seq2[*client.Megablock, error] {
	return noting(s, s.Client.Megablocks(ctx, transactions, o))
}

// Watch does the same for the client's watch.
func (s *session) Watch(ctx context.Context, accounts []format.Address, from format.Height, o client.ReadOptions) iter.Seq2[*client.Activity, error] {
	return noting(s, s.Client.Watch(ctx, accounts, from, o))
}

func noting[T any](s *session, heights iter.Seq2[T, error]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		var warning sync.Once
		for height, err := range heights {
			if err := s.noteHeight(); err != nil {
				warning.Do(func() { slog.Warn("the next command may read an older height", "error", err) })
			}
			if !yield(height, err) {
				return
			}
		}
	}
}

// keepingFloor has a handler save the height before each reply.
func (c *cli) keepingFloor(s *session, handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		handler.ServeHTTP(heldWriter{w, func() { c.keepFloor(s) }}, r)
	})
}

type heldWriter struct {
	http.ResponseWriter
	before func()
}

func (w heldWriter) Write(b []byte) (int, error) {
	w.before()
	return w.ResponseWriter.Write(b)
}
