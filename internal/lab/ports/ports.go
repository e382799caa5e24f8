// Package ports hands out ports, for both TCP and UDP, on loopback that stay their holder's while nothing
// listens on them, so that a stopped node can come back, and no stranger answers for it.
package ports

import (
	"fmt"
	"math/rand/v2"
	"net"
)

// Ports are taken from below the range that systems give to outgoing connections
// and to listeners that ask for any port.
const (
	lowest = 10000
	limit  = 32768
)

// blocked is the one among them that browsers and Node refuse to call.
const blocked = 10080

// Claims holds ports until Release. A claim is a UDP socket whose number is higher by limit,
// which leaves the port itself to the node. Other processes see the claim even while the
// node is down, and the system releases it however this process ends.
type Claims struct {
	next int
	held []net.PacketConn
}

// From starts the search for free ports at first, or anywhere if that is zero.
func From(first int) *Claims {
	if first == 0 {
		first = lowest + rand.IntN(limit-lowest)
	}
	return &Claims{next: first}
}

// Addresses claims the next count free ports.
func (c *Claims) Addresses(count int) (addresses []string, err error) {
	for range count {
		listener, err := c.Listen()
		if err != nil {
			return nil, err
		}
		addresses = append(addresses, listener.Addr().String())
		if err := listener.Close(); err != nil {
			return nil, err
		}
	}
	return addresses, nil
}

// Listen claims the next free port, and listens on it.
func (c *Claims) Listen() (listener net.Listener, err error) {
	for range limit {
		if c.next >= limit {
			c.next = lowest
		}
		listener, err = c.try(c.next)
		c.next++
		if err == nil {
			return listener, nil
		}
	}
	return nil, fmt.Errorf("no port is free: %w", err)
}

func (c *Claims) try(port int) (net.Listener, error) {
	if port == blocked {
		return nil, fmt.Errorf("browsers refuse port %d", port)
	}
	claim, err := net.ListenPacket("udp", loopback(port+limit))
	if err != nil {
		return nil, err
	}
	listener, err := listenIfUDPIsFree(loopback(port))
	if err != nil {
		_ = claim.Close()
		return nil, err
	}
	c.held = append(c.held, claim)
	return listener, nil
}

func listenIfUDPIsFree(address string) (net.Listener, error) {
	trial, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	_ = trial.Close()
	return net.Listen("tcp", address)
}

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

// Release gives up every claim.
func (c *Claims) Release() {
	for _, claim := range c.held {
		_ = claim.Close()
	}
}
