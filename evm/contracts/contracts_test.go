package contracts_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/megablock/evm/internal/evmtest"
	"tidewater.example/megablock/internal/base/must"
)

func TestTheEmbeddedCodeIsWhatTheSourceCompilesTo(t *testing.T) {
	for _, file := range []string{"Port.hex", "Asset.hex"} {
		if !bytes.Equal(must.Get(os.ReadFile(file)), must.Get(os.ReadFile(filepath.Join(evmtest.Artifacts(t), file)))) {
			t.Errorf("%s is stale: run npm run compile", file)
		}
	}
}
