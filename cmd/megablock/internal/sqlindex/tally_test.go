package sqlindex

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"tidewater.example/megablock/apps/ledger"
	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
)

// tallying is the genesis of a network whose ledger has always kept tallies.
var tallying = &genesis.Genesis{Format: genesis.Format4}

// tallyOf returns the payee's tally after some transactions.
func tallyOf(all ...client.Settled) (t ledger.Tally) {
	for _, s := range all {
		for i, leg := range s.Tx.Legs {
			for _, p := range must.Get(ledger.Postings(s.Tx.Actor(i), must.Get(format.ParseCall(leg.Call)), format.Purse{}, format.Purse{})) {
				if p.Account == payee {
					t = t.After(p)
				}
			}
		}
	}
	return t
}

// thereAndBack pays the payee an amount, and has it pay that back.
func thereAndBack(expiry format.Height, asset string, amount uint64) client.Settled {
	key := format.AddressOf(issuerKey)
	pay := func(to format.Address) format.Leg {
		return client.Leg("ledger", "transfer", to.Value(), format.Text(asset), format.Uint(amount))
	}
	draft := format.Draft{Expiry: expiry, Legs: []format.Leg{pay(payee), pay(key)}, Sections: format.Sections{
		Reference: 7, Actors: []uint8{0, 1}, Parties: []format.Party{format.OneKey(key).Party(), {Account: payee, Policy: format.OneKey(key)}},
	}}
	draft.Seals = []format.Seal{draft.Seal(0, key, issuerKey), draft.Seal(1, key, issuerKey)}
	tx := must.Get(draft.Sign(issuerKey))
	return client.Settled{Result: format.Result{ID: tx.ID}, Tx: tx}
}

func TestAStatementFailsAfterAnyChangeOfMovementsThatKeepsTheSums(t *testing.T) {
	first, second := thereAndBack(9, "USD", 500), thereAndBack(9, "USD", 70)
	for name, change := range map[string]string{
		"nothing":       "",
		"a lost pair":   "DELETE FROM movements WHERE height = 1",
		"all lost":      "DELETE FROM movements",
		"lost legs":     "DELETE FROM legs WHERE height = 2",
		"other amounts": "UPDATE movements SET amount = amount * 2",
		"another order": "UPDATE movements SET amount = -amount",
		"another asset": "UPDATE movements SET asset = 'EUR'",
		"another payer": "UPDATE movements SET counterparty = account",
		"a pair more":   "INSERT INTO movements SELECT height, position, leg, number + 2, account, asset, amount, counterparty FROM movements WHERE height = 1",
	} {
		t.Run(name, func(t *testing.T) {
			inBoth(t, func(t *testing.T, place string) {
				d := create(t, place)
				must.Do(d.write(t.Context(), batchOf(1, first)))
				must.Do(d.write(t.Context(), batchOf(2, second)))
				if change != "" {
					must.Get(d.db.Exec(change))
				}
				s, err := d.Statement(t.Context(), balanceChain{tally: tallyOf(first, second)}, tallying, payee, Period{})
				if change == "" && (err != nil || s.Unreconciled != nil) || change != "" && !strings.Contains(fmt.Sprint(err), "not the 4 that") {
					t.Errorf("got %+v, %v", s, err)
				}
			})
		})
	}
}

func TestAnIndexThatHasLostAllOfAnAssetsMovementsIsNotReconciled(t *testing.T) {
	bought := settled("", client.Leg("ledger", "transfer", payee.Value(), format.Text("bonds-A"), format.Uint(500)))
	d, chain := quietIndex(t, 1), bondChain{balanceChain{tally: tallyOf(bought)}}
	must.Do(d.write(t.Context(), batchOf(10, bought)))
	if s := must.Get(d.Statement(t.Context(), chain, tallying, payee, Period{})); fmt.Sprint(s.Balances, s.Unreconciled) != "[{bonds-A 0 500}] <nil>" {
		t.Errorf("the whole index gives %v, %v", s.Balances, s.Unreconciled)
	}
	must.Get(d.db.Exec("DELETE FROM movements"))
	if s, err := d.Statement(t.Context(), chain, tallying, payee, Period{}); err == nil {
		t.Errorf("its balances are %v", s.Balances)
	}
}

// An upgradedChain has given its ledger some rules from height 2 on.
type upgradedChain struct {
	balanceChain
	rules uint64
}

func (upgradedChain) Terms(context.Context, client.ReadOptions) (*client.Terms, error) {
	return new(client.Terms), nil
}

func (c upgradedChain) Charters() []*genesis.Charter {
	return []*genesis.Charter{{Start: 2, Applications: []genesis.Tenant{{Application: genesis.Application{Name: "ledger"}, Rules: c.rules}}}}
}

func TestHeightsBeforeTheTalliesAreNotReconciled(t *testing.T) {
	inBoth(t, func(t *testing.T, place string) {
		// The second was ordered before the new rules, and has waited. Only the third's expiry rules that out.
		all := []client.Settled{thereAndBack(4, "USD", 1), thereAndBack(10, "USD", 2), thereAndBack(11, "USD", 3), thereAndBack(11, "USD", 4)}
		d, old := create(t, place), &genesis.Genesis{Window: 10}
		for i, s := range all {
			must.Do(d.write(t.Context(), batchOf(format.Height(i+1), s)))
		}
		upgraded := upgradedChain{balanceChain{tally: tallyOf(all[2:]...)}, ledger.TallyRules}
		for _, c := range []struct {
			chain  Chain
			period Period
			doubt  string
		}{
			{upgradedChain{rules: 2}, Period{Since: day(4)}, "missing up to height 4"},
			{upgraded, Period{}, "missing up to height 3"},
			{upgraded, Period{Since: day(3)}, "missing up to height 3"},
			{upgraded, Period{Since: day(4)}, "<nil>"},
		} {
			if s := must.Get(d.Statement(t.Context(), c.chain, old, payee, c.period)); !strings.Contains(fmt.Sprint(s.Unreconciled), c.doubt) {
				t.Errorf("%v is doubted so: %v", c.period, s.Unreconciled)
			}
		}
		must.Get(d.db.Exec("DELETE FROM movements WHERE height = 4"))
		if _, err := d.Statement(t.Context(), upgraded, old, payee, Period{Since: day(4)}); err == nil {
			t.Error("older movements stand in for the lost ones")
		}
	})
}
