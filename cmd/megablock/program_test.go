package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAReplacedProgramIsNoticed(t *testing.T) {
	p := &programFile{name: filepath.Join(t.TempDir(), "app")}
	want := func(replaced bool, err error) {
		t.Helper()
		if err != nil || p.replaced() != replaced {
			t.Fatalf("replaced: %t, %v", p.replaced(), err)
		}
	}
	err := os.WriteFile(p.name, nil, 0o700)
	p.note()
	want(false, err)
	want(false, os.WriteFile(p.name+".next", nil, 0o700))
	want(true, os.Rename(p.name+".next", p.name))
	p.note()
	want(false, nil)
	want(true, os.Remove(p.name))
}
