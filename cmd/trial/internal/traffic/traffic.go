// Package traffic makes the legs that the load generator sends to Tidewater's
// twelve applications.
//
// It never reads the network's state and remembers nothing between requests, so
// any number of machines can make traffic at once. What it makes succeeds in any
// order, unless it is built to fail, and then it fails at the chosen leg:
//
//   - It moves a few hundred units, of balances that start at 10^11. Operations
//     come in opposite pairs of equal weight, so balances and prices wander
//     rather than drift.
//   - It uses only what is open to any sender, on objects that stand from genesis.
//   - What it creates lapses, and leaves only the ten bytes of its reference.
package traffic

import (
	"math/rand/v2"
	"slices"
	"strconv"

	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/format"
)

// An App is one of the twelve, by its place in the genesis.
type App int

// The applications.
const (
	Ledger App = iota
	Exchange
	Lending
	Names
	Escrow
	Auction
	Invoices
	Vesting
	Oracle
	Voting
	Notary
	Loyalty
	Apps // their number
)

var (
	appNames = apps.Names()
	assets   = apps.Assets()
)

// String returns the application's name in the genesis.
func (a App) String() string { return appNames[a] }

// hasTill reports whether the application deals in USD alone and keeps no balances.
func (a App) hasTill() bool { return a >= Names }

func (a App) call(method string, args ...format.Value) format.Leg {
	return format.Leg{App: appNames[a], Call: format.EncodeCall(method, args...)}
}

// From docs/reference/applications.md.
const (
	usd     = 0 // in assets
	pools   = 6
	objects = 1024
	maxTip  = 1000
)

// TooMuch is more than any balance, purse or pool holds.
const TooMuch = 1 << 63

// A Maker makes legs. It serves one goroutine. Senders and targets are indices
// into its accounts.
type Maker struct {
	accounts []format.Address
	random   *rand.Rand
	scale    uint64 // see [Maker.Scaled]
}

// Scaled returns a maker whose chained bundles carry so many times the usual amount. Zero means 1.
func (m *Maker) Scaled(scale uint32) *Maker {
	scaled := *m
	scaled.scale = uint64(scale)
	return &scaled
}

// New returns a maker for a network whose genesis funds accounts, of which there
// must be at least two. Makers that feed one network need different seeds, or
// they will ask for the same names and references.
func New(accounts []format.Address, random *rand.Rand) *Maker {
	return &Maker{accounts: accounts, random: random}
}

// Single returns the leg of a single, which is one of app's main operations.
func (m *Maker) Single(app App, sender, target int, fail bool) format.Leg {
	switch app {
	case Ledger:
		return m.ledger(sender, target, fail)
	case Exchange:
		return m.exchange(target, fail)
	case Lending:
		return m.lending(sender, target, fail)
	case Names:
		return m.names(target, fail)
	}
	// A tip that is too large is refused last, so there are writes to undo.
	return m.earn(app, target, choose[uint64](fail, maxTip+1, 0))
}

// NoFailure is the failing leg of a bundle that is built to succeed.
const NoFailure = -1

// Bundle returns a leg for each application of shape, with the target of the
// same index. It is built to fail at leg failAt, unless that is [NoFailure]. In
// a chained bundle, money passes from each leg to the next.
func (m *Maker) Bundle(shape []App, chained bool, failAt, sender int, targets []int) []format.Leg {
	if chained {
		return m.chain(shape, failAt, sender, targets)
	}
	legs := make([]format.Leg, len(shape))
	for i, app := range shape {
		legs[i] = m.Single(app, sender, targets[i], i == failAt)
	}
	// Only within a bundle is a sender sure to own a name, and so able to transfer it.
	if first := slices.Index(shape, Names); first >= 0 && failAt == NoFailure {
		if gap := slices.Index(shape[first+1:], Names); gap >= 0 {
			name, second := m.freshName(), first+1+gap
			legs[first] = register(name, shortTerm, 0)
			legs[second] = Names.call("transfer", name, m.other(sender, targets[second]))
		}
	}
	return legs
}

// Race returns the legs of ways different singles, for any senders. They ask for
// the same new name, so exactly the first to run succeeds, provided that the
// others run within ten minutes of it.
func (m *Maker) Race(ways int) []format.Leg {
	name, legs := m.freshName(), make([]format.Leg, ways)
	for i := range legs {
		legs[i] = register(name, raceTerm+uint64(i), 0)
	}
	return legs
}

// Key returns the state key of app's object for target. It exists from genesis.
func (m *Maker) Key(app App, target int) []byte {
	switch app {
	case Ledger, Lending:
		return format.EncodeCall("account", m.accounts[target].Value())
	case Exchange:
		return format.EncodeCall("pool", number(target%pools))
	case Names:
		return format.EncodeCall("name", standingName(target))
	}
	nouns := [...]string{
		Escrow: "deal", Auction: "lot", Invoices: "invoice", Vesting: "grant",
		Oracle: "feed", Voting: "poll", Notary: "book", Loyalty: "card",
	}
	if app <= Vesting {
		return format.EncodeCall(nouns[app], m.operator(), number(target%objects))
	}
	return format.EncodeCall(nouns[app], number(target%objects))
}

// other returns target's address, or if that is the sender's, the next one.
func (m *Maker) other(sender, target int) format.Value {
	if target == sender {
		target = (target + 1) % len(m.accounts)
	}
	return m.accounts[target].Value()
}

// operator returns the owner of all that stands from genesis.
func (m *Maker) operator() format.Value { return m.accounts[0].Value() }

func (m *Maker) freshReference() format.Value { return format.Uint(m.random.Uint64()) }

func (m *Maker) freshName() format.Value {
	return format.Text("n" + strconv.FormatUint(m.random.Uint64(), 36))
}

func standingName(target int) format.Value {
	return format.Text("name-" + strconv.Itoa(target%objects))
}

func (m *Maker) between(low, high uint64) uint64 { return low + m.random.Uint64N(high-low) }
func (m *Maker) oneIn(n int) bool                { return m.random.IntN(n) == 0 }

func number(n int) format.Value   { return format.Uint(uint64(n)) }
func asset(id int) format.Value   { return format.Text(assets[id]) }
func foreignAsset(target int) int { return 1 + target%pools/2 } // in target's pool, beside USD

func choose[T any](first bool, a, b T) T {
	if first {
		return a
	}
	return b
}
