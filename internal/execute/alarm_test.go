package execute_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/rules/report"
)

// Until its search for the first transaction that differs has ended, a dissenter
// tells its operator nothing, and does not notice that its application has been mended.
func TestALongBacklogDelaysNeitherADissentsAlarmNorItsEnd(t *testing.T) {
	const segments = 30
	for name, test := range map[string]struct {
		wrongFrom int // the first segment that the copy gets wrong
		// answer, if set, stands in for all that the peers serve.
		answer func(context.Context, mesh.Peer, []byte) ([]byte, error)
	}{
		"peers that answer": {wrongFrom: segments - 2},
		"peers that have forgotten the step": {answer: func(context.Context, mesh.Peer, []byte) ([]byte, error) {
			return nil, errors.New("no such step")
		}},
		"peers that never answer": {answer: func(ctx context.Context, _ mesh.Peer, _ []byte) ([]byte, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, vaultGenesis(4))
				odd := c.nodes[3]
				odd.restart("a", wrongVault(500))
				time.Sleep(5 * time.Second)
				for _, n := range c.nodes {
					n.process("a").stall(time.Minute)
					for topic := range n.services.Range {
						if test.answer != nil {
							n.services.Store(topic, test.answer)
						}
					}
				}
				var culprit format.ID
				for i := range segments {
					if i != test.wrongFrom {
						c.submit(touching("a"))
					} else if ids := c.submit([]format.Leg{leg("a", "take", 0, 0)}); test.answer == nil {
						culprit = ids[0]
					}
					c.decide(0)
				}
				time.Sleep(time.Minute)
				m := c.decide(0)
				if settled := m.Apps[partOf("a")].Segments; settled != segments {
					t.Fatalf("the script has failed: the height settles %d segments", settled)
				}

				time.Sleep(2 * time.Second)
				c.expectAlarm(odd, m.Height, culprit)
				odd.restart("a", vault)
				if time.Sleep(2 * time.Second); !odd.Ready() {
					t.Errorf("it does not vote after the repair: %+v", odd.Status())
				}
			})
		})
	}
}

func TestOneFaultyWitnessCannotHideTheTransactionThatDiffers(t *testing.T) {
	for name, lies := range map[string]bool{
		"it reports truly":         false,
		"it lies about every step": true,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, vaultGenesis(7))
				faulty, odd := c.nodes[0], c.nodes[6]
				odd.restart("a", wrongVault(500))
				time.Sleep(5 * time.Second)
				for _, n := range c.nodes {
					for topic, answer := range n.services.Range {
						n.services.Store(topic, func(ctx context.Context, from mesh.Peer, request []byte) ([]byte, error) {
							if n == faulty {
								<-ctx.Done()
							}
							if !wait.Sleep(ctx, linkDelay) {
								return nil, ctx.Err()
							}
							return answer.(func(context.Context, mesh.Peer, []byte) ([]byte, error))(ctx, from, request)
						})
					}
				}
				if lies {
					faulty.alterStandings(func(_ mesh.Peer, s *report.Standing) {
						for i := range s.Reports {
							s.Reports[i].Root[0]++
						}
					})
				}
				for _, n := range c.nodes {
					n.process("a").stall(time.Minute)
				}
				for range 4 {
					c.submit(touching("a"))
					c.decide(1)
				}
				ids := c.submit([]format.Leg{leg("a", "take", 0, 0)})
				c.decide(1)
				time.Sleep(time.Minute)
				m := c.decide(1)
				time.Sleep(3 * time.Second)
				c.expectAlarm(odd, m.Height, ids[0])
			})
		})
	}
}
