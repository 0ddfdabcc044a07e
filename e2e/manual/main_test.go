// Package manual tests that the documents are true: it runs their commands and follows their links.
package manual

import (
	"testing"

	"tidewater.example/megablock/e2e/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
