package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"tidewater.example/megablock/internal/base/must"
)

func usePassphrase(t *testing.T, text string) {
	path := filepath.Join(t.TempDir(), "passphrase")
	must.Do(os.WriteFile(path, []byte(text), 0o600))
	t.Setenv(passphraseVariable, path)
}

func TestEncryptingAKeyLeavesNoPlainFileOfIt(t *testing.T) {
	d := newDeskOf(t, 1)
	usePassphrase(t, "correct horse")
	d.want(0, "@plain", "keys new plain")
	d.want(0, "@curve", "keys new curve --kind p256")
	for name, path := range map[string]string{"plain": d.home.AccountKeyFile("plain"), "curve": signerFile(d.home, "curve")} {
		elsewhere := filepath.Join(t.TempDir(), "key")
		must.Do(os.Rename(path, elsewhere))
		must.Do(os.Symlink(elsewhere, path))
		d.want(1, elsewhere, "keys encrypt "+name)
		must.Do(os.Remove(path))
		must.Do(os.Link(elsewhere, path))
		d.want(1, "hard link", "keys encrypt "+name)
	}

	t.Log("a crash has left the plain file beside the encrypted one")
	plain := d.home.AccountKeyFile("alice")
	text := must.Get(os.ReadFile(plain))
	d.want(0, "@alice", "keys encrypt alice")
	must.Do(os.WriteFile(plain, text, 0o600))
	d.want(0, "@alice", "keys encrypt alice")
	if _, err := os.Stat(plain); err == nil {
		t.Error("the plain key is still there")
	}
}

func TestAPassphraseOpensItsKeyHoweverItsAccentsAreTyped(t *testing.T) {
	const composed, combining = "caf\u00e9", "cafe\u0301"
	for made, typed := range map[string]string{composed: combining, combining: composed} {
		d := newDeskOf(t, 1)
		usePassphrase(t, made)
		d.want(0, "@alice", "keys encrypt alice")
		usePassphrase(t, typed)
		d.want(0, "applied", pay+"notes write a b")
	}
}

func TestAPassphraseFromAPipeServesEveryKey(t *testing.T) {
	r, w, err := os.Pipe()
	succeed(t, err)
	defer r.Close()
	must.Get(w.WriteString("correct horse\n"))
	must.Do(w.Close())
	path := filepath.Join(t.TempDir(), "pipe")
	must.Do(os.Symlink(fmt.Sprint("/dev/fd/", r.Fd()), path))
	t.Setenv(passphraseVariable, path)
	for range 2 {
		if got, err := readPassphrase(); string(got) != "correct horse" {
			t.Errorf("got %q, %v", got, err)
		}
	}
}

func TestAnInterruptAtThePromptFailsAndRestoresTheEcho(t *testing.T) {
	keyboard := must.Get(os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0))
	defer keyboard.Close()
	must.Do(unix.IoctlSetPointerInt(int(keyboard.Fd()), unix.TIOCSPTLCK, 0))
	terminal := must.Get(os.OpenFile(fmt.Sprint("/dev/pts/", must.Get(unix.IoctlGetInt(int(keyboard.Fd()), unix.TIOCGPTN))), os.O_RDWR|unix.O_NOCTTY, 0))
	defer terminal.Close()
	echoes := func() bool {
		return must.Get(unix.IoctlGetTermios(int(keyboard.Fd()), unix.TCGETS)).Lflag&unix.ECHO != 0
	}
	ctx, interrupt := context.WithCancel(t.Context())
	go func() {
		defer interrupt()
		for echoes() {
			runtime.Gosched()
		}
	}()
	if _, err := askQuietly(ctx, terminal, "passphrase: "); err == nil || !strings.Contains(err.Error(), "no passphrase") || !echoes() {
		t.Errorf("it returns %v, and the terminal echoes: %v", err, echoes())
	}
}
