package rig

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"tidewater.example/megablock/internal/base/steps"
	"tidewater.example/megablock/internal/base/wait"
)

// stepsPeriod is how often a validator is asked for the times of its heights. One that is killed takes that many seconds of them along.
const stepsPeriod = 2 * time.Second

// collectSteps records when the validator finished each step of each height.
func (k *Keeper) collectSteps(ctx context.Context) error {
	var applied uint64
	for !k.follows() && wait.Sleep(ctx, stepsPeriod) {
		var news []steps.Times
		text, err := k.admin(ctx, fmt.Sprint("/debug/steps?above=", applied), askTimeout)
		if err != nil || json.Unmarshal(text, &news) != nil {
			continue // The node is down, or of a release that keeps no such times.
		}
		for _, times := range slices.DeleteFunc(news, func(t steps.Times) bool { return t.At[steps.Applied] == 0 }) {
			k.record.Steps, applied = append(k.record.Steps, times), times.Height
		}
	}
	return ctx.Err()
}
