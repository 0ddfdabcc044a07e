package rig

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"tidewater.example/megablock/cmd/trial/internal/machine"
	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/supervise"
)

const (
	// dyingTime bounds the wait for a killed process, which must give back its memory.
	dyingTime = 30 * time.Second
	nodeLog   = "node"
)

// A process is one that the rig has seen alive.
type process struct {
	pid              int // 0 if there is none
	cpu              time.Duration
	resident, shared int64 // see [machine.Process]
	paused           bool
}

// start runs a command with more variables, on the given cores or on any. The
// channel yields its end.
func (p *process) start(logFile string, cores []int, env []string, command ...string) (<-chan error, error) {
	if err := os.MkdirAll(filepath.Dir(logFile), 0o755); err != nil {
		return nil, err
	}
	log, err := os.OpenFile(logFile, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), env...), log, log
	ended, err := machine.Start(cmd, cores)
	if err != nil {
		return nil, fmt.Errorf("start %s: %w", command[0], err)
	}
	*p = process{pid: cmd.Process.Pid}
	return ended, nil
}

// A usage is the CPU time that some processes have taken lately, and the bytes that they hold.
type usage struct {
	cpu      time.Duration
	resident int64
}

// account adds to a usage, and reports whether the process is alive.
func (p *process) account(u *usage) bool {
	now, alive := machine.Inspect(p.pid)
	if alive {
		u.cpu, u.resident = u.cpu+now.CPU-p.cpu, u.resident+now.Resident
		p.cpu, p.resident, p.shared = now.CPU, now.Resident, now.Shared
	}
	return alive
}

func (p *process) signal(s syscall.Signal) {
	if p.pid != 0 {
		_ = syscall.Kill(p.pid, s) // a death is noticed by the next survey
	}
}

// pause stops or continues the process, and reports whether it stopped one.
func (p *process) pause(on bool) bool {
	if p.pid == 0 || p.paused == on {
		return false
	}
	if p.paused = on; on {
		p.signal(syscall.SIGSTOP)
	} else {
		p.signal(syscall.SIGCONT)
	}
	return on
}

// kill ends the processes together, waits for that, and returns how many there were.
func kill(processes ...*process) (killed uint64) {
	for _, p := range processes {
		p.signal(syscall.SIGKILL)
	}
	began := time.Now()
	for _, p := range processes {
		if p.pid == 0 {
			continue
		}
		for _, alive := machine.Inspect(p.pid); alive && time.Since(began) < dyingTime; _, alive = machine.Inspect(p.pid) {
			time.Sleep(time.Millisecond)
		}
		*p = process{}
		killed++
	}
	return killed
}

// A family is a node and the applications that it supervises. It is not safe
// for concurrent use.
type family struct {
	home         config.Home
	command, env []string
	cores        []int
	appNames     []string

	node  process
	ended <-chan error // the node's
	apps  [workload.AppCount]process

	// Since the last sample:
	nodeUsed, appsUsed usage
	deaths             []string // that the rig did not cause
}

func (f *family) running() bool { return f.node.pid != 0 }

func (f *family) start() (err error) {
	f.ended, err = f.node.start(f.home.LogFile(nodeLog), f.cores, f.env, f.command...)
	return err
}

// move keeps the processes to some of the family's first cores. Those that start later inherit them.
func (f *family) move(cores []int) (err error) {
	if len(cores) == len(f.cores) {
		return nil
	}
	f.cores = cores
	for _, p := range f.all() {
		if p.pid != 0 {
			err = errors.Join(err, machine.Move(p.pid, cores))
		}
	}
	return err
}

func (f *family) all() []*process {
	all := []*process{&f.node}
	for i := range f.apps {
		all = append(all, &f.apps[i])
	}
	return all
}

// occupied returns the resident bytes as of the last survey, with the program that the processes share counted once.
func (f *family) occupied() int64 {
	var sum, most int64
	for _, p := range f.all() {
		sum, most = sum+p.resident-p.shared, max(most, p.shared)
	}
	return sum + most
}

// survey reads the processes' accounts, and notes which have come and gone.
func (f *family) survey() {
	f.nodeUsed.resident, f.appsUsed.resident = 0, 0
	if !f.running() {
		return
	}
	if !f.node.account(&f.nodeUsed) {
		f.deaths = append(f.deaths, fmt.Sprintf("the node ended (%v): %s", <-f.ended, lastWords(f.home.LogFile(nodeLog))))
		f.node = process{}
		kill(f.all()...)
		return
	}
	for app := range workload.AllApps.All() {
		p, name := &f.apps[app], f.appNames[app]
		if p.pid != 0 && !p.account(&f.appsUsed) {
			*p = process{}
			if _, alive := machine.Inspect(f.node.pid); alive { // or else it only followed its node
				f.deaths = append(f.deaths, fmt.Sprintf("%s ended: %s", name, lastWords(f.home.LogFile(name))))
			}
		}
		f.find(app)
	}
}

// find looks for an application's process, if none is known.
func (f *family) find(app workload.App) {
	if f.apps[app].pid != 0 {
		return
	}
	// A pid file may be stale, and its number somebody else's by now.
	if pid, err := supervise.ReadPID(f.home.ApplicationPIDFile(f.appNames[app])); err == nil {
		if found, alive := machine.Inspect(pid); alive && f.running() && found.Parent == f.node.pid {
			f.apps[app].pid = pid
		}
	}
}

// lastWords returns the part of a log that best explains a death: the head of
// a Go crash report, or else the end.
func lastWords(path string) string {
	const tailBytes, quoteBytes = 1 << 20, 1200
	file, err := os.Open(path)
	if err != nil {
		return "no log"
	}
	defer file.Close()
	_, _ = file.Seek(-tailBytes, io.SeekEnd) // fails, and stays at the start, in a short log
	tail, _ := io.ReadAll(file)
	from := max(0, len(tail)-quoteBytes)
	if crash := max(bytes.LastIndex(tail, []byte("panic: ")), bytes.LastIndex(tail, []byte("fatal error: "))); crash >= 0 {
		from = crash
	}
	return string(bytes.TrimSpace(tail[from:min(len(tail), from+quoteBytes)]))
}
