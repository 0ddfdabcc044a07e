package api

import (
	"context"
	"runtime"
	"time"

	"tidewater.example/megablock/internal/base/cputime"
	"tidewater.example/megablock/internal/base/fair"
	"tidewater.example/megablock/internal/base/wait"
)

const (
	// Answers may take one of budgetShare cores, and what they leave is saved for
	// budgetSavings. A smaller machine gets one core all the same.
	budgetShare   = 4
	budgetSavings = 2 * time.Second
	// With what they have yet to pay for, all hosts together may take ceilingPercent of that. It is
	// over 100, so that hosts which go on paying their debts cannot keep the others at the ceiling.
	ceilingPercent = 150
	// The ceiling spares so many times the largest debt, which is more than one host can have.
	sparedDebts = 8
	// maxDebts bounds the table of debts. Only that many debtors can fill it, and they could as well take new addresses.
	maxDebts = 16 << 10
	// ceilingPoll is the least wait between two looks at the ceiling.
	ceilingPoll = 5 * time.Millisecond

	// The node cannot see an application's processor time, so it charges about what a
	// query, or a leg of a dry run, takes on the kit.
	queryCost = 150 * time.Microsecond
	legCost   = 500 * time.Microsecond
	// keyCost is that of proving one of many keys, and of checking the proof.
	keyCost = 25 * time.Microsecond
	// pastQueryCost is that of a query at a height which the kit may read from its disk.
	pastQueryCost = 4 * time.Millisecond
	// replyByteCost is that of sending a byte, which comes after the turn.
	replyByteCost = 2 * time.Nanosecond
)

// cores is read before package spare adds its threads.
var cores = runtime.GOMAXPROCS(0)

// A kind of work has a debt of its own, so that a host's flood of one delays none of its others.
type kind int

const (
	polling   kind = iota + 1 // statuses, roots, certificates and receipts
	following                 // megablocks
	querying
	dryRunning
	submitting // only the lookups of fates, since the lane bounds admission
)

// turns has those of each kind that the node works on itself. No two share any, since
// a host holds its own while it pays. The other kinds take turns at each application.
var turns = map[kind]resource{polling: reads, following: megablocks, submitting: recalls}

// A debtor gets an equal share of the budget, and may use what the others leave.
type debtor struct {
	host string
	kind kind
}

// A budget is the processor time that answers may take, in nanoseconds.
//
// A turn is paid for afterwards, so debts alone would not stop addresses that never come back.
// Every charge therefore counts against a ceiling too, which the kinds of work share.
type budget struct {
	*fair.Rate[debtor]
	ceiling          *fair.Rate[kind]
	ceilingPerSecond int
}

func newBudget(cores int) *budget {
	cores = max(cores, budgetShare)
	perSecond, savings := cores*int(time.Second)/budgetShare, cores*int(budgetSavings)/budgetShare
	most := perSecond * ceilingPercent / 100
	return &budget{fair.NewRate[debtor](perSecond, savings), fair.NewRate[kind](most, savings), most}
}

// Charge adds the cost of work that is already done to a debt, and counts it against the ceiling.
// The ceiling lets debts grow faster than they are paid, so while the table is full only the ceiling counts.
func (b *budget) Charge(d debtor, cost int) {
	if b.Debtors() < maxDebts {
		b.Rate.Charge(d, cost)
	}
	b.ceiling.Charge(d.kind, cost)
}

// overrun returns for how long at least a kind of work is above the ceiling. That takes more
// than [sparedDebts] debtors, since the ceiling is never owed more than they owe together, unless they have filled the table.
func (b *budget) overrun(k kind) time.Duration {
	owed := b.ceiling.Owed(k)
	if owed > 0 {
		owed -= sparedDebts * b.MostOwed()
	}
	return time.Duration(float64(owed) / float64(b.ceilingPerSecond) * float64(time.Second))
}

// awaitRoom reports whether a kind of work is below the ceiling within [maxQueueWait].
func (b *budget) awaitRoom(ctx context.Context, k kind) bool {
	for deadline := time.Now().Add(maxQueueWait); ; {
		overrun := b.overrun(k)
		if overrun <= 0 {
			return true
		}
		if left := time.Until(deadline); left <= 0 || !wait.Sleep(ctx, min(max(overrun, ceilingPoll), left)) {
			return false
		}
	}
}

// pay waits until a call's host has paid its debt for a kind of work, and cost.
// The bytes of the call's replies are then added to that debt.
func (s *Server) pay(ctx context.Context, k kind, cost time.Duration) error {
	c := callOf(ctx)
	ctx, cancel := context.WithTimeout(ctx, maxQueueWait)
	defer cancel()
	if s.budget.Take(ctx, c.debtor(k), int(cost)) != nil {
		return s.overdrawn(c.debtor(k))
	}
	c.kind = k
	return nil
}

// work begins a turn whose cost is known only afterwards: the processor time of this
// goroutine, which must call done.
//
// The debt is paid once the host has a turn of its own, so that it can overdraw by no
// more than those, and before it has the node's, so that it keeps nobody else waiting.
// The ceiling comes last, so that all hosts together can overdraw it by no more than the node's turns.
func (s *Server) work(ctx context.Context, k kind) (done func(), err error) {
	c, node, r := callOf(ctx), s.connections.node, turns[k]
	releaseOwn, err := c.quotas.take(ctx, r, node, maxQueueWait)
	if err != nil {
		return nil, s.overdrawn(c.debtor(k))
	}
	if err := s.pay(ctx, k, 0); err != nil {
		releaseOwn()
		return nil, err
	}
	releaseShared, err := node.take(ctx, r, nil, maxQueueWait)
	if err != nil {
		releaseOwn()
		return nil, err
	}
	// Members are few, so their debts bound them.
	if s.ServesAnyone() && !s.budget.awaitRoom(ctx, k) {
		releaseShared()
		releaseOwn()
		return nil, errBusy
	}
	stop := cputime.Start()
	return func() {
		s.budget.Charge(c.debtor(k), int(stop()))
		releaseShared()
		releaseOwn()
	}, nil
}

// overdrawn refuses a call that has waited behind its own host, until the debt is paid.
func (s *Server) overdrawn(d debtor) refusal {
	why := errOverBudget
	why.retryAfter = s.budget.Delay(d).Truncate(retryGrain) + retryGrain
	return why
}

func (c *call) debtor(k kind) debtor { return debtor{c.holder.Host, k} }

// chargeReply charges for sending a reply. The door has done so for a small one.
func (c *call) chargeReply(size int) {
	if !c.terms.duplex && c.kind != 0 && size > smallWriteBytes {
		c.budget.Charge(c.debtor(c.kind), size*int(replyByteCost))
	}
}
