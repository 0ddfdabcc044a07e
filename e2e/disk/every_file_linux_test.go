package disk

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/disktest"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

var (
	mishapSeed  = flag.Uint64("mishap-seed", 1, "the seed of TestNoFileOfAHomeCostsAKeyOrAReceipt")
	mishapCount = flag.Int("mishaps", 4, "how many mishaps each part of that test has at most; 1000 covers all")
	mishapsLike = flag.String("mishaps-like", "", "a regular expression that they must match")
)

const rolledBack, emptied disktest.Kind = "is rolled back", "is emptied"

// One file of a stopped node's home has a mishap. The node then serves all that it did, or says that it cannot, and
// does once that one file is back. At no time does it deny a receipt, serve a stranger or touch a key.
func TestNoFileOfAHomeCostsAKeyOrAReceipt(t *testing.T) {
	t.Parallel()
	for role, power := range map[string]int64{"validator": 1, "archive": 0} {
		for _, part := range []string{"home", "node", "applications"} {
			t.Run(role+"/"+part, func(t *testing.T) {
				v, dice := startVictim(t, power), rand.New(rand.NewPCG(*mishapSeed, uint64(power)))
				older, tried := v.stop(false), map[string]bool{}
				for range *mishapCount {
					v.resume()
					v.pay()
					sound := v.stop(dice.IntN(2) == 0)
					d, found := drawMishap(dice, part, older, sound, tried)
					if !found {
						break
					}
					t.Log(d)
					if v.suffer(d, older, sound); t.Failed() {
						return
					}
					older = sound
				}
			})
		}
	}
}

// files has the content of a home, by paths within it.
type files map[string][]byte

func partOf(path string) string {
	switch {
	case strings.HasPrefix(path, "data/applications/"):
		return "applications"
	case strings.HasPrefix(path, "data/"):
		return "node"
	}
	return "home"
}

// variable matches what differs between the names of files of one sort.
var variable = regexp.MustCompile(`[0-9a-f]{8,}|\d+|ledger|exchange`)

// drawMishap returns one that no file of its sort has had yet.
func drawMishap(dice *rand.Rand, part string, older, sound files, tried map[string]bool) (disktest.Damage, bool) {
	open, like := map[string][]disktest.Damage{}, regexp.MustCompile(*mishapsLike)
	for _, path := range slices.Sorted(maps.Keys(sound)) {
		kinds := []disktest.Kind{disktest.Missing}
		if len(sound[path]) > 0 {
			kinds = append(kinds, emptied, disktest.Flip, disktest.Cut)
		}
		if old, existed := older[path]; existed && !bytes.Equal(old, sound[path]) {
			kinds = append(kinds, rolledBack)
		}
		for _, kind := range kinds {
			if sort := fmt.Sprint(variable.ReplaceAllString(path, "*"), " ", kind); partOf(path) == part && !tried[sort] && like.MatchString(sort) {
				open[sort] = append(open[sort], disktest.Damage{Path: path, Kind: kind})
			}
		}
	}
	if len(open) == 0 {
		return disktest.Damage{}, false
	}
	sort := slices.Sorted(maps.Keys(open))[dice.IntN(len(open))]
	d := open[sort][dice.IntN(len(open[sort]))]
	tried[sort], d.At = true, dice.IntN(max(len(bytes.TrimRight(sound[d.Path], "\x00")), 1))
	return d, true
}

// A victim serves only members, beside a validator that needs no other. If it is an archive, that prunes at once.
type victim struct {
	*Node
	peer  *Node
	books *Books
}

func startVictim(t *testing.T, power int64) *victim {
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 3, power)
	n.Token = "a member's token"
	if n.SetPace(40); power == 0 {
		OutliveRetention(n)
	}
	asMember := connect.WithInterceptors(connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			request.Header().Set("Authorization", "Bearer "+n.Token)
			return next(ctx, request)
		}
	}))
	for _, v := range n.Nodes {
		v.Raw = apiv1connect.NewNodeServiceClient(&http.Client{Timeout: Patience}, "http://"+v.API, asMember)
		v.Configure(func(c *config.Config) {
			c.History.Archive = v.Power == 0
			c.API.Members = map[string]config.Member{"bank": {Auditor: true, Tokens: []format.Hash{format.Sum([]byte(n.Token))}}}
		})
	}
	v := &victim{n.Nodes[1], n.Nodes[0], &Books{Network: n}}
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	n.Client = n.Connect(v.peer)
	n.AwaitCharter(HasEveryOperator)
	v.pay()
	return v
}

// pay returns once the victim has two more receipts, and an archive the only copy.
func (v *victim) pay() {
	paid := v.books.Pay(v.Client)
	v.books.CheckReceipts(v.Node)
	Await(v.T, "pruning", func() bool { return v.Power > 0 || v.peer.Status().GetOldestHeight() > uint64(paid) })
}

func (v *victim) stop(kill bool) files {
	if !kill {
		v.Process.Stop()
		return v.read()
	}
	applications := []int{AwaitPID(v.T, v.Home.ApplicationPIDFile("ledger")), AwaitPID(v.T, v.Home.ApplicationPIDFile("exchange"))}
	Kill(v.Node)
	Await(v.T, "the applications to end", func() bool { return !slices.ContainsFunc(applications, Alive) })
	return v.read()
}

// read leaves out the node's log, which is the harness's.
func (v *victim) read() files {
	all, home := files{}, os.DirFS(string(v.Home))
	Check(v.T, fs.WalkDir(home, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && path != "node.log" {
			all[path], err = fs.ReadFile(home, path)
		}
		return err
	}))
	return all
}

func (v *victim) suffer(d disktest.Damage, older, sound files) {
	name := d.Path
	switch d.Path = v.Home.Path(name); d.Kind {
	case rolledBack:
		Check(v.T, os.WriteFile(d.Path, older[name], 0o600))
	case emptied:
		Check(v.T, os.Truncate(d.Path, 0))
	default:
		d.Apply(vfs.Default)
		_ = os.Chmod(d.Path, 0o600) // unless it is missing
	}
	damaged := v.read()
	complaint := v.start(false)
	for path := range sound {
		if now, _ := os.ReadFile(v.Home.Path(path)); filepath.Ext(path) == ".key" && !bytes.Equal(now, damaged[path]) {
			v.T.Fatalf("the start has changed %s", path)
		}
	}
	if now, _ := os.ReadFile(d.Path); complaint != "" {
		v.T.Logf("  it says: %.300s", strings.ReplaceAll(complaint, string(v.Home), ""))
	} else if filepath.Ext(name) != ".sst" || !bytes.Equal(now, damaged[name]) { // A table's damage may show only at some later read.
		return
	}
	v.Process.Stop()
	if strings.HasPrefix(name, "signer/") { // That is never restored.
		Check(v.T, os.RemoveAll(v.SignerDir()))
	} else {
		Check(v.T, os.WriteFile(d.Path, sound[name], 0o600))
	}
	v.resume()
}

func (v *victim) resume() {
	if v.Process.Ended() {
		v.start(true)
	}
}

var lastWords = regexp.MustCompile(`(?m)^megablock: .*`)

// failures returns the errors with which the node and its applications have ended so far.
func (v *victim) failures() (all [3][][]byte) {
	for i, path := range []string{v.Home.Path("node.log"), v.Home.LogFile("ledger"), v.Home.LogFile("exchange")} {
		log, _ := os.ReadFile(path)
		all[i] = lastWords.FindAll(log, -1)
	}
	return all
}

// start returns nothing once it is whole and serves all, or else what the node says is wrong.
func (v *victim) start(sound bool) (complaint string) {
	before, stranger := v.failures(), RawClient(v.API)
	Start(v.Node)
	v.Process.Doomed.Store(true)
	Await(v.T, "it to be whole, or to say why not", func() bool {
		if _, err := Ask(stranger.GetReceipts, &apiv1.GetReceiptsRequest{}); err == nil {
			v.T.Fatal("it serves a stranger")
		}
		for _, e := range []Entry{v.books.Entries[0], v.books.Entries[len(v.books.Entries)-1]} {
			if state := v.StateOf(e.ID); state == apiv1.Fate_STATE_UNKNOWN {
				v.T.Fatalf("a receipt of height %d is %v", e.Height, state)
			}
		}
		ended, status := v.Process.Ended(), v.Status()
		for i, failures := range v.failures() {
			if len(failures) > len(before[i]) {
				complaint = string(failures[len(failures)-1])
			}
		}
		if ended && (sound || complaint == "") {
			v.T.Fatalf("it has ended, and says %q; its files are sound: %t", complaint, sound)
		}
		if v.Power == 0 && strings.Contains(status.GetDetail(), "from a backup") {
			complaint = status.GetDetail()
		}
		return complaint != "" && !sound || status.GetReady() && status.GetVoting() == (v.Power > 0) && status.GetBackfillHeights() == 0 && v.servesAll()
	})
	return complaint
}

// servesAll asks for every receipt, its megablock, the payee's history and, of an archive, every past balance. What it gets must be right.
func (v *victim) servesAll() bool {
	for _, e := range v.books.Entries {
		reply, err := v.FateOf(e.ID)
		if err != nil {
			return false
		}
		if fate := reply.GetFates()[0]; fate.GetReceipt().GetHeight() != uint64(e.Height) {
			v.T.Fatalf("it calls itself whole, and of a receipt of height %d it says: %v", e.Height, fate)
		}
		if _, err := Ask(v.Raw.GetMegablock, &apiv1.GetMegablockRequest{Height: uint64(e.Height), WithTransactions: true}); err != nil {
			return false
		}
		answer, err := Ask(v.Raw.Query, &apiv1.QueryRequest{Application: "ledger", Question: &apiv1.QueryRequest_Key{Key: AccountKey(Payee)}, Height: uint64(e.Height)})
		if err != nil && v.Power == 0 {
			return false
		}
		want := v.books.TallyAt(e.Height)
		if usd, eur := v.Balances(answer.GetValue()); err == nil && (usd != want.LedgerUSD || eur != want.LedgerEUR) {
			v.T.Fatalf("at height %d the payee has %d and %d, but the receipts say %+v", e.Height, usd, eur, want)
		}
	}
	listed := 0
	for page := new(apiv1.GetHistoryResponse); !page.GetDone(); listed += len(page.GetEntries()) {
		if page, _ = Ask(v.Raw.GetHistory, &apiv1.GetHistoryRequest{Account: Payee.String(), Cursor: page.GetNext()}); page == nil {
			return false
		}
	}
	if listed != v.books.Count() {
		v.T.Fatalf("the payee's history has %d of %d payments", listed, v.books.Count())
	}
	return true
}
