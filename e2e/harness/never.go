package harness

import (
	"errors"
	"sync"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
)

// Verdicts are what has been said of payments, each of which has a memo of its own, and all that anyone
// could still send of them. They are safe for concurrent use.
type Verdicts struct {
	mu     sync.Mutex
	said   []verdict
	signed map[format.ID]*format.Tx
	sealed []*client.Proposal
}

type verdict struct {
	memo, by string
	applied  bool
}

// Exited notes the status of a command about a payment. 0 says that it has applied, 1 that it never will, and any other nothing.
func (v *Verdicts) Exited(memo string, status int, by string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if status == 0 || status == 1 {
		v.said = append(v.said, verdict{memo, by, status == 0})
	}
}

// Signed notes a transaction that has left its sender.
func (v *Verdicts) Signed(tx *format.Tx) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.signed == nil {
		v.signed = map[format.ID]*format.Tx{}
	}
	v.signed[tx.ID] = tx
}

// Sealed notes a proposal that has its seals.
func (v *Verdicts) Sealed(p *client.Proposal) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.sealed = append(v.sealed, p)
}

// Judge sends all that was signed or sealed to a sound network, until each has a receipt or has lapsed. It then
// fails the test if a payment has applied twice, or otherwise than was said. It returns how many verdicts it has judged of each kind.
func (v *Verdicts) Judge(n *Network) (applied, never int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.sendAll(n)
	times, top := map[string]int{}, n.Client.Height()
	for block, err := range n.Client.Megablocks(Patient(n.T), true, client.ReadOptions{Height: 1}) {
		Check(n.T, err)
		for _, list := range append(block.Singles, block.Bundles) {
			for _, settled := range list {
				if settled.Outcome.Status == format.Applied && settled.Tx != nil {
					times[string(settled.Tx.Memo())]++
				}
			}
		}
		if block.Certificate.Manifest.Height >= top {
			break
		}
	}
	for memo, count := range times {
		if memo != "" && count > 1 {
			n.T.Errorf("%s has applied %d times", memo, count)
		}
	}
	for _, said := range v.said {
		if said.applied != (times[said.memo] > 0) {
			n.T.Errorf("%s has applied %d times, after %s", said.memo, times[said.memo], said.by)
		}
		if said.applied {
			applied++
		}
	}
	return applied, len(v.said) - applied
}

func (v *Verdicts) sendAll(n *Network) {
	var (
		sending sync.WaitGroup
		due     int64
	)
	for _, p := range v.sealed {
		due = max(due, p.Transaction().NotBefore)
	}
	Await(n.T, "the time of every proposal", func() bool {
		newest, err := n.Client.Roots(Patient(n.T), client.ReadOptions{})
		return err == nil && newest.Manifest.Time >= due
	})
	ctx := Patient(n.T)
	insist := func(send func() (*client.Receipt, error)) {
		sending.Go(func() {
			_, err := send()
			for errors.Is(err, client.ErrGaveUp) {
				_, err = send()
			}
			if err != nil && !errors.Is(err, client.ErrLapsed) {
				n.T.Error(err)
			}
		})
	}
	for _, tx := range v.signed {
		insist(func() (*client.Receipt, error) { return n.Client.SubmitSigned(ctx, tx) })
	}
	for _, p := range v.sealed {
		t := p.Transaction()
		t.Key = Alice
		insist(func() (*client.Receipt, error) { return n.Client.Submit(ctx, t) })
	}
	sending.Wait()
}
