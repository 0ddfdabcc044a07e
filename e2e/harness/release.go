package harness

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
)

// formerCommit is the last release that knew no charters.
const formerCommit = "be37683f148c9201b81a96a40f556997e422186d"

// FormerRelease returns the path of that release's program. The first call builds it from this
// repository's history, unless an earlier run has.
var FormerRelease = sync.OnceValues(func() (string, error) {
	defer lockOneOf(formerCommit).Close()
	source := filepath.Join(ownDir, "former")
	program := filepath.Join(sharedDir, formerCommit, "megablock")
	if _, err := os.Stat(program); err == nil {
		return program, nil
	}
	const script = `mkdir -p "$1" "${2%/*}" && git archive -o "$1/source.tar" "$0" && cd "$1" && tar xf source.tar &&
		go build -o megablock ./cmd/megablock && mv megablock "$2"`
	cmd := exec.Command("sh", "-c", script, formerCommit, source, program)
	cmd.Dir, cmd.Env = root, environment
	if output, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build commit %.7s, which a shallow clone lacks: %w\n%s", formerCommit, err, output)
	}
	return program, nil
})
