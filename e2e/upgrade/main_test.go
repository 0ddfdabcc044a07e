// Package upgrade tests halts and upgrades.
package upgrade

import (
	"testing"

	"tidewater.example/megablock/e2e/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
