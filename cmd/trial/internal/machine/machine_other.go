//go:build !linux

package machine

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"
)

var errNotLinux = fmt.Errorf("validators can be tried only on Linux: %w", errors.ErrUnsupported)

// Cores needs Linux.
func Cores() ([]int, error) { return nil, errNotLinux }

// Confine needs Linux.
func Confine([]int) error { return errNotLinux }

// Move needs Linux.
func Move(int, []int) error { return errNotLinux }

// Start needs Linux.
func Start(*exec.Cmd, []int) (<-chan error, error) { return nil, errNotLinux }

func threadCPU() time.Duration { return 0 }

func shutDown(*os.File) error { return errNotLinux }

func freeze(*os.File, bool) error { return errNotLinux }

func cachedBytes(*os.File) (int64, error) { return 0, errNotLinux }

func dropCache(*os.File) error { return errNotLinux }

func connections(int) (map[uint64]Traffic, error) { return nil, errNotLinux }
