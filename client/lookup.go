package client

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// A State is how far a transaction has come.
type State int

// The states of a transaction, in the order that it passes through them.
const (
	Unknown State = iota // no height has ordered it
	Pending              // it is ordered, and its receipt will follow
	Final                // it has a receipt
	Pruned               // the nodes no longer keep the heights that would tell
)

func (s State) String() string { return [...]string{"unknown", "pending", "final", "pruned"}[s] }

// A Fate is what has become of a transaction.
type Fate struct {
	State State
	// Receipt is set, and verified, when the state is [Final].
	Receipt *Receipt
	// Height is the receipt's, or else one up to which there is none.
	Height format.Height
	// Certain means that the state is proven, or that more than a third of the
	// power reports it. It is false only if the endpoints could not supply that.
	Certain bool
}

// Lapsed reports whether the transaction can never be ordered, so that it is
// safe to sign anew.
func (f *Fate) Lapsed(id format.ID) bool { return f.Certain && f.claimsLapse(id) }

func (f *Fate) claimsLapse(id format.ID) bool { return f.State == Unknown && f.Height >= id.Expiry() }

// checkLapse fails unless the validator behind an endpoint has signed that
// transactions lapsed. The word of any other endpoint weighs nothing anyway.
func (c *Client) checkLapse(l *link, ids [][]byte, signature []byte) error {
	validator := c.roster.members[l.index].validator
	if len(ids) == 0 || validator == none {
		return nil
	}
	v := c.genesis.Validators[validator]
	if !(format.Lapse{Genesis: c.genesisHash, IDs: ids}).Verify(v.NodeKey, signature) {
		return unverifiable("%s has not signed that the transactions lapsed", v.Name)
	}
	return nil
}

// Lookup finds out what has become of a transaction. A receipt proves itself.
// Any other state does not, so the client asks on until more than a third of the
// power agrees. It ignores [ReadOptions.Height].
func (c *Client) Lookup(ctx context.Context, id format.ID, o ReadOptions) (*Fate, error) {
	o.Height = 0
	fate, err := c.inquire(ctx, id, o)
	if err != nil || fate.Height <= c.Height() {
		return fate, err
	}
	// The caller is about to see that height, so no later read may fall below it.
	o.MinHeight = fate.Height
	if _, err := c.Roots(ctx, o); err != nil {
		return nil, err
	}
	return fate, nil
}

func (c *Client) inquire(ctx context.Context, id format.ID, o ReadOptions) (*Fate, error) {
	r := c.newReading(o)
	request := &apiv1.GetReceiptsRequest{Ids: []string{id.String()}, MinHeight: uint64(r.least), Proof: r.proof()}
	call := func(ctx context.Context, l *link) (account, error) {
		response, err := l.service.GetReceipts(ctx, connect.NewRequest(request))
		if err != nil {
			return account{}, err
		}
		fate, err := r.fate(id, response.Msg)
		if err == nil && fate.claimsLapse(id) {
			err = c.checkLapse(l, [][]byte{id[:]}, response.Msg.GetLapseSignature())
		}
		return account{endpoint: l.index, fate: fate}, err
	}
	first, err := ask(ctx, c, o, call)
	if err != nil || first.fate.Certain {
		return first.fate, err
	}
	o.Route.Retry = o.Route.Retry.or(c.retry)
	retry := o.Route.Retry
	q := inquiry{roster: c.roster, last: first.endpoint}
	q.hear(first)
	for round := 1; ; round++ {
		next := time.Now().Add(retry.After)
		if !retry.fixed() {
			next = next.Add(pauseAfter(round + 1))
		}
		if fate := c.canvass(ctx, &q, o, call); fate != nil {
			return fate, nil
		}
		if round >= retry.Tries {
			return nil, fmt.Errorf("%w: too few validators agree on what became of %s", ErrGaveUp, id)
		}
		if !wait.Sleep(ctx, time.Until(next)) {
			return nil, context.Cause(ctx)
		}
	}
}

func (r reading) fate(id format.ID, reply *apiv1.GetReceiptsResponse) (*Fate, error) {
	if len(reply.GetFates()) != 1 {
		return nil, unverifiable("%d fates for one ID", len(reply.GetFates()))
	}
	told := reply.GetFates()[0]
	fate := &Fate{Height: format.Height(told.GetHeight())}
	switch told.GetState() {
	case apiv1.Fate_STATE_UNKNOWN:
		fate.State = Unknown
	case apiv1.Fate_STATE_PENDING:
		fate.State = Pending
	case apiv1.Fate_STATE_PRUNED:
		fate.State = Pruned
	case apiv1.Fate_STATE_FINAL:
		receipt, err := r.receipt(id, told.GetReceipt().GetProof(), reply.GetCertificates())
		if err != nil {
			return nil, err
		}
		return &Fate{State: Final, Receipt: receipt, Height: receipt.Height, Certain: true}, nil
	default:
		return nil, unverifiable("a fate without a state")
	}
	return fate, r.check(told.GetHeight())
}

func (r reading) receipt(id format.ID, encoded []byte, certificates []*apiv1.Certificate) (*Receipt, error) {
	parsed, err := format.ParseReceipt(encoded)
	if err != nil {
		return nil, unverifiable("receipt: %w", err)
	}
	if parsed.ID != id {
		return nil, unverifiable("a receipt for another transaction")
	}
	var evidence []byte
	if len(certificates) > 0 {
		evidence = certificates[0].GetEncoding()
	}
	certificate, err := r.certificate(uint64(parsed.Height), evidence)
	if err != nil {
		return nil, err
	}
	return certificate.receipt(parsed)
}

// An account is one endpoint's reply to a lookup.
type account struct {
	endpoint int
	fate     *Fate
}

// An inquiry tallies accounts of a transaction that is not known to be final.
type inquiry struct {
	roster *roster
	last   int // the endpoint that was heard last
	heard  testimony
	// For each state, who reports it, and the lowest of their heights.
	claims  [Pruned + 1]testimony
	heights [Pruned + 1]format.Height
}

func (q *inquiry) hear(a account) {
	state := a.fate.State
	if len(q.claims[state].witnesses) == 0 || a.fate.Height < q.heights[state] {
		q.heights[state] = a.fate.Height
	}
	q.claims[state].add(q.roster, a.endpoint)
	q.heard.add(q.roster, a.endpoint)
	q.last = a.endpoint
}

// leading returns the state with the most power behind it.
func (q *inquiry) leading() (best State) {
	for state := range q.claims {
		if claim := q.claims[state]; len(claim.witnesses) > 0 && claim.power >= q.claims[best].power {
			best = State(state)
		}
	}
	return best
}

// verdict returns the fate, or nil while more endpoints should be heard.
func (q *inquiry) verdict() *Fate {
	state := q.leading()
	certain := q.claims[state].convincing(q.roster)
	if !certain && !q.heard.unanimous(q.roster) {
		return nil
	}
	return &Fate{State: state, Height: q.heights[state], Certain: certain}
}

// canvass asks endpoints that have not been heard, each once, and only as many
// at a time as could settle the inquiry. Unless the timetable is fixed, it stops
// counting on those that are slow. It returns nil if it runs out of endpoints.
func (c *Client) canvass(ctx context.Context, q *inquiry, o ReadOptions, call func(context.Context, *link) (account, error)) *Fate {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		replies = make(chan reply[account])
		asked   = make([]bool, len(c.links))
		open    int               // calls under way
		hoped   = map[int]int64{} // the power of those that are counted on
		overdue <-chan time.Time
	)
	spent := func(endpoint int) bool { return asked[endpoint] || q.heard.includes(endpoint) }
	for q.verdict() == nil {
		for q.claims[q.leading()].power+sum(hoped) <= c.roster.totalPower/3 {
			endpoint := c.roster.another(choice{duty: answering, route: o.Route, previous: q.last, spent: spent}, time.Now())
			if endpoint == none {
				break
			}
			asked[endpoint] = true
			open++
			hoped[endpoint] = c.roster.members[endpoint].power
			o.noteAttempt(endpoint)
			go deliver(ctx, c.links[endpoint], o.Route.Retry.timeout(), call, replies)
			if !o.Route.Retry.fixed() {
				overdue = time.After(readPatience(c.roster.trip(endpoint), 1))
			}
		}
		if open == 0 {
			return nil
		}
		select {
		case <-ctx.Done():
			return nil
		case <-overdue:
			clear(hoped)
		case r := <-replies:
			open--
			delete(hoped, r.endpoint)
			switch {
			case ctx.Err() != nil:
				return nil
			case r.err != nil:
				c.noteSetback(o, r.endpoint, r.err, time.Now())
			case r.result.fate.State == Final:
				return r.result.fate
			default:
				q.hear(r.result)
			}
		}
	}
	return q.verdict()
}

func sum(powers map[int]int64) (total int64) {
	for _, power := range powers {
		total += power
	}
	return total
}
