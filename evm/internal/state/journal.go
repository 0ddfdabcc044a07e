package state

import (
	"bytes"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"

	"tidewater.example/megablock/appkit"
)

// A Journal is one Ethereum transaction's view of the state. It reads each record once, can undo its changes back to any
// snapshot, and writes nothing before [Journal.Flush]. So a transaction that turns out to be invalid is just never flushed.
type Journal struct {
	source Source

	accounts         map[common.Address]*account
	cells, transient map[Slot]*cell
	newCode          map[common.Hash][]byte
	// Writes must come in the same order on every validator, so these list the maps' entries by first use.
	accountList []*account
	cellList    []*cell

	undos       []undo
	marks       []mark
	logs        []*types.Log
	refund      uint64
	precompiles []common.Address

	shared struct {
		contract common.Address
		fill     func(key common.Hash) common.Hash
		cells    []*cell
	}
}

// facts are all that a revert restores of an account.
type facts struct {
	nonce                      uint64
	balance                    uint256.Int
	code                       common.Hash // zero for none
	exists, created, destroyed bool
}

func (f *facts) empty() bool { return f.nonce == 0 && f.balance.IsZero() && f.code == common.Hash{} }

// An account or a cell can be warm, in the sense of EIP-2929, without having been read.
type account struct {
	address      common.Address
	loaded, warm bool
	first        facts
	facts
}

type cell struct {
	slot         Slot
	loaded, warm bool
	first, now   common.Hash
}

// An undo restores one of an account's facts, a cell's word, and a flag of warmth.
type undo struct {
	account *account
	facts   facts
	cell    *cell
	word    common.Hash
	warm    *bool
}

type mark struct {
	undos, logs int
	refund      uint64
}

// NewJournal returns a journal without changes.
func NewJournal(s Source) *Journal {
	return &Journal{source: s, accounts: map[common.Address]*account{}, cells: map[Slot]*cell{}}
}

// Reset drops all that the journal has read or changed, and keeps its memory for the next transaction.
func (j *Journal) Reset() {
	// Clearing a map would cost each transaction as much as the largest before it.
	for _, e := range j.accountList {
		delete(j.accounts, e.address)
	}
	for _, c := range j.cellList {
		delete(j.cells, c.slot)
	}
	*j = Journal{
		source: j.source, accounts: j.accounts, cells: j.cells,
		accountList: j.accountList[:0], cellList: j.cellList[:0], undos: j.undos[:0], marks: j.marks[:0],
	}
}

// push appends a value to a list, in the memory that an earlier transaction has left there if it can.
func push[T any](list *[]*T, value T) *T {
	n := len(*list)
	if *list = slices.Grow(*list, 1)[:n+1]; (*list)[n] == nil {
		(*list)[n] = new(T)
	}
	*(*list)[n] = value
	return (*list)[n]
}

// Share has one contract's transient storage begin with what fill gives, and not with zeros.
func (j *Journal) Share(contract common.Address, fill func(key common.Hash) common.Hash) {
	j.shared.contract, j.shared.fill = contract, fill
}

// A Change is a word of the shared transient storage that differs from what it was filled with.
type Change struct{ Key, Was, Is common.Hash }

// SharedChanges returns those in the order of their first use.
func (j *Journal) SharedChanges() (changes []Change) {
	for _, c := range j.shared.cells {
		if c.now != c.first {
			changes = append(changes, Change{c.slot.Key, c.first, c.now})
		}
	}
	return changes
}

// Logs returns those that no revert has undone.
func (j *Journal) Logs() []*types.Log { return j.logs }

func (j *Journal) entry(a common.Address) *account {
	e := j.accounts[a]
	if e == nil {
		e = push(&j.accountList, account{address: a})
		j.accounts[a] = e
	}
	return e
}

func (j *Journal) read(a common.Address) *account {
	e := j.entry(a)
	if !e.loaded {
		record := j.source.Account(a)
		e.loaded, e.nonce, e.code = true, record.Nonce, common.BytesToHash(record.Code)
		e.balance.SetBytes(record.Balance)
		e.exists = !e.empty()
		e.first = e.facts
	}
	return e
}

func (j *Journal) change(a common.Address) *account {
	e := j.read(a)
	j.undos = append(j.undos, undo{account: e, facts: e.facts})
	e.exists = true
	return e
}

func (j *Journal) cell(slot Slot) *cell {
	c := j.cells[slot]
	if c == nil {
		c = push(&j.cellList, cell{slot: slot})
		j.cells[slot] = c
	}
	return c
}

func (j *Journal) storedCell(slot Slot) *cell {
	c := j.cell(slot)
	if !c.loaded {
		c.loaded, c.first = true, common.BytesToHash(j.source.Slot(slot))
		c.now = c.first
	}
	return c
}

func (j *Journal) transientCell(slot Slot) *cell {
	c := j.transient[slot]
	if c != nil {
		return c
	}
	if j.transient == nil {
		j.transient = map[Slot]*cell{}
	}
	c = &cell{slot: slot}
	if j.transient[slot] = c; j.shared.fill != nil && slot.Contract == j.shared.contract {
		c.first = j.shared.fill(slot.Key)
		c.now, j.shared.cells = c.first, append(j.shared.cells, c)
	}
	return c
}

func (j *Journal) put(c *cell, word common.Hash) (was common.Hash) {
	j.undos = append(j.undos, undo{cell: c, word: c.now})
	was, c.now = c.now, word
	return was
}

func (j *Journal) warmUp(warm *bool) {
	if !*warm {
		*warm, j.undos = true, append(j.undos, undo{warm: warm})
	}
}

// Snapshot implements [vm.StateDB].
func (j *Journal) Snapshot() int {
	j.marks = append(j.marks, mark{len(j.undos), len(j.logs), j.refund})
	return len(j.marks) - 1
}

// RevertToSnapshot implements [vm.StateDB].
func (j *Journal) RevertToSnapshot(n int) {
	m := j.marks[n]
	for i := len(j.undos) - 1; i >= m.undos; i-- {
		switch u := &j.undos[i]; {
		case u.warm != nil:
			*u.warm = false
		case u.cell != nil:
			u.cell.now = u.word
		default:
			u.account.facts = u.facts
		}
	}
	j.undos, j.logs, j.refund, j.marks = j.undos[:m.undos], j.logs[:m.logs], m.refund, j.marks[:n]
}

// Flush writes what has changed. Since EIP-6780 only a contract that the same transaction has
// created can be destroyed. That has no slots in the tables, so nothing is ever scanned.
func (j *Journal) Flush(w appkit.Writer) {
	for _, c := range j.cellList {
		switch {
		case c.now == c.first, j.accounts[c.slot.Contract] != nil && j.accounts[c.slot.Contract].destroyed:
		case c.now == common.Hash{}:
			Slots.Delete(w, c.slot)
		default:
			Slots.Set(w, c.slot, bytes.TrimLeft(c.now[:], "\x00"))
		}
	}
	for _, e := range j.accountList {
		if e.destroyed {
			e.facts = facts{}
		}
		switch {
		case e.nonce == e.first.nonce && e.balance == e.first.balance && e.code == e.first.code:
		case e.empty():
			Accounts.Delete(w, e.address)
		case e.code == common.Hash{}:
			Accounts.Set(w, e.address, Account{e.nonce, e.balance.Bytes(), nil})
		default:
			if Accounts.Set(w, e.address, Account{e.nonce, e.balance.Bytes(), e.code[:]}); e.code != e.first.code {
				Codes.Set(w, e.code, j.newCode[e.code])
			}
		}
	}
}
