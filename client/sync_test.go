package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	ts "tidewater.example/megablock/internal/base/typescripttest"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// One validator of four shows an old certificate, and the client cannot reach the others.
func TestOneValidatorsHeightIsNeverSignedBy(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n := newNetwork(t, 1, 1, 1, 1)
	old := must.Get(n.nodes[0].Service.GetRoots(t.Context(), connect.NewRequest(&apiv1.GetRootsRequest{Height: 1, Proof: &apiv1.Proof{}}))).Msg
	n.corrupt(t, lie(func(reply *apiv1.GetRootsResponse) {
		proto.Reset(reply)
		proto.Merge(reply, old)
	}))
	for i := 1; i < 4; i++ {
		n.Genesis.Validators[i].API = "http://127.0.0.1:1"
	}
	n.Commit(apitest.Plan{})
	c := must.Get(client.New(client.Config{Genesis: n.Genesis}))
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second) // longer than a call may take
	defer cancel()
	_, err := c.Submit(ctx, single)
	if _, sent := errors.AsType[*client.SubmitError](err); sent || err == nil {
		t.Errorf("it has sent a transaction: %v", err)
	}
}

// A client learns of no height while the chain passes its window, as if it were cut off or asleep.
func TestAClientThatWasCutOffLearnsTheHeightBeforeItSigns(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	var cut atomic.Bool
	n.corrupt(t, lie(func(reply *apiv1.GetRootsResponse) {
		if cut.Load() {
			proto.Reset(reply)
		}
	}))
	c := must.Get(client.New(client.Config{Genesis: n.Genesis, Retry: client.Retry{After: time.Minute}}))
	defer c.Close()
	must.Get(c.Sync(t.Context()))
	cut.Store(true)
	for range n.Genesis.Window {
		n.Commit(apitest.Plan{})
	}
	c.Age(time.Duration(n.Genesis.Window) * n.Genesis.BlockInterval.Duration)
	cut.Store(false)

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	payment, expiry := single, format.Height(0)
	payment.Sending = func(id format.ID) { expiry = id.Expiry(); cancel() }
	if _, err := c.Submit(ctx, payment); expiry <= n.Height() {
		t.Errorf("at height %d it signed for the expiry %d: %v", n.Height(), expiry, err)
	}
}

// A payer restarts, and sends the bytes that it had saved. They have expired meanwhile.
func TestANewClientLearnsThatSavedBytesHaveLapsed(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, 1, 1, 1)
	tx := n.Sign(0, 3, sink)
	for n.Height() <= tx.ID.Expiry() {
		n.Commit(apitest.Plan{})
	}
	c := must.Get(client.New(client.Config{Genesis: n.Genesis}))
	defer c.Close()
	if _, err := c.SubmitSigned(t.Context(), tx); !errors.Is(err, client.ErrLapsed) {
		t.Errorf("it ends with %v", err)
	}
	ts.Concludes(t, `^Lapsed`, n.Genesis, 0, ts.Question{"send", tx.Bytes})
}
