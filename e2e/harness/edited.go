package harness

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/megablock/internal/base/must"
)

// BuildEdited returns the path of a build of the program in which one text of one source file is replaced.
// It lets a test hold a node at a step that passes too quickly to catch, and leaves the product free of hooks.
func BuildEdited(t *testing.T, file, old, new string) string {
	t.Helper()
	path, dir := filepath.Join(root, file), t.TempDir()
	source := ReadFile(t, path)
	if n := strings.Count(source, old); n != 1 {
		t.Fatalf("%s has %d matches of %q, not one: bring the test's edit up to date", file, n, old)
	}
	edited, overlay, program := filepath.Join(dir, "edited.go"), filepath.Join(dir, "overlay.json"), filepath.Join(dir, "megablock")
	Check(t, os.WriteFile(edited, []byte(strings.Replace(source, old, new, 1)), 0o600))
	Check(t, os.WriteFile(overlay, must.Get(json.Marshal(map[string]any{"Replace": map[string]string{path: edited}})), 0o600))
	cmd := exec.CommandContext(t.Context(), "go", "build", "-overlay", overlay, "-o", program)
	if HasRaceDetector() {
		cmd.Args = append(cmd.Args, "-race")
	}
	cmd.Args, cmd.Dir, cmd.Env = append(cmd.Args, "./cmd/megablock"), root, environment
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return program
}
