package main

import (
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"os"
	"text/tabwriter"
	"time"

	"github.com/lmittmann/tint"
	"golang.org/x/term"

	"tidewater.example/megablock/internal/node/config"
)

// A view is a command's result. With --json it is marshalled, and otherwise it
// writes itself, with tabs between columns.
type view interface {
	writeText(w io.Writer)
}

// show prints a result on standard output. Progress goes to standard error.
func (c *cli) show(v view) error {
	if c.json {
		return writeJSON(c.stdout, v)
	}
	table := tabwriter.NewWriter(c.stdout, 0, 0, 2, ' ', 0)
	v.writeText(table)
	return table.Flush()
}

func writeJSON(w io.Writer, v any) error {
	encoder := json.NewEncoder(w)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(v)
}

func (c *cli) showError(err error) {
	if c.json {
		_ = writeJSON(c.stderr, map[string]string{"error": err.Error()})
		return
	}
	fmt.Fprintln(c.stderr, "megablock:", err)
}

func (c *cli) logger(options config.Log) *slog.Logger {
	if c.json || options.Format == "json" {
		return slog.New(slog.NewJSONHandler(c.stderr, &slog.HandlerOptions{Level: options.Level}))
	}
	return slog.New(tint.NewTextHandler(c.stderr, &tint.Options{
		Level:      options.Level,
		TimeFormat: time.DateTime + ".000",
		NoColor:    !isTerminal(c.stderr) || os.Getenv("NO_COLOR") != "",
	}))
}

func isTerminal(w io.Writer) bool {
	file, ok := w.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

// note tells a person what is going on. Programs that asked for JSON do without.
func (c *cli) note(format string, args ...any) {
	if !c.json {
		fmt.Fprintf(c.stderr, format+"\n", args...)
	}
}
