package node

import (
	"cmp"
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/execute"
	"tidewater.example/megablock/internal/history/links"
	"tidewater.example/megablock/internal/mesh"
)

// spareSlots is how many validators can be added during one run. The next has the node open itself again.
const spareSlots = 16

// peers returns the validators as the mesh should see them now. New ones, and new keys, are admitted from
// their announcement, so that they are connected when they start. A key that is replaced is admitted until then.
//
// One that is removed stays, without power, until this node has executed [genesis.Notice] heights more. It may have the only
// copy of the last heights' data, its lane drains, and its clients see a certificate that leads them to its successors.
func (s *settings) peers(executed format.Height) []mesh.Validator {
	era, coming := s.book.Era(s.book.Reached()+1), s.book.Coming()
	now, before := era.Roster, s.book.Era(max(era.Start, 1)-1).Roster
	peers := make([]mesh.Validator, len(now))
	own, _ := s.book.Holder(format.AddressOf(s.nodeKey))
	for slot, v := range now {
		next := coming[slot]
		if now.SlotOf(next.NodeKey) >= 0 {
			next = genesis.Validator{}
		}
		if slot == own && s.isValidator() {
			v, next = s.validator, genesis.Validator{}
		} else if v.IsVacant() && !next.IsVacant() {
			v, next = next, v
		} else if left := before[slot]; v.IsVacant() && executed < era.Start+genesis.Notice && coming.SlotOf(left.NodeKey) < 0 {
			v = left
		}
		if !v.IsVacant() && !s.isImpersonated(v) {
			peers[slot] = mesh.Validator{Key: v.NodeKey[:], Address: cmp.Or(s.config.Mesh.Dial[v.Name], v.Mesh)}
			if s.config.Mesh.Dial[v.Name] == "" {
				peers[slot].Former = s.book.FormerMesh(slot)
			}
		}
		if !next.IsVacant() && !s.isImpersonated(next) {
			peers[slot].Next = next.NodeKey[:]
		}
	}
	return peers
}

// isImpersonated reports whether this node is a follower, whose key an operator has given to its validator.
func (s *settings) isImpersonated(by genesis.Validator) bool {
	return !s.isValidator() && by.NodeKey == format.AddressOf(s.nodeKey)
}

// executed returns the last height in history.
func (n *node) executed() format.Height {
	height, _ := n.history.Last()
	return height
}

// addHandover has the node follow the changes of validators.
func (n *node) addHandover(executor *execute.Executor) {
	network := n.network
	if n.relay != nil { // A follower may need links to find a seat.
		network = n.relay.Lobby()
	}
	n.links.Serve(network, func() []byte {
		if c, err := n.consensus.Certificate(n.consensus.Newest()); err == nil {
			return c.Bytes
		}
		return nil
	})
	n.addAccounts()
	n.add("links", links.Follower{
		Store: n.links, Height: executor.Height, Patience: time.Second + 2*n.genesis.BlockInterval.Duration,
		Sources: n.linkSources, Learn: n.consensus.Learn,
	}.Run)
	promauto.With(n.metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "megablock_links_damaged", Help: "Links whose files have been found damaged, and are yet to be fetched again.",
	}, func() float64 { return float64(len(n.links.Damaged())) })
	if n.isValidator() {
		n.add("keys", n.followKeys)
	}
	if n.pass == nil { // With one, its mesh has no validators.
		n.add("handover", n.followRosters)
	}
}

// followRosters keeps the mesh to the book.
func (n *node) followRosters(ctx context.Context) error {
	tick := time.NewTicker(time.Second)
	defer tick.Stop()
	for {
		changed := n.book.Changed()
		if err := n.mesh.SetValidators(n.peers(n.executed())); err != nil {
			return err
		}
		select {
		case <-changed:
		case <-tick.C:
		case <-ctx.Done():
			return nil
		}
	}
}
