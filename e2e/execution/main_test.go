// Package execution tests faulty applications, disputes and quarantine.
package execution

import (
	"testing"

	"tidewater.example/megablock/e2e/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
