package abci

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/cometbft/cometbft/abci/example/kvstore"
	"github.com/cometbft/cometbft/abci/types"
	"google.golang.org/protobuf/encoding/protowire"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
)

func field(number protowire.Number, content string) string {
	return string(protowire.AppendString(protowire.AppendTag(nil, number, protowire.BytesType), content))
}

func cosmosTx(memo string, timeout format.Height) string {
	body := field(1, field(1, "/cosmos.bank.v1beta1.MsgSend")) + field(2, memo)
	body = string(protowire.AppendVarint(protowire.AppendTag([]byte(body), 3, protowire.VarintType), uint64(timeout)))
	return field(1, body) + field(2, field(1, field(1, "key"))) + field(3, "signature")
}

// A relenting application rejects every transaction before a block, as for a sequence that has yet to come, and applies every one from then on.
type relenting struct {
	*kvstore.Application
	from *int64
}

func relentingFrom(block *int64) program {
	return program{open: func(string) (types.Application, error) {
		return relenting{kvstore.NewInMemoryApplication(), block}, nil
	}}
}

func (a relenting) ProcessProposal(_ context.Context, request *types.RequestProcessProposal) (*types.ResponseProcessProposal, error) {
	if request.Height < *a.from && slices.ContainsFunc(request.Txs, func(tx []byte) bool { return bytes.Contains(tx, []byte("screened")) }) {
		return &types.ResponseProcessProposal{Status: types.ResponseProcessProposal_REJECT}, nil
	}
	return &types.ResponseProcessProposal{Status: types.ResponseProcessProposal_ACCEPT}, nil
}

func (a relenting) FinalizeBlock(ctx context.Context, request *types.RequestFinalizeBlock) (*types.ResponseFinalizeBlock, error) {
	response, result := must.Get(a.Application.FinalizeBlock(ctx, &types.RequestFinalizeBlock{Height: request.Height})), new(types.ExecTxResult)
	if request.Height < *a.from {
		result.Code = 32
	}
	response.TxResults = slices.Repeat([]*types.ExecTxResult{result}, len(request.Txs))
	return response, nil
}

func (r rig) executeUnder(charter uint64, height format.Height, txs ...string) protocol.ExecuteResponse {
	request := segment(r.info().Version, height, txs...)
	request.Format = charter
	return must.Get(r.Execute(r.t.Context(), request))
}

// settleUnder runs and settles a segment, and checks its codes.
func (r rig) settleUnder(charter uint64, height format.Height, txs []string, codes ...string) {
	r.t.Helper()
	response := r.executeUnder(charter, height, txs...)
	for i, code := range codes {
		if got := response.Results[i]; got.Code != code {
			r.t.Errorf("transaction %d of height %d has the result %q (%s), and not %q", i, height, got.Code, got.Reason, code)
		}
	}
	r.commit(response.Version, height)
}

func TestACosmosTransactionRunsOnlyUpToItsTimeoutHeight(t *testing.T) {
	r := relentingFrom(new(int64(0))).start(t, shortDir(t))
	r.settleUnder(0, 90, []string{cosmosTx("under an earlier format", 80)}, "")
	otherKind := field(1, "\x18\x01") + field(2, field(1, ""))
	r.settleUnder(genesis.Format5, 100, []string{cosmosTx("a", 99), field(1, "") + cosmosTx("b", 99), cosmosTx("c", 100), cosmosTx("d", 0), otherKind},
		CodeScreened, CodeScreened, "", "", "")
}

func TestARejectedCosmosTransactionNeverRunsAgain(t *testing.T) {
	p, dir := relentingFrom(new(int64(4))), shortDir(t)
	old, rejected, screened := cosmosTx("under an earlier format", 0), cosmosTx("rejected", 0), cosmosTx("screened", 0)
	r := p.start(t, dir)
	r.settleUnder(0, 1, []string{old}, "abci_32")
	r.settleUnder(genesis.Format5, 2, []string{rejected, screened, "plain", rejected}, "abci_32", CodeScreened, "abci_32", CodeScreened)
	restored := p.start(t, shortDir(t))
	check(t, restored.importFrom(r, bytes.Clone))
	second := p.start(t, shortDir(t))
	check(t, second.importFrom(restored, bytes.Clone))
	check(t, r.close())
	for _, r := range []rig{p.start(t, dir), restored, second} {
		r.settleUnder(genesis.Format5, 3, []string{rejected, screened, field(1, "padding") + rejected, cosmosTx("signed anew", 0), "plain", old},
			CodeScreened, CodeScreened, CodeScreened, "", "", "")
	}
}

func TestARejectionCountsOnlyOnceItsBlockStands(t *testing.T) {
	from, dir, tx := new(int64(3)), shortDir(t), cosmosTx("a", 0)
	r := relentingFrom(from).start(t, dir)
	if code := r.executeUnder(genesis.Format5, 1, tx).Results[0].Code; code != "abci_32" {
		t.Fatalf("its code is %q", code)
	}
	early := relentingFrom(from).start(t, shortDir(t))
	early.settleUnder(genesis.Format5, 1, []string{tx}, "abci_32")
	check(t, r.close())

	*from = 0 // The block is not settled, and a mended program runs it again.
	r = relentingFrom(from).start(t, dir)
	r.settleUnder(genesis.Format5, 1, []string{tx}, "")
	r.settleUnder(genesis.Format5, 2, []string{tx}, "")
	check(t, early.importFrom(r, bytes.Clone))
	early.settleUnder(genesis.Format5, 3, []string{tx}, "")
}

func TestAnExportHasAllRejectionsUpToItsHeight(t *testing.T) {
	slowtest.SkipIfShort(t)
	p := relentingFrom(new(int64(7)))
	source, restored := p.start(t, shortDir(t)), p.start(t, shortDir(t))
	var samples []string
	for height := range format.Height(3) {
		var txs []string
		for i := range rejectionsInChunk/3 + 1 {
			txs = append(txs, cosmosTx(fmt.Sprint(height, "/", i), 0))
		}
		source.settleUnder(genesis.Format5, height+1, txs, "abci_32")
		samples = append(samples, txs[0], txs[len(txs)-1])
	}
	last := cosmosTx("in the second chunk", 0)
	source.settleUnder(genesis.Format5, 4, []string{last}, "abci_32")
	source.executeUnder(genesis.Format5, 5, cosmosTx("not settled", 0))
	check(t, restored.importFrom(source, bytes.Clone))
	restored.settleUnder(genesis.Format5, 5, append(samples, last, cosmosTx("not settled", 0)), append(slices.Repeat([]string{CodeScreened}, 7), "abci_32")...)
}

func TestACosmosTransactionWhoseSignatureFitsOtherBytesStaysRejected(t *testing.T) {
	bug := knownbug.Expect(t, "anyone can have a rejected Cosmos transaction applied later, if it has no timeoutHeight and its signature also fits other bytes")
	r, tx := relentingFrom(new(int64(3))).start(t, shortDir(t)), cosmosTx("a", 0)
	r.settleUnder(genesis.Format5, 1, []string{tx}, "abci_32")
	// In amino mode the signature covers the fields' values, and not how the body encodes them.
	body, _ := protowire.ConsumeString([]byte(tx[1:]))
	if r.executeUnder(genesis.Format5, 2, field(1, body+field(2, "a"))+tx[len(field(1, body)):]).Results[0].Code == "" {
		bug.Errorf("a copy that states its memo twice has applied")
	}
}
