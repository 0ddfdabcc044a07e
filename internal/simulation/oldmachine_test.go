package simulation

import (
	"context"
	"slices"

	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/engine"
	"tidewater.example/megablock/internal/history/links"
	"tidewater.example/megablock/internal/mesh"
)

// In the last quarter of each billion of seeds, a validator that moves to new keys leaves its old machine running.
// That hears no more, and answers whoever still takes its keys. Bare worlds there have charter format 3, and so fences.
func (w *world) hasOldMachines() bool { return w.seed%turnoverSeeds > turnoverSeeds/4*3 }

// leaveOldMachine copies the machine, which must sign no more with its keys.
func (l *life) leaveOldMachine() {
	if !l.hasOldMachines() || l.adversary != nil {
		return
	}
	l.count("old machines left running")
	l.tell("%v leaves its old machine running at height %d", l.node, l.engine.Newest())
	old := &life{node: &node{world: l.world, peer: l.peer, unready: true, workTime: usualWorkTime}, presented: l.key.address()}
	old.ctx, old.endpoint = l.world.ctx, newEndpoint(old)
	old.links = must.Get(links.Open(l.historyDisk.CrashClone(noLoss(l.dice)), "links", l.genesis.Founding()))
	book := old.links.Book()
	book.Reserve(len(l.nodes) - book.Slots())
	old.engine = must.Get(engine.New(engine.Config{
		Genesis: l.genesis, Book: book, FS: l.engineDisk.CrashClone(noLoss(l.dice)), Dir: engineDir, SignerDir: signerDir,
		Key: l.key, NodeKey: l.key.node, Memo: new(*l.memo), Network: cutOff{old.endpoint},
	}))
	old.serveLinks()
	go func() { must.Do(old.engine.Run(old.ctx, bareChain{old})) }()
	l.old = old
}

// isSpared reports whether the others can decide the open height without this validator, whatever the faulty do.
func (n *node) isSpared() bool {
	return n.isQuorum(n.auditor.decided+1, func(other *node) bool { return other != n && other.adversary == nil && !other.fragile })
}

// isOut reports whether a validator is faulty, or has its keys for the open height only on a machine that hears no more.
func (n *node) isOut() bool {
	return !n.honest() || n.old != nil && n.rosterAt(n.auditor.decided + 1)[n.peer].NodeKey == n.old.presented
}

// reachesOld reports whether a life's calls go to a validator's old machine: in a storm, or if it knows no other.
func (l *life) reachesOld(to *node) bool {
	links := l.network.links
	if to.old == nil || to == l.node || !l.serving || len(links[l.peer][to.peer].cuts)+len(links[to.peer][l.peer].cuts) > 0 {
		return false
	}
	return l.admits(to.old) && (!l.calm || !l.admits(to.life))
}

func (l *life) callOld(ctx context.Context, to *node, topic mesh.Topic, request []byte) ([]byte, error) {
	serve := to.old.endpoint.services[topic]
	if !sleep(ctx, l.upTo(20*ms)) || serve == nil {
		return nil, errLink
	}
	l.count("calls that an old machine answers")
	return serve(ctx, l.peer, slices.Clone(request))
}

// cutOff is the mesh of a machine that is called, and reaches nobody by itself.
type cutOff struct{ *endpoint }

func (cutOff) Up(mesh.Peer) bool                  { return false }
func (cutOff) Send(mesh.Peer, mesh.Topic, []byte) {}
func (cutOff) Broadcast(mesh.Topic, []byte)       {}
func (cutOff) BroadcastSoon(mesh.Topic, []byte)   {}

func (cutOff) Call(context.Context, mesh.Peer, mesh.Topic, []byte) ([]byte, error) {
	return nil, errLink
}
