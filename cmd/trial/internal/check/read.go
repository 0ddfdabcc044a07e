package check

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/cmd/trial/internal/model"
	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/format"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

const (
	// probers is how many heights may be probed at once. Others go without.
	probers = 4
	// callTimeout bounds one call to a validator.
	callTimeout = 3 * time.Second
)

// A reading is an answer that a client accepted, or that a validator gave the checker.
type reading struct {
	record.Read
	source string
	// bundle, unless zero, wrote the key at the height of the answer.
	bundle format.ID
}

func (r reading) key() model.Key { return model.Key{App: r.App, Bytes: r.Key} }

// openReads counts the reads under way by the first height that may answer them. In a
// stall one takes many seconds, and its answer must still be checked.
type openReads struct {
	mu   sync.Mutex
	from map[format.Height]int
}

func (o *openReads) add(from format.Height, count int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.from == nil {
		o.from = map[format.Height]int{}
	}
	if o.from[from] += count; o.from[from] == 0 {
		delete(o.from, from)
	}
}

func (o *openReads) oldest() format.Height {
	o.mu.Lock()
	defer o.mu.Unlock()
	oldest := format.Height(math.MaxInt64)
	for from := range o.from {
		oldest = min(oldest, from)
	}
	return oldest
}

// checkHeight holds an answer to the height that its question named.
func (r *replay) checkHeight(read reading) {
	switch {
	case read.Height < max(read.MinHeight, read.AtHeight):
		r.findings.violate(record.RuleAgreement, "a stale read from %s: the answer is of height %d, and the question asked for %d",
			read.source, read.Height, max(read.MinHeight, read.AtHeight))
	case read.AtHeight != 0 && read.Height != read.AtHeight:
		r.findings.violate(record.RuleModel, "a read from %s at height %d was answered at %d", read.source, read.AtHeight, read.Height)
	}
}

// hear judges a reading as soon as the model has reached its height.
func (r *replay) hear(read reading) {
	r.checkHeight(read)
	switch {
	case read.Key == nil && read.Manifest == nil && read.Account == nil && !read.Unsettled:
		// It claims nothing, and its height may be a liar's.
	case read.Height <= r.model.Height():
		r.judge(read)
	case r.counts.waiting == maxQueued:
		r.findings.abandon("more than %d reads wait for the checker to reach their heights", maxQueued)
	default:
		r.waiting[read.Height] = append(r.waiting[read.Height], read)
		r.counts.waiting++
	}
}

func (r *replay) judge(read reading) {
	if read.Account != nil {
		r.judgeHistory(read)
		return
	}
	r.counts.reads++
	switch {
	case read.Key != nil:
		r.judgeValue(read)
	case read.Manifest != nil:
		r.judgeRoots(read.source, read.Height, record.RootOf(read.Manifest))
	case read.Unsettled:
		if settled := r.outbox.settledAt(read.ID); settled != 0 && settled <= read.Height {
			r.findings.violate(record.RuleFinality, "a lookup found no receipt for %s as of height %d, and height %d settled it", read.ID, read.Height, settled)
		}
	}
}

func (r *replay) judgeRoots(source string, height format.Height, root record.Root) {
	if height == 0 || root != r.roots[height-1] {
		r.findings.violate(record.RuleAgreement, "the roots of height %d from %s are not the committed ones", height, source)
	}
}

// judgeValue returns how much more money the value holds than it should.
func (r *replay) judgeValue(read reading) (excess model.Amounts) {
	key := read.key()
	want, err := r.model.Read(key, read.Height)
	if errors.Is(err, model.ErrForgotten) && read.Repeats != nil { // The model has judged that one.
		want, err = read.Repeats.Value, nil
	}
	if err != nil {
		r.findings.lapse("a read from %s at height %d could not be checked at height %d: %v", read.source, read.Height, r.model.Height(), err)
	}
	if err != nil || bytes.Equal(read.Value, want) {
		return excess
	}
	r.findings.violate(record.RuleModel, "at height %d, %s from %s is [%s], and in the model [%s]", read.Height, key, read.source, show(read.Value), show(want))
	if read.bundle != (format.ID{}) && !r.findings.forked.Load() {
		if before, err := r.model.Read(key, read.Height-1); err == nil && bytes.Equal(read.Value, before) {
			r.findings.violate(record.RuleAtomicity, "the bundle %s applied at height %d, and on %s left %s unchanged", read.bundle, read.Height, read.source, key)
		}
	}
	return r.model.Worth(key, read.Value).Minus(r.model.Worth(key, want))
}

func show(value []byte) string {
	if values, err := format.ParseValues(value); err == nil {
		return values.String()
	}
	return fmt.Sprintf("%x", value)
}

// A probe is the keys that one single and one bundle of a height wrote.
type probe struct {
	height             format.Height
	bySingle, byBundle []model.Key
	bundle             format.ID
}

func (c *Checker) probeAll(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case p := <-c.probes:
			if honest := c.validators.honest; len(honest) > 0 {
				c.probe(ctx, honest[rand.IntN(len(honest))], p)
			}
			c.asked.add(p.height-1, -1)
		}
	}
}

// probe reads the keys at their very height, which shows that a bundle applied
// there in all its applications. Then it asks for a height that the validator
// is unlikely to have, which must make it wait or refuse. A validator under a
// fault may well not answer, and that is no finding.
func (c *Checker) probe(ctx context.Context, v *validator, p probe) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	ask := func(key model.Key, question record.Read, bundle format.ID) {
		if read, err := v.read(ctx, key, question); err == nil {
			read.bundle = bundle
			c.readings.put(read, c.findings)
		}
	}
	for _, key := range p.byBundle {
		ask(key, record.Read{AtHeight: p.height}, p.bundle)
	}
	for i, key := range p.bySingle {
		if i > 0 {
			ask(key, record.Read{AtHeight: p.height}, format.ID{})
		}
	}
	if len(p.bySingle) > 0 {
		ask(p.bySingle[0], record.Read{MinHeight: p.height + 1}, format.ID{})
	}
}

// read asks for a key at the heights that the question gives.
func (v *validator) read(ctx context.Context, key model.Key, question record.Read) (reading, error) {
	reply, err := v.Query(ctx, connect.NewRequest(&apiv1.QueryRequest{
		Application: key.App, Question: &apiv1.QueryRequest_Key{Key: key.Bytes},
		Height: uint64(question.AtHeight), MinHeight: uint64(question.MinHeight),
	}))
	if err != nil {
		return reading{}, err
	}
	read := reading{Read: question, source: v.String()}
	read.App, read.Key, read.Height, read.Value = key.App, key.Bytes, format.Height(reply.Msg.GetHeight()), reply.Msg.GetValue()
	return read, nil
}
