package engine

import (
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/rejoin"
)

// This file notices two polkas in the first round of one height. That takes double prevotes by over a third of the power,
// which no signer prevents, since node keys sign them. The chain cannot fork by that, because a certificate still needs a quorum's
// precommits. But it may halt with some validators locked on each block, and a recovery could not tell which of the two it had precommitted.

// rivals reports whether this is a valid block of round 0, and another one is too.
func (v *validBlock) rivals(round int, other format.Hash) bool {
	return v.round() == 0 && round == 0 && v.Block().Hash != other
}

// hearRival takes the valid block of an answer, which may be nil, and fails if that is forged.
func (v *voter) hearRival(shown *wire.Valid) error {
	e := v.engine
	if shown == nil || v.isSplit() {
		return nil
	}
	turn := shown.Turn()
	if turn.Height != e.Newest()+1 || !e.inbox.valid(turn.Height).rivals(turn.Round, shown.Block().Hash) {
		return nil
	}
	if _, err := e.checkValid(shown); err != nil {
		return err
	}
	v.split.Store(uint64(turn.Height))
	e.log.Error(rejoin.WhySplit, "height", turn.Height)
	return nil
}

// isSplit reports whether two such polkas are known at the open height.
func (v *voter) isSplit() bool { return format.Height(v.split.Load()) > v.engine.Newest() }
