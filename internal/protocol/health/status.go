package health

import (
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/chaintime"
	"kestrel/internal/protocol/wire"
)

// A Status is this package's part of what a validator tells all others, and an Ack its part of what differs for each addressee.
type Status struct {
	Heartbeat
	Load Report
}

// An Ack says how the addressee's heartbeats and lane are arriving at the sender.
type Ack struct {
	Echo
	// Received is how far the lane has arrived without a gap, and Lateness how late it is arriving.
	Received chain.Mark
	Lateness time.Duration
}

// Status returns what to tell the peers now.
func (m *Monitor) Status(clock chaintime.Report) Status {
	m.echoesOwed = false
	return Status{Heartbeat{Boot: m.boot, SentAt: m.env.Now, Clock: clock, Reach: m.reach, LostPercent: m.LostPercent()}, m.own}
}

// ToldAll notes that the next Status goes to every peer.
func (m *Monitor) ToldAll() { m.told = m.own }

// OwesEcho reports whether AwaitsEcho holds for any peer.
func (m *Monitor) OwesEcho() bool { return m.echoesOwed }

// AwaitsEcho reports whether a peer has spoken after a silence, and cannot count on us before it has our next status.
// That is no news for the others. On full links many peers seem silent, and a status to all for each would fill those further.
func (m *Monitor) AwaitsEcho(v chain.Validator) bool { return m.progress[v].awaitsEcho }

// Ack returns what to tell one of them, whose lane has arrived up to the mark.
func (m *Monitor) Ack(to chain.Validator, received chain.Mark) Ack {
	m.progress[to].awaitsEcho, m.progress[to].toldAt = false, m.env.Now
	return Ack{m.Peers[to].echoAt(m.env.Now), received, m.flows.lateness(m.env.Now, to)}
}

// Hear takes a peer's status, and reports whether it is that peer's latest.
func (m *Monitor) Hear(from chain.Validator, s *Status, ack *Ack, progress Progress, arrived time.Duration) bool {
	p, silence := &m.progress[from], arrived-m.Peers[from].HeardAt
	if !m.hear(from, s.Heartbeat, ack.Echo, arrived) {
		return false
	}
	m.Uptake.hear(from, p.Last, progress.Last, arrived)
	if p.Progress = progress; silence > SilenceLimit && silence < arrived {
		p.absentAt, p.awaitsEcho, m.echoesOwed = arrived, true, true
	}
	m.Peers[from].StandsAside = s.Load.Backoff > 0 || s.Load.Sheds
	if ack.Lateness > BusyLink/2 {
		p.queuedUntil = arrived + busyMemory
	}
	if m.Peers[from].queue > standingQueue {
		p.queueingUntil = arrived + queueMemory
	}
	// A delay that our heartbeats share counts too. It may be a longer route, but a link that has just filled looks the same.
	due := ack.SentAt + ack.Held + ack.Queued
	m.flows.hear(from, s.Load, acknowledgement{Received: ack.Received, Lateness: ack.Lateness, Due: due, InTouchSince: due + p.absentAt - arrived})
	return true
}

// Append appends the status.
func (s *Status) Append(b []byte) []byte {
	return s.Load.Append(s.Clock.Append(wire.AppendVarints(wire.AppendNumbers(b, s.Boot), wire.Micros(s.SentAt), wire.Micros(s.Reach))))
}

// Read reads what Append wrote.
func (s *Status) Read(d *chain.Decoder) {
	s.Boot, s.SentAt, s.Reach = d.Uint64(), wire.ReadMicros(d), wire.ReadMicros(d)
	s.Clock.Read(d)
	s.Load.Read(d)
}

// Append appends the acknowledgement.
func (a *Ack) Append(b []byte) []byte {
	b = wire.AppendVarints(wire.AppendNumbers(b, a.Boot), wire.Micros(a.SentAt), wire.Micros(a.Held), wire.Micros(a.Queued), wire.Micros(a.Lateness))
	return wire.AppendMark(b, a.Received)
}

// Read reads what Append wrote.
func (a *Ack) Read(d *chain.Decoder) {
	a.Echo = Echo{Boot: d.Uint64(), SentAt: wire.ReadMicros(d), Held: wire.ReadMicros(d), Queued: wire.ReadMicros(d)}
	a.Lateness, a.Received = wire.ReadMicros(d), wire.ReadMark(d)
}

// A PeerView is what has been measured of one validator. It is for the log and the metrics.
type PeerView struct {
	Live bool
	// Silence is the time since its last heartbeat. Reach and Backlog are by its own word.
	Silence, RoundTrip, Reach, Backlog time.Duration
}

// View describes a validator. For ourselves it has only Reach and Backlog.
func (m *Monitor) View(v chain.Validator) PeerView {
	if v == m.Self {
		return PeerView{Reach: m.reach, Backlog: m.own.Backlog}
	}
	p := &m.Peers[v]
	view := PeerView{Live: p.Live, Silence: m.env.Now - p.HeardAt, Reach: p.last.Reach, Backlog: m.flows.peers[v].Backlog}
	if p.Measured() {
		view.RoundTrip = p.RoundTrip()
	}
	return view
}

// Figures returns the last load, and how long a typical peer's heartbeats queue. They too are for the log and the metrics.
func (m *Monitor) Figures() (load Load, queue time.Duration) { return m.load, m.queue }
