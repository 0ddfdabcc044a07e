// Package reach says how long it may take to connect to an address.
package reach

import (
	"net"
	"net/netip"
	"time"
)

const (
	// handshake allows for two lost packets. A new attempt then recovers sooner than TCP's doubling waits would.
	handshake = 5 * time.Second
	// lookup allows for a resolver's defaults: three name servers, of which each is given 5 s, twice over.
	lookup = 30 * time.Second
)

// Timeout returns how long a dial of HOST:PORT, or of a socket's path, may take. A dial includes the lookup of a name.
// With a shorter limit, one dead name server would fail every attempt, although the next one answers.
func Timeout(address string) time.Duration {
	host, _, err := net.SplitHostPort(address)
	if _, notAnIP := netip.ParseAddr(host); err == nil && notAnIP != nil {
		return lookup + handshake
	}
	return handshake
}
