package adversary

import (
	"context"

	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/lane"
	"tidewater.example/megablock/internal/mesh"
)

// network is the mesh as the node inside sees it.
type network struct{ *adversary }

func (n network) Send(to mesh.Peer, topic mesh.Topic, message []byte) {
	if topic.ID == lane.TopicHoldings.ID && n.panel.In(workload.Inject) {
		message = slander
	}
	n.Network.Send(to, topic, message)
}

func (n network) Broadcast(topic mesh.Topic, message []byte) {
	if topic.ID == lane.TopicHoldings.ID && n.panel.In(workload.Inject) {
		message = slander
	}
	if !n.intercept(topic, message) {
		n.Network.Broadcast(topic, message)
	}
}

func (n network) BroadcastSoon(topic mesh.Topic, message []byte) {
	if !n.intercept(topic, message) {
		n.Network.BroadcastSoon(topic, message)
	}
}

// intercept reports whether a mode has taken a broadcast over.
func (n network) intercept(topic mesh.Topic, message []byte) bool {
	n.mu.Lock()
	n.said[topic] = message
	n.mu.Unlock()
	return n.panel.In(workload.Equivocate) && n.equivocate(topic, message) ||
		n.panel.In(workload.Inject) && n.misreport(topic, message) ||
		n.panel.In(workload.Withhold) && n.withhold(topic, message)
}

func (n network) Handle(topic mesh.Topic, handler func(mesh.Peer, []byte)) {
	n.handlers[topic] = handler
	n.Network.Handle(topic, func(from mesh.Peer, message []byte) {
		switch {
		case topic == wire.ProposalTopic && n.panel.In(workload.Equivocate):
			n.noteRival(from, message)
		case topic == lane.TopicBatch && n.panel.In(workload.Inject) && n.censor(from, message):
			return
		case topic == lane.TopicBatch && n.panel.In(workload.Forge):
			n.overhear(message)
		}
		handler(from, message)
	})
}

func (n network) Serve(topic mesh.Topic, answer func(context.Context, mesh.Peer, []byte) ([]byte, error)) {
	n.served = append(n.served, topic)
	n.Network.Serve(topic, func(ctx context.Context, from mesh.Peer, request []byte) ([]byte, error) {
		if n.panel.In(workload.Withhold) {
			return n.stall(ctx, workload.Withhold)
		}
		if topic == lane.TopicFetch {
			if reply := n.offerPlanted(request); reply != nil {
				return reply, nil
			}
		}
		reply, err := answer(ctx, from, request)
		if err == nil && n.panel.In(workload.Lie) {
			return n.lie(ctx, topic, request, reply)
		}
		return reply, err
	})
}
