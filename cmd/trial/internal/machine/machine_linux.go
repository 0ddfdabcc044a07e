package machine

import (
	"errors"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Cores returns the cores on which this process may run.
func Cores() ([]int, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, err
	}
	var cores []int
	for core := range 8 * int(unsafe.Sizeof(set)) {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

func confineThread(thread int, cores []int) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	return unix.SchedSetaffinity(thread, &set)
}

// Confine keeps this process to the given cores.
func Confine(cores []int) error {
	runtime.GOMAXPROCS(len(cores))
	return Move(os.Getpid(), cores)
}

// Move keeps every thread of a process to the given cores. It is no error if the process has ended.
func Move(pid int, cores []int) error {
	// The second pass catches a thread that an unconfined one started meanwhile.
	for range 2 {
		threads, err := os.ReadDir("/proc/" + strconv.Itoa(pid) + "/task")
		if err != nil && !errors.Is(err, os.ErrNotExist) && !errors.Is(err, unix.ESRCH) {
			return err
		}
		for _, entry := range threads {
			thread, _ := strconv.Atoi(entry.Name())
			if err := confineThread(thread, cores); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
	}
	return nil
}

// Start starts a command, and with it all that it starts, on the given cores or
// on any. The kernel kills it if this process dies. The channel yields its end.
func Start(cmd *exec.Cmd, cores []int) (<-chan error, error) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	started, ended := make(chan error), make(chan error, 1)
	go func() {
		// A child inherits the cores of the thread that forks it, and is killed
		// when that thread ends. Never unlocked, this one ends with the goroutine.
		runtime.LockOSThread()
		var err error
		if len(cores) > 0 {
			err = confineThread(0, cores)
		}
		if err == nil {
			err = cmd.Start()
		}
		if started <- err; err == nil {
			ended <- cmd.Wait()
		}
	}()
	return ended, <-started
}

func threadCPU() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // fails only for an unknown clock
	return time.Duration(t.Nano())
}

// shutDown makes an ext4 file system stop writing at once, journal included.
func shutDown(dir *os.File) error {
	const ext4Shutdown, noLogFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH
	return unix.IoctlSetPointerInt(int(dir.Fd()), ext4Shutdown, noLogFlush)
}

// freeze makes every write to a file system wait, or lets them go on.
func freeze(dir *os.File, frozen bool) error {
	const fiFreeze, fiThaw = 0xc0045877, 0xc0045878
	if frozen {
		return unix.IoctlSetInt(int(dir.Fd()), fiFreeze, 0)
	}
	return unix.IoctlSetInt(int(dir.Fd()), fiThaw, 0)
}

// cachedBytes needs Linux 6.5.
func cachedBytes(file *os.File) (int64, error) {
	var stat unix.Cachestat_t
	err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &stat, 0)
	return int64(stat.Cache) * int64(os.Getpagesize()), os.NewSyscallError("cachestat", err)
}

func dropCache(file *os.File) error { return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) }

// connections returns the counts of each TCP socket that a process has open.
func connections(pid int) (map[uint64]Traffic, error) {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(process)
	dir := "/proc/" + strconv.Itoa(pid) + "/fd/"
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	counts := map[uint64]Traffic{}
	for _, entry := range entries {
		if target, _ := os.Readlink(dir + entry.Name()); !strings.HasPrefix(target, "socket:") {
			continue
		}
		theirs, _ := strconv.Atoi(entry.Name())
		socket, err := unix.PidfdGetfd(process, theirs, 0)
		if errors.Is(err, unix.EBADF) {
			continue // it has just been closed
		} else if err != nil {
			return nil, err
		}
		cookie, _ := unix.GetsockoptUint64(socket, unix.SOL_SOCKET, unix.SO_COOKIE) // any socket has one
		if info, err := unix.GetsockoptTCPInfo(socket, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			counts[cookie] = Traffic{info.Bytes_sent, info.Bytes_received, uint64(info.Segs_out)}
		}
		_ = unix.Close(socket)
	}
	return counts, nil
}
