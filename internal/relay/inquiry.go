package relay

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/relay/pass"
)

// Only its sponsor knows whether a pass's member is still one. So a node that feeds a follower sends an inquiry,
// which is a nonce and the pass, by way of its own sources. The sponsor signs its answer together with that.
// If it is silent, the validator on the way answers by the sponsor's last [roll]. Without any answer, nobody is admitted.
const (
	// inquireEvery is how often it does, and inquiryTimeout how long it waits. A newcomer waits longer than that.
	inquireEvery, inquiryTimeout = 5 * time.Second, askTimeout / 2
	// maxInquiries bounds those that one validator has open at another, so that followers cannot use up its calls there.
	maxInquiries = 2
	// maxFindings bounds the members of whom a node remembers the answer.
	maxFindings = 1 << 14

	inquiryDomain = "megablock member of a pass\x00"
)

var (
	errRemoved = errors.New("the validator that gave the pass no longer has its member")
	errUnheard = errors.New("this node has yet to hear whether the validator that gave the pass still has its member")
)

// A membership is a member at one validator. Another may give the same name to someone else.
type membership struct {
	sponsor format.Address
	member  string
}

// A verdict is an answer to an inquiry. Its zero value is none.
type verdict struct {
	given, removed bool
	firstHand      bool // it is the sponsor's own
}

// after returns what holds once v has followed last. A roll may be older than the sponsor's own word of a removal.
func (v verdict) after(last verdict) verdict {
	if !v.given || !v.firstHand && last.firstHand && last.removed {
		return last
	}
	return v
}

func (v verdict) refusal() error {
	switch {
	case !v.given:
		return errUnheard
	case v.removed:
		return errRemoved
	}
	return nil
}

type finding struct {
	verdict
	asked time.Time
	// waiting is a newcomer's pass on which no verdict came in time.
	waiting *pass.Pass
}

// findings are safe for concurrent use.
type findings struct {
	mu sync.Mutex
	of map[membership]finding
}

func (f *findings) get(p *pass.Pass) finding {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.of[membership{p.Sponsor, p.Member}]
}

func (f *findings) note(p *pass.Pass, v verdict, newcomer bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	m := membership{p.Sponsor, p.Member}
	next := finding{verdict: v.after(f.of[m].verdict), asked: time.Now()}
	if newcomer && !next.given {
		next.waiting = p
	}
	if f.of == nil || len(f.of) >= maxFindings {
		f.of = map[membership]finding{}
	}
	f.of[m] = next
}

func (f *findings) waiting() (passes []*pass.Pass) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, found := range f.of {
		if found.waiting != nil {
			passes = append(passes, found.waiting)
		}
	}
	return passes
}

// admit returns a pass that holds now, and whose member has not been removed. It waits for the sponsor
// only if that could let a newcomer in or keep it out: [Relay.watchPasses] sees to those who are seated.
func (r *Relay) admit(ctx context.Context, encoded []byte) (*pass.Pass, error) {
	p, err := r.checkPass(encoded)
	if err != nil {
		return nil, err
	}
	if r.sponsors(p) {
		if r.hasRemoved(p) {
			return nil, errRemoved
		}
		return p, nil
	}
	if last := r.findings.get(p); !last.given || time.Since(last.asked) > inquireEvery && (last.removed || !r.feeds(p)) {
		r.inquire(ctx, p, true)
	}
	if err := r.findings.get(p).refusal(); err != nil {
		return nil, err
	}
	return p, nil
}

func (r *Relay) feeds(p *pass.Pass) bool {
	return slices.ContainsFunc(r.desk.seated(time.Now()), func(seated *pass.Pass) bool { return seated.Follower == p.Follower })
}

func (r *Relay) sponsors(p *pass.Pass) bool {
	return r.sources == nil && p.Sponsor == format.AddressOf(r.config.Key())
}

// hasRemoved is for the sponsor.
func (r *Relay) hasRemoved(p *pass.Pass) bool {
	return !r.audience.ServesAnyone() && !slices.ContainsFunc(r.audience.Members(), func(name string) bool { return pass.Name(name) == p.Member })
}

// watchPasses inquires after the followers that this node feeds or has kept waiting, until ctx ends.
func (r *Relay) watchPasses(ctx context.Context) {
	for wait.Sleep(ctx, inquireEvery) {
		var inquiries sync.WaitGroup
		for _, p := range append(r.desk.seated(time.Now()), r.findings.waiting()...) {
			if !r.sponsors(p) {
				inquiries.Go(func() { r.inquire(ctx, p, false) })
			}
		}
		inquiries.Wait()
	}
}

// inquire notes the verdict on a pass. It notes nothing if ctx ends, which the follower could bring about.
func (r *Relay) inquire(ctx context.Context, p *pass.Pass, newcomer bool) {
	var nonce format.Hash
	_, _ = rand.Read(nonce[:]) // It never fails.
	inquiry, timeout := slices.Concat(nonce[:], p.Bytes), stampTimeout
	if newcomer {
		timeout = inquiryTimeout
	}
	answer, _ := r.pursue(ctx, p, inquiry, timeout)
	if ctx.Err() == nil {
		r.findings.note(p, r.verdictOf(p, inquiry, answer), newcomer)
	}
}

// verdictOf checks an answer, which is a signature, and then the signer's key unless that is the sponsor.
func (r *Relay) verdictOf(p *pass.Pass, inquiry, answer []byte) verdict {
	signer := p.Sponsor
	if len(answer) == ed25519.SignatureSize+len(signer) {
		answer, signer = answer[:ed25519.SignatureSize], format.Address(answer[ed25519.SignatureSize:])
	}
	for _, removed := range []bool{false, true} {
		if r.config.Book.Now().SlotOf(signer) >= 0 && ed25519.Verify(signer[:], r.answerTo(inquiry, removed), answer) {
			return verdict{given: true, removed: removed, firstHand: signer == p.Sponsor}
		}
	}
	return verdict{}
}

// pursue returns the answer to an inquiry into another's pass.
func (r *Relay) pursue(ctx context.Context, p *pass.Pass, inquiry []byte, timeout time.Duration) ([]byte, error) {
	answer, err := r.forward(ctx, p, inquiry, timeout)
	if err == nil || r.sources != nil {
		return answer, err
	}
	// A sponsor whose release knows no inquiries ends no pass before its time.
	l := r.rolls.get(p.Sponsor)
	if l == nil && !r.audience.ServesAnyone() && !errors.Is(err, mesh.ErrNotServed) {
		return nil, err
	}
	key := r.config.Key()
	self := format.AddressOf(key)
	return append(ed25519.Sign(key, r.answerTo(inquiry, l != nil && l.hasRemoved(p))), self[:]...), nil
}

// forward takes an inquiry a step toward the sponsor.
func (r *Relay) forward(ctx context.Context, p *pass.Pass, inquiry []byte, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	slot := r.config.Book.Now().SlotOf(p.Sponsor)
	to, found := mesh.Peer(slot), slot >= 0
	if r.sources != nil {
		to, found = r.sources.pick()
	}
	if !found || to == r.Self() {
		return nil, mesh.ErrDown
	}
	if r.sources == nil {
		if err := r.inquiring[to].Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer r.inquiring[to].Release(1)
	}
	return r.Call(ctx, to, topicInquiry, inquiry)
}

// answerTo returns what an answer signs.
func (r *Relay) answerTo(inquiry []byte, removed bool) []byte {
	return codec.AppendBool(slices.Concat([]byte(inquiryDomain), r.network[:], inquiry), removed)
}

func (r *Relay) answerInquiry(ctx context.Context, from mesh.Peer, inquiry []byte) ([]byte, error) {
	p, err := r.checkPass(inquiry[min(len(inquiry), len(format.Hash{})):])
	switch {
	case err != nil:
		return nil, err
	case r.sponsors(p):
		return ed25519.Sign(r.config.Key(), r.answerTo(inquiry, r.hasRemoved(p))), nil
	case int(from) < r.config.Book.Slots():
		return nil, errors.New("this validator has not given that pass")
	}
	return r.pursue(ctx, p, inquiry, stampTimeout)
}
