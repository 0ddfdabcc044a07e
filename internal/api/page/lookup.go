package page

import (
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/format/schema"
	"tidewater.example/megablock/internal/history"
	"tidewater.example/megablock/internal/rules/order"
)

const (
	// listingLength is how many transactions of a sub-block a browser gets at once.
	listingLength = 20
	// maxCallBytes bounds the readable form of a call.
	maxCallBytes = 400
	// maxEvents bounds the events that are shown of one leg.
	maxEvents = 16
)

// A megablock is a summary with the roots.
type megablock struct {
	*summary
	Root  format.Hash   `json:"root"`
	Roots []format.Hash `json:"roots"` // of state, by application
}

func (p *page) megablock(r *http.Request) (m megablock, err error) {
	height, err := readHeight(r.PathValue("height"))
	if err != nil {
		return m, err
	}
	c, err := p.History.Certificate(height)
	if err != nil {
		return m, err
	}
	if oldest := p.History.Oldest(); height < oldest && !p.History.Complete().Has(height) {
		return m, &history.PrunedError{Height: height, Oldest: oldest}
	}
	m.Root = c.Manifest.Root
	for _, sub := range c.Manifest.Apps {
		m.Roots = append(m.Roots, sub.Root)
	}
	if m.summary = p.kept(height); m.summary == nil {
		m.summary, err = p.summarise(height)
	}
	return m, err
}

// A transaction is one transaction's fate and, if it has a receipt, its story.
type transaction struct {
	ID     format.ID     `json:"id"`
	Expiry format.Height `json:"expiry"`
	// State is unknown, pending or pruned, as of Height; or the status of the
	// receipt, which Height gave.
	State   string        `json:"state"`
	Height  format.Height `json:"height"`
	Ordered format.Height `json:"ordered,omitempty"`

	Leg    uint8  `json:"leg"` // with Code and Reason, unless it applied
	Code   string `json:"code,omitempty"`
	Reason string `json:"reason,omitempty"`

	// An expired bundle lacks these, since nothing records which height ordered it.
	Sender    format.Address `json:"sender,omitzero"`
	Legs      []leg          `json:"legs,omitempty"`
	Memo      string         `json:"memo,omitempty"` // its start, quoted
	Reference uint64         `json:"reference,omitempty,string"`
	// A keyed payment has its key, and its deadline and the time at which it took effect, if it has, in Unix milliseconds.
	Key        []byte `json:"key,omitempty"`
	Deadline   int64  `json:"deadline,omitempty"`
	TookEffect int64  `json:"tookEffect,omitempty"`
	// Bytes lets the page check those against the ID, while the node is not current and so serves no history.
	Bytes []byte `json:"bytes,omitempty"`

	encoding []byte
}

type leg struct {
	Application string         `json:"application"`
	Call        string         `json:"call"`
	Party       format.Address `json:"party,omitzero"`  // that it acts for, if the transaction has any
	Purse       *purse         `json:"purse,omitempty"` // after a bundle's leg that its application accepted
	Returned    string         `json:"returned,omitempty"`
	Events      []string       `json:"events,omitempty"`
}

type purse struct {
	Coins       []string `json:"coins,omitempty"`
	Obligations []string `json:"obligations,omitempty"` // their issuers
}

func (p *page) transaction(r *http.Request) (t transaction, err error) {
	var id format.ID
	if err := id.UnmarshalText([]byte(r.PathValue("id"))); err != nil {
		return t, err
	}
	stale := p.Current()
	fate, err := p.Lookup(id)
	if err == nil && stale != nil && fate.State.MayChange() {
		return t, staleError{stale}
	}
	if err == nil && fate.State == history.Pending && fate.Height != 0 {
		return t, staleError{fmt.Errorf("height %d has settled it, but this node's copy of its application has yet to run that", fate.Height)}
	}
	if err != nil || fate.State != history.Final {
		return transaction{ID: id, Expiry: id.Expiry(), State: fate.State.String(), Height: fate.AsOf}, err
	}
	sub, err := p.subBlock(fate.Height, fate.Part)
	if err != nil {
		return t, err
	}
	receipt := fate.Receipt(false)
	t, err = p.tell(sub, receipt.Ordered, receipt.Index, format.Result{ID: id, Outcome: receipt.Outcome, Outputs: receipt.Outputs})
	if stale != nil {
		t.Bytes = t.encoding
	}
	return t, err
}

// A listing is some of a sub-block's transactions.
type listing struct {
	Total        int           `json:"total"` // how many match
	Transactions []transaction `json:"transactions"`
}

// listing takes the parameters application (none means the node's own part),
// skip, and failed, which leaves out what applied.
func (p *page) listing(r *http.Request) (l listing, err error) {
	height, err := readHeight(r.PathValue("height"))
	if err != nil {
		return l, err
	}
	query, part := r.URL.Query(), format.NodePart
	if name := query.Get("application"); name != "" {
		var known bool
		if part, known = p.History.Book().Network().Part(name); !known {
			return l, fmt.Errorf("%w: there is no application %.40q", format.ErrMalformed, name)
		}
	}
	skip, _ := strconv.Atoi(query.Get("skip")) // absent or malformed, it skips none
	onlyFailed := query.Has("failed")
	sub, err := p.subBlock(height, part)
	if err != nil {
		return l, err
	}
	l.Transactions = []transaction{}
	for _, segment := range sub.results {
		for index, result := range segment.List {
			if onlyFailed && result.Outcome.Status == format.Applied {
				continue
			}
			if l.Total++; l.Total <= skip || len(l.Transactions) == listingLength {
				continue
			}
			t, err := p.tell(sub, segment.Ordered, index, result)
			if err != nil {
				return l, err
			}
			l.Transactions = append(l.Transactions, t)
		}
	}
	return l, nil
}

type subBlock struct {
	height     format.Height
	part       format.Part
	results    format.Results
	transcript format.Transcript       // in the node's own part, that of the last results
	read       map[source][]*format.Tx // by [page.ordered]
}

type source struct {
	ordered format.Height
	slot    order.Slot
}

func (p *page) subBlock(height format.Height, part format.Part) (sub subBlock, err error) {
	sub = subBlock{height: height, part: part, read: map[source][]*format.Tx{}}
	if sub.results, err = p.History.Results(height, part); err == nil && part == format.NodePart {
		sub.transcript, err = p.transcript(height)
	}
	return sub, err
}

// tell finds the transaction behind a result, which is at an index of a segment.
func (p *page) tell(sub subBlock, segment format.Height, index int, result format.Result) (transaction, error) {
	outcome := result.Outcome
	t := transaction{
		ID: result.ID, Expiry: result.ID.Expiry(), State: outcome.Status.String(), Height: sub.height,
		Leg: outcome.Leg, Code: outcome.Code, Reason: outcome.Reason,
	}
	if outcome.Status == format.Expired {
		return t, nil
	}
	var purses []format.Purse
	slot := order.Slot{Part: sub.part}
	t.Ordered = segment
	if at := index - (count(sub.results) - len(sub.transcript)); len(sub.transcript) > 0 && at >= 0 {
		entry := sub.transcript[at]
		t.Ordered, slot.Index, purses = entry.Bundle.Ordered, entry.Bundle.Index, entry.Purses
	}
	txs, err := p.ordered(sub, t.Ordered, slot)
	if at := slices.IndexFunc(txs, func(tx *format.Tx) bool { return tx.ID == t.ID }); at >= 0 {
		legs := slices.Clone(txs[at].Legs)
		for i := range legs {
			legs[i].Call = txs[at].Call(i, result.Outputs)
		}
		t.Sender, t.Legs = txs[at].Sender(), describeLegs(schema.Catalog{Genesis: p.History.Book().Network(), Of: p.SchemaOf}, legs, purses, result.Outputs)
		sections := txs[at].Sections()
		for i := range sections.Actors {
			t.Legs[i].Party = txs[at].Actor(i)
		}
		t.Reference, t.encoding = sections.Reference, txs[at].Bytes
		if sections.IsKeyed() {
			t.Key, t.Deadline, t.TookEffect = []byte(sections.Once.Key), sections.NotAfter, p.timeOfEffect(t, outcome, sub.part)
		}
		if memo := txs[at].Memo(); len(memo) > 0 {
			t.Memo = readableMemo(memo)
		}
	}
	return t, err
}

// timeOfEffect returns the time that an applied transaction saw, or zero if this node no longer has that.
func (p *page) timeOfEffect(t transaction, outcome format.Outcome, part format.Part) int64 {
	height := t.Ordered
	if part == format.NodePart {
		height = t.Height
	}
	if c, err := p.History.Certificate(height); err == nil && outcome.Status == format.Applied {
		return c.Manifest.Time
	}
	return 0
}

// ordered returns transactions that a height ordered, among which are those that a
// sub-block settles of it. Of an earlier height it reads only the slot.
func (p *page) ordered(sub subBlock, height format.Height, slot order.Slot) (txs []*format.Tx, err error) {
	if height == sub.height {
		slot = order.Slot{}
	}
	if txs, ok := sub.read[source{height, slot}]; ok {
		return txs, nil
	}
	if height < sub.height {
		var left order.Leftover
		left, err = order.ReadLeftover(p.History, height, slot)
		txs = left.Txs
	} else {
		var cut []*format.Batch
		cut, err = p.History.Batches(height)
		for _, batch := range cut {
			txs = append(txs, batch.Txs...)
		}
	}
	sub.read[source{height, slot}] = txs
	return txs, err
}

func describeLegs(catalog schema.Catalog, legs []format.Leg, purses []format.Purse, outputs format.Outputs) []leg {
	described := make([]leg, len(legs))
	for i, l := range legs {
		described[i] = leg{Application: l.App, Call: readable(l.Call)}
	}
	for i, output := range outputs {
		o := catalog.Bind(legs[i].App).Explain(legs[i].Call, output)
		if o.Returned != nil {
			described[i].Returned = shorten(o.Returned.Text)
		}
		for _, event := range o.Events[:min(len(o.Events), maxEvents)] {
			described[i].Events = append(described[i].Events, shorten(event.Text))
		}
		if more := len(o.Events) - maxEvents; more > 0 {
			described[i].Events = append(described[i].Events, fmt.Sprintf("and %d more", more))
		}
	}
	for i, after := range purses {
		held := &purse{}
		for _, c := range after.Coins {
			held.Coins = append(held.Coins, catalog.Coin(c))
		}
		for _, o := range after.Obligations {
			held.Obligations = append(held.Obligations, o.Issuer)
		}
		described[i].Purse = held
	}
	return described
}

// readableMemo quotes the start of a memo, with every control character escaped.
func readableMemo(memo []byte) string {
	if len(memo) > maxCallBytes {
		return strconv.Quote(string(memo[:maxCallBytes])) + "…"
	}
	return strconv.Quote(string(memo))
}

// readable returns the start of a call as the command line would take it, with
// every control character escaped.
func readable(call []byte) (text string) {
	start := call[:min(len(call), maxCallBytes)]
	if parsed, err := format.ParseCall(call); err == nil {
		parsed.Args = parsed.Args[:min(len(parsed.Args), maxCallBytes)]
		text = parsed.String()
	} else if slices.ContainsFunc(start, func(c byte) bool { return c < ' ' || c > '~' }) {
		text = "0x" + hex.EncodeToString(start)
	} else {
		text = strconv.Quote(string(start))
	}
	return shorten(text)
}

func shorten(text string) string {
	if len(text) > maxCallBytes {
		return strings.ToValidUTF8(text[:maxCallBytes], "") + "…"
	}
	return text
}
