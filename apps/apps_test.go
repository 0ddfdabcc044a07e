package apps_test

import (
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/appkit/appkittest"
	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/apps/internal/asset"
	"tidewater.example/megablock/format"
)

// Alice is the operator. Dave and erin start with nothing.
var (
	funded   = []string{"alice", "bob", "carol"}
	everyone = append(slices.Clone(funded), "dave", "erin")
	// numbered are the applications whose objects have serial numbers.
	numbered = []string{"escrow", "auction", "invoices"}
)

func start(t testing.TB) *appkittest.Network { return startWith(t, apps.All()) }

func startWith(t testing.TB, all []appkit.App) *appkittest.Network {
	network, err := appkittest.New(appkittest.Config{Apps: all, Sections: apps.Genesis(len(funded)), Accounts: funded})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(network.Close)
	return network
}

func TestScripts(t *testing.T) {
	for _, name := range append(apps.Names(), "till", "oracle-reporters") {
		t.Run(name, func(t *testing.T) {
			network := start(t)
			network.Play(t, script(t, name))
			audit(t, network)
		})
	}
}

// scriptOf returns an application's script for its newest rules.
func scriptOf(t testing.TB, app appkit.App) string {
	if slices.Contains(numbered, app.Name) && app.Rules < 4 {
		return script(t, app.Name+"-before-serials")
	}
	if app.Name == "oracle" && app.Rules >= 3 {
		return script(t, "oracle") + script(t, "oracle-reporters")
	}
	return script(t, app.Name)
}

func script(t testing.TB, name string) string {
	text, err := os.ReadFile(filepath.Join("testdata", name+".txt"))
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// audit checks that each application's books add up to the holdings that the node
// keeps for it, and that those and the ledger's balances add up to the supply.
func audit(t *testing.T, network *appkittest.Network) {
	t.Helper()
	total := books(network, "ledger")
	for _, app := range apps.Names()[1:] {
		got, want := books(network, app), network.Holdings(app)
		if maps.DeleteFunc(got, func(_ string, n uint64) bool { return n == 0 }); !maps.Equal(got, want) {
			t.Errorf("the books of %s add up to %v, and it holds %v", app, got, want)
		}
		for asset, amount := range want {
			total[asset] += amount
		}
	}
	for i, supply := range record(network, "ledger", "supply") {
		if asset := apps.Assets()[i]; total[asset] != supply.Uint {
			t.Errorf("there are %d %s, and the supply is %d", total[asset], asset, supply.Uint)
		}
	}
}

// books adds up what an application's state says that it holds.
func books(network *appkittest.Network, app string) map[string]uint64 {
	sum := map[string]uint64{}
	if till := record(network, app, "till"); till != nil {
		sum["USD"] = till[1].Uint
	}
	for _, name := range everyone {
		if account := record(network, app, "account", network.Address(name).Value()); account != nil {
			for i, asset := range apps.Assets() {
				sum[asset] += account[i].Uint
			}
		}
	}
	if markets := record(network, app, "markets"); markets != nil {
		for i, asset := range apps.Assets() {
			sum[asset] += markets[1+5*i+1].Uint
		}
	}
	noun := map[string]string{
		"exchange": "pool", "escrow": "deal", "auction": "lot", "invoices": "invoice", "vesting": "grant", "loyalty": "card",
	}[app]
	for _, id := range objectIDs(network, noun) {
		switch object := record(network, app, noun, id...); {
		case object == nil:
		case noun == "pool":
			sum[object[0].Data] += object[3].Uint
			sum[object[1].Data] += object[4].Uint
		case noun == "grant":
			sum["USD"] += object[4].Uint - object[6].Uint
		default:
			sum["USD"] += object[map[string]int{"deal": 5, "lot": 5, "invoice": 4, "card": 2}[noun]].Uint
		}
	}
	return sum
}

// objectIDs returns every ID that a script can give to an object called noun.
func objectIDs(network *appkittest.Network, noun string) (ids []format.Values) {
	for _, n := range []uint64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 1000, 99999999999, 1 << 63, math.MaxUint64} {
		switch noun {
		case "":
		case "pool", "card":
			ids = append(ids, format.Values{format.Uint(n)})
		default:
			for _, name := range everyone {
				ids = append(ids, format.Values{network.Address(name).Value(), format.Uint(n)})
			}
		}
	}
	return ids
}

func record(network *appkittest.Network, app, table string, key ...format.Value) format.Values {
	values, err := format.ParseValues(network.Get(app, format.EncodeCall(table, key...)))
	if err != nil {
		panic(err)
	}
	return values
}

// FuzzScripts replays every script with some of its words replaced by awkward
// ones. Whatever becomes of it, nothing may panic and the books must add up.
func FuzzScripts(f *testing.F) {
	names := append(apps.Names(), "till")
	for app := range names {
		f.Add(uint8(app), []byte("\x00\x01\x02\x03\x04\x05\x06\x07\x08\x09\x0a\x0b and then some words left alone"))
	}
	awkward := []string{"0", "1", "2", "1000", "99999999999", "9223372036854775808", "18446744073709551615", "all", "EUR", "@dave", "@bob", "0x"}
	f.Fuzz(func(t *testing.T, app uint8, noise []byte) {
		network, next := start(t), 0
		for line := range strings.Lines(script(t, names[int(app)%len(names)])) {
			command, _, _ := strings.Cut(line, " => ")
			sender, rest, ok := strings.Cut(command, ": ")
			if strings.HasPrefix(line, "wait ") {
				network.Play(t, line)
			}
			if !ok || !slices.Contains(everyone, sender) || len(noise) == 0 {
				continue
			}
			legs := strings.Split(rest, ";")
			for i, leg := range legs {
				words := strings.Fields(leg)
				for w := 2; w < len(words); w, next = w+1, next+7 {
					if pick := int(noise[next%len(noise)]); pick < len(awkward) {
						words[w] = awkward[pick]
					}
				}
				legs[i] = strings.Join(words, " ")
			}
			if outcome := network.Send(sender, legs...); outcome.Code == appkit.CodePanic || outcome.Code == appkit.CodeMeter {
				t.Errorf("%s: %v", legs, outcome)
			}
		}
		audit(t, network)
	})
}

func TestBorrowSwapRepay(t *testing.T) {
	network := start(t)
	if outcome, _ := network.Run("dave", apps.BorrowSwapRepay(1_000_000, 2_000_000)...); outcome.Leg != 2 || outcome.Code != "limit" {
		t.Errorf("with too high a least: %v", outcome)
	}
	if outcome, _ := network.Run("dave", apps.BorrowSwapRepay(1_000_000, 0)...); outcome.Status != format.Applied {
		t.Fatal(outcome)
	}
	if profit := record(network, "lending", "account", network.Address("dave").Value())[0].Uint; profit == 0 {
		t.Error("it made no profit")
	}
	audit(t, network)
}

func TestGenesisRefusesHoldingsThatDoNotMatchItsBooks(t *testing.T) {
	for _, accounts := range [][]string{nil, everyone} {
		network, err := appkittest.New(appkittest.Config{Apps: apps.All(), Sections: apps.Genesis(len(funded)), Accounts: accounts})
		if err == nil {
			network.Close()
			t.Errorf("sections for %d accounts were accepted with %d", len(funded), len(accounts))
		}
	}
}

func TestTheLargestGenesisFits(t *testing.T) {
	for accounts, funding := range map[int]uint64{1: 1e11, 50_000_000: 1e11, 50_000_001: 5e10, 100_000_000: 5e10, apps.MaxAccounts: 1e10} {
		if got := asset.FundingAmong(accounts); got != funding {
			t.Errorf("each of %d accounts gets %d, want %d", accounts, got, funding)
		}
		supply := appkit.Mul(uint64(accounts), funding)
		for _, section := range apps.Genesis(accounts) {
			supply = appkit.Add(supply, section.Holdings["USD"])
		}
		if supply > 16e18 {
			t.Errorf("%d accounts hold %d USD, which leaves the supply no room", accounts, supply)
		}
	}
}

func TestLookup(t *testing.T) {
	for _, name := range append(apps.Names(), "casino") {
		if app, ok := apps.Lookup(name); ok != (name != "casino") || ok && app.Name != name {
			t.Errorf("%s: got %q, %v", name, app.Name, ok)
		}
	}
}

func TestRegularsGetMoreBack(t *testing.T) {
	const purchase = "bob: ledger withdraw USD 100; loyalty purchase 0 all\n"
	start(t).Play(t, strings.Repeat("bob: loyalty visit 0 0\n", 99)+purchase+"bob: loyalty visit 0 0\n"+purchase+
		"read loyalty card 0 => @alice 100 15")
}
