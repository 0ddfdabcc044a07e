package client_test

import (
	"testing"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
	ts "tidewater.example/megablock/internal/base/typescripttest"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func TestOneNodeProvesARowOrItsAbsence(t *testing.T) {
	t.Parallel()
	n, lock := withKeys(t), format.Address{7}
	n.Offer(n.Sign(1, n.Height()+2, client.NodeLeg("lock", lock.Value())))
	n.Commit(apitest.Plan{})
	c := n.clientOf(n.endpoints()[0])
	if got, agreement, err := c.Lock(t.Context(), payer, client.ReadOptions{}); got != lock || agreement != client.OfAThird {
		t.Errorf("the lock is %s, by agreement %d: %v", got, agreement, err)
	}
	if row, height, err := c.Row(t.Context(), lock, client.ReadOptions{}); row != nil || height != n.Height() || err != nil {
		t.Errorf("an account without a row has %v at height %d: %v", row, height, err)
	}
	ts.Concludes(t, `^"`+lock.String()+`"$`, n.Genesis, 0, ts.Question{"lock", payer[:]})
	ts.Concludes(t, `^"none"$`, n.Genesis, 0, ts.Question{"lock", lock[:]})
}

func TestNoNodeCanForgeOrHideARow(t *testing.T) {
	t.Parallel()
	for name, forge := range map[string]func(*apiv1.GetAccountResponse){
		"no proof": func(r *apiv1.GetAccountResponse) { r.Proof, r.Row = nil, nil },
		"a hidden row": func(r *apiv1.GetAccountResponse) {
			proof := must.Get(format.ParseRowProof(r.Proof))
			proof.Rows = nil
			r.Proof = proof.Encode()
		},
		"a changed proof": func(r *apiv1.GetAccountResponse) { r.Proof[len(r.Proof)-1] ^= 1 },
	} {
		n := withKeys(t)
		liar := n.corrupt(t, lie(forge))
		row, _, err := n.client().Row(t.Context(), format.Address{}, client.ReadOptions{Route: fromFirst})
		if err != nil || row == nil || liar.lies.Load() == 0 {
			t.Errorf("%s, told %d times, gives %v: %v", name, liar.lies.Load(), row, err)
		}
		ts.Concludes(t, `^"0{64}"$`, n.Genesis, 0, ts.Question{"lock", make([]byte, 32)})
	}
}
