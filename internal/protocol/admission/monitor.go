package admission

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"kestrel/chain"
)

// throughputWindow spans a whole number of partial blocks, because lanes send in bursts on their beat.
const throughputWindow = 2 * chain.PartialInterval

// fullQueue is how long statuses wait on the way when the links count as full.
const fullQueue = 50 * time.Millisecond

// A Report is what a validator tells all the others about its load, in every status.
type Report struct {
	// Backlog is how long the work that waits for its processors and its disk will take.
	Backlog time.Duration
	// Queue is how long a typical peer's messages are waiting in the network's queues on their way to it.
	Queue time.Duration
	// Throughput is how many payments a second it is getting through.
	Throughput float64
	// Sending says that its lane has sent something lately. LaneDelay is then how late that reaches the others.
	Sending   bool
	LaneDelay time.Duration
	// Demand is how many payments a second its lane would like to admit.
	Demand float64
	// Recovering says that it is late because it was away, which says nothing about the load.
	Recovering bool
}

// Append appends the report, with its times in milliseconds.
func (r *Report) Append(b []byte) []byte {
	for _, n := range []float64{float64(r.Backlog.Milliseconds()), r.Throughput, float64(r.LaneDelay.Milliseconds()), r.Demand, float64(r.Queue.Milliseconds())} {
		b = binary.AppendUvarint(b, uint64(min(max(n, 0), maxReported)))
	}
	return chain.AppendBool(chain.AppendBool(b, r.Sending), r.Recovering)
}

const maxReported = 1 << 24

// Read reads what Append wrote.
func (r *Report) Read(d *chain.Decoder) {
	number := func() uint64 {
		n := d.Uvarint()
		d.Require(n <= maxReported, "a load out of range")
		return n
	}
	r.Backlog, r.Throughput = time.Duration(number())*time.Millisecond, float64(number())
	r.LaneDelay, r.Demand = time.Duration(number())*time.Millisecond, float64(number())
	r.Queue, r.Sending, r.Recovering = time.Duration(number())*time.Millisecond, d.Bool(), d.Bool()
}

// Load is what a Limiter needs to know about the chain.
type Load struct {
	// Delay is how late work is at the validators that the chain depends on, whatever holds it up.
	Delay time.Duration
	// LinkUse compares the delay on the network with that of full links. At 1 and above they are full.
	LinkUse float64
	// Throughput is how many payments a second they are getting through.
	Throughput float64
	// Transit is the part of Delay in which sub-blocks are on their way, or wait for their checks.
	Transit time.Duration
	// LaneDelay is how much later our own lane's sub-blocks reach them than a typical lane's do.
	LaneDelay time.Duration
	// LaneThroughput is how many of our own lane's payments a second are entering the chain.
	LaneThroughput float64
	// Demands are those of the other live lanes.
	Demands []float64
}

// A Monitor measures the Load. It has no model of the bottleneck. It only asks how late the work is:
//
//   - Each validator reports how long its own queues will take, which shows a lack of processors or a slow disk.
//   - Each validator acknowledges how much of our lane it has received and checked. The age of the oldest
//     sub-block that it lacks shows any queue or loss on the way: in our link, in its link, or between.
//
// Neither grows while the chain changes proposer, since sub-blocks flow without one.
type Monitor struct {
	quorum int
	peers  []peerLoad
	// sent holds our sub-blocks that can still be included, oldest first.
	sent             []sentSubBlock
	pooled, included counter
	needed           int
}

type peerLoad struct {
	Report
	// laneDelay is how late our lane was at the peer, when it last reported.
	laneDelay time.Duration
}

type sentSubBlock struct {
	mark     chain.Mark
	lastSlot chain.Slot
	at       time.Time
}

// NewMonitor returns a monitor for a network of this size.
func NewMonitor(validators, quorum int) *Monitor {
	return &Monitor{quorum: quorum, peers: make([]peerLoad, validators)}
}

// Fit adapts the monitor to another size of network.
func (m *Monitor) Fit(validators, quorum int) {
	m.quorum, m.peers = quorum, append(m.peers, make([]peerLoad, validators)...)[:validators]
}

// Sent notes that our lane has sent a sub-block, at a chain time.
func (m *Monitor) Sent(sub *chain.SubBlock, at time.Time) {
	m.sent = append(m.sent, sentSubBlock{sub.Mark, sub.LastSlot, at})
}

// Pooled counts payments of any lane that have arrived here and been checked.
func (m *Monitor) Pooled(payments int) { m.pooled.total += payments }

// Included counts payments of our own lane that have entered the chain.
func (m *Monitor) Included(payments int) { m.included.total += payments }

// Hear takes a peer's report, and how far it had received our lane. When it made the report,
// it should have had all that we sent before the chain time due, were there no queue on the way.
func (m *Monitor) Hear(from chain.Validator, report Report, received chain.Mark, due time.Time) {
	m.peers[from] = peerLoad{Report: report}
	if i := slices.IndexFunc(m.sent, func(s sentSubBlock) bool { return s.mark.Compare(received) > 0 }); i >= 0 {
		m.peers[from].laneDelay = max(due.Sub(m.sent[i].at), 0)
	}
}

// Peer returns a peer's latest report, and how late our lane was there.
func (m *Monitor) Peer(v chain.Validator) (report Report, laneDelay time.Duration) {
	return m.peers[v].Report, m.peers[v].laneDelay
}

// Local is what a validator knows of its own load without a Monitor.
type Local struct {
	// Backlog, Queue, Demand and Recovering are as in Report.
	Backlog, Queue time.Duration
	Demand         float64
	Recovering     bool
	// Speed is how many payments a second it can execute.
	Speed float64
}

// Measure returns the report to send to our peers, and the chain's load. Sub-blocks whose last slot
// is before this one are no longer waited for.
func (m *Monitor) Measure(now time.Duration, slot chain.Slot, local Local, live []chain.Validator) (Report, Load) {
	m.sent = slices.DeleteFunc(m.sent, func(s sentSubBlock) bool { return s.lastSlot < slot })
	own := Report{
		Backlog: local.Backlog, Queue: local.Queue, Throughput: min(m.pooled.rate(now), local.Speed),
		Sending: len(m.sent) > 0, Demand: local.Demand, Recovering: local.Recovering,
	}
	load := Load{LaneThroughput: m.included.rate(now)}
	all := append(make([]peerLoad, 0, 1+len(live)), peerLoad{Report: own})
	for _, v := range live {
		all, load.Demands = append(all, m.peers[v]), append(load.Demands, m.peers[v].Demand)
	}
	if len(all) < m.quorum {
		return own, load // it is not work that holds us up
	}
	needed := m.countNeeded(all)
	m.needed = needed
	if own.Sending {
		own.LaneDelay = nth(all, needed-1, func(p *peerLoad) time.Duration { return p.laneDelay })
		all[0].LaneDelay = own.LaneDelay
	}
	typical := typicalLaneDelay(all)
	backlog := nth(all, needed-1, func(p *peerLoad) time.Duration { return p.Backlog })
	load.Delay = max(typical, backlog)
	load.Throughput = nth(all, len(all)/2, func(p *peerLoad) float64 { return p.Throughput })
	// Statuses show a shared queue soonest. Behind a router that gives each flow its own queue, only the sub-blocks show it.
	queue := nth(all, len(all)/2, func(p *peerLoad) time.Duration { return p.Queue })
	load.LinkUse = max(float64(queue)/float64(fullQueue), float64(typical-2*backlog)/float64(TargetDelay), 0)
	load.Transit, load.LaneDelay = typical, max(own.LaneDelay-typical, 0)
	return own, load
}

// Needed returns how many validators, ourselves included, had to keep up at the last Measure.
func (m *Monitor) Needed() int { return max(m.needed, m.quorum) }

// countNeeded returns how many of the live validators must keep up. A bare majority would be enough to lock
// blocks, but then the others, and their read nodes, could fall behind unseen. The slowest quarter may.
func (m *Monitor) countNeeded(live []peerLoad) int {
	settled := 0
	for i := range live {
		if !live[i].Recovering {
			settled++
		}
	}
	return max(m.quorum, settled*3/4)
}

// typicalLaneDelay returns the delay that half of the sending lanes have, and at least two of them.
// One lane alone, which may have a thin link or be lying, says nothing about the chain.
func typicalLaneDelay(live []peerLoad) time.Duration {
	sending := slices.DeleteFunc(slices.Clone(live), func(p peerLoad) bool { return !p.Sending || p.Recovering })
	if len(sending) < 2 {
		return 0
	}
	return nth(sending, (len(sending)-1)/2, func(p *peerLoad) time.Duration { return p.LaneDelay })
}

// nth returns the value at index n, were the peers' values sorted.
func nth[T cmp.Ordered](peers []peerLoad, n int, value func(*peerLoad) T) T {
	var room [chain.MaxValidators]T
	values := room[:len(peers)]
	for i := range peers {
		values[i] = value(&peers[i])
	}
	slices.Sort(values)
	return values[n]
}

// A counter gives the rate at which its total has risen over the last throughputWindow.
type counter struct {
	total   int
	samples []countSample
}

type countSample struct {
	at    time.Duration
	total int
}

func (c *counter) rate(now time.Duration) float64 {
	for len(c.samples) > 1 && now-c.samples[1].at >= throughputWindow {
		c.samples = c.samples[1:]
	}
	c.samples = append(c.samples, countSample{now, c.total})
	oldest := c.samples[0]
	return float64(c.total-oldest.total) / max(now-oldest.at, throughputWindow).Seconds()
}
