package cometrpc

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/encoding/protowire"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

const (
	interval = 100 * time.Millisecond
	patience = 30 * time.Second
)

type payment struct {
	account    string
	sequence   int
	lastHeight format.Height
	hidesKey   bool
	unordered  bool // it spends no sequence, and no simulation knows whether it has applied
	memo       string
	// failsIn is where it gets another module's code 32: in its "message", or in a "decorator" before that.
	failsIn string
}

// A chain stands for a network with a Cosmos SDK application, in fake time.
type chain struct {
	t       *testing.T
	gateway http.Handler
	began   time.Time
	// delay is how long a payment's envelope takes to be ordered.
	delay func(payment) time.Duration

	mu        sync.Mutex
	payments  map[string]payment // by their bytes
	sequences map[string]int
	poor      bool // nobody can pay a fee
	closed    bool // no node admits anything
	blind     bool // no node simulates
	screens   bool // ProcessProposal checks sequences
	pruned    bool // no node has the history
	history   []client.Entry
	admitted  map[format.ID]chan *client.Receipt
	published []payment
	applied   []payment
	receipts  map[format.ID]*client.Receipt
}

func onChain(t *testing.T, test func(*chain)) {
	synctest.Test(t, func(t *testing.T) {
		c := &chain{t: t, began: time.Now(), payments: map[string]payment{}, sequences: map[string]int{}, receipts: map[format.ID]*client.Receipt{}}
		c.delay = func(payment) time.Duration { return 3 * interval }
		c.admitted = map[format.ID]chan *client.Receipt{}
		c.gateway = Handler(t.Context(), Config{Network: c, Application: "cosmos", Wrap: c.wrap, Timeout: patience})
		test(c)
	})
}

func (c *chain) height() format.Height { return format.Height(time.Since(c.began)/interval) + 1 }

func field(number protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), value)
}

func number(number protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(nil, number, protowire.VarintType), value)
}

func (c *chain) sign(p payment) types.Tx {
	signer := number(3, uint64(p.sequence))
	if !p.hidesKey {
		signer = append(field(1, []byte(p.account)), signer...)
	}
	body := append(field(2, []byte(p.memo)), number(3, uint64(p.lastHeight))...)
	if p.unordered {
		body = append(body, number(4, 1)...)
	}
	tx := slices.Concat(field(1, body), field(2, field(1, signer)), field(3, []byte(p.account)))
	c.mu.Lock()
	defer c.mu.Unlock()
	c.payments[string(tx)] = p
	return tx
}

// run settles a payment in a stranger's envelope. The lock is held.
func (c *chain) run(p payment) {
	for call, signed := range c.payments {
		if signed == p {
			c.settle(must.Get(c.wrap([]byte(call), 0)))
		}
	}
}

// settle runs an envelope. The lock is held.
func (c *chain) settle(tx *format.Tx) *client.Receipt {
	receipt := &client.Receipt{Receipt: format.Receipt{ID: tx.ID, Height: c.height() + 1, Outcome: c.execute(c.payments[string(tx.Legs[0].Call)])}}
	c.history = append(c.history, client.Entry{Receipt: receipt, Tx: tx})
	return receipt
}

// Sync takes until the next height, which has the receipts of all that has run.
func (c *chain) Sync(context.Context) (format.Height, error) {
	time.Sleep(interval)
	return c.height(), nil
}

// History gives a page of one height.
func (c *chain) History(_ context.Context, q client.HistoryQuery, _ client.ReadOptions) (*client.HistoryPage, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pruned {
		return nil, &client.Error{Code: apiv1.ErrorCode_ERROR_CODE_PRUNED}
	}
	entries := slices.DeleteFunc(slices.Clone(c.history), func(e client.Entry) bool { return e.Height != q.Cursor.Height })
	return &client.HistoryPage{Entries: entries, Next: format.Cursor{Height: q.Cursor.Height + 1}}, nil
}

func (c *chain) isOutOfSequence(p payment) bool {
	return !p.unordered && p.sequence != c.sequences[p.account]
}

// execute is the application. The lock is held.
func (c *chain) execute(p payment) format.Outcome {
	c.published = append(c.published, p)
	switch {
	case c.isOutOfSequence(p) && c.screens:
		return format.Outcome{Status: format.Rejected, Code: "abci_screened"}
	case c.isOutOfSequence(p) || p.failsIn != "":
		return format.Outcome{Status: format.Rejected, Code: "abci_32", Reason: "the application returned code 32"}
	case p.unordered && slices.Contains(c.applied, p):
		return format.Outcome{Status: format.Rejected, Code: "abci_18", Reason: "the application returned code 18"}
	case c.poor:
		return format.Outcome{Status: format.Rejected, Code: "abci_5", Reason: "the application returned code 5"}
	}
	if !p.unordered {
		c.sequences[p.account]++
	}
	c.applied = append(c.applied, p)
	return format.Outcome{Status: format.Applied}
}

func (c *chain) wrap(call []byte, last format.Height) (*format.Tx, error) {
	expiry := c.height() + 1000
	if last != 0 {
		expiry = min(expiry, last)
	}
	return format.Draft{Salt: rand.Uint64(), Expiry: expiry, Legs: []format.Leg{{App: "cosmos", Call: call}}}.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
}

func (c *chain) SubmitSigned(ctx context.Context, tx *format.Tx) (*client.Receipt, error) {
	c.mu.Lock()
	settled, closed := c.admitted[tx.ID], c.closed
	if settled == nil && !closed {
		settled = make(chan *client.Receipt, 1)
		c.admitted[tx.ID] = settled
		p := c.payments[string(tx.Legs[0].Call)]
		time.AfterFunc(c.delay(p), func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			if c.height() <= tx.ID.Expiry() {
				c.receipts[tx.ID] = c.settle(tx)
				settled <- c.receipts[tx.ID]
			}
		})
	}
	c.mu.Unlock()
	if closed {
		return nil, &client.SubmitError{ID: tx.ID, Err: fmt.Errorf("%w: unfunded", client.ErrGaveUp)}
	}
	select {
	case receipt := <-settled:
		return receipt, nil
	case <-ctx.Done():
		return nil, &client.SubmitError{ID: tx.ID, Err: ctx.Err()}
	}
}

func (c *chain) Roots(context.Context, client.ReadOptions) (*client.Certificate, error) {
	return &client.Certificate{Manifest: &format.Manifest{Height: c.height()}}, nil
}

func (c *chain) Query(_ context.Context, q client.Query, _ client.ReadOptions) (*client.Answer, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	reject := func(log string) (*client.Answer, error) {
		return nil, &client.Error{Code: apiv1.ErrorCode_ERROR_CODE_QUERY_REJECTED, Message: log, Height: c.height()}
	}
	switch p := c.payments[strings.TrimPrefix(string(q.Call), "/app/simulate?")]; {
	case c.blind:
		return nil, client.ErrGaveUp
	case c.isOutOfSequence(p):
		return reject(`code 32: "account sequence mismatch"`)
	case p.memo == "no fee":
		return reject(`code 5: "spendable balance 0stake is smaller than 5stake: insufficient funds"`)
	case p.failsIn == "message":
		return reject(`code 32: "failed to execute message; message index: 0: no such pool"`)
	case p.failsIn == "decorator":
		return reject(`code 32: "no such fee token"`)
	}
	return new(client.Answer), nil
}

func (c *chain) Lookup(_ context.Context, id format.ID, _ client.ReadOptions) (*client.Fate, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if receipt := c.receipts[id]; receipt != nil {
		return &client.Fate{State: client.Final, Receipt: receipt, Height: receipt.Height, Certain: true}, nil
	}
	return &client.Fate{State: client.Unknown, Height: c.height(), Certain: true}, nil
}

// call returns "code N", or the text of the error.
func (c *chain) call(method, parameter string, value []byte) string {
	request := must.Get(json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": method, "params": map[string][]byte{parameter: value}}))
	recorder := httptest.NewRecorder()
	c.gateway.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(request)))
	var reply struct {
		Error  *struct{ Data string }
		Result struct {
			Code     int
			TxResult struct{ Code int } `json:"tx_result"`
		}
	}
	if err := json.Unmarshal(recorder.Body.Bytes(), &reply); err != nil {
		return err.Error()
	} else if reply.Error != nil {
		return reply.Error.Data
	}
	return fmt.Sprint("code ", max(reply.Result.Code, reply.Result.TxResult.Code))
}

func (c *chain) want(what, got, want string) {
	c.t.Helper()
	if strings.HasPrefix(want, "code") && got != want || !strings.Contains(got, want) {
		c.t.Errorf("%s gives %q, not %q", what, got, want)
	}
}

func (c *chain) broadcast(tx types.Tx, want string) {
	c.t.Helper()
	c.want("a broadcast", c.call("broadcast_tx_commit", "tx", tx), want)
}

func (c *chain) lookUp(tx types.Tx, want string) {
	c.t.Helper()
	c.want("a lookup", c.call("tx", "hash", tx.Hash()), want)
}

func TestAnAccountsTransactionsKeepTheirOrder(t *testing.T) {
	onChain(t, func(c *chain) {
		c.delay = func(p payment) time.Duration { return time.Duration(5-p.sequence%4) * interval }
		var callers sync.WaitGroup
		for sequence := range 40 {
			tx := c.sign(payment{account: "alice", sequence: sequence, hidesKey: sequence%7 == 1})
			callers.Go(func() { c.broadcast(tx, "code 0") })
			time.Sleep(10 * time.Millisecond)
		}
		callers.Wait()
	})
}

func TestAnAccountWaitsForNoOther(t *testing.T) {
	onChain(t, func(c *chain) {
		c.delay = func(p payment) time.Duration { return map[string]time.Duration{"alice": 3 * patience}[p.account] }
		c.broadcast(c.sign(payment{account: "alice"}), "may still apply")
		c.broadcast(c.sign(payment{account: "bob"}), "code 0")
	})
}

func TestALateResultIsLearned(t *testing.T) {
	onChain(t, func(c *chain) {
		c.delay = func(p payment) time.Duration { return map[int]time.Duration{0: 5 * patience / 2}[p.sequence] }
		first, second := c.sign(payment{account: "alice"}), c.sign(payment{account: "alice", sequence: 1})
		c.broadcast(first, "may still apply")
		c.lookUp(first, "may still apply")
		c.broadcast(first, "may still apply")
		c.broadcast(second, "code 0")
		c.lookUp(first, "code 0")
		c.broadcast(first, "code 0")
		if len(c.published) != 2 {
			t.Errorf("two payments took the envelopes %v", c.published)
		}
	})
}

func TestALostEnvelopeHoldsUpItsAccountOnlyUntilItExpires(t *testing.T) {
	onChain(t, func(c *chain) {
		c.delay = func(p payment) time.Duration { return map[string]time.Duration{"lost": time.Hour}[p.memo] }
		c.broadcast(c.sign(payment{account: "alice", memo: "lost"}), "may still apply")
		time.Sleep(1000 * interval)
		c.broadcast(c.sign(payment{account: "alice"}), "code 0")
	})
}

func TestEveryBroadcastGivesTheCode(t *testing.T) {
	onChain(t, func(c *chain) {
		c.poor = true
		for _, method := range []string{"broadcast_tx_sync", "broadcast_tx_async", "broadcast_tx_commit"} {
			c.want(method, c.call(method, "tx", c.sign(payment{account: "alice"})), "code 5")
			c.want(method, c.call(method, "tx", c.sign(payment{account: "alice", sequence: 1})), "code 32")
		}
	})
}

func TestAnEarlySequenceIsNotPublished(t *testing.T) {
	onChain(t, func(c *chain) {
		if c.broadcast(c.sign(payment{account: "alice", sequence: 1}), "code 32"); len(c.published) > 0 {
			t.Error("a payment that has failed is public, and anyone can have it applied once its sequence comes")
		}
	})
}

func TestAnUnpaidFeeIsNotPublished(t *testing.T) {
	onChain(t, func(c *chain) {
		if c.broadcast(c.sign(payment{account: "alice", memo: "no fee"}), "code 5"); len(c.published) > 0 {
			t.Error("a payment that has failed is public, and anyone can have it applied once its fee can be paid")
		}
	})
}

func TestBytesThatAppliedInAnotherEnvelopeAreNotCalledFailed(t *testing.T) {
	onChain(t, func(c *chain) {
		p := payment{account: "alice"}
		time.AfterFunc(interval, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.run(p)
		})
		c.broadcast(c.sign(p), "code 0")
		c.lookUp(c.sign(p), "code 0")
	})
}

func TestBytesThatMayHaveAppliedBeforeTheirBroadcastAreNotCalledFailed(t *testing.T) {
	onChain(t, func(c *chain) {
		p := payment{account: "alice"}
		tx := c.sign(p)
		c.run(p)
		time.Sleep(2 * interval)
		c.blind = true
		c.broadcast(tx, "is unknown")
		c.lookUp(tx, "is unknown")

		c.poor = true // The SDK takes the fee before it looks at the sequence.
		tx = c.sign(payment{account: "bob"})
		c.broadcast(tx, "code 5")
		c.lookUp(tx, "is unknown")
	})
}

func TestAnotherModulesCode32IsNoWrongSequence(t *testing.T) {
	onChain(t, func(c *chain) {
		for i, where := range []string{"message", "decorator"} {
			if c.broadcast(c.sign(payment{account: where, failsIn: where}), "code 32"); len(c.published) != i+1 {
				t.Errorf("one that fails in a %s was refused", where)
			}
		}
		c.lookUp(c.sign(payment{account: "message", failsIn: "message"}), "code 32")
	})
}

func TestNoHeightAfterTheTimeoutOrdersATransaction(t *testing.T) {
	onChain(t, func(c *chain) {
		c.broadcast(c.sign(payment{account: "alice", lastHeight: c.height()}), "code 30")
		c.broadcast(c.sign(payment{account: "bob", lastHeight: c.height() + 3}), "code 0")
		late := c.sign(payment{account: "carol", lastHeight: c.height() + 2})
		if got := c.call("broadcast_tx_commit", "tx", late); got == "code 0" || len(c.applied) != 1 {
			t.Errorf("one that takes too long gives %q, and these have applied: %v", got, c.applied)
		}
	})
}

func TestOnlySoManyTransactionsWait(t *testing.T) {
	onChain(t, func(c *chain) {
		var callers sync.WaitGroup
		for account := range maxPending {
			callers.Go(func() { c.broadcast(c.sign(payment{account: fmt.Sprint(account)}), "code 0") })
		}
		synctest.Wait()
		c.broadcast(c.sign(payment{account: "alice"}), "was not sent")
		callers.Wait()
		c.broadcast(c.sign(payment{account: "alice"}), "code 0")
	})
}

func TestARejectedTransactionThatAStrangerHasAppliedIsNotCalledFailed(t *testing.T) {
	onChain(t, func(c *chain) {
		p := payment{account: "alice"}
		c.poor = true
		c.broadcast(c.sign(p), "code 5")
		c.run(p)
		c.lookUp(c.sign(p), "code 5")
		c.poor = false
		c.run(p)
		c.pruned = true
		c.lookUp(c.sign(p), "is unknown")
		c.pruned = false
		c.lookUp(c.sign(p), "code 0")
		if c.broadcast(c.sign(p), "code 0"); len(c.published) != 3 {
			t.Errorf("it was sent again: %v", c.published)
		}
	})
}

func TestARepeatWithoutASequenceIsNotConfirmed(t *testing.T) {
	onChain(t, func(c *chain) {
		c.broadcast(types.Tx("door=open"), "code 0")
		c.broadcast(types.Tx("door=open"), "tx already exists in cache")
		c.lookUp(types.Tx("door=open"), "code 0")
	})
}

func TestARejectedQueryNamesNoOtherHeightThanItRead(t *testing.T) {
	onChain(t, func(c *chain) {
		time.Sleep(30 * interval)
		g := gateway{Config: Config{Network: c}}
		for _, height := range []format.Height{0, 9} {
			if got := must.Get(g.ask(c.t.Context(), simulatePath, c.sign(payment{sequence: 1}), height)); got.Code != 32 || got.Height != int64(height) {
				t.Errorf("asked for height %d, it gives code %d at %d", height, got.Code, got.Height)
			}
		}
	})
}

func TestWhatNoNodeAdmittedIsSentAgain(t *testing.T) {
	onChain(t, func(c *chain) {
		c.closed = true
		tx := c.sign(payment{account: "alice"})
		c.broadcast(tx, "unfunded")
		c.mu.Lock()
		c.closed = false
		c.mu.Unlock()
		time.Sleep(2 * resendAfter)
		c.lookUp(tx, "code 0")
	})
}

func TestABroadcastThatWasOvertakenGoesFirst(t *testing.T) {
	onChain(t, func(c *chain) {
		var callers sync.WaitGroup
		for _, sequence := range []int{0, 2, 1, 5, 4, 3} {
			callers.Go(func() { c.broadcast(c.sign(payment{account: "alice", sequence: sequence}), "code 0") })
			synctest.Wait()
		}
		callers.Wait()
	})
}

func TestAnUnorderedPaymentKeepsItsPlace(t *testing.T) {
	onChain(t, func(c *chain) {
		sent := []payment{{account: "alice"}, {account: "alice", sequence: 1}, {account: "alice", unordered: true}, {account: "alice", sequence: 2}}
		var callers sync.WaitGroup
		for _, p := range sent {
			callers.Go(func() { c.broadcast(c.sign(p), "code 0") })
			synctest.Wait()
		}
		callers.Wait()
		if !slices.Equal(c.applied, sent) {
			t.Errorf("applied %v, not %v", c.applied, sent)
		}
	})
}

func TestARepeatIsNotRefusedOnceACopyHasApplied(t *testing.T) {
	onChain(t, func(c *chain) {
		p := payment{account: "alice"}
		c.delay = func(payment) time.Duration { return 2 * patience }
		c.broadcast(c.sign(p), "may still apply")
		c.mu.Lock()
		c.run(p)
		c.mu.Unlock()
		time.Sleep(2 * patience)
		c.pruned = true
		c.broadcast(c.sign(p), "is unknown")
		c.pruned = false
		c.broadcast(c.sign(p), "code 0")
	})
}

func TestAnUnorderedPaymentThatMayHaveAppliedIsNotCalledFailed(t *testing.T) {
	onChain(t, func(c *chain) {
		p := payment{account: "alice", unordered: true}
		tx := c.sign(p)
		c.run(p)
		time.Sleep(2 * interval)
		c.broadcast(tx, "is unknown")
		c.lookUp(tx, "is unknown")
	})
}

func TestScreenedBytesThatMayHaveAppliedAreNotCalledFailed(t *testing.T) {
	onChain(t, func(c *chain) {
		p := payment{account: "alice"}
		tx := c.sign(p)
		c.run(p)
		time.Sleep(2 * interval)
		c.blind, c.screens = true, true
		c.broadcast(tx, "is unknown")
	})
}

// The application guards against replays by a nonce of its own, and the gateway has been restarted since the bytes applied.
func TestBytesOfAnotherKindThatMayHaveAppliedAreNotCalledFailed(t *testing.T) {
	onChain(t, func(c *chain) {
		tx := types.Tx("0:100")
		c.broadcast(tx, "code 0")
		time.Sleep(time.Second)
		c.gateway = Handler(c.t.Context(), Config{Network: c, Application: "cosmos", Wrap: c.wrap, Timeout: patience})
		c.broadcast(tx, "may have applied before")
		c.lookUp(tx, "may have applied before")
	})
}
