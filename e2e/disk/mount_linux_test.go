package disk

import (
	"os"
	"os/exec"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/internal/base/must"
)

// mountAgain unmounts an image and mounts it anew. A mount namespace that was made meanwhile has a copy of the mount, through
// which mount would join the file system that is shut down. Removing the mount point has Linux drop such copies.
func mountAgain(t *testing.T, image, dir string) {
	Await(t, "the disk to be free", func() bool { return exec.Command("umount", dir).Run() == nil })
	Check(t, os.RemoveAll(dir))
	Check(t, os.Mkdir(dir, 0o700))
	Await(t, "its loop device to go", func() bool { return len(must.Get(exec.Command("losetup", "-j", image).Output())) == 0 })
	Check(t, exec.Command("mount", "-o", "loop", image, dir).Run())
}
