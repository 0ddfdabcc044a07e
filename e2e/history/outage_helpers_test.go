package history

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// An outage is a network whose ledger can be taken down on every node, while the counter is kept busy.
type outage struct {
	*Network
	gate     string
	receipts []*client.Receipt // one of each round
}

func startOutage(t *testing.T, retention config.Retention, powers ...int64) *outage {
	n := NewNetworkOf(t, append(BuiltIn("ledger"), genesis.Application{Name: "counter"}), powers...)
	TakeDisk(t)
	n.SetPace(100)
	o := &outage{Network: n, gate: filepath.Join(t.TempDir(), "gate")}
	o.mend()
	for _, v := range n.Nodes {
		v.Configure(func(c *config.Config) {
			c.History.Retention = retention
			c.Applications = map[string]config.Application{
				"counter": {Command: []string{Self(t)}},
				"ledger":  {Command: []string{"sh", "-c", fmt.Sprintf("test -e %q && exec %q app ledger", o.gate, Megablock())}},
			}
		})
	}
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	return o
}

func (o *outage) mend() { Check(o.T, os.WriteFile(o.gate, nil, 0o600)) }

func (o *outage) begin() {
	Check(o.T, os.Remove(o.gate))
	for _, v := range o.Nodes {
		Check(o.T, syscall.Kill(AwaitPID(o.T, v.Home.ApplicationPIDFile("ledger")), syscall.SIGKILL))
	}
}

// fill has the counter reject so many bytes of large transactions, at no more than a rate.
func (o *outage) fill(total, perSecond int) {
	large := SignedBy(Alice, client.Leg("counter", "nothing", format.Bytes(make([]byte, LargeBytes))))
	pace := time.Tick(time.Second * RoundBytes / time.Duration(perSecond))
	for ; total > 0; total -= RoundBytes {
		var senders sync.WaitGroup
		receipts := make([]*client.Receipt, RoundTxs)
		for i := range receipts {
			senders.Go(func() {
				var err error
				if receipts[i], err = o.Client.Submit(Patient(o.T), large); err != nil {
					o.T.Error(err)
				}
			})
		}
		if senders.Wait(); o.T.Failed() {
			o.T.FailNow()
		}
		o.receipts = append(o.receipts, receipts[0])
		<-pace
	}
}

// kept counts the noted receipts that some node still has.
func (o *outage) kept() (count int) {
	for _, receipt := range o.receipts {
		if o.anyHas(receipt.ID) {
			count++
		}
	}
	return count
}

func (o *outage) anyHas(id format.ID) bool {
	return slices.ContainsFunc(o.Nodes, func(v *Node) bool {
		reply, err := v.FateOf(id)
		return err == nil && reply.Fates[0].State == apiv1.Fate_STATE_FINAL
	})
}
