package main

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/big"
	"regexp"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/megablock/apps/ledger"
	"tidewater.example/megablock/cmd/megablock/internal/sqlindex"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/printable"
)

// maxStatementLines bounds a table, which is laid out in memory. CSV has no bound.
const maxStatementLines = 100_000

type statementFlags struct {
	database     databaseFlag
	since, until day
	csv          bool
}

func (c *cli) statementCommand() *cobra.Command {
	var f statementFlags
	cmd := c.asks(&cobra.Command{
		Use:   "statement @ACCOUNT",
		Short: "List an account's movements in the ledger, and reconcile them with its proven balances",
		Long:  "It reads what 'megablock index' has written. A date alone is a whole day in UTC, so both of the days named are included.",
		Example: `  megablock statement @alice
  megablock statement @alice --since 2027-01-01 --until 2027-01-31 --csv >january.csv`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, s *session, args []string) (view, error) {
		v, err := c.statement(ctx, s, args[0], f)
		if errors.Is(err, sqlindex.ErrNoIndex) || errors.Is(err, sqlindex.ErrStale) {
			err = fmt.Errorf("%w: run 'megablock index --once'", err)
		}
		return v, err
	})
	f.database.register(cmd)
	cmd.Flags().Var(&f.since, "since", "begin with this date, such as 2027-01-01, or at this time")
	cmd.Flags().Var(&f.until, "until", "end with this date, or before this time")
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
	db, err := f.database.open(s, false)
	if err != nil {
		return nil, err
	}
	defer db.Close()
	statement, err := db.Statement(ctx, s, s.genesis, account.Address(), period)
	if err != nil {
		return nil, err
	}
	if statement.Unreconciled != nil {
		c.warn("the balances are worked back from proven ones, and nothing shows that no movement is missing: those before height %d cannot be read: %v",
			statement.First, statement.Unreconciled)
	}
	if statement.Ended.Before(period.Until) {
		c.warn("the index ends at %s, before that period does", statement.Ended.Format(time.RFC3339))
	}
	if f.csv {
		return nil, writeCSV(c.stdout, db.Lines(ctx, statement))
	}
	v := statementView{
		Account: account.Address(), Height: statement.Last, Verified: s.proof(statement.Certificate), Reconciled: statement.Unreconciled == nil,
		Balances: []balanceView{}, Movements: []movementView{}, accounts: s.accounts,
	}
	for _, b := range statement.Balances {
		v.Balances = append(v.Balances, balanceView{b.Asset, decimal(b.Opening), decimal(b.Closing)})
	}
	for line, err := range db.Lines(ctx, statement) {
		if err != nil {
			return nil, err
		}
		if len(v.Movements) == maxStatementLines {
			return nil, fmt.Errorf("the period has over %d movements: choose a shorter one, or --csv", maxStatementLines)
		}
		v.Movements = append(v.Movements, viewMovement(line))
	}
	return v, nil
}

type statementView struct {
	Account    format.Address `json:"account"`
	Balances   []balanceView  `json:"balances"`
	Movements  []movementView `json:"movements"`
	Height     format.Height  `json:"height"` // at which the balances were proven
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
}

func viewMovement(l sqlindex.Line) movementView {
	return movementView{
		l.Time.Format("2006-01-02T15:04:05.000Z"), l.Height, l.Transaction, l.Leg, l.Method, l.Counterparty,
		l.Asset, decimal(l.Amount), decimal(l.Balance), l.Reference, l.Memo,
	}
}

// decimal returns an amount of the ledger in whole units, exactly.
func decimal(amount *big.Int) string {
	unit := new(big.Int).Exp(big.NewInt(10), big.NewInt(ledger.Decimals), nil)
	return new(big.Rat).SetFrac(amount, unit).FloatString(ledger.Decimals)
}

func (v statementView) writeText(w io.Writer) {
	fmt.Fprintln(w, "time\ttransaction\tmethod\tcounterparty\tasset\tamount\tbalance\tmemo")
	for _, m := range v.Movements {
		if m.Counterparty != "" {
			m.Counterparty = v.accounts.withNames("@" + m.Counterparty)
		}
		if m.Memo != "" {
			m.Memo = printable.Line(m.Memo)
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", m.Time, m.Transaction, m.Method, m.Counterparty, m.Asset, m.Amount, m.Balance, m.Memo)
	}
	fmt.Fprintln(w, "\nasset\topening\tclosing")
	for _, b := range v.Balances {
		fmt.Fprintf(w, "%s\t%s\t%s\n", b.Asset, b.Opening, b.Closing)
	}
	fmt.Fprintf(w, "\nverified\tthe balances at height %d: %s\n", v.Height, v.Verified)
}

func writeCSV(w io.Writer, lines iter.Seq2[sqlindex.Line, error]) error {
	out := csv.NewWriter(w)
	_ = out.Write([]string{"time", "height", "transaction", "leg", "method", "counterparty", "asset", "amount", "balance", "reference", "memo"}) // Error tells
	for line, err := range lines {
		if err != nil {
			return err
		}
		m := viewMovement(line)
		if m.Counterparty != "" {
			var address format.Address
			if err := address.UnmarshalText([]byte(m.Counterparty)); err != nil {
				return err
			}
			m.Counterparty = address.Checksummed()
		}
		if err := out.Write([]string{
			m.Time, fmt.Sprint(m.Height), m.Transaction, strconv.Itoa(m.Leg), m.Method, m.Counterparty,
			textCell(m.Asset), m.Amount, m.Balance, textCell(m.Reference), textCell(m.Memo),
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
