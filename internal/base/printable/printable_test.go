package printable

import (
	"errors"
	"fmt"
	"io"
	"testing"
)

func TestALineHasOnlyPrintableCharacters(t *testing.T) {
	for text, want := range map[string]string{
		`a "café" \ █`:       `a "café" \ █`,
		"a\nb\r\t\b":         `a\nb\r\t\b`,
		"\x1b[2J\x7f":        `\x1b[2J\x7f`,
		"\u009b2J\x9b2J":     `\u009b2J\x9b2J`,
		"\u202e\u2028\ufffd": `\u202e\u2028` + "\ufffd",
	} {
		if got := Line(text); got != want || Line(got) != got {
			t.Errorf("Line(%q) = %q, want %q", text, got, want)
		}
	}
	if got := Lines("a\r\nb\n"); got != "a\\r\nb\n" {
		t.Errorf("Lines gives %q", got)
	}
	if err := Error(fmt.Errorf("a\n%w", io.EOF)); err.Error() != `a\nEOF` || !errors.Is(err, io.EOF) {
		t.Errorf("Error gives %q", err)
	}
}
