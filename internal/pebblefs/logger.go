package pebblefs

import (
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
)

// Logger returns a logger that passes Pebble's news to log at the debug level.
// Where Pebble's own would end the process, it panics with a [FatalError].
func Logger(log *slog.Logger) pebble.Logger { return logger{log} }

// A FatalError says that Pebble no longer knows what is on disk, as after a failed write.
type FatalError string

func (e FatalError) Error() string { return "pebble: " + string(e) }

type logger struct{ log *slog.Logger }

func (l logger) Infof(format string, args ...any) {
	l.log.Debug("pebble", "message", fmt.Sprintf(format, args...))
}

func (l logger) Errorf(format string, args ...any) {
	l.log.Error("pebble", "message", fmt.Sprintf(format, args...))
}

// Fatalf must not return, or the write would be taken for a success.
func (logger) Fatalf(format string, args ...any) { panic(FatalError(fmt.Sprintf(format, args...))) }
