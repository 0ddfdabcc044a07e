// Package sqlindex keeps verified megablocks in SQLite or PostgreSQL, and draws up statements from them.
// docs/use/sql.md describes the tables.
//
// Rows and the progress that covers them are written in one database transaction, so after any crash
// the tables hold exactly the heights up to that progress.
package sqlindex

import (
	"fmt"
	"strings"
)

// layout is stored with the progress. A release that changes the tables raises it, and migrates.
const layout = 2

// A kind is a column's type in each database.
type kind struct{ sqlite, postgres string }

var (
	integer = kind{"INTEGER", "bigint"}
	// An amount may exceed 64 signed bits. SQLite then gets its digits as text, which a column with an affinity would round.
	amount  = kind{"", "numeric(20)"}
	text    = kind{"TEXT", "text"}
	hex     = kind{"TEXT", `text COLLATE "C"`}
	object  = kind{"TEXT", "json"}
	raw     = kind{"BLOB", "bytea"}
	instant = kind{"TEXT", "timestamptz"}
)

type column struct {
	name string
	kind kind
}

type table struct {
	name    string
	key     int // how many of the first columns are the primary key
	columns []column
}

const (
	megablocks = iota
	transactions
	legs
	movements
	events
	tableCount
)

var tables = [tableCount]table{
	megablocks: {"megablocks", 1, []column{{"height", integer}, {"time", instant}, {"root", hex}}},
	transactions: {"transactions", 2, []column{
		{"height", integer}, {"position", integer}, {"id", hex}, {"status", text}, {"failed_leg", integer}, {"code", text}, {"reason", text},
		{"sender", hex}, {"reference_account", hex}, {"reference", amount}, {"memo", text}, {"memo_bytes", raw},
		{"idempotency_key", text}, {"idempotency_key_bytes", raw}, {"deadline", instant}, {"took_effect", instant},
	}},
	legs: {"legs", 3, []column{
		{"height", integer}, {"position", integer}, {"leg", integer}, {"application", text}, {"actor", hex},
		{"method", text}, {"arguments", object}, {"bytes", raw}, {"returned", object}, {"purse", text},
	}},
	movements: {"movements", 4, []column{
		{"height", integer}, {"position", integer}, {"leg", integer}, {"number", integer},
		{"account", hex}, {"asset", text}, {"amount", amount}, {"counterparty", hex},
	}},
	events: {"events", 4, []column{
		{"height", integer}, {"position", integer}, {"leg", integer}, {"number", integer},
		{"application", text}, {"name", text}, {"fields", object}, {"bytes", raw},
	}},
}

var progressTable = table{"progress", 1, []column{{"genesis", hex}, {"layout", integer}, {"first_height", integer}, {"height", integer}}}

var indexes = []string{
	"transactions_by_id ON transactions (id)",
	"transactions_by_reference ON transactions (reference_account, reference) WHERE reference IS NOT NULL",
	keyIndex,
	"movements_by_account ON movements (account, height)",
}

func (t table) names() (names []string) {
	for _, c := range t.columns {
		names = append(names, c.name)
	}
	return names
}

// create returns the statement that makes the table, given a database's name for each kind and its table options.
func (t table) create(typeOf func(kind) string, options string) string {
	var columns strings.Builder
	for _, c := range t.columns {
		fmt.Fprintf(&columns, "%s %s, ", c.name, typeOf(c.kind))
	}
	return fmt.Sprintf("CREATE TABLE %s (%sPRIMARY KEY (%s)) %s", t.name, &columns, strings.Join(t.names()[:t.key], ", "), options)
}
