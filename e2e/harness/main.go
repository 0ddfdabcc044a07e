package harness

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater.example/megablock/appkit"
)

// -long adds a height that nobody has, late neighbours and the full floods. It is off by default for the time
// and cores that they take: run it after a change to catching up or to a bound on memory. No gain was
// measured, but only its mixed flood shows the limit of journal/bugs/api/sent-replies-pile-up.md.
// Long is set by -long, which every package here accepts.
var Long = flag.Bool("long", false, "run the tests that take minutes, or a machine to themselves")

// Patience bounds every wait. It says nothing about speed: it only turns a hang
// into a failure with logs.
const Patience = 4 * time.Minute

// Main is every package's TestMain. A test's program also serves as the applications that its nodes start.
func Main(m *testing.M) {
	if address := os.Getenv("ABCI_ADDRESS"); address != "" { // an adapter has started this program
		panic(serveSnapshottingApp(address, os.Getenv("ABCI_DATA")))
	}
	if os.Getenv("MEGABLOCK_APPLICATION") != "" { // a node has started this program
		counter := Upgraded(Counter(os.Getenv("COUNTER_IS_FAULTY") != ""), os.Getenv("COUNTER_RULES_FROM"))
		appkit.Main(Botched(Amended(counter, os.Getenv("COUNTER_OLDEST_RULES")), os.Getenv("COUNTER_FLAW")))
		return
	}
	defer preparePrograms()()
	m.Run()
}

func Patient(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	t.Cleanup(cancel)
	return ctx
}

func Await(t *testing.T, what string, condition func() bool) {
	t.Helper()
	if !holdsInTime(condition) {
		t.Fatalf("gave up waiting for %s", what)
	}
}

// holdsInTime polls a condition for as long as [Patience].
func holdsInTime(condition func() bool) bool {
	deadline := time.After(Patience)
	for poll := time.Tick(50 * time.Millisecond); !condition(); {
		select {
		case <-poll:
		case <-deadline:
			return false
		}
	}
	return true
}

func Check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Try runs the command to its end.
func Try(t *testing.T, args ...string) (stdout, stderr string, err error) {
	var out, errs bytes.Buffer
	program := Megablock()
	cmd := exec.CommandContext(Patient(t), program, args...)
	cmd.Stdout, cmd.Stderr = &out, &errs
	err = cmd.Run()
	return out.String(), errs.String(), err
}

// Run runs a command that must succeed, and returns its output.
func Run(t *testing.T, args ...string) string {
	t.Helper()
	stdout, stderr, err := Try(t, args...)
	if err != nil {
		t.Fatalf("megablock %s: %v\n%s%s", strings.Join(args, " "), err, stdout, stderr)
	}
	return stdout
}

// RunJSON is run with --json.
func RunJSON[T any](t *testing.T, args ...string) (result T) {
	t.Helper()
	Check(t, json.Unmarshal([]byte(Run(t, append(args, "--json")...)), &result))
	return result
}

// RunFailing runs a command that must exit with status 1 and say why.
func RunFailing(t *testing.T, why string, args ...string) {
	t.Helper()
	RunExiting(t, 1, why, args...)
}

// RunExiting is [RunFailing] for any status but 0.
func RunExiting(t *testing.T, status int, why string, args ...string) {
	t.Helper()
	_, stderr, err := Try(t, args...)
	if fmt.Sprint(err) != fmt.Sprint("exit status ", status) || !strings.Contains(stderr, why) {
		t.Errorf("megablock %s: %v\n%swant status %d and %q", strings.Join(args, " "), err, stderr, status, why)
	}
}

func WantText(t *testing.T, got string, wants ...string) {
	t.Helper()
	for _, want := range wants {
		if !strings.Contains(got, want) {
			t.Errorf("missing %q in:\n%s", want, got)
		}
	}
}

// Alive reports whether a process is running. A zombie, which an orphan may
// stay for ever in a container, is not.
func Alive(pid int) bool {
	if stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)); err == nil {
		return !bytes.Contains(stat, []byte(") Z "))
	}
	return syscall.Kill(pid, 0) == nil
}

// Pause stops a process, and returns once none of its threads runs. On a busy machine, they go on for a while after the signal.
func Pause(t *testing.T, pid int) {
	Check(t, syscall.Kill(pid, syscall.SIGSTOP))
	Await(t, "a process to stop", func() bool {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
		return !slices.ContainsFunc(threads, func(path string) bool {
			stat, err := os.ReadFile(path)
			return err == nil && !bytes.Contains(stat, []byte(") T "))
		})
	})
}

func HasRaceDetector() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func ReadFile(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	Check(t, err)
	return string(text)
}
