package catchup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/mesh"
)

const dragger = 1

// dragging is a network in which a call takes 80 ms. But the dragger knows the asker's
// patience, and answers truly just before that ends.
type dragging struct {
	crowdMember
	history *server
	asker   *peers
}

func (d *dragging) Serve(mesh.Topic, func(context.Context, mesh.Peer, []byte) ([]byte, error)) {}

func (d *dragging) Call(ctx context.Context, to mesh.Peer, _ mesh.Topic, request []byte) ([]byte, error) {
	delay := 80 * time.Millisecond
	if to == dragger {
		delay = min(d.asker.patience(kindMegablock), attemptTimeout) * 9 / 10
	}
	if !wait.Sleep(ctx, delay) {
		return nil, ctx.Err()
	}
	return d.history.answer(ctx, d.self, request)
}

func TestAPeerThatAnswersEverLaterCannotKeepANodeBehind(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, signers := range map[string][]int{"it signs": {dragger, 2, 3}, "it signs nothing": {2, 3}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := historytest.Genesis(validators, 2, 480)
				g.Validators[2].Power *= 2
				g.Validators[3].Power *= 3
				network := &dragging{}
				c := chase{genesis: g, signers: signers, missed: 1000, txs: 2, limit: time.Minute}
				c.run(t, network, func(history *server, asker *peers) {
					network.history = history
					network.asker = asker
				})
			})
		})
	}
}
