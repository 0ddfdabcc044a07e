package harness

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"tidewater.example/megablock/internal/base/must"
)

// BuildEdited returns the path of a build of the program in which one text of one source file is replaced.
// It lets a test hold a node at a step that passes too quickly to catch, and leaves the product free of hooks.
func BuildEdited(t *testing.T, file, old, new string) string {
	t.Helper()
	return BuildWithEdits(t, Edit{file, old, new})
}

// An Edit replaces the one occurrence of a text in a source file.
type Edit struct{ File, Old, New string }

// BuildWithEdits is [BuildEdited] for several files.
func BuildWithEdits(t *testing.T, edits ...Edit) string {
	t.Helper()
	dir, replaced := t.TempDir(), map[string]string{}
	for i, e := range edits {
		path := filepath.Join(root, e.File)
		source := ReadFile(t, path)
		if n := strings.Count(source, e.Old); n != 1 {
			t.Fatalf("%s has %d matches of %q, not one: bring the test's edit up to date", e.File, n, e.Old)
		}
		replaced[path] = filepath.Join(dir, strconv.Itoa(i)+".go")
		Check(t, os.WriteFile(replaced[path], []byte(strings.Replace(source, e.Old, e.New, 1)), 0o600))
	}
	overlay, program := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "megablock")
	Check(t, os.WriteFile(overlay, must.Get(json.Marshal(map[string]any{"Replace": replaced})), 0o600))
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
