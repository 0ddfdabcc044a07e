// Package disk tests full and damaged disks, and losses of power.
package disk

import (
	"testing"

	"tidewater.example/megablock/e2e/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
