package execute_test

import (
	"bytes"
	"context"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/execute"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/rules/report"
)

// topic returns the topic with an ID that the node handles or serves.
func (n *node) topic(id uint8) (found mesh.Topic) {
	find := func(key, _ any) bool {
		if topic := key.(mesh.Topic); topic.ID == id {
			found = topic
		}
		return true
	}
	n.handlers.Range(find)
	n.services.Range(find)
	return found
}

// A request of 33 bytes brings four for each transaction of a step, which a proposer can make large.
func TestRequestsForFingerprintsShareARate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perSecond, span = 4 << 20, 10
		c := newCluster(t, vaultGenesis(4))
		victim := c.nodes[0]
		var request atomic.Pointer[[]byte]
		victim.lie.Store(new(func(_ mesh.Peer, topic mesh.Topic, message []byte) []byte {
			if topic != execute.ReportTopic {
				return message
			}
			for _, s := range must.Get(report.Parse(message)) {
				if len(s.Reports) > 0 {
					request.Store(new(append([]byte{byte(s.Part)}, s.Reports[0].Input[:]...)))
				}
			}
			return message
		}))
		c.submit(slices.Repeat([][]format.Leg{touching("a")}, 1000)...)
		c.decide(0)

		ctx, cancel := context.WithTimeout(t.Context(), span*time.Second)
		defer cancel()
		topic, served := victim.topic(0x32), 0
		for served < 2*span*perSecond {
			reply, err := c.nodes[1].Call(ctx, victim.self, topic, *request.Load())
			if err != nil {
				break
			}
			served += len(reply)
		}
		if served == 0 || served > (span+1)*perSecond {
			t.Errorf("one peer was sent %d MiB within %d s", served>>20, span)
		}
		began := time.Now()
		if _, err := c.nodes[2].Call(t.Context(), victim.self, topic, *request.Load()); err != nil || time.Since(began) > 0 {
			t.Errorf("another waited %v, and got the error %v", time.Since(began), err)
		}
	})
}

// Each notice waits for its height, before anyone can say whose turn it is.
func TestAFloodOfNoticesKeepsTwo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		m := &format.Manifest{Height: 2}
		m.Root = m.CombinedRoot()
		for range 1000 {
			c.nodes[1].Send(0, c.nodes[0].topic(0x30), append(make([]byte, 4), m.Encode()...))
		}
		time.Sleep(2 * linkDelay)
		synctest.Wait()
		// A count of all goroutines would take in those that are just ending, which on a busy machine are many.
		stacks := make([]byte, 16<<20)
		if waiting := bytes.Count(stacks[:runtime.Stack(stacks, true)], []byte(".runAhead(")); waiting != 2 {
			t.Errorf("%d notices wait", waiting)
		}
	})
}
