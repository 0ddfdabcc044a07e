// Package promises tests the five promises, by audits of a whole network.
package promises

import (
	"testing"

	"tidewater.example/megablock/e2e/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
