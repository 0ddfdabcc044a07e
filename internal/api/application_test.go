package api_test

import (
	"errors"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func TestOnlyANodeThatKnowsDeniesAnApplication(t *testing.T) {
	chain, node := start(t)
	chain.Commit(apitest.Plan{})
	tx := chain.Sign(0, 5, format.Leg{App: "notary"}).Bytes
	ask := func(height uint64, want apiv1.ErrorCode) {
		t.Helper()
		key := &apiv1.QueryRequest_KeyText{KeyText: "book"}
		wantRefusal(t, failureOf(t, node.Service.Query, &apiv1.QueryRequest{Application: "notary", Question: key, Height: height}), want)
		wantRefusal(t, failureOf(t, node.Service.Query, &apiv1.QueryRequest{Application: "notary", Question: key, MinHeight: height}), want)
		wantRefusal(t, failureOf(t, node.Service.DryRun, &apiv1.DryRunRequest{Transaction: tx, MinHeight: height}), want)
	}
	ask(1, apiv1.ErrorCode_ERROR_CODE_UNKNOWN_APPLICATION)
	ask(99, apiv1.ErrorCode_ERROR_CODE_HEIGHT_NOT_REACHED)

	const behind = apiv1.ErrorCode_ERROR_CODE_CATCHING_UP
	node.Set(apitest.Health{Doubt: errors.New("cut off")})
	ask(0, behind)
	ask(99, behind)
	wantRefusal(t, failureOf(t, node.Service.GetSchema, &apiv1.GetSchemaRequest{Application: "notary"}), behind)
	wantRefusal(t, failureOf(t, node.Service.GetMegablock, &apiv1.GetMegablockRequest{Height: 99, Paged: true, FirstPart: 20}), behind)

	node.Set(apitest.Health{})
	announced := chain.Genesis.Charter()
	announced.Previous, announced.Start = chain.Genesis.Hash(), 99
	announced.Applications = append(announced.Applications, genesis.NewTenant(genesis.Application{Name: "notary"}))
	must.Do(chain.History.Book().Add(announced))
	wantRefusal(t, failureOf(t, node.Service.Submit, &apiv1.SubmitRequest{Transaction: tx}), apiv1.ErrorCode_ERROR_CODE_HEIGHT_NOT_REACHED)
}
