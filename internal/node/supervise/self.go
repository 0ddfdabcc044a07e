package supervise

import (
	"os"
	"os/exec"
	"path/filepath"
)

// runningProgram names this process's program on Linux, even once its file has been replaced or deleted.
const runningProgram = "/proc/self/exe"

// ownPath is where that program lay when the process began.
var ownPath, _ = os.Executable()

// isOwnProgram reports whether the process's command names the path from which this one was started.
func (p Process) isOwnProgram() bool {
	path := p.Command[0]
	if path == filepath.Base(path) {
		path, _ = exec.LookPath(path)
	} else if !filepath.IsAbs(path) {
		path = filepath.Join(p.Dir, path)
	}
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		path = resolved
	}
	return path == ownPath
}

// keepRelease has a command for this process's own program run the same release, although another has been installed
// meanwhile. That one may have other results. The usual path is kept where it serves, since it gives the child its name.
func keepRelease(cmd *exec.Cmd) {
	running, err := os.Stat(runningProgram)
	if installed, _ := os.Stat(cmd.Path); err == nil && !os.SameFile(running, installed) {
		cmd.Path = runningProgram
	}
}
