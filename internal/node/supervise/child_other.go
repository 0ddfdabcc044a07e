//go:build !linux

package supervise

import (
	"os/exec"
	"syscall"
)

// ReapOrphans has nothing to do outside a container of Linux.
func ReapOrphans() {}

// Without a parent-death signal, a child outlives a parent that gets SIGKILL.
func start(cmd *exec.Cmd) (<-chan error, error) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	exited := make(chan error, 1)
	go func() { exited <- cmd.Wait() }()
	return exited, nil
}
