// Package knownbug marks a test that is expected to fail, because it shows a bug that
// docs/known-issues.md lists.
//
// Such a test demands the right behaviour like any other, but reports the one failure that
// it expects to a Bug. Any other failure fails the test, and so does the lack of that one.
// To mend the bug is thus to remove the mark, and to report to the test again.
package knownbug

import (
	"fmt"
	"os"
	"sync"
	"testing"
)

// logVariable names a file to which the bugs are appended. The go command hides what a
// passing test prints, so .ci/run collects them there.
const logVariable = "MEGABLOCK_KNOWN_BUGS"

// Bug is a failure that a test expects.
type Bug struct {
	mu    sync.Mutex
	shown string
}

// Expect marks t as a test that shows the bug which what describes.
func Expect(t testing.TB, what string) *Bug {
	b := new(Bug)
	t.Cleanup(func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		switch {
		case t.Failed() || t.Skipped():
		case b.shown == "":
			t.Errorf("the known bug did not show: %s. If it is mended, remove the mark and its entry in docs/known-issues.md.", what)
		default:
			if err := announce(fmt.Sprintf("known bug: %s (%s: %s)\n", what, t.Name(), b.shown)); err != nil {
				t.Error(err)
			}
		}
	})
	return b
}

// Errorf reports the expected failure. The test goes on, as after testing.T's Errorf.
func (b *Bug) Errorf(format string, args ...any) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.shown == "" {
		b.shown = fmt.Sprintf(format, args...)
	}
}

func announce(line string) error {
	fmt.Print(line)
	path := os.Getenv(logVariable)
	if path == "" {
		return nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.WriteString(line)
	return err
}
