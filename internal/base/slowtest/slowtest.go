// Package slowtest marks the tests that take over 2 s, so that go test -short stays quick.
package slowtest

import "testing"

// SkipIfShort skips a test under -short.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("it is slow")
	}
}
