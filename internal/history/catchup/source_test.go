package catchup

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/execute/feed"
	"tidewater.example/megablock/internal/history"
	"tidewater.example/megablock/internal/history/catchup/catchuptest"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/mesh/blame"
	"tidewater.example/megablock/internal/mesh/meshtest"
)

func TestTheTipNeedsNoPeer(t *testing.T) {
	t.Parallel()
	n := start(t, Config{Snapshots: true})
	n.cluster.Isolate(0)
	for range 5 {
		h := n.chain.Next(n.chain.Traffic(20))
		h.Log(t, n.nodes[0].log)
		n.heights = append(n.heights, h)
		go n.nodes[0].engine.Learn(must.Get(certificate.Parse(h.Certificate)))
		n.follow(n.nodes[0])
	}
	if status := n.nodes[0].Status(); status.Phase != Live || status.Lag() != 0 {
		t.Errorf("%+v", status)
	}
}

// After a crash of all validators, the last height may be in nobody's history.
func TestAHeightThatNoHistoryHoldsComesFromTheLanes(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n := start(t, Config{Snapshots: true})
	n.chain.Signed = true
	for range feed.LiveLag + 1 {
		h := n.chain.Next(n.chain.Traffic(20))
		for _, o := range n.nodes[1:validators] {
			h.Log(t, o.log)
		}
		n.heights = append(n.heights, h)
		n.nodes[0].engine.Learn(must.Get(certificate.Parse(h.Certificate)))
	}
	n.follow(n.nodes[0])
}

func TestAShortGapIsReplayed(t *testing.T) {
	t.Parallel()
	n := start(t, Config{Snapshots: true})
	n.grow(100, 20)
	if status := n.nodes[0].Status(); status.Phase != Replaying || status.Lag() != 100 {
		t.Errorf("%+v", status)
	}
	if n.follow(n.nodes[0]) != 0 {
		t.Error("a snapshot was taken for a short gap")
	}
}

// A further peer is asked only while the others are busy, so their replies must take time, whatever the machine.
func TestReplayUsesEveryPeer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const gap = 100
		g := historytest.Genesis(validators, 3, window)
		chain, tip := historytest.NewChain(g), newEngine()
		c := &crowd{answers: make([]func(context.Context, mesh.Peer, []byte) ([]byte, error), validators)}
		nodes := make([]node, validators)
		for i := range nodes {
			o := &nodes[i]
			o.face = &face{Network: crowdMember{crowd: c, self: mesh.Peer(i)}}
			o.history, o.log = catchuptest.OpenInMemory(t, g)
			o.Source = New(Config{Genesis: g, Network: o.face, Engine: tip, History: o.history, Log: o.log})
			defer o.replay.close()
		}
		var h *historytest.Height
		for range gap {
			h = chain.Next(chain.Traffic(20))
			for _, o := range nodes[1:] {
				h.Log(t, o.log)
				h.Write(t, o.history)
			}
		}
		tip.Learn(must.Get(certificate.Parse(h.Certificate)))
		for height := range format.Height(gap) {
			must.Get(nodes[0].Replay(patient(t), height+1))
		}
		for i, o := range nodes[1:] {
			if asked := o.face.asked[kindMegablock].Load(); asked < gap/10 {
				t.Errorf("validator %d was asked for %d heights of %d", i+1, asked, gap)
			}
		}
	})
}

func TestReplayPastABadPeer(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	againstEachMisbehaviour(t, func(t *testing.T, m manner) {
		n := start(t, Config{Snapshots: true})
		n.nodes[1].face.behave(m)
		n.grow(100, 20)
		if n.follow(n.nodes[0]) != 0 {
			t.Error("one peer brought about a snapshot")
		}
		if n.blamed(2, blame.Forgery) || n.blamed(3, blame.Forgery) {
			t.Error("an honest peer was taken for a liar")
		}
	})
}

// blamed reports whether validator 0 has ever charged a peer with an offence.
func (n *network) blamed(peer int, offence blame.Offence) bool {
	return n.nodes[0].charges.has(n.genesis.Validators[peer].Name, offence)
}

func TestPeersThatLieOrStallAreBlamed(t *testing.T) {
	t.Parallel()
	n := start(t, Config{})
	n.grow(200, 4)
	n.nodes[1].face.behave(misbehaviours["stalls"])
	n.nodes[2].face.behave(func(_ context.Context, q request, _ func(request) page) page {
		// Half of the power certifies another manifest.
		m := *n.heights[min(int(q.height), len(n.heights))-1].Manifest
		m.Time++
		return page{payload: certificatetest.Sign(n.genesis, &m, m.Time, 1, 2)}
	})
	n.follow(n.nodes[0])
	if !n.blamed(1, blame.Silence) || !n.blamed(2, blame.Forgery) {
		t.Errorf("blamed: %+v", n.nodes[0].config.Blame.List())
	}
}

// promptPeers are all in reach, and serve anything at once.
type promptPeers struct{ mesh.Network }

func (promptPeers) Self() mesh.Peer   { return 0 }
func (promptPeers) Up(mesh.Peer) bool { return true }

func (promptPeers) Serve(mesh.Topic, func(context.Context, mesh.Peer, []byte) ([]byte, error)) {}

func (promptPeers) Call(context.Context, mesh.Peer, mesh.Topic, []byte) ([]byte, error) {
	return page{payload: []byte{1}}.encode(), nil
}

// It takes fake time, since the liar is rightly asked too once an honest peer is late.
func TestAPeerThatLiedElsewhereIsAskedLastButNotNever(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := historytest.Genesis(validators, 3, window)
		config := Config{Genesis: g, Network: promptPeers{}, Engine: newEngine(), Blame: blame.New(g, slog.New(slog.DiscardHandler), nil)}
		config.History, config.Log = catchuptest.OpenInMemory(t, g)
		s := New(config)
		config.Blame.Charge(1, blame.Forgery)
		var asked []mesh.Peer
		for range 3 {
			_, peer, err := ask(t.Context(), s.peers, request{kind: kindCertificate, height: 1}, pageBytes, onePage, asked...)
			if err != nil || (peer == 1) != (len(asked) == 2) {
				t.Fatalf("after %v it asks %d: %v", asked, peer, err)
			}
			asked = append(asked, peer)
		}
	})
}

func TestAFollowerKeepsUpPastABadPeer(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	againstEachMisbehaviour(t, func(t *testing.T, m manner) {
		n := start(t, Config{Snapshots: true})
		n.nodes[1].face.behave(m)
		o := n.nodes[follower]
		for _, heights := range []int{1, 1, 40, 1} {
			n.grow(heights, 20)
			n.announce(o)
			n.follow(o)
		}
		meshtest.Await(t, "the follower to be live", func() bool { return o.Status().Phase == Live })
		if o.Newest() != n.chain.Height() {
			t.Errorf("the follower knows of height %d, not %d", o.Newest(), n.chain.Height())
		}
	})
}

func TestWithoutSnapshotsANodeWaitsForAnArchive(t *testing.T) {
	t.Parallel()
	n := start(t, Config{})
	n.grow(100, 4)
	n.prune(1, 2)
	n.nodes[3].face.behave(misbehaviours["is never ready"])
	o := n.nodes[0]
	go func() {
		for !strings.Contains(o.Status().Detail, "pruned") && wait.Sleep(n.ctx, 100*time.Millisecond) {
		}
		n.nodes[3].face.manner.Store(nil)
	}()
	if n.follow(o) != 0 || o.history.Oldest() != 1 || o.Status().Detail != "" {
		t.Errorf("history starts at %d: %+v", o.history.Oldest(), o.Status())
	}
}

func TestResultsComeFromAPeerThatHasThem(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	againstEachMisbehaviour(t, func(t *testing.T, m manner) {
		n := start(t, Config{})
		n.nodes[1].face.behave(m)
		n.grow(1, 20)
		h := n.chain.Next(n.chain.Traffic(20))
		h.Write(t, n.nodes[1].history)
		h.Write(t, n.nodes[2].history, 0)
		h.Write(t, n.nodes[3].history)
		for _, part := range []format.Part{0, format.NodePart} {
			want, _ := h.Manifest.SubBlock(part)
			if must.Get(n.nodes[0].Results(n.ctx, h.Manifest, part)).Root() != want.Results {
				t.Errorf("other results of part %d", part)
			}
		}
	})
}

func TestALargeHeightComesInPages(t *testing.T) {
	slowtest.SkipIfShort(t)
	// Not in parallel: under the race detector, other tests slow it severalfold.
	n := newNetwork(t, historytest.Genesis(validators, 1, window))
	for i := range n.nodes {
		n.open(i, vfs.NewMem(), Config{})
	}
	n.cluster.Start()
	h := n.chain.Next(n.chain.Traffic(pageBytes / 29))
	h.Log(t, n.nodes[2].log)
	h.Write(t, n.nodes[2].history)
	n.check(same(must.Get(n.nodes[0].megablock(n.ctx, 1)), h.Megablock))
	must.Get(n.nodes[0].Results(n.ctx, h.Manifest, 0))
	if _, _, err := n.nodes[0].past(n.ctx, 1); err != nil {
		t.Fatal(err)
	}
	if asked := &n.nodes[2].face.asked; asked[kindResults].Load() < 2 || asked[kindRecord].Load() < 2 {
		t.Error("one page was enough")
	}
}

// expectNoneUnknown checks that a node takes nothing that was ordered for new.
func (n *network) expectNoneUnknown(o *node) {
	n.t.Helper()
	for _, h := range n.heights {
		for _, batch := range h.Batches {
			for _, tx := range batch.Txs {
				if must.Get(o.history.Lookup(tx.ID)).State == history.Unknown {
					n.t.Fatalf("a transaction of height %d is unknown", h.Manifest.Height)
				}
			}
		}
	}
}

func TestANodeNamesTheHeightThatNoPeerSupplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := historytest.Genesis(validators, 2, window)
		chain, tip := historytest.NewChain(g), newEngine()
		chain.Next(nil)
		tip.Learn(must.Get(certificate.Parse(chain.Next(nil).Certificate)))
		c := &crowd{answers: make([]func(context.Context, mesh.Peer, []byte) ([]byte, error), validators)}
		var s *Source
		for i := range validators {
			config := Config{Genesis: g, Network: crowdMember{crowd: c, self: mesh.Peer(i)}, Engine: tip}
			config.History, config.Log = catchuptest.OpenInMemory(t, g)
			s = New(config)
			defer s.replay.close()
		}
		ctx, cancel := context.WithTimeout(t.Context(), unsuppliedAfter+time.Second)
		defer cancel()
		if _, err := s.Replay(ctx, 1); err == nil || !strings.Contains(s.Status().Detail, "no peer has supplied height 1") {
			t.Errorf("after %v the status is %+v", err, s.Status())
		}
	})
}

func TestANodeThatNobodyCanDialNamesTheMissingLinks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := Config{Genesis: historytest.Genesis(validators, 2, window), Network: mute{links{up: []mesh.Peer{0}}}, Engine: &engine{newest: 2}}
		config.History, config.Log = catchuptest.OpenInMemory(t, config.Genesis)
		s := New(config)
		defer s.replay.close()
		ctx, cancel := context.WithTimeout(t.Context(), unsuppliedAfter+time.Second)
		defer cancel()
		if _, err := s.Replay(ctx, 1); err == nil || !strings.Contains(s.Status().Detail, "no link to "+config.Genesis.Validators[1].Name) {
			t.Errorf("after %v the status is %+v", err, s.Status())
		}
	})
}
