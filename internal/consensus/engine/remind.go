package engine

import (
	"time"

	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/mesh"
)

// This file shows a fail-back to a machine that cannot greet those who know of it, as when they have moved while its key ran on a spare.
// They can still dial it, but hear nothing from it and take it for down. So they can only push, and cannot call.

// remindRepeat is how long a halt lasts before the first reminders, and between them.
const remindRepeat = time.Second

// remind is called at each tick.
func (r *repair) remind(now time.Time) {
	if now.Sub(later(r.reminded, *r.opened.Load())) < remindRepeat {
		return
	}
	r.reminded = now
	for _, validator := range r.order {
		if last := r.inbox.lastFrom(validator); last.Height > 0 {
			r.network.Send(mesh.Peer(validator), wire.RemindTopic, last.Append(nil))
		}
	}
}

// hearReminder keeps the last of each validator until the next tick, so that a flood costs few checks and displaces no other's.
func (r *repair) hearReminder(from mesh.Peer, message []byte) {
	if s, err := codec.Parse(message, signer.ReadStatement); err == nil && int(from) < len(r.reminders) {
		r.reminders[from].Store(&s)
	}
}

// heedReminders is called at each tick. They matter only while this node is starting.
func (r *repair) heedReminders() {
	_, current := r.greeting.result()
	for validator := range r.reminders {
		if s := r.reminders[validator].Swap(nil); s != nil && !current && !s.IsFirst() && r.signed(r.voter.self, *s) {
			r.voter.hearWitness(s.Position)
		}
	}
}
