package promises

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
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

func TestEveryHeightIsTheSameEverywhere(t *testing.T) {
	n := NewNetwork(t, 1, 1, 1, 1)
	TakeDisk(t) // each application of an archive reserves 35 MB
	for _, v := range n.Nodes {
		v.Configure(func(c *config.Config) { c.History.Archive = true }) // to read every height
	}
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	b := &Books{Network: n}
	stop := b.KeepPaying()
	b.AwaitMore(40)
	stop()
	last := b.Pay(n.Client)

	first := map[format.Height]*format.Manifest{}
	for _, v := range n.Nodes {
		c, ctx := n.Connect(v), Patient(t)
		for height := format.Height(1); height <= last; height++ {
			at := client.ReadOptions{Height: height}
			certificate, err := c.Roots(ctx, at)
			Check(t, err)
			if first[height] == nil {
				first[height] = certificate.Manifest
			}
			if diff := cmp.Diff(first[height], certificate.Manifest); diff != "" {
				t.Errorf("height %d (-validator0 +%s):\n%s", height, v.Name, diff)
			}
			b.CheckState(c, height)
			// A proof verifies only if the node's own copy has the certified root.
			for _, app := range apps.Names() {
				_, err := c.Query(ctx, client.Query{Application: app, Key: AccountKey(Payee)}, at)
				Check(t, err)
			}
		}
	}
}

func TestQuorumsCountPower(t *testing.T) {
	n := StartNetwork(t, 4, 3, 1, 1)
	b := &Books{Network: n}
	b.Pay(n.Client)

	t.Log("half of the validators, with two ninths of the power, are down")
	Kill(n.Nodes[2:]...)
	for range 5 { // long enough for the dead to have their turns to propose
		b.Pay(n.Client)
	}
	Start(n.Nodes[2:]...)
	AwaitReady(n.Nodes...)

	t.Log("one validator, with exactly a third of the power, is down")
	Kill(n.Nodes[1])
	var fruitless atomic.Int64
	done := make(chan *client.Receipt, 1)
	n.Client.Start(Patient(t), client.Submission{
		Sign: func() (*format.Tx, error) { return n.Client.Sign(Payment()) },
		Setback: func(s client.Setback) {
			if _, refused := errors.AsType[*client.Error](s.Err); refused || errors.Is(s.Err, client.ErrLate) {
				fruitless.Add(1)
			}
		},
		Done: func(receipt *client.Receipt, _ error) { done <- receipt },
	})
	Await(t, "several attempts", func() bool { return fruitless.Load() >= 6 || len(done) > 0 })
	if len(done) > 0 {
		t.Fatalf("without a quorum, the submission ended with %v", <-done)
	}

	Start(n.Nodes[1])
	receipt := <-done
	if receipt == nil {
		t.Fatal("no receipt after the quorum came back")
	}
	b.Record(receipt, Payment())
	b.CheckNewest(n.Nodes...)
}

func TestReceiptsSurviveKillingEveryValidator(t *testing.T) {
	RunsInShort(t)
	n := StartNetwork(t, 1, 1, 1, 1)
	b := &Books{Network: n}
	stop := b.KeepPaying()
	for range 2 {
		b.AwaitMore(20)
		Kill(n.Nodes...)
		Start(n.Nodes...)
	}
	b.AwaitMore(20)
	stop()
	AwaitReady(n.Nodes...)
	b.CheckReceipts(n.Nodes...)
	b.CheckNewest(n.Nodes...)
}

func TestTheSameBytesApplyOnce(t *testing.T) {
	n := StartNetwork(t, 1, 1, 1, 1)
	b := &Books{Network: n}
	b.Pay(n.Client)
	signed := map[*format.Tx]client.Transaction{}
	for _, transaction := range []client.Transaction{Tip(), Payment()} {
		tx, err := n.Client.Sign(transaction)
		Check(t, err)
		signed[tx] = transaction
	}

	var settled sync.Map // each ID's height
	sendToAll := func() {
		var sending sync.WaitGroup
		for _, v := range n.Nodes {
			c, ctx := n.Connect(v), Patient(t)
			for tx, transaction := range signed {
				sending.Go(func() {
					receipt, err := c.SubmitSigned(ctx, tx)
					if err != nil {
						t.Errorf("%s: %v", v.Name, err)
					} else if height, seen := settled.LoadOrStore(tx.ID, receipt.Height); !seen {
						b.Record(receipt, transaction)
					} else if height != receipt.Height {
						t.Errorf("%s has receipts at heights %d and %d", tx.ID, height, receipt.Height)
					}
				})
			}
		}
		sending.Wait()
		b.CheckNewest(n.Nodes...)
	}
	sendToAll()
	Kill(n.Nodes...)
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	sendToAll()
}

func TestAReadIsNeverOlderThanASeenHeight(t *testing.T) {
	n := StartNetwork(t, 1, 1, 1, 1)
	b := &Books{Network: n}
	behind, others := n.Nodes[3], n.Nodes[:3]
	behind.AwaitHeight(b.Pay(n.Client))
	Kill(behind)
	seen := b.Pay(n.Connect(others...))

	// answered asks the node itself, with no client to catch a stale reply.
	answered := func() (bool, error) {
		reply, err := Ask(behind.Raw.Query, &apiv1.QueryRequest{
			Application: "ledger",
			Question:    &apiv1.QueryRequest_Key{Key: AccountKey(Payee)},
			MinHeight:   uint64(seen),
		})
		if usd, _ := n.Balances(reply.GetValue()); err == nil && (reply.Height < uint64(seen) || usd != b.TallyAt(seen).LedgerUSD) {
			t.Fatalf("asked for height %d or later, got %d USD at height %d", seen, usd, reply.Height)
		}
		return err == nil, err
	}

	t.Log("the node comes back, and cannot reach anyone who is ahead")
	Signal(syscall.SIGSTOP, others...)
	Start(behind)
	Await(t, "the node to have its old ledger at hand", func() bool {
		applications := behind.Status().GetApplications()
		return len(applications) > 0 && applications[0].Connected
	})
	ok, err := answered()
	if code := ErrorCode(err); ok || code != apiv1.ErrorCode_ERROR_CODE_HEIGHT_NOT_REACHED && code != apiv1.ErrorCode_ERROR_CODE_CATCHING_UP {
		t.Errorf("a node that is behind replied %v", err)
	}

	Signal(syscall.SIGCONT, others...)
	Await(t, "the node to catch up", func() bool {
		ok, _ := answered()
		return ok
	})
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
	n := NewNetwork(t, 1)
	validator := n.Nodes[0]
	validator.Configure(func(c *config.Config) { c.History.Archive = true })
	Start(validator)
	AwaitReady(validator)
	_, service := apiv1connect.NewNodeServiceHandler(staleNode{real: validator.Raw, height: 1})
	behind := httptest.NewUnstartedServer(service)
	behind.Config.Protocols = new(http.Protocols)
	behind.Config.Protocols.SetHTTP1(true)
	behind.Config.Protocols.SetUnencryptedHTTP2(true)
	behind.Start()
	defer behind.Close()

	home := config.Home(t.TempDir())
	Check(t, n.Genesis.Save(home.GenesisFile()))
	Check(t, keyfile.Save(home.AccountKeyFile("alice"), Alice))
	query := []string{"query", "--home", string(home), "--node", behind.URL, "ledger", "account", "@alice", "--timeout"}
	Run(t, append(query, Patience.String())...) // a home that has seen nothing takes the old state
	Run(t, "tx", "--home", string(home), "--timeout", Patience.String(), "--from", "alice", "ledger burn USD 1")
	RunFailing(t, "what an earlier command saw", append(query, "4s")...)
}
