package appkit

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/appkit/internal/store"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/must"
)

// A coldDisk counts the reads of pages, and the pages that the kernel was asked for beforehand.
type coldDisk struct {
	vfs.FS
	reads, requests atomic.Int64
}

func (d *coldDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	if err != nil || !strings.Contains(name, "pages") {
		return file, err
	}
	return coldFile{file, d}, nil
}

type coldFile struct {
	vfs.File
	disk *coldDisk
}

func (f coldFile) Prefetch(_, _ int64) error {
	f.disk.requests.Add(1)
	return nil
}

func (f coldFile) ReadAt(b []byte, offset int64) (int, error) {
	f.disk.reads.Add(1)
	return f.File.ReadAt(b, offset)
}

// See journal/bugs/kit/leap-on-cold-pages.md.
func TestALeapRequestsItsColdPagesTogether(t *testing.T) {
	const accounts, written = 12_000, 600
	key := func(i int) []byte { return fmt.Append(nil, "account", i) }
	disk := &coldDisk{FS: vfs.NewMem()}
	h := &Host{store: must.Get(store.Open(store.Options{
		FS: disk, Dir: "app", Memory: 1 << 20, Keep: store.Retention{Least: 1, Most: 1}, SaveEvery: time.Hour, Log: slog.New(slog.DiscardHandler),
		Genesis: func(g *store.Genesis) error {
			for i := range accounts {
				g.Set(key(i), bytes.Repeat([]byte{1}, 500))
			}
			return nil
		},
	}))}
	defer h.Close()

	var writes []byte
	for i := range written {
		writes = codec.AppendBytes(codec.AppendBytes(writes, key(i)), []byte("new"))
	}
	disk.reads.Store(0)
	must.Get(h.Apply(t.Context(), must.Get(h.store.Info()).Version, writes))
	reads, requests := disk.reads.Load(), disk.requests.Load()
	if reads < written/2 {
		t.Fatalf("the script has failed: %d keys took only %d reads", written, reads)
	}
	if 4*requests < 3*reads {
		t.Errorf("it read %d pages, and had requested %d", reads, requests)
	}
}
