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
	"tidewater.example/megablock/internal/app/ranges"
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
	open := func(disk vfs.FS) *store.Store {
		s := must.Get(store.Open(store.Options{
			FS: disk, Dir: "app", Memory: 1 << 20, Keep: store.Retention{Least: 1, Most: 1}, SaveEvery: time.Hour, Log: slog.New(slog.DiscardHandler),
			Genesis: func(g *store.Genesis) error {
				for i := range accounts {
					g.Set(key(i), bytes.Repeat([]byte{1}, 500))
				}
				return nil
			},
		}))
		t.Cleanup(func() { _ = s.Close() })
		must.Get(s.Commit(t.Context(), must.Get(s.Info()).Version, 1))
		return s
	}
	s, peer := open(disk), open(vfs.NewMem())
	draft := must.Get(peer.Begin(must.Get(peer.Info()).Version, 0, written))
	for i := range written {
		draft.Set(key(i), []byte("new"))
	}
	draft.EndItem(true)
	version, _, err := draft.Finish()
	must.Do(err)
	must.Get(peer.Commit(t.Context(), version, 2))

	leap := ranges.Want{Height: 2, Since: 1}
	must.Get(s.HeldRanges())
	disk.reads.Store(0)
	must.Get(s.ImportRange(leap, must.Get(peer.Info()).Root, must.Get(peer.ExportRange(leap)).Data))
	reads, requests := disk.reads.Load(), disk.requests.Load()
	if reads < written/2 {
		t.Fatalf("the script has failed: %d keys took only %d reads", written, reads)
	}
	if 4*requests < 3*reads {
		t.Errorf("it read %d pages, and had requested %d", reads, requests)
	}
}
