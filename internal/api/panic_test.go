package api_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"tidewater.example/megablock/internal/api/apitest"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func TestAPanicInTheCheckOfASubmissionRefusesOnlyThat(t *testing.T) {
	chain, node := start(t)
	node.Set(apitest.Health{Panics: true})
	tx := chain.Sign(0, 5, sink, sink)
	_, err := node.Service.Submit(t.Context(), connect.NewRequest(&apiv1.SubmitRequest{Transaction: tx.Bytes}))
	wantRefusal(t, err, apiv1.ErrorCode_ERROR_CODE_INTERNAL)

	s := openStream(t, chain, node)
	s.send(tx.Bytes)
	s.until(func() bool { return s.answered == 1 })
	if s.refused[0] != apiv1.ErrorCode_ERROR_CODE_INTERNAL || node.Entered.Load() != 0 {
		t.Errorf("the stream's answer is %v, and %d groups have not left the door", s.refused[0], node.Entered.Load())
	}

	node.Set(apitest.Health{})
	s.send(tx.Bytes)
	s.until(func() bool { return s.answered == 2 })
	chain.Commit(apitest.Plan{})
	if s.finish(); len(s.receipts) != 1 {
		t.Errorf("the same stream then got %d receipts, want 1", len(s.receipts))
	}
}

func TestAnyOtherPanicOfAHandlerEndsTheProcess(t *testing.T) {
	const variable = "PANIC_IN_A_HANDLER"
	if os.Getenv(variable) != "" {
		chain, node := start(t)
		node.Set(apitest.Health{Panics: true})
		_, err := node.Service.DryRun(t.Context(), connect.NewRequest(&apiv1.DryRunRequest{Transaction: chain.Sign(0, 5, sink).Bytes}))
		t.Logf("the node has lived on, and the call has ended with %v", err)
		return
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run", t.Name())
	cmd.Env = append(os.Environ(), variable+"=yes", "TMPDIR="+t.TempDir())
	if output, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(output), "panic: on purpose") || !strings.Contains(string(output), "(*Server).DryRun") {
		t.Errorf("it ends with %v:\n%s", err, output)
	}
}
