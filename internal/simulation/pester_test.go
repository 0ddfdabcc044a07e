package simulation

import (
	"bytes"
	"context"
	"slices"
	"time"

	"tidewater.example/megablock/internal/mesh"
)

const (
	// A siege goes on for so long after the last honest request.
	siegeLinger = time.Second
	// siegePause is the least time between two requests of one caller, and siegeRequests
	// bounds an adversary's requests in a run. Both keep a seed cheap.
	siegePause    = 20 * ms
	siegeRequests = 4000
)

// A service is one topic at one node.
type service struct {
	server *node
	topic  mesh.Topic
}

// A pest asks honest nodes for whatever costs them most, while other honest nodes need them.
// It knows no format. It repeats requests that it has overheard, tries their neighbours, and
// keeps to the one that has brought the longest reply.
type pest struct {
	callers  int // at each service
	requests int // so far
	heard    map[mesh.Topic][][]byte
	dearest  map[mesh.Topic]pricedRequest
	needed   map[service]time.Time // when an honest node last called; absent unless it is besieged
}

type pricedRequest struct {
	request []byte
	price   int
}

func newPest(d dice) pest {
	return pest{
		callers: pick(d, 2, 4, 8),
		heard:   map[mesh.Topic][][]byte{}, dearest: map[mesh.Topic]pricedRequest{}, needed: map[service]time.Time{},
	}
}

// eavesdrop is told of each call between honest nodes.
func (a *adversary) eavesdrop(s service, request []byte) {
	if a.vices&pesters == 0 || s.topic.Class == mesh.Votes && !a.oneIn(50) {
		return
	}
	a.pest.heard[s.topic] = append(a.pest.heard[s.topic], request)
	_, besieged := a.pest.needed[s]
	if a.pest.needed[s] = time.Now(); !besieged {
		go a.besiege(s)
	}
}

func (a *adversary) besiege(s service) {
	a.count("vice: " + pesters.String())
	ctx, cancel := context.WithCancel(a.ctx)
	defer cancel()
	for range a.pest.callers {
		go func() {
			for a.pest.requests < siegeRequests && sleep(ctx, siegePause) {
				a.pester(ctx, s)
			}
		}()
	}
	for sleep(ctx, siegeLinger/4) && time.Since(a.pest.needed[s]) < siegeLinger {
	}
	delete(a.pest.needed, s)
}

func (a *adversary) pester(ctx context.Context, s service) {
	if !a.running() {
		return
	}
	a.pest.requests++
	request := a.pest.dearest[s.topic].request
	if request == nil || a.oneIn(3) {
		request = pick(a.dice, a.pest.heard[s.topic]...)
	}
	if a.oneIn(4) {
		request = a.neighbour(request)
	}
	reply, _ := a.life.endpoint.Call(ctx, s.server.peer, s.topic, request)
	if dearest := a.pest.dearest[s.topic]; len(reply) > dearest.price || slices.Equal(request, dearest.request) {
		a.pest.dearest[s.topic] = pricedRequest{request, len(reply)}
	}
}

// neighbour returns a message in which one byte is a little more or less.
func (a *adversary) neighbour(original []byte) []byte {
	b := bytes.Clone(original)
	if len(b) > 0 {
		b[a.IntN(len(b))] += pick[byte](a.dice, 1, 2, 255)
	}
	return b
}

// mishear makes a liar answer, truly, a question next to the one that it was asked.
func (a *adversary) mishear(request []byte) []byte {
	if len(request) < 64 && a.does(lies, 2) {
		return a.neighbour(request)
	}
	return request
}
