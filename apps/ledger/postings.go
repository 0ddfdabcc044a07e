package ledger

// This file is for programs that follow the chain and keep books of their own.

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/megablock/apps/internal/asset"
	"tidewater.example/megablock/format"
	network "tidewater.example/megablock/genesis"
)

// Decimals is how many digits of an amount lie behind the point.
const Decimals = 6

// A Posting is a change of one balance.
type Posting struct {
	Account format.Address
	Asset   string
	Amount  uint64
	Debit   bool
	// Counterparty is the leg's other account, or zero if it has none.
	Counterparty format.Address
}

func creditOf(actor, account format.Address, asset string, amount uint64) Posting {
	p := Posting{Account: account, Asset: asset, Amount: amount}
	if account != actor {
		p.Counterparty = actor
	}
	return p
}

func debitOf(actor, account format.Address, asset string, amount uint64) Posting {
	p := creditOf(actor, account, asset, amount)
	p.Debit = true
	return p
}

// postless are the methods that change no balance.
var postless = []string{"allow", "create", "disallow", "freeze", "heed", "pause", "restrict", "resume", "unfreeze", "unrestrict", "warrant"}

// Postings returns all changes of balances that an applied leg made, given whom it acted for and the
// purse before and after it. It fails for a call that this release of the ledger would not have applied.
func Postings(actor format.Address, call format.Call, before, after format.Purse) ([]Posting, error) {
	is := func(kinds ...format.Kind) bool {
		return slices.EqualFunc(call.Args, kinds, func(v format.Value, k format.Kind) bool { return v.Kind == k })
	}
	paid := func(amount uint64) Posting { return creditOf(actor, call.Args[0].Address(), call.Args[1].Data, amount) }
	const address, text, number = format.KindAddress, format.KindText, format.KindUint
	switch m := call.Method; {
	case m == "transfer" && is(address, text, number):
		credit := paid(call.Args[2].Uint)
		return []Posting{{Account: actor, Asset: credit.Asset, Amount: credit.Amount, Debit: true, Counterparty: credit.Account}, credit}, nil
	case m == "issue" && is(address, text, number):
		return []Posting{paid(call.Args[2].Uint)}, nil
	case m == "deposit" && (is(address, text, number) || is(address, text, text)):
		name := call.Args[1].Data
		return []Posting{paid(before.Amount(name) - after.Amount(name))}, nil
	case (m == "withdraw" || m == "burn") && is(text, number):
		return []Posting{{Account: actor, Asset: call.Args[0].Data, Amount: call.Args[1].Uint, Debit: true}}, nil
	case m == "seize" && is(address, text, number):
		return []Posting{debitOf(actor, call.Args[0].Address(), call.Args[1].Data, call.Args[2].Uint)}, nil
	case slices.Contains(postless, m):
		return nil, nil
	}
	return nil, fmt.Errorf("this release does not know what the ledger's %s does to balances", call.Method)
}

// Taken returns what an applied leg took from its purse, for a reader that has the leg's output and not its purses.
// It fails for a deposit of "all" under rules 0, which had no outputs.
func Taken(call format.Call, output format.Output) (format.Purse, error) {
	if call.Method != "deposit" || len(call.Args) != 3 {
		return format.Purse{}, nil
	}
	amount := call.Args[2]
	if _, events, _ := output.Decode(); len(events) == 1 && len(events[0].Args) == 2 { // It is the event took.
		amount = events[0].Args[1]
	}
	if amount.Kind != format.KindUint {
		return format.Purse{}, errors.New("only its megablock shows how much that deposit took")
	}
	return format.Purse{}.WithAmount(call.Args[1].Data, amount.Uint), nil
}

// Purses returns the purse after each leg of an applied transaction that called only the ledger. If that ran as a single, no transcript has them.
func Purses(legs []format.Leg) []format.Purse {
	var purse format.Purse
	purses := make([]format.Purse, len(legs))
	for i, leg := range legs {
		switch call, _ := format.ParseCall(leg.Call); {
		case call.Method == "withdraw" && len(call.Args) == 2:
			name := call.Args[0].Data
			purse = purse.WithAmount(name, purse.Amount(name)+call.Args[1].Uint)
		case call.Method == "seize" && len(call.Args) == 3:
			name := call.Args[1].Data
			purse = purse.WithAmount(name, purse.Amount(name)+call.Args[2].Uint)
		case call.Method == "deposit" && len(call.Args) == 3 && call.Args[2].Kind == format.KindUint:
			name := call.Args[1].Data
			purse = purse.WithAmount(name, purse.Amount(name)-call.Args[2].Uint)
		case call.Method == "deposit" && len(call.Args) == 3:
			purse = purse.WithAmount(call.Args[1].Data, 0)
		}
		purses[i] = purse
	}
	return purses
}

// Opening returns an account's balances at genesis, by asset.
func Opening(g *network.Genesis, account format.Address) (map[string]uint64, error) {
	var config Config
	if part, ok := g.Part(App.Name); ok && len(g.Applications[part].Config) > 0 {
		if err := json.Unmarshal(g.Applications[part].Config, &config); err != nil {
			return nil, err
		}
	}
	balances := map[string]uint64{}
	for _, a := range config.Assets {
		for _, b := range a.Balances {
			if b.Account == account {
				balances[a.Name] = b.Amount
			}
		}
	}
	if len(config.Assets) > 0 {
		return balances, nil
	}
	funded, err := g.LoadAccounts()
	if slices.Contains(funded, account) {
		for _, name := range asset.Names {
			balances[name] = asset.FundingAmong(len(funded))
		}
	}
	return balances, err
}

// Assets returns the names of the four currencies, and of all else that the genesis lets the ledger issue.
func Assets(g *network.Genesis) []string {
	names := slices.Clone(asset.Names[:])
	if part, ok := g.Part(App.Name); ok {
		names = append(names, g.Applications[part].Issues...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// BalanceKey returns the key under which a balance can be proven, and how to read it from that key's value.
func BalanceKey(account format.Address, name string) (key []byte, read func(value []byte) (uint64, error)) {
	u := unitOf(name)
	if u.id < 0 {
		return holdings.Key(holder{account, name}), func(value []byte) (uint64, error) {
			if value == nil {
				return 0, nil
			}
			amount, err := holdings.Parse(value)
			return uint64(amount), err
		}
	}
	return accounts.Key(account), func(value []byte) (uint64, error) {
		record, err := parseAccount(value)
		return record.balances[u.id], err
	}
}
