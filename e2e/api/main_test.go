// Package api tests the API's answers and bounds, and the web page.
package api

import (
	"testing"

	"tidewater.example/megablock/e2e/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
