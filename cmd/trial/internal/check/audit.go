package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"tidewater.example/megablock/cmd/trial/internal/model"
	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/format"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// The extent of the final audit. Keys and receipts are divided among the
// validators, each of which gets a draw of its own, so that it takes a few
// seconds whatever their number.
const (
	auditKeys     = 40_000
	auditReceipts = 16_384
	auditProbed   = 128 // keys, on top of auditKeys, that every validator is asked for
	auditCalls    = 512 // at once; a far validator answers a dozen a second on each
	lookupIDs     = 64  // in one call
	lookupCalls   = 8   // at once to one validator, which is as many as it works on
)

const (
	// patience is how long the audit waits for something that makes no progress.
	patience   = 20 * time.Second
	pollPeriod = 50 * time.Millisecond
)

// callsEach returns how many calls the audit has open to each of so many validators.
func callsEach(validators int) int { return max(auditCalls/validators, 16) }

var errStalled = fmt.Errorf("no progress for %v", patience)

// Audit implements [record.Witness].
func (c *Checker) Audit(ctx context.Context) record.Testimony {
	// Some may be of validators that the replay has yet to learn of. If it never does, they are false.
	if early := c.receipts.check(&c.received); early > 0 {
		if err := c.awaitReplay(ctx, early); c.receipts.check(&c.received) > 0 {
			c.findings.lapse("receipts up to height %d name unknown validators: %v", early, err)
		}
	}
	if height, ok := c.catchUp(ctx); ok {
		c.auditValidators(ctx, height)
	}
	var roots []record.Root
	c.inspect(func(r *replay) {
		roots = slices.Clone(r.roots)
		c.config.Log.Info("checked", "heights", len(roots), "transactions", r.counts.transactions, "outputs", r.counts.outputs, "receipts", c.receipts.count(), "reads", r.counts.reads,
			"signers", r.signing.verdict, "heard", r.counts.heard, "paid", r.charging.String(), "charters", len(r.charters.Announced()), "suspended", r.counts.suspended)
	})
	return record.Testimony{Findings: c.findings.all(), Roots: roots}
}

// catchUp waits until the replay has passed all that clients have seen, and
// returns its height.
func (c *Checker) catchUp(ctx context.Context) (height format.Height, ok bool) {
	committed := c.commits.newest()
	target := max(committed, 1)
	c.inspect(func(r *replay) {
		for height := range r.waiting {
			target = max(target, height)
		}
	})
	err := c.awaitReplay(ctx, target)
	c.inspect(func(r *replay) { height = r.model.Height() })
	switch {
	case errors.Is(err, errStalled) && height < committed:
		c.judgeUnserved(ctx, height+1)
	case err != nil:
		c.inspect(func(r *replay) { r.findings.lapse("the checker reached only height %d of %d: %v", height, target, err) })
	}
	return height, err == nil
}

// judgeUnserved fails the run for a committed height that the checker could not read.
// It tells a slow height from a lost one by asking everyone once, with all its patience.
func (c *Checker) judgeUnserved(ctx context.Context, height format.Height) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var (
		asking sync.WaitGroup
		served atomic.Bool
	)
	request := &apiv1.GetMegablockRequest{Height: uint64(height), WithTransactions: true}
	for _, v := range c.validators.all {
		asking.Go(func() {
			reply, err := v.GetMegablock(ctx, connect.NewRequest(request))
			if err != nil {
				return
			}
			if _, err := c.open(reply.Msg.GetMegablock(), height); err == nil {
				served.Store(true)
				cancel()
			}
		})
	}
	asking.Wait()
	if served.Load() {
		c.findings.violate(record.RuleService, "height %d is not lost, but no validator streams it within %v", height, mostSilence)
		return
	}
	c.findings.violate(record.RuleFinality, "height %d was committed, and after the faults no validator serves it", height)
}

func (c *Checker) awaitReplay(ctx context.Context, target format.Height) error {
	return await(ctx, target, func() (height format.Height, _ error) {
		c.inspect(func(r *replay) { height = r.model.Height() })
		return height, c.findings.err()
	})
}

// await polls until a height reaches target, or stands still for too long. Time
// in which the checker itself did not run is not held against the network.
func await(ctx context.Context, target format.Height, poll func() (format.Height, error)) error {
	var (
		best  format.Height
		still time.Duration
	)
	for polled := time.Now(); ; {
		height, err := poll()
		still, polled = still+min(time.Since(polled), callTimeout), time.Now()
		switch {
		case err != nil || height >= target:
			return err
		case height > best:
			best, still = height, 0
		case still > patience:
			return errStalled
		}
		if !sleep(ctx, pollPeriod) {
			return context.Cause(ctx)
		}
	}
}

// auditValidators questions every validator. No fault is in force, so all must
// tell the truth; but only the honest ones are bound to have recovered.
func (c *Checker) auditValidators(ctx context.Context, height format.Height) {
	var (
		audits  sync.WaitGroup
		audited atomic.Int32
	)
	accounts, firstRows := c.dealRows(len(c.validators.last))
	for i, v := range c.validators.last {
		audits.Go(func() {
			rows := func(ctx context.Context) error { return c.auditCredit(ctx, v, accounts[i], max(height, firstRows)) }
			switch err := c.auditValidator(ctx, v, height, rows); {
			case err == nil:
				audited.Add(1)
			case v.honest:
				c.findings.lapse("%s could not be audited: %v", v, err)
			default:
				c.config.Log.Warn("not audited", "validator", v.index, "error", err)
			}
		})
	}
	if audits.Wait(); audited.Load() == 0 {
		c.findings.lapse("no validator could be audited")
	}
}

func (c *Checker) auditValidator(ctx context.Context, v *validator, height format.Height, auditRows func(context.Context) error) error {
	if err := c.awaitValidator(ctx, v, height); err != nil {
		return err
	}
	// A validator may be far away, so the audits overlap.
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(5 + lookupCalls)
	group.Go(func() error { return auditRows(ctx) })
	group.Go(func() error { return c.auditLinks(ctx, v, height) })
	group.Go(func() error { return c.auditSigners(ctx, v) })
	group.Go(func() error { return c.auditState(ctx, v, height) })
	group.Go(func() error { return c.auditRoots(ctx, v, height) })
	for receipts := range slices.Chunk(c.receipts.sample(auditReceipts/len(c.validators.last)), lookupIDs) {
		group.Go(func() error { return c.auditReceipts(ctx, v, height, receipts) })
	}
	return group.Wait()
}

// awaitValidator waits until a validator and all its applications have a height.
func (c *Checker) awaitValidator(ctx context.Context, v *validator, height format.Height) error {
	state, restoring := "it does not answer", false
	poll := func() (format.Height, error) {
		status, err := call(ctx, v.GetStatus, &apiv1.GetStatusRequest{})
		if restoring = status.GetPhase() == apiv1.Phase_PHASE_RESTORING; err != nil {
			return 0, nil // it may be starting
		}
		if status.GetPhase() == apiv1.Phase_PHASE_DISSENTING && v.honest {
			c.findings.violate(record.RuleAgreement, "%s computed roots that differ from the committed ones: %s", v, status.GetDetail())
			return 0, errors.New("it dissents")
		}
		reached := status.GetHeight()
		for _, app := range status.GetApplications() {
			reached = min(reached, app.GetHeight())
		}
		state = fmt.Sprintf("%v at height %d of %d: %s", status.GetPhase(), reached, height, status.GetDetail())
		return format.Height(reached), nil
	}
	err := await(ctx, height, poll)
	for restoring && errors.Is(err, errStalled) { // a snapshot brings no height until it is whole
		err = await(ctx, height, poll)
	}
	if errors.Is(err, errStalled) && c.nobodyHas(ctx, height) {
		c.findings.violate(record.RuleFinality, "height %d was committed, and after the faults no validator has it", height)
	}
	if err != nil {
		return fmt.Errorf("%w (%s)", err, state)
	}
	return nil
}

// nobodyHas reports whether no validator says that it has a height.
func (c *Checker) nobodyHas(ctx context.Context, height format.Height) bool {
	return !slices.ContainsFunc(c.validators.shuffled(), func(v *validator) bool {
		status, err := call(ctx, v.GetStatus, &apiv1.GetStatusRequest{})
		return ctx.Err() != nil || err == nil && format.Height(status.GetHeight()) >= height
	})
}

// call makes one call within [callTimeout].
func call[Request, Reply any](ctx context.Context, method func(context.Context, *connect.Request[Request]) (*connect.Response[Reply], error), request *Request) (*Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	reply, err := method(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return reply.Msg, nil
}

// persist repeats a call that a busy validator fails, for as long as there is patience.
func persist[T any](ctx context.Context, try func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		result, err := try(ctx)
		if err == nil || !sleep(ctx, pollPeriod) {
			return result, err
		}
	}
}

// auditSigners looks for proof, held by an honest validator, that another has signed twice.
// While few do that the chain is none the worse, so nothing else would show it.
func (c *Checker) auditSigners(ctx context.Context, v *validator) error {
	if !v.honest {
		return nil
	}
	status, err := persist(ctx, func(ctx context.Context) (*apiv1.GetStatusResponse, error) {
		return call(ctx, v.GetStatus, &apiv1.GetStatusRequest{})
	})
	for _, offence := range status.GetEquivocations() {
		for _, signer := range c.validators.honest {
			if slices.Concat(c.config.Genesis.Validators, c.config.Successors)[signer.index].Name == offence.GetValidator() {
				c.findings.violate(record.RuleAgreement, "%s signed twice: %s holds two of its %ss for height %d, round %d",
					signer, v, offence.GetKind(), offence.GetHeight(), offence.GetRound())
			}
		}
	}
	return err
}

// auditRoots compares the newest roots. The rig collects those of every height.
func (c *Checker) auditRoots(ctx context.Context, v *validator, height format.Height) error {
	reply, err := persist(ctx, func(ctx context.Context) (*apiv1.GetRootsResponse, error) {
		return call(ctx, v.GetRoots, &apiv1.GetRootsRequest{MinHeight: uint64(height)})
	})
	if err != nil {
		return fmt.Errorf("roots: %w", err)
	}
	texts := []string{reply.GetCombinedRoot()}
	for _, part := range reply.GetParts() {
		texts = append(texts, part.GetStateRoot(), part.GetResultsRoot())
	}
	hashes := make([]format.Hash, len(texts))
	for i, text := range texts {
		_ = hashes[i].UnmarshalText([]byte(text)) // a malformed root shows as a wrong one
	}
	at := format.Height(reply.GetHeight())
	if err := c.awaitReplay(ctx, at); err != nil {
		return err
	}
	c.inspect(func(r *replay) { r.judgeRoots(v.String(), at, record.NewRoot(at, hashes...)) })
	return nil
}

// auditReceipts asks again for receipts that clients were given.
func (c *Checker) auditReceipts(ctx context.Context, v *validator, height format.Height, receipts []format.Receipt) error {
	request := &apiv1.GetReceiptsRequest{MinHeight: uint64(height), Proof: &apiv1.Proof{}}
	for _, receipt := range receipts {
		request.Ids = append(request.Ids, receipt.ID.String())
	}
	getStatus := func(ctx context.Context) (*apiv1.GetStatusResponse, error) {
		return call(ctx, v.GetStatus, &apiv1.GetStatusRequest{})
	}
	before, err := persist(ctx, getStatus)
	if err != nil {
		return err
	}
	var (
		reply  *apiv1.GetReceiptsResponse
		status = before
	)
	// A validator that has skipped heights answers once it has fetched them, which is progress like any other.
	for reply == nil {
		left, refused := status.GetBackfillHeights(), error(nil)
		reply, refused = persist(ctx, func(ctx context.Context) (*apiv1.GetReceiptsResponse, error) {
			return call(ctx, v.GetReceipts, request)
		})
		if status, err = persist(ctx, getStatus); refused != nil && (err != nil || status.GetBackfillHeights() >= left) {
			return fmt.Errorf("receipts: %w (it had %d heights to fetch)", refused, left)
		} else if err != nil {
			return err
		}
	}
	if len(reply.GetFates()) != len(receipts) {
		return fmt.Errorf("%d fates for %d IDs", len(reply.GetFates()), len(receipts))
	}
	// Pruning raises the oldest height meanwhile, and a backfill lowers it.
	oldest := max(before.GetOldestHeight(), status.GetOldestHeight())
	for i, fate := range reply.GetFates() {
		given := receipts[i]
		again, err := format.ParseReceipt(fate.GetReceipt().GetProof())
		if err == nil {
			err = again.Attach(fate.GetReceipt().GetOutputs())
		}
		switch state := fate.GetState(); {
		case state == apiv1.Fate_STATE_PRUNED && (uint64(given.Height) < oldest || !v.honest):
			// A repaired application skips heights, whatever the retention.
		case state != apiv1.Fate_STATE_FINAL:
			c.findings.violate(record.RuleFinality, "the receipt of %s at height %d is lost: %s, which keeps heights %d to %d, says %v",
				given.ID, given.Height, v, oldest, status.GetHeight(), state)
		case err != nil || !sameReceipt(given, again):
			c.findings.violate(record.RuleFinality, "the receipt of %s changed: it was %v at height %d, and on %s is %v at %d",
				given.ID, given.Outcome, given.Height, v, again.Outcome, again.Height)
		}
	}
	return nil
}

func sameReceipt(a, b format.Receipt) bool {
	return a.ID == b.ID && a.Outcome == b.Outcome && a.Height == b.Height && a.Part == b.Part && a.Ordered == b.Ordered && a.Index == b.Index
}

// auditState compares a validator's newest state with the model's. If it can
// read every key that was ever written, it also knows the real books: they are
// the model's, which balance, and the differences. That fails after a fork, since the
// other branch wrote keys that the model has never heard of.
func (c *Checker) auditState(ctx context.Context, v *validator, height format.Height) error {
	var (
		keys, probed []model.Key
		all          bool
	)
	c.inspect(func(r *replay) {
		keys, all = r.model.Sample(auditKeys / len(c.validators.last))
		probed = r.probed
	})
	if !all {
		keys = append(keys, probed...)
	}
	reads := make([]reading, len(keys))
	group, asking := errgroup.WithContext(ctx)
	group.SetLimit(callsEach(len(c.validators.all)))
	for i, key := range keys {
		group.Go(func() (err error) {
			reads[i], err = persist(asking, func(ctx context.Context) (reading, error) {
				return v.read(ctx, key, record.Read{MinHeight: height})
			})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("state: %w", err)
	}
	newest := height
	for _, read := range reads {
		newest = max(newest, read.Height)
	}
	if err := c.awaitReplay(ctx, newest); err != nil {
		return err
	}
	var excess model.Amounts
	c.inspect(func(r *replay) {
		for _, read := range reads {
			r.checkHeight(read)
			excess = excess.Plus(r.judgeValue(read))
		}
		r.counts.reads += len(reads)
	})
	if all && !c.findings.forked.Load() && excess != (model.Amounts{}) {
		c.findings.violate(record.RuleAtomicity, "supply is not conserved: the books on %s differ from it by %v", v, excess)
	}
	return nil
}
