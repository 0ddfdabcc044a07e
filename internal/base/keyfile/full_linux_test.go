package keyfile

import (
	"crypto/ed25519"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"tidewater.example/megablock/internal/base/must"
)

// An empty file would keep the next attempt from saving the key, and pass for a key that is lost.
// The limit that makes the write fail holds for a whole process, so the test starts one.
func TestAFailedSaveLeavesNoFile(t *testing.T) {
	const variable = "KEYFILE_TEST_PATH"
	if path := os.Getenv(variable); path != "" {
		must.Do(syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{}))
		if Save(path, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))) == nil {
			os.Exit(1)
		}
		syscall.Exit(0)
	}
	dir := t.TempDir()
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), variable+"="+filepath.Join(dir, "node.key"))
	if out, err := child.CombinedOutput(); err != nil {
		t.Fatalf("the save has not failed as it should: %v: %s", err, out)
	}
	if left := must.Get(os.ReadDir(dir)); len(left) > 0 {
		t.Errorf("a failed save has left %v", left)
	}
}
