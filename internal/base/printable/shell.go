package printable

import (
	"regexp"
	"strings"
)

var plainWord = regexp.MustCompile(`^[\w.,:/@+=-]+$`)

// ShellWord returns text in the form that a POSIX shell takes for one word.
func ShellWord(text string) string {
	if plainWord.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}
