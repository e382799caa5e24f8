package datagram

import "slices"

// smallPacket keeps a datagram within the 576 bytes that every IPv4 host must accept.
const smallPacket = 576 - 8 - 20

// A gauge is the size of the packets that a message is cut for.
type gauge uint8

const (
	ordinary gauge = iota
	// large is for jumbo frames.
	large
	// small is for a path that loses ordinary packets.
	small
)

func (g gauge) shardLimit() int {
	return [...]int{ordinary: MaxPacket, large: largePacket, small: smallPacket}[g] - overhead
}

// ExpectOldPeer says whether the peer of the next session is of a release that cannot read small packets.
func (p *Path) ExpectOldPeer(old bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.oldPeer = old
}

// gaugeFor chooses a new message's packets. They are small from the first sign that a path loses ordinary ones, and until a probe has
// passed. That costs a tenth more bytes, whereas waiting for the verdict, and then for TCP, would cost the sub-blocks their block.
func (s *session) gaugeFor(m *Message) gauge {
	if len(m.Data) > small.shardLimit() && s.isNarrow() {
		return small
	}
	return ordinary
}

func (s *session) isNarrow() bool { return s.prober.lostInARow == narrowAfter && !s.oldPeer }

// looksTooLarge reports whether a message's packets may be being lost for their size.
func (m *Message) looksTooLarge() bool {
	_, size := layout(len(m.Data), m.gauge)
	return size > small.shardLimit() && m.losses > 1 && m.delivered == 0
}

// recut gives up a message's packets, which may no longer get through, and queues all of it again in smaller ones.
func (f *flow) recut(m *Message, g gauge) {
	if m.replaced {
		return
	}
	m.replaced = true
	f.queue = slices.DeleteFunc(f.queue, func(queued *Message) bool { return queued == m })
	again := &Message{Data: m.Data, Priority: m.Priority, Context: m.Context, queuedAt: m.queuedAt, gauge: g}
	again.shards, _ = layout(len(m.Data), g)
	f.insert(again)
}

// narrow cuts the messages that wait, or have lost a packet, into small packets.
func (f *flow) narrow() {
	for _, m := range slices.Clone(f.queue) {
		if _, size := layout(len(m.Data), m.gauge); size > small.shardLimit() && m.delivered == 0 {
			f.recut(m, small)
		}
	}
}
