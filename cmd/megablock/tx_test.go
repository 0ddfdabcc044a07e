package main

import (
	"io"
	"strings"
	"testing"

	"tidewater.example/megablock/internal/api/apitest"
)

func TestABundleThatCanNeverApplyIsNotLeftInDoubt(t *testing.T) {
	home, chain := homeOnAChain(t)
	large := `"` + strings.Repeat("x", 10<<10) + `"`
	err := (&cli{stdout: io.Discard, stderr: io.Discard}).execute(t, home, "tx", "--from", "alice", "--node", chain.Serve(0, nil).URL,
		apitest.Notes, "write", "a", large, ",", apitest.Notes, "write", "b", large)
	if err == nil || exitStatus(err) != 1 || !strings.Contains(err.Error(), "too_large") {
		t.Errorf("it ends with status %d: %v", exitStatus(err), err)
	}
}
