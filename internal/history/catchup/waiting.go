package catchup

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/history/catchup/plan"
	"tidewater.example/megablock/internal/history/heights"
	"tidewater.example/megablock/internal/mesh"
)

// No timer can tell a peer that will return with the only copy from one that is gone, or lies. So a node
// waits for each that may have what it wants, names it, and leaves the verdict to the operator.
const writeOffAdvice = "if that never comes, name the peer in history.written_off and restart"

// writtenOff reports whether the operator has given up on a peer's older history. It is still asked.
func (b *backfill) writtenOff(peer mesh.Peer) bool {
	return slices.ContainsFunc(b.source.config.WrittenOff, func(given string) bool {
		bare := func(name string) string {
			return strings.TrimLeft(strings.TrimPrefix(strings.TrimSpace(name), "follower "), "@")
		}
		return strings.EqualFold(bare(given), bare(b.peers.names([]mesh.Peer{peer})))
	})
}

// awaitedFor is how long reads are put off for the sake of heights that only a failing peer lists.
const awaitedFor = 5 * time.Minute

func (b *backfill) noteFailing(peers []mesh.Peer) {
	b.mu.Lock()
	defer b.mu.Unlock()
	since := map[mesh.Peer]time.Time{}
	for _, peer := range peers {
		since[peer] = cmp.Or(b.failing[peer], time.Now())
	}
	b.failing = since
}

// longFailing returns the peers that have failed for over [awaitedFor].
func (b *backfill) longFailing() []mesh.Peer {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Keys(b.failing)), func(peer mesh.Peer) bool { return time.Since(b.failing[peer]) <= awaitedFor })
}

// open returns the wants that some peer in reach lists or may have, and those of these peers that fail.
// Unless enough are in reach to be heard, every want is open.
func (b *backfill) open(w plan.Wants, except ...mesh.Peer) (open plan.Wants, failing []mesh.Peer) {
	if w.Empty() {
		return w, nil
	}
	reach, heard := b.peers.inReach()
	overdue := b.peers.overdue()
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, peer := range reach {
		its, fails := b.planner.Open(w, peer)
		if fails = fails || overdue[peer]; fails && b.writtenOff(peer) || slices.Contains(except, peer) {
			continue
		}
		for class := range its.Sets {
			open.Sets[class] = open.Sets[class].Plus(its.Sets[class])
		}
		if !its.Empty() && fails {
			failing = append(failing, peer)
		}
	}
	if !heard {
		if _, others := b.peers.weigh(nil); others == 0 && !b.isFollower { // A sole validator has nobody more to hear.
			w.Sets[plan.Blocks] = open.Sets[plan.Blocks]
		}
		open = w
	}
	return open, failing
}

// outOfReach returns the wanted heights that an absent validator or archive may have, and those peers.
// A follower has none, since a validator need not admit it.
func (b *backfill) outOfReach(w plan.Wants) (blocks heights.Set, absent []mesh.Peer) {
	if b.isFollower || w.Empty() {
		return nil, nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, peer := range b.peers.others() {
		follower := int(peer) - b.book.Slots()
		if b.peers.network.Up(peer) || b.writtenOff(peer) || follower >= 0 && !b.history.MayBeArchive(follower) {
			continue
		}
		if its, _ := b.planner.Open(w, peer); !its.Empty() {
			blocks, absent = blocks.Plus(its.All()), append(absent, peer)
		}
	}
	return blocks, absent
}

// left returns [Status.Backfill], and what keeps the backfill from fetching that, if anything.
func (b *backfill) left() (left format.Height, obstacle string) {
	left = b.history.Unchecked()
	all, w, err := b.wants()
	if err != nil {
		return left + 1, "" // It cannot be called done, and run reports why.
	}
	open, failing := b.open(w)
	for _, set := range open.Sets {
		left += set.Count()
	}
	distant, absent := b.outOfReach(w)
	left += distant.Minus(open.All()).Count()
	switch blocks := len(open.Sets[plan.Blocks]) > 0; {
	case all.NoSpace && blocks && slices.Equal(all.Blocks, all.Claimed):
		obstacle = "the disk has no room for the older history that awaits an archive, so empty no other disk: run the archive, or enlarge the disk"
	case all.NoSpace && blocks:
		obstacle = "an application is away, and the disk has no room for the older history that it may need: bring it back, or enlarge the disk"
	case len(failing) > 0 && b.isFollower && b.source.config.Archive:
		obstacle = b.peers.names(failing) + " may have older history and fails to supply it, so empty no other disk. A validator says so too while " +
			"a follower in its mesh.followers is away that may be an archive: bring that back, or have it taken off. Otherwise, " + writeOffAdvice
	case len(failing) > 0:
		obstacle = b.peers.names(failing) + " may have older history and fails to supply it, so empty no other disk: " + writeOffAdvice
	case all.Crowded && blocks:
		obstacle = "a peer lists older history, but this node's has too many gaps to begin another stretch, so empty no other disk"
	case !blocks && len(absent) > 0:
		obstacle = b.peers.names(absent) + " may have older history and is out of reach, so empty no other disk: " + writeOffAdvice
	}
	return left, obstacle
}

// keepers returns the peers that an archive's copies are to wait for, before they skip a height that is wanted.
func (b *backfill) keepers(height format.Height) (keepers []mesh.Peer) {
	_, w, _ := b.wants() // The backfill itself meets any fault.
	w.Anchored = false
	peers, up := slices.DeleteFunc(b.peers.others(), b.writtenOff), b.peers.network.Up
	fed := b.source.config.Relayed && slices.ContainsFunc(peers, up) // Its sources fill only a few of the slots.
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.DeleteFunc(peers, func(peer mesh.Peer) bool {
		open, _ := b.planner.Open(w, peer)
		vacant := fed && !up(peer) && (b.exchanges[peer] == nil || b.exchanges[peer].sent.IsZero())
		return vacant || !open.Sets[plan.Blocks].Has(height)
	})
}

func (b *backfill) report() {
	switch left, obstacle := b.left(); {
	case left == 0 && !b.reported.IsZero():
		b.reported = time.Time{}
		b.source.logger.Info("the backfill has ended: the retention covers no more, or no peer supplies what comes next", "oldest", b.history.Oldest())
	case left == 0 || time.Since(b.reported) < attemptTimeout/2:
	case obstacle != "":
		b.reported = time.Now()
		b.source.logger.Warn("cannot fetch the history that this node skipped", "left", left, "reason", obstacle)
	default:
		b.reported = time.Now()
		b.source.logger.Info("fetching the history that this node skipped", "oldest", b.history.Oldest(), "left", left)
	}
}
