package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestASymbolicLinkHidesNoRecordInTheData(t *testing.T) {
	home, disk, other := t.TempDir(), t.TempDir(), t.TempDir()
	data := filepath.Join(home, "data")
	if err := errors.Join(os.Symlink(disk, data), os.Symlink(disk, home+"/alias"), os.Symlink(other, disk+"/out")); err != nil {
		t.Fatal(err)
	}
	for record, want := range map[string]bool{
		disk + "/signer": true, data + "/signer": true, home + "/alias/signer": true,
		data + "/out/signer": true, // emptying the data would remove the link
		home + "/signer":     false, other + "/signer": false,
	} {
		if within(data, record) != want {
			t.Errorf("%s: want %v", record, want)
		}
	}
}
