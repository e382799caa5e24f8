package tree_test

import (
	"slices"
	"testing"
	"time"

	"kestrel/chain"
)

// A weight is what one partial block costs a node, as the relay's driver spends it.
type weight struct {
	// send is for each follower. Executing holds up the node's decisions.
	send, decode, execute time.Duration
	// stalls is the chance that the machine takes up to 100 ms out of a piece of work. One host in eight has five times as many.
	stalls float64
	// lags are how long after its proposal each read node showed each partial block.
	lags []time.Duration
}

// labour is what a process is busy with. It has one core and one way out.
type labour struct {
	sending, computing time.Duration // until
	executing          uint64        // a seq, which it has already passed on
	inbox              []func()      // partial blocks, which wait behind all news
	// decoding is the latest seq that has come, and decoded when it is ready.
	decoding uint64
	decoded  time.Duration
}

// transmit returns how long a message takes to leave the host.
func (h *host) transmit(seq uint64) time.Duration {
	w := h.world
	if w.weight == nil || seq == 0 {
		return 0
	}
	h.sending = max(h.sending, w.now) + w.scaled(seq, w.weight.send)
	return h.sending - w.now
}

// scaled returns a usual partial block's cost for this one, which holds all that was paid since the last.
func (w *world) scaled(seq uint64, usual time.Duration) time.Duration {
	return usual * ((w.made[seq] - w.made[seq-1]) / chain.PartialInterval)
}

// compute returns when some work on a partial block will be done.
func (h *host) compute(seq uint64, usual time.Duration) time.Duration {
	w, stalls, work := h.world, h.world.weight.stalls, h.world.scaled(seq, usual)
	if h.index%8 == 0 {
		stalls *= 5
	}
	if work = work*2/3 + time.Duration(w.random.ExpFloat64()*float64(work/3)); w.random.Float64() < stalls {
		work += time.Duration(w.random.IntN(100)) * ms
	}
	h.computing = max(h.computing, w.now) + work
	return h.computing
}

// decode takes a partial block that has come. Of two copies, only the first costs anything.
func (c *wire) decode(seq uint64, deliver func()) {
	client, w, p := c.client, c.client.world, c.processes[c.client]
	client.hear(p, func(at time.Duration) { client.node.Arrived(at, c.link, w.progress(seq).Head) })
	if w.weight == nil || client.process != p || !client.node.Follows(c.link) {
		client.do(p, deliver)
		return
	}
	if seq > p.decoding {
		p.decoding, p.decoded = seq, client.compute(seq, w.weight.decode)
	}
	if seq == p.decoding {
		c.read = max(c.read, p.decoded)
	}
	w.after(max(c.read-w.now, 0), func() {
		p.inbox = append(p.inbox, deliver)
		client.unpack(p)
	})
}

func (h *host) unpack(p *process) {
	for len(p.inbox) > 0 && p.executing == 0 {
		next := p.inbox[0]
		p.inbox = p.inbox[1:]
		h.do(p, next)
	}
}

func (h *host) execute(seq uint64) {
	w, p := h.world, h.process
	if w.weight == nil {
		h.advance(seq)
		return
	}
	h.executing = seq
	for _, session := range h.sessions {
		session.pump()
	}
	w.after(h.compute(seq, w.weight.execute)-w.now, func() {
		if p.executing = 0; p == h.process {
			w.weight.lags = append(w.weight.lags, w.now-w.made[seq])
			h.backlog = slices.Insert(h.backlog, 0, func() { h.advance(seq) })
			h.clearBacklog()
			h.unpack(p)
		}
	})
}

// unrest runs the world, and returns its races and its other moves a second, and the p99 of the lags.
func (w *world) unrest(seconds int) (races, moves int, lag time.Duration) {
	w.races, w.moves, w.weight.lags = 0, 0, nil
	w.run(time.Duration(seconds) * time.Second)
	slices.Sort(w.weight.lags)
	return w.races / seconds, max(w.moves-w.races, 0) / seconds, w.weight.lags[len(w.weight.lags)*99/100]
}

// The costs are those of 100,000 payments a second.
func TestATreeComesToRestUnderLargePartialBlocks(t *testing.T) {
	settled(t, 10, 150, func(w *world) {
		w.weight = &weight{send: 2 * ms, decode: 15 * ms, execute: 20 * ms}
		w.run(3 * time.Second)
		if races, moves, lag := w.unrest(12); races > 2 || moves > 3 || lag > 160*ms {
			w.t.Errorf("%d races and %d other moves a second, and a p99 of %s", races, moves, lag)
		}
		w.weight.stalls = 0.02 // Upstreams are now truly late, so races are right.
		if races, moves, lag := w.unrest(8); moves > 10 || lag > 220*ms {
			w.t.Errorf("on machines that stall: %d races and %d other moves a second, and a p99 of %s", races, moves, lag)
		}
	})
}

// Each hop decodes a whole partial block before it passes that on, so with one parent the stalls of all hops would add up.
func TestFourHundredBusyReadNodesShowPaymentsWithin300ms(t *testing.T) {
	settled(t, 10, 400, func(w *world) {
		w.weight = &weight{send: 4 * ms, decode: 20 * ms, execute: 25 * ms, stalls: 0.05}
		w.run(3 * time.Second)
		if _, _, lag := w.unrest(8); lag > 300*ms {
			w.t.Errorf("a p99 of %s", lag)
		}
	})
}
