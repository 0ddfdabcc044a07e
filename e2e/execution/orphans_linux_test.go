package execution

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/internal/node/config"
)

// The wrapper fails five times, and leaves a child behind each time.
func TestAsProcessOneTheNodeReapsOrphans(t *testing.T) {
	v := NewNetworkOf(t, BuiltIn("ledger"), 1).Nodes[0]
	const wrapper = `echo >> starts; if [ $(wc -l < starts) -le 5 ]; then sleep 600 & exit 3; fi; exec "$0" app ledger`
	v.Configure(func(c *config.Config) {
		c.Applications = map[string]config.Application{"ledger": {Command: []string{"sh", "-c", wrapper, Megablock()}}}
	})
	var log strings.Builder
	node := exec.Command(Megablock(), "start", "--home", string(v.Home))
	node.Stderr, node.SysProcAttr = &log, &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID}
	if err := node.Start(); err != nil {
		t.Skip("this machine gives no process namespace:", err)
	}
	defer func() { _ = node.Process.Kill() }()
	AwaitReady(v)
	Await(t, "the orphans to be reaped", func() bool {
		files, _ := filepath.Glob("/proc/[0-9]*/stat")
		for _, file := range files {
			if stat, _ := os.ReadFile(file); strings.Contains(string(stat), fmt.Sprintf(") Z %d ", node.Process.Pid)) {
				return false
			}
		}
		return true
	})
	Check(t, node.Process.Signal(syscall.SIGTERM))
	Check(t, node.Wait())
	if got := strings.Count(log.String(), "ledger ended: exit status 3"); got != 5 {
		t.Errorf("the supervisor saw %d of the wrapper's 5 ends:\n%s", got, &log)
	}
}
