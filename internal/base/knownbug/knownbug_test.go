package knownbug

import (
	"os"
	"path/filepath"
	"testing"
)

// marked stands for a test that has the mark.
type marked struct {
	testing.TB
	failed bool
	end    func()
}

func (m *marked) Cleanup(f func())      { m.end = f }
func (m *marked) Errorf(string, ...any) { m.failed = true }
func (m *marked) Failed() bool          { return m.failed }

func TestAMarkedTestPassesOnlyIfItFailsForTheStatedReason(t *testing.T) {
	for name, c := range map[string]struct{ shows, breaks, passes bool }{
		"the bug shows":            {shows: true, passes: true},
		"nothing fails":            {},
		"something else fails":     {breaks: true},
		"something else fails too": {shows: true, breaks: true},
	} {
		log := filepath.Join(t.TempDir(), "log")
		t.Setenv(logVariable, log)
		test := &marked{TB: t, failed: c.breaks}
		bug := Expect(test, "an example")
		if c.shows {
			bug.Errorf("it is %d", 7)
		}
		test.end()

		want := ""
		if c.passes {
			want = "known bug: an example (" + t.Name() + ": it is 7)\n"
		}
		if got, _ := os.ReadFile(log); test.failed == c.passes || string(got) != want {
			t.Errorf("%s: the test has failed: %t, and the log has %q", name, test.failed, got)
		}
	}
}
