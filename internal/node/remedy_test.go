package node

import (
	"strings"
	"testing"

	"tidewater.example/megablock/internal/execute"
)

func TestANodeThatCannotFollowTheChainIsNotAdvisedToEmptyItsData(t *testing.T) {
	advice := (&node{settings: new(settings)}).withRemedy("executor", execute.ErrCannotFollow).Error()
	if strings.Contains(advice, "empty") || !strings.Contains(advice, "forked") {
		t.Error(advice)
	}
}
