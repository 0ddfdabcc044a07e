package cputime

import (
	"os"
	"testing"
	"time"
)

func TestAProcessHasUsedAtLeastWhatOneOfItsThreadsHas(t *testing.T) {
	before, stop := OfProcess(os.Getpid()), Start()
	for began := ofThread(); ofThread()-began < 10*time.Millisecond; {
	}
	if worked, all := stop(), OfProcess(os.Getpid())-before; all < worked {
		t.Errorf("a thread has used %v, and its process %v", worked, all)
	}
}
