package main

import (
	"context"
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/cmd/trial/internal/load"
	"tidewater.example/megablock/cmd/trial/internal/rig"
	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/genesis"
)

func followersCommand() *cobra.Command {
	p := new(part)
	cmd := partCommand(p, "followers FILE", "Run this machine's followers, as part of a run on many machines")
	cmd.Flags().IntSliceVar(&p.followers, "index", nil, "which followers to run, by their `places` in --follower-hosts")
	_ = cmd.MarkFlagRequired("index")
	return cmd
}

// takeFollowers settles which followers run here.
func (p *part) takeFollowers() error {
	w := p.workload
	if !p.local() && len(p.followerHosts) != w.Followers {
		return fmt.Errorf("--follower-hosts must name a host for each of %d followers", w.Followers)
	}
	for follower := 0; p.local() && follower < w.Followers; follower++ {
		p.followers = append(p.followers, follower)
	}
	for _, follower := range p.followers {
		if follower < 0 || follower >= w.Followers {
			return fmt.Errorf("--index must be less than the number of followers, %d", w.Followers)
		}
	}
	return nil
}

func (p *part) layOutFollowers(seed string) (err error) {
	var sites []rig.Site
	if p.local() {
		sites, err = rig.LocalSites(p.workload.Followers)
	} else {
		sites, err = rig.FollowerSites(p.followerHosts)
	}
	p.plan.AddFollowers(sites, seed)
	p.plan.FollowerThreads = max(1, runtime.GOMAXPROCS(0)/max(1, len(p.nodes())))
	return err
}

// nodes returns this machine's validators and followers, by their places in the network.
func (p *part) nodes() []int {
	nodes := append([]int(nil), p.validators...)
	for _, follower := range p.followers {
		nodes = append(nodes, p.workload.Nodes()+follower)
	}
	return nodes
}

// dialFollowers gives a client side the client for the streams that enter at followers.
func (p *part) dialFollowers(ctx context.Context, side *clientSide, g *genesis.Genesis) (err error) {
	if p.workload.Followers == 0 {
		return nil
	}
	side.ofFollowers, err = client.New(client.Config{Genesis: g, Endpoints: p.plan.FollowerEndpoints(), Retry: load.Retry(p.workload.Client, workload.DefaultStream())})
	if err == nil {
		context.AfterFunc(ctx, side.ofFollowers.Close)
	}
	return err
}
