package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestTheAssemblyIsWhatTheGeneratorsWrite(t *testing.T) {
	for name, want := range files() {
		if got, err := os.ReadFile(filepath.Join("..", "..", name)); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%s is stale: run 'go generate' in package vector (%v)", name, err)
		}
	}
}
