package api

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	ics23 "github.com/cosmos/ics23/go"
	"google.golang.org/protobuf/proto"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/api/apicodec"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/typescripttest"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/testnet"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// The bank is Alice's. Its rival knows Alice's address and the IDs of her transactions, and must learn none of these.
var (
	customer = format.AddressOf(testnet.Key("e2e", "customer"))
	rival    = testnet.Key("e2e", "rival")
	alice    = format.AddressOf(Alice)
	usd      = format.Text("USD")
)

const (
	secretAmount = 7_654_321_987
	secretMemo   = "the bank's own business"
	rivalsFunds  = 1000
)

// A consortium is a network with three members, each of whose token is its name.
type consortium struct {
	*Network
	node      *Node
	bank      *client.Client
	trades    []*client.Receipt // of the bank with its customer
	bankFunds uint64
}

func tokenOf(name string) []format.Hash { return []format.Hash{format.Sum([]byte(name))} }

func startConsortium(t *testing.T) *consortium {
	n := NewNetwork(t, 1)
	n.EditGenesis(func(g *genesis.Genesis) { g.Prices = &genesis.Prices{Byte: 1, Growth: 1, PublicRate: 1 << 30} })
	c := &consortium{Network: n, node: n.Nodes[0]}
	c.node.Configure(func(c *config.Config) {
		c.API.Members = map[string]config.Member{
			"bank":     {Tokens: tokenOf("bank"), Accounts: []format.Address{alice}},
			"rival":    {Tokens: tokenOf("rival"), Accounts: []format.Address{format.AddressOf(rival)}, Applications: []string{"notary"}},
			"auditor":  {Tokens: tokenOf("auditor"), Auditor: true},
			"newcomer": {Tokens: tokenOf("newcomer")},
		}
	})
	Start(c.node)
	Await(t, "the node to be ready", func() bool { status, _ := c.get("auditor", "/readyz"); return status == http.StatusOK })
	c.bank = c.as("bank")
	amount := format.Uint(secretAmount)
	c.apply(c.bank, SignedBy(Alice, client.Leg("ledger", "transfer", format.AddressOf(rival).Value(), usd, format.Uint(rivalsFunds))))
	for i, legs := range [][]format.Leg{
		{client.Leg("ledger", "transfer", customer.Value(), usd, amount)},
		{
			client.Leg("escrow", "open", format.Uint(5000), customer.Value(), customer.Value(), format.Uint(3600), format.Uint(0)),
			client.Leg("ledger", "withdraw", usd, amount), client.Leg("exchange", "deposit", customer.Value(), usd, format.Text("all")),
		},
	} {
		tx := SignedBy(Alice, legs...)
		tx.Memo, tx.Reference = []byte(secretMemo), uint64(i+1)
		c.trades = append(c.trades, c.apply(c.bank, tx))
	}
	answer, err := c.bank.Query(Patient(t), client.Query{Application: "ledger", Key: AccountKey(alice)}, client.ReadOptions{})
	Check(t, err)
	c.bankFunds, _ = n.Balances(answer.Value)
	return c
}

func (c *consortium) as(member string) *client.Client {
	c.Token = member
	return c.Connect(c.node)
}

func (c *consortium) apply(by *client.Client, tx client.Transaction) *client.Receipt {
	c.T.Helper()
	receipt, err := by.Submit(Patient(c.T), tx)
	if Check(c.T, err); receipt.Outcome.Status != format.Applied {
		c.T.Fatal(receipt.Outcome)
	}
	return receipt
}

func (c *consortium) get(member, path string) (status int, body []byte) {
	request := must.Get(http.NewRequestWithContext(Patient(c.T), http.MethodGet, "http://"+c.node.API+path, nil))
	request.Header.Set("Authorization", "Bearer "+member)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	return response.StatusCode, must.Get(io.ReadAll(response.Body))
}

func (c *consortium) service(member string) apiv1connect.NodeServiceClient {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	transport, url := &http.Transport{Protocols: &protocols}, "http://"+c.node.API
	c.T.Cleanup(transport.CloseIdleConnections)
	return apiv1connect.NewNodeServiceClient(must.Get(apicodec.WithToken(&http.Client{Transport: transport}, url, member)), url)
}

// reveals reports whether what a member has heard has any of the bank's secrets, as bytes or as text.
func (c *consortium) reveals(heard []byte) bool {
	secrets := [][]byte{customer[:], []byte(customer.String()), []byte(customer.Checksummed()), []byte(secretMemo)}
	for _, n := range []uint64{secretAmount, c.bankFunds, c.bankFunds + 1} {
		secrets = append(secrets, binary.AppendUvarint(nil, n), strconv.AppendUint(nil, n, 10))
	}
	return slices.ContainsFunc(secrets, func(secret []byte) bool { return bytes.Contains(heard, secret) })
}

func (c *consortium) sign(key ed25519.PrivateKey, sections format.Sections, legs ...format.Leg) []byte {
	draft := format.Draft{Genesis: c.Genesis.Hash(), Salt: Dice.Uint64(), Expiry: c.bank.Height() + c.Genesis.Window/2, Legs: legs, Sections: sections}
	return must.Get(draft.Sign(key)).Bytes
}

// A probe is a request for the bank's business. It returns all that came back.
type probe func(context.Context, apiv1connect.NodeServiceClient) []byte

func unary[Q, R any](method func(apiv1connect.NodeServiceClient, context.Context, *connect.Request[Q]) (*connect.Response[R], error), request *Q) probe {
	return func(ctx context.Context, s apiv1connect.NodeServiceClient) []byte {
		response, err := method(s, ctx, connect.NewRequest(request))
		if err != nil {
			return []byte(err.Error())
		}
		return must.Get(proto.Marshal(response.Any().(proto.Message)))
	}
}

func streamed[Q, R any](method func(apiv1connect.NodeServiceClient, context.Context, *connect.Request[Q]) (*connect.ServerStreamForClient[R], error), request *Q) probe {
	return func(ctx context.Context, s apiv1connect.NodeServiceClient) []byte {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := method(s, ctx, connect.NewRequest(request))
		if err == nil && stream.Receive() {
			return must.Get(proto.Marshal(any(stream.Msg()).(proto.Message)))
		} else if err == nil {
			err = stream.Err()
		}
		return fmt.Append(nil, err)
	}
}

// probes returns, by method, the requests that show an auditor some of the bank's secrets, and those that show them to nobody.
func (c *consortium) probes() (telling, harmless map[string][]probe) {
	type service = apiv1connect.NodeServiceClient
	proof, height := new(apiv1.Proof), uint64(c.trades[0].Height)
	query := func(application string, r *apiv1.QueryRequest) probe {
		r.Application, r.Proof = application, proof
		return unary(service.Query, r)
	}
	key := func(application, text string) probe {
		return query(application, &apiv1.QueryRequest{Question: &apiv1.QueryRequest_KeyText{KeyText: text}})
	}
	own := format.AddressOf(rival)
	var absent [][]byte // Some of these lie beside the bank's records.
	for i := range 64 {
		absent = append(absent, format.EncodeCall("holding", own.Value(), format.Text(fmt.Sprint("X", i))))
	}
	dryRun := func(by ed25519.PrivateKey, legs ...format.Leg) probe {
		return unary(service.DryRun, &apiv1.DryRunRequest{Transaction: c.sign(by, format.Sections{}, legs...)})
	}
	telling = map[string][]probe{
		"Query": {
			key("ledger", "account @"+alice.String()), key("exchange", "account @"+customer.String()), key("escrow", "deal @"+alice.String()+" 5000"),
			query("ledger", &apiv1.QueryRequest{Question: &apiv1.QueryRequest_CallText{CallText: "balance @" + alice.String() + " USD"}}),
			query("ledger", &apiv1.QueryRequest{Keys: [][]byte{AccountKey(own), AccountKey(alice)}}),
			query("ledger", &apiv1.QueryRequest{Keys: absent}),
		},
		"DryRun": {
			dryRun(rival, client.Leg("ledger", "transfer", alice.Value(), usd, format.Uint(1))),
			dryRun(Alice, client.Leg("ledger", "burn", format.Text("EUR"), format.Uint(1))),
		},
		"GetReceipts": {
			unary(service.GetReceipts, &apiv1.GetReceiptsRequest{Ids: []string{c.trades[0].ID.String()}, WithTransactions: true}),
			unary(service.GetReceipts, &apiv1.GetReceiptsRequest{Ids: []string{c.trades[1].ID.String()}, Proof: proof}),
		},
		"GetHistory": {
			unary(service.GetHistory, &apiv1.GetHistoryRequest{Account: alice.String()}),
			unary(service.GetHistory, &apiv1.GetHistoryRequest{Account: alice.Checksummed(), Reference: 1}),
			unary(service.GetHistory, &apiv1.GetHistoryRequest{Application: "ledger"}),
		},
		"Watch":            {streamed(service.Watch, &apiv1.WatchRequest{Accounts: slices.Concat(own[:], alice[:]), FromHeight: height})},
		"GetMegablock":     {unary(service.GetMegablock, &apiv1.GetMegablockRequest{Height: uint64(c.trades[1].Height)})},
		"StreamMegablocks": {streamed(service.StreamMegablocks, &apiv1.StreamMegablocksRequest{FromHeight: height, WithCut: true})},
	}
	// These have no secret to show. TestMembersAreRefusedWhatIsOthers checks what else they could give away.
	forged := c.sign(Alice, format.Sections{}, client.Leg("ledger", "burn", usd, format.Uint(1)))
	forged[len(forged)-40] ^= 1
	return telling, map[string][]probe{
		"Submit": {unary(service.Submit, &apiv1.SubmitRequest{Transaction: forged, Wait: true})},
		"SubmitStream": {func(ctx context.Context, s service) []byte {
			stream := s.SubmitStream(ctx)
			defer stream.CloseRequest()
			_ = stream.Send(&apiv1.SubmitStreamRequest{Transactions: [][]byte{forged}})
			return fmt.Append(nil, must.Get(stream.Receive()))
		}},
		"GetTimeline":    {unary(service.GetTimeline, &apiv1.GetTimelineRequest{Id: c.trades[0].ID.String()})},
		"GetAccount":     {unary(service.GetAccount, &apiv1.GetAccountRequest{Account: alice.String()})},
		"GetPass":        {unary(service.GetPass, &apiv1.GetPassRequest{NodeKey: own.String()})},
		"GetSchema":      {unary(service.GetSchema, &apiv1.GetSchemaRequest{Application: "ledger"})},
		"GetRoots":       {unary(service.GetRoots, &apiv1.GetRootsRequest{Height: height, Proof: proof})},
		"GetLinks":       {unary(service.GetLinks, &apiv1.GetLinksRequest{})},
		"GetHeightProof": {unary(service.GetHeightProof, &apiv1.GetHeightProofRequest{Height: height})},
		"GetVotes":       {unary(service.GetVotes, &apiv1.GetVotesRequest{})},
		"GetStatus":      {unary(service.GetStatus, &apiv1.GetStatusRequest{})},
	}
}

func TestARivalLearnsNothingFromAnyMethod(t *testing.T) {
	c := startConsortium(t)
	telling, harmless := c.probes()
	auditor, others := c.service("auditor"), []apiv1connect.NodeServiceClient{c.service("rival"), c.service("newcomer")}
	methods := apiv1.File_megablock_api_v1_api_proto.Services().Get(0).Methods()
	for i := range methods.Len() {
		name := string(methods.Get(i).Name())
		if len(telling[name])+len(harmless[name]) == 0 {
			t.Errorf("%s has no probe: try it with a rival's credential here", name)
		}
		for n, probe := range slices.Concat(telling[name], harmless[name]) {
			if heard := probe(Patient(t), auditor); c.reveals(heard) != (n < len(telling[name])) {
				t.Errorf("%s, probe %d, does not test what it should: the auditor hears %.200q", name, n, heard)
			}
			for _, other := range others {
				if heard := probe(Patient(t), other); c.reveals(heard) {
					t.Errorf("%s, probe %d: a rival hears %.200q", name, n, heard)
				}
			}
		}
	}

	height := c.trades[0].Height
	for path, tells := range map[string]bool{
		fmt.Sprintf("/page/heights/%d/results?application=ledger", height): true, "/page/transactions/" + c.trades[1].ID.String(): true,
		fmt.Sprintf("/page/static/../heights/%d/results?application=ledger", height): true,
		fmt.Sprintf("/page/heights/%d", height):                                      false, "/page/recent/0": false, "/page/network": false, "/": false, "/genesis.json": false,
	} {
		_, audited := c.get("auditor", path)
		if status, heard := c.get("rival", path); c.reveals(heard) || c.reveals(audited) != tells || (status == http.StatusForbidden) != tells {
			t.Errorf("%s: the rival hears %d %.200q, and the auditor %.200q", path, status, heard, audited)
		}
	}
	if status, heard := c.get("bank", "/page/transactions/"+c.trades[1].ID.String()); !c.reveals(heard) {
		t.Errorf("the page does not show the bank its own trade: %d %s", status, heard)
	}
}

// The hashes of a proof are of others' records, and would confirm a guess at one.
func TestARivalGetsNoHashOfAnothersRecord(t *testing.T) {
	type service = apiv1connect.NodeServiceClient
	c, own := startConsortium(t), format.AddressOf(rival)
	query := func(application string, r *apiv1.QueryRequest) probe {
		r.Application, r.Proof, r.Height = application, new(apiv1.Proof), uint64(c.trades[1].Height)
		return unary(service.Query, r)
	}
	hashesIn := func(heard []byte) (hashes [][]byte) {
		var reply apiv1.QueryResponse
		_ = proto.Unmarshal(heard, &reply) // A row's is none.
		for _, read := range reply.GetReads() {
			var p ics23.CommitmentProof
			Check(t, p.Unmarshal(read.GetProof()))
			for _, leaf := range []*ics23.ExistenceProof{p.GetExist(), p.GetNonexist().GetLeft(), p.GetNonexist().GetRight()} {
				for _, step := range leaf.GetPath() {
					both := slices.Concat(step.GetPrefix(), step.GetSuffix())
					hashes = append(hashes, both[len(both)-32:])
				}
			}
		}
		var account apiv1.GetAccountResponse
		if _ = proto.Unmarshal(heard, &account); len(account.GetProof()) > 0 {
			for _, mark := range must.Get(format.ParseRowProof(account.GetProof())).Marks {
				hashes = append(hashes, mark[8:])
			}
		}
		return hashes
	}
	for name, probe := range map[string]probe{
		"its record":     query("ledger", &apiv1.QueryRequest{Question: &apiv1.QueryRequest_Key{Key: AccountKey(own)}}),
		"an absent one":  query("ledger", &apiv1.QueryRequest{Keys: [][]byte{format.EncodeCall("holding", own.Value(), format.Text("X"))}}),
		"a shared table": query("exchange", &apiv1.QueryRequest{Question: &apiv1.QueryRequest_KeyText{KeyText: "pool 0"}}),
		"a named query":  query("ledger", &apiv1.QueryRequest{Question: &apiv1.QueryRequest_CallText{CallText: "balance @" + own.String() + " USD"}}),
		"its row":        unary(service.GetAccount, &apiv1.GetAccountRequest{Account: own.String(), Prove: true}),
	} {
		hashes, heard := hashesIn(probe(Patient(t), c.service("auditor"))), probe(Patient(t), c.service("rival"))
		if len(hashes) == 0 || bytes.Contains(heard, []byte("permission_denied")) || slices.ContainsFunc(hashes, func(h []byte) bool { return bytes.Contains(heard, h) }) {
			t.Errorf("%s: an auditor gets %d hashes, and the rival %.200q", name, len(hashes), heard)
		}
	}
}

func TestMembersAreRefusedWhatIsOthers(t *testing.T) {
	c := startConsortium(t)
	ctx, s := Patient(t), c.service("rival")
	refusal := func(probe probe) string { return string(probe(ctx, s)) }
	type service = apiv1connect.NodeServiceClient
	for name, probe := range map[string]probe{
		"a row":      unary(service.GetAccount, &apiv1.GetAccountRequest{Account: alice.String(), Reference: 1}),
		"a timeline": unary(service.GetTimeline, &apiv1.GetTimelineRequest{Id: c.trades[1].ID.String()}),
		"a pass":     unary(service.GetPass, &apiv1.GetPassRequest{NodeKey: customer.String()}),
	} {
		if got := refusal(probe); !strings.HasPrefix(got, "permission_denied") {
			t.Errorf("%s: got %.200q", name, got)
		}
	}

	// No refusal may differ by what the bank has or has not done.
	deal := func(reference string) probe {
		return unary(service.Query, &apiv1.QueryRequest{Application: "escrow", Question: &apiv1.QueryRequest_KeyText{KeyText: "deal @" + alice.String() + " " + reference}})
	}
	payment := func(reference uint64) probe {
		return unary(service.GetHistory, &apiv1.GetHistoryRequest{Account: alice.String(), Reference: reference})
	}
	forgery := func(growth uint64) probe {
		tx := c.sign(Alice, format.Sections{Growth: growth}, client.Leg("ledger", "burn", usd, format.Uint(1)))
		tx[len(tx)-40] ^= 1
		return unary(service.Submit, &apiv1.SubmitRequest{Transaction: tx})
	}
	const unaffordable = 1000 // The public quota buys no growth.
	for name, pair := range map[string][2]probe{"a deal": {deal("5000"), deal("5001")}, "a reference": {payment(1), payment(9)}, "credit": {forgery(0), forgery(unaffordable)}} {
		if one, other := refusal(pair[0]), refusal(pair[1]); one != other {
			t.Errorf("%s shows: %.200q, but %.200q", name, one, other)
		}
		if auditor := c.service("auditor"); bytes.Equal(pair[0](ctx, auditor), pair[1](ctx, auditor)) {
			t.Errorf("%s does not show even to an auditor", name)
		}
	}

	// Nor may its time. A wait for a reference that is not used would take two seconds.
	for _, reference := range []uint64{1, 9} {
		waits, least := unary(service.GetHistory, &apiv1.GetHistoryRequest{Account: alice.String(), Reference: reference, Cursor: "1", Wait: true}), time.Hour
		for range 5 {
			began := time.Now()
			WantText(t, refusal(waits), "not in this credential's scope")
			least = min(least, time.Since(began))
		}
		if least < 25*time.Millisecond || least >= 2*time.Second {
			t.Errorf("reference %d is refused after %v", reference, least)
		}
	}

	_, err := c.as("rival").Lookup(ctx, c.trades[0].ID, client.ReadOptions{})
	if !client.IsOutOfScope(err) {
		t.Errorf("a lookup of another's transaction: %v", err)
	}
	typescripttest.Concludes(t, `^"withheld"$`, c.Genesis, 0, typescripttest.Question{"asMember", "rival", "receipt", c.trades[0].ID})
}

func TestAMemberReadsItsOwnBusiness(t *testing.T) {
	c := startConsortium(t)
	ctx, own, address := Patient(t), c.as("rival"), format.AddressOf(rival)
	// A deal is its payee's too, by its value.
	opened := c.apply(c.bank, SignedBy(Alice, client.Leg("escrow", "open", format.Uint(6000), address.Value(), address.Value(), format.Uint(3600), format.Uint(0))))
	absent := format.EncodeCall("holding", address.Value(), format.Text("JPY"))
	for _, q := range []client.Query{
		{Application: "ledger", Key: AccountKey(address)},
		{Application: "ledger", Call: format.EncodeCall("balance", address.Value(), usd)},
		{Application: "escrow", Key: format.EncodeCall("deal", alice.Value(), format.Uint(6000))},
		{Application: "exchange", Key: format.EncodeCall("pool", format.Uint(0))},
		{Application: "notary", Key: format.EncodeCall("till")},
		{Application: "ledger", Key: absent},
	} {
		answer, err := own.Query(ctx, q, client.ReadOptions{MinHeight: opened.Height})
		if err != nil || (answer.Value == nil) != bytes.Equal(q.Key, absent) {
			t.Errorf("%s %q: got %v, %v", q.Application, slices.Concat(q.Key, q.Call), answer, err)
		}
	}
	typescripttest.Concludes(t, `"values":\[null,"01e807`, c.Genesis, 0, typescripttest.Question{"asMember", "rival", "read", "ledger", [][]byte{absent, AccountKey(address)}, 0})

	home := config.Home(c.ClientHome())
	Check(t, keyfile.Save(home.AccountKeyFile("rival"), rival))
	Check(t, os.WriteFile(home.Path("tokens"), []byte("http://"+c.node.API+" rival\n"), 0o600))
	with := func(args ...string) []string {
		return append(args, "--home", string(home), "--tokens", home.Path("tokens"), "--node", "http://"+c.node.API, "--timeout", Patience.String())
	}
	run := func(args ...string) string { return Run(t, with(args...)...) }
	WantText(t, run("tx", "--from", "rival", "--reference", "1", "ledger withdraw USD 5, exchange deposit @rival USD all"), "applied")
	WantText(t, run("tx", "--from", "rival", "--dry-run", "ledger transfer @"+alice.String()+" USD 5"), "account @rival")
	WantText(t, run("receipt", opened.ID.String()), "escrow open 6000")
	WantText(t, run("trace", opened.ID.String()), "validator0", "0.0 ms", "on its way", fmt.Sprint("has its receipt, of height ", opened.Height))
	typescripttest.Concludes(t, `^\[\{"validator":"validator0","steps":\[\{"kind":"received".*"kind":"settled"`, c.Genesis, 0, typescripttest.Question{"asMember", "rival", "timelines", opened.ID})
	WantText(t, run("history", "@rival"), "ledger transfer", "exchange deposit")
	WantText(t, run("reference", "@rival", "1"), "applied")
	WantText(t, run("status"), "live")

	c.apply(c.bank, SignedBy(Alice, client.Leg("ledger", "withdraw", usd, format.Uint(70)), client.Leg("ledger", "deposit", address.Value(), usd, format.Text("all"))))
	RunFailing(t, "name your own accounts with --account", with("index", "--once")...)
	RunFailing(t, "is not in this credential's scope", with("index", "--once", "--account", "@"+alice.String())...)
	run("index", "--once", "--account", "@rival")
	run("tx", "--from", "rival", "ledger burn USD 2")
	run("index", "--once")
	WantText(t, run("statement", "@rival", "--json"), `"reconciled":true`, `"0.000070"`, `"0.001063"`)
	RunFailing(t, "only the accounts that --account named", with("statement", "@"+alice.String())...)

	// A stream ends when its account leaves the scope.
	stream := must.Get(c.service("rival").Watch(ctx, connect.NewRequest(&apiv1.WatchRequest{Accounts: address[:], FromHeight: 1})))
	if !stream.Receive() {
		t.Fatal(stream.Err())
	}
	c.node.Configure(func(c *config.Config) { c.API.Members["rival"] = config.Member{Tokens: tokenOf("rival")} })
	for more := true; more; {
		more = stream.Receive()
	}
	if ErrorCode(stream.Err()) != apiv1.ErrorCode_ERROR_CODE_NOT_A_MEMBER {
		t.Errorf("the stream ends with %v", stream.Err())
	}
}

func TestThePageShowsAMemberItsOwnBusiness(t *testing.T) {
	browser, c, own := findBrowser(t), startConsortium(t), format.AddressOf(rival)
	paid := c.apply(c.bank, SignedBy(Alice, client.Leg("ledger", "transfer", own.Value(), format.Text("EUR"), format.Uint(7_500_000))))
	proxy := proxyTo(c.node, nil)
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.SetBasicAuth("", "rival") // as a browser does, once it has asked for the token
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	p := openTab(t, browser, front.URL+"/#/account/"+own.String())
	p.see(".proof", "Verified")
	p.see("#detail .card", "7.50 EUR", "There is none in exchange, lending, names")
	p.evaluate(`location.hash = "#/transaction/%s"`, paid.ID)
	p.see(".proof", "Verified", "the parties")
	p.see("#detail .card", "Where its time went", "has its receipt")
	p.evaluate(`location.hash = "#/transaction/%s"`, c.trades[0].ID)
	p.see("#detail", "none of this credential's accounts")
}
