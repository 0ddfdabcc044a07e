package node

import (
	"io/fs"
	"strings"
	"syscall"
	"testing"

	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/execute"
)

func TestANodeThatMayNotWriteAFileIsNotAdvisedToEmptyItsData(t *testing.T) {
	for _, cause := range []error{syscall.EROFS, syscall.EACCES} {
		advice := (&node{settings: new(settings)}).withRemedy("openness", &fs.PathError{Op: "open", Path: "NETWORK", Err: cause}).Error()
		if strings.Contains(advice, "empty") || !strings.Contains(advice, "NETWORK") {
			t.Error(advice)
		}
	}
}

func TestANodeThatCannotFollowTheChainIsNotAdvisedToEmptyItsData(t *testing.T) {
	advice := (&node{settings: new(settings)}).withRemedy("executor", execute.ErrCannotFollow).Error()
	if strings.Contains(advice, "empty") || !strings.Contains(advice, "forked") {
		t.Error(advice)
	}
}

func TestANodeThatMustBeUpgradedIsNotToldToEmptyItsData(t *testing.T) {
	advice := (&node{settings: new(settings)}).withRemedy("history", genesis.ErrUpgradeNeeded).Error()
	if strings.Contains(advice, "disk") || !strings.Contains(advice, "delete nothing") {
		t.Error(advice)
	}
}
