// Package keeper has validators send the transactions that run an application's work as it falls due.
//
// Nothing runs without a transaction, so due work has receipts, takes its turn and is paid for like any other.
// The validators take turns, so one that is down or unwilling delays it by a turn.
package keeper

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"slices"
	"sync"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/format/schema"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
)

const (
	turnHeights = 16
	// mostLegs bounds the legs that are under way for one application. Each may use a whole meter, or about 10 ms.
	mostLegs = 4
	// patience is how many heights a sending may take to show before it is repeated.
	patience = turnHeights
	// schemaLife is how long a program is taken to have work that falls due, or to have none.
	schemaLife   = 10 * time.Second
	queryTimeout = time.Second
	// stuckStalls is after how many sendings without a step the log first says so.
	stuckStalls = 4
)

// An Executor follows the chain. See execute.Executor.
type Executor interface {
	Height() format.Height
	Await(ctx context.Context, height format.Height) error
	Admit(txs []*format.Tx) []error
	Describe(ctx context.Context, part format.Part) ([]byte, error)
	Query(ctx context.Context, part format.Part, request protocol.QueryRequest) (protocol.QueryResponse, error)
}

// Config is what [Run] works with.
type Config struct {
	Book     *genesis.Book
	Executor Executor
	Time     func() int64 // the chain's, in Unix milliseconds
	Submit   func(ctx context.Context, txs []*format.Tx) []error
	NodeKey  func() ed25519.PrivateKey // the validator's that is in force
	Log      *slog.Logger
}

// An application is what a keeper knows of one.
type application struct {
	described time.Time
	hasAgenda bool

	answer string // to the query, when it last sent
	sent   format.Height
	legs   int // how many that were

	stalls int // sendings in a row that made no step
}

// Run looks for due work at each height of the validator's turns, until ctx ends.
func Run(ctx context.Context, c Config) {
	var applications [format.MaxApps]application
	for c.Executor.Await(ctx, c.Executor.Height()+1) == nil {
		height := c.Executor.Height()
		charter := c.Book.At(height + 1)
		voters := slices.DeleteFunc(slices.Clone(charter.Roster), func(v genesis.Validator) bool { return v.Power == 0 })
		if voters[int(height/turnHeights)%len(voters)].NodeKey != format.AddressOf(c.NodeKey()) {
			continue
		}
		var asking sync.WaitGroup
		for part, tenant := range charter.Applications[:min(len(charter.Applications), len(applications))] {
			if a := &applications[part]; a.hasAgenda || time.Since(a.described) > schemaLife {
				asking.Go(func() { c.tend(ctx, a, format.Part(part), tenant.Name, height) })
			}
		}
		asking.Wait()
	}
}

func (c Config) tend(ctx context.Context, a *application, part format.Part, name string, height format.Height) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	if time.Since(a.described) > schemaLife {
		encoded, _ := c.Executor.Describe(ctx, part) // One that is down is asked again later.
		described, _ := schema.Parse(encoded)
		a.described, a.hasAgenda = time.Now(), described.HasAgenda()
	}
	if !a.hasAgenda {
		return
	}
	call := format.EncodeCall(schema.Due)
	response, err := c.Executor.Query(ctx, part, protocol.QueryRequest{Height: height, Time: c.Time(), Call: call})
	if err != nil {
		return
	}
	g := c.Book.Genesis()
	for i := range a.observe(response.Value, height) {
		draft := format.Draft{Genesis: g.Hash(), Salt: uint64(i), Expiry: height + min(g.Window, patience), Legs: []format.Leg{{App: name, Call: call}}}
		if err := c.send(ctx, draft); a.stalls >= stuckStalls && a.stalls&(a.stalls-1) == 0 {
			c.Log.Warn("work is due and makes no steps: see the receipts of due in the application's history, and that this node key has credit",
				"application", name, "node_key", format.AddressOf(c.NodeKey()).Checksummed(), "tries", a.stalls, "refusal", err)
		}
	}
}

func (c Config) send(ctx context.Context, draft format.Draft) error {
	tx, err := draft.Sign(c.NodeKey())
	if err != nil {
		return err
	}
	if err := c.Executor.Admit([]*format.Tx{tx})[0]; err != nil {
		return err
	}
	return c.Submit(ctx, []*format.Tx{tx})[0]
}

// observe returns how many legs to send, given the answer to the query. They grow while they are seen to get on,
// so a small task costs one transaction, and one that is stuck costs one a turn.
func (a *application) observe(answer []byte, height format.Height) (legs int) {
	switch due, _, _ := format.CutValue(answer); {
	case due != format.Text("true"):
		a.legs, a.stalls = 0, 0
		return 0
	case string(answer) != a.answer:
		a.legs, a.stalls = min(max(2*a.legs, 1), mostLegs), 0
	case height >= a.sent+patience:
		a.legs, a.stalls = 1, a.stalls+1
	default:
		return 0
	}
	a.answer, a.sent = string(answer), height
	return a.legs
}
