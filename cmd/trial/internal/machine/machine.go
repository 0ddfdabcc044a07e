// Package machine is what a trial needs of the operating system: cores, the
// accounts of processes and of their connections, and a disk that can be slow or
// lose power. Most of it is Linux's, and elsewhere fails with [errors.ErrUnsupported].
package machine

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"syscall"
	"time"
	"unsafe"

	"tidewater.example/megablock/internal/base/wait"
)

// tick is the unit of the kernel's accounts, USER_HZ.
const tick = 10 * time.Millisecond

// A Process is a process's account of itself.
type Process struct {
	Parent   int
	CPU      time.Duration // user and system
	Resident int64         // bytes
	Shared   int64         // those of them that belong to files, such as its program
}

// Inspect returns a process's account, or false once all its threads have ended.
func Inspect(pid int) (Process, bool) {
	stat, err := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/stat")
	if err != nil {
		return Process{}, false
	}
	// Fields are numbered as in proc(5). The second, the name, may hold anything.
	const state, parent, user, system, threads, resident = 3, 4, 14, 15, 20, 24
	fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	if len(fields) <= resident-state {
		return Process{}, false
	}
	number := func(field int) int64 {
		n, _ := strconv.ParseInt(string(fields[field-state]), 10, 64)
		return n
	}
	dead := (string(fields[0]) == "Z" || string(fields[0]) == "X") && number(threads) <= 1
	var shared int64
	statm, _ := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/statm")
	_, _ = fmt.Sscan(string(statm), new(int64), new(int64), &shared) // One that has just ended shares nothing.
	return Process{
		Shared:   shared * int64(os.Getpagesize()),
		Parent:   int(number(parent)),
		CPU:      time.Duration(number(user)+number(system)) * tick,
		Resident: number(resident) * int64(os.Getpagesize()),
	}, !dead
}

// Times has the time of all cores together, and the parts of it that they were idle, ran the kernel, and
// that the host kept from them. Disk is the part of Idle in which a thread waited for a disk.
type Times struct{ Total, Idle, Kernel, Disk, Stolen time.Duration }

// CoreTime returns the cores' times since the machine started. All are zero where they are not known.
func CoreTime() Times {
	stat, _ := os.ReadFile("/proc/stat")
	return parseCoreTime(string(stat))
}

func parseCoreTime(stat string) Times {
	var user, nice, system, idle, waiting, irq, softIRQ, stolen time.Duration
	if _, err := fmt.Sscanf(stat, "cpu %d %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &waiting, &irq, &softIRQ, &stolen); err != nil {
		return Times{}
	}
	return Times{
		Total: (user + nice + system + idle + waiting + irq + softIRQ + stolen) * tick,
		Idle:  (idle + waiting) * tick, Kernel: (system + irq + softIRQ) * tick, Disk: waiting * tick, Stolen: stolen * tick,
	}
}

// Divide gives each of so many validators cores of its own, and returns the rest.
func Divide(validators, each int) (theirs [][]int, rest []int, err error) {
	rest, err = Cores()
	if err != nil {
		return nil, nil, err
	}
	if validators*each > len(rest) {
		return nil, nil, fmt.Errorf("%d validators with %d cores each need more than this machine's %d", validators, each, len(rest))
	}
	for range validators {
		theirs, rest = append(theirs, rest[:each]), rest[each:]
	}
	return theirs, rest, nil
}

// SampleVerify measures the CPU time of one crypto/ed25519 verification, in
// microseconds, every other second until ctx ends. Machines differ, and drift
// while they run, so this is the yardstick for every other cost.
func SampleVerify(ctx context.Context) []float64 {
	const period, rounds = 2 * time.Second, 32
	key, message := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), make([]byte, 200)
	public, signature := ed25519.PublicKey(key[ed25519.SeedSize:]), ed25519.Sign(key, message)
	ed25519.Verify(public, message, signature) // the first builds tables
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var samples []float64
	for {
		before := threadCPU()
		for range rounds {
			ed25519.Verify(public, message, signature)
		}
		samples = append(samples, float64(threadCPU()-before)/1e3/rounds)
		if !wait.Sleep(ctx, period) {
			return samples
		}
	}
}

// Share maps a file into memory for as long as the process lives, and creates it
// if need be. All processes that map it see the same memory.
func Share(path string, size uintptr) (unsafe.Pointer, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := file.Truncate(int64(size)); err != nil {
		return nil, err
	}
	memory, err := syscall.Mmap(int(file.Fd()), 0, int(size), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	return unsafe.Pointer(&memory[0]), nil
}
