package admission

import (
	"cmp"
	"slices"
	"time"

	"kestrel/chain"
)

const (
	// throughputWindow spans a whole number of partial blocks, because lanes send in bursts on their beat.
	throughputWindow = 2 * chain.PartialInterval
	// sampleLife is how long after a lane's last sub-block its lateness still counts.
	sampleLife = 2 * throughputWindow
	// Each 1% of sub-blocks that a queue drops counts as dropWeight % more lateness, up to a share of mostDrops.
	dropWeight, mostDrops = 12, 0.2
)

// Load is what a Limiter needs to know about the chain.
type Load struct {
	// Backlog is how long the waiting work will take, at the validators that the chain depends on.
	Backlog time.Duration
	// Throughput is how many payments a second they are getting through.
	Throughput float64
	// SharedLateness is how late sub-blocks reach them.
	SharedLateness time.Duration
	// Received describes the other lanes' sub-blocks. It goes by our own link if that is worse, since that news is the freshest.
	Received Flow
	// Sent describes our own lane's sub-blocks, as they reach the others.
	Sent Flow
	// Cut says that our lane is late because it does not reach some validators at all. Where it arrives, it has met no queue.
	Cut bool
	// Demands are those of the other live lanes, and OthersAdmitting is how many payments a second these admit in all.
	Demands         []float64
	OthersAdmitting float64
	// OthersFull says that at least a third of all lanes are short of room, not counting ours.
	OthersFull bool
	// Recovering is as in our own Report.
	Recovering bool
}

// hasBusyLinks reports whether the load is making sub-blocks late all over the network.
func (l *Load) hasBusyLinks() bool { return l.SharedLateness > BusyLink/2 }

// A Flow is a stream of sub-blocks, as it arrives.
type Flow struct {
	// Rate is in payments a second.
	Rate float64
	// Lateness is how much longer they take than the distance explains.
	Lateness time.Duration
}

// A Monitor measures the Load. It has no model of the bottleneck. It only asks how late the work is:
//
//   - Each validator reports how long its own queues will take, which shows a lack of processors or a slow disk.
//   - Each sub-block says when it was sent. How late it arrives shows any queue on the way: in its owner's link, in ours, or between.
//   - Each validator acknowledges how much of our lane has arrived. The age of the oldest sub-block that it lacks also shows loss.
//
// None of these grows while the chain changes proposer, since sub-blocks flow without one.
type Monitor struct {
	quorum int
	peers  []peerLoad
	// arrivals are by lane.
	arrivals []arrival
	// sent holds our sub-blocks that can still be included, oldest first.
	sent                       []sentSubBlock
	pooled, delivered, written counter
	// arrived and repaired count sub-blocks: those that came unasked, and those that we asked for.
	arrived, repaired counter
	needed            int
}

type peerLoad struct {
	Report
	// received is how far our lane had arrived at the peer when it last reported, and ourDelay how late it was.
	received chain.Mark
	ourDelay time.Duration
	// ourLateness is how late those of our sub-blocks were that did arrive.
	ourLateness time.Duration
}

// An arrival is the recent lateness of a lane's sub-blocks, and the time of the latest.
type arrival struct{ lateness, at time.Duration }

type sentSubBlock struct {
	mark     chain.Mark
	lastSlot chain.Slot
	at       time.Time
	// undelivered is how many payments it holds, until most validators have it.
	undelivered int
}

// NewMonitor returns a monitor for a network of this size.
func NewMonitor(validators, quorum int) *Monitor {
	return &Monitor{quorum: quorum, peers: make([]peerLoad, validators), arrivals: make([]arrival, validators)}
}

// Fit adapts the monitor to another size of network.
func (m *Monitor) Fit(validators, quorum int) {
	m.quorum, m.peers = quorum, append(m.peers, make([]peerLoad, validators)...)[:validators]
	m.arrivals = append(m.arrivals, make([]arrival, validators)...)[:validators]
}

// Sent notes that our lane has sent a sub-block, at a chain time.
func (m *Monitor) Sent(sub *chain.SubBlock, at time.Time) {
	m.sent = append(m.sent, sentSubBlock{sub.Mark, sub.LastSlot, at, len(sub.Payments)})
}

// Pooled counts payments of any lane that have arrived here and been checked.
func (m *Monitor) Pooled(payments int) { m.pooled.total += payments }

// Arrived notes how late a sub-block of another lane was. Most of a rise counts at once, because a link may have shrunk.
func (m *Monitor) Arrived(now time.Duration, lane chain.Validator, lateness time.Duration) {
	m.arrived.total++
	a := &m.arrivals[lane]
	average := time.Duration(approach(float64(a.lateness), float64(lateness), max(now-a.at, 0), smoothing))
	*a = arrival{max(average, lateness*4/5), max(now, a.at)}
}

// Lateness returns how late another lane's sub-blocks are arriving here, or 0 if none has lately.
func (m *Monitor) Lateness(now time.Duration, lane chain.Validator) time.Duration {
	if a := m.arrivals[lane]; now-a.at < sampleLife {
		return a.lateness
	}
	return 0
}

// overallLateness returns the lateness that three quarters of the sending lanes stay within.
// One lane alone, which may have a thin link or be lying, says nothing about our own link. Nor does any
// minority of them, such as a region whose way here has become longer: a full link delays the median lane too.
func (m *Monitor) overallLateness(now time.Duration) time.Duration {
	late := make([]time.Duration, 0, chain.MaxValidators)
	for _, a := range m.arrivals {
		if a.at != 0 && now-a.at < sampleLife {
			late = append(late, a.lateness)
		}
	}
	if len(late) < 2 {
		return 0
	}
	slices.Sort(late)
	return min(late[(len(late)-1)*3/4], 3*late[len(late)/2]+jitter)
}

// withDrops adds to a lateness what a short queue hides. Such a queue drops packets when it is full, and so the sub-blocks that
// arrive are never very late. Loss on links that have no queue is not caused by the load, and adds nothing.
func (m *Monitor) withDrops(now, lateness time.Duration) time.Duration {
	arrived, repaired := m.arrived.rate(now, sampleLife), m.repaired.rate(now, sampleLife)
	share := min(repaired/max(arrived+repaired, 1), mostDrops)
	return lateness + time.Duration(dropWeight*share*float64(max(lateness-jitter, 0)))
}

// An Acknowledgement is what a peer's status says about our lane.
type Acknowledgement struct {
	// Received is how far the lane has arrived there without a gap, and Lateness how late it is arriving.
	Received chain.Mark
	Lateness time.Duration
	// Due is a chain time. The peer should have had all that we sent before it, were there no queue on the way.
	Due time.Time
	// InTouchSince is the chain time at which the latest outage between us ended. Only the time since then counts as delay.
	InTouchSince time.Time
}

// Hear takes a peer's status.
func (m *Monitor) Hear(from chain.Validator, report Report, ack Acknowledgement) {
	m.peers[from] = peerLoad{report, ack.Received, ack.Lateness, ack.Lateness}
	if i := slices.IndexFunc(m.sent, func(s sentSubBlock) bool { return s.mark.Compare(ack.Received) > 0 }); i >= 0 {
		m.peers[from].ourDelay = max(min(ack.Due.Sub(m.sent[i].at), ack.Due.Sub(ack.InTouchSince)), ack.Lateness)
	}
}

// DelayAt returns how late our lane was at a peer, when that last reported.
func (m *Monitor) DelayAt(v chain.Validator) time.Duration { return m.peers[v].ourDelay }

// Local is what a validator knows of its own load without a Monitor.
type Local struct {
	LaneState
	// Backlog and Recovering are as in Report.
	Backlog    time.Duration
	Recovering bool
	// Queue is how long a typical peer's statuses are waiting on their way here.
	Queue time.Duration
	// Speed is how many payments a second it can execute.
	Speed float64
	// Repairs counts the sub-blocks that it has had to ask for so far, and Written the payments that it has executed and synced.
	Repairs, Written int
}

// Measure returns the report to send to our peers, and the chain's load. Sub-blocks whose last slot
// is before this one are no longer waited for.
func (m *Monitor) Measure(now time.Duration, slot chain.Slot, local Local, live []chain.Validator) (Report, Load) {
	m.sent = slices.DeleteFunc(m.sent, func(s sentSubBlock) bool { return s.lastSlot < slot })
	m.written.total, m.repaired.total = local.Written, local.Repairs
	// While a backlog is being worked off, fewer payments come in than are finished. Going by those that come in
	// would take that for a fall in capacity, and lower the limit further.
	arriving := m.pooled.rate(now, throughputWindow)
	throughput := max(arriving, m.written.rate(now, sampleLife))
	own := Report{
		LaneState: local.LaneState, Backlog: local.Backlog, Throughput: min(throughput, local.Speed),
		Lateness: max(m.withDrops(now, m.overallLateness(now)), local.Queue), Recovering: local.Recovering,
	}
	load := Load{Recovering: local.Recovering}
	all, full := append(make([]peerLoad, 0, 1+len(live)), peerLoad{Report: own}), 0
	for _, v := range live {
		p := &m.peers[v]
		all, load.Demands, load.OthersAdmitting = append(all, *p), append(load.Demands, p.Demand), load.OthersAdmitting+p.Admitting
		if p.Full {
			full++
		}
	}
	if load.OthersFull = 3*full >= len(m.peers); len(all) < m.quorum {
		return own, load // it is not work that holds us up
	}
	m.needed = m.countNeeded(all)
	m.countDelivered(all[1:])
	judges, rank := m.linkJudges(all)
	own.LaneDelay = nth(judges, rank, func(p *peerLoad) time.Duration { return p.ourDelay })
	load.Cut = own.LaneDelay > FullLink && nth(judges, rank, func(p *peerLoad) time.Duration { return p.ourLateness }) <= jitter
	load.Backlog = nth(all, m.needed-1, func(p *peerLoad) time.Duration { return p.Backlog })
	load.Throughput = nth(all, len(all)/2, func(p *peerLoad) float64 { return p.Throughput })
	load.SharedLateness = nth(judges, rank, func(p *peerLoad) time.Duration { return p.Lateness })
	load.Received = Flow{min(arriving, local.Speed, load.Throughput), max(own.Lateness, load.SharedLateness)}
	// Acknowledgements come in bunches, so they are averaged for longer, unless all links are late and each moment counts.
	window := sampleLife
	if load.Received.Lateness > BusyLink {
		window = throughputWindow
	}
	load.Sent = Flow{m.delivered.rate(now, window), own.LaneDelay}
	return own, load
}

// countDelivered counts the payments of our sub-blocks that most live validators now have.
func (m *Monitor) countDelivered(peers []peerLoad) {
	for i := range m.sent {
		sub, holders := &m.sent[i], 1
		for j := 0; j < len(peers) && sub.undelivered > 0; j++ {
			if peers[j].received.Compare(sub.mark) >= 0 {
				holders++
			}
		}
		if holders > (1+len(peers))/2 {
			m.delivered.total, sub.undelivered = m.delivered.total+sub.undelivered, 0
		}
	}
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

// linkJudges returns the validators whose word on the links counts, and the rank among them that decides. One that
// was away lacks sub-blocks because nobody sent it any. That is no sign of a full link, even if the majority needs it.
func (m *Monitor) linkJudges(live []peerLoad) (judges []peerLoad, rank int) {
	settled := slices.DeleteFunc(slices.Clone(live), func(p peerLoad) bool { return p.Recovering })
	if len(settled) >= m.quorum || 3*len(settled) < m.quorum {
		return live, m.needed - 1
	}
	return settled, (len(settled) - 1) * 3 / 4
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

// A counter gives the rate at which its total has risen lately.
type counter struct {
	total   int
	samples []countSample
}

type countSample struct {
	at    time.Duration
	total int
}

// rate returns the rate over a window of at most sampleLife.
func (c *counter) rate(now, window time.Duration) float64 {
	for len(c.samples) > 1 && now-c.samples[1].at >= sampleLife {
		c.samples = c.samples[1:]
	}
	c.samples = append(c.samples, countSample{now, c.total})
	first := c.samples[max(slices.IndexFunc(c.samples, func(s countSample) bool { return now-s.at < window })-1, 0)]
	return float64(c.total-first.total) / max(now-first.at, window).Seconds()
}
