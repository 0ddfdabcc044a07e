// Package steps remembers when a node finished each step of its recent heights. Histograms say how long
// a step takes on one node. These times can be compared between nodes, which shows who waited for whom.
package steps

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// A Step is a point on a height's way through one node.
type Step int

// The steps, in their usual order. Only a proposer takes the first two.
const (
	Building     Step = iota // it began to build a megablock
	Proposed                 // its signed proposal left
	Received                 // it began to verify a proposal
	Fetched                  // the proposal's data was checked, on disk and ordered
	Executed                 // every application's result was there, and matched
	Prevoted                 // its prevote for a block left
	Precommitted             // its precommit for a block left
	Decided                  // it had the certificate
	Applied                  // its own state and history had the height
	Count
)

func (s Step) String() string {
	return [Count]string{"building", "proposed", "received", "fetched", "executed", "prevoted", "precommitted", "decided", "applied"}[s]
}

// Times are those of one height, by step, in Unix microseconds. A step that the node did not take has zero.
// One that it took in several rounds has the last time.
type Times struct {
	Height uint64       `json:"height"`
	At     [Count]int64 `json:"at_us"`
}

// Kept is how many heights a [Log] holds: two minutes of them at the default interval, in 80 KB.
const Kept = 1024

// A Log holds the times of the newest heights. It is safe for concurrent use. A nil one notes nothing.
type Log struct {
	mu   sync.Mutex
	ring [Kept]Times
}

// Note records that a step of a height has ended.
func (l *Log) Note(height uint64, step Step, now time.Time) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	slot := &l.ring[height%Kept]
	if slot.Height < height {
		*slot = Times{Height: height}
	}
	if slot.Height == height {
		slot.At[step] = now.UnixMicro()
	}
}

// Above returns the times of the heights above one, lowest first.
func (l *Log) Above(height uint64) []Times {
	l.mu.Lock()
	all := slices.Clone(l.ring[:])
	l.mu.Unlock()
	all = slices.DeleteFunc(all, func(t Times) bool { return t.Height <= height })
	slices.SortFunc(all, func(a, b Times) int { return cmp.Compare(a.Height, b.Height) })
	return all
}
