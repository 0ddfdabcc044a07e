// Package supervise runs child processes and leaves none behind.
//
// A child has a process group of its own, so a terminal's Ctrl-C reaches only
// its parent, which then stops it in good order. On Linux the kernel kills the
// whole group if the parent dies first, even by SIGKILL.
package supervise

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"gopkg.in/natefinch/lumberjack.v2"

	"tidewater.example/megablock/internal/base/cputime"
)

const (
	// DefaultGrace is how long a child has between SIGTERM and SIGKILL.
	DefaultGrace = 10 * time.Second
	// NoGrace has a child killed before it can act on SIGTERM.
	NoGrace time.Duration = -1
	// Reprieve is enough to copy a large state, and start an application on it.
	Reprieve = time.Hour

	// Transactions wait while their application is down, so the first restart
	// is prompt, and even one that always crashes is tried every second.
	// drainTimeout is how long the output of a process that has ended is read on.
	drainTimeout = 2 * time.Second

	minBackoff = 50 * time.Millisecond
	maxBackoff = time.Second
	// steadyRun is how long a child must live for its next death to count as
	// its first.
	steadyRun = 10 * time.Second

	// A child's log is at most two files of this size.
	maxLogMiB = 16
)

// ErrKill, as the cause of a context's end, has a child killed whatever its grace.
var ErrKill = errors.New("the process has nothing to save")

// A Process describes a child.
type Process struct {
	Name    string
	Command []string // the program and its arguments
	Env     []string // added to the parent's environment
	Dir     string   // the working directory; empty means the parent's
	Log     string   // the file that takes its output, rotated by size
	// PIDFile, if set, holds the child's process ID while it runs.
	PIDFile string
	// Grace is how long the child has to obey SIGTERM. Zero means ten seconds.
	Grace time.Duration
	// ReprieveFile, if the child has made it by then, gives it [Reprieve] more.
	ReprieveFile string

	own     bool      // the command once named this process's own program, as by a link that has changed since
	running *sync.Map // unless nil, it lists its ID there while it runs
}

// Run runs the process once. When ctx ends it stops the process and returns
// nil. Any other end, even with status 0, is an error.
func (p Process) Run(ctx context.Context) error {
	output := p.openLog()
	defer output.Close()
	if stopped, err := p.run(ctx, output); !stopped {
		return err
	}
	return nil
}

// RunToEnd is like Run, but also fails if the process does not obey when it is stopped: if it has to be killed,
// or reports a failure. To die of SIGTERM is to obey, and so is status 143, by which a shell or a JVM says that.
func (p Process) RunToEnd(ctx context.Context) error {
	output := p.openLog()
	defer output.Close()
	stopped, err := p.run(ctx, output)
	if exit := new(exec.ExitError); stopped && errors.As(err, &exit) {
		status, _ := exit.Sys().(syscall.WaitStatus)
		if status.Signal() == syscall.SIGTERM || status.ExitStatus() == 128+int(syscall.SIGTERM) {
			return nil
		}
	}
	return err
}

func (p Process) openLog() *lumberjack.Logger {
	return &lumberjack.Logger{Filename: p.Log, MaxSize: maxLogMiB, MaxBackups: 1}
}

// A lossy log drops what it cannot write. Otherwise one error would end the copying of the child's output for good.
type lossy struct{ log *lumberjack.Logger }

func (l lossy) Write(b []byte) (int, error) {
	_, _ = l.log.Write(b)
	return len(b), nil
}

// copyTo returns a pipe that leads to a log, and a function that waits for the rest of what was written to it.
// That wait is bounded, since a process that has left the child's group may hold the pipe open.
func copyTo(log io.Writer) (pipe *os.File, drain func(), _ error) {
	out, pipe, err := os.Pipe()
	if err != nil {
		return nil, nil, err
	}
	copied := make(chan struct{})
	go func() {
		defer close(copied)
		_, _ = io.Copy(log, out)
	}()
	return pipe, func() {
		_ = out.SetReadDeadline(time.Now().Add(drainTimeout))
		<-copied
		_ = out.Close()
	}, nil
}

// run reports whether it has stopped the process. The error is nil only if that then exited with status 0.
func (p Process) run(ctx context.Context, output *lumberjack.Logger) (stopped bool, _ error) {
	// The kernel ties the parent-death signal to the thread that forked, so
	// that thread must live as long as the child.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()

	cmd := exec.Command(p.Command[0], p.Command[1:]...)
	if p.own || p.isOwnProgram() {
		keepRelease(cmd)
	}
	cmd.Env = append(os.Environ(), p.Env...)
	cmd.Dir = p.Dir
	pipe, drain, err := copyTo(lossy{output})
	if err != nil {
		return false, fmt.Errorf("start %s: %w", p.Name, err)
	}
	defer drain()
	cmd.Stdout, cmd.Stderr = pipe, pipe
	exited, err := start(cmd)
	if _ = pipe.Close(); err != nil {
		return false, fmt.Errorf("start %s: %w", p.Name, err)
	}
	signalGroup := func(s syscall.Signal) { _ = syscall.Kill(-cmd.Process.Pid, s) }
	defer signalGroup(syscall.SIGKILL) // whatever the child started

	if p.running != nil {
		p.running.Store(cmd.Process.Pid, true)
		defer p.running.Delete(cmd.Process.Pid)
	}
	if p.PIDFile != "" {
		if err := WritePID(p.PIDFile, cmd.Process.Pid); err != nil {
			signalGroup(syscall.SIGKILL)
			<-exited
			return false, err
		}
		defer os.Remove(p.PIDFile)
	}

	select {
	case err := <-exited:
		if err == nil {
			err = errors.New("exit status 0")
		}
		return false, fmt.Errorf("%s ended: %w", p.Name, err)
	case <-ctx.Done():
	}
	if p.Grace == NoGrace || errors.Is(context.Cause(ctx), ErrKill) {
		signalGroup(syscall.SIGKILL)
	}
	signalGroup(syscall.SIGTERM)
	signalGroup(syscall.SIGCONT) // a paused child cannot obey
	grace := p.Grace
	if grace == 0 {
		grace = DefaultGrace
	}
	force := time.AfterFunc(grace, func() {
		if _, err := os.Stat(p.ReprieveFile); err != nil {
			signalGroup(syscall.SIGKILL)
		}
	})
	defer force.Stop()
	defer time.AfterFunc(grace+Reprieve, func() { signalGroup(syscall.SIGKILL) }).Stop()
	if err := <-exited; err != nil {
		return true, fmt.Errorf("%s ended: %w", p.Name, err)
	}
	return true, nil
}

// A Supervisor restarts processes that end.
type Supervisor struct {
	log      *slog.Logger
	restarts *prometheus.CounterVec
	retired  atomic.Bool
	started  sync.Map // by name, the time of the last start
	running  sync.Map // the IDs of its processes
}

// New returns a Supervisor. The registerer may be nil.
func New(log *slog.Logger, metrics prometheus.Registerer) *Supervisor {
	return &Supervisor{
		log: log,
		restarts: promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "megablock_supervise_restarts_total",
			Help: "Times that an application's process ended and was started again.",
		}, []string{"application"}),
	}
}

// Retire ends all restarts, so that no later run hides how the present one ends.
func (s *Supervisor) Retire() { s.retired.Store(true) }

// Started returns when a process was last started, or the zero time if it never was.
func (s *Supervisor) Started(name string) time.Time {
	value, _ := s.started.Load(name)
	started, _ := value.(time.Time)
	return started
}

// ProcessorTime returns what this process and those that it keeps have used, the latter since their last start.
func (s *Supervisor) ProcessorTime() time.Duration {
	used := cputime.OfProcess(os.Getpid())
	for pid := range s.running.Range {
		used += cputime.OfProcess(pid.(int))
	}
	return used
}

// Keep runs the process until ctx ends, restarting it whenever it dies. It
// never gives up: an application's failure must not end the node, and mending
// the program on disk is then all that recovery takes. It returns how the last
// run ended, unless the process was asked to stop and exited with status 0.
func (s *Supervisor) Keep(ctx context.Context, p Process) error {
	output := p.openLog()
	defer output.Close()
	restarts := s.restarts.WithLabelValues(p.Name)

	p.own, p.running = p.isOwnProgram(), &s.running
	var wait time.Duration
	for {
		started := time.Now()
		s.started.Store(p.Name, started)
		_, err := p.run(ctx, output)
		if ctx.Err() != nil {
			return err
		}
		wait = backoff(wait, time.Since(started))
		s.log.Warn("restarting an application", "application", p.Name, "error", err, "after", wait, "log", p.Log)
		select {
		case <-time.After(wait):
			if s.retired.Load() {
				return err
			}
			restarts.Inc()
		case <-ctx.Done():
			return err
		}
	}
}

// backoff returns how long to wait before restarting a process that lived so
// long after the last wait.
func backoff(last, lived time.Duration) time.Duration {
	if lived >= steadyRun {
		return minBackoff
	}
	return min(max(2*last, minBackoff), maxBackoff)
}

// WritePID replaces a pid file, so that a reader never sees half of one.
func WritePID(path string, pid int) error {
	next := path + ".next"
	if err := os.WriteFile(next, fmt.Appendln(nil, pid), 0o644); err != nil {
		return err
	}
	return os.Rename(next, path)
}

// ReadPID returns the process ID in a pid file. The file is stale if the
// parent was killed.
func ReadPID(path string) (int, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
	if err != nil || pid <= 1 {
		return 0, fmt.Errorf("%s holds no process ID", path)
	}
	return pid, nil
}
