package main

import (
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode/utf16"

	"github.com/lmittmann/tint"
	"golang.org/x/term"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/logqueue"
	"tidewater.example/megablock/internal/base/printable"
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
	var cells, text strings.Builder
	v.writeText(&cells)
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, respell(cells.String(), format.Address.Checksummed)) // A person may type them again.
	if err := table.Flush(); err != nil {
		return err
	}
	_, err := io.WriteString(c.stdout, printable.Lines(text.String()))
	return err
}

// writeJSON also escapes what JSON allows and a terminal obeys, such as U+009B.
func writeJSON(w io.Writer, v any) error {
	var text, escaped strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(v); err != nil {
		return err
	}
	for _, r := range text.String() {
		if r == '\n' || strconv.IsPrint(r) {
			escaped.WriteRune(r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			fmt.Fprintf(&escaped, `\u%04x`, unit)
		}
	}
	_, err := io.WriteString(w, escaped.String())
	return err
}

// tell prints a text on standard error: after a prefix, or with --json as an object's one field.
func (c *cli) tell(field, prefix, text string) {
	if c.json {
		_ = writeJSON(c.stderr, map[string]string{field: text})
		return
	}
	fmt.Fprintln(c.stderr, prefix+printable.Lines(text))
}

func (c *cli) showError(err error) { c.tell("error", "megablock: ", err.Error()) }

// queueLog keeps a stalled reader of standard error from stalling this process, or its end.
func (c *cli) queueLog() {
	if file, ok := c.stderr.(*os.File); ok {
		c.queue, c.terminal = logqueue.New(file), isTerminal(file)
		c.stderr = c.queue
	}
}

func (c *cli) logger(options config.Log) *slog.Logger {
	c.queueLog()
	log := slog.New(c.logHandler(options))
	if c.queue != nil {
		c.queue.ReportTo(log)
	}
	return log
}

func (c *cli) logHandler(options config.Log) slog.Handler {
	if c.json || options.Format == "json" {
		return slog.NewJSONHandler(c.stderr, &slog.HandlerOptions{Level: options.Level})
	}
	return tint.NewTextHandler(c.stderr, &tint.Options{
		Level:       options.Level,
		TimeFormat:  time.DateTime + ".000",
		NoColor:     !c.terminal || os.Getenv("NO_COLOR") != "",
		ReplaceAttr: withoutEscapes,
	})
}

// withoutEscapes spells out the escape sequences in what is logged, which may be a peer's
// text. On a terminal tint passes them on, and quotes all other control characters.
func withoutEscapes(_ []string, a slog.Attr) slog.Attr {
	if kind := a.Value.Kind(); kind == slog.KindString || kind == slog.KindAny {
		if text := a.Value.String(); strings.Contains(text, "\x1b") {
			a.Value = slog.StringValue(printable.Line(text))
		}
	}
	return a
}

func isTerminal(w io.Writer) bool {
	file, ok := w.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

// note tells a person what is going on. Programs that asked for JSON do without.
func (c *cli) note(format string, args ...any) {
	if !c.json {
		fmt.Fprintln(c.stderr, printable.Lines(fmt.Sprintf(format, args...)))
	}
}

// warn tells of trouble that does not fail the command.
func (c *cli) warn(format string, args ...any) {
	c.tell("warning", "warning: ", fmt.Sprintf(format, args...))
}
