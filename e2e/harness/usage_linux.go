package harness

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/supervise"
)

func (v *Node) StartWithFileLimit(limit int) {
	ctx, stop := context.WithCancel(context.Background())
	v.Process = &Process{PIDFile: filepath.Join(v.T.TempDir(), "pid"), cancel: stop, Done: make(chan struct{})}
	go func() {
		defer close(v.Process.Done)
		v.Process.Err = supervise.Process{
			Name: v.Name, Log: v.Home.Path("node.log"), PIDFile: v.Process.PIDFile, Grace: Patience, Env: []string{"GOMAXPROCS=2"},
			Command: []string{"sh", "-c", `ulimit -n "$2" && exec "$0" start --home "$1"`, Megablock(), string(v.Home), fmt.Sprint(limit)},
		}.Run(ctx)
	}()
	v.T.Cleanup(v.Process.Stop)
}

func (v *Node) ResidentBytesOf(application string) int {
	var size, pages int
	statm := must.Get(os.ReadFile(fmt.Sprintf("/proc/%d/statm", AwaitPID(v.T, v.Home.ApplicationPIDFile(application)))))
	must.Get(fmt.Sscan(string(statm), &size, &pages))
	return pages * os.Getpagesize()
}

// A Usage is what a node's process takes.
type Usage struct {
	ResidentMiB, Descriptors, DiskMiB, LogBytes int
	Busy                                        time.Duration
}

func (v *Node) Usage() (u Usage) {
	proc := fmt.Sprintf("/proc/%d/", AwaitPID(v.T, v.Process.PIDFile))
	stat := strings.Fields(string(must.Get(os.ReadFile(proc + "stat"))))
	number := func(field int) int { return must.Get(strconv.Atoi(stat[field-1])) }
	u.ResidentMiB, u.Busy = number(24)*os.Getpagesize()>>20, time.Duration(number(14)+number(15))*10*time.Millisecond
	u.Descriptors, u.DiskMiB = len(must.Get(os.ReadDir(proc+"fd"))), int(v.DataMiB())
	u.LogBytes = int(must.Get(os.Stat(v.Home.Path("node.log"))).Size())
	return u
}

// PeakMemory returns the most megabytes that a node's process has had resident.
func (v *Node) PeakMemory() int {
	status := must.Get(os.ReadFile(fmt.Sprintf("/proc/%d/status", AwaitPID(v.T, v.Process.PIDFile))))
	return must.Get(strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))) >> 10
}

// ResetPeakMemory lowers the peak to what is resident now, so that an earlier one hides no growth.
func (v *Node) ResetPeakMemory() {
	Check(v.T, os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", AwaitPID(v.T, v.Process.PIDFile)), []byte("5"), 0o200))
}
