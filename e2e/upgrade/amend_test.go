package upgrade

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/supervise"
	"tidewater.example/megablock/internal/node/testnet"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// amend has all operators vote with the command, and waits until the change is in force.
func (c *council) amend(home, calls string) string {
	c.T.Helper()
	number := RunJSON[struct{ Number uint64 }](c.T, "amend", home, calls).Number
	args := []string{"amend", home, "--wait", "--timeout", Patience.String(), "--motion", fmt.Sprint(number), calls}
	for _, v := range c.operators {
		args = append(args, "--key", v.Home.OperatorKeyFile())
	}
	return Run(c.T, args...)
}

func TestOperatorsAddAValidatorAndReplaceKeysWithTheCommand(t *testing.T) {
	c := startCouncil(t, 1, 1)
	home, spec := "--home="+c.ClientHome(), must.Get(testnet.LocalNodes(1))[0]
	v := &Node{Network: c.Network, NodeSpec: spec, Name: "north", Home: config.Home(filepath.Join(t.TempDir(), "north")), Raw: RawClient(spec.API)}
	type printed struct{ Call string }
	add := RunJSON[printed](t, "init", "--home", string(v.Home), "--join", c.Nodes[0].Home.GenesisFile(), "--name", v.Name,
		"--mesh", spec.Mesh, "--api", spec.API, "--admin", spec.Admin).Call
	RunFailing(t, "wait for the council to add this validator", "start", "--home", string(v.Home))
	RunFailing(t, "only 2 of the 3 voting power that a quorum needs is known to be ready, and not north", "amend", home, add+", validator north power 1")
	RunFailing(t, "no validator has any power", "amend", home, "remove validator0, remove validator1")
	RunFailing(t, "is known to have a program of ledger with rules 9, and not validator0, validator1", "amend", home, "application ledger rules 9")
	WantText(t, Run(t, "amend", home, add), "north joins at "+spec.Mesh, "--motion 1")

	rotate := RunJSON[printed](t, "amend", "keys", "--home", string(c.Nodes[1].Home), "validator1").Call
	misplaced := RunJSON[printed](t, "amend", "keys", "--home", string(c.Nodes[1].Home), "validator0").Call
	RunFailing(t, "has the keys that it will need, and not validator0", "amend", home, misplaced)
	RunFailing(t, "only the council and the validator's operator", "amend", home, "--key", c.Nodes[0].Home.OperatorKeyFile(), rotate)
	WantText(t, c.amend(home, add+", "+rotate), "validator1 gets the consensus key", "in force")
	v.Power = 0
	Start(v)
	// The other validator has no quorum, and is rightly not ready, until this one is back with its new keys.
	c.awaitStart(must.Get(c.Client.Terms(Patient(t), client.ReadOptions{})).InForce)
	AwaitReady(v, c.Nodes[0], c.Nodes[1])
	WantText(t, c.amend(home, "validator north power 1"), "the power of north goes from 0 of 2 to 1 of 3", "in force")
	c.awaitSignature(v)
	WantText(t, Run(t, "charter", home), "validator north", "north")
	WantText(t, Run(t, "status", home), "north")
}

func TestStatusWaitsForAVoteOnlyOnceAValidatorIsGivenPower(t *testing.T) {
	c := startCouncil(t, 3)
	v, add := c.recruit("north")
	c.awaitStart(c.pass(add))
	Start(v)
	WantText(t, Run(t, "status", "--wait", "--timeout", Patience.String(), "--home", string(v.Home)), "live", "no voting power")
	charter := c.pass(power(v, 1))
	Await(t, "north to learn of its power", func() bool { return v.Status().GetCharterStart() == uint64(charter.Start) })
	if v.Status().GetPowerless() {
		t.Error("its power has been announced, and nobody would wait for its vote")
	}
	AwaitReady(v)
}

func TestPricesAndASuspensionSpareEveryoneElse(t *testing.T) {
	c := startCouncil(t, 1)
	home, ctx := "--home="+c.ClientHome(), Patient(t)
	alice := format.AddressOf(Alice)
	WantText(t, c.amend(home, "set byte_price 1, application ledger leg_price 50, application exchange state suspended, grant @"+alice.Checksummed()+" 0 100000 16"),
		"exchange is suspended")

	terms := must.Get(c.Client.Terms(ctx, client.ReadOptions{})).InForce
	tip := must.Get(c.Client.Sign(Tip()))
	if receipt := must.Get(c.Client.SubmitSigned(ctx, tip)); receipt.Outcome.Status != format.Applied {
		t.Fatalf("a funded transfer: %+v", receipt.Outcome)
	}
	if receipt := must.Get(c.Client.Submit(ctx, Payment())); receipt.Outcome.Code != format.CodeSuspended {
		t.Errorf("a bundle with the exchange: %+v", receipt.Outcome)
	}
	if row, _, _ := c.Client.Row(ctx, alice, client.ReadOptions{}); 100000-row.Credit != terms.Price(tip) {
		t.Errorf("the sender has %d credit left", row.Credit)
	}
	stranger := SignedBy(testnet.Key("", ""), Tip().Legs...)
	_, err := Ask(c.Nodes[0].Raw.Submit, &apiv1.SubmitRequest{Transaction: must.Get(c.Client.Sign(stranger)).Bytes})
	if ErrorCode(err) != apiv1.ErrorCode_ERROR_CODE_UNFUNDED {
		t.Errorf("a stranger: %v", err)
	}
	_, err = c.Client.Submit(ctx, stranger)
	if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != apiv1.ErrorCode_ERROR_CODE_UNFUNDED {
		t.Errorf("a stranger's client: %v", err)
	}

	c.amend(home, "application exchange state running, application ledger public_rate 1000")
	if receipt := must.Get(c.Client.Submit(Patient(t), Payment())); receipt.Outcome.Status != format.Applied {
		t.Errorf("after the suspension: %+v", receipt.Outcome)
	}
	must.Get(c.Client.Submit(Patient(t), stranger))
}

func TestAnApplicationIsUpgradedWhileTheOthersGoOn(t *testing.T) {
	n := NewNetworkOf(t, append(BuiltIn("ledger", "exchange"), genesis.Application{Name: "counter"}), 1, 1, 1, 1, 0)
	for _, v := range n.Nodes {
		v.ServeCounter(Self(t))
	}
	c, u := convene(n), &upgrade{Network: n, sums: map[format.Height]uint64{}}
	home, laggard, follower, stop := "--home="+c.ClientHome(), n.Nodes[3], n.Nodes[4], c.KeepPaying()
	install := func(v *Node, oldest string) {
		StopCleanly(v)
		v.ServeCounter("env", "COUNTER_OLDEST_RULES="+oldest, Self(t))
		Start(v)
		AwaitReady(v)
	}
	u.add(7)
	install(n.Nodes[0], "0")
	install(n.Nodes[1], "0")
	RunFailing(t, "with rules 2, and not validator2, validator3", "amend", home, "application counter rules 2")
	install(n.Nodes[2], "0")
	u.add(7)
	WantText(t, c.amend(home, "application counter rules 2"), "counter is upgraded from rules 1 to 2")
	u.add(107)
	u.expectCount(n.Nodes[0], client.ReadOptions{MinHeight: u.Highest()}, u.sum)

	t.Log("one that lacks the rules says so, and comes back with the program")
	Await(t, "a warning", func() bool {
		return strings.Contains(strings.Join(laggard.Status().GetWarnings(), " "), "counter has rules 2 from height")
	})
	install(laggard, "0")
	u.expectBack(laggard)

	t.Log("a new follower's program has dropped the old rules, and nobody tells it from which height")
	Wipe(follower)
	follower.ServeCounter("env", "COUNTER_OLDEST_RULES=2", Self(t))
	Start(follower)
	u.expectBack(follower)
	stop()
	c.CheckNewest(n.Nodes...)
}

func TestAnABCIApplicationIsUpgradedWhileTheOthersGoOn(t *testing.T) {
	kv := genesis.Application{Name: "kv", SinglesOnly: true, Config: json.RawMessage(`{"snapshots": true}`)}
	n := NewNetworkOf(t, append(BuiltIn("ledger", "exchange"), kv), 1, 1, 1, 1, 0)
	ServeKV([]string{Megablock(), "abci", Self(t)}, n.Nodes...)
	c := convene(n)
	stop, upgraded := c.KeepPaying(), []string{Megablock(), "abci", "--rules=1", Self(t)}
	ApplyKV(n, "count=1")
	WantText(t, c.amend("--home="+c.ClientHome(), "application kv rules 1"), "until over two thirds of the power have replaced its program")

	waiting := must.Get(c.Client.Sign(SignedBy(Alice, format.Leg{App: "kv", Call: []byte("count=2")})))
	submission := Begin(c.Client, client.Submission{Sign: func() (*format.Tx, error) { return waiting, nil }})
	c.AwaitMore(30)
	if submission.Ended() {
		t.Fatal("the earlier program has run work under the new rules")
	}
	for _, v := range n.Nodes[:4] {
		StopCleanly(v)
		ServeKV(upgraded, v)
		Start(v)
		AwaitReady(v)
	}
	WantKVCount(n, "2", submission.Await(t).Height, n.Nodes[:4]...)

	t.Log("a new follower has only the new program")
	var height format.Height
	for value := 3; value <= 7; value++ { // enough for a snapshot
		height = ApplyKV(n, fmt.Sprint("count=", value))
	}
	follower := n.Nodes[4]
	Wipe(follower)
	ServeKV(upgraded, follower)
	Start(follower)
	AwaitReady(follower)
	WantKVCount(n, "7", height, follower)
	stop()
}

func TestStrangersGetNoRoomOnceGrowthHasAPrice(t *testing.T) {
	c := startCouncil(t, 1)
	home, alice := "--home="+c.ClientHome(), format.AddressOf(Alice)
	c.amend(home, "set growth_price 2, application ledger free_growth 16, grant @"+alice.Checksummed()+" 0 5000 16")
	credit := uint64(5000)
	submit := func(want string, growth uint64, tx client.Transaction) {
		t.Helper()
		tx.Growth = growth
		price := must.Get(c.Client.Price(Patient(t), tx, client.ReadOptions{}))
		receipt, err := c.Client.Submit(Patient(t), tx)
		if err != nil || receipt.Outcome.Code != want {
			t.Fatalf("with %d bytes bought: %+v, %v", growth, receipt, err)
		}
		charge := must.Get(c.Client.Charge(Patient(t), receipt, tx, client.ReadOptions{}))
		row, _, _ := c.Client.Row(Patient(t), alice, client.ReadOptions{})
		if charge != price || charge != credit-row.Credit {
			t.Errorf("the price was %d, the charge is %d, and the sender has paid %d", price, charge, credit-row.Credit)
		}
		credit = row.Credit
	}
	submit(appkit.CodeFull, 0, Tip()) // The payee has no account.
	submit(appkit.CodeFull, 10, Tip())
	submit("", 400, Tip())
	submit("", 0, Tip())
	bundle := SignedBy(Alice, client.Leg("ledger", "withdraw", format.Text("USD"), format.Uint(5)),
		client.Leg("ledger", "deposit", public(testnet.Key("", "")), format.Text("USD"), format.Text("all")))
	submit(appkit.CodeFull, 0, bundle)
	submit(appkit.CodeFull, 10, bundle)
	submit("", 400, bundle)
	if row, _, _ := c.Client.Row(Patient(t), alice, client.ReadOptions{}); row.Credit != 5000-2*(10+400+2*10+2*400) {
		t.Errorf("the sender has %d credit left", row.Credit)
	}
	stranger := SignedBy(testnet.Key("", ""), Tip().Legs...)
	stranger.Growth = 400
	if _, err := Ask(c.Nodes[0].Raw.Submit, &apiv1.SubmitRequest{Transaction: must.Get(c.Client.Sign(stranger)).Bytes}); ErrorCode(err) != apiv1.ErrorCode_ERROR_CODE_UNFUNDED {
		t.Errorf("a stranger that buys growth: %v", err)
	}
}

func TestApplicationsAreAddedUnderLoad(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 1, 1, 1, 0)
	OutliveRetention(n)
	c, u := convene(n), &upgrade{Network: n, sums: map[format.Height]uint64{}}
	home, late, follower, stop := "--home="+c.ClientHome(), n.Nodes[3], n.Nodes[4], c.KeepPaying()
	Check(t, keyfile.Save(config.Home(strings.TrimPrefix(home, "--home=")).AccountKeyFile("alice"), Alice))
	Kill(follower)
	AwaitPrunedPast(&Network{T: t, Genesis: n.Genesis, Nodes: c.operators}, 1)
	for _, v := range n.Nodes[:3] {
		v.ServeCounter(Self(t))
	}
	ledger := func() int { return must.Get(supervise.ReadPID(n.Nodes[0].Home.ApplicationPIDFile("ledger"))) }
	before := ledger()
	WantText(t, c.amend(home, `install counter 1 bundles "", install notary 1 bundles "{}"`), "the application counter is added")
	if ledger() != before {
		t.Error("the ledger was restarted")
	}
	wantOneRun(c.operators...)
	u.add(7)
	u.expectCount(n.Nodes[0], client.ReadOptions{MinHeight: u.Highest()}, u.sum)
	WantText(t, Run(t, "tx", home, "--from", "alice", "counter add 3, ledger transfer @"+Payee.String()+" GBP 1"), "applied")
	u.sum += 3
	WantText(t, Run(t, "query", home, "counter", "count"), "10")
	WantText(t, Run(t, "roots", home), "counter", "notary")

	t.Log("a validator that lacks the program of an application that has run is not ready, and says why")
	late.AwaitDetail("counter is down")
	Await(t, "it to serve the others", func() bool { ready, _ := late.Readiness("?applications=ledger,exchange,notary"); return ready })
	for _, parameters := range []string{"", "?applications=counter"} {
		if ready, text := late.Readiness(parameters); ready {
			t.Errorf("/readyz%s says: %s", parameters, text)
		}
	}
	WantText(t, strings.Join(late.Status().GetWarnings(), " "), "the council has added counter")
	StopCleanly(late)
	late.ServeCounter(Self(t))
	Start(late)

	t.Log("a wiped follower has only the genesis")
	Check(t, os.RemoveAll(follower.DataDir()))
	follower.ServeCounter(Self(t))
	Start(follower)
	AwaitReady(late, follower)
	u.add(7)
	for _, v := range n.Nodes {
		u.expectCount(v, client.ReadOptions{MinHeight: u.Highest()}, u.sum)
	}
	stop()
}

func TestAnABCIApplicationIsAddedUnderLoad(t *testing.T) {
	c := startCouncil(t, 1, 1, 1, 0)
	follower, stop := c.Nodes[3], c.KeepPaying()
	ServeKV([]string{Megablock(), "abci", Self(t)}, c.Nodes...)
	c.amend("--home="+c.ClientHome(), `install kv 0 singles_only "{}"`)
	WantKVCount(c.Network, "1", ApplyKV(c.Network, "count=1"), c.Nodes...)
	wantOneRun(c.Nodes...)

	t.Log("a validator crashes, and a follower replays from the genesis")
	Kill(c.Nodes[0])
	Wipe(follower)
	Start(c.Nodes[0], follower)
	AwaitReady(c.Nodes...)
	WantKVCount(c.Network, "2", ApplyKV(c.Network, "count=2"), c.Nodes...)
	stop()
}

func TestOperatorsAndACouncilApproveWithKeysThatStayOffline(t *testing.T) {
	c := startCouncil(t, 1, 1)
	online, vault := "--home="+c.ClientHome(), config.Home(c.ClientHome())
	references := map[string]int{}
	approve := func(name string, key ed25519.PrivateKey, args ...string) {
		file := filepath.Join(t.TempDir(), name+".json")
		if references[name]++; references[name] == 1 {
			Check(t, keyfile.Save(vault.AccountKeyFile(name), key))
		}
		Run(t, append([]string{"amend", online, "--from", format.AddressOf(key).Checksummed(), "--prepare", file, "--reference", fmt.Sprint(references[name])}, args...)...)
		Run(t, "sign", "--home", string(vault), "--key", name, file)
		WantText(t, Run(t, "send", online, file), "applied")
		WantText(t, Run(t, "send", online, file), "applied", "rejected at leg 0: duplicate")
	}
	board := testnet.Key("", "")
	for _, v := range c.operators {
		approve(v.Name, v.Key(v.Home.OperatorKeyFile()), "--motion", "1", "set council @"+format.AddressOf(board).Checksummed())
	}
	if c.Genesis.Format >= genesis.Format3 {
		c.awaitStart(c.AwaitCharter(func(c *genesis.Charter) bool { return c.Nominee == format.AddressOf(board) }))
		approve("board", board, "accept")
	}
	c.awaitStart(c.AwaitCharter(func(c *genesis.Charter) bool { return c.Council == format.AddressOf(board) }))
	RunFailing(t, "the council is an account", "amend", online, "--key", c.Nodes[0].Home.OperatorKeyFile(), "--motion", "2", "set row_price 1")
	approve("board", board, "validator validator1 power 3")
	c.AwaitCharter(func(c *genesis.Charter) bool { return c.Roster[1].Power == 3 })
}

func TestAnUpgradeThatHangsHarmsOnlyItsApplication(t *testing.T) {
	n := NewNetworkOf(t, append(BuiltIn("ledger", "exchange"), genesis.Application{Name: "counter"}), 1, 1, 1, 1)
	for _, v := range n.Nodes {
		v.ServeCounter(Self(t))
	}
	c := convene(n)
	home, stop := "--home="+c.ClientHome(), c.KeepPaying()
	install := func(hangs string) {
		for _, v := range n.Nodes {
			Kill(v)
			v.ServeCounter("env", "COUNTER_OLDEST_RULES=0", "COUNTER_HANGS="+hangs, Self(t))
			Start(v)
			Await(t, v.Name+" to vote", func() bool { return v.Status().GetVoting() })
		}
	}
	install("yes")
	AwaitReady(n.Nodes...)
	c.amend(home, "application counter rules 2")
	stuck := Begin(c.Client, client.Submission{Sign: func() (*format.Tx, error) { return c.Client.Sign(AddSeven) }})
	c.amend(home, "application counter state suspended")
	c.AwaitMore(20)
	if receipt := must.Get(c.Client.Submit(Patient(t), AddSeven)); receipt.Outcome.Code != format.CodeSuspended || stuck.Ended() {
		t.Fatalf("a new call is %v, and the one that hangs has %v", receipt.Outcome, stuck.Receipt)
	}
	install("")
	u := &upgrade{Network: n}
	u.expectCount(n.Nodes[0], client.ReadOptions{MinHeight: stuck.Await(t).Height}, 107)
	stop()
	c.CheckNewest(n.Nodes...)
}

func TestANodeStartsWithAnApplicationThatIsYetToBeAdded(t *testing.T) {
	c := startCouncil(t, 1)
	v, u := c.Nodes[0], &upgrade{Network: c.Network, sums: map[format.Height]uint64{}}
	StopCleanly(v)
	v.Configure(func(c *config.Config) {
		c.Applications = map[string]config.Application{"legder": {Command: []string{Self(t)}}}
	})
	Start(v)
	AwaitReady(v)
	awaitWarning(v, "correct it to ledger")
	StopCleanly(v)
	v.Configure(func(c *config.Config) { c.Applications = nil })
	v.ServeCounter(Self(t))
	Start(v)
	AwaitReady(v)
	c.amend("--home="+c.ClientHome(), `install counter 1 bundles ""`)
	u.add(7)
	u.expectCount(v, client.ReadOptions{MinHeight: u.Highest()}, u.sum)
}
