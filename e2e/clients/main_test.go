// Package clients tests the Go client and the commands among liars and expiries.
package clients

import (
	"testing"

	"tidewater.example/megablock/e2e/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
