package validator

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"kestrel/chain"
	"kestrel/internal/node/monitor"
	"kestrel/internal/protocol/consensus"
	"kestrel/internal/protocol/health"
	"kestrel/internal/protocol/recovery"
	"kestrel/internal/transport/peer"
)

// A peerState is what this validator makes of another. It is for people, and nothing in the protocol depends on it.
type peerState uint8

const (
	peerHealthy peerState = iota
	peerDown
	peerFrozen
	peerSilent
	peerDeaf
	peerFlapping
	peerIsolated
	peerNotVoting
	peerLossy
	peerSlow
)

// peerStates has each state's label in the metrics, and its message in the log.
var peerStates = [...]struct{ label, message string }{
	peerHealthy:   {"healthy", "validators are healthy again"},
	peerDown:      {"down", "validators are down: their hosts refuse connections, so no process listens at these addresses"},
	peerFrozen:    {"frozen", "validators are frozen: their hosts keep connections open, but their processes send no heartbeats"},
	peerSilent:    {"silent", "validators are silent: nothing arrives from them"},
	peerDeaf:      {"deaf", "validators are heard, but do not seem to hear this one: the way to them is cut, or the round trip takes over a second"},
	peerFlapping:  {"flapping", "validators keep losing touch with this one and coming back"},
	peerIsolated:  {"isolated", "validators are in touch with this one, but not with a majority"},
	peerNotVoting: {"not_voting", "validators are in touch but do not vote: they are catching up, or wait for others, as their own logs say"},
	peerLossy:     {"lossy", "the links to validators lose many packets"},
	peerSlow:      {"slow", "validators are slow: their links, disks or processors hold them back"},
}

const (
	// A validator is slow if its reach is slowMargin above the median, if its round trip is that much
	// above its usual one, or if its reach or its backlog is above slowLimit.
	slowMargin, slowLimit = 60 * time.Millisecond, 250 * time.Millisecond
	// The usual round trip is the least of this period of time, and of the last. So a new route is slow only for a while.
	usualMemory = 10 * time.Minute
	// lossLimit is the share of datagrams that a healthy link may lose. Parity makes up for that much.
	// The estimate counts those that were sent during an outage, and takes lossMemory to forget them.
	lossLimit, lossMemory = 0.1, 30 * time.Second
	// A peer is flapping if it has been lost flaps times within flapMemory, until it has been lost or in touch for flapSettled.
	flaps, flapMemory, flapSettled = 3, time.Minute, 15 * time.Second
	// frozenAfter outlasts a link to a host that is out of reach.
	frozenAfter = 3 * time.Second
	// peerLogInterval gathers the peers that fail together into one line.
	peerLogInterval = time.Second
)

const overdue = "the next partial block, or its lock, is overdue"

// A peerSample is what the core and the mesh know of one validator.
type peerSample struct {
	consensus.PeerView
	address string
	// linked and unreached are as in peer.Mesh's Connected and Unreached.
	linked    bool
	unreached error
	// loss is as in peer.Stats.
	loss float64

	// A peerWatch adds these.
	state          peerState
	losses         int
	usualRoundTrip time.Duration
}

// A peerReport is a sample of every other validator, in order. It never changes once it is published.
type peerReport struct {
	peers []peerSample
	// own is this validator's reach, and usual the median of those in touch.
	own, usual time.Duration
	quorum     int
	sampledAt  time.Time
	// faults lists the peers that are not healthy, such as " (down: 0-2; slow: 7)". overdue says why the chain would
	// stand still although a majority is in touch. Both are made in advance, since every call to a stale node needs one.
	faults, overdue string
}

// slow judges a validator that is in touch with a majority.
func (r *peerReport) slow(reach, backlog time.Duration) bool {
	return reach != health.Unreachable && (reach > r.usual+slowMargin || max(reach, backlog) > slowLimit)
}

// inTouch counts the validators that hear this one and are heard by it, and itself.
func (r *peerReport) inTouch() int { return r.count(func(p *peerSample) bool { return p.Live }) }

// voters counts those of them that can vote now, and itself.
func (r *peerReport) voters() int {
	return r.count(func(p *peerSample) bool { return p.Live && p.Voting })
}

// fellowVoters counts the others that can vote together with this validator. If its loop is stuck, the report grows old, and there are none.
func (r *peerReport) fellowVoters(own consensus.View) int {
	if !own.Seated || !own.Voting || own.DiskStuck || time.Since(r.sampledAt) > 2*stuckAfter {
		return 0
	}
	return r.voters() - 1
}

// count counts the peers of a kind, and this validator.
func (r *peerReport) count(is func(*peerSample) bool) int {
	count := 1
	for i := range r.peers {
		if is(&r.peers[i]) {
			count++
		}
	}
	return count
}

func (r *peerReport) summarize() {
	var groups []string
	for state := peerHealthy + 1; int(state) < len(peerStates); state++ {
		var list []chain.Validator
		for _, p := range r.peers {
			if p.state == state {
				list = append(list, p.Validator)
			}
		}
		if len(list) > 0 {
			groups = append(groups, peerStates[state].label+": "+recovery.List(list))
		}
	}
	if len(groups) > 0 {
		r.faults = " (" + strings.Join(groups, "; ") + ")"
	}
	r.overdue = overdue + r.faults
	if voting := r.voters(); voting < r.quorum && r.inTouch() >= r.quorum {
		r.overdue = fmt.Sprintf("a majority is in touch, but only %d of them can vote, and the chain needs %d", voting, r.quorum) + r.faults +
			". The status of one that does not vote says what to do"
	}
}

func (r *peerReport) classify(p *peerSample) peerState {
	switch {
	case !p.Live && p.Silence < health.SilenceLimit:
		return peerDeaf
	case !p.Live && errors.Is(p.unreached, syscall.ECONNREFUSED):
		return peerDown
	case !p.Live && (errors.Is(p.unreached, peer.ErrNoAnswer) || p.linked && p.Silence > frozenAfter):
		return peerFrozen
	case !p.Live:
		return peerSilent
	case p.Reach == health.Unreachable && r.own != health.Unreachable:
		return peerIsolated
	case !p.Voting:
		return peerNotVoting
	case p.loss > lossLimit:
		return peerLossy
	case r.slow(p.Reach, p.Backlog) || p.RoundTrip > p.usualRoundTrip+slowMargin:
		return peerSlow
	}
	return peerHealthy
}

// A peerWatch judges the other validators from regular samples, and logs what changes. One goroutine gives it the samples.
type peerWatch struct {
	log    *slog.Logger
	report atomic.Pointer[peerReport]

	histories            [chain.MaxValidators]peerHistory
	loggedAt, remindedAt time.Time
}

type peerHistory struct {
	monitor.Tracker[peerState]
	logged peerState
	// shown is the latest sample in the state that is reported.
	shown peerSample
	// live changed at changedAt. lostAt holds the latest of its losses, oldest first.
	live      bool
	changedAt time.Time
	lostAt    [flaps]time.Time
	// outageAt is when it was last found to have been out of touch for a while.
	outageAt time.Time
	losses   int
	// least holds the least round trip since periodAt, and that of the period before.
	least    [2]time.Duration
	periodAt time.Time
}

func (h *peerHistory) usualRoundTrip(now time.Time, latest time.Duration) time.Duration {
	if h.periodAt.IsZero() {
		h.least[0] = latest
	}
	if now.Sub(h.periodAt) >= usualMemory {
		h.least, h.periodAt = [2]time.Duration{latest, h.least[0]}, now
	}
	h.least[0] = min(h.least[0], latest)
	return min(h.least[0], h.least[1])
}

// latest returns the latest report. Any goroutine may call it.
func (w *peerWatch) latest() *peerReport {
	if report := w.report.Load(); report != nil {
		return report
	}
	return &peerReport{overdue: overdue}
}

func (h *peerHistory) flapping(now time.Time, live bool) bool {
	if live != h.live {
		if h.live, h.changedAt = live, now; !live {
			h.losses++
			copy(h.lostAt[:], h.lostAt[1:])
			h.lostAt[flaps-1] = now
		}
	}
	return h.losses >= flaps && h.lostAt[flaps-1].Sub(h.lostAt[0]) < flapMemory && now.Sub(h.changedAt) < flapSettled
}

// observe completes a report, and publishes it.
func (w *peerWatch) observe(now time.Time, r *peerReport) {
	reaches := []time.Duration{r.own}
	for _, p := range r.peers {
		if p.Live {
			reaches = append(reaches, p.Reach)
		}
	}
	slices.Sort(reaches)
	r.usual = reaches[(len(reaches)-1)/2]
	for i := range r.peers {
		p := &r.peers[i]
		h := &w.histories[p.Validator]
		if p.Live {
			p.usualRoundTrip = h.usualRoundTrip(now, p.RoundTrip)
		} else if h.losses > 0 && !h.live && now.Sub(h.changedAt) > health.EchoLimit {
			h.outageAt = now
		}
		if now.Sub(h.outageAt) < lossMemory {
			p.loss = 0
		}
		if p.state = r.classify(p); h.flapping(now, p.Live) {
			p.state = peerFlapping
		}
		p.losses = h.losses
		if h.Observe(now, p.state); h.Reported == p.state {
			h.shown = *p
		}
	}
	r.summarize()
	w.report.Store(r)
	if now.Sub(w.loggedAt) >= peerLogInterval {
		w.loggedAt = now
		w.logChanges(now, r)
	}
}

// logChanges writes a line for each state that peers have entered, or are still in when a reminder is due.
func (w *peerWatch) logChanges(now time.Time, r *peerReport) {
	var names [len(peerStates)][]string
	remind, troubled := now.Sub(w.remindedAt) >= monitor.Reminder, false
	for _, p := range r.peers {
		h := &w.histories[p.Validator]
		if h.logged != h.Reported || remind && h.Reported != peerHealthy {
			names[h.Reported] = append(names[h.Reported], h.describe())
		}
		h.logged, troubled = h.Reported, troubled || h.Reported != peerHealthy
	}
	if remind || !troubled {
		w.remindedAt = now
	}
	for state, list := range names {
		write := w.log.Warn
		if peerState(state) == peerHealthy {
			write = w.log.Info
		}
		if len(list) > 0 {
			write(peerStates[state].message, "peers", strings.Join(list, "; "), "in_touch", r.inTouch(), "needed", r.quorum)
		}
	}
}

// describe names a peer, with the evidence for its state.
func (h *peerHistory) describe() string {
	p := &h.shown
	text := fmt.Sprintf("%d at %s", p.Validator, p.address)
	switch {
	case p.state == peerHealthy:
		return fmt.Sprintf("%s (after %v)", text, h.Lasted())
	case p.state == peerSilent && p.unreached != nil:
		return fmt.Sprintf("%s (%.200v)", text, p.unreached)
	case p.state == peerFlapping:
		return fmt.Sprintf("%s (lost %d times in all)", text, p.losses)
	case p.state == peerSlow:
		return fmt.Sprintf("%s (round trip %v and usually %v, reach %v, backlog %v)", text, millis(p.RoundTrip), millis(p.usualRoundTrip), millis(p.Reach), millis(p.Backlog))
	case p.state == peerLossy:
		return fmt.Sprintf("%s (%.0f%%)", text, 100*p.loss)
	}
	return text
}

func millis(d time.Duration) time.Duration { return d.Round(time.Millisecond) }

// samplePeers adds what the mesh knows to what the core has said of every seat.
func (n *node) samplePeers(views []consensus.PeerView) *peerReport {
	network := n.replica.Network()
	r := &peerReport{own: views[n.self].Reach, quorum: network.Quorum(), sampledAt: time.Now()}
	for _, view := range views {
		// A validator that has lost its seat has no links, and no peers to judge.
		if v := view.Validator; v != n.self && network.Has(v) && n.seat.Load().whyNone == "" {
			r.peers = append(r.peers, peerSample{
				PeerView: view, address: n.mesh.Address(network, v), linked: n.mesh.Connected(v), unreached: n.mesh.Unreached(v), loss: n.mesh.Stats(v).Loss,
			})
		}
	}
	return r
}
