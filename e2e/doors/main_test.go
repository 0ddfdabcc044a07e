// Package doors tests the node with standard tools, and as a package installs it.
package doors

import (
	"os/exec"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
)

func TestMain(m *testing.M) { Main(m) }

// tool runs a program that must succeed, and returns its output.
func tool(t *testing.T, program string, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(Patient(t), program, args...)
	cmd.Dir = t.TempDir()
	output, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s %q: %v\n%s", program, args, err, output)
	}
	return string(output)
}
