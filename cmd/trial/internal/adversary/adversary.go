// Package adversary is a validator that turns Byzantine on cue: the product's
// node, with decorators around its network, its chain, its lane and its API.
//
// The node inside stays honest, and the decorators change what it says and hears.
// So when the cue ends it is a sound validator again, with nothing to repair.
//
//	equivocate  equivocate.go
//	withhold    withhold.go
//	inject      inject.go (lanes and reports), forge.go (proposals), junk.go
//	lie         lie.go (to peers), deceive.go and falsify.go (to clients)
//	flood       flood.go
package adversary

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"io/fs"
	"log/slog"
	mathrand "math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/megablock/cmd/trial/internal/hook"
	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/api"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/consensus/certificate/comet"
	"tidewater.example/megablock/internal/consensus/engine"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/node"
	"tidewater.example/megablock/internal/node/config"
)

const (
	// tick is how often the adversary does what no message of the node's prompts.
	tick = 100 * time.Millisecond
	// A mode changes its tactics with every act. Accomplices are cued together, so
	// they change together.
	actTicks = 40
)

type adversary struct {
	mesh.Network // the real one
	panel        *hook.Panel
	log          *slog.Logger
	genesis      *genesis.Genesis
	comet        *comet.Network
	key, nodeKey ed25519.PrivateKey

	// Set while the node is assembled, and only read after that.
	handlers map[mesh.Topic]func(mesh.Peer, []byte)
	served   []mesh.Topic

	ticks atomic.Int64 // since the cue
	turns atomic.Int64 // proposals tampered with

	forging sync.Mutex
	untried []forgery // the one tried longest ago first

	mu         sync.Mutex
	said       map[mesh.Topic][]byte // the last broadcast
	answered   map[mesh.Topic][]byte // the last honest reply
	overheard  []*format.Batch       // a sample of other lanes, oldest first
	rivals     map[wire.Turn]signer.Block
	fork       *format.Batch // the tip of the second version of its lane
	planted    map[format.Hash][]byte
	lastHeight format.Height
}

// Run runs the validator in home until ctx ends. It is honest except while the
// panel says otherwise, and counts there every message that it falsifies or keeps back.
func Run(ctx context.Context, home config.Home, panel *hook.Panel, log *slog.Logger) error {
	g, err := genesis.Load(home.GenesisFile())
	if err != nil {
		return err
	}
	key, err := keyfile.Load(home.ConsensusKeyFile())
	if errors.Is(err, fs.ErrNotExist) { // A follower forges votes with the key that it has.
		key, err = keyfile.Load(home.NodeKeyFile())
	}
	if err != nil {
		return err
	}
	nodeKey, err := keyfile.Load(home.NodeKeyFile())
	if err != nil {
		return err
	}
	a := &adversary{
		panel: panel, log: log, genesis: g, comet: comet.NewNetwork(g), key: key, nodeKey: nodeKey,
		handlers: map[mesh.Topic]func(mesh.Peer, []byte){},
		said:     map[mesh.Topic][]byte{}, answered: map[mesh.Topic][]byte{},
		rivals: map[wire.Turn]signer.Block{}, planted: map[format.Hash][]byte{},
		fork: new(format.Batch),
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return node.Run(ctx, node.Options{
		Home: home, Logger: log, Release: "adversary",
		WrapNetwork: func(real mesh.Network) mesh.Network { a.Network = real; return network{a} },
		WrapChain:   func(honest engine.Chain) engine.Chain { return forger{honest, a} },
		WrapLane:    func(honest api.Lane) api.Lane { return flooder{honest, panel} },
		WrapHandler: func(honest http.Handler) http.Handler {
			go a.scheme(ctx) // every topic is registered by now
			return deceiver{honest, a}
		},
	})
}

func (a *adversary) scheme(ctx context.Context) {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for playing := 0; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		a.ticks.Add(1)
		if cues := a.cues(); cues != playing || cues == 0 {
			playing = cues
			a.ticks.Store(0)
		}
		if a.panel.In(workload.Inject) {
			a.injectBatch()
			a.sendJunk(ctx)
		}
	}
}

// cues returns a bit for each mode that is on.
func (a *adversary) cues() (bits int) {
	for i, mode := range workload.Modes {
		if a.panel.In(mode) {
			bits |= 1 << i
		}
	}
	return bits
}

func (a *adversary) act() int { return int(a.ticks.Load() / actTicks) }

// peers returns the other validators, starting from one that changes with offset.
func (a *adversary) peers(offset int) (peers []mesh.Peer) {
	for i := range a.genesis.Validators {
		if peer := mesh.Peer((i + offset) % len(a.genesis.Validators)); peer != a.Self() {
			peers = append(peers, peer)
		}
	}
	return peers
}

// sign signs behind the signer's back.
func (a *adversary) sign(s signer.Statement) signer.Statement {
	s.Grant = "" // It signs with the consensus key itself.
	copy(s.Signature[:], ed25519.Sign(a.key, wire.SignBytes(a.comet.ChainID, s)))
	return s
}

func pick[T any](options ...T) T { return options[mathrand.IntN(len(options))] }

func randomHash() (h format.Hash) {
	rand.Read(h[:])
	return h
}

// flipped returns a copy of b with one bit changed.
func flipped(b []byte) []byte {
	if len(b) == 0 {
		return []byte{1}
	}
	b = bytes.Clone(b)
	b[mathrand.IntN(len(b))] ^= 1 << mathrand.IntN(8)
	return b
}
