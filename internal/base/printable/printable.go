// Package printable makes another party's text fit to be shown. Left as it came, such
// text could move a terminal's cursor, hide what follows, or pass for further lines.
package printable

import (
	"strconv"
	"strings"
	"unicode/utf8"
)

// Line returns text with each character that is not printable spelt as in a Go string,
// such as \n or \x1b. It changes nothing in a text that it has returned.
func Line(text string) string {
	var b strings.Builder
	for len(text) > 0 {
		r, size := utf8.DecodeRuneInString(text)
		character := text[:size]
		if !strconv.IsPrint(r) || !utf8.ValidString(character) {
			character = strings.Trim(strconv.Quote(character), `"`)
		}
		b.WriteString(character)
		text = text[size:]
	}
	return b.String()
}

// Lines is like [Line], but keeps the ends of lines.
func Lines(text string) string {
	lines := strings.Split(text, "\n")
	for i, line := range lines {
		lines[i] = Line(line)
	}
	return strings.Join(lines, "\n")
}

// Error returns an error that wraps err, and whose text is a [Line]. If err is nil, or
// its text is one already, it returns err itself.
func Error(err error) error {
	if err == nil || Line(err.Error()) == err.Error() {
		return err
	}
	return escapedError{err}
}

type escapedError struct{ err error }

func (e escapedError) Error() string { return Line(e.err.Error()) }

func (e escapedError) Unwrap() error { return e.err }
