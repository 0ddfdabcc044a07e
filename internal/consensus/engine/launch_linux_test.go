package engine

import (
	"os"
	"testing"

	"tidewater.example/megablock/internal/base/must"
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
	for _, byHand := range []uint64{0, 4, 6} {
		for _, memo := range []struct {
			dir    string
			height uint64
		}{{service, 5}, {"", byHand}} {
			t.Setenv("RUNTIME_DIRECTORY", memo.dir)
			must.Get(reminder{Last: fixedPosition{Height: memo.height}}.write(MemoFor(signerDir)))
		}
		t.Setenv("RUNTIME_DIRECTORY", service)
		if kept := must.Get(parseReminder(MemoFor(signerDir).Read())).reach().Height; uint64(kept) != max(5, byHand) {
			t.Errorf("of its own memo of height 5 and a shell's of %d, the service keeps that of %d", byHand, kept)
		}
	}
}
