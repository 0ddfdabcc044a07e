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
const (
	// inquireEvery is how often it does, and inquiryTimeout how long it waits. A newcomer waits longer than that.
	inquireEvery, inquiryTimeout = 5 * time.Second, askTimeout / 2
	// maxInquiries bounds those that one validator has open at another, so that followers cannot use up its calls there.
	maxInquiries = 2
	// maxFindings bounds the members of whom a node remembers the answer.
	maxFindings = 1 << 14

	inquiryDomain = "megablock member of a pass\x00"
)

var errRemoved = errors.New("the validator that gave the pass no longer has its member")

// A membership is a member at one validator. Another may give the same name to someone else.
type membership struct {
	sponsor format.Address
	member  string
}

// A finding is the sponsor's last answer. Without one a pass holds, or followers would depend on a single validator.
type finding struct {
	removed bool
	asked   time.Time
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

func (f *findings) note(p *pass.Pass, removed, answered bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	m := membership{p.Sponsor, p.Member}
	if !answered {
		removed = f.of[m].removed
	}
	if f.of == nil || len(f.of) >= maxFindings {
		f.of = map[membership]finding{}
	}
	f.of[m] = finding{removed, time.Now()}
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
	if last := r.findings.get(p); last.asked.IsZero() || time.Since(last.asked) > inquireEvery && (last.removed || !r.feeds(p)) {
		r.inquire(ctx, p, inquiryTimeout)
	}
	if r.findings.get(p).removed {
		return nil, errRemoved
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
	return !r.audience.ServesAnyone() && !r.audience.HasMember(p.Member)
}

// watchPasses inquires after the followers that this node feeds, until ctx ends.
func (r *Relay) watchPasses(ctx context.Context) {
	for wait.Sleep(ctx, inquireEvery) {
		var inquiries sync.WaitGroup
		for _, p := range r.desk.seated(time.Now()) {
			if !r.sponsors(p) {
				inquiries.Go(func() { r.inquire(ctx, p, stampTimeout) })
			}
		}
		inquiries.Wait()
	}
}

// inquire notes what the sponsor of a pass says. It notes nothing if ctx ends, which the follower could bring about.
func (r *Relay) inquire(ctx context.Context, p *pass.Pass, timeout time.Duration) {
	var nonce format.Hash
	_, _ = rand.Read(nonce[:]) // It never fails.
	inquiry := slices.Concat(nonce[:], p.Bytes)
	signature, _ := r.forward(ctx, p, inquiry, timeout)
	says := func(removed bool) bool { return ed25519.Verify(p.Sponsor[:], r.answerTo(inquiry, removed), signature) }
	if ctx.Err() == nil {
		stands := says(false)
		r.findings.note(p, !stands, stands || says(true))
	}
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

// answerTo returns what the sponsor signs.
func (r *Relay) answerTo(inquiry []byte, removed bool) []byte {
	return codec.AppendBool(slices.Concat([]byte(inquiryDomain), r.network[:], inquiry), removed)
}

// answerInquiry replies with the sponsor's signature.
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
	return r.forward(ctx, p, inquiry, stampTimeout)
}
