// Package abci tests ABCI applications behind their adapter.
package abci

import (
	"testing"

	"tidewater.example/megablock/e2e/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
