// Package hostile tests nodes beside faulty validators and extreme inputs.
package hostile

import (
	"testing"

	"tidewater.example/megablock/e2e/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
