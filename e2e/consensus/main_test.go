// Package consensus tests that a chain advances, and that a node knows whether it is current.
package consensus

import (
	"testing"

	"tidewater.example/megablock/e2e/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
