package api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/proto"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/consensus/certificate/comet"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// A question is a read, and the lies about it. They are those of clients/typescript/test/forgeries.test.ts.
type question struct {
	read func(context.Context, *client.Client, client.ReadOptions) (any, error)
	// view, unless empty, is where the page makes that read.
	view string
	// unproven means that the only endpoint is believed.
	unproven bool
	lies     map[string]forgery
}

// A story has two payments to the payee, and one between them to another.
type story struct {
	*Network
	old, unrelated, paid *client.Receipt
	sent, unsent         *format.Tx
}

func flipped(b []byte, at int) []byte {
	if b = slices.Clone(b); len(b) > 0 {
		b[(at+len(b))%len(b)] ^= 1
	}
	return b
}

func withOneVote(evidence []byte) []byte {
	decision, votes := must.Get(comet.Decode(evidence)), 0
	for i, vote := range decision.Commit.Signatures {
		if vote.BlockIDFlag == types.BlockIDFlagCommit {
			if votes++; votes > 1 {
				decision.Commit.Signatures[i] = types.NewCommitSigAbsent()
			}
		}
	}
	return decision.Encode()
}

func TestGoAndThePageRefuseForgeriesOnAnAmendedChain(t *testing.T) {
	n := StartAmended(t)
	usd := format.Text("USD") // To deposit all emits an event, so the receipt has outputs to forge.
	payment := SignedBy(Alice, client.Leg("ledger", "withdraw", usd, format.Uint(1)), client.Leg("ledger", "deposit", Payee.Value(), usd, format.Text("all")))
	s := story{Network: n, old: must.Get(n.Client.Submit(Patient(t), payment))}
	s.unrelated = must.Get(n.Client.Submit(Patient(t), SignedBy(Alice, client.Leg("ledger", "transfer", format.Address{9}.Value(), usd, format.Uint(9)))))
	s.sent, s.unsent = must.Get(n.Client.Sign(payment)), must.Get(n.Client.Sign(payment))
	s.paid = must.Get(n.Client.SubmitSigned(Patient(t), s.sent))
	for _, v := range n.Nodes {
		v.AwaitHeight(s.paid.Height + 2)
	}
	questions := slices.Concat(s.aboutState(), s.aboutPayments(), s.aboutTerms())
	for _, q := range questions {
		truth, err := q.read(Patient(t), n.Client, client.ReadOptions{})
		Check(t, err)
		for name, forge := range q.lies {
			t.Run("Go/"+name, func(t *testing.T) { s.tellGo(t, q, forge, fmt.Sprint(truth)) })
		}
	}
	t.Run("the page", func(t *testing.T) { s.tellThePage(t, questions) })
}

// tellGo tells a lie twice. Told by the only node, it must fail to verify or be of no effect. Told by the first of four, it must not change the answer.
func (s story) tellGo(t *testing.T, q question, forge forgery, truth string) {
	l := serveLiar(t, s.Nodes[0], forge)
	endpoints := []client.Endpoint{{URL: l.url, Validator: s.Nodes[0].Name}}
	for _, v := range s.Nodes[1:] {
		endpoints = append(endpoints, client.Endpoint{URL: "http://" + v.API, Validator: v.Name})
	}
	ask := func(endpoints []client.Endpoint) {
		c := must.Get(client.New(client.Config{
			Genesis: s.Genesis, Endpoints: endpoints, Dir: t.TempDir(), MinHeight: s.paid.Height, Retry: client.Retry{After: 2 * time.Second, Tries: 1000},
		}))
		defer c.Close()
		ctx, accuse := context.WithCancelCause(Patient(t))
		defer accuse(nil)
		answer, err := q.read(ctx, c, client.ReadOptions{Route: client.Route{Entry: []int{0}}, Setback: func(s client.Setback) {
			// A node is not blamed for its application's schema.
			if (errors.Is(s.Err, client.ErrUnverifiable) || strings.Contains(fmt.Sprint(s.Err), "has the schema")) && len(endpoints) == 1 {
				accuse(client.ErrUnverifiable)
			}
		}})
		if err == nil && fmt.Sprint(answer) != truth || err != nil && !errors.Is(context.Cause(ctx), client.ErrUnverifiable) {
			t.Errorf("of %d nodes it learns %.200s, %v; want %.200s", len(endpoints), fmt.Sprint(answer), err, truth)
		}
	}
	if !q.unproven {
		ask(endpoints[:1])
	}
	Await(t, "the lie to be told", func() bool { // A starved liar may be passed over.
		ask(endpoints)
		return l.lies.Load() > 0
	})
}

// tellThePage wants each view verified as its node tells it, and not as a liar does.
func (s story) tellThePage(t *testing.T, questions []question) {
	p := openTab(t, findBrowser(t), "about:blank")
	for _, q := range questions {
		if q.view == "" {
			continue
		}
		p.do(chromedp.Navigate(serveLiar(t, s.Nodes[0], func(proto.Message) {}).url + q.view))
		p.see(".proof", "Verified")
		for name, forge := range q.lies {
			l := serveLiar(t, s.Nodes[0], forge)
			var verdict string
			p.do(chromedp.Navigate(l.url + q.view))
			Await(t, "a verdict on "+name, func() bool {
				// No view makes one call so often, unless it has refused the replies.
				refused := l.lies.Load() >= 5
				verdict = p.evaluate(`document.querySelector(".proof")?.textContent ?? ""`)
				return refused || strings.HasPrefix(verdict, "Verified") || strings.HasPrefix(verdict, "False")
			})
			if strings.HasPrefix(verdict, "Verified") {
				t.Errorf("the page has believed %q", name)
			}
		}
	}
}

func (s story) aboutState() []question {
	query := func(q client.Query, height format.Height) func(context.Context, *client.Client, client.ReadOptions) (any, error) {
		return func(ctx context.Context, c *client.Client, o client.ReadOptions) (any, error) {
			o.Height = height
			answer, err := c.Query(ctx, q, o)
			if err != nil {
				return nil, err
			}
			return answer.Value, nil
		}
	}
	account := client.Query{Application: "ledger", Key: AccountKey(Payee)}
	stale := on(func(r *apiv1.QueryRequest) { r.Height, r.MinHeight = uint64(s.old.Height), 0 })
	asksFor := func(a format.Address) forgery {
		return on(func(r *apiv1.QueryRequest) { r.Question = &apiv1.QueryRequest_Key{Key: AccountKey(a)} })
	}
	encoding := func(change func([]byte) []byte) forgery {
		return on(func(r *apiv1.GetRootsResponse) {
			if r.GetHeight() == uint64(s.old.Height) && r.Certificate != nil {
				r.Certificate.Encoding = change(r.Certificate.Encoding)
			}
		})
	}
	return []question{{read: query(account, 0), view: "/#/account/" + Payee.String(), lies: map[string]forgery{
		"value":        on(func(r *apiv1.QueryResponse) { r.Value = flipped(r.Value, 1) }),
		"proven value": on(func(r *apiv1.QueryResponse) { r.Value = flipped(r.Value, 1); r.Reads[0].Value = r.Value }),
		"absence":      on(func(r *apiv1.QueryResponse) { r.Value, r.Reads[0].Value = nil, nil }),
		"no proof":     on(func(r *apiv1.QueryResponse) { r.Value, r.Reads = nil, nil }),
		"another key":  asksFor(format.Address{9}),
		"absent key":   asksFor(format.Address{8}),
		"stale":        stale,
		"relabelled":   stale.and(on(func(r *apiv1.QueryResponse) { r.Height = uint64(s.paid.Height + 1) })),
	}}, {read: query(account, s.old.Height), lies: map[string]forgery{
		"too new": on(func(r *apiv1.QueryRequest) { r.Height = uint64(s.paid.Height) }),
	}}, {read: query(client.Query{Application: "ledger", Call: format.EncodeCall("balance", Payee.Value(), format.Text("USD"))}, 0), unproven: true, lies: map[string]forgery{
		"named answer":    on(func(r *apiv1.QueryResponse) { r.Value = flipped(r.Value, 1) }),
		"invented height": on(func(r *apiv1.QueryResponse) { r.Height = 1_000_000 }),
	}}, {unproven: true, read: func(ctx context.Context, c *client.Client, o client.ReadOptions) (any, error) {
		trace, err := c.DryRun(ctx, Payment(), o)
		if err != nil {
			return nil, err
		}
		return trace.Outcome, nil
	}, lies: map[string]forgery{
		"dry run": on(func(r *apiv1.DryRunResponse) {
			r.Outcome = &apiv1.Outcome{Status: apiv1.Outcome_STATUS_REJECTED, Code: "funds"}
		}),
	}}, {view: fmt.Sprint("/#/height/", s.old.Height), read: func(ctx context.Context, c *client.Client, o client.ReadOptions) (any, error) {
		o.Height = s.old.Height
		roots, err := c.Roots(ctx, o)
		if err != nil {
			return nil, err
		}
		return roots.Manifest.Encode(), nil
	}, lies: map[string]forgery{
		"root": encoding(func(c []byte) []byte { return flipped(c, -1) }),
		"time": encoding(func(c []byte) []byte {
			_, manifest, _ := certificate.Split(c)
			return flipped(c, 4-len(manifest))
		}),
		"header":         encoding(func(c []byte) []byte { return flipped(c, 120) }),
		"no quorum":      encoding(withOneVote),
		"no certificate": encoding(func([]byte) []byte { return nil }),
		"another height": encoding(func([]byte) []byte { return s.paid.Certificate.Bytes }),
	}}}
}

func (s story) aboutPayments() []question {
	fate := func(change func(*apiv1.Fate)) forgery {
		return on(func(r *apiv1.GetReceiptsResponse) { change(r.Fates[0]) })
	}
	settlements := func(change func(*apiv1.Settlement)) forgery {
		return on(func(r *apiv1.SubmitStreamResponse) {
			for _, settlement := range r.Settlements {
				change(settlement)
			}
		})
	}
	entries := func(change func([]*apiv1.HistoryEntry)) forgery {
		return on(func(r *apiv1.GetHistoryResponse) {
			if len(r.Entries) > 0 {
				change(r.Entries)
			}
		})
	}
	block := func(change func(m *apiv1.Megablock, node *apiv1.SubBlock)) forgery {
		return on(func(r *apiv1.GetMegablockResponse) { change(r.Megablock, r.Megablock.Parts[len(r.Megablock.Parts)-1]) })
	}
	history := func(ctx context.Context, c *client.Client, o client.ReadOptions) (any, error) {
		var settled []any
		for e, err := range c.Subscribe(ctx, format.Subject{Account: Payee}, format.Cursor{Height: s.old.Height}, o) {
			if err != nil {
				return nil, err
			}
			if settled = append(settled, []any{e.Tx.ID, e.Outputs}); len(settled) == 2 {
				break
			}
		}
		return settled, nil
	}
	view := "/#/transaction/" + s.paid.ID.String()
	return []question{{view: view, read: func(ctx context.Context, c *client.Client, o client.ReadOptions) (any, error) {
		f, err := c.Lookup(ctx, s.paid.ID, o)
		if err != nil || f.Receipt == nil {
			return f, err
		}
		return f.Receipt.Receipt, nil
	}, lies: map[string]forgery{
		"another receipt": on(func(r *apiv1.GetReceiptsRequest) { r.Ids = []string{s.unrelated.ID.String()} }).and(fate(func(f *apiv1.Fate) { f.Id = s.paid.ID.String() })),
		"stale fate": fate(func(f *apiv1.Fate) {
			f.State, f.Height, f.Receipt = apiv1.Fate_STATE_PENDING, uint64(s.old.Height), nil
		}),
		"forged outputs": fate(func(f *apiv1.Fate) { f.Receipt.Outputs = flipped(f.Receipt.Outputs, -1) }),
	}}, {read: func(ctx context.Context, c *client.Client, o client.ReadOptions) (any, error) {
		done := make(chan any, 1)
		c.Start(ctx, client.Submission{Bytes: s.sent.Bytes, Route: o.Route, Setback: o.Setback, Done: func(r *client.Receipt, err error) {
			if err != nil {
				done <- err
			} else {
				done <- r.Receipt
			}
		}})
		answer := <-done
		err, _ := answer.(error)
		return answer, err
	}, lies: map[string]forgery{
		"outcome":          settlements(func(s *apiv1.Settlement) { s.Receipts[0] = flipped(s.Receipts[0], 32) }),
		"garbage":          settlements(func(s *apiv1.Settlement) { s.Receipts[0] = []byte("x") }),
		"settled height":   settlements(func(s *apiv1.Settlement) { s.Height += 1000 }),
		"hidden outputs":   settlements(func(s *apiv1.Settlement) { s.Outputs = nil }),
		"streamed outputs": settlements(func(s *apiv1.Settlement) { s.Outputs[0] = flipped(s.Outputs[0], -1) }),
	}}, {read: history, view: view, lies: map[string]forgery{
		"another's bytes":    entries(func(e []*apiv1.HistoryEntry) { e[0].Transaction = s.unsent.Bytes }),
		"without its values": entries(func(e []*apiv1.HistoryEntry) { e[0].Receipt.Outputs = nil }),
		"cursor held back":   on(func(r *apiv1.GetHistoryResponse) { r.Next = fmt.Sprint(s.old.Height) }),
		"cursor run ahead":   on(func(r *apiv1.GetHistoryResponse) { r.Next = "1000000" }),
	}}, {read: history, lies: map[string]forgery{
		"reordered":         entries(slices.Reverse),
		"repeated":          entries(func(e []*apiv1.HistoryEntry) { e[len(e)-1] = e[0] }),
		"another's history": on(func(r *apiv1.GetHistoryRequest) { r.Account = format.Address{9}.String() }),
	}}, {read: func(ctx context.Context, c *client.Client, o client.ReadOptions) (any, error) {
		o.Height = s.paid.Height
		m, err := c.Megablock(ctx, true, o)
		if err != nil || len(m.Bundles) != 1 {
			return m, err
		}
		return []any{m.Bundles[0].Result, m.Bundles[0].Tx.Bytes, m.Transcript}, nil
	}, lies: map[string]forgery{
		"no transcript": block(func(m *apiv1.Megablock, _ *apiv1.SubBlock) { m.Transcript = nil }),
		"another purse": block(func(m *apiv1.Megablock, _ *apiv1.SubBlock) {
			m.Transcript = flipped(m.Transcript, bytes.Index(m.Transcript, []byte("USD"))+3)
		}),
		"results":       block(func(_ *apiv1.Megablock, node *apiv1.SubBlock) { node.Results = flipped(node.Results, -1) }),
		"a short page":  block(func(m *apiv1.Megablock, _ *apiv1.SubBlock) { m.Parts, m.NextPart = m.Parts[:2], 2 }),
		"an empty page": block(func(m *apiv1.Megablock, _ *apiv1.SubBlock) { m.Parts = nil }),
		"an extra part": block(func(m *apiv1.Megablock, node *apiv1.SubBlock) { m.Parts = append(m.Parts, node) }),
		"transaction":   block(func(_ *apiv1.Megablock, node *apiv1.SubBlock) { node.Segments[0].Transactions[0] = s.unsent.Bytes }),
		"hidden bundle": block(func(_ *apiv1.Megablock, node *apiv1.SubBlock) { node.Segments[0].Transactions[0] = nil }),
	}}}
}

func (s story) aboutTerms() []question {
	links := func(change func(*apiv1.GetLinksResponse)) forgery {
		return on(func(r *apiv1.GetLinksResponse) {
			if len(r.Links) > 0 {
				change(r)
			}
		})
	}
	firstLink := func(change func(*format.Link)) forgery {
		return links(func(r *apiv1.GetLinksResponse) {
			link := must.Get(format.ParseLink(r.Links[0]))
			change(&link)
			r.Links[0] = link.Encode()
		})
	}
	return []question{{read: func(ctx context.Context, c *client.Client, o client.ReadOptions) (any, error) {
		schema, err := c.Schema(ctx, "ledger", o)
		if err != nil || schema == nil {
			return nil, err
		}
		return string(schema.JSON), nil
	}, lies: map[string]forgery{
		"other decimals": on(func(r *apiv1.GetSchemaResponse) { r.Schema = strings.Replace(r.Schema, "6", "2", 1) }),
		"no schema":      on(func(r *apiv1.GetSchemaResponse) { r.Schema = "" }),
	}}, {view: fmt.Sprint("/#/height/", s.paid.Height), read: func(ctx context.Context, c *client.Client, o client.ReadOptions) (any, error) {
		terms, err := c.Terms(ctx, o)
		if err != nil {
			return nil, err
		}
		return terms.InForce.Hash(), nil
	}, lies: map[string]forgery{
		"another charter":         firstLink(func(l *format.Link) { l.Charter = flipped(l.Charter, 48) }),
		"a link without a quorum": firstLink(func(l *format.Link) { l.Certificate = withOneVote(l.Certificate) }),
		"no links":                links(func(r *apiv1.GetLinksResponse) { r.Links = nil }),
		"not the first":           links(func(r *apiv1.GetLinksResponse) { r.Links = r.Links[1:] }),
		"not the last":            links(func(r *apiv1.GetLinksResponse) { r.Links = r.Links[:len(r.Links)-1] }),
		"no hashes":               links(func(r *apiv1.GetLinksResponse) { r.Links, r.NodeHashes = nil, nil }),
		"hashes for a head": links(func(r *apiv1.GetLinksResponse) {
			r.Links, r.NodeHashes, r.Head = nil, nil, append([]byte("N"), r.NodeHashes...)
		}),
	}}}
}
