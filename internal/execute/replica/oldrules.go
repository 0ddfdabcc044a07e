package replica

import (
	"context"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
)

// inquiryPatience is how long queries wait for the validators' word. Without that they are answered, as they are while no validator runs.
const inquiryPatience = 500 * time.Millisecond

// An inquiry asks the validators, once in a session, from which height their programs have their rules.
type inquiry struct {
	patience context.Context // ends with the answer, or after inquiryPatience
	from     format.Height   // zero until then; the replica's lock guards it
}

// CheckQuery refuses a named query from before an upgrade of which the validators' programs know, and this node's does not.
// The program that has inherited that state would compute the answer by other rules than the height had.
func (r *Replica) CheckQuery(ctx context.Context, q protocol.QueryRequest) error {
	asked := r.inquiryFor(q)
	if asked == nil {
		return nil
	}
	select {
	case <-asked.patience.Done():
	case <-ctx.Done():
		return ctx.Err()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if asked.from > min(r.committed+1, r.haltHeight) { // This may be the earlier program.
		return nil
	}
	return protocol.Info{RulesFrom: asked.from, NewestRules: q.Rules}.CheckQuery(q)
}

// inquiryFor returns the inquiry that bears on a query, which it begins if need be, or nil.
func (r *Replica) inquiryFor(q protocol.QueryRequest) *inquiry {
	if r.askRulesFrom == nil || len(q.Key)+len(q.Keys) > 0 {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.session
	if s == nil || q.Height > r.program.Height || r.program.RulesFrom != 0 && !r.program.Voted {
		return nil
	}
	if s.inquiry == nil {
		patience, end := context.WithTimeout(s.ctx, inquiryPatience)
		s.inquiry = &inquiry{patience: patience}
		go func() {
			defer end()
			from := r.inquire(s.ctx, 0)
			r.mu.Lock()
			defer r.mu.Unlock()
			s.inquiry.from = from
		}()
	}
	return s.inquiry
}
