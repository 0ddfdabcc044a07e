package sqlindex

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"tidewater.example/megablock/apps/ledger"
	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/format/schema"
)

// A batch is the rows of consecutive heights. A nil value is NULL.
type batch struct {
	first, last format.Height
	rows        [tableCount][][]any
}

func (b *batch) add(table int, row ...any) { b.rows[table] = append(b.rows[table], row) }

func (b *batch) extend(next *batch) {
	b.last = next.last
	for i := range b.rows {
		b.rows[i] = append(b.rows[i], next.rows[i]...)
	}
}

// A place is a transaction's key: its height, and its position in the order in which that height ran.
type place struct{ height, position int64 }

// schemas returns an application's verified schema, which is empty if it has none.
type schemas func(application string) (*schema.Schema, error)

// newBatch returns that of one height, with no transactions yet.
func newBatch(height format.Height, c *client.Certificate) *batch {
	b := &batch{first: height, last: height}
	b.add(megablocks, int64(height), time.UnixMilli(c.Manifest.Time).UTC(), c.Manifest.Root.String())
	return b
}

// rowsOf returns the rows of a megablock that has its transactions.
func rowsOf(block *client.Megablock, schemaOf schemas) (*batch, error) {
	b, at := newBatch(block.Height, block.Certificate), place{height: int64(block.Height)}
	lists := slices.Concat([][]client.Settled{block.Unrun}, block.Singles, [][]client.Settled{block.Bundles})
	for i, list := range lists {
		for j := range list {
			var purses []format.Purse
			if i == len(lists)-1 {
				purses = block.Transcript[j].Purses
			} else if tx := list[j].Tx; i > 0 && tx.IsBundle() && tx.Legs[0].App == ledger.App.Name {
				purses = ledger.Purses(tx.Legs)
			}
			if err := b.addTransaction(at, &list[j], purses, schemaOf); err != nil {
				return nil, fmt.Errorf("transaction %s of height %d: %w", list[j].ID, block.Height, err)
			}
			at.position++
		}
	}
	return b, nil
}

func (b *batch) addTransaction(at place, s *client.Settled, purses []format.Purse, schemaOf schemas) error {
	var failedLeg, code, reason, sender, holder, reference, memo, memoBytes, key, keyBytes, deadline, tookEffect any
	if o := s.Outcome; o.Status != format.Applied {
		failedLeg, code, reason = int64(o.Leg), o.Code, strings.ReplaceAll(strings.ToValidUTF8(o.Reason, "\uFFFD"), "\x00", "\uFFFD")
		purses = nil // all that was undone
	}
	if tx := s.Tx; tx != nil {
		sender = tx.Sender().String()
		if account, number := tx.Reference(); number != 0 {
			holder, reference = account.String(), signed(number, false)
		}
		if payment, _ := tx.Payment(); tx.IsKeyed() {
			key, keyBytes = textOrBytes([]byte(payment.Key))
			holder, deadline = payment.Account.String(), format.TimeOf(tx.Sections().NotAfter)
		}
		if memo, memoBytes = textOrBytes(tx.Memo()); s.Outcome.Status == format.Applied {
			tookEffect = time.UnixMilli(s.Time).UTC()
		}
		for leg := range tx.Legs {
			described, err := schemaOf(tx.Legs[leg].App)
			if err == nil {
				err = b.addLeg(at, s, leg, purses, described)
			}
			if err != nil {
				return err
			}
		}
	}
	b.add(transactions, at.height, at.position, s.ID.String(), s.Outcome.Status.String(), failedLeg, code, reason, sender, holder, reference, memo, memoBytes, key, keyBytes, deadline, tookEffect)
	return nil
}

func (b *batch) addLeg(at place, s *client.Settled, leg int, purses []format.Purse, described *schema.Schema) error {
	application, actor := s.Tx.Legs[leg].App, s.Tx.Actor(leg)
	call, name, arguments, unread := readCall(s.Tx.Call(leg, s.Outputs), described.Methods)
	values, emitted := s.Outputs.Of(leg).Lists()
	var returned, purse any
	if len(values) > 0 {
		entry, _ := described.Methods.Find(call.Method)
		returned = objectOf(readValues(values), entry.Values)
	}
	var before, after format.Purse
	if leg < len(purses) {
		after = purses[leg]
		if leg > 0 {
			before = purses[leg-1]
		}
	}
	if !after.IsEmpty() {
		purse = after.String()
	}
	b.add(legs, at.height, at.position, int64(leg), application, actor.String(), name, arguments, unread, returned, purse)
	for number, event := range emitted {
		_, name, fields, unread := readCall(event, described.Events)
		b.add(events, at.height, at.position, int64(leg), int64(number), application, name, fields, unread)
	}
	if application != ledger.App.Name || s.Outcome.Status != format.Applied {
		return nil
	}
	if purses == nil { // It is a single, or an index of accounts has no transcript.
		var err error
		if before, err = ledger.Taken(call, s.Outputs.Of(leg)); err != nil {
			return nil //nolint:nilerr // The leg has its row, and a statement notices that a movement is missing.
		}
	}
	if unread != nil { // A method that reads no arguments may have applied with any bytes after its name.
		call.Method, _, _ = format.CutMethod(s.Tx.Legs[leg].Call)
	}
	postings, err := ledger.Postings(actor, call, before, after)
	for number, p := range postings {
		var counterparty any
		if p.Counterparty != (format.Address{}) {
			counterparty = p.Counterparty.String()
		}
		b.add(movements, at.height, at.position, int64(leg), int64(number), p.Account.String(), p.Asset, signed(p.Amount, p.Debit), counterparty)
	}
	return err
}

// readCall returns a call or an event, and its three columns: a name and fields, or else its bytes.
func readCall(encoded []byte, entries schema.Entries) (call format.Call, name, fields, unread any) {
	call, err := format.ParseCall(encoded)
	if err != nil {
		return format.Call{}, nil, nil, append([]byte{}, encoded...)
	}
	entry, _ := entries.Find(call.Method)
	return call, call.Method, objectOf(call.Args, entry.Arguments), nil
}

// readValues takes what is not in the kit's encoding for bytes.
func readValues(encoded [][]byte) (values format.Values) {
	for _, b := range encoded {
		v, err := format.ParseValue(b)
		if err != nil {
			v = format.Bytes(b)
		}
		values = append(values, v)
	}
	return values
}

// objectOf returns values as JSON, under their fields' names if those match, and otherwise under their indices.
func objectOf(values format.Values, fields schema.Fields) string {
	fields, named := fields.Flatten(values)
	b := append(make([]byte, 0, 128), '{')
	quote := func(s string) { b, _ = jsontext.AppendQuote(b, s) } // fails only for invalid UTF-8, which it replaces
	for i, v := range values {
		if i > 0 {
			b = append(b, ',')
		}
		if named {
			quote(fields[i].Name)
		} else {
			quote(strconv.Itoa(i))
		}
		switch b = append(b, ':'); {
		case v.Kind == format.KindUint:
			b = strconv.AppendUint(b, v.Uint, 10)
		case named && fields[i].Type == schema.Integer: // which is text if it is negative
			b = append(b, v.Data...)
		case v.Kind == format.KindAddress:
			quote(v.Address().String())
		case v.Kind == format.KindText && isText([]byte(v.Data)):
			quote(v.Data)
		default:
			quote(v.String())
		}
	}
	return string(append(b, '}'))
}

// textOrBytes returns the two columns of what a sender has written, of which one at most is not NULL.
func textOrBytes(b []byte) (text, bytes any) {
	switch {
	case len(b) == 0:
		return nil, nil
	case isText(b):
		return string(b), nil
	}
	return nil, b
}

// isText reports whether both databases can keep some bytes as text.
func isText(b []byte) bool { return utf8.Valid(b) && bytes.IndexByte(b, 0) < 0 }

// signed returns a value for a column of the kind amount.
func signed(n uint64, negative bool) any {
	switch {
	case n > math.MaxInt64 && negative:
		return "-" + strconv.FormatUint(n, 10)
	case n > math.MaxInt64:
		return strconv.FormatUint(n, 10)
	case negative:
		return -int64(n)
	}
	return int64(n)
}
