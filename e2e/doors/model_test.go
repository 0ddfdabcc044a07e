package doors

import (
	"context"
	"database/sql"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/google/go-cmp/cmp"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/pgtest"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// A payment gives the payee some units: of USD by Alice's "transfer", or of mint-A by a method of the mint.
type payment struct {
	method, asset string
	amount        uint64
	*client.Receipt
}

// A model knows what was asked for and each receipt, and reads nothing else from the chain.
type model struct {
	*Network
	mu       sync.Mutex
	payments []payment
}

func (m *model) pay(method string, amount uint64) {
	p := payment{method: method, asset: "USD", amount: amount}
	legs := []format.Leg{client.Leg("ledger", method, Payee.Value(), format.Text(p.asset), format.Uint(amount))}
	if method != "transfer" {
		p.asset = "mint-A"
		legs = []format.Leg{client.Leg("mint", method, format.Uint(amount)), client.Leg("ledger", "deposit", Payee.Value(), format.Text(p.asset), appkit.All().Value())}
	}
	var err error
	if p.Receipt, err = m.Client.Submit(Patient(m.T), SignedBy(Alice, legs...)); err != nil || (p.Outcome.Status == format.Applied) != (amount < tooMuch) {
		m.T.Errorf("%s %d: %+v, %v", method, amount, p.Receipt, err)
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.payments = append(m.payments, p)
}

const tooMuch = 1 << 60

func (m *model) keepPaying() (stop func()) {
	var paying sync.WaitGroup
	going, end := context.WithCancel(context.Background())
	paying.Go(func() {
		for amount := uint64(1); going.Err() == nil && !m.T.Failed(); amount++ {
			m.pay("transfer", amount+amount%4/3*tooMuch)
		}
	})
	stop = func() { end(); paying.Wait() }
	m.T.Cleanup(stop)
	return stop
}

// A bookkeeper runs an indexer in a home of its own, from the genesis to the test's end.
type bookkeeper struct {
	db    *sql.DB
	flags []string
}

func (m *model) hire(driver, place string) bookkeeper {
	home := config.Home(m.ClientHome())
	b := bookkeeper{flags: []string{"--home", string(home), "--database", place, "--timeout", Patience.String()}}
	Run(m.T, append([]string{"index", "--once"}, b.flags...)...)
	Spawn(m.T, filepath.Join(string(m.Nodes[0].Home), driver+".log"), nil, append([]string{"index"}, b.flags...)...)
	b.db = must.Get(sql.Open(driver, place))
	m.T.Cleanup(func() { b.db.Close() })
	return b
}

func (m *model) await(keepers []bookkeeper) {
	goal := m.Highest()
	for _, b := range keepers {
		Await(m.T, "the index to go on", func() bool {
			var height format.Height
			return b.db.QueryRow("SELECT height FROM progress").Scan(&height) == nil && height >= goal
		})
	}
}

func (b bookkeeper) wantRows(t *testing.T, query string, want []string) {
	rows := must.Get(b.db.Query(query))
	defer rows.Close()
	var got []string
	for rows.Next() {
		got = append(got, "")
		Check(t, rows.Scan(&got[len(got)-1]))
	}
	Check(t, rows.Err())
	if diff := cmp.Diff(slices.Sorted(slices.Values(want)), slices.Sorted(slices.Values(got))); diff != "" {
		t.Errorf("%s in %s (-model +database):\n%s", query, b.flags[3], diff)
	}
}

func (m *model) checkTables(b bookkeeper) {
	var outcomes, movements, coins []string
	for _, p := range m.payments {
		if outcomes = append(outcomes, fmt.Sprint(p.ID, " ", p.Height, " ", p.Outcome.Status)); p.amount >= tooMuch {
			continue
		}
		switch movements = append(movements, fmt.Sprint(p.ID, " ", Payee, " ", p.asset, " ", p.amount)); p.method {
		case "transfer":
			movements = append(movements, fmt.Sprint(p.ID, " ", format.AddressOf(Alice), " USD -", p.amount))
		case "coin":
			coins = append(coins, fmt.Sprint(p.amount))
		}
	}
	b.wantRows(m.T, fmt.Sprintf("SELECT id || ' ' || height || ' ' || status FROM transactions WHERE sender = '%s'", format.AddressOf(Alice)), outcomes)
	b.wantRows(m.T, "SELECT id || ' ' || account || ' ' || asset || ' ' || amount FROM movements JOIN transactions USING (height, position)", movements)
	b.wantRows(m.T, "SELECT coalesce(CAST(arguments ->> 'cents' AS text), 'unnamed') FROM legs WHERE method = 'coin'", coins)
	b.wantRows(m.T, "SELECT height - (SELECT count(*) FROM megablocks) FROM progress", []string{"0"})
}

type statement struct {
	Reconciled bool
	Balances   []struct{ Asset, Closing string }
	Movements  []movement
}

type movement struct{ Transaction, Asset, Amount, Balance string }

func (b bookkeeper) statement(t *testing.T) statement {
	return RunJSON[statement](t, append([]string{"statement", Payee.Checksummed()}, b.flags...)...)
}

func (m *model) checkStatement(b bookkeeper) {
	text := func(asset string, units uint64) string {
		if asset == "USD" {
			return fmt.Sprintf("%d.%06d", units/1e6, units%1e6)
		}
		return fmt.Sprintf("%d.%02d", units/100, units%100)
	}
	var want []movement
	balances, got := map[string]uint64{}, b.statement(m.T)
	slices.SortFunc(m.payments, func(a, b payment) int { return a.Before().Compare(b.Before()) })
	for _, p := range m.payments {
		if p.amount < tooMuch {
			balances[p.asset] += p.amount
			want = append(want, movement{p.ID.String(), p.asset, text(p.asset, p.amount), text(p.asset, balances[p.asset])})
		}
	}
	if diff := cmp.Diff(want, got.Movements); diff != "" || !got.Reconciled {
		m.T.Errorf("the statement from %s is reconciled: %v (-model +statement):\n%s", b.flags[3], got.Reconciled, diff)
	}
	for asset, units := range balances {
		if !slices.Contains(got.Balances, struct{ Asset, Closing string }{asset, text(asset, units)}) {
			m.T.Errorf("the payee has %d units of %s, and by %s %v", units, asset, b.flags[3], got.Balances)
		}
	}
}

func serveMint(v *Node, command ...string) {
	v.Configure(func(c *config.Config) { c.Applications = map[string]config.Application{"mint": {Command: command}} })
}

// schemaCall returns the call that gives the charter the schema of a node's mint.
func schemaCall(v *Node) (call string) {
	Await(v.T, "the mint's schema", func() bool {
		reply, err := Ask(v.Raw.GetSchema, &apiv1.GetSchemaRequest{Application: "mint"})
		call = "application mint schema 0x" + format.Sum([]byte(reply.GetSchema())).String()
		return err == nil && reply.GetSchema() != ""
	})
	return call
}

func TestTheBooksEqualAModelAcrossAnInstallAnUpgradeMovesAndAFailover(t *testing.T) {
	m := &model{Network: NewAmendable(t, 0)}
	server := pgtest.Start(t)
	for _, v := range m.Nodes {
		serveMint(v, Self(t))
	}
	Start(m.Nodes...)
	AwaitReady(m.Nodes...)
	m.AwaitCharter(HasEveryOperator)
	keepers := []bookkeeper{m.hire("sqlite", filepath.Join(t.TempDir(), "books.db")), m.hire("pgx", server.URL)}
	stop, failOver := m.keepPaying(), server.Standby()

	m.Pass(`install mint 1 bundles ""`)
	m.pay("issue", 50000)
	m.await(keepers)
	if got := keepers[0].statement(t); !got.Reconciled || !slices.Contains(got.Balances, struct{ Asset, Closing string }{"units of mint-A", "50000"}) {
		t.Errorf("while no charter has the mint's decimals, a statement is reconciled (%v) with the balances %v", got.Reconciled, got.Balances)
	}
	m.Move(m.Nodes[:2], schemaCall(m.Nodes[0]))
	m.pay("issue", 25)
	m.await(keepers)
	failOver() // to a server that lacks all of this

	for _, v := range m.Nodes {
		StopCleanly(v)
		serveMint(v, "env", "MINT_HAS_RULES=2", Self(t))
		Start(v)
		AwaitReady(v)
	}
	m.pay("issue", 7) // while no node has the charter's schema
	m.await(keepers)
	m.Move(m.Nodes[2:], "application mint rules 2", schemaCall(m.Nodes[0]))
	m.pay("coin", 300)
	stop()

	m.await(keepers)
	for _, b := range keepers {
		m.checkTables(b)
		m.checkStatement(b)
	}
}
