// Package clock gives some processes a wrong wall clock, and leaves the
// machine's alone.
//
// Linux has no namespace for the wall clock, and Go reads it without the C
// library, so nothing can be preloaded. Instead a program is built from its
// unchanged source against a package time whose Now adds an offset. The offset is
// in a file that the process maps, so a change is a jump, and reaches every
// library. As with a real clock that is set, monotonic time does not move.
package clock

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"time"
	"unsafe"

	"tidewater.example/megablock/cmd/trial/internal/machine"
)

//go:embed skew.go.txt
var skewSource []byte

// A Clock is the wall clock of the processes that are started with its
// environment variable. Its layout is that in skew.go.txt.
type Clock struct {
	offset   atomic.Int64 // seconds
	readings atomic.Uint64
}

// Open returns the clock that is kept in a file, which it creates if need be,
// and the variable that gives it to a process.
func Open(path string) (c *Clock, variable string, err error) {
	memory, err := machine.Share(path, unsafe.Sizeof(Clock{}))
	return (*Clock)(memory), "TRIAL_CLOCK=" + path, err
}

// Set puts the clock ahead of the machine's by whole seconds, or behind it.
func (c *Clock) Set(offset time.Duration) { c.offset.Store(int64(offset / time.Second)) }

// WrongReadings returns how often the clock has been read while it was wrong.
func (c *Clock) WrongReadings() uint64 { return c.readings.Load() }

// Overlay writes into dir what makes a program obey a [Clock], and returns the
// flag with which to build it.
func Overlay(ctx context.Context, dir string) (flag string, err error) {
	root, err := exec.CommandContext(ctx, "go", "env", "GOROOT").Output()
	if err != nil {
		return "", fmt.Errorf("a wrong clock needs the go command: %w", err)
	}
	library := filepath.Join(string(bytes.TrimSpace(root)), "src", "time")
	source, err := os.ReadFile(filepath.Join(library, "time.go"))
	if err != nil {
		return "", err
	}
	const reading = "sec, nsec, mono := runtimeNow()"
	if bytes.Count(source, []byte(reading)) != 1 {
		return "", errors.New("this release of Go reads the clock in a way that the trial does not know")
	}
	files := map[string][]byte{"time.go": bytes.Replace(source, []byte(reading), []byte(reading+"; sec += skew()"), 1), "skew.go": skewSource}
	overlay := struct{ Replace map[string]string }{map[string]string{}}
	for name := range files {
		overlay.Replace[filepath.Join(library, name)] = filepath.Join(dir, name)
	}
	files["overlay.json"], err = json.Marshal(overlay)
	for name, text := range files {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), text, 0o644))
	}
	return "-overlay=" + filepath.Join(dir, "overlay.json"), err
}
