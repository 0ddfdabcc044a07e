package signer

import (
	"crypto"
	"errors"
	"fmt"
	"slices"
)

// This file asks a key in another process, and only for what the strictest guard of such a signer allows.
// That guard is tmkms's. Positions may not fall, and two statements in a row of one round may not name different blocks, whatever their steps.

// ErrRoundUsed is wrapped by the error of a [Remote] that refuses a statement because of what it
// has signed in that round, or in a later one of the same height.
var ErrRoundUsed = errors.New("it has used that round")

// A Remote is a key in another process, which insists on reading what it signs.
type Remote interface {
	crypto.Signer
	// SignStatement returns the statement with a valid signature. It may change the
	// time to that at which it signed the same before, and changes nothing else.
	SignStatement(Statement) (Statement, error)
	// SignOpening is SignStatement for the opening of a recovery. If the remote has used that round, repeated
	// calls come to yield the opening of the first odd round that it has not.
	SignOpening(Statement) (Statement, error)
	// Connected reports whether SignStatement is worth trying. It does not block.
	Connected() bool
}

// forRemote takes a new statement that [Record.decide] has allowed, and makes it nil if the key has named another block in its round.
// A lock forbids a nil prevote, so the key then makes none.
func (r *Record) forRemote(say Statement, released bool) (Statement, error) {
	namesAnother := func(before Statement) bool {
		if _, parted := partingAfter(before); parted && before.IsGranting() {
			return false
		}
		return before.Height == say.Height && before.Round == say.Round && !before.Block.IsNil() && before.Block != say.Block
	}
	if say.Block.IsNil() || !slices.ContainsFunc(r.Signed[:], namesAnother) {
		return say, nil
	}
	if say.Step == Prevote && say.Height == r.Lock.Height && !released {
		return Statement{}, ErrPast
	}
	say.Block = Block{}
	return say, nil
}

// partingAfter returns the nil prevote that goes between a grant, which names a made-up block, and the precommit of its round.
// Its signature is thrown away. There is room for it only where a granted key makes the real prevote.
func partingAfter(s Statement) (parting Statement, ok bool) {
	parting = Statement{Position: Position{Height: s.Height, Round: s.Round, Step: Prevote}, Time: 1}
	return parting, parting.IsFirst()
}

// ask has a remote sign what the record already holds as a question.
func (r *Record) ask(remote Remote, say Statement) (Statement, error) {
	// A remote may remember rounds that every validator has forgotten. Only a recovery that has
	// yet to take its lock may move past them, since the key may have precommitted a block there.
	if r.Recovering && say.Height == r.Abstain+1 {
		said, err := remote.SignOpening(say)
		if err == nil && (said.Round < say.Round || !r.Reserves(said.Position) || !said.IsOpening()) { // as spec/recovery.pml assumes
			err = fmt.Errorf("the %v cannot be this recovery's opening", said.Position)
		}
		return said, err
	}
	said, err := remote.SignStatement(say)
	// If the prevote after a grant has not reached the remote, that refuses the precommit. The caller then asks again.
	if parting, ok := partingAfter(say); ok && (say.IsGranting() && err == nil || say.Step == Precommit && errors.Is(err, ErrRoundUsed)) {
		_, _ = remote.SignStatement(parting)
	}
	if err == nil && said.IsOpening() != say.IsOpening() {
		err = fmt.Errorf("%w: the time that it has signed changes what the statement means", ErrRoundUsed)
	}
	return said, err
}
