// Package model runs Tidewater's twelve applications, and bundles across them,
// one transaction after another in the plainest way.
//
// It was written from docs/reference/applications.md and shares no code with the
// applications, the kit or the executor, so that a mistake in them is not
// repeated here. It computes no roots: it is compared with the real thing by
// outcomes, purses, outputs and the values of keys.
package model

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// The genesis, in the document's terms.
const (
	liquidity = 1_000_000_000_000 // L
	far       = 4102444800        // FAR
	objects   = 1024
)

// A past height stays readable for leastKept heights, 16 more than a validator
// offers. It stays longer, up to mostKept, while that holds under keptWrites records.
const (
	leastKept  = 80
	mostKept   = 4096
	keptWrites = 1 << 20
)

// ErrForgotten is the error for a read at a height that is no longer kept.
var ErrForgotten = errors.New("the model no longer keeps that height")

// A Key names one record of one application.
type Key struct {
	App   string
	Bytes []byte
}

func (k Key) String() string {
	if call, err := format.ParseCall(k.Bytes); err == nil {
		return k.App + " " + call.String()
	}
	return fmt.Sprintf("%s %x", k.App, k.Bytes)
}

// A Model is the state of a network. It serves one goroutine.
type Model struct {
	funded   *accountSet
	operator format.Address
	format   uint64 // of the genesis
	apps     []*application
	others   []string       // the names of assets beyond the four
	places   map[string]int // and their indices

	height format.Height // the last that was committed
	oldest format.Height // the first that can be read
	wanted format.Height // the first that must stay readable
	dirty  []store       // the tables that the last transaction wrote
	leg    leg
	effect Effect
}

// An application is one of the twelve.
type application struct {
	model   *Model
	name    string
	methods map[string]method
	tables  []store
	issuer  bool
	rules   uint64

	policies policies
	frozen   func(l *leg, asset int, account format.Address) // or nil
	// books is the worth of all its records, and holdings what has come in
	// through purses, which is all that a node knows.
	books, holdings Amounts
}

// New returns the state at the genesis of a network that runs the twelve and
// funds the given accounts, which must not change.
func New(g *genesis.Genesis, accounts []format.Address) (*Model, error) {
	if len(accounts) == 0 {
		return nil, errors.New("model: no account to be the operator")
	}
	m := &Model{funded: newAccountSet(accounts), operator: accounts[0], format: g.Format, wanted: math.MaxInt64, places: map[string]int{}}
	twelve := []struct {
		name  string
		found func(*application)
	}{
		{"ledger", foundLedger}, {"exchange", foundExchange}, {"lending", foundLending}, {"names", foundNames},
		{"escrow", foundEscrow}, {"auction", foundAuction}, {"invoices", foundInvoices}, {"vesting", foundVesting},
		{"oracle", foundOracle}, {"voting", foundVoting}, {"notary", foundNotary}, {"loyalty", foundLoyalty},
	}
	if len(g.Applications) != len(twelve) {
		return nil, fmt.Errorf("model: the genesis has %d applications, not the twelve", len(g.Applications))
	}
	m.apps = make([]*application, len(twelve))
	// The ledger comes last, because its supply counts what the others hold.
	for i, founder := range slices.Backward(twelve) {
		section := g.Applications[i]
		if section.Name != founder.name {
			return nil, fmt.Errorf("model: application %d is %s, not %s", i, section.Name, founder.name)
		}
		app := &application{model: m, name: founder.name, rules: NewestRules, methods: map[string]method{}}
		for a, asset := range Assets {
			app.holdings[a] = section.Holdings[asset]
		}
		m.apps[i] = app
		founder.found(app)
		foundPolicies(app)
	}
	if err := m.audit(); err != nil {
		return nil, fmt.Errorf("model: at genesis, %w", err)
	}
	return m, nil
}

// NewestRules are the newest that the document describes, and those that an application starts under.
const NewestRules = 5

// SetRules puts one of the twelve under some rules.
func (m *Model) SetRules(app string, rules uint64) { m.app(app).rules = rules }

// funding returns the document's F.
func (m *Model) funding() uint64 {
	return 100_000_000_000 / uint64(math.Ceil(float64(len(m.funded.addresses))/50_000_000))
}

func (m *Model) app(name string) *application {
	for _, app := range m.apps {
		if app.name == name {
			return app
		}
	}
	return nil
}

// An Effect is what running a transaction came to.
type Effect struct {
	Outcome format.Outcome // without a reason
	// Purses holds the purse after each leg that its application accepted.
	Purses []Purse
	// Outputs holds what each of those legs returned and emitted, even if all are empty.
	Outputs format.Outputs
}

// Run executes a single or a bundle as part of the next height, at a time in
// Unix milliseconds. The effect is valid until the next call.
func (m *Model) Run(tx *format.Tx, time int64) *Effect { return m.RunAt(tx, m.height+1, time) }

// RunAt is [Model.Run] for legs that see another height, as a single that has waited does.
func (m *Model) RunAt(tx *format.Tx, height format.Height, time int64) *Effect {
	m.keep()
	m.effect = Effect{Purses: m.effect.Purses[:0], Outputs: m.effect.Outputs[:0]}
	m.leg = leg{height: uint64(height), now: uint64(time / 1000), args: m.leg.args, values: m.leg.values, events: m.leg.events}
	if m.effect.Outcome = m.runLegs(tx); m.effect.Outcome.Status != format.Applied {
		for _, table := range m.dirty {
			table.undo()
		}
		m.dirty = m.dirty[:0]
		var before Purse
		for i, after := range m.effect.Purses {
			m.app(tx.Legs[i].App).holdings.move(after.Coins, before.Coins)
			before = after
		}
	}
	return &m.effect
}

func (m *Model) runLegs(tx *format.Tx) format.Outcome {
	legs := tx.Legs
	for i, l := range legs {
		if m.app(l.App) == nil {
			return format.Reject(i, format.CodeUnknownApplication, "")
		}
	}
	purse := &m.leg.purse
	for i, l := range legs {
		app := m.app(l.App)
		m.leg.sender = actor(tx, i)
		before, held := purse.Coins, app.holdings
		if code := m.leg.run(app, l.Call); code != "" {
			return format.Reject(i, code, "")
		}
		m.effect.Purses = append(m.effect.Purses, *purse)
		m.effect.Outputs = append(m.effect.Outputs, format.NewOutput(m.leg.values, m.leg.events))
		app.holdings.move(before, purse.Coins)
		for a, after := range purse.Coins {
			if !app.issuer && after > before[a] && after-before[a] > held[a] {
				return format.Reject(i, format.CodeOverdrawn, "")
			}
		}
	}
	switch last := len(legs) - 1; {
	case purse.obligations() > 0:
		return format.Reject(last, format.CodeUnpaidObligation, "")
	case purse.Coins != Amounts{} || len(purse.created) > 0:
		return format.Reject(last, format.CodePurseNotEmpty, "")
	}
	return format.Outcome{}
}

// Written returns the keys that the last transaction wrote or deleted.
func (m *Model) Written() (keys []Key) {
	for _, table := range m.dirty {
		keys = table.appendWritten(keys)
	}
	return keys
}

// keep makes the last transaction's writes part of the next height.
func (m *Model) keep() {
	for _, table := range m.dirty {
		table.keep(m.height + 1)
	}
	m.dirty = m.dirty[:0]
}

// Commit ends the next height. It returns an error if an asset's supply and the
// applications' books no longer agree, and commits even so.
func (m *Model) Commit() error {
	m.keep()
	m.height++
	for kept := m.height - m.oldest; kept > mostKept || kept > leastKept && m.oldest < m.wanted && m.versions() > keptWrites; kept-- {
		m.oldest++
		for table := range m.tables {
			table.forget(m.oldest)
		}
	}
	return m.audit()
}

// Retain keeps the heights from the given one on readable, however much they wrote. It replaces the last call.
func (m *Model) Retain(from format.Height) { m.wanted = from }

// Height returns the last height that was committed.
func (m *Model) Height() format.Height { return m.height }

func (m *Model) tables(yield func(store) bool) {
	for _, app := range m.apps {
		for _, table := range app.tables {
			if !yield(table) {
				return
			}
		}
	}
}

func (m *Model) versions() (count int) {
	for table := range m.tables {
		count += table.versions()
	}
	return count
}

// audit checks that each application owes what it holds, and that together they
// owe the supply. The issuer's books count the supply as negative.
func (m *Model) audit() error {
	var total Amounts
	for _, app := range m.apps {
		if !app.issuer && app.books != app.holdings {
			return fmt.Errorf("%s holds %v, and its books say %v", app.name, app.holdings, app.books)
		}
		total.move(app.books, Amounts{})
	}
	if total != (Amounts{}) {
		return fmt.Errorf("all books together exceed the supply by %v", total)
	}
	return nil
}

// Read returns a key's encoded value at a committed height, or nil if it is
// absent. It must not be called between a Run and its Commit.
func (m *Model) Read(key Key, height format.Height) ([]byte, error) {
	switch {
	case height > m.height:
		return nil, fmt.Errorf("the model has not reached height %d", height)
	case height < m.oldest:
		return nil, ErrForgotten
	}
	if table, args := m.table(key); table != nil {
		return table.read(args, height), nil
	}
	return nil, nil
}

// Worth returns the money that a key with the given value accounts for. Over
// all keys it sums to zero, because the supply counts as negative.
func (m *Model) Worth(key Key, value []byte) Amounts {
	if table, args := m.table(key); table != nil {
		return table.worthOf(args, value)
	}
	return Amounts{}
}

func (m *Model) table(key Key) (store, format.Values) {
	call, err := format.ParseCall(key.Bytes)
	if app := m.app(key.App); app != nil && err == nil {
		for _, table := range app.tables {
			if table.tableName() == call.Method {
				return table, call.Args
			}
		}
	}
	return nil, nil
}

// Sample returns at most limit of the keys that transactions have written, and
// whether that is all of them. Each call draws anew, and as evenly from all
// tables as their sizes allow, so the few records that everybody uses are
// always among them.
func (m *Model) Sample(limit int) (keys []Key, all bool) {
	tables := slices.SortedFunc(m.tables, func(a, b store) int { return a.size() - b.size() })
	all = true
	for i, table := range tables {
		share := (limit - len(keys)) / (len(tables) - i)
		keys, all = table.appendSample(keys, share), all && table.size() <= share
	}
	return keys, all
}
