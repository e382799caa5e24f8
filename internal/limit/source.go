// Package limit bounds what callers can cost a server: their connections, their rate, and what they do at once.
// It knows nothing of what is being served. Its types are safe for concurrent use, unless they say otherwise.
package limit

import "net/netip"

// SourceOf returns what a caller without a token is counted as: its IPv4 address, or its IPv6 /64. Whatever does not parse is one source.
func SourceOf(hostPort string) netip.Prefix {
	parsed, _ := netip.ParseAddrPort(hostPort)
	address := parsed.Addr().Unmap()
	source, _ := address.Prefix(min(address.BitLen(), 64))
	return source
}

// subnetOf returns a source's IPv4 /24, or its IPv6 /48, which is what one customer may be given.
func subnetOf(source netip.Prefix) netip.Prefix {
	bits := 48
	if source.Addr().Is4() {
		bits = 24
	}
	subnet, _ := source.Addr().Prefix(bits)
	return subnet
}

// isInside reports whether nobody on the internet can call from there.
func isInside(from netip.Prefix) bool { return from.Addr().IsLoopback() || from.Addr().IsPrivate() }
