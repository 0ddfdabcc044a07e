package clients

import (
	"context"
	"crypto/ed25519"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/record"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// A denier is a validator that signs that every transaction which it is sent has lapsed.
type denier struct {
	apiv1connect.UnimplementedNodeServiceHandler
	real *Node
	key  ed25519.PrivateKey
}

func (d denier) GetStatus(ctx context.Context, r *connect.Request[apiv1.GetStatusRequest]) (*connect.Response[apiv1.GetStatusResponse], error) {
	return d.real.Raw.GetStatus(ctx, connect.NewRequest(r.Msg))
}

func (d denier) SubmitStream(_ context.Context, stream *connect.BidiStream[apiv1.SubmitStreamRequest, apiv1.SubmitStreamResponse]) error {
	for answered := uint64(0); ; {
		request, err := stream.Receive()
		if err != nil {
			return err
		}
		answered += uint64(len(request.GetTransactions()))
		reply := &apiv1.SubmitStreamResponse{Height: d.real.Status().GetHeight(), Answered: answered}
		for _, encoded := range request.GetTransactions() {
			reply.Lapsed = append(reply.Lapsed, must.Get(format.ParseTx(encoded)).ID[:])
		}
		reply.LapseSignature = format.Lapse{Genesis: d.real.Genesis.Hash(), IDs: reply.Lapsed}.Sign(d.key)
		if err := stream.Send(reply); err != nil {
			return err
		}
	}
}

// A payment has applied, and its sender has not heard. Long after its expiry the sender reaches only a liar and
// a validator whose history has lost the payment's table to a manifest that is cut between two records.
// If both signed that it has lapsed, they would be over a third, and the client would pay again.
func TestAPaymentAppliesOnceBesideADamagedValidatorAndALiar(t *testing.T) {
	const window = 40
	n := NewNetworkOf(t, []genesis.Application{{Name: "counter"}}, 1, 1, 1, 1)
	n.SetWindow(window)
	n.SetBlockInterval(50 * time.Millisecond)
	for _, v := range n.Nodes {
		v.ServeCounter(Self(t))
	}
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	liar, damaged, honest := n.Nodes[2], n.Nodes[3], n.Connect(n.Nodes[:2]...)
	restart := func() { // turns the log into a table
		damaged.AwaitHeight(n.Highest() + 2)
		damaged.Process.Stop()
		Start(damaged)
		AwaitReady(damaged)
	}
	// Pebble merges the first two tables, and leaves the third alone. So the cut manifest will name none that is gone.
	restart()
	restart()
	var payment *format.Tx
	_, err := honest.Sync(Patient(t))
	Check(t, err)
	first := Begin(honest, client.Submission{Sign: func() (_ *format.Tx, err error) {
		payment, err = honest.Sign(AddSeven)
		return payment, err
	}})
	Await(t, "the payment", first.Ended)
	Check(t, first.Err)
	damaged.AwaitHeight(first.Receipt.Height)
	restart()
	damaged.AwaitHeight(n.Highest() + 2*window)
	damaged.Process.Stop()

	cutAfterFirstRecord(t, slices.Max(must.Get(filepath.Glob(filepath.Join(damaged.Home.Data(config.Default()).History(), "MANIFEST-*")))))
	Start(damaged)
	damaged.Process.Doomed.Store(true)
	Await(t, "a recovery or a stop", func() bool { return damaged.Process.Ended() || damaged.Status().GetReady() })

	_, service := apiv1connect.NewNodeServiceHandler(denier{real: liar, key: must.Get(keyfile.Load(liar.Home.NodeKeyFile()))})
	lying := httptest.NewUnstartedServer(service)
	lying.Config.Protocols = new(http.Protocols)
	lying.Config.Protocols.SetUnencryptedHTTP2(true)
	lying.Start()
	defer lying.Close()
	sender := must.Get(client.New(client.Config{
		Genesis: n.Genesis, Retry: client.Retry{After: 500 * time.Millisecond, Tries: 6},
		Endpoints: []client.Endpoint{{URL: lying.URL, Validator: liar.Name}, {URL: "http://" + damaged.API}},
	}))
	defer sender.Close()
	if !damaged.Process.Ended() {
		_, err = sender.Sync(Patient(t))
		Check(t, err)
	}
	again := Begin(sender, client.Submission{Bytes: payment.Bytes, Sign: func() (*format.Tx, error) { return sender.Sign(AddSeven) }})
	for until := n.Highest() + 2*window; !again.Ended() && n.Highest() < until; {
		time.Sleep(50 * time.Millisecond)
	}

	answer, err := honest.Query(Patient(t), CountQuery, client.ReadOptions{MinHeight: n.Highest()})
	Check(t, err)
	if signings := again.Signings.Load(); signings > 0 || !slices.Equal(answer.Value, format.Uint(7).Append(nil)) {
		t.Errorf("the client has signed anew %d times, and one payment of 7 has made the count %x", signings, answer.Value)
	}
}

func cutAfterFirstRecord(t *testing.T, path string) {
	file := must.Get(os.Open(path))
	defer file.Close()
	records := record.NewReader(file, 0)
	must.Get(io.Copy(io.Discard, must.Get(records.Next())))
	Check(t, os.Truncate(path, records.Offset()))
}
