package appkit

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/internal/app/protocol"
)

// A proposer's trial can lose its reply too, and no other Execute may follow in a quiet application.
func TestOnlyVersionsThatWereMadeWithABudgetExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, host := t.Context(), noError(Open(newTallyApp(t).App, tallyOptions()))
		defer host.Close()
		run := func(parent protocol.Version, budget time.Duration) protocol.Version {
			request := protocol.ExecuteRequest{Parent: parent, Height: 9, Budget: budget, Items: []protocol.Item{itemOf(1, "add")}}
			return noError(host.Execute(ctx, request)).Version
		}
		held := func(version protocol.Version) bool {
			_, err := host.Seal(ctx, version)
			return !errors.Is(err, protocol.ErrUnknownVersion)
		}
		committed := noError(host.Info(ctx)).Version
		lost, step := run(committed, time.Second), run(committed, 0)
		time.Sleep(protocol.TrialLife - time.Second)
		young := run(lost, time.Second)
		time.Sleep(time.Second)
		noError(host.Commit(ctx, committed, 1))
		if held(lost) || !held(young) || !held(step) {
			t.Errorf("it holds the old trial: %t; its young child: %t; the version without a budget: %t", held(lost), held(young), held(step))
		}
	})
}
