package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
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

// patience bounds every wait. It says nothing about speed: it only turns a hang
// into a failure with logs.
const patience = 4 * time.Minute

var megablock string // the program under test

func TestMain(m *testing.M) {
	if address := os.Getenv("ABCI_ADDRESS"); address != "" { // an adapter has started this program
		panic(serveSnapshottingApp(address, os.Getenv("ABCI_DATA")))
	}
	if name := os.Getenv("MEGABLOCK_APPLICATION"); slices.Contains(tallies[:], name) {
		appkit.Main(tallyApp(name))
		return
	}
	if os.Getenv("LEDGER_IS_EARLIER") != "" {
		appkit.Main(earlierLedger())
		return
	}
	if os.Getenv("MEGABLOCK_APPLICATION") != "" { // a node has started this program
		appkit.Main(upgraded(counter(os.Getenv("COUNTER_IS_FAULTY") != ""), os.Getenv("COUNTER_RULES_FROM")))
		return
	}
	dir, err := os.MkdirTemp("", "megablock-e2e-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	megablock = filepath.Join(dir, "megablock")
	build := exec.Command("go", "build", "-o", megablock)
	if hasRaceDetector() {
		build.Args = append(build.Args, "-race")
	}
	build.Args = append(build.Args, "../cmd/megablock")
	if output, err := build.CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v\n%s", err, output))
	}
	m.Run()
}

// The go command caches a test's result until a file that the test looked at
// changes, and does not see what TestMain builds from.
func TestDependOnTheSources(t *testing.T) {
	err := filepath.WalkDir("..", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() == ".git" {
			return fs.SkipDir
		}
		if err == nil && strings.HasSuffix(path, ".go") {
			_, err = os.Stat(path)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func patient(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx
}

func await(t *testing.T, what string, condition func() bool) {
	t.Helper()
	deadline := time.After(patience)
	for poll := time.Tick(50 * time.Millisecond); !condition(); {
		select {
		case <-poll:
		case <-deadline:
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// try runs the command to its end.
func try(t *testing.T, args ...string) (stdout, stderr string, err error) {
	var out, errs bytes.Buffer
	cmd := exec.CommandContext(patient(t), megablock, args...)
	cmd.Stdout, cmd.Stderr = &out, &errs
	err = cmd.Run()
	return out.String(), errs.String(), err
}

// run runs a command that must succeed, and returns its output.
func run(t *testing.T, args ...string) string {
	t.Helper()
	stdout, stderr, err := try(t, args...)
	if err != nil {
		t.Fatalf("megablock %s: %v\n%s%s", strings.Join(args, " "), err, stdout, stderr)
	}
	return stdout
}

// runJSON is run with --json.
func runJSON[T any](t *testing.T, args ...string) (result T) {
	t.Helper()
	check(t, json.Unmarshal([]byte(run(t, append(args, "--json")...)), &result))
	return result
}

// runFailing runs a command that must exit with status 1 and say why.
func runFailing(t *testing.T, why string, args ...string) {
	t.Helper()
	_, stderr, err := try(t, args...)
	if fmt.Sprint(err) != "exit status 1" || !strings.Contains(stderr, why) {
		t.Errorf("megablock %s: %v\n%swant status 1 and %q", strings.Join(args, " "), err, stderr, why)
	}
}

func wantText(t *testing.T, got string, wants ...string) {
	t.Helper()
	for _, want := range wants {
		if !strings.Contains(got, want) {
			t.Errorf("missing %q in:\n%s", want, got)
		}
	}
}

// alive reports whether a process is running. A zombie, which an orphan may
// stay for ever in a container, is not.
func alive(pid int) bool {
	if stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)); err == nil {
		return !bytes.Contains(stat, []byte(") Z "))
	}
	return syscall.Kill(pid, 0) == nil
}

func hasRaceDetector() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}
