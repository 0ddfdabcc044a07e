package e2e

import (
	"fmt"
	"os"
	"os/exec"
	signals "os/signal"
	"syscall"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/node/keyfile"
)

// Under nohup a node outlives its terminal. Otherwise it fails, so that its supervisor starts it again.
func TestAHangUpNeverStopsANodeAsIfItWereDone(t *testing.T) {
	v := newNetwork(t, 1).nodes[0]
	launch := func(disposition string) *exec.Cmd {
		cmd := exec.CommandContext(patient(t), "sh", "-c", `trap "$0" HUP; exec "$@"`, disposition, megablock, "start", "--home", string(v.home))
		check(t, cmd.Start())
		awaitReady(v)
		check(t, cmd.Process.Signal(syscall.SIGHUP))
		return cmd
	}

	immune := launch("")
	later := format.Height(v.status().GetHeight()) + 5
	await(t, "more heights, or the node's end", func() bool { return format.Height(v.status().GetHeight()) >= later || !alive(immune.Process.Pid) })
	if !alive(immune.Process.Pid) {
		t.Error("SIGHUP was to be ignored, and has stopped the node")
	}
	check(t, immune.Process.Signal(syscall.SIGTERM))
	check(t, immune.Wait())

	// If this test runs under nohup itself, its children would inherit that, unless it handles the signal.
	hangUps := make(chan os.Signal, 1)
	signals.Notify(hangUps, syscall.SIGHUP)
	heedful := launch("-")
	signals.Stop(hangUps)
	if err := heedful.Wait(); fmt.Sprint(err) != "exit status 1" {
		t.Errorf("after SIGHUP the node ended with: %v", err)
	}
}

// As in: megablock start 2>&1 | program that has ended
func TestANodeOutlivesTheReaderOfItsLog(t *testing.T) {
	v := newNetwork(t, 1).nodes[0]
	reader, writer, err := os.Pipe()
	check(t, err)
	defer writer.Close()
	check(t, reader.Close())
	cmd := exec.CommandContext(patient(t), megablock, "start", "--home", string(v.home))
	cmd.Stderr = writer
	check(t, cmd.Start())
	await(t, "a ready node, or its end", func() bool { return v.status().GetReady() || !alive(cmd.Process.Pid) })
	check(t, cmd.Process.Signal(syscall.SIGTERM))
	check(t, cmd.Wait())
}

// As in: megablock tx ... | program that has ended
func TestAPaymentThatAppliedSucceedsThoughItsPipeIsBroken(t *testing.T) {
	v := startNetwork(t, 1).nodes[0]
	check(t, keyfile.Save(v.home.AccountKeyFile("alice"), alice))
	reader, writer, err := os.Pipe()
	check(t, err)
	defer writer.Close()
	check(t, reader.Close())
	pay := exec.CommandContext(patient(t), megablock, "tx", "--home", string(v.home), "--timeout", patience.String(), "--from", "alice", "ledger burn USD 1")
	pay.Stdout = writer
	check(t, pay.Run())
}

// As under a pager that nobody scrolls, or a journal daemon that is stuck.
func TestANodeRunsAndStopsWhileNobodyReadsItsLog(t *testing.T) {
	v := newNetworkOf(t, builtIn("ledger"), 1).nodes[0]
	reader, writer, err := os.Pipe()
	check(t, err)
	defer reader.Close()
	defer writer.Close()
	go func() { _, _ = writer.Write(make([]byte, 4<<20)) }() // It keeps the pipe full.
	_, err = reader.Read(make([]byte, 1))
	check(t, err)
	cmd := exec.CommandContext(patient(t), megablock, "start", "--home", string(v.home))
	cmd.Stderr = writer
	check(t, cmd.Start())
	v.awaitHeight(2)
	check(t, cmd.Process.Signal(syscall.SIGTERM))
	check(t, cmd.Wait())
}

// Go reports SIGABRT as it does a panic: it writes to standard error itself, and only then exits.
func TestANodeThatCrashesEndsWhileNobodyReadsItsLog(t *testing.T) {
	bug := knownbug.Expect(t, "a process that panics beside a stalled reader of its log does not end")
	v := newNetworkOf(t, builtIn("ledger"), 1).nodes[0]
	reader, writer, err := os.Pipe()
	check(t, err)
	defer reader.Close()
	defer writer.Close()
	go func() { _, _ = writer.Write(make([]byte, 4<<20)) }() // It keeps the pipe full.
	_, err = reader.Read(make([]byte, 1))
	check(t, err)
	cmd := exec.CommandContext(patient(t), megablock, "start", "--home", string(v.home))
	cmd.Stderr = writer
	check(t, cmd.Start())
	v.awaitHeight(2)
	check(t, cmd.Process.Signal(syscall.SIGABRT))
	kill := time.AfterFunc(5*time.Second, func() { _ = cmd.Process.Kill() })
	if err := cmd.Wait(); !kill.Stop() {
		bug.Errorf("it was still there after 5 s, and ended with: %v", err)
	}
}
