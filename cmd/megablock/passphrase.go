package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"sync"
	"syscall"

	"golang.org/x/term"

	"tidewater.example/megablock/internal/base/usertext"
)

// passphraseVariable names a file, since other programs of the user can read a command's environment.
const passphraseVariable = "MEGABLOCK_PASSPHRASE_FILE"

// passphrasePipes has a function for each pipe that a passphrase was read from, since a pipe gives its text only once.
var passphrasePipes sync.Map

func readPassphraseFile(path string) ([]byte, error) {
	read := sync.OnceValues(func() ([]byte, error) { return usertext.ReadFile(path) })
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		first, _ := passphrasePipes.LoadOrStore(path, read)
		read, _ = first.(func() ([]byte, error))
	}
	text, err := read()
	return bytes.TrimRight(text, "\r\n"), err
}

// readPassphrase asks once for each prompt, and wants the same answer to all.
func readPassphrase(prompts ...string) (passphrase []byte, err error) {
	if path := os.Getenv(passphraseVariable); path != "" {
		return readPassphraseFile(path)
	}
	terminal, err := os.OpenFile("/dev/tty", os.O_RDWR, 0)
	if err != nil {
		return nil, fmt.Errorf("there is no terminal to ask for a passphrase: name a file that holds it in %s", passphraseVariable)
	}
	defer terminal.Close()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	for i, prompt := range prompts {
		answer, err := askQuietly(ctx, terminal, prompt)
		if err != nil {
			return nil, err
		} else if i > 0 && !bytes.Equal(answer, passphrase) {
			return nil, errors.New("the passphrases differ")
		}
		passphrase = answer
	}
	return passphrase, nil
}

// askQuietly reads a line without its echo. It leaves the terminal as it was, also if ctx ends first.
func askQuietly(ctx context.Context, terminal *os.File, prompt string) ([]byte, error) {
	fd := int(terminal.Fd())
	before, err := term.GetState(fd)
	if err != nil {
		return nil, err
	}
	fmt.Fprint(terminal, prompt)
	defer fmt.Fprintln(terminal)
	type line struct {
		text []byte
		err  error
	}
	typed := make(chan line, 1)
	go func() {
		text, err := term.ReadPassword(fd)
		typed <- line{text, err}
	}()
	select {
	case answer := <-typed:
		return answer.text, answer.err
	case <-ctx.Done():
		return nil, errors.Join(errors.New("no passphrase was given"), term.Restore(fd, before))
	}
}
