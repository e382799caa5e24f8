package datagram

import (
	"bytes"
	"slices"
	"time"

	"kestrel/internal/transport/congestion"
)

const (
	// patience is how long a message may wait for the window. After that it is too late for its block, or has been fetched elsewhere.
	patience = time.Second
	// nameSize is how many bytes at its end tell one message from another.
	nameSize = 32
)

// A Priority says when a message may leave.
type Priority uint8

const (
	// Immediate messages leave at once, whatever the congestion window, and are never sent again.
	Immediate Priority = iota
	// Requested messages wait for room in the window, and their lost packets are sent again. They must end in a signature or a hash,
	// because a request may be for something that is already on its way: a message that ends in the same bytes is then only moved up.
	Requested
	// Pushed messages are like Requested ones, but wait behind those.
	Pushed
)

// A Message is one to be sent. It is a probe if it has no data.
type Message struct {
	Data     []byte
	Priority Priority
	// Protect asks for as much parity as the path's loss calls for.
	Protect bool
	// Discards says that the messages which wait for the window, or for an acknowledgement, are no longer wanted. Nor are probes, for a while.
	Discards bool
	// Context is the caller's own.
	Context any

	queuedAt time.Time
	// first is the sequence number of its first packet, once that has left.
	first uint64
	// It has so many data and parity shards, of which those before next have been sent. lost are to be sent again.
	shards, parity, next int
	lost                 []int
	// spare is how many more of its packets may be lost before one must be sent again.
	spare int
	// These count its packets that were lost, and that have arrived.
	losses, delivered int
	gauge             gauge
	// replaced says that a copy in smaller packets has taken its place.
	replaced bool
	// cut holds the shards' bytes. Only the goroutine that writes packets touches it.
	cut [][]byte
}

func (m *Message) shard(index int) []byte {
	if m.cut == nil {
		m.cut = split(m.Data, m.gauge, m.parity)
	}
	return m.cut[index]
}

func (m *Message) sameAs(other *Message) bool {
	return bytes.HasSuffix(other.Data, m.Data[max(len(m.Data)-nameSize, 0):])
}

// pending reports whether it has a shard to send now. Parity is not worth waiting for, since by then a loss would be known.
func (m *Message) pending(now time.Time) bool {
	return len(m.lost) > 0 || m.next < m.shards || m.next < m.shards+m.parity && now.Equal(m.queuedAt)
}

// expired reports whether it is too old to send. One that has begun gets longer, or a lasting overload would cut every message short.
func (m *Message) expired(now time.Time) bool {
	age := now.Sub(m.queuedAt)
	return age > 2*patience || age > patience && m.next == 0
}

// take returns the shard to send next.
func (m *Message) take() (index int) {
	if len(m.lost) > 0 {
		index, m.lost = m.lost[0], m.lost[1:]
		return index
	}
	if m.next++; m.next > m.shards {
		m.spare++
	}
	return m.next - 1
}

// A flow holds a session's messages that are under congestion control, until they have arrived or are too old to matter.
//
// It needs no timers. Heartbeats and probes share its sequence numbers and carry acknowledgements too,
// so the next one each way shows that the last packet was lost, or makes up for a lost acknowledgement.
type flow struct {
	window congestion.Window
	// queue is in order of priority, and then of age.
	queue []*Message
	// flying are the packets that no acknowledgement has covered yet, in order, and inFlight is their size.
	flying   []sentPacket
	inFlight int
	// unasked counts the bytes sent since a packet last asked for a prompt acknowledgement.
	unasked int
	// lostLarge says that the latest acknowledgement lacked a large packet.
	lostLarge bool
}

type sentPacket struct {
	congestion.Packet
	sequence uint64
	message  *Message
	index    int
}

func (f *flow) add(m *Message) {
	f.queue = slices.DeleteFunc(f.queue, func(old *Message) bool { return old.expired(m.queuedAt) })
	if m.Priority == Requested {
		if i := slices.IndexFunc(f.queue, m.sameAs); i >= 0 {
			m = f.queue[i]
			m.Priority, f.queue = Requested, slices.Delete(f.queue, i, i+1)
		} else if slices.ContainsFunc(f.flying, func(p sentPacket) bool { return m.sameAs(p.message) }) {
			return
		}
	}
	f.insert(m)
}

// discard gives up every message. What is in flight is forgotten too, so that none of it is sent again.
func (f *flow) discard() { *f = flow{window: f.window} }

func (f *flow) insert(m *Message) {
	at := slices.IndexFunc(f.queue, func(other *Message) bool {
		return other.Priority > m.Priority || other.Priority == m.Priority && other.queuedAt.After(m.queuedAt)
	})
	if at < 0 {
		at = len(f.queue)
	}
	f.queue = slices.Insert(f.queue, at, m)
}

// ready returns the message whose turn it is, if the window has room for one of its packets.
func (f *flow) ready(now time.Time) *Message {
	for len(f.queue) > 0 && (!f.queue[0].pending(now) || f.queue[0].expired(now)) {
		f.queue = slices.Delete(f.queue, 0, 1)
	}
	if len(f.queue) == 0 {
		return nil
	}
	if _, size := layout(len(f.queue[0].Data), f.queue[0].gauge); f.inFlight > 0 && f.inFlight+size > f.window.Size() {
		return nil
	}
	return f.queue[0]
}

// sent notes a packet that is leaving, and reports whether it should ask for a prompt acknowledgement.
// None does while the window is under half full, so on a healthy path acknowledgements cost no packets of their own.
func (f *flow) sent(now time.Time, p *Packet) (ask bool) {
	size, window := p.Size-overhead, f.window.Size()
	f.inFlight, f.unasked = f.inFlight+size, f.unasked+size
	sent := congestion.Packet{Size: size, InFlight: f.inFlight, SentAt: now, Waited: now.Sub(p.Message.queuedAt)}
	f.flying = append(f.flying, sentPacket{sent, p.sequence, p.Message, p.index})
	if ask = 2*f.inFlight > window && f.unasked >= max(window/4, 2*size) || f.inFlight+size > window; ask {
		f.unasked = 0
	}
	return ask
}

// acknowledge takes the peer's word on all packets up to the highest that it has. It reports whether a message has lost one, and not its first.
func (f *flow) acknowledge(now time.Time, highest uint64, a acknowledgement) (lostAgain bool) {
	if f.lostLarge = false; a.rerouted {
		f.window.Restore()
	}
	feedback, covered := congestion.Feedback{Queued: a.queued, Overflowing: a.overflowing()}, 0
	for ; covered < len(f.flying) && f.flying[covered].sequence <= highest; covered++ {
		p := f.flying[covered]
		p.InFlight, f.inFlight = max(p.InFlight, f.inFlight), f.inFlight-p.Size
		if !a.lacks(highest - p.sequence) {
			p.message.delivered++
			f.window.Delivered(now, p.Packet, feedback)
			continue
		}
		f.window.Lost(now, p.Packet, feedback)
		p.message.losses++
		lostAgain = lostAgain || p.message.losses > 1
		if m := p.message; m.gauge == large || m.replaced {
			f.lostLarge = f.lostLarge || m.gauge == large
			f.recut(m, ordinary)
		} else if m.spare > 0 {
			m.spare--
		} else if m.lost = append(m.lost, p.index); !slices.Contains(f.queue, m) {
			f.insert(m)
		}
	}
	f.flying = slices.Delete(f.flying, 0, covered)
	return lostAgain
}
