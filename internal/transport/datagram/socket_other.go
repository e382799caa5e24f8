//go:build !linux

package datagram

import "net/netip"

// Listen opens a UDP port.
func Listen(address netip.AddrPort, _ int) (Socket, error) { return listenPortable(address) }
