// Package followers tests followers that have passes, and feed each other.
package followers

import (
	"testing"

	"tidewater.example/megablock/e2e/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
