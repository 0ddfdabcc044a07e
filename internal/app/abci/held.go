package abci

import (
	"context"
	"errors"
	"maps"
	"os"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
)

// An application deletes its snapshots when it likes, and the journal forgets its blocks. So an export
// that takes long is copied into a file without a name, which lasts for as long as somebody asks for it.
const (
	// holdAfter is how long an export goes on before it is copied.
	holdAfter = 10 * time.Second
	// holdFor is how long it outlives its last request.
	holdFor = 5 * time.Minute
	// maxWatched exports are timed, and maxHeld are copied.
	maxWatched, maxHeld = 1024, 2
)

type heldExports struct {
	copying sync.WaitGroup

	mu       sync.Mutex
	byHeight map[format.Height]*heldExport
	copies   int
}

type heldExport struct {
	first, last time.Time // of its requests
	begun, busy bool      // its copy
	file        *os.File  // once that is whole
	offsets     []int64   // of each chunk, and of the end
}

// request notes one, and returns the export's copy if there is one. Otherwise it reports whether the caller is to make that.
func (h *heldExports) request(height format.Height, now time.Time) (_ heldExport, due bool) {
	h.expire(now)
	h.mu.Lock()
	defer h.mu.Unlock()
	e := h.byHeight[height]
	if e == nil {
		if e = (&heldExport{first: now}); len(h.byHeight) < maxWatched {
			h.byHeight[height] = e
		}
	}
	if due = !e.begun && h.copies < maxHeld && now.Sub(e.first) >= holdAfter; due {
		e.begun, e.busy = true, true
		h.copies++
	}
	e.last = now
	return *e, due
}

func (h *heldExports) finish(height format.Height, file *os.File, offsets []int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	e := h.byHeight[height]
	e.busy, e.file, e.offsets = false, file, offsets
	if file == nil {
		h.copies--
	}
}

func (h *heldExports) expire(now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	maps.DeleteFunc(h.byHeight, func(_ format.Height, e *heldExport) bool {
		over := !e.busy && now.Sub(e.last) >= holdFor
		if over && e.file != nil {
			_ = e.file.Close()
			h.copies--
		}
		return over
	})
}

// Export implements [protocol.Application]. Applications return the same chunks if they take the same snapshots.
func (a *Adapter) Export(ctx context.Context, height format.Height, index, _ int) (protocol.Chunk, error) {
	if err := context.Cause(a.life); err != nil {
		return protocol.Chunk{}, err
	}
	e, due := a.held.request(height, a.config.clock())
	if due {
		a.held.copying.Go(func() {
			file, offsets, err := a.copyExport(height)
			if a.held.finish(height, file, offsets); err != nil {
				a.config.Logger.Warn("a slow export cannot be copied, so it ends when the application deletes its snapshot", "height", height, "error", err)
			}
		})
	}
	if index < 0 || index+1 >= len(e.offsets) {
		return a.exportLive(ctx, height, index)
	}
	data := make([]byte, e.offsets[index+1]-e.offsets[index])
	_, err := e.file.ReadAt(data, e.offsets[index])
	return protocol.Chunk{Data: data, Count: len(e.offsets) - 1}, err
}

// copyExport takes at most half of the room that was free.
func (a *Adapter) copyExport(height format.Height) (_ *os.File, offsets []int64, err error) {
	file, err := os.CreateTemp(a.config.statesDir(), "export")
	if err != nil {
		return nil, nil, err
	}
	var plan format.Hash
	offsets, err = []int64{0}, os.Remove(file.Name())
	for chunk, index := (protocol.Chunk{Count: 1}), 0; err == nil && index < chunk.Count; index++ {
		if chunk, err = a.exportLive(a.life, height, index); err != nil {
			break
		}
		if index == 0 {
			plan = format.Hash(chunk.Data)
		}
		offsets = append(offsets, offsets[index]+int64(len(chunk.Data)))
		if disk, unknown := vfs.Default.GetDiskUsage(a.config.statesDir()); unknown == nil && uint64(offsets[index+1]) > disk.AvailBytes {
			err = errors.New("the disk has too little room")
		} else if plan != format.Hash(chunk.Data) {
			err = errors.New("the snapshot has changed meanwhile")
		} else {
			_, err = file.Write(chunk.Data)
		}
	}
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return file, offsets, nil
}
