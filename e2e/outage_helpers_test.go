package e2e

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// setPace gives a network that has not started the shortest blocks, and a window.
func (n *network) setPace(window format.Height) {
	n.setBlockInterval(genesis.MinBlockInterval)
	n.setWindow(window)
}

func builtIn(names ...string) []genesis.Application {
	return slices.DeleteFunc(apps.Genesis(1), func(a genesis.Application) bool { return !slices.Contains(names, a.Name) })
}

// within reports whether a condition comes to hold in time.
func within(limit time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(limit); !condition(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// An outage is a network whose ledger can be taken down on every node, while the counter is kept busy.
type outage struct {
	*network
	gate     string
	receipts []*client.Receipt // one of each round
}

func startOutage(t *testing.T, retention config.Retention, powers ...int64) *outage {
	n := newNetworkOf(t, append(builtIn("ledger"), genesis.Application{Name: "counter"}), powers...)
	takeDisk(t)
	n.setPace(100)
	o := &outage{network: n, gate: filepath.Join(t.TempDir(), "gate")}
	o.mend()
	for _, v := range n.nodes {
		v.configure(func(c *config.Config) {
			c.History.Retention = retention
			c.Applications = map[string]config.Application{
				"counter": {Command: []string{self(t)}},
				"ledger":  {Command: []string{"sh", "-c", fmt.Sprintf("test -e %q && exec %q app ledger", o.gate, megablock)}},
			}
		})
	}
	start(n.nodes...)
	awaitReady(n.nodes...)
	return o
}

func (o *outage) mend() { check(o.t, os.WriteFile(o.gate, nil, 0o600)) }

func (o *outage) begin() {
	check(o.t, os.Remove(o.gate))
	for _, v := range o.nodes {
		check(o.t, syscall.Kill(awaitPID(o.t, v.home.ApplicationPIDFile("ledger")), syscall.SIGKILL))
	}
}

// A round is so many large transactions at once.
const (
	largeBytes, roundTxs = 100_000, 25
	roundBytes           = largeBytes * roundTxs
)

// fill has the counter reject so many bytes of large transactions, at no more than a rate.
func (o *outage) fill(total, perSecond int) {
	large := signedBy(alice, client.Leg("counter", "nothing", format.Bytes(make([]byte, largeBytes))))
	pace := time.Tick(time.Second * roundBytes / time.Duration(perSecond))
	for ; total > 0; total -= roundBytes {
		var senders sync.WaitGroup
		receipts := make([]*client.Receipt, roundTxs)
		for i := range receipts {
			senders.Go(func() {
				var err error
				if receipts[i], err = o.client.Submit(patient(o.t), large); err != nil {
					o.t.Error(err)
				}
			})
		}
		if senders.Wait(); o.t.Failed() {
			o.t.FailNow()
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
	return slices.ContainsFunc(o.nodes, func(v *node) bool {
		reply, err := v.fateOf(id)
		return err == nil && reply.Fates[0].State == apiv1.Fate_STATE_FINAL
	})
}

func (v *node) dataMiB() (bytes int64) {
	_ = filepath.WalkDir(v.dataDir(), func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil {
				bytes += info.Size()
			}
		}
		return nil
	})
	return bytes >> 20
}
