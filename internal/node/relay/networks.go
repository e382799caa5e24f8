package relay

import (
	"errors"
	"net/netip"
	"slices"
)

// Networks are the addresses at which the tree's nodes run. They keep strangers from choosing whom a
// node dials: a node passes on an advertised address only from a caller inside them, and apart from its
// seeds dials only addresses inside them. Empty stands for the loopback and private networks.
type Networks []netip.Prefix

// errUntrusted is the error about an address that gossip gave, and that lies outside the Networks.
var errUntrusted = errors.New("the address is not a seed, and is outside --trusted-networks")

// errUnnamed is the error about a neighbour that wants the token, and was not shown it.
var errUnnamed = errors.New("it needs a token, and ours is shown only to the seeds until --trusted-networks is set")

// Contain takes an IP address and a port.
func (n Networks) Contain(hostPort string) bool {
	parsed, _ := netip.ParseAddrPort(hostPort) // No network contains what does not parse.
	address := parsed.Addr().Unmap()
	if len(n) == 0 {
		return address.IsLoopback() || address.IsPrivate()
	}
	return slices.ContainsFunc(n, func(p netip.Prefix) bool { return p.Contains(address) })
}

// checkDial sees the address that a name resolved to, so DNS cannot get around it.
func (n Networks) checkDial(hostPort string) error {
	if !n.Contain(hostPort) {
		return errUntrusted
	}
	return nil
}
