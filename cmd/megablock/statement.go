package main

import (
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/megablock/apps/ledger"
	"tidewater.example/megablock/client"
	"tidewater.example/megablock/cmd/megablock/internal/sqlindex"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/format/schema"
	"tidewater.example/megablock/internal/base/printable"
)

// maxStatementLines bounds a table, which is laid out in memory. CSV has no bound.
const maxStatementLines = 100_000

type statementFlags struct {
	database     databaseFlag
	since, until day
	assets       []string
	csv          bool
	timeout      time.Duration
}

func (c *cli) statementCommand() *cobra.Command {
	var f statementFlags
	var cmd *cobra.Command
	cmd = c.asks(&cobra.Command{
		Use:   "statement @ACCOUNT",
		Short: "List an account's movements in the ledger, and reconcile them with its proven balances",
		Long:  "It reads what 'megablock index' has written. A date alone is a whole day in UTC, so both of the days named are included.",
		Example: `  megablock statement @alice
  megablock statement @alice --since 2027-01-01 --until 2027-01-31 --csv >january.csv`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, s *session, args []string) (view, error) {
		f.timeout, _ = cmd.Flags().GetDuration("timeout") // which asks has added
		v, err := c.statement(ctx, s, args[0], f)
		if errors.Is(err, sqlindex.ErrNoIndex) || errors.Is(err, sqlindex.ErrStale) || errors.Is(err, sqlindex.ErrBehind) {
			err = fmt.Errorf("%w: run 'megablock index --once'", err)
		}
		return v, err
	})
	f.database.register(cmd)
	cmd.Flags().Var(&f.since, "since", "begin with this date, such as 2027-01-01, or at this time")
	cmd.Flags().Var(&f.until, "until", "end with this date, or before this time")
	cmd.Flags().Lookup("timeout").Usage = "how long to wait for each answer of the nodes"
	cmd.Flags().StringSliceVar(&f.assets, "asset", nil, "also prove the balances of these `assets`, which an index with a --first-height may not know of")
	cmd.Flags().BoolVar(&f.csv, "csv", false, "print the movements as CSV")
	return cmd
}

// A day is a [moment] that may be given as a date.
type day struct {
	moment
	whole bool
}

func (d *day) Set(text string) error {
	if date, err := time.Parse(time.DateOnly, text); err == nil {
		d.time, d.whole = &date, true
	} else if err := d.moment.Set(text); err != nil {
		return fmt.Errorf("%w, or a date such as 2027-01-08", err)
	}
	return nil
}

func (f statementFlags) period() (p sqlindex.Period, err error) {
	if f.since.time != nil {
		p.Since = *f.since.time
	}
	if f.until.time == nil {
		return p, nil
	}
	if p.Until = *f.until.time; f.until.whole {
		p.Until = p.Until.AddDate(0, 0, 1)
	}
	if !p.Until.After(p.Since) {
		err = errors.New("--until must lie after --since")
	}
	return p, err
}

func (c *cli) statement(ctx context.Context, s *session, name string, f statementFlags) (view, error) {
	if f.csv && c.json {
		return nil, errors.New("choose either --csv or --json")
	}
	account, err := s.readAccount(name)
	if err != nil {
		return nil, err
	}
	period, err := f.period()
	if err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(f.assets, func(asset string) bool { return !format.ValidName(asset) }); i >= 0 {
		return nil, fmt.Errorf("--asset: %q is not an asset's name", f.assets[i])
	}
	db, err := f.database.open(s, false)
	if err != nil {
		return nil, err
	}
	defer db.Close()
	ctx, cancel := s.withoutTimeout(ctx) // which is for the nodes, and would cut a long statement short
	defer cancel()
	chain := timedChain{s, f.timeout}
	s.SeekLinks(ctx, client.ReadOptions{}) // The council may have corrected the ledger's config.
	statement, err := db.Statement(ctx, chain, s.GenesisOf(ledger.App.Name), account.Address(), period, f.assets...)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	if err := statement.CheckRecent(ctx, chain, s.floor); err != nil {
		c.warn("%v", err)
	}
	units := units{}
	for _, b := range statement.Balances {
		if units[b.Asset], err = chain.unitOf(ctx, b.Asset); err != nil {
			c.warn("%v", err)
		}
	}
	if statement.Unreconciled != nil {
		for reason := range strings.SplitSeq(statement.Unreconciled.Error(), "\n") {
			c.warn("not reconciled: %s", reason)
		}
	}
	if f.csv {
		return nil, writeCSV(c.stdout, units, db.Lines(ctx, statement))
	}
	covered := statement.Covered()
	v := statementView{
		Account: account.Address(), First: statement.First, Height: statement.Last, Since: statementTime(covered.Since), Until: statementTime(covered.Until),
		Verified: s.proof(statement.Certificate), Reconciled: statement.Unreconciled == nil,
		Balances: []balanceView{}, Movements: []movementView{}, accounts: s.accounts,
	}
	for _, b := range statement.Balances {
		u := units[b.Asset]
		v.Balances = append(v.Balances, balanceView{u.name, u.text(b.Opening), u.text(b.Closing)})
	}
	for line, err := range db.Lines(ctx, statement) {
		if err != nil {
			return nil, err
		}
		if len(v.Movements) == maxStatementLines {
			return nil, fmt.Errorf("the period has over %d movements: choose a shorter one, or --csv", maxStatementLines)
		}
		v.Movements = append(v.Movements, units.viewMovement(line))
	}
	return v, nil
}

// withoutTimeout returns a context that ends as that of a question does, except by its deadline.
func (s *session) withoutTimeout(question context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(s.lasting)
	stop := context.AfterFunc(question, func() {
		if errors.Is(question.Err(), context.Canceled) {
			cancel(context.Cause(question))
		}
	})
	return ctx, func() { stop(); cancel(nil) }
}

// A timedChain gives each of a statement's questions a timeout of its own.
type timedChain struct {
	*session
	timeout time.Duration
}

func (c timedChain) Roots(ctx context.Context, o client.ReadOptions) (*client.Certificate, error) {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	return c.session.Roots(ctx, o)
}

func (c timedChain) Query(ctx context.Context, q client.Query, o client.ReadOptions) (*client.Answer, error) {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	return c.session.Query(ctx, q, o)
}

func (c timedChain) History(ctx context.Context, q client.HistoryQuery, o client.ReadOptions) (*client.HistoryPage, error) {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	return c.session.History(ctx, q, o)
}

// A unit is how a statement shows an asset.
type unit struct {
	name     string
	decimals int
}

type units map[string]unit

// unitOf returns the unit that an asset's issuer gives it. If that is not proven, it returns the smallest unit and the reason.
func (c timedChain) unitOf(ctx context.Context, asset string) (unit, error) {
	if slices.Contains(ledger.Assets(c.genesis), asset) {
		return unit{asset, ledger.Decimals}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	issuer := cmp.Or(schema.Catalog{Genesis: c.Network()}.Issuer(asset), format.IssuerOf(asset))
	switch found, err := c.fetchSchema(ctx, issuer); {
	case err != nil:
		return unit{name: "units of " + asset}, fmt.Errorf("%s is in its smallest unit, since the schema of %s cannot be fetched: %w", asset, issuer, err)
	case found == nil:
		return unit{name: "units of " + asset}, fmt.Errorf("%s is in its smallest unit, since a node says that %s has no schema, and no charter in force names one", asset, issuer)
	case found.Certificate == nil:
		return unit{name: "units of " + asset}, fmt.Errorf("%s is in its smallest unit, since its decimals are one node's word: no charter in force has them", asset)
	default:
		return unit{asset, found.AssetDecimals}, nil
	}
}

type statementView struct {
	Account    format.Address `json:"account"`
	Balances   []balanceView  `json:"balances"`
	Movements  []movementView `json:"movements"`
	First      format.Height  `json:"first_height"`
	Height     format.Height  `json:"height"` // at which the balances were proven
	Since      string         `json:"since"`  // the period, as far as the index has it
	Until      string         `json:"until"`
	Verified   *proofView     `json:"verified"`
	Reconciled bool           `json:"reconciled"`
	accounts   accounts
}

type balanceView struct {
	Asset   string `json:"asset"`
	Opening string `json:"opening"`
	Closing string `json:"closing"`
}

type movementView struct {
	Time         string        `json:"time"`
	Height       format.Height `json:"height"`
	Transaction  string        `json:"transaction"`
	Leg          int           `json:"leg"`
	Method       string        `json:"method"`
	Counterparty string        `json:"counterparty,omitempty"`
	Asset        string        `json:"asset"`
	Amount       string        `json:"amount"`
	Balance      string        `json:"balance"`
	Reference    string        `json:"reference,omitempty"`
	Memo         string        `json:"memo,omitempty"`
	Key          string        `json:"idempotency_key,omitempty"`
	TookEffect   string        `json:"took_effect"`
}

func (u units) viewMovement(l sqlindex.Line) movementView {
	return movementView{
		statementTime(l.Time), l.Height, l.Transaction, l.Leg, l.Method, l.Counterparty,
		u[l.Asset].name, u[l.Asset].text(l.Amount), u[l.Asset].text(l.Balance), l.Reference, l.Memo, l.Key, statementTime(l.TookEffect),
	}
}

func statementTime(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05.000Z") }

// text returns an amount in whole units, exactly.
func (u unit) text(amount *big.Int) string {
	whole := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(u.decimals)), nil)
	return new(big.Rat).SetFrac(amount, whole).FloatString(u.decimals)
}

func (v statementView) writeText(w io.Writer) {
	fmt.Fprintln(w, "time\ttransaction\tmethod\tcounterparty\tasset\tamount\tbalance\tmemo\tkey")
	for _, m := range v.Movements {
		if m.Counterparty != "" {
			m.Counterparty = v.accounts.withNames("@" + m.Counterparty)
		}
		if m.Memo != "" {
			m.Memo = printable.Line(m.Memo)
		}
		if m.Key != "" {
			m.Key = printable.Line(m.Key)
		}
		if m.TookEffect != m.Time {
			m.Time += " (as of " + m.TookEffect + ")"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", m.Time, m.Transaction, m.Method, m.Counterparty, m.Asset, m.Amount, m.Balance, m.Memo, m.Key)
	}
	fmt.Fprintln(w, "\nasset\topening\tclosing")
	for _, b := range v.Balances {
		fmt.Fprintf(w, "%s\t%s\t%s\n", b.Asset, b.Opening, b.Closing)
	}
	fmt.Fprintf(w, "\nperiod\t%s to %s\n", v.Since, v.Until)
	fmt.Fprintf(w, "verified\tthe balances at height %d: %s\n", v.Height, v.Verified)
}

func writeCSV(w io.Writer, u units, lines iter.Seq2[sqlindex.Line, error]) error {
	out := csv.NewWriter(w)
	_ = out.Write([]string{"time", "height", "transaction", "leg", "method", "counterparty", "asset", "amount", "balance", "reference", "memo", "idempotency_key", "took_effect"}) // Error tells
	for line, err := range lines {
		if err != nil {
			return err
		}
		m := u.viewMovement(line)
		if m.Counterparty != "" {
			var address format.Address
			if err := address.UnmarshalText([]byte(m.Counterparty)); err != nil {
				return err
			}
			m.Counterparty = address.Checksummed()
		}
		if err := out.Write([]string{
			m.Time, fmt.Sprint(m.Height), m.Transaction, strconv.Itoa(m.Leg), m.Method, m.Counterparty,
			textCell(m.Asset), m.Amount, m.Balance, textCell(m.Reference), textCell(m.Memo), textCell(m.Key), m.TookEffect,
		}); err != nil {
			return err
		}
	}
	out.Flush()
	return out.Error()
}

var (
	// notText matches what a spreadsheet may take for a formula, a number, a date or a truth value.
	notText = regexp.MustCompile(`(?i)^(\PL|(true|false)\s*$|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*[-./ ]*\d[-\d./, :]*$)`)
	// innerFormula matches where one would begin in a spreadsheet that splits at semicolons or tabs, as many locales do.
	innerFormula = regexp.MustCompile(`([;\t\r\n])([\s"]*[-=+@])`)
)

// textCell puts an apostrophe before all that a spreadsheet would not leave as text.
func textCell(text string) string {
	if notText.MatchString(text) {
		text = "'" + text
	}
	return innerFormula.ReplaceAllString(text, "$1'$2")
}
