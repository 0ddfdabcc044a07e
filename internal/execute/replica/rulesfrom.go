package replica

import (
	"context"
	"errors"
	"sync"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/mesh"
)

// A program whose results changed at a halt should name the height after that. One that has not been told differs when it
// replays an earlier height. So before it dissents over such a height, the validators are asked what their programs name.

const (
	// inquiryTime is for validators whose applications are away. It begins once enough are connected to run the chain.
	inquiryTime = 10 * time.Second
	// askAgainAfter is the pause after a validator has given no answer.
	askAgainAfter = 200 * time.Millisecond
)

// RulesFrom returns the height after the halt at which the copy's results changed, or zero. It fails until the program is known.
func (r *Replica) RulesFrom() (format.Height, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.program == protocol.Info{}:
		return 0, errors.New("the application has not answered yet")
	case r.program.Voted:
		return 0, nil
	}
	return r.program.RulesFrom, nil
}

var errOtherRules = errors.New("its program lacks the rules of the heights before an upgrade")

// informed returns the process, with what the validators have told of its rules.
func (d *driver) informed() protocol.Application {
	if d.told.rulesFrom == 0 {
		return d.process
	}
	return d.told
}

// hasOtherRules reports whether a height on which the copy differs is excused, since it was run before an upgrade.
// The session must then end, and the next takes the program for one that lacks the rules.
func (d *driver) hasOtherRules(s *session, height format.Height) bool {
	// A validator that differs on a current height must stop voting at once. A follower has time to ask.
	if d.askRulesFrom == nil || d.dissenting() != 0 || d.peers != nil && height > max(s.foundAt, d.node.Missed()) {
		return false
	}
	from := d.inquire(s.ctx, height)
	if from == 0 {
		return s.ctx.Err() != nil // The next session asks again.
	}
	if from > d.haltHeight { // Its operator runs the earlier program already.
		return d.runAnew(s, height)
	}
	info, err := d.process.Info(s.ctx)
	if err == nil {
		d.log.Warn("the validators' programs have other rules since an upgrade, and this one does not say so: see 'Upgrading' in docs/run/operations.md", "rules_from", from)
		d.told = amended{Application: d.process, version: info.Version, rulesFrom: from}
	}
	return true
}

// runAnew has an application that cannot undo work take back what a later program may have run at a height, as
// 'megablock replay' would. It reports whether the next session is to compare again, which it does once.
func (d *driver) runAnew(s *session, height format.Height) bool {
	tasks, _, err := d.node.Decided(height, d.Part)
	if !d.SinglesOnly || d.ranAnew || err != nil || len(tasks) == 0 {
		return false
	}
	d.ranAnew = true
	d.log.Warn("a later program may have run this height, so it is run again", "height", height)
	request := tasks[0].request(s.head.version, false) // The flat form has no traces.
	request.Trace = true
	if _, err = d.process.Execute(s.ctx, request); err != nil {
		d.log.Warn("the height cannot be run again", "error", err)
	}
	return err == nil || s.ctx.Err() != nil
}

// inquire returns the first height of the validators' rules if that is credibly above height, and otherwise zero.
func (r *Replica) inquire(ctx context.Context, height format.Height) format.Height {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type word struct {
		slot int
		from format.Height
		err  error
	}
	roster := r.history.Book().Now()
	words, heard, reached := make(chan word), map[int]format.Height{}, map[int]bool{}
	// A follower may reach only one validator. A lie costs it an alarm, and it still checks the state that it imports.
	needed, enough := int64(1), int64(1)
	if r.peers != nil {
		self := int(r.peers.Self())
		needed, enough, heard[self], reached[self] = roster.Credible(), roster.Quorum(), 0, true
	}
	for slot := range roster {
		if _, self := heard[slot]; self || roster.Power(slot) == 0 {
			continue
		}
		asking.Go(func() {
			for asks := true; asks; asks = wait.Sleep(ctx, askAgainAfter) {
				from, err := r.askRulesFrom(ctx, mesh.Peer(slot), r.Part)
				select {
				case words <- word{slot, from, err}:
				case <-ctx.Done():
				}
				if err == nil {
					return
				}
			}
		})
	}
	for deadline := (<-chan time.Time)(nil); ; {
		if deadline == nil && roster.Sum(func(slot int) bool { return reached[slot] }) >= enough {
			deadline = time.After(inquiryTime)
		}
		if from, known := rulesFromOf(roster, heard, needed, height); known {
			return from
		}
		select {
		case w := <-words:
			if reached[w.slot] = !errors.Is(w.err, mesh.ErrDown); w.err == nil {
				heard[w.slot] = w.from
			}
		case <-deadline:
			return 0
		case <-ctx.Done():
			return 0
		}
	}
}

// rulesFromOf returns the highest first height of rules above height that the needed power vouches
// for. Zero is known to be the answer once the denials would make a quorum.
func rulesFromOf(roster genesis.Roster, heard map[int]format.Height, needed int64, height format.Height) (from format.Height, known bool) {
	for _, claim := range heard {
		if claim > max(from, height) && roster.Sum(func(slot int) bool { return heard[slot] >= claim }) >= needed {
			from = claim
		}
	}
	denials := roster.Sum(func(slot int) bool {
		claim, answered := heard[slot]
		return answered && claim <= height
	})
	return from, from != 0 || denials >= roster.Quorum()
}
