//go:build !linux

package datagram

import (
	"net"
	"net/netip"
)

// Listen opens a UDP port.
func Listen(address netip.AddrPort, _ int) (Socket, error) {
	return listen(net.ListenConfig{}, address)
}
