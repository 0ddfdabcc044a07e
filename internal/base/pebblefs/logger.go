package pebblefs

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// Logger returns a logger that passes Pebble's news to log at the debug level.
// Where Pebble's own would end the process, it panics.
func Logger(log *slog.Logger) pebble.Logger { return Halting(log, func(error) {}) }

// Halting returns a [Logger] that calls halt where Pebble no longer knows what is on
// disk, as after a failed write. The call may come on any goroutine, with Pebble's
// locks held. If it returns, the logger panics.
func Halting(log *slog.Logger, halt func(error)) pebble.Logger { return logger{log, halt} }

type logger struct {
	log  *slog.Logger
	halt func(error)
}

func (l logger) Infof(format string, args ...any) {
	l.log.Debug("pebble", "message", fmt.Sprintf(format, args...))
}

func (l logger) Errorf(format string, args ...any) {
	l.log.Error("pebble", "message", fmt.Sprintf(format, args...))
}

// Fatalf must not return, or the write would be taken for a success.
func (l logger) Fatalf(format string, args ...any) {
	message := fmt.Sprintf(format, args...)
	// Pebble formats an error with its stack, which says nothing to an operator.
	cause, _, _ := strings.Cut(message, "\n")
	l.halt(errors.New(cause))
	panic("pebble: " + message)
}
