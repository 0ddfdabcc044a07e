package keyfile

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestKeyFilesArePrivate(t *testing.T) {
	path := filepath.Join(t.TempDir(), "keys", "node.key")
	_, key, _ := ed25519.GenerateKey(nil)
	if err := Save(path, key); err != nil {
		t.Fatal(err)
	}
	if got, err := Load(path); err != nil || !got.Equal(key) {
		t.Fatalf("Load() gave another key, or the error %v", err)
	}
	if Save(path, key) == nil {
		t.Error("Save replaced a key")
	}
	if err := os.Chmod(path, 0o640); err != nil {
		t.Fatal(err)
	}
	if _, err := Load(path); err == nil || !strings.Contains(err.Error(), "chmod 600") {
		t.Errorf("Load() of a shared file = %v, want the remedy", err)
	}
}
