package rig

import (
	"encoding/hex"
	"fmt"
	"os"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/node/testnet"
	"tidewater.example/megablock/internal/relay/pass"
)

// followerBasePort is the first port of the first follower on a host.
const followerBasePort = 11400

// FollowerSites is [HostSites] for followers.
func FollowerSites(hosts []string) ([]Site, error) { return hostSites(hosts, followerBasePort) }

// AddFollowers appends a follower at each site to the plan's network. No validator lists them.
func (p *Plan) AddFollowers(sites []Site, seed string) {
	p.followerSites = sites
	for i, site := range sites {
		name, spec := fmt.Sprint("follower", i), testnet.NodeSpec{Mesh: site.Mesh, API: site.API, Admin: site.Admin}
		p.Network.Nodes = append(p.Network.Nodes, testnet.Node{Name: name, Config: spec.Config(), NodeKey: testnet.Key(seed, name)})
	}
}

// FollowerEndpoints returns where a client reaches each follower. Only a real network puts followers at a distance.
func (p *Plan) FollowerEndpoints() (endpoints []client.Endpoint) {
	for _, site := range p.followerSites {
		endpoints = append(endpoints, client.Endpoint{URL: "http://" + site.API})
	}
	return endpoints
}

func (k *Keeper) follows() bool { return k.index >= k.plan.Workload.Nodes() }

func (k *Keeper) site() Site {
	if k.follows() {
		return k.plan.followerSites[k.index-k.plan.Workload.Nodes()]
	}
	return k.plan.Sites[k.index]
}

func (k *Keeper) String() string { return k.plan.Workload.NodeName(k.index) }

// writePass admits a follower as the one node of a member. The validators take turns as sponsors.
func (k *Keeper) writePass() error {
	if !k.follows() {
		return nil
	}
	g, nodes := k.plan.Network.Genesis, k.plan.Network.Nodes
	p := pass.Pass{Follower: format.AddressOf(nodes[k.index].NodeKey), Address: k.site().Mesh, Member: nodes[k.index].Name, Expiry: g.Time.Add(pass.Life)}
	encoded := pass.Issue(g.Hash(), nodes[k.index%len(g.Validators)].NodeKey, p)
	return os.WriteFile(k.home.PassFile(), hex.AppendEncode(nil, encoded), 0o600)
}
