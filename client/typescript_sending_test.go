package client_test

import (
	"context"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
	ts "tidewater.example/megablock/internal/base/typescripttest"
	"tidewater.example/megablock/internal/base/wait"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func TestTypeScriptSignsAnewAfterAnExpiredReceipt(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	var first atomic.Pointer[format.ID]
	n.corrupt(t, func(m proto.Message) {
		if r, ok := m.(*apiv1.SubmitStreamRequest); ok {
			first.CompareAndSwap(nil, &must.Get(format.ParseTx(r.Transactions[0])).ID)
		}
	})
	apitest.Go(t, func(ctx context.Context) error {
		for wait.Sleep(ctx, pace) {
			if n.Offered() == 0 {
				continue
			}
			for n.Height() <= first.Load().Expiry() {
				n.Commit(apitest.Plan{Stall: true})
			}
			n.Commit(apitest.Plan{})
		}
		return nil
	})
	ts.Concludes(t, `^"applied"$`, n.Genesis, 0, ts.Question{"submitBundle", apitest.Sink})
}

// The chain stands still, so each call that waits for a receipt keeps its connection.
func TestTransactionsThatWaitLeaveABrowserSomeConnections(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	var txs [][]byte
	for salt := range uint64(8) {
		txs = append(txs, n.Sign(salt, 5, sink).Bytes)
	}
	apitest.Go(t, func(ctx context.Context) error {
		for n.Offered() < len(txs) {
			if !wait.Sleep(ctx, pace) {
				return nil
			}
		}
		n.Commit(apitest.Plan{})
		return nil
	})
	ts.Concludes(t, `^{"applied":8,"mostWaiting":3}$`, n.Genesis, 0, ts.Question{"sendByHTTP1", txs})
}
