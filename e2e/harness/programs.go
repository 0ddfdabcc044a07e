package harness

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"tidewater.example/megablock/internal/base/must"
)

// These are set before the first test, which may change the directory or the environment.
var (
	root        string // of the module
	environment []string
	sharedDir   string // has the locks and the last builds of all packages of this checkout
	ownDir      string // has this process's links to those builds
)

func preparePrograms() (cleanUp func()) {
	root, environment = must.Get(filepath.Abs("../..")), os.Environ()
	sharedDir = filepath.Join(os.TempDir(), fmt.Sprintf("megablock-e2e-%d-%.6x", os.Getuid(), sha256.Sum256([]byte(root))))
	must.Do(os.MkdirAll(sharedDir, 0o700))
	ownDir = must.Get(os.MkdirTemp(sharedDir, "run-"))
	return func() { _ = os.RemoveAll(ownDir) }
}

// prebuilt is the path of the program under test if .ci/run has built it. Each test then has
// a process of its own, and all of those would otherwise queue for one build.
var prebuilt = os.Getenv("MEGABLOCK_TEST_PROGRAM")

// Megablock returns the path of the program under test. The first call builds it.
var Megablock = sync.OnceValue(func() string {
	if prebuilt != "" {
		own := filepath.Join(ownDir, "megablock")
		must.Do(os.Link(prebuilt, own))
		return own
	}
	must.Do(dependOnSources())
	if HasRaceDetector() {
		return must.Get(build("./cmd/megablock", "-race"))
	}
	return must.Get(build("./cmd/megablock"))
})

// build has all packages build into one file in turn, which the go command leaves alone if it is
// up to date. It returns a hard link, so that a later build changes no test that is under way.
func build(pkg string, flags ...string) (string, error) {
	name := path.Base(pkg) + strings.Join(flags, "")
	defer lockOneOf(name).Close()
	shared, own := filepath.Join(sharedDir, name), filepath.Join(ownDir, path.Base(pkg))
	cmd := exec.Command("go", "build", "-o", shared)
	cmd.Args = append(append(cmd.Args, flags...), pkg)
	cmd.Dir, cmd.Env = root, environment
	if output, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w\n%s", err, output)
	}
	return own, os.Link(shared, own)
}

// BuildEnvironment is the one that the tests were started in, which has the go command's caches.
func BuildEnvironment() []string { return environment }

// dependOnSources looks at what the program is built from, embedded files too. The go command
// caches a test's result until a file that the test has looked at changes.
func dependOnSources() error {
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		switch strings.TrimPrefix(path, root) {
		case "/.git", "/audit", "/bin", "/docs", "/e2e", "/journal", "/node_modules":
			if entry.IsDir() {
				return fs.SkipDir
			}
		}
		if !entry.IsDir() {
			_, _ = os.Stat(path)
		}
		return nil
	})
}

// Need skips the test unless some programs are installed. .ci/run installs them.
func Need(t *testing.T, programs ...string) {
	t.Helper()
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
}
