// Package execute drives the application processes. It builds megablocks for
// the engine to propose, verifies those of others, and applies the decided ones.
//
// The node's own state follows the chain without waiting for any application.
// Each application has a [replica.Replica] that follows behind at its own pace, so one that
// is slow, dead or wrong holds up nothing but its own work.
package execute

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/steps"
	"tidewater.example/megablock/internal/execute/replica"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/rules/order"
)

// Config is what an [Executor] works with.
type Config struct {
	Genesis      *genesis.Genesis
	Applications []protocol.Application // in genesis order
	// Added returns an application that History's book has, and Genesis has not. It may be nil if the council adds none.
	Added func(format.Part) protocol.Application
	// Corrections is how many of the book's [genesis.Book.Corrections] the applications were started with.
	Corrections int
	History     History
	Source      Source
	Catchup     replica.Catchup

	// FollowerNetwork is where a follower asks validators, or nil.
	FollowerNetwork mesh.Network
	// Network, Lanes and Proposes are nil on a follower.
	Network mesh.Network
	Lanes   Lanes
	// Proposes reports whether a validator is the proposer of a round that is
	// under way or about to be. Only its cuts are worth running ahead, and only its bundles rehearsing.
	Proposes func(validator mesh.Peer, height format.Height, round int) bool
	// Clocks tell whether a transaction has ended. They may be nil.
	Clocks Clocks
	// OnFalseReuse is for tests: see [replica.Config].
	OnFalseReuse func(error)

	// HaltHeight, unless it is zero, is the last height that an application commits.
	//
	// It follows halt_height in config.toml, which is off by default: package config says why. See
	// journal/decisions/upgrades.md.
	HaltHeight format.Height
	// Archive makes every height queryable, at the price of a slower replay.
	//
	// It follows history.archive in config.toml, which is off by default: package config says why. See
	// journal/decisions/backfill.md.
	Archive bool
	// Omits, unless it is nil, names the applications that a follower does not run. Their results come from peers.
	Omits       func(format.Part) bool
	EvidenceDir string // where disagreements are written down
	Logger      *slog.Logger
	Metrics     prometheus.Registerer // may be nil
	Steps       *steps.Log            // may be nil
}

// Lanes holds the data of megablocks that are not decided yet.
type Lanes interface {
	// Cut names batches that this node holds, the newest perhaps unchecked, and that are not ordered
	// yet, nor in the megablock below, [format.MaxCutBytes] at most. After some rounds
	// have failed, it should keep to batches that others are known to hold.
	Cut(round, failed int, below []*format.Batch) format.Cut

	// Waiting returns about how many transactions Cut would name in a round, at most.
	Waiting(round, failed int, below []*format.Batch) int

	// Coming returns the batches that Cut would name now in a first round, in no order.
	Coming(below []*format.Batch) []*format.Batch
	// Verified returns the batches that cuts may soon name, and costs far less than Coming.
	Verified() []*format.Batch
	// Unordered returns all that any cut could name now.
	Unordered() []*format.Batch

	// LeftOut returns when the oldest batch arrived that a cut should have had and has not, or the zero time.
	LeftOut(cut []*format.Batch) time.Time

	// Batches returns the batches of a cut in order, once every signature in them
	// is verified and they are synced to disk. It fetches what is missing, from
	// the proposer first. It fails if a batch is invalid or the cut is over
	// [format.MaxCutBytes].
	Batches(ctx context.Context, cut format.Cut, proposer mesh.Peer) ([]*format.Batch, error)

	// UncheckedBatches is Batches for running ahead. On the proposer, or a node that is behind, they
	// may be neither verified nor on disk, so no vote may rest on it.
	UncheckedBatches(ctx context.Context, cut format.Cut, proposer mesh.Peer) ([]*format.Batch, error)

	// Behind reports whether this node is behind with signatures, and so has little to cut.
	Behind() bool

	// Saturated reports whether this node's cores have little to spare.
	Saturated() bool

	// Outrun says that this node is still verifying a block well after others have vouched for it.
	Outrun()

	// LastFetch returns when this node last had to fetch data.
	LastFetch() time.Time

	// Publish sends an encoded transcript to every validator. It does not wait.
	Publish(transcript []byte)

	// Transcript returns the encoded transcript with that digest, once it is
	// synced to disk. It fetches one that does not arrive.
	Transcript(ctx context.Context, digest format.Hash, proposer mesh.Peer) ([]byte, error)

	// WrittenFor returns how many bytes Batches and Transcript have brought to the disk for a
	// proposer since the last call of Ordered, whether they have succeeded or not.
	WrittenFor(proposer mesh.Peer) int

	// Ordered says that height ordered these batches. Heights never fall. The
	// one that the node starts from or restores comes without batches.
	Ordered(height format.Height, batches []*format.Batch)
}

// ErrRestored is how a [Source] says that it has moved history to a snapshot.
var ErrRestored = errors.New("history was restored from a snapshot")

// A Source supplies what the network has decided, however it comes by it.
// Whatever it returns is verified. It waits and retries for as long as ctx allows.
type Source interface {
	// Next returns the megablock at height, with its data synced to disk. The
	// executor asks for each height in turn, once the one before is in history.
	// After [ErrRestored] it goes on from [History.Last].
	Next(ctx context.Context, height format.Height) (*order.Megablock, error)

	// Newest returns the highest height known to be decided.
	Newest() format.Height

	// Secured reports whether the heights that the node fetched to catch up would survive a
	// power loss. It is first called once the node has caught up, and must not block.
	Secured() bool

	// SyncThrough makes history durable, unless it is so already up to height.
	SyncThrough(height format.Height) error
}

// History is the executor's durable state. A failed write is fatal.
type History interface {
	order.Archive
	replica.History

	// Transcript returns the encoded transcript of a height, or nil if it has none.
	Transcript(height format.Height) ([]byte, error)

	// Last returns the newest height held, and its [order.Megablock.HeaderTime]. At
	// genesis both are zero.
	Last() (height format.Height, headerTime int64)

	// Append adds the next height, with the results of [format.NodePart]. It does
	// not wait for the disk.
	Append(block *order.Megablock, record *order.Record, results format.Results) error

	// Retain says at which height each application is durable. Pruning must keep
	// all that it needs to go on from there.
	Retain(durable ...format.Height)
}
