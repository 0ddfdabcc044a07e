package e2e

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"connectrpc.com/connect"
	"github.com/google/go-cmp/cmp"

	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/keyfile"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

func TestEveryHeightIsTheSameEverywhere(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	takeDisk(t) // each application of an archive reserves 35 MB
	for _, v := range n.nodes {
		v.configure(func(c *config.Config) { c.History.Archive = true }) // to read every height
	}
	start(n.nodes...)
	awaitReady(n.nodes...)
	b := &books{network: n}
	stop := b.keepPaying()
	b.awaitMore(40)
	stop()
	last := b.pay(n.client)

	first := map[format.Height]*format.Manifest{}
	for _, v := range n.nodes {
		c, ctx := n.connect(v), patient(t)
		for height := format.Height(1); height <= last; height++ {
			at := client.ReadOptions{Height: height}
			certificate, err := c.Roots(ctx, at)
			check(t, err)
			if first[height] == nil {
				first[height] = certificate.Manifest
			}
			if diff := cmp.Diff(first[height], certificate.Manifest); diff != "" {
				t.Errorf("height %d (-validator0 +%s):\n%s", height, v.name, diff)
			}
			b.checkState(c, height)
			// A proof verifies only if the node's own copy has the certified root.
			for _, app := range apps.Names() {
				_, err := c.Query(ctx, client.Query{Application: app, Key: accountKey(payee)}, at)
				check(t, err)
			}
		}
	}
}

func TestQuorumsCountPower(t *testing.T) {
	n := startNetwork(t, 4, 3, 1, 1)
	b := &books{network: n}
	b.pay(n.client)

	t.Log("half of the validators, with two ninths of the power, are down")
	kill(n.nodes[2:]...)
	for range 5 { // long enough for the dead to have their turns to propose
		b.pay(n.client)
	}
	start(n.nodes[2:]...)
	awaitReady(n.nodes...)

	t.Log("one validator, with exactly a third of the power, is down")
	kill(n.nodes[1])
	var fruitless atomic.Int64
	done := make(chan *client.Receipt, 1)
	n.client.Start(patient(t), client.Submission{
		Sign: func() (*format.Tx, error) { return n.client.Sign(payment()) },
		Setback: func(s client.Setback) {
			if _, refused := errors.AsType[*client.Error](s.Err); refused || errors.Is(s.Err, client.ErrLate) {
				fruitless.Add(1)
			}
		},
		Done: func(receipt *client.Receipt, _ error) { done <- receipt },
	})
	await(t, "several attempts", func() bool { return fruitless.Load() >= 6 || len(done) > 0 })
	if len(done) > 0 {
		t.Fatalf("without a quorum, the submission ended with %v", <-done)
	}

	start(n.nodes[1])
	receipt := <-done
	if receipt == nil {
		t.Fatal("no receipt after the quorum came back")
	}
	b.record(receipt, payment())
	b.checkNewest(n.nodes...)
}

func TestReceiptsSurviveKillingEveryValidator(t *testing.T) {
	n := startNetwork(t, 1, 1, 1, 1)
	b := &books{network: n}
	stop := b.keepPaying()
	for range 2 {
		b.awaitMore(20)
		kill(n.nodes...)
		start(n.nodes...)
	}
	b.awaitMore(20)
	stop()
	awaitReady(n.nodes...)
	b.checkReceipts(n.nodes...)
	b.checkNewest(n.nodes...)
}

func TestTheSameBytesApplyOnce(t *testing.T) {
	n := startNetwork(t, 1, 1, 1, 1)
	b := &books{network: n}
	b.pay(n.client)
	signed := map[*format.Tx]client.Transaction{}
	for _, transaction := range []client.Transaction{tip(), payment()} {
		tx, err := n.client.Sign(transaction)
		check(t, err)
		signed[tx] = transaction
	}

	var settled sync.Map // each ID's height
	sendToAll := func() {
		var sending sync.WaitGroup
		for _, v := range n.nodes {
			c, ctx := n.connect(v), patient(t)
			for tx, transaction := range signed {
				sending.Go(func() {
					receipt, err := c.SubmitSigned(ctx, tx)
					if err != nil {
						t.Errorf("%s: %v", v.name, err)
					} else if height, seen := settled.LoadOrStore(tx.ID, receipt.Height); !seen {
						b.record(receipt, transaction)
					} else if height != receipt.Height {
						t.Errorf("%s has receipts at heights %d and %d", tx.ID, height, receipt.Height)
					}
				})
			}
		}
		sending.Wait()
		b.checkNewest(n.nodes...)
	}
	sendToAll()
	kill(n.nodes...)
	start(n.nodes...)
	awaitReady(n.nodes...)
	sendToAll()
}

func TestAReadIsNeverOlderThanASeenHeight(t *testing.T) {
	n := startNetwork(t, 1, 1, 1, 1)
	b := &books{network: n}
	behind, others := n.nodes[3], n.nodes[:3]
	behind.awaitHeight(b.pay(n.client))
	kill(behind)
	seen := b.pay(n.connect(others...))

	// answered asks the node itself, with no client to catch a stale reply.
	answered := func() (bool, error) {
		reply, err := ask(behind.raw.Query, &apiv1.QueryRequest{
			Application: "ledger",
			Question:    &apiv1.QueryRequest_Key{Key: accountKey(payee)},
			MinHeight:   uint64(seen),
		})
		if usd, _ := n.balances(reply.GetValue()); err == nil && (reply.Height < uint64(seen) || usd != b.tallyAt(seen).LedgerUSD) {
			t.Fatalf("asked for height %d or later, got %d USD at height %d", seen, usd, reply.Height)
		}
		return err == nil, err
	}

	t.Log("the node comes back, and cannot reach anyone who is ahead")
	signal(syscall.SIGSTOP, others...)
	start(behind)
	await(t, "the node to have its old ledger at hand", func() bool {
		applications := behind.status().GetApplications()
		return len(applications) > 0 && applications[0].Connected
	})
	ok, err := answered()
	if code := errorCode(err); ok || code != apiv1.ErrorCode_ERROR_CODE_HEIGHT_NOT_REACHED && code != apiv1.ErrorCode_ERROR_CODE_CATCHING_UP {
		t.Errorf("a node that is behind replied %v", err)
	}

	signal(syscall.SIGCONT, others...)
	await(t, "the node to catch up", func() bool {
		ok, _ := answered()
		return ok
	})
}

func errorCode(err error) apiv1.ErrorCode {
	if failure, ok := errors.AsType[*connect.Error](err); ok {
		for _, detail := range failure.Details() {
			value, _ := detail.Value()
			if e, ok := value.(*apiv1.Error); ok {
				return e.Code
			}
		}
	}
	return apiv1.ErrorCode_ERROR_CODE_UNSPECIFIED
}

// A staleNode stands at an old height, and unlike a real one takes that for the newest.
type staleNode struct {
	apiv1connect.UnimplementedNodeServiceHandler
	real   apiv1connect.NodeServiceClient
	height uint64
}

func (s staleNode) GetStatus(ctx context.Context, r *connect.Request[apiv1.GetStatusRequest]) (*connect.Response[apiv1.GetStatusResponse], error) {
	reply, err := s.real.GetStatus(ctx, connect.NewRequest(r.Msg))
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&apiv1.GetStatusResponse{Height: s.height, GenesisHash: reply.Msg.GenesisHash}), nil
}

func (s staleNode) Query(ctx context.Context, r *connect.Request[apiv1.QueryRequest]) (*connect.Response[apiv1.QueryResponse], error) {
	if r.Msg.MinHeight > s.height {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("not reached"))
	}
	r.Msg.Height = s.height
	return s.real.Query(ctx, connect.NewRequest(r.Msg))
}

func TestACommandReadsNothingOlderThanTheLastOneSaw(t *testing.T) {
	n := newNetwork(t, 1)
	validator := n.nodes[0]
	validator.configure(func(c *config.Config) { c.History.Archive = true })
	start(validator)
	awaitReady(validator)
	_, service := apiv1connect.NewNodeServiceHandler(staleNode{real: validator.raw, height: 1})
	behind := httptest.NewUnstartedServer(service)
	behind.Config.Protocols = new(http.Protocols)
	behind.Config.Protocols.SetHTTP1(true)
	behind.Config.Protocols.SetUnencryptedHTTP2(true)
	behind.Start()
	defer behind.Close()

	home := config.Home(t.TempDir())
	check(t, n.genesis.Save(home.GenesisFile()))
	check(t, keyfile.Save(home.AccountKeyFile("alice"), alice))
	query := []string{"query", "--home", string(home), "--node", behind.URL, "ledger", "account", "@alice", "--timeout"}
	run(t, append(query, patience.String())...) // a home that has seen nothing takes the old state
	run(t, "tx", "--home", string(home), "--timeout", patience.String(), "--from", "alice", "ledger burn USD 1")
	runFailing(t, "what an earlier command saw", append(query, "4s")...)
}
