package execute

import (
	"math/bits"
	"slices"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/execute/replica"
	"tidewater.example/megablock/internal/execute/schedule"
	"tidewater.example/megablock/internal/rules/bundle"
)

// Legs run only in an application that has no single left to run. One that is nearly always busy is a few
// segments behind at every height, so a proposer that never waited for it would never run its bundles.
// But the wait delays the users of all other applications. So it is rationed, and made only for
// an application that has bundles waiting and is expected to finish in time.

// mostBusyWait bounds the work that a proposer waits for a busy application to finish.
const mostBusyWait = 500 * time.Millisecond

// busyAllowance returns how much work a busy application may have left, for a height to wait for it. That is one block
// interval at every second height, two at every fourth, and so on. So the longer waits are the rarer ones.
// They depend on the height alone, so that voters expect them, and the applications of one bundle get theirs together.
func busyAllowance(height format.Height, interval time.Duration) time.Duration {
	const mostDoublings = 16 // against an overflow
	return min(interval<<min(bits.TrailingZeros64(uint64(height)), mostDoublings)/2, mostBusyWait)
}

// busyWork returns how long the height is expected to wait for busy applications. Its cut is not known yet,
// and is taken to bring each as much as its last segment did.
func (h *openHeight) busyWork() (work time.Duration) {
	if h.below == nil {
		return 0
	}
	left, allowance := h.below.settlement.Left(), busyAllowance(h.height, h.x.interval())
	for _, a := range h.apps {
		if int(a.Part) >= len(left.Queues) || len(left.Queues[a.Part]) == 0 || left.Waiting.Touching(a.Part) == 0 {
			continue
		}
		backlog := replica.SegmentTasks(left.Queues[a.Part])
		if remaining, known := a.Remaining(h.bases()[a.Part], backlog); known {
			if remaining += a.Expected(backlog[len(backlog)-1]); remaining <= allowance {
				work = max(work, remaining)
			}
		}
	}
	return work
}

// awaitsBusy reports whether to wait for all the tasks of an application that is behind, for its bundles' sake.
func (p *proposal) awaitsBusy(a *replica.Replica, tasks []*replica.Task) bool {
	if p.ordering.Waiting.Touching(a.Part) == 0 || p.frugal || !p.reliance[a.Part].takesNewWork() {
		return false
	}
	remaining, known := a.Remaining(p.bases[a.Part], tasks)
	return known && remaining <= min(busyAllowance(p.open.height, p.x.interval()), p.round.Budget.Patience)
}

// A proposer waits for an application's new singles for twice as long as any other's take, a costlyPart
// of the block interval more, and ampleWork for each. So a slow machine or a high rate makes none of them costly.
const (
	costlyPart = 4
	ampleWork  = 50 * time.Microsecond
)

// tooCostly returns the application, if any, whose singles would hold up the users of all the others, as a flood that
// burns gas does. Its own then settle a few heights later, once a quorum has run them.
func (p *proposal) tooCostly() bundle.Set {
	var (
		slowest         *replica.Replica
		longest, second time.Duration
		singles, inUse  int
	)
	for _, a := range p.open.apps {
		var expected time.Duration
		var size int
		if runnable := p.ordering.Runnable(a.Part); len(runnable) > 0 {
			newest := replica.SegmentTasks(runnable[len(runnable)-1:])[0]
			expected, size = a.Expected(newest), newest.Size()
		}
		if second = max(second, min(expected, longest)); expected > longest {
			slowest, longest, singles = a, expected, size
		}
		if size > 0 || a.IsInUse() {
			inUse++
		}
	}
	allowed := 2*second + p.x.interval()/costlyPart + time.Duration(singles)*ampleWork
	if inUse < 2 || longest <= allowed || p.awaitsBusy(slowest, replica.SegmentTasks(p.ordering.Runnable(slowest.Part))) {
		return 0
	}
	return bundle.Set(0).With(slowest.Part)
}

const (
	// Costly legs may add a costlyLegsPart to the wait for a receipt, and take as much of a block interval.
	costlyLegsPart = 5
	// legRuns is how often legs run on a receipt's way: twice to find their purses, and once at the voters.
	legRuns = 3
	// receiptTrips is the trips on that way: of the batch, the proposal and two votes. A block interval comes on top.
	receiptTrips = 4
	// bystanderMemory is for how long an application's last single counts. The next would otherwise meet the heights that are under way.
	bystanderMemory = time.Minute
)

// quotas bounds the bundles of each application whose legs would hold up the users of others. As in [proposal.tooCostly], a slow
// machine makes none costly. But they are compared with a typical other application, so that floods in two do not excuse each other.
func (p *proposal) quotas() (quotas schedule.Quotas) {
	loads := make([]replica.Load, len(p.open.apps))
	for part, a := range p.open.apps {
		loads[part] = a.Load()
	}
	for _, a := range p.open.apps {
		cost, waiting := loads[a.Part].Bundle-ampleWork, p.ordering.Waiting.Touching(a.Part)
		if cost <= 0 || waiting == 0 {
			continue
		}
		calls, hasBystanders := []time.Duration{}, waiting < p.ordering.Waiting.Len()
		for _, other := range p.open.apps {
			if other != a && other.IsInUse() {
				calls = append(calls, loads[other.Part].Call)
			}
			hasBystanders = hasBystanders || other != a && time.Since(loads[other.Part].Singles) < bystanderMemory
		}
		receipt := p.x.interval() + receiptTrips*p.round.Budget.MeasuredTrip
		allowed := min(p.x.interval(), receipt/legRuns) / costlyLegsPart
		if slices.Sort(calls); len(calls) > 0 {
			allowed += 2 * calls[(len(calls)-1)/2]
		}
		if quota := int(allowed / cost); hasBystanders && quota < waiting {
			quotas.Set(a.Part, quota)
		}
	}
	return quotas
}
