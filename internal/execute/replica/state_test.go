package replica

import (
	"errors"
	"math"
	"testing"

	"pgregory.net/rapid"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
)

// atTheTip returns the state of a copy that has committed its node's height, which is the newest.
func atTheTip() state {
	return state{
		phase: following, program: protocol.Info{Bundles: true, Height: 100},
		halt: math.MaxUint64, maxLag: 16, readHeights: 240, promisedHeights: 64,
		node: 100, newest: 100, committed: 100, head: 100,
	}
}

func TestWhatADriverDoesNext(t *testing.T) {
	errRules := errors.New("it lacks the rules")
	farBehind := func(s *state) { s.node, s.newest, s.offered = 1000, 1000, true }
	for _, c := range []struct {
		name   string
		change func(*state)
		verb   verb
		height format.Height
	}{
		{"absent", func(s *state) { s.phase = absent }, connect, 0},
		{"found", func(s *state) { s.phase = found }, identify, 0},
		{"found ahead of its node", func(s *state) { s.phase, s.node = found, 50 }, awaitNode, 100},
		{"found beyond the halt", func(s *state) { s.phase, s.halt = found, 99 }, refuse, 0},
		{"found unable to undo", func(s *state) { s.phase, s.program.Bundles = found, false }, refuse, 0},
		{"found unable to undo, as the genesis says", func(s *state) { s.phase, s.program.Bundles, s.singlesOnly = found, false, true }, identify, 0},
		{"restoring at its node's height", func(s *state) { s.phase = restoring }, open, 0},
		{"restoring behind its node", func(s *state) { s.phase, s.node = restoring, 101 }, restore, 100},
		{"left as it was by catch-up", func(s *state) { s.phase, s.node, s.offered = restoring, 101, true }, open, 0},
		{"left without a state", func(s *state) { s.phase, s.program.NeedsSnapshot = restoring, true }, refuse, 0},
		{"making its first state", func(s *state) { s.phase, s.program, s.node = restoring, protocol.Info{Ranges: true}, 0 }, refuse, 0},
		{"making its first state behind its node", func(s *state) { s.phase, s.program = restoring, protocol.Info{Ranges: true} }, restore, 0},
		{"refusing its backlog", func(s *state) { s.phase, s.refusesBacklog = restoring, true }, passBacklog, 0},
		{"at the tip", func(*state) {}, awaitNode, 101},
		{"a height behind", func(s *state) { s.node, s.newest = 101, 101 }, run, 0},
		{"without the next rules", func(s *state) { s.node, s.lacksRules = 101, errRules }, refuse, 0},
		{"with a new head", func(s *state) { s.node, s.head = 102, 101 }, beginCommit, 116},
		{"with a new head far below the newest height", func(s *state) { farBehind(s); s.head = 101 }, commit, 0},
		{"with a new head that cannot be undone", func(s *state) { s.node, s.head, s.singlesOnly = 102, 101, true }, commit, 0},
		{"far behind", func(s *state) { farBehind(s); s.offered = false }, restore, 100},
		{"far behind, and left so", farBehind, replay, 100 + checkpointHeights},
		{"far behind, on an archive", func(s *state) { farBehind(s); s.archive = true }, run, 0},
		{"far behind, and dissenting", func(s *state) { farBehind(s); s.offered, s.dissent = false, 120 }, run, 0},
		{"just short of the heights that reads reach", func(s *state) { s.node, s.newest, s.offered = 350, 350, true }, replay, 109},
		{"on its way to a checkpoint", func(s *state) { s.replayed, s.checkpoint = 105, 110 }, replay, 110},
		{"at a checkpoint", func(s *state) { s.replayed, s.checkpoint = 110, 110 }, seal, 0},
		{"holding too many writes", func(s *state) { s.replayed, s.checkpoint, s.replayedItems = 105, 110, checkpointItems }, seal, 0},
		{"with slow commits", func(s *state) { s.node, s.head, s.slowCommits = 170, 101, true }, beginSkip, 341},
		{"with slow commits, before a landmark", func(s *state) { s.node, s.head, s.slowCommits = 4000, 4000, true }, beginSkip, 4096},
		{"during a slow commit", func(s *state) { s.committing, s.goesOnTo = true, 101 }, goOn, 0},
		{"as far ahead of a slow commit as it may be", func(s *state) { s.committing, s.goesOnTo = true, 100 }, endCommit, 0},
		{"at the halt height", func(s *state) { s.node, s.halt = 101, 100 }, drain, 0},
		{"halted", func(s *state) { s.phase = halted }, awaitRestart, 0},
		{"diverged", func(s *state) { s.phase = diverged }, awaitRestart, 0},
	} {
		s := atTheTip()
		c.change(&s)
		if got := next(s); got.verb != c.verb || got.height != c.height || (got.reason != nil) != (c.verb == refuse) {
			t.Errorf("%s: got %+v, want verb %d at height %d", c.name, got, c.verb, c.height)
		}
	}
}

func TestNoCopySkipsAHeightThatItMustCommit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		above := func(base format.Height, name string) format.Height {
			return base + format.Height(rapid.IntRange(0, 600).Draw(t, name))
		}
		flag := func(name string) bool { return rapid.Bool().Draw(t, name) }
		s := atTheTip()
		if flag("new head") {
			s.head++
		}
		s.node, s.halt, s.missed, s.dissent = above(s.head, "node"), above(s.head, "halt"), above(0, "missed"), above(0, "dissent")
		s.newest = above(s.node, "newest")
		s.archive, s.singlesOnly, s.slowCommits, s.offered = flag("archive"), flag("singles"), flag("slow"), flag("offered")

		a := next(s)
		if skips := a.verb == replay || a.verb == beginSkip; skips && (s.archive || s.singlesOnly || s.head < s.dissent || a.height > s.halt) {
			t.Fatalf("%+v leads to %+v", s, a)
		}
		if a.verb == beginCommit && a.height > s.halt {
			t.Fatalf("%+v leads to %+v", s, a)
		}
		if runs := a.verb == run || a.verb == replay; runs && (s.head >= s.node || s.head >= s.halt) {
			t.Fatalf("%+v leads to %+v", s, a)
		}
	})
}
