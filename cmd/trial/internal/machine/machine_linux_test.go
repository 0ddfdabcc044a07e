package machine

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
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
