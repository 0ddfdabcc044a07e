package simulation

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/wait"
)

// A watchdog counts the time for which a worker computes or sleeps, but not that for which it
// waits for a core. So it ends a seed that spins or hangs, and spares one on a busy machine.
type watchdog struct{ spent atomic.Int64 }

func (w *watchdog) reset() { w.spent.Store(0) }

// watch returns true once the process has spent its limit since the last reset, or false when ctx ends.
func (w *watchdog) watch(ctx context.Context, pid int, limit time.Duration) bool {
	for last := sampleOf(pid); wait.Sleep(ctx, 250*time.Millisecond); {
		now := sampleOf(pid)
		if time.Duration(w.spent.Add(int64(now.since(last)))) >= limit {
			return true
		}
		last = now
	}
	return false
}

// A processSample is what Linux says of a process. Without /proc, a process always seems to sleep.
type processSample struct {
	at       time.Time
	computed time.Duration
	runnable bool
}

func (s processSample) since(last processSample) time.Duration {
	if s.runnable {
		return s.computed - last.computed
	}
	return s.at.Sub(last.at)
}

func sampleOf(pid int) processSample {
	const state, user, system, tick = 0, 11, 12, 10 * time.Millisecond // see proc_pid_stat(5)
	fields := func(path string) []string {
		stat, _ := os.ReadFile(path)
		_, rest, _ := strings.Cut(string(stat), ") ")
		return strings.Fields(rest)
	}
	s := processSample{at: time.Now()}
	if f := fields(fmt.Sprintf("/proc/%d/stat", pid)); len(f) > system {
		s.computed = tick * time.Duration(must.Get(strconv.Atoi(f[user]))+must.Get(strconv.Atoi(f[system])))
	}
	for _, thread := range must.Get(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))) {
		if f := fields(thread); len(f) > state && f[state] == "R" {
			s.runnable = true
		}
	}
	return s
}

func TestTheWatchdogCountsAllButWaitingForACore(t *testing.T) {
	began := processSample{at: time.Now()}
	later := began.at.Add(time.Second)
	for name, c := range map[string]struct {
		sample processSample
		want   time.Duration
	}{
		"spinning": {processSample{later, time.Second, true}, time.Second},
		"hung":     {processSample{later, 0, false}, time.Second},
		"starved":  {processSample{later, time.Millisecond, true}, time.Millisecond},
	} {
		if got := c.sample.since(began); got != c.want {
			t.Errorf("a second of a %s worker counts as %v, want %v", name, got, c.want)
		}
	}
}

func TestTheWatchdogEndsAProcessThatSpinsOrHangs(t *testing.T) {
	for _, script := range []string{"while :; do :; done", "exec sleep 600"} {
		ctx, cancel := context.WithTimeout(t.Context(), seedTimeout)
		process := exec.CommandContext(ctx, "sh", "-c", script)
		must.Do(process.Start())
		if !new(watchdog).watch(ctx, process.Process.Pid, 100*time.Millisecond) {
			t.Errorf("%q goes on", script)
		}
		cancel()
		_ = process.Wait()
	}
}
