// Package mesh connects every node to every validator over authenticated TLS.
//
// It moves opaque messages and knows nothing of their meaning. Delivery is at
// most once: whoever needs more must ask again.
package mesh

import "context"

// A Peer is a node. Validators are numbered by slot, and followers
// from the last slot upward.
type Peer int

// A Class is a kind of traffic with connections and queues of its own, so that
// it never waits behind another kind.
type Class uint8

// The classes, most urgent first.
const (
	Votes   Class = iota // consensus messages: small, and always on the critical path
	Batches              // transactions and transcripts on their way to a proposal
	Sync                 // history and snapshots for nodes that are behind
)

// A Topic is one kind of message or call. The package that uses a topic
// declares it, with an ID from its own range: engine 0x10, lane 0x20,
// execute 0x30, catchup 0x40, standing and attest 0x50, links 0x60, accounts 0x6f, relay 0x70.
type Topic struct {
	ID    uint8
	Class Class
	// MaxBytes bounds a message, a request and a reply. It is checked before
	// memory is spent.
	MaxBytes int
	// Followers says whether nodes without voting power may use the topic.
	Followers bool
	// Rides has every message wait for the next one of its class, as those of [Network.BroadcastSoon] do.
	Rides bool
	// Light lets messages of up to [LightBytes] travel among the votes instead: see [Topic.WithVotes]. They may then
	// pass others of their class, and the handler may be called for two of one peer at once.
	Light bool
}

const (
	// LightBytes bounds a message that travels among the votes and is of another class.
	LightBytes = 16 << 10
	// ManyValidators is from where packets cost a validator so much that messages should share the votes'.
	ManyValidators = 16
)

// WithVotes returns the topic on which a light message waits for the next vote, and shares its packets.
func (t Topic) WithVotes() Topic {
	t.Class, t.Rides, t.MaxBytes = Votes, true, min(t.MaxBytes, LightBytes)
	return t
}

// A Network is one node's view of the mesh. It is safe for concurrent use.
//
// A message belongs to the network once it is passed in, and must not be
// changed. A handler owns the message that it is given.
type Network interface {
	// Self returns this node.
	Self() Peer

	// Up reports whether the link to peer has lately worked in both directions.
	// A node is always up to itself.
	Up(peer Peer) bool

	// Connections counts the connections that have carried a class to peer. Messages
	// may have been lost whenever it grows, even if the peer never seemed down.
	Connections(peer Peer, class Class) uint64

	// Send queues a message and never blocks. It drops the message if the
	// peer's queue is full or its link is down. Messages of one class to one
	// peer arrive in order, except around a change of connection.
	Send(to Peer, topic Topic, message []byte)

	// Broadcast is Send to every other validator.
	Broadcast(topic Topic, message []byte)

	// BroadcastSoon is Broadcast for a message that can wait up to 200
	// milliseconds to share a write with the next one of its class, or among
	// [ManyValidators] with the next vote if it is light.
	BroadcastSoon(topic Topic, message []byte)

	// Handle sets a topic's handler, before the network runs. The handler is
	// called on the connection's reader, concurrently for different peers, and
	// holds up that peer's class until it returns.
	Handle(topic Topic, handler func(from Peer, message []byte))

	// Call sends a request and waits for its reply. It fails at once if the
	// link is down.
	Call(ctx context.Context, to Peer, topic Topic, request []byte) ([]byte, error)

	// Serve sets the function that answers a topic's calls, before the network
	// runs. It is called only once the peer has room for the topic's largest reply,
	// so a peer that leaves replies unread has no more built. It may block, and
	// should use [Idle] to wait for long.
	Serve(topic Topic, answer func(ctx context.Context, from Peer, request []byte) ([]byte, error))
}
