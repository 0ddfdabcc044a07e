package supervise

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

func shell(t *testing.T, script string) Process {
	dir := t.TempDir()
	return Process{
		Name:    "child",
		Command: []string{"sh", "-c", script},
		Dir:     dir,
		Log:     filepath.Join(dir, "child.log"),
		PIDFile: filepath.Join(dir, "child.pid"),
	}
}

func await(t *testing.T, what string, condition func() bool) {
	t.Helper()
	deadline := time.After(time.Minute)
	for poll := time.Tick(5 * time.Millisecond); !condition(); {
		select {
		case <-poll:
		case <-deadline:
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func logged(p Process, text string) int {
	log, _ := os.ReadFile(p.Log)
	return strings.Count(string(log), text)
}

func TestRunReportsTheEnd(t *testing.T) {
	p := shell(t, "echo $WORD >&2; exit 3")
	p.Env = []string{"WORD=farewell"}
	err := p.Run(t.Context())
	if err == nil || !strings.Contains(err.Error(), "exit status 3") {
		t.Errorf("Run() = %v, want exit status 3", err)
	}
	if logged(p, "farewell") != 1 {
		t.Error("the child's output is not in its log")
	}
	if _, err := ReadPID(p.PIDFile); err == nil {
		t.Error("the pid file outlived the child")
	}
}

func TestRunKillsAChildThatIgnoresSIGTERM(t *testing.T) {
	p := shell(t, "trap '' TERM; echo deaf; sleep 600")
	p.Grace = time.Millisecond
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	done := make(chan error)
	go func() { done <- p.Run(ctx) }()
	await(t, "the child", func() bool { return logged(p, "deaf") == 1 })
	stop()
	if err := <-done; err != nil {
		t.Errorf("Run() = %v, want nil after a requested stop", err)
	}
}

func TestAFailedWriteToItsLogCostsAChildOnlyThoseLines(t *testing.T) {
	// The first output is more than a pipe holds, so the child goes on only once some of it has been lost.
	p := shell(t, "trap '' PIPE; trap 'exit 0' TERM; head -c 1000000 /dev/zero; rm logs; echo later; touch done; while :; do sleep 0.01; done")
	p.Log = filepath.Join(p.Dir, "logs", "child.log")
	if err := os.WriteFile(filepath.Dir(p.Log), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	done := make(chan error)
	go func() { done <- New(slog.New(slog.DiscardHandler), nil).Keep(ctx, p) }()
	await(t, "the child", func() bool {
		_, err := os.Stat(filepath.Join(p.Dir, "done"))
		return err == nil
	})
	for deadline := time.Now().Add(30 * time.Second); logged(p, "later") == 0 && time.Now().Before(deadline); {
		time.Sleep(5 * time.Millisecond)
	}
	stop()
	if err := <-done; err != nil || logged(p, "later") != 1 {
		t.Errorf("Keep() = %v, and the log has %d later lines", err, logged(p, "later"))
	}
}

func TestKeepRestartsAKilledChild(t *testing.T) {
	p := shell(t, "echo started; exec sleep 600")
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	done := make(chan struct{})
	go func() {
		defer close(done)
		_ = New(slog.New(slog.DiscardHandler), nil).Keep(ctx, p)
	}()

	last := 0
	awaitChild := func(life int) {
		await(t, "a new child", func() bool {
			pid, err := ReadPID(p.PIDFile)
			if err != nil || pid == last || logged(p, "started") < life {
				return false
			}
			last = pid
			return true
		})
	}
	for life := 1; life <= 2; life++ {
		awaitChild(life)
		if err := syscall.Kill(last, syscall.SIGKILL); err != nil {
			t.Fatal(err)
		}
	}
	awaitChild(3)
	stop()
	<-done
	if syscall.Kill(last, 0) == nil {
		t.Error("the child outlived Keep")
	}
}

func TestKeepReportsAStopThatWasNotInGoodOrder(t *testing.T) {
	for trap, want := range map[string]string{"exit 0": "<nil>", "exit 1": "exit status 1", "": "killed"} {
		p := shell(t, "trap '"+trap+"' TERM; echo started; while :; do sleep 0.05; done")
		if p.Grace = time.Minute; trap == "" {
			p.Grace = time.Millisecond
		}
		ctx, stop := context.WithCancel(t.Context())
		done := make(chan error, 1)
		go func() { done <- New(slog.New(slog.DiscardHandler), nil).Keep(ctx, p) }()
		await(t, "the child", func() bool { return logged(p, "started") == 1 })
		stop()
		if err := <-done; !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("with the trap %q, Keep() = %v, want %s", trap, err, want)
		}
	}
}

func TestBackoff(t *testing.T) {
	var wait time.Duration
	for _, want := range []time.Duration{50, 100, 200, 400, 800, 1000, 1000} {
		if wait = backoff(wait, 0); wait != want*time.Millisecond {
			t.Fatalf("backoff = %v, want %d ms", wait, want)
		}
	}
	if wait = backoff(wait, steadyRun); wait != minBackoff {
		t.Errorf("backoff after a steady run = %v, want %v", wait, minBackoff)
	}
}

func TestRunToEndTakesDeathBySIGTERMForObedience(t *testing.T) {
	for trap, obeys := range map[string]bool{"-": true, "exit 143": true, "exit 0": true, "exit 1": false, "": false} {
		p := shell(t, "trap '"+trap+"' TERM; echo started; while :; do sleep 0.05; done")
		if p.Grace = time.Minute; trap == "" {
			p.Grace = time.Millisecond
		}
		ctx, stop := context.WithCancel(t.Context())
		done := make(chan error, 1)
		go func() { done <- p.RunToEnd(ctx) }()
		await(t, "the child", func() bool { return logged(p, "started") == 1 })
		stop()
		if err := <-done; obeys != (err == nil) {
			t.Errorf("with the trap %q, RunToEnd() = %v", trap, err)
		}
	}
}

func TestARetiredSupervisorReportsACrashAndRestartsNothing(t *testing.T) {
	s, p := New(slog.New(slog.DiscardHandler), nil), shell(t, "echo started; exit 3")
	s.Retire()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := s.Keep(ctx, p); err == nil || logged(p, "started") > 1 {
		t.Errorf("Keep() = %v after %d starts", err, logged(p, "started"))
	}
}

func TestAChildsStatusAndLastWordsAreKeptWhileAGrandchildHoldsItsOutput(t *testing.T) {
	p := shell(t, "sleep 600 & echo farewell")
	if err := p.Run(t.Context()); err == nil || !strings.HasSuffix(err.Error(), "exit status 0") || logged(p, "farewell") != 1 {
		t.Errorf("Run() = %v, with %d last words in the log", err, logged(p, "farewell"))
	}
}
