package catchup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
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
	for name, signers := range map[string][]int{"it signs": {dragger, 2, 3}, "it signs nothing": {2, 3}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const missed, near, interval, limit = 1000, 16, 100 * time.Millisecond, time.Minute
				g := historytest.Genesis(validators, 2, 480)
				g.Validators[2].Power *= 2
				g.Validators[3].Power *= 3
				chain, tip := historytest.NewChain(g), newEngine()
				store, log := openInMemory(t, g)
				began := time.Now()
				grow := func() {
					var newest []byte
					for chain.Height() < missed+format.Height(time.Since(began)/interval) {
						h := chain.Next(chain.Traffic(2))
						h.Certificate = certificatetest.Sign(g, h.Manifest, h.HeaderTime, signers...)
						h.Log(t, log)
						h.Write(t, store)
						newest = h.Certificate
					}
					if newest != nil {
						tip.Learn(must.Get(certificate.Parse(newest)))
					}
				}
				network := &dragging{history: newServer(Config{History: store}, newMetrics(nil, nil))}
				config := Config{Genesis: g, Network: network, Engine: tip}
				config.History, config.Log = openInMemory(t, g)
				s := New(config)
				defer s.replay.close()
				network.asker = s.peers

				grow()
				for height := format.Height(1); height+near < tip.Newest(); height++ {
					must.Get(s.Replay(t.Context(), height))
					s.Passed(height)
					if grow(); time.Since(began) > limit {
						t.Fatalf("after %v the node is %d heights behind", time.Since(began), tip.Newest()-height)
					}
				}
				t.Log("back after", time.Since(began))
			})
		})
	}
}
