package gateway

import (
	"encoding/json"
	"log/slog"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"tidewater.example/megablock/client/evm"
	"tidewater.example/megablock/evm/internal/app"
	"tidewater.example/megablock/evm/internal/evmtest"
	"tidewater.example/megablock/evm/internal/machine"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

func openTestIndex(t *testing.T, disk vfs.FS) *index {
	x := must.Get(openIndex(disk, "", slog.Default()))
	t.Cleanup(func() { must.Do(x.db.Close()) })
	return x
}

// The methods come from the schema, so one that the kit adds later is tried too.
func TestWhateverAnInstanceAppliesCanBeIndexedAndShown(t *testing.T) {
	r, w := newRig(t), evmtest.NewWallet("a", 1)
	g := offline(t)
	most, to := format.Uint(math.MaxUint64), evm.Address{0xab}
	arguments := func() []format.Values {
		signer := evm.Signer{From: evm.Address(w.Address), Nonce: r.nonceOf(w.Address), Deadline: math.MaxUint64, Gas: 100_000}
		leg := w.SignBundle(r.network.Address("gateway"), 0, nil, evm.Signed("evm", signer, to, most))[0]
		w.Nonce = signer.Nonce
		return []format.Values{
			nil, {most}, {format.Text("\xff")}, {format.Text("USD"), most}, {to.Value(), format.Text("USD"), evm.All},
			{to.Value(), most, format.Text(""), r.network.Address("a").Value()}, {format.Bytes(nil)}, {format.Bytes(nil), format.Bytes(common.FromHex("5f5fa0"))},
			{format.Bytes(make([]byte, machine.MinTxBytes)), format.Bytes(w.SignTx(plain)), format.Bytes(w.SignTx(types.DynamicFeeTx{Gas: 60_000}))},
			must.Get(format.ParseCall(leg.Call)).Args,
		}
	}
	applied, shown := map[string]int{}, uint64(0)
	for _, method := range app.App.Describe().Methods.Names() {
		for _, stray := range []string{"", "\xff", "\x00", string(format.Text("...").Append(nil)), string(most.Append(nil))} {
			for _, args := range arguments() {
				tx, receipt := r.run(format.Leg{App: "evm", Call: slices.Concat(format.EncodeCall(method, args...), []byte(stray))})
				if receipt.Outcome.Status == format.Applied {
					applied[method]++
				}
				if err := r.blocks.add(tx, receipt); err != nil {
					t.Fatalf("%s %v %q: %v", method, args, stray, err)
				}
				for _, b := range r.blocks.take(r.height + 1) {
					change := g.index.write()
					change.addBlock(1, b)
					must.Do(change.commit())
					must.Get(json.Marshal(must.Get(g.showBlock(g.newAnswer(t.Context()), b, true))))
					for i := range b.txs {
						must.Get(json.Marshal(must.Get(g.showReceipt(g.newAnswer(t.Context()), &b.txs[i], b, uint64(i)))))
						shown++
					}
				}
			}
		}
	}
	for _, method := range []string{"heed", "tick", "send", "call", "eth_signed"} {
		if applied[method] == 0 {
			t.Errorf("no leg of %s has applied", method)
		}
	}
	if head := must.Get(machine.Heads.Parse(r.network.Get("evm", machine.HeadKey))); head.Receipts != shown || head.Number != r.blocks.number {
		t.Errorf("the index has %d blocks and %d receipts, and the instance's head is %+v", r.blocks.number, shown, head)
	}
}
