// Package appkittest runs applications inside a test, with no node, sockets or
// files. The store and the rules for purses and holdings are the real ones.
//
// Calls are written as on the command line, after their application's name, and
// an account's name stands for its address:
//
//	outcome := network.Send("alice", "ledger transfer @bob USD 100")
//
// A mistake in a test, such as a call that cannot be read, is a panic. So is an
// application that is caught being non-deterministic: every transaction runs
// twice, as it would on a proposer and a verifier. And so is one whose schema lacks a table
// that it writes, or an event that it emits.
package appkittest

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"reflect"
	"slices"
	"time"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/format/schema"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/rules/bundle"
)

// A Config describes a network.
type Config struct {
	Apps []appkit.App
	// Sections gives the genesis sections of the applications that need one, to
	// issue assets, hold them or be configured.
	Sections []genesis.Application
	// Accounts names the genesis accounts. Any other name may send too.
	Accounts []string
	// Founders names the accounts that may add records to a state that is at its limit.
	Founders []string
}

// Start is the time of every network's genesis.
var Start = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// A Network is a few applications and the node's part between them. Each
// transaction is a height of its own. It serves one goroutine.
type Network struct {
	genesis  *genesis.Genesis
	apps     []*instance
	holdings bundle.Holdings
	keys     map[string]ed25519.PrivateKey
	height   format.Height
	now      time.Time
	outputs  format.Outputs // of the last transaction
}

// An instance is an application with its committed state.
type instance struct {
	*appkit.Host
	schema  *schema.Schema // or nil
	rules   uint64
	version protocol.Version
	height  format.Height
}

// New runs the applications' genesis. The network must be closed.
func New(config Config) (*Network, error) {
	n := &Network{genesis: &genesis.Genesis{Network: "test", Time: Start}, keys: map[string]ed25519.PrivateKey{}, now: Start}
	for _, app := range config.Apps {
		section := genesis.Application{Name: app.Name}
		if i := slices.IndexFunc(config.Sections, func(s genesis.Application) bool { return s.Name == app.Name }); i >= 0 {
			section = config.Sections[i]
		}
		n.genesis.Applications = append(n.genesis.Applications, section)
	}
	n.genesis.BlockInterval.Duration, n.genesis.Window = time.Second, genesis.DefaultWindow(time.Second)
	n.genesis.Validators = []genesis.Validator{{Power: 1, ConsensusKey: format.Address{2}, NodeKey: format.Address{3}}}
	for _, name := range config.Founders {
		n.genesis.Founders = append(n.genesis.Founders, n.Address(name))
	}
	if err := n.genesis.Validate(); err != nil {
		return nil, err
	}
	accounts := make([]format.Address, len(config.Accounts))
	for i, name := range config.Accounts {
		accounts[i] = n.Address(name)
	}
	for _, app := range config.Apps {
		opened, err := appkit.Open(app, appkit.Options{Genesis: n.genesis, Accounts: accounts, Keep: 1})
		if err != nil {
			n.Close()
			return nil, err
		}
		info := must(opened.Info(context.Background()))
		n.apps = append(n.apps, &instance{Host: opened, schema: app.Describe(), rules: info.NewestRules, version: info.Version})
	}
	charter := n.genesis.Charter()
	charter.Format = genesis.NewestFormat // which says who may issue what
	for part, app := range n.apps {
		charter.Applications[part].Rules = app.rules
	}
	n.holdings = bundle.NewHoldings(n.genesis).Under(charter)
	return n, nil
}

// SetRules puts an application under other rules than its newest, as a charter does.
func (n *Network) SetRules(app string, rules uint64) {
	part, _ := n.genesis.Part(app)
	n.apps[part].rules = rules
}

// Close frees the applications' stores.
func (n *Network) Close() {
	for _, app := range n.apps {
		_ = app.Close() // Nothing is on disk, so nothing can be lost.
	}
}

// Address returns the address of the account called name, which is the same in
// every network.
func (n *Network) Address(name string) format.Address {
	return format.Address(n.key(name)[ed25519.SeedSize:])
}

func (n *Network) key(name string) ed25519.PrivateKey {
	if n.keys[name] == nil {
		seed := format.Sum([]byte(name))
		n.keys[name] = ed25519.NewKeyFromSeed(seed[:])
	}
	return n.keys[name]
}

// Wait moves the network's clock, which otherwise stands still.
func (n *Network) Wait(d time.Duration) { n.now = n.now.Add(d) }

// Holdings returns what the node counts an application as holding, by asset.
func (n *Network) Holdings(app string) map[string]uint64 { return n.holdings.Of(n.part(app)) }

// Root returns the root of an application's state.
func (n *Network) Root(app string) format.Hash {
	return must(n.apps[n.part(app)].Info(context.Background())).Root
}

// A Write is a change that a transaction made. A nil Value is a deletion.
type Write struct {
	App        string
	Key, Value []byte
}

// Run executes a single or a bundle. It returns the outcome and, if the
// transaction applied, its writes.
func (n *Network) Run(sender string, legs ...format.Leg) (format.Outcome, []Write) {
	return n.RunDraft(sender, format.Draft{Legs: legs})
}

// RunDraft is [Network.Run] for a transaction with sections, such as feeds.
func (n *Network) RunDraft(sender string, draft format.Draft) (format.Outcome, []Write) {
	n.height++
	n.outputs, draft.Expiry = nil, n.height
	tx := must(draft.Blank(n.Address(sender)))
	b, outcome := bundle.New(n.genesis, format.Position{}, tx)
	switch {
	case b == nil:
		return outcome, nil
	case tx.IsBundle():
		return n.runBundle(b)
	}
	part, item := b.Parts[0], protocol.Item{Sender: tx.Actor(0), Legs: []protocol.Leg{{Call: tx.Legs[0].Call}}, Single: true}
	result := n.commit(part, item)
	if result.Code != "" {
		return format.Reject(0, result.Code, result.Reason), nil
	}
	n.outputs = result.Outputs
	return format.Outcome{}, n.appendWrites(nil, part, result)
}

// Outputs returns those that the last transaction's receipt would have.
func (n *Network) Outputs() format.Outputs { return n.outputs }

// runBundle finds the transcript as a proposer does, and applies it as a verifier.
func (n *Network) runBundle(b *bundle.Bundle) (format.Outcome, []Write) {
	resolver := bundle.NewResolver(n.holdings)
	resolver.Open(&bundle.Attempt{Bundle: b})
	for passes := 0; len(resolver.Window()) > 0; passes++ {
		if passes > 4*format.MaxLegs {
			panic("appkittest: the bundle's legs are not deterministic")
		}
		calls := resolver.Pass()
		results := make([][]protocol.Result, len(calls))
		for i, call := range calls {
			// With one bundle, every pass starts from the committed state.
			results[i] = n.execute(call.Part, call.Items).Results
		}
		resolver.Observe(calls, results)
	}
	bundles, transcript := []*bundle.Bundle{b}, resolver.Transcript()
	n.holdings = must(bundle.Check(n.holdings, bundles, transcript))
	var writes []Write
	for part, share := range bundle.Split(len(n.apps), bundles, transcript) {
		for _, item := range share.Items {
			writes = n.appendWrites(writes, format.Part(part), n.commit(format.Part(part), item))
		}
	}
	if outcome := transcript[0].Outcome; outcome.Status != format.Applied {
		return outcome, nil
	}
	n.outputs = transcript[0].Outputs
	return format.Outcome{}, writes
}

func (n *Network) execute(part format.Part, items []protocol.Item) protocol.ExecuteResponse {
	app := n.apps[part]
	return must(app.Execute(context.Background(), protocol.ExecuteRequest{
		Parent: app.version, Height: n.height, Time: n.now.UnixMilli(), Items: items, Rules: app.rules, Trace: true,
	}))
}

func (n *Network) commit(part format.Part, item protocol.Item) protocol.Result {
	items := []protocol.Item{item}
	first, second := n.execute(part, items), n.execute(part, items)
	if !reflect.DeepEqual(first.Results, second.Results) {
		panic(fmt.Sprintf("appkittest: %s is not deterministic: %v, and then %v", n.genesis.Applications[part].Name, first.Results, second.Results))
	}
	app := n.apps[part]
	must(app.Commit(context.Background(), second.Version, n.height))
	app.version, app.height = second.Version, n.height
	app.checkSchema(second.Results[0])
	return second.Results[0]
}

func (app *instance) checkSchema(result protocol.Result) {
	if app.schema == nil {
		return
	}
	check := func(entries schema.Entries, noun string, encoded []byte) {
		if err := entries.Check(noun, must(format.ParseCall(encoded))); err != nil {
			panic(fmt.Sprintf("appkittest: App.Schema is not complete: %v", err))
		}
	}
	for _, w := range slices.Concat(result.Writes...) {
		check(app.schema.Tables, "table", w.Key)
	}
	for _, output := range result.Outputs {
		_, events := output.Lists()
		for _, event := range events {
			check(app.schema.Events, "event", event)
		}
	}
}

func (n *Network) appendWrites(writes []Write, part format.Part, result protocol.Result) []Write {
	for _, w := range slices.Concat(result.Writes...) {
		writes = append(writes, Write{n.genesis.Applications[part].Name, w.Key, w.Value})
	}
	return writes
}

// Get returns the value of a key in an application's state, or nil.
func (n *Network) Get(app string, key []byte) []byte {
	return must(n.query(app, protocol.QueryRequest{Key: key}))
}

func (n *Network) query(name string, request protocol.QueryRequest) ([]byte, error) {
	app := n.apps[n.part(name)]
	request.Height, request.Time, request.Rules = app.height, n.now.UnixMilli(), app.rules
	response, err := app.Query(context.Background(), request)
	return response.Value, err
}

func (n *Network) part(app string) format.Part {
	part, ok := n.genesis.Part(app)
	if !ok {
		panic("appkittest: there is no application " + app)
	}
	return part
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("appkittest: %v", err))
	}
	return value
}
