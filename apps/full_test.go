package apps_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/appkit/appkittest"
	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/apps/ledger"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
)

func TestANewNetworkHasRoomForAHundredMillionAccounts(t *testing.T) {
	const accountBytes = appkit.RecordOverhead + 64
	founded := must.Get(apps.Found([]ledger.Asset{{Name: "EUR", Issuer: format.Address{1}}}, 0))
	for _, section := range slices.Concat(apps.Genesis(1), founded) {
		if perAccount := slices.Contains([]string{"ledger", "exchange", "lending"}, section.Name); perAccount && section.MaxGrowth < 100e6*accountBytes {
			t.Errorf("%s may grow by %d bytes", section.Name, section.MaxGrowth)
		}
	}
}

// Otherwise a network of many accounts would start with less room than its genesis says, or none.
func TestTheFirstStateTakesLittleOfTheRoomToGrow(t *testing.T) {
	const count = 20_000
	accounts := make([]format.Address, count)
	for i := range accounts {
		accounts[i] = format.Address(format.Sum(fmt.Append(nil, i)))
	}
	g := &genesis.Genesis{Network: "test", Time: appkittest.Start, Applications: apps.Genesis(count)}
	g.BlockInterval.Duration = genesis.DefaultBlockInterval
	for part, app := range apps.All() {
		growth := cmp.Or(g.Applications[part].MaxGrowth, genesis.DefaultMaxGrowth)
		host := must.Get(appkit.Open(app, appkit.Options{Genesis: g, Accounts: accounts}))
		usage := must.Get(host.Info(t.Context())).Usage
		if room := usage.Limit - usage.Bytes; room < growth-300_000 || room > growth+64*count {
			t.Errorf("%s starts with %d bytes of %d", app.Name, usage.Bytes, usage.Limit)
		}
		must.Get(0, host.Close())
	}
}

// startCramped returns a network whose applications have room for some hundreds of records.
func startCramped(t *testing.T, founders ...string) *appkittest.Network {
	return startLimited(t, 320_000, founders...)
}

func startLimited(t *testing.T, growth uint64, founders ...string) *appkittest.Network {
	sections := apps.Genesis(len(funded))
	for i := range sections {
		sections[i].MaxGrowth = growth
	}
	network := must.Get(appkittest.New(appkittest.Config{Apps: apps.All(), Sections: sections, Accounts: funded, Founders: founders}))
	t.Cleanup(network.Close)
	return network
}

func TestMoneyStillMovesAmongExistingRecordsWhenTheStateIsFull(t *testing.T) {
	network := startCramped(t)
	usd, one := format.Text("USD"), format.Uint(1)
	leg := func(app, method string, args ...format.Value) format.Leg {
		return format.Leg{App: app, Call: format.EncodeCall(method, args...)}
	}
	fill := func(sender string, add func(i uint64) format.Leg) {
		for i := range uint64(5000) {
			if outcome, _ := network.Run(sender, add(i)); outcome.Code == appkit.CodeFull {
				return
			}
		}
		t.Fatalf("%s never fills", add(0).App)
	}
	stranger := func(i uint64) format.Value { return format.Address(format.Sum(fmt.Append(nil, i))).Value() }
	fill("alice", func(i uint64) format.Leg { return leg("ledger", "transfer", stranger(i), usd, one) })
	fill("dave", func(i uint64) format.Leg {
		return leg("auction", "list", format.Uint(i), format.Uint(1<<40), format.Uint(0))
	})

	// Each of these makes a number longer.
	much := format.Uint(1 << 35)
	for _, legs := range [][]format.Leg{
		{leg("ledger", "transfer", stranger(0), usd, much)},
		{leg("ledger", "withdraw", usd, much), leg("auction", "bid", network.Address("dave").Value(), one, much, format.Uint(2))},
	} {
		if outcome, _ := network.Run("bob", legs...); outcome.Status != format.Applied {
			t.Errorf("a payment to %s is %s", legs[len(legs)-1].App, outcome)
		}
	}
}

// The last quarter of the records expire. A creation that meets two of the others at the head
// of the queue is full, and is undone, so the next one meets them too.
func TestAFullStateGetsBackTheRoomOfItsExpiredRecords(t *testing.T) {
	for app, create := range map[string]string{
		"names":    "names register n%d %d 0",
		"escrow":   "escrow open %d @bob @carol %d 0",
		"auction":  "auction list %d %d 0",
		"invoices": "invoices issue %d @bob 1 %d 0",
	} {
		t.Run(app, func(t *testing.T) {
			network, made := startCramped(t), 0
			// fill adds records while they fit, up to a number, and returns how many.
			fill := func(most, seconds int) (added int) {
				for ; added < most; added, made = added+1, made+1 {
					if outcome := network.Send("dave", fmt.Sprintf(create, made, seconds)); outcome.Code == appkit.CodeFull {
						break
					} else if outcome.Status != format.Applied {
						t.Fatal(outcome)
					}
				}
				return added
			}
			tidy := func(times int) {
				for range times {
					if outcome := network.Send("erin", app+" tidy"); outcome.Status != format.Applied {
						t.Fatal(outcome)
					}
				}
			}
			const all, minute, day = 5000, 60, 86400
			room := fill(all, minute)
			if tidy(room); fill(all, minute) > room/20 {
				t.Fatal("live records have made room")
			}

			network = startCramped(t)
			tidy(1) // of an empty queue
			fill(room*3/4, day)
			expiring := fill(all, minute)
			network.Wait(time.Hour)
			if expiring == 0 || fill(all, day) > 0 {
				t.Fatal("the script has failed: the queue is not stuck")
			}
			tidy(room)
			if added := fill(all, day); added < expiring*9/10 {
				t.Errorf("%d records have expired, and %d fit in their place", expiring, added)
			}
		})
	}
}

func TestAStrangerCannotKeepAPayeeFromItsMoney(t *testing.T) {
	network := startCramped(t, "alice", "dave")
	collectBesideAStranger(t, network, t.Errorf)
	network.Play(t, "alice: ledger transfer @newcomer USD 1")
	if outcome := network.Send("erin", "loyalty visit 0 1", "ledger deposit @another USD all"); outcome.Code != appkit.CodeFull {
		t.Errorf("the stranger is told: %v", outcome)
	}
}

func TestAStrangerCannotKeepANewcomerFromItsMoney(t *testing.T) {
	bug := knownbug.Expect(t, "anyone can use up an application's free room, and then a newcomer needs credit to open an account")
	collectBesideAStranger(t, startCramped(t, "alice"), bug.Errorf)
}

// Erin owns nothing, and opens accounts with the tips of a till.
func collectBesideAStranger(t *testing.T, network *appkittest.Network, full func(string, ...any)) {
	network.Play(t, `
		bob: escrow open 7 @dave @carol 60 0; ledger withdraw USD 500; escrow fund @bob 7 @dave @carol all 1
		bob: escrow release @bob 7 1`)
	for i := range 5000 {
		if network.Send("erin", "loyalty visit 0 1", fmt.Sprintf("ledger deposit @key%d USD all", i)).Status != format.Applied {
			break
		}
	}
	switch outcome := network.Send("dave", "escrow collect @bob 7 1", "ledger deposit @dave USD all"); {
	case outcome.Code == appkit.CodeFull:
		full("the payee is told: %v", outcome)
		network.Play(t, "dave: escrow collect @bob 7 1; exchange deposit @dave USD 500") // Nothing is lost.
	case outcome.Status != format.Applied:
		t.Error(outcome)
	}
}
