package sim

import (
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/consensus"
)

// These follow packages peer and datagram.
const (
	// nearRoundTrip is the distance below which Push goes by stream.
	nearRoundTrip = 8 * ms
	// pushPatience is how long Push may wait for a stream before it is dropped.
	pushPatience = time.Second
	// targetLoss is the share of messages that parity may fail to save.
	targetLoss = 1.0 / 5000
	// lossNews is how long after its first lost packet a sender knows that it needs parity.
	lossNews = 300 * ms
	// leastSeenLoss is the loss that a sender measures where only mistakes cause it.
	leastSeenLoss = 0.001
)

// A transport carries messages over the wires as the real one does: each class by datagram or by stream.
type transport struct {
	*wires
	// streams are by sender, then addressee.
	streams [][]streamPair
	// scarce says, by sender, that sub-blocks get no parity.
	scarce []bool
	// recentBytes counts the messages of each class, for the transcript.
	recentBytes [consensus.Bulk + 1]int
}

type streamPair struct{ live, bulk *stream }

func newTransport(w *world) *transport {
	t := &transport{wires: newWires(w), streams: make([][]streamPair, w.size), scarce: make([]bool, w.size)}
	for from := range chain.Validator(w.size) {
		for to := range chain.Validator(w.size) {
			t.streams[from] = append(t.streams[from], streamPair{newStream(t.wires, from, to), newStream(t.wires, from, to)})
		}
	}
	return t
}

// carry calls deliver when a message of this size has arrived whole, unless it is lost.
func (t *transport) carry(from, to chain.Validator, class consensus.Class, size int, deliver func()) {
	t.recentBytes[class] += size
	streams, near := t.streams[from][to], 2*t.latency[from][to] < nearRoundTrip
	switch blocked := t.w.scenario.udpBlocked; {
	case class == consensus.Bulk:
		streams.bulk.send(size, deliver)
	case class == consensus.Push && (near || blocked):
		streams.live.sendSpare(size, deliver)
	case class == consensus.Reliable || blocked:
		streams.live.send(size, deliver)
	default:
		t.sendDatagrams(from, to, size, class == consensus.Urgent || class == consensus.Push && !t.scarce[from], deliver)
	}
}

// sendDatagrams cuts a message into equal shards. With parity it arrives once any that many of its packets have.
func (t *transport) sendDatagrams(from, to chain.Validator, size int, protect bool, deliver func()) {
	shards := (size + packetPayload - 1) / packetPayload
	packets, missing := shards, shards
	if lost := t.firstLoss[from]; protect && lost != 0 && t.w.now > lost+lossNews {
		packets += parityFor(shards, max(t.w.scenario.loss, leastSeenLoss))
	}
	arrive := func() {
		if missing--; missing == 0 {
			deliver()
		}
	}
	for range packets {
		t.send(from, to, size/shards, arrive)
	}
}

// parityFor returns how many more packets bring the chance of losing a message down to targetLoss.
func parityFor(shards int, loss float64) (parity int) {
	// The chance is about that of losing exactly one packet more than the parity.
	for chance := float64(shards) * loss; chance > targetLoss && parity < 2+shards/4; {
		parity++
		chance *= float64(shards+parity) / float64(parity+1) * loss
	}
	return parity
}
