package supervise

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"tidewater.example/megablock/internal/base/must"
)

// The wrapper's child holds a pipe open for as long as it lives.
func TestAWrappersChildEndsWithAKilledParent(t *testing.T) {
	const variable = "PIPE_OF_THE_WRAPPED"
	pipe := os.Getenv(variable)
	if pipe != "" {
		t.Fatal(Process{Command: []string{"sh", "-c", `while [ ! -e "$0.pid" ]; do sleep 0.01; done; (sleep 100; echo survived) >"$0"; :`, pipe}, Log: pipe + ".log", PIDFile: pipe + ".pid"}.Run(t.Context()))
	}
	pipe = filepath.Join(t.TempDir(), "pipe")
	must.Do(syscall.Mkfifo(pipe, 0o600))
	parent := exec.Command(os.Args[0], "-test.run", t.Name())
	parent.Env = append(os.Environ(), variable+"="+pipe)
	must.Do(parent.Start())
	reader := must.Get(os.Open(pipe))
	defer reader.Close()
	must.Do(parent.Process.Kill())
	_ = parent.Wait()
	if said := must.Get(io.ReadAll(reader)); len(said) > 0 {
		t.Errorf("it has %s", said)
	}
}
