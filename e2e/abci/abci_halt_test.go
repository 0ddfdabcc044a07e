package abci

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/supervise"
)

// haltBeside runs a lone validator up to its halt height, with a command for the application kv. It returns how the node ended.
func haltBeside(t *testing.T, command []string) (v *Node, exit string) {
	v = NewNetworkOf(t, []genesis.Application{{Name: "kv", SinglesOnly: true, Config: json.RawMessage(`{}`)}}, 1).Nodes[0]
	ServeKV(command, v)
	v.Configure(func(c *config.Config) { c.HaltHeight = 3 })
	Start(v)
	v.Process.Doomed.Store(true)
	return v, v.Process.AwaitExit(t)
}

// The adapter kills such an application after ten seconds. It exits with status 0 only once it has then synced the files.
func TestAnApplicationThatIgnoresSIGTERMIsSyncedBeforeItsAdapterIsKilled(t *testing.T) {
	noteStatus := []string{"sh", "-c", `trap : TERM; "$@"; echo $? > status`, "sh"}
	v, exit := haltBeside(t, append(noteStatus, abciProgram{PersistEvery: 1, IgnoresSIGTERM: true}.command(t)...))
	WantText(t, exit, "exit status 0")
	if status, _ := os.ReadFile(v.Home.Path("status")); strings.TrimSpace(string(status)) != "0" {
		t.Errorf("the adapter has not ended by itself with status 0, but with %q", status)
	}
}

func TestANodeFailsAtItsHaltHeightIfAnAdapterFailsToSync(t *testing.T) {
	// An adapter whose sync fails exits with status 1.
	failAtTheEnd := []string{"sh", "-c", `trap : TERM; "$@"; exit 1`, "sh"}
	v, exit := haltBeside(t, append(failAtTheEnd, abciProgram{PersistEvery: 1}.command(t)...))
	WantText(t, exit, "exit status 1")
	log, err := os.ReadFile(v.Home.Path("node.log"))
	Check(t, err)
	WantText(t, string(log), "its files may not be synced")
}

// failsAtSIGTERM runs an application under a shell that then exits with status 1, as one does whose disk is full.
func failsAtSIGTERM(t *testing.T, p abciProgram) []string {
	return slices.Insert(p.command(t), 3, "sh", "-c", `trap : TERM; "$@"; exit 1`, "sh")
}

func TestANodeFailsAtItsHaltHeightIfAnApplicationFailsToSaveWhenItStops(t *testing.T) {
	v, exit := haltBeside(t, failsAtSIGTERM(t, abciProgram{PersistEvery: 1000}))
	WantText(t, exit, "exit status 1")
	log, err := os.ReadFile(v.Home.Path("logs/kv.log"))
	Check(t, err)
	WantText(t, string(log), "it comes back at block 0")
}

func TestAnApplicationThatHasSavedMayStopWithAnyStatus(t *testing.T) {
	_, exit := haltBeside(t, failsAtSIGTERM(t, abciProgram{PersistEvery: 1}))
	WantText(t, exit, "exit status 0")
}

// A second save could fail or be cut off, and spoil the files that have just passed the check.
func TestAnApplicationThatIsStartedToShowWhatItHasSavedDoesNotSaveAgain(t *testing.T) {
	stops := filepath.Join(t.TempDir(), "stops")
	_, exit := haltBeside(t, slices.Insert(abciProgram{PersistEvery: 1}.command(t), 3, "sh", "-c", `trap 'echo asked >>"$0"' TERM; "$@"; exit 1`, stops))
	WantText(t, exit, "exit status 0")
	if asked := strings.Count(ReadFile(t, stops), "asked"); asked != 1 {
		t.Errorf("it was asked to stop %d times", asked)
	}
}

// The application marks its files as open until it stops in good order, which it does with status 1.
func TestTheCheckOfWhatAnApplicationHasSavedLeavesItsFilesAsItLeftThem(t *testing.T) {
	v, exit := haltBeside(t, slices.Insert(abciProgram{PersistEvery: 1}.command(t), 3, "sh", "-c", `trap : TERM; touch "$0" "$0.ran"; "$@"; rm "$0"; exit 1`, "$ABCI_DATA/open"))
	WantText(t, exit, "exit status 0")
	mark := filepath.Join(v.KVDir(), "state/open")
	Check(t, os.Remove(mark+".ran"))
	if _, err := os.Stat(mark); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("its files are marked as open: %v", err)
	}
}

func TestANodeFailsAtItsHaltHeightIfAnApplicationDoesNotTryToSave(t *testing.T) {
	v, exit := haltBeside(t, abciProgram{PersistEvery: 1000}.command(t))
	WantText(t, exit, "exit status 1")
	WantText(t, ReadFile(t, v.Home.Path("logs/kv.log")), "it comes back at block 0")
}

func TestAHaltPassesIfAnApplicationHasSavedAndItsProgramWasReplaced(t *testing.T) {
	// A new time on its file is how the adapter tells that a program was replaced.
	program := filepath.Join(t.TempDir(), "program")
	Check(t, os.WriteFile(program, []byte("#!/bin/sh\ntouch \"$0\"; trap : TERM; \"$@\"; exit 1\n"), 0o700))
	_, exit := haltBeside(t, slices.Insert(abciProgram{PersistEvery: 1}.command(t), 3, program))
	WantText(t, exit, "exit status 0")
}

// The application may have lost the work that was ordered and not settled, which only its earlier program can run.
func TestAHaltWaitsAgainForAnApplicationThatCrashesAtTheLastMoment(t *testing.T) {
	v := loneKV(t, `{}`)
	hold := v.Home.Path("hold")
	ServeKV(slices.Insert(abciProgram{PersistEvery: 1}.command(t), 3, "sh", "-c", `while [ -e "$0" ]; do sleep 0.05; done; exec "$@"`, hold), v)
	endLinger := lingerAtTheHalt(v)
	Check(t, os.WriteFile(hold, nil, 0o600))
	Check(t, syscall.Kill(AwaitPID(t, v.Home.Path("data/applications/kv/abci.pid")), syscall.SIGKILL))
	awaitLine(v, "restarting an application")
	endLinger()
	time.Sleep(haltLinger + time.Second) // A node that did not wait again would now have ended, and failed.
	Check(t, os.Remove(hold))
	WantText(t, v.Process.AwaitExit(t), "exit status 0")
}

// The log has said by then that the halt height is saved, so an operator takes status 0 for leave to upgrade.
func TestASignalWhileANodeLingersHidesNoFailedSave(t *testing.T) {
	v := NewNetworkOf(t, []genesis.Application{{Name: "kv", SinglesOnly: true, Config: json.RawMessage(`{}`)}}, 1).Nodes[0]
	ServeKV(failsAtSIGTERM(t, abciProgram{PersistEvery: 1000}), v)
	v.Configure(func(c *config.Config) { c.HaltHeight = 3 })
	Start(v)
	v.Process.Doomed.Store(true)
	Await(t, "the halt", func() bool {
		log, _ := os.ReadFile(v.Home.Path("node.log"))
		return strings.Contains(string(log), "saved the halt height")
	})
	if pid, err := supervise.ReadPID(v.Process.PIDFile); err == nil { // On a slow machine it may have ended by itself.
		_ = syscall.Kill(pid, syscall.SIGTERM)
	}
	WantText(t, v.Process.AwaitExit(t), "exit status 1")
}
