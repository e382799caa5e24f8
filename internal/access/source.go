package access

import "net/netip"

// SourceOf returns what a caller without a token is counted as: its IPv4 address, or its IPv6 /64. Whatever does not parse is one source.
func SourceOf(hostPort string) netip.Prefix {
	parsed, _ := netip.ParseAddrPort(hostPort)
	address := parsed.Addr().Unmap()
	source, _ := address.Prefix(min(address.BitLen(), 64))
	return source
}
