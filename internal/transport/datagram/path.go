package datagram

import (
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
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
	// Faulty means that some get through both ways, but too many of ours do not, and no queue explains that.
	Faulty
	// Quiet means that they got through both ways a moment ago, but the peer's next sign of that is overdue.
	Quiet
	// Working means that datagrams get through both ways.
	Working
)

// lapse is how long a sign of life counts. Even an idle peer sends several probes in this time.
const lapse = time.Second

// On a healthy path a packet comes with every heartbeat, and an echo with every second one at least. These are a little longer
// than that, and still short of the silence that makes a validator a suspect.
const packetOverdue, echoOverdue = 160 * time.Millisecond, 280 * time.Millisecond

// Status describes a Path at one moment.
type Status struct {
	State     State
	RoundTrip time.Duration // without any queue
	Loss      float64       // the share of our packets that were lost, for any reason, in the last ten seconds or so
}

// A Path is the datagram route to one peer. Its measurements outlive any one session.
// Its methods are safe for concurrent use.
type Path struct {
	endpoint       *Endpoint
	peer           int
	inbox          inbox
	sent, received atomic.Uint64

	mutex sync.Mutex
	meter Meter
	// oldPeer is for the next session.
	oldPeer bool
	// The two ends do not change keys at the same moment, so the previous session can still receive.
	previous *session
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
	p.previous = p.meter.current
	p.meter.current = &session{in: in, out: out, address: address, follows: !address.IsValid(), oldPeer: p.oldPeer, onUnlinked: onUnlinked}
	p.mutex.Unlock()
	p.probe()
	return nil
}

// Unlink tells the peer, in every further packet of this session, that we have given up the connection that its secret came from.
func (p *Path) Unlink() {
	p.mutex.Lock()
	if p.meter.current != nil {
		p.meter.current.unlinked = true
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
	p.meter.current, p.previous = nil, nil
	p.mutex.Unlock()
	p.inbox.flush()
}

// Send queues a message, whose data must not be empty or change afterwards. It never blocks.
func (p *Path) Send(message Message) {
	if len(message.Data) > MaxMessage {
		panic(fmt.Sprintf("datagram: a message of %d bytes can never be sent", len(message.Data)))
	}
	p.endpoint.sender.enqueue(outgoing{p, &message})
}

// probe sends a packet that holds only feedback.
func (p *Path) probe() { p.Send(Message{}) }

// Status describes the path just now.
func (p *Path) Status() Status {
	now := time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.meter.StatusAt(now)
}

// Waiting returns the bytes of the messages that wait for the congestion window.
func (p *Path) Waiting() (size int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if s := p.meter.current; s != nil {
		for _, m := range s.flow.queue {
			size += len(m.Data)
		}
	}
	return size
}

// Traffic returns the bytes of UDP payload so far.
func (p *Path) Traffic() (sent, received uint64) { return p.sent.Load(), p.received.Load() }

// handle takes a datagram that claims to come from the peer. Unless it is authentic and new, it changes nothing.
func (p *Path) handle(ssrc uint32, datagram []byte, from netip.AddrPort, unread time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	s := p.meter.current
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
	if s == p.meter.current {
		newest, wake := p.meter.measure(time.Now(), unread, &packet)
		if newest && s.follows {
			s.address = from
		}
		if wake {
			p.endpoint.sender.enqueue(outgoing{path: p})
		}
	}
	if message := s.assembler.add(&packet); message != nil {
		p.inbox.put(message)
	}
}

// take gives the meter a message, or nil, and appends the packets that may leave now, with what it takes to send them.
// It drops the message if there is no session, or no address yet.
func (p *Path) take(packets []Packet, message *Message, pooledLoss float64) ([]Packet, *cipher, netip.AddrPort) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	s := p.meter.current
	if s == nil || !s.address.IsValid() {
		return packets, nil, netip.AddrPort{}
	}
	return p.meter.Send(packets, time.Now(), message, pooledLoss), s.out, s.address
}

func (p *Path) review(now time.Time, pool *Pool) (idle bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.meter.Review(now, pool)
}
