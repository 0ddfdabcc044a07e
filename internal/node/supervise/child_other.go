//go:build !linux

package supervise

import "syscall"

// Without a parent-death signal, a child outlives a parent that gets SIGKILL.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true}
}
