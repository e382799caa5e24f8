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
