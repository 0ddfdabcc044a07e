package engine

import (
	"os"
	"testing"
)

func TestAServiceFindsTheMemoThatAShellHasLeftOnce(t *testing.T) {
	signerDir := t.TempDir()
	elsewhere := func() Memo {
		dir, err := os.MkdirTemp("/dev/shm", "runtime") //nolint:usetesting // It must be in memory.
		if err != nil {
			t.Skip(err)
		}
		t.Cleanup(func() { check(t, os.RemoveAll(dir)) })
		t.Setenv("RUNTIME_DIRECTORY", dir)
		return MemoFor(signerDir)
	}
	check(t, NoteUnused(elsewhere()))
	if elsewhere().Read() == nil {
		t.Error("the launch counts as a reboot")
	}
	if elsewhere().Read() != nil {
		t.Error("a later start is told too that the key has never signed")
	}
	service := os.Getenv("RUNTIME_DIRECTORY")
	check(t, MemoFor(signerDir).Write([]byte("older")))
	t.Setenv("RUNTIME_DIRECTORY", "")
	check(t, MemoFor(signerDir).Write([]byte("newer")))
	if t.Setenv("RUNTIME_DIRECTORY", service); string(MemoFor(signerDir).Read()) != "newer" {
		t.Error("the service knows nothing of what was signed in a start by hand")
	}
}
