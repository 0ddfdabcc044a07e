// Package logqueue keeps a log's reader that has stalled, such as a pager or
// a journal daemon, from stalling the process that writes the log.
package logqueue

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"sync"
	"time"
)

const (
	// maxBytes of lines wait for a reader that is behind. Further ones are dropped.
	maxBytes = 1 << 20
	// linePatience is how long a line is waited for, so that a crash just after it does not lose it.
	linePatience = 100 * time.Millisecond
	// exitPatience is how long a process that ends waits for its last lines.
	exitPatience = 3 * time.Second
)

// A Queue passes lines on in order. It is safe for concurrent use.
type Queue struct {
	out      io.Writer
	isStderr bool

	mu      sync.Mutex
	lines   [][]byte // the first is being written
	bytes   int
	limit   int           // of bytes
	empty   chan struct{} // closed while there are no lines
	dropped int
	muted   bool // see [muteIfFull]
	log     *slog.Logger
}

// New returns a queue in front of out.
func New(out io.Writer) *Queue {
	q := &Queue{out: out, limit: maxBytes, empty: make(chan struct{}), log: slog.New(slog.DiscardHandler)}
	if out == os.Stderr && os.Stderr.Name() == "/dev/stderr" && realStderr() != nil {
		q.out, q.isStderr = realStderr(), true
	}
	close(q.empty)
	return q
}

// ReportTo names the logger that is told of dropped lines, once the reader has caught up.
func (q *Queue) ReportTo(log *slog.Logger) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.log = log
}

// Write takes one line, and never fails. It waits briefly for the reader, unless that is behind already.
func (q *Queue) Write(line []byte) (int, error) {
	if written := q.add(line); written != nil {
		await(written, linePatience)
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.muted = q.muted || q.isStderr && len(q.lines) > 0 && muteIfFull()
	return len(line), nil
}

// MakeRoom lets a queue that is full take more. Call it before the last lines, which say why the process ends.
func (q *Queue) MakeRoom() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.limit = q.bytes + maxBytes
}

// Flush waits a few seconds at most for the lines that are left. Call it before the process ends.
func (q *Queue) Flush() {
	q.mu.Lock()
	empty := q.empty
	q.mu.Unlock()
	await(empty, exitPatience)
}

// add returns a channel to wait on if the line is the only one.
func (q *Queue) add(line []byte) <-chan struct{} {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.bytes >= q.limit {
		q.dropped++
		return nil
	}
	q.lines, q.bytes = append(q.lines, bytes.Clone(line)), q.bytes+len(line)
	if len(q.lines) > 1 {
		return nil
	}
	q.empty = make(chan struct{})
	go q.drain()
	return q.empty
}

func (q *Queue) drain() {
	q.mu.Lock()
	for len(q.lines) > 0 {
		line := q.lines[0]
		q.mu.Unlock()
		_, _ = q.out.Write(line) // There is nobody to tell.
		q.mu.Lock()
		q.lines[0] = nil
		q.lines, q.bytes = q.lines[1:], q.bytes-len(line)
	}
	if q.muted {
		unmute()
		q.muted = false
	}
	close(q.empty)
	log, dropped := q.log, q.dropped
	q.dropped = 0
	q.mu.Unlock()
	if dropped > 0 {
		log.Warn("the reader of this log fell behind, so lines were dropped", "lines", dropped)
	}
}

func await(done <-chan struct{}, patience time.Duration) {
	select {
	case <-done:
	case <-time.After(patience):
	}
}
