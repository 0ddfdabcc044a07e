package upgrade

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/testnet"
)

// A council passes motions with the keys of the operators that it has.
type council struct {
	*Books
	operators []*Node
}

// startCouncil starts a network of the ledger and the exchange, whose client follows the validators by itself.
func startCouncil(t *testing.T, powers ...int64) *council {
	return convene(NewNetworkOf(t, BuiltIn("ledger", "exchange"), powers...))
}

func convene(n *Network) *council { return conveneAt(n, genesis.MinBlockInterval) }

func conveneAt(n *Network, interval time.Duration) *council {
	n.SetBlockInterval(interval)
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	n.AwaitCharter(HasEveryOperator)
	c := &council{Books: &Books{Network: n}, operators: slices.DeleteFunc(slices.Clone(n.Nodes), func(v *Node) bool { return v.Power == 0 })}
	n.Client = c.connect(n.T.TempDir())
	return c
}

func (c *council) connect(dir string, endpoints ...client.Endpoint) *client.Client {
	made := must.Get(client.New(client.Config{Genesis: c.Genesis, Dir: dir, Endpoints: endpoints}))
	c.T.Cleanup(func() { made.Close() })
	return made
}

// pass returns the charter that a motion has announced.
func (c *council) pass(motion ...format.Leg) *genesis.Charter {
	c.T.Helper()
	ctx := Patient(c.T)
	number := must.Get(c.Client.Votes(ctx, client.ReadOptions{})).Number
	for _, v := range c.operators {
		receipt, err := c.Client.Submit(ctx, SignedBy(v.Key(v.Home.OperatorKeyFile()), client.Vote(number, motion...)...))
		if err != nil || receipt.Outcome.Status != format.Applied {
			c.T.Fatalf("the vote of %s: %+v, %v", v.Name, receipt, err)
		}
		if must.Get(c.Client.Votes(ctx, client.ReadOptions{})).Number > number {
			must.Get(c.Client.Terms(ctx, client.ReadOptions{}))
			return c.Client.Charters()[len(c.Client.Charters())-1]
		}
	}
	c.T.Fatal("the motion has not passed")
	return nil
}

func (c *council) awaitStart(charter *genesis.Charter) {
	Await(c.T, "the charter to start", func() bool {
		height, _ := c.Client.Sync(Patient(c.T))
		return height > charter.Start
	})
}

// recruit lays out the home of a validator that the network does not know.
func (c *council) recruit(name string) (*Node, format.Leg) {
	spec := must.Get(testnet.LocalNodes(1))[0]
	v := &Node{Network: c.Network, NodeSpec: spec, Name: name, Home: config.Home(filepath.Join(filepath.Dir(string(c.Nodes[0].Home)), name)), Raw: RawClient(spec.API)}
	keys := testnet.Node{Config: spec.Config(), NodeKey: testnet.Key("", ""), ConsensusKey: testnet.Key("", ""), OperatorKey: testnet.Key("", "")}
	v.Power = 0
	Check(c.T, keys.Write(v.Home))
	Check(c.T, c.Genesis.Save(v.Home.GenesisFile()))
	Check(c.T, os.Link(c.Nodes[0].Home.Path(testnet.AccountsFile), v.Home.Path(testnet.AccountsFile)))
	c.Nodes = append(c.Nodes, v)
	return v, seat(c.Genesis, "add", name, keys.ConsensusKey, keys.NodeKey, public(keys.OperatorKey), format.Text(spec.Mesh), format.Text("http://"+spec.API))
}

// seat returns a call of add or rotate, with the keys' proof if the network was founded with a format that takes one.
func seat(g *genesis.Genesis, method, name string, consensus, node ed25519.PrivateKey, more ...format.Value) format.Leg {
	args, operator := append(format.Values{format.Text(name), public(consensus), public(node)}, more...), format.Address{}
	if method == "add" {
		operator = more[0].Address()
	}
	if g.Format >= genesis.Format3 {
		args = append(args, genesis.ProveKeys(g.Hash(), name, consensus, node, operator))
	}
	return client.NodeLeg(method, args...)
}

func public(key ed25519.PrivateKey) format.Value { return format.AddressOf(key).Value() }

func power(v *Node, power uint64) format.Leg {
	v.Power = int64(power)
	return client.NodeLeg("validator", format.Text(v.Name), format.Text("power"), format.Uint(power))
}

// nextKeys gives a validator's home the keys that are to replace its own.
func nextKeys(v *Node) format.Leg {
	consensus, node := testnet.Key("", ""), testnet.Key("", "")
	Check(v.T, errors.Join(keyfile.Save(v.Home.Successor().NodeKeyFile(), node), keyfile.Save(v.Home.Successor().ConsensusKeyFile(), consensus)))
	return seat(v.Genesis, "rotate", v.Name, consensus, node)
}

func (c *council) awaitSignature(v *Node) {
	c.T.Helper()
	Await(c.T, v.Name+" to sign a certificate", func() bool {
		terms, err := c.Client.Terms(Patient(c.T), client.ReadOptions{})
		return err == nil && slices.Contains(terms.Certificate.Signers, terms.InForce.Roster.Slot(v.Name))
	})
}

// wantOneRun checks that no node has opened itself again.
func wantOneRun(nodes ...*Node) {
	for _, v := range nodes {
		if strings.Contains(v.Logs(), "opening the node again") {
			v.T.Errorf("%s has opened itself again", v.Name)
		}
	}
}

func TestAValidatorReplacesItsKeysWhileAnotherIsDown(t *testing.T) {
	c := startCouncil(t, 1, 1, 1, 1)
	StopCleanly(c.Nodes[3])
	v := c.Nodes[2]
	for range 2 {
		c.awaitStart(c.pass(nextKeys(c.Nodes[1]), nextKeys(v)))
		c.awaitSignature(v)
		for _, v := range c.Nodes[1:3] {
			Await(t, "the keys to be put in place", func() bool {
				_, err := os.Stat(v.Home.Successor().ConsensusKeyFile())
				return err != nil
			})
		}
	}
	wantOneRun(c.Nodes...)

	t.Log("keys that come late have it open itself again, which must not pass for a reboot: beside an absent quarter that waits for an operator")
	// If its peers drop it before it has seen the last height of its keys, it can still take up the new ones in place. It must vote either way.
	for late := 0; late < 5 && !strings.Contains(v.Logs(), "opening the node again"); late++ {
		retired := strings.Count(v.Logs(), "destroy its keys")
		rotate, waiting, hidden := nextKeys(v), v.Home.Successor().NodeKeyFile(), v.Home.Path("hidden.key")
		Check(t, os.Rename(waiting, hidden))
		c.pass(rotate)
		Await(t, "the keys to retire", func() bool { return strings.Count(v.Logs(), "destroy its keys") > retired })
		Check(t, os.Rename(hidden, waiting))
		c.awaitStart(c.Client.Charters()[len(c.Client.Charters())-1])
		c.awaitSignature(v)
		Await(t, "the keys to be put in place", func() bool {
			_, err := os.Stat(v.Home.Successor().ConsensusKeyFile())
			return err != nil
		})
	}
	WantText(t, v.Logs(), "opening the node again")
}

// Its peers drop it with the last height of its keys, so it may never see that one decided.
func TestAValidatorThatMissesTheLastHeightOfItsKeysSaysSo(t *testing.T) {
	c := startCouncil(t, 1, 1, 1, 1)
	v := c.Nodes[3]
	rotate, waiting, hidden := nextKeys(v), v.Home.Successor().NodeKeyFile(), v.Home.Path("hidden.key")
	Check(t, os.Rename(waiting, hidden))
	StopCleanly(c.Nodes[2]) // so that the chain cannot leave it behind too early
	charter := c.pass(rotate)
	v.AwaitHeight(charter.Start - genesis.Notice)
	StopCleanly(v)
	Start(c.Nodes[2])
	for _, other := range c.Nodes[:3] {
		other.AwaitHeight(charter.Start)
	}
	Start(v)
	Await(t, "the keys to retire", func() bool { return strings.Contains(v.Logs(), "destroy its keys") })
	Check(t, os.Rename(hidden, waiting))
	c.awaitSignature(v)
}

func TestAValidatorThatIsAddedAgainWithItsKeysVotes(t *testing.T) {
	c := startCouncil(t, 5, 5, 1)
	v := c.Nodes[2]
	c.operators = c.operators[:2]
	c.awaitStart(c.pass(client.NodeLeg("remove", format.Text(v.Name))))
	StopCleanly(v)
	v.Name = "again"
	c.awaitStart(c.pass(seat(c.Genesis, "add", v.Name, v.Key(v.Home.ConsensusKeyFile()), v.Key(v.Home.NodeKeyFile()),
		public(v.Key(v.Home.OperatorKeyFile())), format.Text(v.Mesh), format.Text("http://"+v.API))))
	Start(v)
	Await(t, "its new name", func() bool { return v.Status().GetValidator() == v.Name })
	c.awaitStart(c.pass(power(v, 5)))
	c.awaitSignature(v)
}

func TestEveryValidatorIsReplacedUnderLoad(t *testing.T) {
	c := startCouncil(t, 1, 1, 1)
	founders, stop := slices.Clone(c.Nodes), c.KeepPaying()

	t.Log("three join, without power")
	var recruits []*Node
	var motion []format.Leg
	for i := range founders {
		v, add := c.recruit(fmt.Sprint("recruit", i))
		recruits, motion = append(recruits, v), append(motion, add)
	}
	charter := c.pass(motion...)
	Start(recruits...)
	c.awaitStart(charter)
	AwaitReady(recruits...)

	t.Log("they take over at one height")
	motion = nil
	for i, v := range recruits {
		motion = append(motion, power(v, uint64(2+i)), client.NodeLeg("remove", format.Text(founders[i].Name)))
	}
	c.awaitStart(c.pass(motion...))
	c.AwaitMore(20)
	for _, v := range founders {
		Await(t, v.Name+" to see that it has left", func() bool { return !v.Status().GetReady() })
	}
	c.AwaitMore(20) // Their open streams must not hold the client.
	StopCleanly(founders...)
	c.operators = recruits

	t.Log("one that every quorum needs replaces its own keys")
	needed := recruits[2]
	old := needed.Key(needed.Home.NodeKeyFile())
	receipt := must.Get(c.Client.Submit(Patient(t), SignedBy(needed.Key(needed.Home.OperatorKeyFile()), nextKeys(needed))))
	if receipt.Outcome.Status != format.Applied {
		t.Fatalf("the rotation: %+v", receipt.Outcome)
	}
	c.awaitStart(&genesis.Charter{Start: receipt.Height + genesis.Notice})
	c.awaitSignature(needed)
	if old.Equal(needed.Key(needed.Home.NodeKeyFile())) {
		t.Error("the old key is still there")
	}
	c.AwaitMore(20)
	stop()

	t.Log("a wiped validator and a new client have only the genesis and one address")
	wiped := recruits[0]
	StopCleanly(wiped)
	Check(t, os.RemoveAll(wiped.DataDir()))
	wiped.Configure(func(settings *config.Config) { settings.Mesh.Seeds = []string{recruits[1].Mesh} })
	Start(wiped)
	AwaitReady(wiped)
	c.awaitSignature(wiped)
	dir := t.TempDir()
	newcomer := c.connect(dir, client.Endpoint{URL: "http://" + wiped.API})
	c.CheckState(newcomer, c.Pay(newcomer))

	t.Log("the next run of that client knows the validators")
	c.Pay(c.connect(dir))
}

func TestADeadValidatorIsRemovedAndOneThatWasAwayTakesItsNewKeys(t *testing.T) {
	c := startCouncil(t, 3, 3, 3, 1, 1, 0)
	dead, away, follower := c.Nodes[3], c.Nodes[4], c.Nodes[5]
	stop := c.KeepPaying()
	Kill(dead, away, follower)
	c.awaitStart(c.pass(client.NodeLeg("remove", format.Text(dead.Name)), nextKeys(away), power(c.Nodes[0], 2)))
	c.AwaitMore(20)
	Start(away, follower)
	AwaitReady(away, follower)
	c.awaitSignature(away)
	stop()
	c.CheckNewest(away, follower)
}

func TestAValidatorMovesAwayFromAThiefThatKeepsRunning(t *testing.T) {
	c := startCouncil(t, 1, 1, 1, 1)
	stolen, stop := c.Nodes[3], c.KeepPaying()
	clean, add := c.recruit("clean")
	clean.Name, clean.Power = stolen.Name, 1
	entry, name := must.Get(format.ParseCall(add.Call)).Args, format.Text(stolen.Name)
	receipt := must.Get(c.Client.Submit(Patient(t), SignedBy(stolen.Key(stolen.Home.OperatorKeyFile()),
		seat(c.Genesis, "rotate", stolen.Name, clean.Key(clean.Home.ConsensusKeyFile()), clean.Key(clean.Home.NodeKeyFile())),
		client.NodeLeg("move", name, entry[4], entry[5]))))
	Start(clean)
	c.awaitStart(&genesis.Charter{Start: receipt.Height + genesis.Notice})
	AwaitReady(clean)
	Await(t, "the old keys to have no peer", func() bool { return stolen.Status().GetPeers() == 0 })

	Kill(c.Nodes[0]) // The chain now needs the new keys.
	c.AwaitMore(30)
	stop()
	c.CheckNewest(clean)
	if height := stolen.Status().GetHeight(); height > uint64(receipt.Height+genesis.Notice) {
		t.Errorf("the old keys have followed the chain to height %d", height)
	}
}

func TestNodesOutgrowTheirRoomForValidators(t *testing.T) {
	c := startCouncil(t, 1, 1, 1, 1, 0)
	stop := c.KeepPaying()
	var last *Node
	for round := range 2 {
		var motion []format.Leg
		for i := range 9 {
			v, add := c.recruit(fmt.Sprint("recruit", 9*round+i))
			last, motion, c.Nodes = v, append(motion, add), c.Nodes[:5]
		}
		c.awaitStart(c.pass(motion...))
	}
	c.Nodes = append(c.Nodes, last)
	Start(last)
	AwaitReady(c.Nodes...)
	WantText(t, c.Nodes[0].Logs(), "opening the node again")
	c.pass(power(last, 2))
	c.awaitSignature(last)
	stop()
	c.CheckNewest(c.Nodes...)
}

// Each motion gives another validator new keys, without which there is no quorum.
func TestEveryoneCrashesAtEachHeightAroundAHandover(t *testing.T) {
	c := startCouncil(t, 1, 1, 1)
	stop := c.KeepPaying()
	for i := range 5 {
		v := c.Nodes[i%len(c.Nodes)]
		at := c.pass(nextKeys(v)).Start - 3 + format.Height(i)
		for ctx := Patient(t); format.Height(c.Nodes[(i+1)%len(c.Nodes)].Status().GetHeight())+1 < at; time.Sleep(time.Millisecond) {
			Check(t, ctx.Err())
		}
		Kill(c.Nodes...)
		Start(c.Nodes...)
		c.awaitStart(&genesis.Charter{Start: at + 3})
	}
	stop()
	c.CheckNewest(c.Nodes...)
}
