package rig

import (
	"context"
	"time"

	"tidewater.example/megablock/cmd/trial/internal/machine"
	"tidewater.example/megablock/internal/base/wait"
)

const (
	trimPeriod = time.Second
	// headroomShare of the memory is left for what is read, written and allocated in that time.
	headroomShare = 1.0 / 16
)

// limitCache leaves the node's files only as much of the kernel's cache as the workload's memory has room for, until ctx ends.
func (k *Keeper) limitCache(ctx context.Context) error {
	limit := int64(k.plan.Workload.MemoryGiB * (1 - headroomShare) * (1 << 30))
	for ok := limit > 0; ok; ok = wait.Sleep(ctx, trimPeriod) {
		k.mu.Lock()
		room := limit - k.family.occupied()
		k.mu.Unlock()
		cached, err := machine.TrimCache(k.stored, room)
		if err != nil {
			return err
		}
		k.mu.Lock()
		k.cached = cached
		k.mu.Unlock()
	}
	return nil
}
