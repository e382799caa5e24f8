package devnet

import (
	"fmt"
	"math/rand/v2"
	"net"
)

// Ports are taken from below the range that systems give to outgoing connections.
// Inside it, a port could be handed to a stranger while its node is down.
const (
	lowestFreePort = 10000
	portLimit      = 32768
)

// ports claims TCP ports on loopback for as long as a network runs. The claim is a
// UDP socket with the same number: another devnet sees it even while the node
// is down, and the system releases it however this process ends.
type ports struct {
	next   int
	claims []net.PacketConn
}

func newPorts(first int) *ports {
	if first == 0 {
		first = lowestFreePort + rand.IntN(portLimit-lowestFreePort)
	}
	return &ports{next: first}
}

// claim returns the addresses of the next count free ports.
func (p *ports) claim(count int) ([]string, error) {
	var addresses []string
	var lastErr error
	for tried := 0; len(addresses) < count; tried++ {
		if tried == portLimit {
			return nil, fmt.Errorf("found only %d of %d free ports: %w", len(addresses), count, lastErr)
		}
		if p.next >= portLimit {
			p.next = lowestFreePort
		}
		address := fmt.Sprintf("127.0.0.1:%d", p.next)
		p.next++
		if lastErr = p.try(address); lastErr == nil {
			addresses = append(addresses, address)
		}
	}
	return addresses, nil
}

func (p *ports) try(address string) error {
	claim, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		_ = claim.Close()
		return err
	}
	p.claims = append(p.claims, claim)
	return listener.Close()
}

func (p *ports) release() {
	for _, claim := range p.claims {
		_ = claim.Close()
	}
}

// ClaimPorts returns free addresses on loopback, which no devnet takes until they are released.
func ClaimPorts(count int) (addresses []string, release func(), err error) {
	p := newPorts(0)
	addresses, err = p.claim(count)
	return addresses, p.release, err
}
