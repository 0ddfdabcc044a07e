package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/node/supervise"
)

const (
	// lockWait is how long a start waits for a node that was just killed. That one
	// keeps its locks until the kernel has taken back all its memory.
	lockWait = 5 * time.Second
	lockPoll = 20 * time.Millisecond
)

// lock keeps a second node, which would vote with the same key, out of the home.
// It locks the data and the signer's record too, since another home may name them.
// It writes the pid file.
func (s *settings) lock(ctx context.Context) (unlock func() error, err error) {
	ctx, cancel := context.WithTimeout(ctx, lockWait)
	defer cancel()
	paths := []string{string(s.home), string(s.data)}
	if s.isValidator() {
		paths = append(paths, s.signerDir)
	}
	var held []*os.File
	release := func() (err error) {
		for _, dir := range held {
			err = errors.Join(err, dir.Close())
		}
		return err
	}
	for _, path := range paths {
		dir, err := lockDir(ctx, path)
		if errors.Is(err, syscall.EWOULDBLOCK) {
			err = fmt.Errorf("another node is using %s: stop it first (see %s)", path, s.home.NodePIDFile())
		}
		if err != nil {
			return nil, errors.Join(err, release())
		}
		held = append(held, dir)
	}
	if err := errors.Join(os.MkdirAll(s.home.RunDir(), 0o700), supervise.WritePID(s.home.NodePIDFile(), os.Getpid())); err != nil {
		return nil, errors.Join(err, release())
	}
	return func() error {
		os.Remove(s.home.NodePIDFile())
		return release()
	}, nil
}

// lockDir locks a directory, which it creates if need be, until the file is closed.
// It tries until ctx ends.
func lockDir(ctx context.Context, path string) (*os.File, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	for {
		err := syscall.Flock(int(dir.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if err == nil {
			return dir, nil
		}
		if !errors.Is(err, syscall.EWOULDBLOCK) || !wait.Sleep(ctx, lockPoll) {
			return nil, errors.Join(err, dir.Close())
		}
	}
}
