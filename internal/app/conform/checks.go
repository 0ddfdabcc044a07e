package conform

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/proof"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/app/ranges"
	"tidewater.example/megablock/internal/base/wait"
)

var checks = []check{
	{"genesis", checkGenesis},
	{"determinism", checkDeterminism},
	{"commit", checkCommit},
	{"garbage", checkGarbage},
	{"reads", checkReads},
	{"crash", checkCrash},
	{"branches", checkBranches},
	{"overlap", checkOverlap},
	{"undo", checkUndo},
	{"rewind", checkRewind},
	{"proofs", checkProofs},
	{"snapshots", checkWayBack},
	{"flat", checkFlat},
	{"joins", checkJoins},
	{"rules", checkRules},
}

const (
	// fewHeights is as far as most checks go.
	fewHeights = 3
	// snapshotHeights is how far a copy is driven before it must have a snapshot.
	snapshotHeights = 2000
	// saveWithin is how soon a committed height must be durable.
	saveWithin = time.Minute
	savePoll   = 50 * time.Millisecond
	// overlapHeights is how many chances calls get to overlap.
	overlapHeights = 20
)

// garbage stands for what anyone may send.
var garbage = [][]byte{{}, {0}, []byte("\xff\xfe no such call"), bytes.Repeat([]byte{0x80}, 100_000)}

func checkGenesis(t *trial) {
	a, b := t.start("a"), t.start("b")
	t.require(a.began.Height == 0, "a new copy is at height %d", a.began.Height)
	t.require(a.began.Root == b.began.Root, "two new copies have the roots %s and %s", a.began.Root, b.began.Root)
	root, err := a.app.Seal(t.ctx, a.began.Version)
	t.succeeds(err, "Seal")
	t.require(root == a.began.Root, "Seal and Info give different roots")
}

// Other copies may have run such a segment by the earlier rules, and cannot take that back.
func checkRules(t *trial) {
	a := t.start("a")
	if info := a.began; !info.Bundles && (info.OldestRules > 0 || info.RulesFrom > 1) {
		request := t.request(info.Version, 1, t.items())
		if info.RulesFrom > 1 {
			request.Height = 0 // see [shifted]
		}
		request.Rules = max(info.OldestRules, 1) - 1
		_, err := a.app.Execute(t.ctx, request)
		t.failsWith(err, protocol.ErrEarlierRules, "without bundles, an Execute under rules that it has dropped")
	}
}

func checkDeterminism(t *trial) {
	a, b := t.start("a"), t.start("b")
	want := a.advance(fewHeights)
	t.require(want[1].Root != a.began.Root,
		"the sample calls leave the root as it was, so they show nothing. They are: %s", describe(want[1].Results...))

	// The second copy runs ahead of its commits, and hashes later.
	versions := []protocol.Version{b.began.Version}
	for height := format.Height(1); height <= fewHeights; height++ {
		request := t.request(versions[height-1], height, t.items())
		request.Seal = false
		got := b.execute(request)
		t.require(!slices.Contains(versions, got.Version), "version %d is used twice", got.Version)
		var err error
		got.Root, err = b.app.Seal(t.ctx, got.Version)
		t.succeeds(err, "Seal")
		t.same(got, want[height], "a second copy")
		versions = append(versions, got.Version)
	}
}

func checkFlat(t *trial) {
	a, b := t.start("a"), t.start("b")
	t.skipUnless(a.began.Flat, "it does not take the flat form")
	calls := slices.Concat(t.Calls, garbage)
	want := a.execute(t.request(a.began.Version, 1, t.singles(calls...)))
	request := t.request(b.began.Version, 1, nil)
	request.Singles = protocol.NewSingles(len(calls))
	for _, item := range t.singles(calls...) {
		request.Singles.Add(item.Sender, nil, item.Legs[0].Call)
	}
	got := b.execute(request)
	got.Results = got.List()
	t.same(got, want, "the flat form")
}

// checkJoins runs the sample calls as the legs of one single, and in another copy as a node would find that bundle: one more leg at a time,
// each with its context if the program asks for that.
func checkJoins(t *trial) {
	a, b := t.start("a"), t.start("b")
	t.skipUnless(a.began.Joins, "it does not take joined legs")
	samples := slices.Concat(t.Calls, t.Calls)[:min(2*len(t.Calls), format.MaxLegs)]
	for _, calls := range [][][]byte{samples, {t.Calls[0], garbage[0]}} {
		joined, bundle := protocol.Item{Sender: t.Sender, Single: true}, protocol.Item{Sender: t.Sender}
		var told format.Context
		for _, call := range calls {
			joined.Legs = append(joined.Legs, protocol.Leg{Call: call})
			told.Legs = append(told.Legs, format.SignedLeg{Leg: format.Leg{App: a.began.Name, Call: call}, Actor: t.Sender})
		}
		var (
			want  protocol.ExecuteResponse
			purse format.Purse
		)
		for i, call := range calls {
			bundle.Legs = append(bundle.Legs, protocol.Leg{Call: call, Purse: purse})
			if told.Leg = i; a.began.Context {
				bundle.Legs[i].Context = told.Append(nil)
			}
			if want = a.execute(t.request(a.began.Version, 1, []protocol.Item{bundle})); want.Results[0].Code != "" {
				break
			}
			purse = want.Results[0].Purses[len(bundle.Legs)-1]
		}
		result := &want.Results[0]
		if result.Code == "" && !purse.IsEmpty() {
			result.Code, result.Reason = purse.Leftover()
			bundle.Undo = true
			want.Root = a.execute(t.request(a.began.Version, 1, []protocol.Item{bundle})).Root
		}
		if result.Purses = nil; result.Code != "" {
			result.Leg, result.Outputs = uint8(len(bundle.Legs)-1), nil
		}
		t.same(b.execute(t.request(b.began.Version, 1, []protocol.Item{joined})), want, "joined legs")
	}
}

func checkCommit(t *trial) {
	a := t.start("a")
	first := a.samples(a.began.Version, 1)
	second := a.samples(first.Version, 2)
	now := a.info()
	t.require(now.Version == a.began.Version && now.Root == a.began.Root, "Execute has changed what Info reports")

	for _, height := range []format.Height{2, 3, 7} { // late, again, and with a gap
		a.commit(first.Version, height)
		now = a.info()
		t.require(now.Height == height && now.Version == first.Version && now.Root == first.Root,
			"after the commit of height %d, Info gives height %d and the root %s, not %s", height, now.Height, now.Root, first.Root)
	}
	_, err := a.app.Execute(t.ctx, t.request(a.began.Version, 8, t.items()))
	t.failsWith(err, protocol.ErrUnknownVersion, "Execute on a version from before the commit")
	_, err = a.app.Commit(t.ctx, second.Version^1<<40, 8)
	t.failsWith(err, protocol.ErrUnknownVersion, "Commit of a version that never was")
	a.commit(second.Version, 8)
	t.require(a.info().Root == second.Root, "a descendant of the committed version has changed")
}

func checkGarbage(t *trial) {
	a, b := t.start("a"), t.start("b")
	items := slices.Concat(t.singles(garbage...), t.items(), t.singles(garbage...))
	got := a.execute(t.request(a.began.Version, 1, items))
	t.same(b.execute(t.request(b.began.Version, 1, items)), got, "a second copy")
	a.commit(got.Version, 1)
	for _, question := range garbage[1:] {
		_, err := a.app.Query(t.ctx, protocol.QueryRequest{Height: 1, Time: t.timeOf(1), Rules: t.rules, Call: question[:min(len(question), 1<<10)]})
		t.require(err == nil || errors.Is(err, protocol.ErrBadQuery), "a meaningless query is a fault: %v", err)
	}
	a.advance(2)
}

// read returns the sample key's value at a height, or false if that is not kept.
func (i *instance) read(height format.Height) (protocol.QueryResponse, bool) {
	response, err := i.app.Query(i.ctx, protocol.QueryRequest{Height: height, Time: i.timeOf(height), Key: i.Key})
	if errors.Is(err, protocol.ErrHeightNotKept) {
		return response, false
	}
	i.succeeds(err, "Query")
	return response, true
}

// mustRead reads at the committed height.
func (i *instance) mustRead() protocol.QueryResponse {
	response, kept := i.read(i.info().Height)
	i.require(kept, "the committed height cannot be read")
	return response
}

func checkReads(t *trial) {
	t.skipUnless(len(t.Key) > 0, "no sample key was given")
	a := t.start("a")
	a.commit(a.began.Version, 1)
	before := a.mustRead().Value
	unchanged := func(when string) {
		got, kept := a.read(1)
		t.require(kept || !a.began.Bundles, "height 1 is not kept %s", when)
		t.require(!kept || bytes.Equal(got.Value, before), "a read at height 1 gives %q %s, and gave %q before", got.Value, when, before)
	}
	first := a.samples(a.began.Version, 2)
	unchanged("after an Execute")
	_, kept := a.read(2)
	t.require(!kept, "a height that is not committed can be read")
	a.commit(first.Version, 2)
	t.require(!bytes.Equal(a.mustRead().Value, before), "the sample calls leave the sample key at %q", before)
	unchanged("after a later commit")
	a.samples(a.samples(first.Version, 3).Version, 4)
	unchanged("with two versions ahead")
}

func checkCrash(t *trial) {
	want := t.start("reference").advance(fewHeights + 2)
	a := t.start("a")
	old := a.advance(fewHeights)
	durable := a.info().Durable
	// It is two segments ahead of the node when it dies.
	a.samples(a.samples(old[fewHeights].Version, fewHeights+1).Version, fewHeights+2)
	a.kill()

	b := t.start("a")
	height, root := b.began.Height, want[b.began.Height].Root
	if height == 0 {
		root = a.began.Root
	}
	t.require(durable <= height && height <= fewHeights, "it comes back at height %d, with %d committed and %d durable", height, fewHeights, durable)
	t.require(b.began.Root == root, "it comes back with the root %s at height %d, not %s", b.began.Root, height, root)
	used := []protocol.Version{a.began.Version}
	for _, response := range old {
		used = append(used, response.Version)
	}
	t.require(!slices.Contains(used, b.began.Version), "version %d is used again after a restart", b.began.Version)
	for height, got := range b.advance(fewHeights + 2) {
		t.same(got, want[height], "after a crash")
	}
	b.halt("a")
}

// halt does as a node does before an upgrade: it waits for a height to be durable, and commits no other.
func (i *instance) halt(name string) {
	last := i.info()
	halt := last.Height + 1 // It changes nothing, and must be saved all the same.
	i.commit(last.Version, halt)
	for began := time.Now(); i.info().Durable < halt; {
		i.require(time.Since(began) < saveWithin && wait.Sleep(i.ctx, savePoll), "height %d is not durable %v after its commit", halt, saveWithin)
	}
	i.kill()
	back := i.start(name).began
	i.require(back.Height == halt && back.Root == last.Root,
		"it comes back at height %d with the root %s, after it called height %d with %s durable", back.Height, back.Root, halt, last.Root)
}

func (t *trial) startUndoer() *instance {
	a := t.start("a")
	t.skipUnless(a.began.Bundles, "it takes no part in bundles")
	return a
}

func checkBranches(t *trial) {
	a := t.startUndoer()
	first := a.samples(a.began.Version, 1)
	empty := a.execute(t.request(a.began.Version, 1, nil))
	t.require(empty.Root == a.began.Root, "a branch without items has another root than its parent")
	rival := a.samples(a.began.Version, 1)
	t.same(rival, first, "the same items on a second branch")

	// One at a time, and releasing each parent, they must come to the same.
	stepwise := protocol.ExecuteResponse{Version: empty.Version}
	for _, item := range t.items() {
		request := t.request(stepwise.Version, 1, []protocol.Item{item})
		request.Release = []protocol.Version{stepwise.Version, empty.Version}
		step := a.execute(request)
		stepwise = protocol.ExecuteResponse{Version: step.Version, Root: step.Root, Results: append(stepwise.Results, step.Results...)}
	}
	t.same(stepwise, first, "the same items one at a time")
	a.commit(stepwise.Version, 1)
	_, err := a.app.Seal(t.ctx, rival.Version)
	t.failsWith(err, protocol.ErrUnknownVersion, "Seal of a rival of the committed version")
}

// checkOverlap runs ahead of hashing, as a proposer does. At the first height the child
// is done before its parent's Seal begins, and at the others the two calls race.
func checkOverlap(t *trial) {
	a := t.startUndoer()
	want := t.start("reference").advance(2 * overlapHeights)
	version := a.began.Version
	for height := format.Height(1); height < 2*overlapHeights; height += 2 {
		request := t.request(version, height, t.items())
		request.Seal = false
		parent := a.execute(request)

		var (
			child protocol.ExecuteResponse
			calls sync.WaitGroup
			errs  [2]error
		)
		calls.Go(func() { child, errs[0] = a.app.Execute(t.ctx, t.request(parent.Version, height+1, t.items())) })
		if height == 1 {
			calls.Wait()
		}
		parent.Root, errs[1] = a.app.Seal(t.ctx, parent.Version)
		calls.Wait()
		t.succeeds(errors.Join(errs[:]...), "Seal of a version, and Execute on it")
		t.same(parent, want[height], "a version that is sealed beside an Execute on it")
		t.same(child, want[height+1], "an Execute on a version that is not sealed yet")
		a.commit(parent.Version, height)
		a.commit(child.Version, height+1)
		version = child.Version
	}
}

func checkUndo(t *trial) {
	a := t.startUndoer()
	purse := t.Purse.WithAmount("CONFORM", 7)
	for n, call := range t.Calls {
		run := func(item protocol.Item) protocol.ExecuteResponse {
			item.Sender = t.Sender
			return a.execute(t.request(a.began.Version, 1, []protocol.Item{item}))
		}
		leg := protocol.Leg{Call: call, Purse: purse}
		kept, undone := run(protocol.Item{Legs: []protocol.Leg{leg}}), run(protocol.Item{Legs: []protocol.Leg{leg}, Undo: true})
		kept.Root = a.began.Root
		t.same(undone, kept, "an item that is undone")
		aborted := run(protocol.Item{Legs: []protocol.Leg{leg, {Call: garbage[2]}}})
		t.require(aborted.Results[0].Code == "" || aborted.Root == a.began.Root, "sample %d stays although a later leg is rejected", n)
	}
}

func checkRewind(t *trial) {
	a := t.startUndoer()
	items := slices.Repeat(t.items(), 2)
	for i := range items {
		items[i].Single = false // A node rewinds only bundles.
	}
	whole := a.execute(t.request(a.began.Version, 1, items))
	prefix := func(n int) protocol.ExecuteResponse { return a.execute(t.request(a.began.Version, 1, items[:n])) }
	for _, n := range []int{0, 1, len(items) - 1} {
		request := t.request(whole.Version, 1, nil)
		request.Rewind = len(items) - n
		t.require(a.execute(request).Root == prefix(n).Root, "a rewind to %d items differs from running only those", n)
	}
	hurried := t.request(a.began.Version, 1, items)
	hurried.Budget = time.Microsecond
	got := a.execute(hurried)
	t.same(got, prefix(len(got.Results)), "a call that runs out of budget")
}

func checkProofs(t *trial) {
	a := t.start("a")
	t.skipUnless(a.began.Proofs, "it gives no proofs")
	t.skipUnless(len(t.Key) > 0, "no sample key was given")
	root := a.advance(1)[1].Root
	for _, key := range [][]byte{t.Key, append(slices.Clip(t.Key), "\x00absent"...)} {
		response, err := a.app.Query(t.ctx, protocol.QueryRequest{Height: 1, Time: t.timeOf(1), Key: key, Prove: true})
		t.succeeds(err, "Query")
		t.require(len(response.Reads) == 1, "the read of %q has %d proofs", key, len(response.Reads))
		t.succeeds(proof.Verify(root, key, response.Value, response.Reads[0].Proof), "verify a proof")
	}
}

// checkWayBack checks the calls by which a node would bring the application back.
func checkWayBack(t *trial) {
	if a := t.start("a"); a.began.Ranges {
		checkRanges(t, a)
	} else {
		t.skipUnless(a.began.Snapshots, "it has no snapshots")
		checkSnapshots(t, a)
	}
}

func checkSnapshots(t *trial, a *instance) {
	var (
		height format.Height
		err    = protocol.ErrHeightNotKept
	)
	for errors.Is(err, protocol.ErrHeightNotKept) && height < snapshotHeights {
		height += fewHeights
		a.advance(height)
		_, err = a.app.Export(t.ctx, height, 0, 0)
	}
	t.succeeds(err, "Export")
	root := a.info().Root

	b := t.start("b")
	b.advance(1) // An import works over existing state.
	_, err = b.app.Import(t.ctx, height, root, garbage[2])
	t.failsWith(err, protocol.ErrBadChunk, "Import of garbage")
	progress, err := b.app.Import(t.ctx, height, root, nil)
	for err == nil && !progress.Done {
		index := slices.Max(progress.Missing)
		chunk, exportErr := a.app.Export(t.ctx, height, index, 0)
		t.succeeds(exportErr, "Export")
		progress, err = b.app.Import(t.ctx, height, root, chunk.Data)
		t.require(!slices.Contains(progress.Missing, index), "chunk %d is still missing after its import", index)
	}
	t.succeeds(err, "Import")
	b.kill()

	b = t.start("b")
	t.require(b.began.Height == height && b.began.Root == root,
		"after an import and a crash it is at height %d with the root %s, not at %d with %s", b.began.Height, b.began.Root, height, root)
	t.same(b.advance(height + 1)[height+1], a.advance(height + 1)[height+1], "after an import")
}

// checkRanges brings one copy back by the writes since its own height, and one by whole ranges of an earlier height and then their writes.
func checkRanges(t *trial, a *instance) {
	want := a.advance(fewHeights + 1)
	fetch := func(b *instance, floor, height format.Height) {
		held, err := b.app.HeldRanges(t.ctx)
		t.succeeds(err, "HeldRanges")
		for plan := ranges.Begin(held.Ranges, floor, height, held.Reach); !plan.Done(); {
			w, _ := plan.Next(height)
			reply, err := a.app.ExportRange(t.ctx, w)
			t.succeeds(err, "ExportRange")
			for _, hostile := range garbage {
				_, err = b.app.ImportRange(t.ctx, w, want[w.Height].Root, hostile)
				t.failsWith(err, protocol.ErrBadChunk, "ImportRange of garbage")
			}
			tooLarge, err := b.app.ImportRange(t.ctx, w, want[w.Height].Root, reply.Data)
			if t.succeeds(err, "ImportRange"); tooLarge {
				plan.TooLarge(w)
			} else {
				plan.Served(w)
			}
		}
	}
	for _, way := range []string{"writes", "ranges"} {
		b := t.start(way)
		b.advance(1)
		before := b.info()
		if way == "ranges" {
			fetch(b, 1, fewHeights-1)
		}
		fetch(b, 0, fewHeights)
		t.require(b.info().Root == before.Root, "ImportRange has changed what Info reports")
		t.succeeds(b.app.CommitRanges(t.ctx, fewHeights, want[fewHeights].Root), "CommitRanges")
		t.same(b.advance(fewHeights + 1)[fewHeights+1], want[fewHeights+1], "after a return by "+way)
	}
}
