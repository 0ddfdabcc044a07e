package model

import (
	"errors"
	"testing"

	"tidewater.example/megablock/cmd/trial/internal/model/modeltest"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// The rules themselves are compared with the real applications in cmd/trial.

var dollar = format.Text("USD")

type fixture struct {
	*Model
	t          testing.TB
	alice, bob format.Address
}

func newFixture(t testing.TB) fixture {
	g, accounts := modeltest.Genesis(2)
	m, err := New(g, accounts)
	if err != nil {
		t.Fatal(err)
	}
	return fixture{m, t, accounts[0], accounts[1]}
}

// height commits one transaction from Alice, or none.
func (f fixture) height(legs ...format.Leg) (outcome format.Outcome) {
	if len(legs) > 0 {
		outcome = f.Run(modeltest.Tx(f.alice, legs...), 1000).Outcome
	}
	if err := f.Commit(); err != nil {
		f.t.Fatal(err)
	}
	return outcome
}

func (f fixture) want(key Key, height format.Height, want string) {
	f.t.Helper()
	value, err := f.Read(key, height)
	if values, _ := format.ParseValues(value); err != nil || values.String() != want {
		f.t.Errorf("%v at height %d is [%v], %v; want [%s]", key, height, values, err, want)
	}
}

func TestPastHeightsStayReadableForAWhile(t *testing.T) {
	f, stranger := newFixture(t), format.Address{7}
	key := Key{"ledger", format.EncodeCall("account", stranger.Value())}
	f.height()
	f.height(modeltest.Leg("ledger", "transfer", stranger.Value(), dollar, format.Uint(5)))
	f.height()
	f.height(modeltest.Leg("ledger", "transfer", stranger.Value(), dollar, format.Uint(1)))
	const five, six = "5 0 0 0 1 9581148639087302981", "6 0 0 0 2 10094976937449713173"
	for height, want := range []string{"", "", five, five, six} {
		f.want(key, format.Height(height), want)
	}
	for range mostKept {
		f.height()
	}
	f.want(key, 4, six)
	if _, err := f.Read(key, 3); !errors.Is(err, ErrForgotten) || f.versions() != 0 {
		t.Errorf("a read beyond the kept heights gives %v, and %d versions are left", err, f.versions())
	}
}

func TestARejectedBundleLeavesNoTrace(t *testing.T) {
	f := newFixture(t)
	outcome := f.height(
		modeltest.Leg("ledger", "withdraw", dollar, format.Uint(5)),
		modeltest.Leg("exchange", "deposit", f.bob.Value(), dollar, format.Uint(3)),
		modeltest.Leg("names", "register", format.Text("shop"), format.Uint(5), format.Uint(0)))
	if outcome != format.Reject(2, format.CodePurseNotEmpty, "") {
		t.Errorf("the outcome is %v", outcome)
	}
	if keys, _ := f.Sample(1000); len(keys) > 0 {
		t.Errorf("it wrote %v", keys)
	}
}

func TestTheAuditNoticesMoneyFromNowhere(t *testing.T) {
	for _, app := range []string{"ledger", "exchange"} {
		f := newFixture(t)
		f.app(app).on("conjure", func(*leg) {
			switch accounts := f.app(app).tables[0].(type) {
			case *table[format.Address, ledgerAccount]:
				accounts.set(format.Address{7}, ledgerAccount{Balances: dollars(1)})
			case *table[format.Address, trader]:
				accounts.set(format.Address{7}, trader{Balance: dollars(1)})
			}
		})
		if f.Run(modeltest.Tx(f.alice, modeltest.Leg(app, "conjure")), 0); f.Commit() == nil {
			t.Errorf("%s made money unnoticed", app)
		}
	}
	g, accounts := modeltest.Genesis(2)
	g.Applications[2].Holdings["CHF"]++
	if _, err := New(g, accounts); err == nil {
		t.Error("a genesis whose holdings differ from the books was accepted")
	}
}

func TestAHeightThatIsRetainedOutlastsAnyAmountOfWrites(t *testing.T) {
	f := newFixture(t)
	key := Key{"ledger", format.EncodeCall("account", f.bob.Value())}
	newTable[uint64, uint64](f.apps[0], "bulk", nil, nil).replacedCount = keptWrites + 1
	f.Retain(5)
	for range 2 * leastKept {
		f.height()
	}
	for height, want := range map[format.Height]error{4: ErrForgotten, 5: nil} {
		if _, err := f.Read(key, height); !errors.Is(err, want) {
			t.Errorf("a read at height %d: %v, want %v", height, err, want)
		}
	}
}

func TestARotatedNodeKeyLosesItsRate(t *testing.T) {
	g, _ := modeltest.Genesis(1)
	old := format.Address{1}
	g.Format, g.Window, g.Prices, g.Validators = genesis.Format3, 10, &genesis.Prices{FounderRate: 1}, []genesis.Validator{{NodeKey: old}}
	c := NewCredit(g, Charter{Announced: 1, Validators: []Validator{{Name: "a", Node: old}}})
	c.Seat(Charter{Announced: 5, Validators: []Validator{{Name: "a", Node: format.Address{2}}}})
	if got, known := c.Row(old, 6); !known || got != (Funds{Changed: 6}) {
		t.Errorf("the old key has %+v", got)
	}
}
