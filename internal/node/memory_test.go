package node

import (
	"runtime"
	"testing"
)

// A limit below what no collection can give back would have the collector run without a pause.
func TestTheMemoryLimitLeavesRoomInAFragmentedHeap(t *testing.T) {
	objects := make([]*[512]byte, 1<<18)
	for i := range objects {
		objects[i] = new([512]byte)
	}
	for i := range objects {
		if i%4 != 0 {
			objects[i] = nil
		}
	}
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	if limit, want := neededBytes(), int64(stats.HeapInuse+stats.HeapAlloc/8); limit < want {
		t.Errorf("the limit is %d MiB, and %d MiB that are alive hold %d MiB", limit>>20, stats.HeapAlloc>>20, stats.HeapInuse>>20)
	}
	runtime.KeepAlive(objects)
}
