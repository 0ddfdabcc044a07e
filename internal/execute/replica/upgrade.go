package replica

import (
	"context"
	"errors"
	"fmt"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
)

// tryBacklog asks an application that cannot undo work for the queued segments that were ordered before its upgrade.
// It answers for those that its earlier program has run in [driver.drain], and refuses any other.
// That must be known before it commits another height, since the earlier program takes no state beyond the halt height.
// Any other application need not be asked. A segment keeps the rules of the height that ordered it, which the program may have dropped.
func (d *driver) tryBacklog(ctx context.Context, info protocol.Info) (refusal protocol.Refusal, _ error) {
	if info.Bundles && info.OldestRules == 0 || info.RulesFrom == 0 || info.Height == 0 {
		return refusal, nil
	}
	if queued, err := d.queuedBelow(info.RulesFrom, info.Height); !queued {
		return refusal, err
	}
	tasks, err := d.node.Queued(info.Height, d.Part)
	if err != nil {
		return refusal, fmt.Errorf("read the backlog of the upgrade: %w", err)
	}
	version := info.Version
	for _, t := range tasks {
		if t.height >= info.RulesFrom {
			break
		}
		if info.Bundles {
			if t.rules < info.OldestRules {
				return protocol.Refusal{Ordered: t.height}, nil
			}
			continue
		}
		response, err := d.process.Execute(ctx, t.request(version, info.Flat))
		if errors.Is(err, protocol.ErrEarlierRules) {
			return protocol.Refusal{Ordered: t.height}, nil
		} else if err != nil {
			return refusal, fmt.Errorf("execute: %w", err)
		}
		version = response.Version
	}
	return refusal, nil
}

// queuedBelow reports whether a segment that was ordered below rulesFrom is still queued after a height.
func (r *Replica) queuedBelow(rulesFrom, height format.Height) (bool, error) {
	record, err := r.history.Record(height)
	if err != nil {
		return false, fmt.Errorf("read the queues of height %d: %w", height, err)
	}
	oldest, err := record.Unsettled(r.history.Book().Network())
	return err == nil && oldest[r.Part] != 0 && oldest[r.Part] < rulesFrom, err
}

// passBacklog lets catch-up replace a state whose backlog is refused by one in which that is settled.
// It returns [errReplaced] if it has.
func (d *driver) passBacklog(ctx context.Context) error {
	info, process, height := d.info, d.refused, d.node.Height()
	if queued, err := d.queuedBelow(info.RulesFrom, height); err != nil {
		return err
	} else if !queued {
		process.refusal.SettledBy = height
	}
	if restored, err := d.catchup.RestoreApplication(ctx, d.Part, process, info.Height); err != nil {
		return err
	} else if restored {
		return errReplaced
	}
	return protocol.ErrEarlierRules
}

// amended is a process whose Info also has what the node has found out, for as long as it has the version that this was met on.
type amended struct {
	protocol.Application
	version   protocol.Version
	refusal   protocol.Refusal
	rulesFrom format.Height
}

func (p amended) Info(ctx context.Context) (protocol.Info, error) {
	info, err := p.Application.Info(ctx)
	if info.Version == p.version {
		info.Refusal = p.refusal
		if p.rulesFrom > info.RulesFrom {
			info.RulesFrom, info.Voted = p.rulesFrom, false
		}
	}
	return info, err
}

// checkRules fails if all the work that is left for a copy at a height has rules which its program lacks.
// Only the driver sets the program, so it may read that without the lock.
func (r *Replica) checkRules(height format.Height) error {
	book := r.history.Book()
	from, lacking := book.FirstWith(r.Part, r.program.NewestRules+1)
	if !lacking || height+1 < from {
		return nil
	}
	// Only this program can run what was ordered before, for an application that has one program at a time.
	if queued, _ := r.queuedBelow(from, height); queued && r.SinglesOnly {
		return nil
	}
	return r.program.CheckRules(book.At(height + 1).Tenant(r.Part).Rules)
}

// outgrows reports whether a task needs the next program, of an application that has one at a time. The lock is held.
func (r *Replica) outgrows(t *Task) bool { return r.SinglesOnly && t.rules > r.program.NewestRules }

// awaitEarlierWork holds back such a step, whose failure tells the operator to replace the program, until all that only
// this program can run is committed. It reports false if the step is dropped first. It takes the lock itself.
func (s *session) awaitEarlierWork(parent, st *step, ordered format.Height) bool {
	r := s.replica
	return r.changed.Await(st.ctx, &r.mu, func() bool {
		return st.needed || s.head == parent && r.committed == s.height && s.height+1 >= ordered
	})
}
