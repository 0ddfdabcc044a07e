package rig

import (
	"fmt"
	"net"
	"strconv"
	"strings"

	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/internal/node/testnet"
)

const (
	// The first ports of the first validator on a host, and of the first applications.
	basePort, applicationBasePort = 7400, 9400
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

// A Place is a host, and the first of some consecutive ports there.
type Place struct {
	Host string
	Port int
}

// places returns a place for each HOST or HOST:PORT. Those that share a host, and
// name no port, follow each other from base.
func places(hosts []string, base, ports int) ([]Place, error) {
	var list []Place
	sharing := map[string]int{}
	for _, entry := range hosts {
		host, portText, explicit := strings.Cut(entry, ":")
		first := base + ports*sharing[host]
		sharing[host]++
		if explicit {
			port, err := strconv.ParseUint(portText, 10, 16)
			if err != nil {
				return nil, fmt.Errorf("host %q: want HOST or HOST:PORT", entry)
			}
			first = int(port)
		}
		list = append(list, Place{host, first})
	}
	return list, nil
}

func (p Place) address(offset int) string {
	return net.JoinHostPort(p.Host, strconv.Itoa(p.Port+offset))
}

// HostSites returns a validator's site for each HOST or HOST:PORT.
func HostSites(hosts []string) ([]Site, error) { return hostSites(hosts, basePort) }

func hostSites(hosts []string, base int) (sites []Site, err error) {
	list, err := places(hosts, base, portsPerSite)
	for _, outer := range list {
		inner := Place{"127.0.0.1", outer.Port}
		sites = append(sites, Site{outer.address(0), outer.address(1), inner.address(2), inner.address(3), inner.address(4)})
	}
	return sites, err
}

// ApplicationSites returns a place for a validator's applications for each HOST or HOST:PORT.
func ApplicationSites(hosts []string) ([]Place, error) {
	return places(hosts, applicationBasePort, workload.AppCount)
}
