package order

import (
	"errors"
	"math"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/rules/order/keyset"
)

// Under format 4 there may be tens of millions of rows, so no record holds any. The head has the root of their tree, and the tip of a log
// like those of the idempotency keys, from which a node rebuilds them. A height that changes rows adds those to the log, and as many more
// that a sweep over the whole tree has come to. Once a sweep has ended, nothing before its start is needed. So a change costs the same
// however many rows there are, and the log holds each row about two to four times.

// sweptRows is how many more rows a height sweeps than it changes, so that a table which changes slowly is not spread over millions of pieces.
const sweptRows = 32

// maxChangedRanges bounds the ranges of the rows that one height's transactions change, and so its piece of the log.
const maxChangedRanges = 1 << 22

var tooManyRanges = refusal("this height has changed as many rows with gaps in their references as it may")

// lacksRoomForRows reports whether a transaction must be refused for the size of the rows that it may change. It takes nil.
func (t *sitting) lacksRoomForRows(rows *fetchedRows) (lacks bool) {
	for i := 0; rows != nil && i < len(rows); i++ {
		if row := &rows[i].row; len(row.Used) > format.DefaultRanges && t.charter(t.height).Format >= genesis.Format4 {
			if _, changed := t.changed[row.Account]; !changed {
				t.changedRanges += len(row.Used)
				lacks = t.changedRanges > maxChangedRanges
			}
		}
	}
	return lacks
}

// A rowLog is the head's part [format.RowsPart].
type rowLog struct {
	root           format.Hash
	count, granted int           // as in [table]
	cursor         uint64        // the place that the sweep has reached
	began          format.Height // the first height of that sweep
	keyset.Log                   // from the first height of the one before
}

func (l rowLog) encode() []byte {
	b := codec.AppendUint(codec.AppendUint(codec.AppendUint(slices.Clone(l.root[:]), l.count), l.granted), l.cursor)
	return l.Tip.Append(codec.AppendUint(codec.AppendUint(b, l.began), l.From))
}

func parseRowLog(b []byte) (rowLog, error) {
	return codec.Parse(b, func(r *codec.Reader) (l rowLog) {
		r.Fill(l.root[:])
		l.count, l.granted, l.cursor, l.began = r.Int(math.MaxInt32, "count"), r.Int(math.MaxInt32, "granted"), r.Uint(), format.Height(r.Uint())
		l.Log = keyset.Log{End: keyset.Rows, From: format.Height(r.Uint()), Tip: keyset.ReadLink(r)}
		return l
	})
}

// A rowUpdate is what a height makes of the table.
type rowUpdate struct {
	table    table
	recorded []byte         // before format 4
	part     []byte         // of the head, from then on
	pieces   []keyset.Piece // one at most
}

// pendingRows is a [rowUpdate] that may still be under way. No application needs it, so a large one is hashed while they run the segments.
type pendingRows struct {
	work   jobs
	update rowUpdate
}

// beginRowUpdate ends all other use of the sitting. It reads nothing that a state changes as it advances.
func (t *sitting) beginRowUpdate(part []byte) *pendingRows {
	p := new(pendingRows)
	p.work.do(len(t.changed)*rowTxs, func() { p.update = t.updateRows(part) })
	return p
}

func (p *pendingRows) await() rowUpdate {
	p.work.Wait()
	return p.update
}

// updateRows puts the rows that the cut has changed into the table. It takes the head's part after the height before.
func (t *sitting) updateRows(part []byte) rowUpdate {
	u, changed := rowUpdate{table: t.table, part: part}, make([]format.Row, 0, len(t.changed))
	for _, row := range t.changed {
		changed = append(changed, row.Within(t.charter(t.height).Ranges(row.MaxRanges)))
	}
	slices.SortFunc(changed, bySlot)
	page := pageOf(changed)
	u.table = t.table.with(page)
	u.table.count, u.table.granted = t.table.count+t.opened, t.table.granted+t.granted
	if t.charter(t.height).Format < genesis.Format4 {
		u.table = u.table.withSlots(changed)
		u.recorded = encodeRows(u.table.recorded(changed, t.height, t.genesis.Window))
		return u
	}
	log := rowLog{began: t.height, Log: keyset.Log{End: keyset.Rows}}
	if part != nil {
		if len(changed) == 0 {
			return u
		}
		log, _ = parseRowLog(part)
	}
	for more := true; more; more = part == nil && log.cursor != 0 { // The log begins with all the rows.
		page, log.cursor = u.table.tree.Sweep(page, log.cursor, len(changed)+sweptRows)
	}
	if log.cursor == 0 {
		log.From, log.began = log.began, t.height+1
	}
	log.root, log.count, log.granted = u.table.tree.Root(), u.table.count, u.table.granted
	u.pieces = []keyset.Piece{log.Extend(t.height, page)}
	u.table.accounts, u.part = nil, log.encode()
	return u
}

// restoredRows is how many rows go into the tree at once as it is rebuilt.
const restoredRows = 1 << 20

// withLogged returns the table that a certified part describes. It takes the table after an earlier height, and reads only the pieces since.
func (t table) withLogged(earlier format.Height, part []byte, archive keyset.Archive) (table, error) {
	log, err := parseRowLog(part)
	if err != nil {
		return table{}, err
	}
	var newest format.RowPage
	seen, gathered := make([]bool, log.count), 0
	err = log.Walk(archive, earlier, func(body []byte) error { // Going backward, the first mention of a row is its last change.
		for _, row := range format.RowPage(body).All() {
			if slot, _ := codec.CutUint(row); slot < uint64(len(seen)) && !seen[slot] {
				seen[slot], newest, gathered = true, codec.AppendBytes(newest, row), gathered+1
			}
		}
		if gathered >= restoredRows {
			t, newest, gathered = t.with(newest), newest[:0], 0
		}
		return nil
	})
	if t = t.with(newest); err == nil && t.tree.Root() != log.root {
		err = errors.New("the log of the rows does not give their root")
	}
	t.count, t.granted, t.accounts = log.count, log.granted, nil
	return t, err
}

// logsOf returns the logs that a head names: those of the idempotency keys, by rising end, and then that of the rows.
func logsOf(parts format.HeadParts) (keyset.Logs, error) {
	logs, err := keyset.ParseLogs(parts.Get(headPartKeys))
	if part := parts.Get(format.RowsPart); part != nil && err == nil {
		log, err := parseRowLog(part)
		return append(logs, log.Log), err
	}
	return logs, err
}

// Logs returns the tips of the logs of idempotency keys and of rows after the record's height.
func (r *Record) Logs() (keyset.Logs, error) { return logsOf(r.head.Parts) }

// Pieces returns what the record's height has added to those logs. Only a record from [Settlement.Record] can tell.
func (r *Record) Pieces() []keyset.Piece { return r.pieces }
