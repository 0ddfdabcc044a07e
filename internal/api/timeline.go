package api

// This file tells where a transaction's time went on this node. It notes the time once for each group
// that is admitted and for each sub-block, and works out one transaction's steps only when it is asked.

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/history"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

const (
	// maxLogWords bounds each of the two logs, at 16 MiB. That is two million admissions, or the sub-blocks of 17 minutes under load at 50 ms.
	maxLogWords = 2 << 20
	// entryWords is about the size of an entry by itself.
	entryWords = 8
	// maxSlowHeights bounds the heights of several rounds that a timeline lists.
	maxSlowHeights = 16
)

// A recentLog keeps the newest entries. Those never change, so a reader holds no lock while it searches.
type recentLog[E interface{ words() int }] struct {
	mu      sync.Mutex
	entries []E
	words   int
}

func (l *recentLog[E]) add(e E) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.entries, l.words = append(l.entries, e), l.words+e.words()
	for l.words > maxLogWords {
		l.entries, l.words = l.entries[1:], l.words-l.entries[0].words()
	}
}

func (l *recentLog[E]) all() []E {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.entries
}

// An intake is a group of transactions that went to the lane together.
type intake struct {
	received, admitted int64 // in Unix microseconds
	height             format.Height
	marks              []uint64
}

func (i intake) words() int { return entryWords + len(i.marks) }

// markOf returns 64 bits of an ID's hash, which tell it from the others in the log.
func markOf(id *format.ID) uint64 { return binary.LittleEndian.Uint64(id[len(id)-8:]) }

// An arrival is the moment at which a sub-block's results could be read. The node's own part comes with the decision.
type arrival struct {
	at     int64
	height format.Height
	part   format.Part
	round  uint32
}

func (arrival) words() int { return entryWords }

type timelines struct {
	intakes  recentLog[intake]
	arrivals recentLog[arrival]
}

func (t *timelines) admitted(txs []*format.Tx, received time.Time, height format.Height) {
	if len(txs) == 0 {
		return
	}
	marks := make([]uint64, len(txs))
	for i, tx := range txs {
		marks[i] = markOf(&tx.ID)
	}
	t.intakes.add(intake{received.UnixMicro(), time.Now().UnixMicro(), height, marks})
}

func (t *timelines) announce(s history.Settled) {
	t.arrivals.add(arrival{time.Now().UnixMicro(), s.Certificate.Height, s.Part, uint32(s.Certificate.Round)})
}

// A passage is where a transaction was ordered and settled. Its heights are zero while it has no receipt.
type passage struct {
	ordered, settled format.Height
	part             format.Part
}

// steps returns what the logs have of a transaction, in the order of time.
func (t *timelines) steps(id format.ID, p passage) (steps []*apiv1.Step) {
	add := func(kind apiv1.Step_Kind, at int64, height format.Height, text string, args ...any) {
		steps = append(steps, &apiv1.Step{Kind: kind, TimeUnixUs: at, Height: uint64(height), Text: fmt.Sprintf(text, args...)})
	}
	first, last := p.ordered, p.settled
	intakes := t.intakes.all()
	if i := slices.IndexFunc(intakes, func(in intake) bool { return slices.Contains(in.marks, markOf(&id)) }); i >= 0 {
		in := intakes[i]
		add(apiv1.Step_KIND_RECEIVED, in.received, in.height, "taken from its sender's connection")
		add(apiv1.Step_KIND_ADMITTED, in.admitted, in.height, "checked, and on its way to the other validators")
		if first = min(in.height+1, first); last == 0 {
			first, last = in.height+1, id.Expiry()
		}
	}
	slow := 0
	for _, a := range t.arrivals.all() {
		decided := a.part == format.NodePart
		if a.height < first || a.height > last {
			continue
		}
		if decided && a.round > 0 && slow < maxSlowHeights {
			slow++
			add(apiv1.Step_KIND_SLOW_HEIGHT, a.at, a.height, "height %d took %d rounds", a.height, a.round+1)
		}
		if decided && a.height == p.ordered {
			add(apiv1.Step_KIND_ORDERED, a.at, a.height, "ordered by height %d%s", a.height, afterHeights(p.ordered-first, "that did not have it yet"))
		}
		if a.height == p.settled && a.part == p.part {
			add(apiv1.Step_KIND_SETTLED, a.at, a.height, "has its receipt, of height %d%s", a.height, afterHeights(p.settled-p.ordered, "of waiting for its applications"))
		}
	}
	return steps
}

func afterHeights(count format.Height, what string) string {
	switch count {
	case 0:
		return ""
	case 1:
		return ", after one height " + what
	}
	return fmt.Sprintf(", after %d heights %s", count, what)
}

// GetTimeline implements the service.
func (s *Server) GetTimeline(ctx context.Context, request *connect.Request[apiv1.GetTimelineRequest]) (*connect.Response[apiv1.GetTimelineResponse], error) {
	var id format.ID
	if err := id.UnmarshalText([]byte(request.Msg.GetId())); err != nil {
		return nil, malformed("ID: %v", err)
	}
	release, err := s.work(ctx, polling)
	if err != nil {
		return nil, err
	}
	defer release()
	f, err := s.lookUp(id, s.config.Catchup.Sought)
	if err != nil {
		return nil, err
	}
	var p passage
	if f.State == history.Final {
		r := f.Receipt(false)
		if p = (passage{r.Ordered, r.Height, r.Part}); s.config.Activity != nil {
			if p.ordered, err = s.config.Activity.OrderedAt(r); err != nil {
				return nil, err
			}
		}
	}
	return connect.NewResponse(&apiv1.GetTimelineResponse{Height: uint64(f.AsOf), Validator: s.config.Validator, Steps: s.timelines.steps(id, p)}), nil
}
