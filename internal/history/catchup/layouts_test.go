package catchup

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/history"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/lane/batchlog"
	"tidewater.example/megablock/internal/mesh"
)

var layouts = flag.Uint64("layouts", 100, "how many seeds TestNoLayoutOfHistoryLetsAnImportSkipResults draws")

// raceDetector is set if the tests run under it.
var raceDetector bool

// Each seed is the life of a node and of its copy of one application: outages, snapshots, prunings,
// backfills, restarts and crashes, in any order. No peer supplies results. After each phase the node is
// asked about copies at every height that stands out, and about snapshots of every such height.
//
// No import may pass a height whose results are missing and which the copy could get to. No step may
// pass work. And a copy is never left where it can neither replay nor import.
func TestNoLayoutOfHistoryLetsAnImportSkipResults(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for seed := range *layouts {
		if raceDetector && seed%20 != 7 {
			continue // The rest is left to a plain run, which is ten times as fast.
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l := newLife(t, seed)
			defer l.close()
			for range 3 + l.random.IntN(6) {
				l.phase()
				l.probe()
			}
			l.comeBack()
		})
	}
}

// The peers have cut the heights of the outage out, so no backfill brings them.
func TestAnIdleCopyComesBackAfterTwoSnapshotsInARow(t *testing.T) {
	t.Parallel()
	for _, between := range []int{1, 0} { // heights that the node applies
		l := newLife(t, 0)
		l.chain.Roots[studied] = format.Hash{1}
		decide := func(count int, txs ...*format.Tx) {
			for range count {
				l.heights, txs = append(l.heights, l.chain.Next(txs)), nil
			}
		}
		decide(20, l.chain.Tx(2, studied))
		l.jump()
		c := l.own
		c.height, c.durable, c.unserved = l.last(), l.last(), true
		decide(between)
		for _, h := range l.heights[l.last():] {
			h.Write(t, l.store)
		}
		decide(20)
		l.jump()
		decide(1)
		l.heights[l.last()].Write(t, l.store)

		if c.drive(l.source); c.height < l.last() {
			t.Errorf("with %d heights between the snapshots, the copy is left at height %d of %d", between, c.height, l.last())
		}
		l.close()
	}
}

// studied is the application whose copy a [life] follows. The other one only ever lags.
const studied = format.Part(1)

// A life is also the node's engine, and its network, in which no peer answers.
type life struct {
	mesh.Network
	t *testing.T
	// spent is a context that has ended, so that every wait for a peer fails at once. Fake time will not
	// do, since the database shares channels among all its instances once it writes tables.
	spent   context.Context
	random  *rand.Rand
	story   []string
	chain   *historytest.Chain
	heights []*historytest.Height

	disk    vfs.FS
	log     *batchlog.Log
	store   *history.Store
	source  *Source
	durable [2]format.Height // as the node knows it

	own *modelCopy
	// passable has the heights that a copy does without: those that the node has pruned, those up to
	// a snapshot from before the first root, and those that its own copy has once been taken over.
	passable map[format.Height]bool
}

func newLife(t *testing.T, seed uint64) *life {
	l := &life{t: t, random: rand.New(rand.NewPCG(seed, 0)), disk: vfs.NewMem(), passable: map[format.Height]bool{}}
	l.chain = historytest.NewChain(historytest.Genesis(2, 2, 4))
	l.chain.Moving, l.own = true, &modelCopy{life: l}
	if seed%8 == 7 { // Its root need not show that it has run.
		l.chain.Moving, l.chain.Genesis.Applications[studied].SinglesOnly = false, true
	}
	if l.oneIn(3) {
		l.chain.Roots[studied] = format.Hash{}
	}
	spent, cancel := context.WithCancel(t.Context())
	cancel()
	l.spent = spent
	l.open()
	return l
}

func (l *life) open() {
	l.log = must.Get(batchlog.Open("batches", batchlog.Options{FS: l.disk}))
	l.store = must.Get(history.Open(history.Config{
		Genesis: l.chain.Genesis, Dir: "history", FS: l.disk, Log: l.log, Retention: history.Retention{Bytes: 1},
	}))
	l.source, l.durable = l.newSource(false), [2]format.Height{}
}

func (l *life) close() { l.check(errors.Join(l.store.Close(), l.log.Close())) }

func (l *life) newSource(archive bool) *Source {
	s := New(Config{
		Genesis: l.chain.Genesis, Network: l, Engine: l, History: l.store, Log: l.log,
		Snapshots: true, Archive: archive, Logger: slog.New(slog.DiscardHandler),
	})
	for _, v := range l.chain.Genesis.Validators { // An archive waits for no keeper.
		s.config.WrittenOff = append(s.config.WrittenOff, v.Name)
	}
	if !archive {
		s.config.WrittenOff = nil
	}
	return s
}

func (*life) Self() mesh.Peer                                                            { return 0 }
func (*life) Serve(mesh.Topic, func(context.Context, mesh.Peer, []byte) ([]byte, error)) {}

func (l *life) Newest() format.Height { return l.chain.Height() }

func (l *life) Certificate(height format.Height) (*certificate.Certificate, error) {
	if height == 0 || height > l.Newest() {
		return nil, errors.New("not held")
	}
	return certificate.Parse(l.heights[height-1].Certificate)
}

func (l *life) oneIn(n int) bool { return l.random.IntN(n) == 0 }

func (l *life) tell(what string, args ...any) { l.story = append(l.story, fmt.Sprintf(what, args...)) }

func (l *life) fail(what string, args ...any) {
	l.t.Helper()
	l.t.Fatalf("%s, after this:\n%s", fmt.Sprintf(what, args...), strings.Join(l.story, "\n"))
}

func (l *life) check(err error) {
	l.t.Helper()
	if err != nil {
		l.fail("%v", err)
	}
}

func (l *life) last() format.Height {
	last, _ := l.store.Last()
	return last
}

func (l *life) sub(height format.Height) format.SubBlock {
	if height == 0 {
		return format.SubBlock{}
	}
	return l.heights[height-1].Manifest.Apps[studied]
}

func (l *life) works(height format.Height) bool { return !l.sub(height).IsEmpty() }

// phase decides some heights, and draws what the node and the copy make of them.
func (l *life) phase() {
	from, count := l.Newest(), []int{1, 6, 6, 80, 140}[l.random.IntN(5)]
	down := l.oneIn(2) || count > 6 && l.oneIn(2) // on every validator
	for i := range count {
		var txs []*format.Tx
		if (i < 2 || i == count-1) && l.oneIn(2) {
			txs = append(txs, l.chain.Tx(l.Newest()+2, studied))
		}
		var slow []format.Part
		if down {
			slow = append(slow, studied)
		} else if l.chain.Roots[studied] == (format.Hash{}) {
			l.chain.Roots[studied] = format.Hash{1}
			l.tell("height %d gives the first root", l.Newest()+1)
		}
		if l.heights = append(l.heights, l.chain.Next(txs, slow...)); l.works(l.Newest()) {
			l.tell("height %d has work", l.Newest())
		}
	}
	switch l.random.IntN(7) {
	case 0:
		l.tell("the node has yet to apply heights %d to %d", from+1, l.Newest())
	case 1, 2:
		l.jump()
	default:
		l.tell("the node applies up to height %d", l.Newest())
		for _, h := range l.heights[l.last():] {
			h.Log(l.t, l.log)
			if h.Write(l.t, l.store, studied); l.oneIn(3) { // as when a peer relays them
				l.check(l.store.AddResults(h.Manifest.Height, studied, h.Results[studied]))
			}
		}
	}
	if !l.oneIn(5) {
		l.durable[0] = l.last()
	}
	for range 3 {
		switch l.random.IntN(8) {
		case 0:
			l.tell("the node restarts")
			l.close()
			l.open()
		case 1:
			l.backfill(1 + l.random.Uint64N(100))
		case 2, 3, 4:
			l.runOwn()
		default:
			l.prune()
		}
	}
}

// past puts a height's data in a log, and returns the height as a snapshot has it.
func (l *life) past(log dataLog, height format.Height, withBatches bool) history.Past {
	h := l.heights[height-1]
	past := history.Past{Certificate: must.Get(l.Certificate(height)), Record: h.Record}
	if withBatches {
		l.check(errors.Join(log.Put(logEntries(h.Megablock)...), log.Sync()))
		for _, batch := range h.Batches {
			past.Batches = append(past.Batches, batch.Digest)
		}
	}
	return past
}

func (l *life) jump() {
	g, top, snapshot := l.chain.Genesis, l.Newest(), history.Snapshot{}
	l.tell("the node takes a snapshot from height %d to %d", l.last(), top)
	for height := max(top, g.Window) - g.Window + 1; height <= top; height++ {
		snapshot[height] = l.past(l.log, height, false)
	}
	for _, height := range must.Get(l.heights[top-1].Record.Waiting(g)) {
		snapshot[height] = l.past(l.log, height, true)
	}
	l.check(l.store.Install(snapshot))
	if l.sub(top).IsUnnamed() {
		l.pass(0, top)
	}
}

func (l *life) pass(from, to format.Height) {
	for height := from + 1; height <= to; height++ {
		l.passable[height] = true
	}
}

// backfill fetches some heights, without the application's results.
func (l *life) backfill(most uint64) {
	l.store.Retain(l.durable[:]...)
	wants := must.Get(l.store.Wants())
	gap := wants.Blocks.Top()
	if gap.Last == 0 {
		return
	}
	base, below := gap.Last-min(format.Height(most), gap.Last-gap.Base), history.Snapshot{}
	l.tell("a backfill brings heights %d to %d", base+1, gap.Last)
	var wholes []history.Whole
	for _, h := range l.heights[base:gap.Last] {
		results := map[format.Part]format.Results{format.NodePart: h.NodeResults, 0: h.Results[0]}
		wholes = append(wholes, history.Whole{Past: l.past(l.store.Logs(), h.Manifest.Height, true), Results: results})
	}
	if base > 0 {
		below[base] = l.past(l.store.Logs(), base, false)
		for height, withBatches := range must.Get(l.store.Needs(below[base].Record)) {
			below[height] = l.past(l.store.Logs(), height, withBatches)
		}
	}
	l.check(l.store.Extend(wants, wholes, below))
}

func (l *life) prune() {
	var held, gone []format.Height
	for height := range l.last() {
		if l.store.Keeps(height + 1) {
			held = append(held, height+1)
		}
	}
	l.store.Retain(l.durable[:]...)
	l.check(l.store.Prune())
	if gone = slices.DeleteFunc(held, l.store.Keeps); len(gone) > 0 {
		l.tell("with applications durable at %v, the node prunes %d heights from %d to %d", l.durable, len(gone), gone[0], gone[len(gone)-1])
	}
	for _, height := range gone {
		l.passable[height] = true
	}
}

// runOwn takes the node's own copy as far as it gets. Then it may save, or crash.
func (l *life) runOwn() {
	c := l.own
	c.unserved, c.forgetful = !l.oneIn(4), l.oneIn(2)
	from := c.height
	c.visited = nil
	c.drive(l.source)
	l.tell("the copy goes from height %d to %d (a snapshot is served: %t)", from, c.height, !c.unserved)
	switch {
	case c.forgetful:
		c.height = c.durable
		l.tell("it dies before the node has its last results, and is back at height %d", c.height)
	case l.oneIn(2):
		c.durable = c.height
		l.tell("it saves")
	case l.oneIn(2) && len(c.visited) > 0:
		c.durable = max(c.durable, c.visited[l.random.IntN(len(c.visited))])
		l.tell("it has saved height %d", c.durable)
	}
	l.durable[studied] = c.durable
}

// owed returns the first height up to another whose results only a replay from one can make, or zero.
func (l *life) owed(from, to format.Height) format.Height {
	for height := from + 1; height <= to; height++ {
		if !l.store.Keeps(height) {
			if !l.passable[height] {
				break
			}
		} else if l.works(height) && (height > l.last() || must.Get(l.store.Lacks(height, studied))) {
			return height
		}
	}
	return 0
}

// landmarks returns the heights from one on at which something begins or ends.
func (l *life) landmarks(from format.Height) (heights []format.Height) {
	edge := func(height format.Height) bool {
		return height == l.last() || l.works(height) || l.store.Keeps(height) != l.store.Keeps(height+1)
	}
	for height := from; height <= l.Newest(); height++ {
		if height == from || height == l.Newest() || edge(height) || edge(height+1) || edge(height-1) {
			heights = append(heights, height)
		}
	}
	return heights
}

var errProbed = errors.New("the import was only a probe")

// probe asks about copies at and above the height that the node's own has saved. It changes nothing.
func (l *life) probe() {
	if l.sub(l.last()).IsUnnamed() {
		return // The driver does not ask.
	}
	landmarks, sources := l.landmarks(l.own.durable), []*Source{l.newSource(false), l.newSource(true)}
	for i, height := range landmarks {
		if height >= l.last() {
			break
		}
		for _, rulesFrom := range []format.Height{0, height + 2} {
			for _, s := range sources {
				c := &modelCopy{life: l, height: height, durable: l.own.durable, rulesFrom: rulesFrom, probing: true}
				restored, err := s.RestoreApplication(l.spent, studied, c, height)
				if rulesFrom == 0 && !restored && !errors.Is(err, errProbed) && !l.store.Keeps(height+1) {
					l.fail("a copy at height %d can neither replay nor import (%v)", height, err)
				}
			}
		}
		// Any other height may be on offer too: by choice, or because an import was heading there.
		info := (&modelCopy{life: l, height: height}).info()
		if l.store.StepOver(studied, height, info.Root) > 0 {
			continue
		}
		for _, offered := range landmarks[i+1:] {
			owed := l.owed(height, offered)
			if owed == 0 {
				continue
			}
			if safe, _ := sources[0].maySkip(l.spent, importer{part: studied, height: offered}, info, height); safe {
				l.fail("a copy at height %d may import height %d, though it could make the results of height %d", height, offered, owed)
			}
		}
	}
}

// comeBack has the copy start from what it has saved, when no peer has a snapshot or an old height.
func (l *life) comeBack() {
	c := l.own
	c.height, c.unserved, c.forgetful = c.durable, true, false
	for c.drive(l.source); c.durable < c.height; c.drive(l.source) {
		c.durable = c.height // It saves within a minute.
	}
	// Only work, or the tip, is worth getting to.
	for next := c.height + 1; next <= l.last() && (l.store.Keeps(next) || l.passable[next]); next++ {
		if l.works(next) || next == l.last() {
			l.fail("the copy is left at height %d, though it could get to height %d", c.height, next)
		}
	}
	for height := c.height + 1; height <= l.last(); height++ {
		if l.works(height) {
			return
		}
	}
	// To show that a gap has no work takes the heights at both its ends, and a root that covers all the state.
	if c.height < l.last() && l.store.Keeps(c.height) && l.chain.Moving {
		l.fail("the copy is left at height %d, though it has no work above that", c.height)
	}
}

// A modelCopy is an application that holds the node to the rules of steps and imports.
type modelCopy struct {
	protocol.Application
	life                       *life
	height, durable, rulesFrom format.Height
	visited                    []format.Height // in its last run
	probing                    bool            // it is not the node's own, and imports nothing
	unserved                   bool            // no peer has a snapshot for it
	forgetful                  bool            // the node will not get the results of the last height that it runs
}

func (c *modelCopy) info() protocol.Info {
	root := c.life.sub(c.height).Root
	if root == (format.Hash{}) {
		root = format.Hash{1}
	}
	return protocol.Info{Height: c.height, Durable: c.durable, Root: root, RulesFrom: c.rulesFrom, Snapshots: true}
}

func (c *modelCopy) Info(context.Context) (protocol.Info, error) { return c.info(), nil }

func (c *modelCopy) Commit(_ context.Context, _ protocol.Version, to format.Height) (format.Height, error) {
	l := c.life
	for height := c.height + 1; height <= to; height++ {
		if l.works(height) {
			l.fail("a copy at height %d is taken to %d, past its work at height %d", c.height, to, height)
		}
	}
	if !c.probing {
		l.tell("the copy steps from height %d to %d", c.height, to)
		l.pass(c.height, to)
	}
	c.height = to
	return c.durable, nil
}

func (c *modelCopy) Import(_ context.Context, to format.Height, _ format.Hash, _ []byte) (protocol.ImportProgress, error) {
	l := c.life
	switch owed := l.owed(c.height, to); {
	case owed > 0:
		l.fail("a copy at height %d (rules from %d) imports height %d, though it could make the results of height %d", c.height, c.rulesFrom, to, owed)
	case c.probing:
		return protocol.ImportProgress{}, errProbed
	case c.unserved:
		return protocol.ImportProgress{}, errGone
	}
	l.tell("the copy imports from height %d to %d", c.height, to)
	c.height, c.durable = to, to
	return protocol.ImportProgress{Done: true}, nil
}

// drive does as the replica's driver would, until the copy gets no further.
func (c *modelCopy) drive(s *Source) {
	l := c.life
	for c.height < l.last() {
		c.visited = append(c.visited, c.height)
		if l.sub(l.last()).IsUnnamed() {
			if !l.store.Keeps(c.height + 1) {
				must.Get(c.Commit(l.t.Context(), 0, l.last()))
				continue
			}
		} else if restored, _ := s.RestoreApplication(l.spent, studied, c, c.height); restored {
			continue
		}
		if !l.store.Keeps(c.height + 1) {
			return
		}
		if c.height++; c.forgetful && l.works(c.height) && l.oneIn(2) {
			return
		}
		l.check(l.store.AddResults(c.height, studied, l.heights[c.height-1].Results[studied]))
	}
}
