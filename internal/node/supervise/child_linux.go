package supervise

import (
	"errors"
	"os"
	"os/exec"
	"os/signal"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// children are the processes whose ends an [exec.Cmd] awaits, and which the reaper must leave alone.
var children = struct {
	sync.Mutex
	awaited map[int]bool
	ended   chan os.Signal
}{awaited: map[int]bool{}, ended: make(chan os.Signal, 1)}

// ReapOrphans does the duty of process 1 from now on, if this is that process, as in a container. It inherits
// every orphan, which would stay a zombie. The program must start all its children through this package.
func ReapOrphans() {
	if os.Getpid() != 1 {
		return
	}
	signal.Notify(children.ended, syscall.SIGCHLD)
	go func() {
		for range children.ended {
			reap()
		}
	}()
}

// start starts a command, and returns a channel that yields its end.
func start(cmd *exec.Cmd) (<-chan error, error) {
	children.Lock()
	defer children.Unlock()
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	held, lifeline, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer held.Close()
	cmd.ExtraFiles = append(make([]*os.File, heldDescriptor-3), held)
	if err := cmd.Start(); err != nil {
		return nil, errors.Join(err, lifeline.Close())
	}
	killGroupOnClose(held, cmd.Process.Pid)
	pid, exited := cmd.Process.Pid, make(chan error, 1)
	children.awaited[pid] = true
	go func() {
		exited <- cmd.Wait()
		lifeline.Close()
		children.Lock()
		defer children.Unlock()
		delete(children.awaited, pid)
		select {
		case children.ended <- syscall.SIGCHLD: // an orphan may have been next in line
		default:
		}
	}()
	return exited, nil
}

// heldDescriptor is where a child finds its end of the lifeline: above those that shell scripts use.
const heldDescriptor = 10

// killGroupOnClose has the kernel kill a process group once the writing end of a pipe closes, as it does when this process
// dies. The parent-death signal reaches only the child, and not what a wrapper has started. That must only keep the reading end open.
func killGroupOnClose(reading *os.File, group int) {
	for _, setting := range [][2]int{{unix.F_SETOWN, -group}, {unix.F_SETSIG, int(unix.SIGKILL)}, {unix.F_SETFL, unix.O_ASYNC}} {
		if _, err := unix.FcntlInt(reading.Fd(), setting[0], setting[1]); err != nil {
			return // A sandbox may lack this.
		}
	}
}

// reap reaps the children that have ended, up to the first that is awaited.
func reap() {
	children.Lock()
	defer children.Unlock()
	for {
		var info unix.Siginfo
		if unix.Waitid(unix.P_ALL, 0, &info, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil) != nil {
			return
		}
		// Package unix does not name si_pid. It begins a union that is aligned as a pointer.
		pid := int((*struct {
			_   [3]int32
			_   [0]uintptr
			pid int32
		})(unsafe.Pointer(&info)).pid)
		if pid == 0 || children.awaited[pid] {
			return
		}
		if _, err := unix.Wait4(pid, nil, unix.WNOHANG, nil); err != nil {
			return
		}
	}
}
