package consensus

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/testnet"
)

// One validator has over two thirds of the power. The others are in the genesis, and never start.
func TestANodeSurvivesAGenesisOfManyValidators(t *testing.T) {
	t.Parallel()
	for _, validators := range []int{312, 313, 1000} {
		t.Run(fmt.Sprint(validators), func(t *testing.T) {
			n := NewNetworkOf(t, BuiltIn("ledger"), 1_000_000)
			n.EditGenesis(func(g *genesis.Genesis) {
				for i := 1; i < validators; i++ {
					name := fmt.Sprint("absent", i)
					g.Validators = append(g.Validators, genesis.Validator{
						Name: name, Power: 1, Mesh: "127.0.0.1:1",
						ConsensusKey: format.AddressOf(testnet.Key(name, "consensus")), NodeKey: format.AddressOf(testnet.Key(name, "node")),
					})
				}
			})
			v := n.Nodes[0]
			Start(v)
			Await(t, "the end of its wait for witnesses", func() bool { return t.Failed() || v.Status().GetVoting() })
			// The node's end fails the test. If it only misses its first turn, the next is hundreds of rounds away.
			Within(20*time.Second, func() bool { return t.Failed() || v.Status().GetHeight() >= 3 })
			t.Logf("it has reached height %d", v.Status().GetHeight())
		})
	}
}

// slowRelay forwards connections to an address, and holds every byte back for a while in each
// direction. It does not slow the opening of a connection, as a real link would.
func slowRelay(t *testing.T, address string, delay time.Duration) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	Check(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var tasks sync.WaitGroup
	t.Cleanup(func() { cancel(); listener.Close(); tasks.Wait() })
	forward := func(from, to net.Conn) {
		type chunk struct {
			due   time.Time
			bytes []byte
		}
		queue := make(chan chunk, 1<<14)
		tasks.Go(func() {
			defer close(queue)
			defer context.AfterFunc(ctx, func() { from.Close() })()
			for buffer := make([]byte, 32<<10); ; {
				size, err := from.Read(buffer)
				queue <- chunk{time.Now().Add(delay), append([]byte(nil), buffer[:size]...)}
				if err != nil {
					return
				}
			}
		})
		tasks.Go(func() {
			defer to.Close()
			for c := range queue {
				time.Sleep(time.Until(c.due))
				_, _ = to.Write(c.bytes)
			}
		})
	}
	tasks.Go(func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", address)
			if err != nil {
				near.Close()
				continue
			}
			forward(near, far)
			forward(far, near)
		}
	})
	return listener.Addr().String()
}

// All four validators are honest and up, and every link between them takes a fixed time each way.
func TestAPaymentSettlesOverSlowLinks(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{800 * time.Millisecond, 1100 * time.Millisecond, 1600 * time.Millisecond} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			n := NewNetworkOf(t, BuiltIn("ledger"), 1, 1, 1, 1)
			relays := map[string]string{}
			for _, v := range n.Nodes {
				relays[v.Name] = slowRelay(t, v.Mesh, delay)
			}
			for _, v := range n.Nodes {
				v.Configure(func(c *config.Config) { c.Mesh.Dial = relays })
			}
			began := time.Now()
			Start(n.Nodes...)
			v := n.Nodes[0]
			if !Within(Patience, func() bool { return v.Status().GetHeight() >= 2 }) {
				t.Fatalf("nothing commits: %s", v.Status().GetDetail())
			}
			t.Logf("two heights after %v", time.Since(began).Round(time.Second))
			if _, err := n.Client.Submit(Patient(t), Tip()); err != nil {
				t.Fatalf("at height %d, a payment has not settled: %v", v.Status().GetHeight(), err)
			}
			t.Logf("a receipt after %v", time.Since(began).Round(time.Second))
		})
	}
}
