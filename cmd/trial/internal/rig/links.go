package rig

import (
	"context"
	"fmt"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/cmd/trial/internal/link"
	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/internal/node/config"
)

// Relays are some relays that run together.
type Relays []link.Relay

// add listens at an address, and returns the one that it got.
func (rs *Relays) add(listen, target string, forth, back link.Route) (string, error) {
	listener, err := net.Listen("tcp", listen)
	if err != nil {
		return "", fmt.Errorf("open a relay: %w", err)
	}
	*rs = append(*rs, link.Relay{Listener: listener, Target: target, Forth: forth, Back: back})
	return listener.Addr().String(), nil
}

// Run relays until ctx ends.
func (rs Relays) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, relay := range rs {
		group.Go(func() error { return relay.Run(ctx) })
	}
	return group.Wait()
}

// Close frees the relays' ports, whether or not they ever ran.
func (rs Relays) Close() {
	for _, relay := range rs {
		relay.Listener.Close()
	}
}

const anyPort = "127.0.0.1:0"

// delay returns what the rig must add to a message between two regions.
func (p *Plan) delay(from, to int) time.Duration {
	if p.RealDelay {
		return 0
	}
	return p.Workload.Network.Delay(from, to)
}

// Endpoints returns where a client in a region reaches each validator, and adds
// the relays that this takes. Where validators join there are none: the client must find them itself.
func (p *Plan) Endpoints(region int, relays *Relays) ([]client.Endpoint, error) {
	if p.Workload.Nodes() > p.Workload.Validators {
		return nil, nil
	}
	var endpoints []client.Endpoint
	for validator, site := range p.Sites {
		address := site.API
		if delay := p.delay(region, validator); delay > 0 {
			route := link.Route{{}}
			route[0].Set(link.Conditions{Delay: delay})
			var err error
			if address, err = relays.add(anyPort, site.API, route, route); err != nil {
				return nil, err
			}
		}
		endpoints = append(endpoints, client.Endpoint{URL: "http://" + address, Validator: p.Network.Nodes[validator].Name})
	}
	return endpoints, nil
}

// relayed reports whether anything ever acts on the connections that one
// validator dials to another.
func (p *Plan) relayed(all faults, from, to int) bool {
	return from != to && from < p.Workload.Nodes() && (p.delay(from, to) > 0 || all.cut(from, to) || all.cut(to, from) || len(all.on(from, workload.Degrade)) > 0)
}

// Descriptors estimates the file descriptors that keeping some validators takes.
func (p *Plan) Descriptors(validators []int) int {
	// A listener, and both ends of a connection for each of the mesh's three classes.
	const perRelay, perValidator = 7, 32
	all, count := faultsOf(p.Workload), perValidator*len(validators)
	for _, from := range validators {
		for to := range p.Sites {
			if p.relayed(all, from, to) {
				count += perRelay
			}
		}
	}
	return count
}

// links is one validator's side of the network. Distance and partitions act on
// the connections that it dials, in both directions, so every connection has
// one keeper. Its own degradation acts on those and on all that it accepts.
// Other connections are direct.
type links struct {
	plan            *Plan
	self            int
	relays          Relays
	to, from        []link.Path // by peer
	egress, ingress link.Path
}

// newLinks opens the relays that a validator needs, and points its configuration at them.
func newLinks(plan *Plan, self int, all faults, c *config.Config) (l *links, err error) {
	n := len(plan.Sites)
	l = &links{plan: plan, self: self, to: make([]link.Path, n), from: make([]link.Path, n)}
	l.set(nil)
	var out, in link.Route
	if len(all.on(self, workload.Degrade)) > 0 {
		out, in = link.Route{&l.egress}, link.Route{&l.ingress}
		site := plan.Sites[self]
		if _, err := l.relays.add(c.Mesh.Listen, site.InnerMesh, in, out); err != nil {
			return l, err
		}
		if _, err := l.relays.add(c.API.Listen, site.InnerAPI, in, out); err != nil {
			return l, err
		}
		c.Mesh.Listen, c.API.Listen = site.InnerMesh, site.InnerAPI
	}
	if founders := plan.Workload.Validators; self >= founders && self < n { // It needs one address once those of the genesis have left.
		c.Mesh.Seeds = []string{plan.Sites[founders+(self+1)%founders].Mesh}
	}
	c.Mesh.Dial = map[string]string{}
	for peer, site := range plan.Sites {
		if !plan.relayed(all, self, peer) {
			continue
		}
		forth, back := append(link.Route{&l.to[peer]}, out...), append(link.Route{&l.from[peer]}, in...)
		if c.Mesh.Dial[plan.Network.Nodes[peer].Name], err = l.relays.add(anyPort, site.Mesh, forth, back); err != nil {
			return l, err
		}
	}
	return l, nil
}

// set brings the links into line with the faults in force. As with netem, delay
// and loss act on what a degraded validator sends; its cap acts each way.
func (l *links) set(active faults) {
	for peer := range l.to {
		delay := l.plan.delay(l.self, peer)
		l.to[peer].Set(link.Conditions{Delay: delay, Cut: active.cut(l.self, peer)})
		l.from[peer].Set(link.Conditions{Delay: delay, Cut: active.cut(peer, l.self)})
	}
	var c link.Conditions
	for _, f := range active.on(l.self, workload.Degrade) {
		c.Delay += f.Delay.Duration()
		c.Loss = 1 - (1-c.Loss)*(1-f.Loss)
		if f.Mbit > 0 && (c.Mbit == 0 || f.Mbit < c.Mbit) {
			c.Mbit = f.Mbit
		}
	}
	c.RoundTrip = l.plan.Workload.Network.RTT.Duration() + c.Delay
	l.egress.Set(c)
	l.ingress.Set(link.Conditions{Mbit: c.Mbit})
}

// writes counts the writes so far on the paths that a fault acts on.
func (l *links) writes(f *fault) (count uint64) {
	if f.Action == workload.Degrade {
		return l.egress.Writes() + l.ingress.Writes()
	}
	for peer := range l.to {
		if f.cuts(l.self, peer) {
			count += l.to[peer].Writes()
		}
		if f.cuts(peer, l.self) {
			count += l.from[peer].Writes()
		}
	}
	return count
}
