package supervise

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/megablock/internal/base/must"
)

// A copy of this test's program replaces its own file, as a package manager would, and then starts itself.
func TestAChildIsOfItsParentsReleaseThoughTheProgramWasReplaced(t *testing.T) {
	const variable = "PROGRAM_TO_REPLACE"
	program := os.Getenv(variable)
	if program == "" {
		program = filepath.Join(t.TempDir(), "program")
		must.Do(exec.Command("cp", must.Get(os.Executable()), program).Run())
		cmd := exec.Command(program, "-test.run", t.Name())
		cmd.Env = append(os.Environ(), variable+"="+program)
		if output, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("%v\n%s", err, output)
		}
		return
	}
	must.Do(errors.Join(os.Remove(program), os.WriteFile(program, []byte("#!/bin/sh\necho another release\n"), 0o700)))
	t.Setenv("PATH", filepath.Dir(program))
	for _, name := range []string{program, "program", "./program"} {
		p := Process{Command: []string{name, "-test.list", t.Name()}, Dir: filepath.Dir(program), Log: filepath.Join(t.TempDir(), "log")}
		err := p.Run(t.Context())
		if log, _ := os.ReadFile(p.Log); !strings.Contains(string(log), t.Name()) {
			t.Errorf("%s says %q: %v", name, log, err)
		}
	}
}
