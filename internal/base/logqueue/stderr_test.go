package logqueue

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
)

func TestACrashWhoseOwnReportFillsTheLogsPipeEnds(t *testing.T) {
	const variable = "CRASH_AT_LENGTH"
	if os.Getenv(variable) != "" {
		must.Get(New(os.Stderr).Write([]byte("a line\n")))
		panic(strings.Repeat("x", 2*maxBytes))
	}
	bug := knownbug.Expect(t, "a process does not end if the report of its crash fills a pipe that nobody reads")
	cmd := exec.Command(os.Args[0], "-test.run", t.Name())
	cmd.Env = append(os.Environ(), variable+"=yes")
	log := must.Get(cmd.StderrPipe())
	must.Do(cmd.Start())
	must.Get(log.Read(make([]byte, 1)))
	kill := time.AfterFunc(time.Second, func() { _ = cmd.Process.Kill() })
	if err := cmd.Wait(); !kill.Stop() {
		bug.Errorf("it ended with: %v", err)
	}
}
