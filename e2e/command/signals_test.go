package command

import (
	"fmt"
	"os"
	"os/exec"
	signals "os/signal"
	"syscall"
	"testing"
	"time"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/keyfile"
)

// Under nohup a node outlives its terminal. Otherwise it fails, so that its supervisor starts it again.
func TestAHangUpNeverStopsANodeAsIfItWereDone(t *testing.T) {
	v := NewNetwork(t, 1).Nodes[0]
	launch := func(disposition string) *exec.Cmd {
		cmd := exec.CommandContext(Patient(t), "sh", "-c", `trap "$0" HUP; exec "$@"`, disposition, Megablock(), "start", "--home", string(v.Home))
		Check(t, cmd.Start())
		AwaitReady(v)
		Check(t, cmd.Process.Signal(syscall.SIGHUP))
		return cmd
	}

	immune := launch("")
	later := format.Height(v.Status().GetHeight()) + 5
	Await(t, "more heights, or the node's end", func() bool { return format.Height(v.Status().GetHeight()) >= later || !Alive(immune.Process.Pid) })
	if !Alive(immune.Process.Pid) {
		t.Error("SIGHUP was to be ignored, and has stopped the node")
	}
	Check(t, immune.Process.Signal(syscall.SIGTERM))
	Check(t, immune.Wait())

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
	v := NewNetwork(t, 1).Nodes[0]
	reader, writer, err := os.Pipe()
	Check(t, err)
	defer writer.Close()
	Check(t, reader.Close())
	cmd := exec.CommandContext(Patient(t), Megablock(), "start", "--home", string(v.Home))
	cmd.Stderr = writer
	Check(t, cmd.Start())
	Await(t, "a ready node, or its end", func() bool { return v.Status().GetReady() || !Alive(cmd.Process.Pid) })
	Check(t, cmd.Process.Signal(syscall.SIGTERM))
	Check(t, cmd.Wait())
}

// As in: megablock tx ... | program that has ended
func TestAPaymentThatAppliedSucceedsThoughItsPipeIsBroken(t *testing.T) {
	v := StartNetwork(t, 1).Nodes[0]
	Check(t, keyfile.Save(v.Home.AccountKeyFile("alice"), Alice))
	reader, writer, err := os.Pipe()
	Check(t, err)
	defer writer.Close()
	Check(t, reader.Close())
	pay := exec.CommandContext(Patient(t), Megablock(), "tx", "--home", string(v.Home), "--timeout", Patience.String(), "--from", "alice", "ledger burn USD 1")
	pay.Stdout = writer
	Check(t, pay.Run())
}

// As under a pager that nobody scrolls, or a journal daemon that is stuck.
func TestANodeRunsAndStopsWhileNobodyReadsItsLog(t *testing.T) {
	v := NewNetworkOf(t, BuiltIn("ledger"), 1).Nodes[0]
	reader, writer, err := os.Pipe()
	Check(t, err)
	defer reader.Close()
	defer writer.Close()
	go func() { _, _ = writer.Write(make([]byte, 4<<20)) }() // It keeps the pipe full.
	_, err = reader.Read(make([]byte, 1))
	Check(t, err)
	cmd := exec.CommandContext(Patient(t), Megablock(), "start", "--home", string(v.Home))
	cmd.Stderr = writer
	Check(t, cmd.Start())
	v.AwaitHeight(2)
	Check(t, cmd.Process.Signal(syscall.SIGTERM))
	Check(t, cmd.Wait())
}

// Go reports SIGABRT as it does a panic: it writes to standard error itself, and only then exits.
func TestANodeThatCrashesEndsWhileNobodyReadsItsLog(t *testing.T) {
	v := NewNetworkOf(t, BuiltIn("ledger"), 1).Nodes[0]
	reader, writer, err := os.Pipe()
	Check(t, err)
	defer reader.Close()
	defer writer.Close()
	go func() { _, _ = writer.Write(make([]byte, 4<<20)) }() // It keeps the pipe full.
	_, err = reader.Read(make([]byte, 1))
	Check(t, err)
	cmd := exec.CommandContext(Patient(t), Megablock(), "start", "--home", string(v.Home))
	cmd.Stderr = writer
	Check(t, cmd.Start())
	v.AwaitHeight(2)
	Check(t, cmd.Process.Signal(syscall.SIGABRT))
	kill := time.AfterFunc(5*time.Second, func() { _ = cmd.Process.Kill() })
	if err := cmd.Wait(); !kill.Stop() {
		t.Errorf("it was still there after 5 s, and ended with: %v", err)
	}
}
