package model

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"tidewater.example/megablock/format"
)

// Assets are the assets in the order of every [Amounts].
var Assets = [...]string{"USD", "EUR", "GBP", "CHF"}

const usd = 0

// Amounts has a quantity of each asset. As a difference it wraps around.
type Amounts [len(Assets)]uint64

func (s *Amounts) move(plus, minus Amounts) {
	for a := range s {
		s[a] += plus[a] - minus[a]
	}
}

// Plus returns s + t.
func (s Amounts) Plus(t Amounts) Amounts { s.move(t, Amounts{}); return s }

// Minus returns s - t.
func (s Amounts) Minus(t Amounts) Amounts { s.move(Amounts{}, t); return s }

func (s Amounts) String() string {
	var parts []string
	for a, amount := range s {
		if amount != 0 {
			parts = append(parts, fmt.Sprintf("%d %s", int64(amount), Assets[a]))
		}
	}
	if parts == nil {
		return "nothing"
	}
	return strings.Join(parts, ", ")
}

func each(amount uint64) Amounts    { return Amounts{amount, amount, amount, amount} }
func dollars(amount uint64) Amounts { return Amounts{usd: amount} }

// A Purse holds coins, and the only obligations there are: flash loans, and the issuer's orders.
type Purse struct {
	Coins, Loans Amounts
	// These are replaced, and never changed.
	created []format.Coin // of the assets beyond the four
	orders  []order
}

// An asset is an index in [Assets], or beyond those in the model's other names.
func (m *Model) assetOf(name string) int {
	if a := slices.Index(Assets[:], name); a >= 0 {
		return a
	}
	if _, known := m.places[name]; !known {
		name = strings.Clone(name)
		m.places[name], m.others = len(Assets)+len(m.others), append(m.others, name)
	}
	return m.places[name]
}

func isCurrency(asset int) bool { return asset < len(Assets) }

func (l *leg) nameOf(asset int) string {
	if isCurrency(asset) {
		return Assets[asset]
	}
	return l.app.model.others[asset-len(Assets)]
}

func (l *leg) inPurse(asset int) uint64 {
	if isCurrency(asset) {
		return l.purse.Coins[asset]
	}
	return format.Purse{Coins: l.purse.created}.Amount(l.nameOf(asset))
}

func (l *leg) setInPurse(asset int, n uint64) {
	if isCurrency(asset) {
		l.purse.Coins[asset] = n
		return
	}
	l.purse.created = format.Purse{Coins: l.purse.created}.WithAmount(l.nameOf(asset), n).Coins
}

func (p Purse) obligations() int {
	count := len(p.orders)
	for _, loan := range p.Loans {
		count += int(min(loan, 1))
	}
	return count
}

// Matches reports whether a real purse holds the same coins and as many obligations.
// An obligation's terms are for its issuer alone.
func (p Purse) Matches(real format.Purse) bool {
	coins := len(p.created)
	if slices.ContainsFunc(p.created, func(c format.Coin) bool { return real.Amount(c.Asset) != c.Amount }) {
		return false
	}
	for a, asset := range Assets {
		if real.Amount(asset) != p.Coins[a] {
			return false
		}
		coins += int(min(p.Coins[a], 1))
	}
	foreign := slices.ContainsFunc(real.Obligations, func(o format.Obligation) bool {
		return o.Issuer != "lending" && (o.Issuer != "ledger" || p.orders == nil)
	})
	return len(real.Coins) == coins && len(real.Obligations) == p.obligations() && !foreign
}

// A method is one row of an application's table of methods.
type method struct {
	kinds []func(format.Value) bool
	run   func(*leg)
	// numbered says that from rules 4 on a serial number may follow the arguments.
	numbered bool
	since    uint64 // the first rules that have it
}

// on defines a method by its heading in the document, such as "transfer @to asset amount".
func (app *application) on(heading string, run func(*leg)) {
	words := strings.Fields(heading)
	m := method{run: run, numbered: words[len(words)-1] == "serial"}
	if m.numbered {
		words = words[:len(words)-1]
	}
	for _, word := range words[1:] {
		m.kinds = append(m.kinds, kindOf(word))
	}
	app.methods[words[0]] = m
}

// onSince defines a method that is unknown under earlier rules.
func (app *application) onSince(rules uint64, heading string, run func(*leg)) {
	app.on(heading, run)
	name, _, _ := strings.Cut(heading, " ")
	m := app.methods[name]
	m.since = rules
	app.methods[name] = m
}

func kindOf(word string) func(format.Value) bool {
	switch word = strings.ToLower(word); {
	case word[0] == '@':
		return func(v format.Value) bool { return v.Kind == format.KindAddress }
	case word[0] == '#':
		return func(v format.Value) bool { return v.Kind == format.KindBytes && len(v.Data) == len(format.Hash{}) }
	case word == "portion":
		return func(v format.Value) bool { return v.Kind == format.KindUint || v == format.Text("all") }
	case strings.Contains(word, "asset"), strings.Contains(word, "name"):
		return func(v format.Value) bool { return v.Kind == format.KindText }
	}
	return func(v format.Value) bool { return v.Kind == format.KindUint }
}

// A leg is the call that is running. Its methods take an argument's index.
type leg struct {
	app    *application
	barred bool // by the policy of an asset that it moves
	took   bool // something from the purse
	sender format.Address
	height uint64
	now    uint64
	purse  Purse
	args   []format.Value
	serial uint64 // the last argument of a numbered method, or zero

	values, events [][]byte
}

// A rejection is thrown by [require], so that a method reads as its steps do in
// the document, and caught by [leg.run].
type rejection string

func require(holds bool, code string) {
	if !holds {
		panic(rejection(code))
	}
}

// run executes a call, and returns its rejection's code or nothing.
func (l *leg) run(app *application, call []byte) (code string) {
	defer func() {
		switch thrown := recover().(type) {
		case nil:
		case rejection:
			code = string(thrown)
		default:
			panic(thrown)
		}
	}()
	l.values, l.events, l.app, l.barred, l.took = l.values[:0], l.events[:0], app, false, false
	name, rest, err := format.CutMethod(call)
	for l.args = l.args[:0]; err == nil && len(rest) > 0; {
		var arg format.Value
		arg, rest, err = format.CutValue(rest)
		l.args = append(l.args, arg)
	}
	require(err == nil, "malformed")
	m, known := app.methods[name]
	require(known && app.has(m.since), "unknown_method")
	l.serial = 0
	if last := len(m.kinds); m.numbered && app.rules >= 4 && len(l.args) == last+1 && l.args[last].Kind == format.KindUint {
		l.args, l.serial = l.args[:last], l.args[last].Uint
	}
	require(len(l.args) == len(m.kinds), "malformed")
	for i, fits := range m.kinds {
		require(fits(l.args[i]), "malformed")
	}
	m.run(l)
	require(!l.barred, "barred")
	return ""
}

func (l *leg) uint(i int) uint64            { return l.args[i].Uint }
func (l *leg) text(i int) string            { return l.args[i].Data }
func (l *leg) address(i int) format.Address { return l.args[i].Address() }

func (l *leg) asset(i int) int {
	a := slices.Index(Assets[:], l.text(i))
	require(a >= 0, "invalid")
	return a
}

func (l *leg) positive(i int) uint64 {
	require(l.uint(i) > 0, "invalid")
	return l.uint(i)
}

func (l *leg) portion(i, asset int) uint64 {
	if l.args[i].Kind == format.KindText {
		return l.takeAll(asset)
	}
	return l.take(asset, l.uint(i))
}

func (l *leg) takeAll(asset int) uint64 {
	n := l.take(asset, l.inPurse(asset))
	l.emit("took", format.Text(l.nameOf(asset)), format.Uint(n))
	return n
}

func (l *leg) emit(event string, fields ...format.Value) {
	l.events = append(l.events, format.EncodeCall(event, fields...))
}

// returns adds a number to the leg's values, and passes it on.
func (l *leg) returns(n uint64) uint64 {
	l.values = append(l.values, format.Uint(n).Append(nil))
	return n
}

// returnsSum does the same for an asset and an amount.
func (l *leg) returnsSum(asset int, n uint64) uint64 {
	l.values = append(l.values, format.Text(l.nameOf(asset)).Append(nil))
	return l.returns(n)
}

func (l *leg) take(asset int, n uint64) uint64 {
	require(0 < n && n <= l.inPurse(asset), "purse")
	l.setInPurse(asset, l.inPurse(asset)-n)
	l.took = true
	l.moves(asset, l.sender)
	return n
}

func (l *leg) give(asset int, n uint64) {
	require(l.inPurse(asset)+n >= n, "purse")
	l.setInPurse(asset, l.inPurse(asset)+n)
	l.moves(asset, l.sender)
}

func debit(balance *uint64, amount uint64) {
	require(amount <= *balance, "funds")
	*balance -= amount
}

func raise(to *uint64, amount uint64)   { *to = add(*to, amount) }
func lower(from *uint64, amount uint64) { *from = sub(*from, amount) }

func add(a, b uint64) uint64 {
	require(a+b >= a, "overflow")
	return a + b
}

func sub(a, b uint64) uint64 {
	require(a >= b, "overflow")
	return a - b
}

// floor returns a*b/c rounded down, and ceil the same rounded up.
func floor(a, b, c uint64) uint64 {
	quotient, _ := divide(a, b, c)
	return quotient
}

func ceil(a, b, c uint64) uint64 {
	quotient, remainder := divide(a, b, c)
	return add(quotient, min(remainder, 1))
}

func divide(a, b, c uint64) (quotient, remainder uint64) {
	high, low := bits.Mul64(a, b)
	require(high < c, "overflow")
	return bits.Div64(high, low, c)
}
