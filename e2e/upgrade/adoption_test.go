package upgrade

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"syscall"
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
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// An inheritance is a network whose homes the release before charters has made.
type inheritance struct {
	*Books
	former     string // that release's program
	home       config.Home
	validators []*Node
	archive    *Node
	newcomer   *Node // an archive that starts only after the upgrade
	follower   *Node // starts last
}

// inherit has the former release lay out four validators, two archives and a follower. They run the ledger, which stays
// that release's program, the exchange, which is built in, and the ABCI application kv.
func inherit(t *testing.T) *inheritance {
	TakeSlot(t)
	former, err := FormerRelease()
	Check(t, err)
	in := &inheritance{Books: &Books{Network: &Network{T: t}}, former: former, home: config.Home(filepath.Join(t.TempDir(), "net"))}
	in.runFormer("testnet", "--out", string(in.home), "--followers", "3", "--block-interval", genesis.MinBlockInterval.String())
	t.Cleanup(func() { InspectLogs(t, string(in.home)) })
	Check(t, keyfile.Save(in.home.AccountKeyFile("payer"), Alice))

	g := must.Get(genesis.Load(in.home.GenesisFile()))
	g.Window = 64 // History keeps at least a window.
	g.Applications = slices.DeleteFunc(g.Applications, func(a genesis.Application) bool { return a.Name != "ledger" && a.Name != "exchange" })
	g.Applications = append(g.Applications, genesis.Application{Name: "kv", SinglesOnly: true, Config: json.RawMessage(`{"snapshots": true}`)})
	homes := []config.Home{in.home}
	for i, spec := range must.Get(testnet.LocalNodes(1, 1, 1, 1, 0, 0, 0)) {
		name := fmt.Sprint("follower", i-len(g.Validators))
		if spec.Power > 0 {
			name, g.Validators[i].Mesh, g.Validators[i].API = g.Validators[i].Name, spec.Mesh, "http://"+spec.API
		}
		v := &Node{Network: in.Network, NodeSpec: spec, Name: name, Home: config.Home(in.home.Path(name)), Raw: RawClient(spec.API), Program: former}
		for table, address := range map[string]string{"mesh": spec.Mesh, "api": spec.API, "admin": spec.Admin} {
			editConfig(v, `(?s)(\[`+table+`\].*?\nlisten = )'[^']*'`, "${1}'"+address+"'")
		}
		editConfig(v, `\narchive = false`, fmt.Sprint("\narchive = ", i == 4 || i == 5))
		editConfig(v, `\z`, fmt.Sprintf("[applications.ledger]\ncommand = ['%s', 'app', 'ledger']\n[applications.kv]\ncommand = ['%[1]s', 'abci', '--', '%s']\n", former, Self(t)))
		in.Nodes, homes = append(in.Nodes, v), append(homes, v.Home)
	}
	accounts := must.Get(g.LoadAccounts())
	accounts[len(accounts)-1] = format.AddressOf(Alice)
	for _, home := range homes {
		g.Accounts = must.Get(genesis.SaveAccounts(home.Path(testnet.AccountsFile), accounts))
		Check(t, g.Save(home.GenesisFile()))
	}
	in.Genesis, in.validators, in.archive, in.newcomer, in.follower = g, in.Nodes[:4], in.Nodes[4], in.Nodes[5], in.Nodes[6]
	in.Client = in.Connect()
	return in
}

// editConfig edits the text, as an operator would. To load and save it would make it this release's.
func editConfig(v *Node, pattern, replacement string) {
	text, match := ReadFile(v.T, v.Home.ConfigFile()), regexp.MustCompile(pattern)
	if !match.MatchString(text) {
		v.T.Fatalf("%s has no %s", v.Home.ConfigFile(), pattern)
	}
	Check(v.T, os.WriteFile(v.Home.ConfigFile(), []byte(match.ReplaceAllString(text, replacement)), 0o644))
}

func (in *inheritance) runFormer(args ...string) string {
	in.T.Helper()
	output, err := exec.CommandContext(Patient(in.T), in.former, append(args, "--home", string(in.home))...).CombinedOutput()
	if err != nil {
		in.T.Fatalf("the former release's %s: %v\n%s", args, err, output)
	}
	return string(output)
}

// past returns all that a node proves of each height up to one: the manifest, what it settled, two
// balances with their proofs, and the receipts that clients were given.
func (in *inheritance) past(v *Node, top format.Height) (heights []string) {
	c, ctx := in.Connect(v), Patient(in.T)
	for height := format.Height(1); height <= top; height++ {
		at, text := client.ReadOptions{Height: height}, new(strings.Builder)
		block, err := c.Megablock(ctx, true, at)
		Check(in.T, err)
		fmt.Fprintf(text, "manifest %x\n", block.Certificate.Manifest.Encode())
		for _, s := range slices.Concat(slices.Concat(block.Singles...), block.Bundles) {
			fate, err := c.Lookup(ctx, s.ID, client.ReadOptions{})
			Check(in.T, err)
			fmt.Fprintf(text, "transaction %x at %d\nreceipt %x\n", s.Tx.Bytes, s.Time, fate.Receipt.Append(nil))
		}
		for _, app := range []string{"ledger", "exchange"} {
			answer, err := c.Query(ctx, client.Query{Application: app, Key: AccountKey(Payee)}, at)
			Check(in.T, err)
			fmt.Fprintf(text, "%s %x %x\n", app, answer.Value, answer.Proof)
		}
		heights = append(heights, text.String())
	}
	return heights
}

func (in *inheritance) wantPast(v *Node, want []string) {
	in.T.Helper()
	for i, got := range in.past(v, format.Height(len(want))) {
		if got != want[i] {
			in.T.Fatalf("of height %d, %s says\n%s\nand the former release said\n%s", i+1, v.Name, got, want[i])
		}
	}
	c := in.Connect(v)
	for _, e := range in.Entries {
		if fate, err := c.Lookup(Patient(in.T), e.ID, client.ReadOptions{MinHeight: e.Height}); err != nil || fate.Receipt == nil || !bytes.Equal(fate.Receipt.Append(nil), e.Append(nil)) {
			in.T.Fatalf("%s had a receipt at height %d, and %s says %+v, %v", e.ID, e.Height, v.Name, fate, err)
		}
	}
}

// haltWithBacklog stops the former release at a halt height, at which a call to kv is ordered and has not run.
func (in *inheritance) haltWithBacklog() (waiting *format.Tx, halt uint64) {
	running := in.Nodes[:5]
	StopCleanly(in.validators[0]) // The chain now needs all the others.
	for _, v := range in.validators[1:] {
		Check(in.T, syscall.Kill(AwaitPID(in.T, v.Home.ApplicationPIDFile("kv")), syscall.SIGSTOP))
	}
	must.Get(in.Client.Sync(Patient(in.T)))
	waiting = must.Get(in.Client.Sign(SignedBy(Alice, format.Leg{App: "kv", Call: []byte("count=2")})))
	must.Get(Ask(in.validators[1].Raw.Submit, &apiv1.SubmitRequest{Transaction: waiting.Bytes}))
	Await(in.T, "the call to be ordered", func() bool {
		fate, err := in.Client.Lookup(Patient(in.T), waiting.ID, client.ReadOptions{})
		return err == nil && fate.State == client.Pending
	})
	Signal(syscall.SIGSTOP, in.validators[1]) // so that the halt height cannot pass
	halt = in.validators[2].Status().GetHeight() + 8
	for _, v := range in.validators[1:] {
		v.KillKV(v.Home.ApplicationPIDFile("kv"))
	}
	Kill(in.validators[1])
	StopCleanly(running[2:]...)

	for _, v := range running {
		editConfig(v, `\nhalt_height = 0`, fmt.Sprint("\nhalt_height = ", halt))
		editConfig(v, `\['[^']*', 'abci'`, "['false', 'abci'")
		Start(v)
		v.Process.Doomed.Store(true)
	}
	for _, v := range running {
		Await(in.T, v.Name+" to reach the halt height", func() bool {
			select {
			case <-v.Process.Done:
				return true
			default:
				return v.Status().GetHeight() == halt
			}
		})
	}
	StopCleanly(running...)
	return waiting, halt
}

// vote has three operators pass a motion with the command.
func (in *inheritance) vote(number, motion string) {
	for _, v := range in.validators[:3] {
		Run(in.T, "amend", "--force", "--home", string(in.home), "--key", v.Home.OperatorKeyFile(), "--motion", number, motion)
	}
}

func TestANetworkOfTheFormerReleaseAdoptsACharterAndLosesNothing(t *testing.T) {
	in := inherit(t)
	running, home := in.Nodes[:5], "--home="+string(in.home)
	Start(running...)
	AwaitReady(running...)
	stop := in.KeepPaying()
	ApplyKV(in.Network, "count=1")
	in.AwaitMore(100)
	stop()
	before := in.past(in.archive, in.Client.Height())

	t.Log("the upgrade, under load")
	waiting, halt := in.haltWithBacklog()
	for _, v := range in.Nodes {
		v.Program = ""
		editConfig(v, `\nhalt_height = \d+`, "\nhalt_height = 0")
		editConfig(v, `\['[^']*', 'abci'`, "['"+Megablock()+"', 'abci'")
	}
	wiped := in.validators[3]
	editConfig(wiped, `\z`, "[applications.exchange]\ncommand = ['"+in.former+"', 'app', 'exchange']\n")
	Start(running...)
	AwaitReady(running...)
	stop = in.KeepPaying()
	if c := in.AwaitCharter(HasEveryOperator); c.Council != (format.Address{}) || c.Applications[1].Rules != 0 {
		t.Errorf("the charter is %+v", c)
	}
	late, err := in.Connect(in.archive).SubmitSigned(Patient(t), waiting)
	Check(t, err)
	if late.Ordered > format.Height(halt) || late.Height <= format.Height(halt) {
		t.Errorf("the call to kv did not wait across height %d: %+v", halt, late.Receipt)
	}
	WantKVCount(in.Network, "2", late.Height, running...)

	t.Log("the council and the rows")
	in.vote("1", "grant @payer 2 100 16, application exchange rules 1")
	Run(t, "account", "open", home, "--from", "payer", "@bob")
	Run(t, "account", "give", home, "--from", "payer", "@bob", "30")
	WantText(t, in.runFormer("block", fmt.Sprint(in.Client.Charters()[0].Start-genesis.FirstNotice)), "applied")
	newest := in.AwaitCharter(func(c *genesis.Charter) bool { return c.Applications[1].Rules == 1 })
	in.AwaitMore(12)
	stop()
	Await(t, "the one exchange that lacks the new rules to be away", func() bool { return strings.Contains(wiped.Logs(), "the charter asks for rules 1") })

	t.Log("the former release as a client, and as a node")
	WantText(t, in.runFormer("tx", "--from", "payer", "ledger withdraw USD 5000, exchange swap 0 USD all 1, ledger deposit @bob EUR all"), "applied", "signed by")
	WantText(t, in.runFormer("query", "ledger", "account", "@bob"), "signed by")
	StopCleanly(wiped)
	editConfig(wiped, `\[applications.exchange\]\n.*`, "")
	output, _ := exec.CommandContext(Patient(t), in.former, "start", "--home", string(wiped.Home)).CombinedOutput()
	WantText(t, string(output), "belongs to genesis format-2")

	t.Log("the archive has all that it had, and so has a new one that replays everything")
	Start(in.newcomer)
	in.CheckNewest(in.archive, in.newcomer)
	in.wantPast(in.archive, before)
	in.wantPast(in.newcomer, before)
	in.wantAffairs(in.newcomer, newest)

	t.Log("a wiped validator and a new follower come by snapshots, once the heights of the links are pruned")
	StopCleanly(in.Nodes[:6]...)
	Check(t, os.RemoveAll(wiped.DataDir()))
	for _, v := range in.validators {
		v.Configure(func(c *config.Config) {
			c.History.Retention = config.Retention{Age: time.Second}
			c.Mesh.Followers = c.Mesh.Followers[2:] // They would keep what the archives lack.
		})
	}
	Start(in.validators[:3]...)
	for _, v := range in.validators[:3] {
		v.WithoutFollowers(func() { // The new follower has yet to say that it is no archive.
			Await(t, v.Name+" to prune", func() bool { return v.Status().GetOldestHeight() > uint64(newest.Start) })
		})
	}
	Start(wiped, in.follower)
	AwaitReady(wiped, in.follower)
	for _, v := range []*Node{wiped, in.follower} {
		WantText(t, v.Logs(), "restored the node's state")
		in.wantAffairs(v, newest)
		in.CheckNewest(v)
	}
}

func (in *inheritance) wantAffairs(v *Node, newest *genesis.Charter) {
	if terms, err := in.Connect(v).Terms(Patient(in.T), client.ReadOptions{}); err != nil || !reflect.DeepEqual(terms.InForce, newest) {
		in.T.Errorf("%s proves the terms %+v, %v", v.Name, terms, err)
	}
	if got := RunJSON[struct{ Row format.Row }](in.T, "account", "@bob", "--home", string(in.home), "--node", v.API); got.Row.Credit != 30 {
		in.T.Errorf("%s has the row %+v", v.Name, got.Row)
	}
}
