package rig

import (
	"fmt"
	"net"
	"strconv"
	"strings"

	"tidewater.example/megablock/internal/testnet"
)

const (
	// BasePort is the first port of the first validator on a host.
	BasePort = 7400
	// portsPerSite is how many ports a validator may use, counting from its first.
	portsPerSite = 5
)

// A Site is where a validator is to be found.
type Site struct {
	Mesh, API string // as peers and clients dial them
	Admin     string
	// A validator that is ever degraded listens on these, behind relays that
	// take its place at Mesh and API.
	InnerMesh, InnerAPI string
}

// LocalSites returns sites on free ports of this machine.
func LocalSites(count int) ([]Site, error) {
	free, err := testnet.FreeAddresses(portsPerSite * count)
	if err != nil {
		return nil, err
	}
	sites := make([]Site, count)
	for i := range sites {
		a := free[portsPerSite*i:]
		sites[i] = Site{a[0], a[1], a[2], a[3], a[4]}
	}
	return sites, nil
}

// HostSites returns a site for each HOST or HOST:PORT. Validators that share a
// host, and name no port, take consecutive ports from [BasePort].
func HostSites(hosts []string) ([]Site, error) {
	var sites []Site
	sharing := map[string]int{}
	for _, entry := range hosts {
		host, portText, explicit := strings.Cut(entry, ":")
		first := BasePort + portsPerSite*sharing[host]
		sharing[host]++
		if explicit {
			port, err := strconv.ParseUint(portText, 10, 16)
			if err != nil {
				return nil, fmt.Errorf("host %q: want HOST or HOST:PORT", entry)
			}
			first = int(port)
		}
		at := func(host string, offset int) string { return net.JoinHostPort(host, strconv.Itoa(first+offset)) }
		const loopback = "127.0.0.1"
		sites = append(sites, Site{at(host, 0), at(host, 1), at(loopback, 2), at(loopback, 3), at(loopback, 4)})
	}
	return sites, nil
}
