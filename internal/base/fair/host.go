package fair

import "net/netip"

// HostOf names the host behind an IP address and port. Anyone with one IPv6 address
// has a whole /64 of them. All that are no such address count as one host.
func HostOf(address string) string {
	parsed, _ := netip.ParseAddrPort(address)
	ip := parsed.Addr().Unmap()
	if ip.Is6() {
		return netip.PrefixFrom(ip, 64).Masked().String()
	}
	return ip.String()
}
