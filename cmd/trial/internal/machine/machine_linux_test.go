package machine

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tidewater.example/megablock/internal/base/must"
)

func TestPowerLossKeepsOnlyWhatWasSynced(t *testing.T) {
	dir := t.TempDir()
	disk, err := NewDisk(filepath.Join(dir, "image"), filepath.Join(dir, "data"))
	if err != nil {
		t.Skipf("this machine cannot stage a power loss: %v", err)
	}
	defer disk.Close()
	path := filepath.Join(dir, "data", "log")
	file, err := os.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	write := func(text string) error {
		_, err := file.WriteString(text)
		return err
	}
	if err := errors.Join(write("synced"), file.Sync(), write(" and not"), disk.LosePower(), file.Close(), disk.Restore()); err != nil {
		t.Fatal(err)
	}
	if got, err := os.ReadFile(path); string(got) != "synced" {
		t.Errorf("the file holds %q, %v", got, err)
	}
}

// A new mount namespace, such as a container's, has a copy of every mount. This test copies only its own, so as to disturb no other.
func TestADiskComesBackAlthoughItsMountWasCopied(t *testing.T) {
	for name, ends := range map[string]bool{"into a namespace that stays": false, "into one that is ending": true} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			data := filepath.Join(dir, "data")
			disk, err := NewDisk(filepath.Join(dir, "image"), data)
			if err != nil {
				t.Skipf("this machine cannot stage a power loss: %v", err)
			}
			defer disk.Close()
			if ends {
				dir = data // The copy then hangs on no directory.
			}
			fd, err := unix.OpenTree(unix.AT_FDCWD, dir, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_RECURSIVE)
			if err != nil {
				t.Skipf("this machine cannot copy a mount: %v", err)
			}
			copied := os.NewFile(uintptr(fd), dir)
			defer copied.Close()
			check(t, disk.LosePower())
			if ends {
				time.AfterFunc(500*time.Millisecond, func() { _ = copied.Close() })
			}
			check(t, disk.Restore())
			check(t, os.WriteFile(filepath.Join(data, "log"), nil, 0o600))
		})
	}
}

func TestAChildKeepsToItsCores(t *testing.T) {
	cores, err := Cores()
	if err != nil {
		t.Fatal(err)
	}
	var output strings.Builder
	cmd := exec.Command("cat", "/proc/self/status")
	cmd.Stdout = &output
	ended, err := Start(cmd, cores[:1])
	if err != nil {
		t.Fatal(err)
	}
	if err := <-ended; err != nil || !strings.Contains(output.String(), fmt.Sprintf("Cpus_allowed_list:\t%d\n", cores[0])) {
		t.Errorf("%v\n%s", err, &output)
	}
	if _, alive := Inspect(cmd.Process.Pid); alive {
		t.Error("the child outlived its end")
	}
	if self, alive := Inspect(os.Getpid()); !alive || self.Parent != os.Getppid() || self.Resident == 0 {
		t.Errorf("this process is %+v, alive: %v", self, alive)
	}
}

func TestASlowDiskHoldsWritesUntilItIsMended(t *testing.T) {
	dir := t.TempDir()
	disk, err := NewDisk(filepath.Join(dir, "image"), filepath.Join(dir, "data"))
	if err != nil {
		t.Skipf("this machine cannot stage a slow disk: %v", err)
	}
	defer disk.Close()
	check(t, disk.SetDelay(time.Hour))
	for disk.Stalls() == 0 {
		time.Sleep(respite)
	}
	written := make(chan error, 1)
	go func() { written <- os.WriteFile(filepath.Join(dir, "data", "log"), []byte("late"), 0o600) }()
	select {
	case err := <-written:
		t.Fatalf("a write ended during a stall: %v", err)
	case <-time.After(100 * time.Millisecond):
	}
	check(t, disk.SetDelay(0))
	check(t, <-written)
}

func TestAMeterCountsWhatPassedSinceItsLastReading(t *testing.T) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	near, far := must.Get(net.Dial("tcp", listener.Addr().String())), must.Get(listener.Accept())
	defer near.Close()
	defer far.Close()
	var meter Meter
	for _, size := range []uint64{1000, 300} {
		must.Get(near.Write(make([]byte, size)))
		must.Get(io.ReadFull(far, make([]byte, size)))
		var got Traffic
		check(t, meter.Read(os.Getpid(), &got))
		if got.Sent < size || got.Sent%size != 0 || got.Received != size || got.PacketsSent == 0 { // TCP may have sent it again
			t.Errorf("%d bytes were metered as %+v", size, got)
		}
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestCoreTimeIsReadAsTheKernelWritesIt(t *testing.T) {
	got := parseCoreTime("cpu  100 10 20 400 100 30 40 300 7 0\ncpu0 1 1 1 1 1 1 1 1 0 0\n")
	if want := (Times{Total: 10 * time.Second, Idle: 5 * time.Second, Kernel: 900 * time.Millisecond, Disk: time.Second, Stolen: 3 * time.Second}); got != want {
		t.Errorf("read %+v, want %+v", got, want)
	}
	if CoreTime().Total == 0 {
		t.Error("this machine's cores have had no time")
	}
}
