package main

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

func TestSignOnlyUsesTheKeysThatAnAccountHasNow(t *testing.T) {
	d := newDesk(t)
	d.want(0, "", "keys new next")
	d.want(0, "applied", "account lock --timeout 10m --from alice @next")
	var signed signedView
	succeed(t, json.Unmarshal([]byte(d.want(0, "", pay+"--sign-only notes write a b")), &signed))
	tx := must.Get(format.ParseTx(signed.Transaction))
	d.chain.Offer(tx)
	d.chain.Commit(apitest.Plan{})
	d.want(0, "applied", "receipt --timeout 10m "+tx.ID.String())
}

// front returns the URL of a proxy to a node, which fails the calls that it is told to.
func front(t *testing.T, node *apitest.Node, fails func(procedure string) bool) string {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if fails(r.URL.Path) {
			panic(http.ErrAbortHandler)
		}
		httputil.NewSingleHostReverseProxy(must.Get(url.Parse(node.URL))).ServeHTTP(w, r)
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	return server.URL
}

func TestTheBytesForAnInstalledApplicationAreNotReadAsACall(t *testing.T) {
	d := newDeskOf(t, 1)
	d.installKV()
	for _, leg := range []string{"kv name", "as @alice kv name"} {
		var asked atomic.Int64
		node := front(t, d.nodes[0], func(procedure string) bool {
			return procedure == apiv1connect.NodeServiceGetLinksProcedure && asked.Add(1) == 1
		})
		d.want(0, `kv "name"`, pay+"--node "+node+" --reference 1 --prepare "+t.TempDir()+"/file "+leg)
	}
}

func TestAValidatorThatDoesNotVoteIsNotReadyForAChange(t *testing.T) {
	var (
		old genesis.Charter
		all networkStatus
	)
	for i, name := range []string{"a", "b", "c", "d"} {
		old.Roster = append(old.Roster, genesis.Validator{Name: name, Power: 1, ConsensusKey: format.Address{1, byte(i)}, NodeKey: format.Address{2, byte(i)}, API: "http://" + name})
		all = append(all, nodeStatus{url: "http://" + name, GetStatusResponse: &apiv1.GetStatusResponse{Validator: name, Ready: true, Voting: name != "b"}})
	}
	next := genesis.Charter{Roster: slices.Clone(old.Roster)}
	next.Roster[3] = genesis.Validator{Name: "d"}
	if got := strings.Join(risks(&old, &next, old.Roster, all), "; "); !strings.HasSuffix(got, "and not b") {
		t.Errorf("the risks are %q", got)
	}
}

func TestANewValidatorWithoutItsSignerIsNotReadyForPower(t *testing.T) {
	for _, absent := range []bool{false, true} {
		var (
			old genesis.Charter
			all networkStatus
		)
		for i, name := range []string{"a", "b", "new"} {
			old.Roster = append(old.Roster, genesis.Validator{Name: name, Power: int64(1 - i/2), ConsensusKey: format.Address{1, byte(i)}, NodeKey: format.Address{2, byte(i)}, API: "http://" + name})
			status := &apiv1.GetStatusResponse{Validator: name, Ready: true, Voting: i < 2, Powerless: i == 2, SignerAbsent: absent && i == 2}
			all = append(all, nodeStatus{url: "http://" + name, GetStatusResponse: status})
		}
		next := genesis.Charter{Roster: slices.Clone(old.Roster)}
		next.Roster[2].Power = 1
		if got := risks(&old, &next, old.Roster, all); (got != nil) != absent || all[2].serving() == absent {
			t.Errorf("with its signer absent (%t) the risks are %q, and it serves: %t", absent, got, all[2].serving())
		}
	}
}

func TestAChargeIncludesTheRowsThatWereBought(t *testing.T) {
	const rowPrice = 1_000_000
	d := newDeskOf(t, 1)
	d.want(0, "", "keys new zoe")
	d.amend(client.NodeLeg("set", format.Text("row_price"), format.Uint(rowPrice)), grantToAlice)
	charge := func(line string) (v chargeView) {
		var out strings.Builder
		if status, all := d.run(&out, line+" --json --timeout 10m"); status != 0 {
			t.Fatal(all)
		}
		succeed(t, json.Unmarshal([]byte(out.String()), &v))
		return v
	}
	const sponsored = "tx --from zoe --sponsor alice notes write a b --reference "
	for _, line := range []string{sponsored + "1 --dry-run", sponsored + "1", "account open --from alice --dry-run " + bank.Checksummed(), "account open --from alice " + bank.Checksummed()} {
		// A starved machine may show less, and never something false.
		if v := charge(line); v.Charge != nil && *v.Charge+v.ForRows != rowPrice {
			t.Errorf("%s: the charge is %d, and perhaps %d more", line, *v.Charge, v.ForRows)
		}
	}
	if v := charge(sponsored + "2"); v.Charge != nil && *v.Charge != 0 {
		t.Errorf("the second reference costs %d", *v.Charge)
	}
}

var grantToAlice = client.NodeLeg("grant", format.AddressOf(apitest.Key).Value(), format.Uint(0), format.Uint(10_000_000), format.Uint(format.DefaultRanges))

// amend passes a first motion on a chain of one validator, and waits until that holds.
func (d desk) amend(motion ...format.Leg) {
	d.chain.Offer(d.chain.Sign(0, d.chain.Height()+1, client.Vote(1, motion...)...))
	for range genesis.Notice + 1 {
		d.chain.Commit(apitest.Plan{})
	}
}

// Ordering has that code too, for a transaction that has not used its reference.
func TestAReferenceThatANodeLegsRejectionUsedIsFound(t *testing.T) {
	d := newDeskOf(t, 1)
	d.amend(grantToAlice)
	const give = "account give --timeout 10m --from alice --reference 1 @alice 99999999"
	first := idSent(d.want(1, "no_credit", give))
	d.want(1, first, give)
	d.want(1, first, "reference --timeout 10m @alice 1")
}

func TestTheIndexAndTheGatewaySaveWhatTheyShow(t *testing.T) {
	d := newDeskOf(t, 1)
	floor := func() format.Height {
		return must.Get(seenDir(d.home.SeenDir(d.chain.Genesis.Hash().String())).height(vfs.Default))
	}
	if d.want(0, "", "index --once --timeout 10m"); floor() != d.chain.Height() {
		t.Errorf("the index has height %d, and the next command may read at %d", d.chain.Height(), floor())
	}
	d.installKV()
	ctx, stop := context.WithCancel(t.Context())
	shown, ended := make(chan string, 1), make(chan error, 1)
	stdout := writerFunc(func(b []byte) { shown <- regexp.MustCompile(`http://\S+\d`).FindString(string(b)) })
	go func() {
		ended <- (&cli{stdout: stdout, stderr: io.Discard}).run(ctx, strings.Fields("comet-rpc kv --from alice --listen 127.0.0.1:0 --timeout 10m --home "+string(d.home)))
		close(shown)
	}()
	response := must.Get(http.Post(<-shown, "application/json", strings.NewReader(`{"jsonrpc": "2.0", "id": 1, "method": "status"}`)))
	defer response.Body.Close()
	if body := must.Get(io.ReadAll(response.Body)); floor() != d.chain.Height() {
		t.Errorf("the next command may read at %d, after %s", floor(), body)
	}
	stop()
	succeed(t, <-ended)
}

// installKV announces an ABCI application.
func (d desk) installKV() {
	install := client.NodeLeg("install", format.Text("kv"), format.Uint(0), format.Text("singles_only"), format.Text(""))
	d.chain.Offer(d.chain.Sign(0, d.chain.Height()+1, client.Vote(1, install)...))
	d.chain.Commit(apitest.Plan{})
}

// That node could show a new home any past height.
func TestAReadOfTheNewestStateDoesNotRestOnOneValidator(t *testing.T) {
	d := newDesk(t)
	for _, node := range d.nodes[1:] {
		node.Stop()
	}
	for _, line := range []string{"query notes note a", "history @alice"} {
		d.want(1, "", line+" --timeout 500ms")
		d.want(0, "", line+" --timeout 10m --node "+d.nodes[0].URL)
	}
	d.want(0, "", "query --timeout 10m --height 2 notes note a")
}
