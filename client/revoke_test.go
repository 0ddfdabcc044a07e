package client_test

import (
	"crypto"
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
	ts "tidewater.example/megablock/internal/base/typescripttest"
)

const day = 24 * time.Hour

// A payee holds a sealed file, on a chain whose time is about that of the machine.
type payee struct {
	*network
	file     *client.Proposal
	deadline time.Time
}

// holding returns the payee of a file with the key "deal", or else with a reference, that is good for a day from some time ahead.
func holding(t *testing.T, keyed bool, ahead time.Duration, legs ...format.Leg) payee {
	p := payee{network: withKeys(t), deadline: time.Now().Add(ahead + day)}
	p.Commit(apitest.Plan{Pause: time.Duration(time.Now().UnixNano())})
	deal := client.Transaction{Sections: format.Sections{Reference: 1, NotBefore: time.Now().Add(ahead).UnixMilli(), NotAfter: p.deadline.UnixMilli()}}
	if keyed {
		deal.Reference, deal.Once.Key = 0, "deal"
	}
	deal.Act(format.OneKey(payer).Party(), legs...)
	p.file = must.Get(client.Propose(p.Genesis.Hash(), deal))
	must.Do(p.file.Sign(apitest.Key))
	return p
}

// offer has the next height order the file, as its holder can.
func (p payee) offer() *format.Tx {
	t := p.file.Transaction()
	tx := must.Get(format.Draft{Genesis: p.Genesis.Hash(), Expiry: p.Height() + 2, Legs: t.Legs, Sections: t.Sections, Seals: t.Seals}.Sign(apitest.Key))
	p.Offer(tx)
	return tx
}

// useKey uses the file's key for something else, under a deadline of an hour.
func (p payee) useKey(plan apitest.Plan, legs ...format.Leg) {
	d := format.Draft{Genesis: p.Genesis.Hash(), Expiry: p.Height() + 2, Legs: legs}
	d.Once.Key, d.NotBefore, d.NotAfter = "deal", time.Now().Add(-time.Hour).UnixMilli(), time.Now().Add(time.Hour).UnixMilli()
	p.Offer(must.Get(d.Sign(apitest.Key)))
	p.Commit(plan)
}

func TestAFileNeverRunsOnceItIsRevoked(t *testing.T) {
	t.Parallel()
	other := apitest.Write("a", "other")
	revokers := map[string]func(*testing.T, payee, client.PaymentState){
		"Go": func(t *testing.T, p payee, want client.PaymentState) {
			revocation := p.file.Revocation()
			revocation.Key, revocation.Cosigners = apitest.Key, []crypto.Signer{apitest.Key}
			if fate := must.Get(p.client().Revoke(t.Context(), p.file, revocation)); fate.State != want {
				t.Errorf("got %+v, want %s", fate, want)
			}
		},
		"TypeScript": func(t *testing.T, p payee, want client.PaymentState) {
			question := ts.Question{"revoke", string(p.file.Encode()), apitest.Key.Seed()}
			if got := ts.Answer(t, p.Genesis, 0, question); got != fmt.Sprintf("%q", want) {
				t.Errorf("got %s, want %s", got, want)
			}
		},
	}
	for name, c := range map[string]struct {
		reference bool
		ahead     time.Duration
		before    func(payee)
		want      client.PaymentState
	}{
		"with a key":         {want: client.NotPaid},
		"with a reference":   {reference: true, want: client.NotPaid},
		"due in 80 days":     {ahead: 80 * day, want: client.NotPaid},
		"after it has paid":  {before: func(p payee) { p.offer(); p.Commit(apitest.Plan{}) }, want: client.Paid},
		"paid by reference":  {reference: true, before: func(p payee) { p.offer(); p.Commit(apitest.Plan{}) }, want: client.Paid},
		"while it waits":     {before: func(p payee) { p.offer(); p.Commit(apitest.Plan{Stall: true}) }, want: client.Paid},
		"behind a short key": {before: func(p payee) { p.useKey(apitest.Plan{}, other) }, want: client.NotPaid},
		"behind a bundle that expires": {want: client.NotPaid, before: func(p payee) {
			p.useKey(apitest.Plan{Stall: true}, sink, sink)
			p.Commit(apitest.Plan{Stall: true})
		}},
	} {
		for language, revoke := range revokers {
			t.Run(name+"/"+language, func(t *testing.T) {
				t.Parallel()
				p := holding(t, !c.reference, c.ahead, apitest.Write("a", "paid"))
				if c.before != nil {
					c.before(p)
				}
				p.Produce(pace)
				revoke(t, p, c.want)
				revoke(t, p, c.want)
				p.Commit(apitest.Plan{Pause: c.ahead + day - 2*time.Hour})
				held := p.file.Transaction()
				held.Key = apitest.Key
				if receipt := must.Get(p.client().Submit(t.Context(), held)); receipt.Outcome.Code != format.CodeDuplicate {
					t.Errorf("the file is %s", receipt.Outcome)
				}
			})
		}
	}
}

func TestNoProposalWithAKeyOutlastsItsRevocation(t *testing.T) {
	t.Parallel()
	deal := client.Transaction{}
	deal.Act(format.OneKey(payer).Party(), sink)
	deal.PayOnce("deal", time.Now().Add(client.MaxProposalLife+time.Hour))
	deal.NotBefore = deal.NotAfter
	if _, err := client.Propose(format.Hash{}, deal); err == nil || !strings.Contains(err.Error(), "could not be revoked") {
		t.Errorf("got %v", err)
	}
}
