package harness

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
)

// These return the path of an earlier release's program. The first call builds it from this
// repository's history, unless an earlier run has. Its megablock-evm, if it has one, lies beside it.
var (
	// FormerRelease is the last that knew no charters.
	FormerRelease = sync.OnceValues(func() (string, error) { return buildRelease("be37683f148c9201b81a96a40f556997e422186d") })
	// CharteredRelease is the first that did.
	CharteredRelease = sync.OnceValues(func() (string, error) { return buildRelease("5083a1bdfafb1d40ac1d313d2ca65739e4187ccb") })
	// Format3Release is the last before charter format 4.
	Format3Release = sync.OnceValues(func() (string, error) { return buildRelease("ee4f8228038b8211f6a172c2b1418d31e3ea70d1") })
	// Format4Release is the last before charter format 5, and the first from which a network rolls without a halt.
	Format4Release = sync.OnceValues(func() (string, error) { return buildRelease("4d36357a78c13328994a204983dcf9d8c59ff0cb") })
)

func buildRelease(commit string) (string, error) {
	defer lockOneOf(commit).Close()
	source := filepath.Join(ownDir, commit)
	program := filepath.Join(sharedDir, commit, "megablock")
	if _, err := os.Stat(program); err == nil {
		return program, nil
	}
	const script = `mkdir -p "$1" "${2%/*}" && git archive -o "$1/source.tar" "$0" && cd "$1" && tar xf source.tar &&
		{ [ ! -d evm ] || { CGO_ENABLED=0 go -C evm build -o .. ./cmd/megablock-evm && mv megablock-evm "$2-evm"; }; } &&
		go build -o megablock ./cmd/megablock && mv megablock "$2"`
	cmd := exec.Command("sh", "-c", script, commit, source, program)
	cmd.Dir, cmd.Env = root, environment
	if output, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build commit %.7s, which a shallow clone lacks: %w\n%s", commit, err, output)
	}
	return program, nil
}
