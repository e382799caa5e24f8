package health

import (
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/wire"
)

// paymentBytes is what one copy of a purchase takes of a link, with its share of the headers.
const paymentBytes = 165

// measureLink drives the prober, and returns the Load's LinkCapacity.
func (m *Monitor) measureLink(live []chain.Validator) float64 {
	if len(live) == 0 || m.load.IsOverdue() || m.load.HasBusyLinks() || m.Flow.BacksOff() {
		m.prober.doubt(m.env.Now)
		return 0
	}
	// The way to a close neighbour says nothing of the link out of our site.
	peers := slices.DeleteFunc(slices.Clone(live), func(v chain.Validator) bool {
		return m.Peers[v].Distance() < m.load.RoundTrip/2 || !m.hasGoodLinks(v)
	})
	if steady := slices.DeleteFunc(slices.Clone(peers), func(v chain.Validator) bool { return m.Peers[v].Limps }); len(steady) > 0 {
		peers = steady
	}
	var queue time.Duration // a train waits behind what our lane has just sent
	if capacity := m.linkCapacity(len(live)); capacity > 0 {
		queue = time.Duration(m.flows.justSent(m.env.Now) / capacity * float64(time.Second))
	}
	m.prober.step(m.env.Now, peers, func(v chain.Validator) time.Duration { return m.Peers[v].RoundTrip() + m.Peers[v].stallSlack() + queue })
	return borneOut(m.linkCapacity(len(live)), m.load.Sent)
}

// borneOut raises a capacity that probes have found to what the lane's traffic shows. Busy hosts make
// a fast link seem several times slower to a probe, but a link that hardly delays sub-blocks is far from full.
func borneOut(probed float64, sent Flow) float64 {
	if probed == 0 || sent.Lateness > BusyLink/3 {
		return probed
	}
	return max(probed, 2*sent.Rate)
}

func (m *Monitor) linkCapacity(peers int) float64 {
	// A busy lane sends a copy to one peer in five, which relay it, and to two proposers. A burst's first sub-blocks get a few more.
	copies := min(peers, (peers+4)/5+3)
	return m.prober.speed() / paymentBytes / float64(copies)
}

// HearProbe takes a peer's probe.
func (m *Monitor) HearProbe(from chain.Validator, probe *Probe, arrived time.Duration) {
	if probe.role == probeAnswer {
		m.prober.hear(m.env.Now, from, probe)
	} else if answer, due := m.progress[from].stopwatch.hear(probe, arrived); due {
		answer.whole, answer.tail = m.stalls.netOf(answer.whole, arrived), m.stalls.netOf(answer.tail, arrived)
		m.env.Send(from, wire.Urgent, answer.encode())
	}
}
