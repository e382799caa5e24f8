package datagram

import (
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/internal/transport/rtt"
)

// A State says how far datagrams get through to a peer. Later states are better.
type State uint8

const (
	// Unproven means that there are no keys, or that nothing has ever arrived under them.
	Unproven State = iota
	// Silent means that datagrams used to arrive, but none has for a second.
	Silent
	// Hearing means that the peer's datagrams arrive, with no sign that ours do.
	Hearing
	// Working means that datagrams get through both ways.
	Working
)

// lapse is how long a sign of life counts. Even an idle peer sends several probes in this time.
const lapse = time.Second

// Status describes a Path at one moment.
type Status struct {
	State     State
	RoundTrip rtt.Estimate
	Loss      float64 // the share of our packets that were lost, for any reason, in the last ten seconds or so
}

// A Path is the datagram route to one peer. Its measurements outlive any one session.
// Its methods are safe for concurrent use.
type Path struct {
	endpoint       *Endpoint
	peer           int
	inbox          inbox
	sent, received atomic.Uint64

	mutex sync.Mutex
	// The two ends do not change keys at the same moment, so the previous session can still receive.
	current, previous *session
	roundTrip         rtt.Estimate
	loss              lossEstimate
}

// Open starts a session with a fresh secret, which the peer must be given too. The end that knows
// where the other listens gives that address. The other end gives none, and replies to wherever
// authentic packets come from, which works through NAT. If the peer calls Unlink in this
// session, onUnlinked is called once. It must not block, or call the Path.
func (p *Path) Open(secret *[SecretSize]byte, address netip.AddrPort, onUnlinked func()) error {
	in, err := newCipher(secret, p.peer, p.endpoint.self)
	if err != nil {
		return err
	}
	out, err := newCipher(secret, p.endpoint.self, p.peer)
	if err != nil {
		return err
	}
	p.mutex.Lock()
	p.previous = p.current
	p.current = &session{in: in, out: out, address: address, follows: !address.IsValid(), onUnlinked: onUnlinked}
	p.mutex.Unlock()
	p.probe()
	return nil
}

// Unlink tells the peer, in every further packet of this session, that we have given up the connection that its secret came from.
func (p *Path) Unlink() {
	p.mutex.Lock()
	if p.current != nil {
		p.current.unlinked = true
	}
	p.mutex.Unlock()
	p.probe()
}

// ForgetPrevious stops accepting datagrams under the secret that Open has replaced.
func (p *Path) ForgetPrevious() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.previous = nil
}

// End forgets the keys, and waits until what has arrived is delivered. Nothing more is until the next Open.
func (p *Path) End() {
	p.mutex.Lock()
	p.current, p.previous = nil, nil
	p.mutex.Unlock()
	p.inbox.flush()
}

// Send queues a message, which must not be empty or change afterwards. It never blocks.
// With protect, the message gets as much parity as the path's loss calls for.
func (p *Path) Send(message []byte, protect bool) {
	if len(message) > MaxMessage {
		panic(fmt.Sprintf("datagram: a message of %d bytes can never be sent", len(message)))
	}
	p.endpoint.sender.enqueue(outgoing{p, message, protect})
}

// probe sends a packet that holds only feedback.
func (p *Path) probe() { p.Send(nil, false) }

// Status describes the path just now.
func (p *Path) Status() Status {
	now := time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return Status{State: p.current.state(now), RoundTrip: p.roundTrip, Loss: p.loss.all.value()}
}

// Traffic returns the bytes of UDP payload so far.
func (p *Path) Traffic() (sent, received uint64) { return p.sent.Load(), p.received.Load() }

// handle takes a datagram that claims to come from the peer. Unless it is authentic and new, it changes nothing.
func (p *Path) handle(ssrc uint32, datagram []byte, from netip.AddrPort) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	s := p.current
	if s != nil && s.in.ssrc != ssrc {
		s = p.previous
	}
	if s == nil || s.in.ssrc != ssrc {
		return
	}
	packet, ok := s.in.open(datagram)
	if !ok {
		return
	}
	p.received.Add(uint64(len(datagram)))
	if s == p.current {
		p.measure(&packet, from)
	}
	if message := s.assembler.add(&packet); message != nil {
		p.inbox.put(message)
	}
}

func (p *Path) measure(packet *packet, from netip.AddrPort) {
	s, now := p.current, time.Now()
	clock, before := p.endpoint.clock(now), s.state(now)
	if !s.arrived(now, clock, packet, from) {
		return
	}
	if packet.hasEcho && packet.index == 0 { // a message's other shards repeat its echo
		p.roundTrip.Add(now, clock.sub(packet.echo))
	}
	if packet.counts != s.reported {
		p.loss.add(now, s.reported, packet.counts)
		s.reported = packet.counts
	}
	if s.state(now) > before {
		p.probe() // so that the peer learns within one round trip that the path works
	}
}

// A plan says how one message is to be sent.
type plan struct {
	cipher  *cipher
	address netip.AddrPort
	header  packet
	parity  int
	clean   bool // no loss of any kind has been seen lately
}

// plan reserves sequence numbers for a message. It fails if there is no session, or no address yet.
func (p *Path) plan(message []byte, protect bool, pooledLoss float64) (plan, bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	s, now := p.current, time.Now()
	if s == nil || !s.address.IsValid() {
		return plan{}, false
	}
	shards, _ := layout(len(message))
	loss, parity := max(p.loss.random(), pooledLoss), 0
	if protect {
		parity = parityFor(shards, loss)
	}
	header := s.header(now, p.endpoint.clock(now), shards+parity)
	header.length = len(message)
	return plan{s.out, s.address, header, parity, loss == 0 && p.loss.all.value() == 0}, true
}

// review returns whether the path needs a probe, and its loss if the peer is reporting that.
func (p *Path) review(now time.Time) (idle bool, loss *lossEstimate) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current.state(now) == Working {
		estimate := p.loss
		loss = &estimate
	}
	return p.current != nil && now.Sub(p.current.sent) >= idleAfter, loss
}
