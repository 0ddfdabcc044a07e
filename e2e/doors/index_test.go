package doors

import (
	"context"
	"database/sql"
	"encoding/csv"
	"fmt"
	"maps"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	_ "github.com/jackc/pgx/v5/stdlib"
	_ "modernc.org/sqlite"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/pgtest"
)

const formulaMemo = `=HYPERLINK("x"); 'é'`

func TestAnIndexInPostgreSQLIsExactAfterKills(t *testing.T) {
	n := startWithSchemas(t)
	server := pgtest.Start(t)
	indexAmidKills(n, "pgx", server.URL, server.Crash)
}

func TestAnIndexInSQLiteIsExactAfterKills(t *testing.T) {
	indexAmidKills(startWithSchemas(t), "sqlite", filepath.Join(t.TempDir(), "books.db"), func() {})
}

func startWithSchemas(t *testing.T) *Network {
	n := StartNetwork(t, 1, 1)
	n.AwaitCharter(HasEveryOperator)
	return n
}

// keepTrading sends transfers, bundles that emit events, and bundles that fail, until stop is called.
func keepTrading(n *Network) (stop func()) {
	usd, eur, all := format.Text("USD"), format.Text("EUR"), format.Text("all")
	swap := func(least uint64) []format.Leg {
		return []format.Leg{
			client.Leg("ledger", "withdraw", usd, format.Uint(5000)),
			client.Leg("exchange", "swap", format.Uint(0), usd, all, format.Uint(least)),
			client.Leg("ledger", "deposit", Payee.Value(), eur, all),
		}
	}
	var senders sync.WaitGroup
	going, end := context.WithCancel(context.Background())
	for _, legs := range [][]format.Leg{
		swap(1), swap(1 << 60), {client.Leg("ledger", "transfer", Payee.Value(), usd, format.Uint(3))},
		{client.Leg("ledger", "issue", Payee.Value(), usd, format.Uint(9))}, {client.Leg("ledger", "burn", eur, format.Uint(2))},
	} {
		senders.Go(func() {
			for going.Err() == nil {
				if _, err := n.Client.Submit(Patient(n.T), client.Transaction{Key: Alice, Legs: legs, Memo: []byte(formulaMemo)}); err != nil {
					n.T.Error(err)
					return
				}
			}
		})
	}
	stop = func() { end(); senders.Wait() }
	n.T.Cleanup(stop)
	return stop
}

func indexAmidKills(n *Network, driver, place string, crashDatabase func()) {
	t := n.T
	flags := []string{"--home", string(n.Nodes[0].Home), "--database", place, "--timeout", Patience.String()}
	RunFailing(t, "megablock index --once", append([]string{"statement", Payee.Checksummed()}, flags...)...)
	Run(t, append([]string{"index", "--once"}, flags...)...)
	db := must.Get(sql.Open(driver, place))
	defer db.Close()
	progress := func() (height format.Height) {
		_ = db.QueryRow("SELECT height FROM progress").Scan(&height) // zero while the database is down
		return height
	}

	stop := keepTrading(n)
	for kill := range 12 {
		indexer := exec.CommandContext(Patient(t), Megablock(), append([]string{"index"}, flags...)...)
		Check(t, indexer.Start())
		goOn := func() {
			goal := n.Client.Height() + 1
			Await(t, "the index goes on", func() bool { return progress() >= goal })
		}
		if kill%2 == 0 {
			goOn()
		}
		if kill == 6 {
			crashDatabase()
			goOn()
		}
		time.Sleep(time.Duration(Dice.Int64N(int64(BlockInterval))))
		Check(t, indexer.Process.Kill())
		WantText(t, fmt.Sprint(indexer.Wait()), "killed")
	}
	stop()
	Run(t, append([]string{"index", "--once"}, flags...)...)

	want, got := eventsOfTheChain(n, progress()), map[string]int{}
	rows := must.Get(db.Query(`SELECT t.height, t.id, t.status, coalesce(e.leg, -1), coalesce(e.number, -1), coalesce(e.name, ''), coalesce(CAST(e.fields ->> 'amount' AS text), '')
		FROM transactions t LEFT JOIN events e ON e.height = t.height AND e.position = t.position AND e.name = 'took'`))
	for rows.Next() {
		var cells [7]string
		Check(t, rows.Scan(&cells[0], &cells[1], &cells[2], &cells[3], &cells[4], &cells[5], &cells[6]))
		got[strings.Join(cells[:], " ")]++
	}
	Check(t, rows.Err())
	var events int
	Check(t, db.QueryRow("SELECT count(*) FROM events").Scan(&events))
	if !maps.Equal(got, want.rows) || events != want.events || events == 0 {
		t.Errorf("the index has %d rows and %d events, and the chain %d and %d, or they differ", len(got), events, len(want.rows), want.events)
	}
	checkStatements(n, flags)
}

type chainEvents struct {
	rows   map[string]int // each event that is called took, and each transaction without one
	events int
}

func eventsOfTheChain(n *Network, last format.Height) chainEvents {
	found := chainEvents{rows: map[string]int{}}
	for height := range last {
		block := must.Get(n.Client.Megablock(Patient(n.T), false, client.ReadOptions{Height: height + 1}))
		for _, s := range slices.Concat(block.Unrun, slices.Concat(block.Singles...), block.Bundles) {
			prefix, before := fmt.Sprintf("%d %s %s ", block.Height, s.ID, s.Outcome.Status), len(found.rows)
			for leg, output := range s.Outputs {
				_, events, err := output.Decode()
				Check(n.T, err)
				found.events += len(events)
				for number, event := range events {
					if event.Method == "took" {
						found.rows[fmt.Sprintf("%s%d %d took %d", prefix, leg, number, event.Args[1].Uint)]++
					}
				}
			}
			if len(found.rows) == before {
				found.rows[prefix+"-1 -1  "]++
			}
		}
	}
	return found
}

func checkStatements(n *Network, flags []string) {
	t := n.T
	for _, account := range []format.Address{format.AddressOf(Alice), Payee} {
		statement := append([]string{"statement", account.Checksummed()}, flags...)
		got := RunJSON[struct {
			Reconciled bool
			Balances   []struct{ Asset, Closing string }
			Movements  []struct{ Memo string }
		}](t, statement...)
		usd, _ := n.Balances(must.Get(n.Client.Query(Patient(t), client.Query{Application: "ledger", Key: AccountKey(account)}, client.ReadOptions{})).Value)
		closing := fmt.Sprintf("%d.%06d", usd/1e6, usd%1e6)
		if !got.Reconciled || !strings.Contains(fmt.Sprint(got.Balances), "{USD "+closing+"}") || got.Movements[0].Memo != formulaMemo {
			t.Errorf("the balance is %s, and the statement %+v", closing, got)
		}
		WantText(t, Run(t, statement...), closing, formulaMemo, "signed by")
		records := must.Get(csv.NewReader(strings.NewReader(Run(t, append(statement, "--csv")...))).ReadAll())
		if len(records) != len(got.Movements)+1 || records[1][slices.Index(records[0], "memo")] != "'"+formulaMemo {
			t.Errorf("%d movements, and as CSV %d records, of which the second is %q", len(got.Movements), len(records), records[1])
		}
	}
}
