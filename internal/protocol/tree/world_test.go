package tree_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/netem"
	"kestrel/internal/protocol/tree"
)

const (
	ms = time.Millisecond
	// linkSilence is how long the link layer takes to give up on a silent peer.
	linkSilence = 3 * time.Second
	// validatorPatience is how long a validator goes without a partial block before it says that it is stale.
	validatorPatience = 400 * ms
)

// A world runs the shipping tree.Node in virtual time. It models the rest: a chain
// of bare sequence numbers, ordered links with delay, and the relay's server.
type world struct {
	t      testing.TB
	random *rand.Rand
	now    time.Duration
	agenda [][]func() // by millisecond

	validators, readers, hosts []*host
	made                       []time.Duration // when each seq was proposed
	stalled                    bool
	moves, dials, races        int
	// weight is nil while partial blocks cost nothing.
	weight *weight
}

// A conduct is how a host treats those below it.
type conduct int

const (
	honest      conduct = iota
	withholding         // sends nothing new, and says that there is nothing
	dripping            // sends everything a second late, and says that it is fresh
	forging             // sends partial blocks that do not verify
)

// A host is one machine. Its process is gone after a kill, and new after a start.
type host struct {
	*process
	world     *world
	index     int
	region    int
	capacity  tree.Capacity
	validator bool
	diskStuck bool // it keeps up, and says that it is stale
	seeds     []string

	head     uint64
	advanced time.Duration
	side     int
	late     time.Duration
	conduct  conduct
	touched  bool          // by a fault
	silence  time.Duration // the longest between two partial blocks
}

type process struct {
	id       tree.ID
	epoch    time.Duration // no two clocks agree
	node     *tree.Node
	view     tree.View
	uplinks  map[tree.Link]*wire
	sessions []*wire
	seats    tree.Seats
	wake     time.Duration

	pausedAt time.Duration
	backlog  []func()
	clearing bool // it hears all that has waited before it steps
	labour
}

func newWorld(t testing.TB, seed uint64, validators, readers int) *world {
	w := &world{t: t, random: rand.New(rand.NewPCG(seed, 0)), made: []time.Duration{0}}
	for i := range validators + readers {
		h := &host{world: w, index: i, region: i % netem.Regions, validator: i < validators, capacity: tree.ReaderCapacity}
		if h.validator {
			h.capacity = tree.ValidatorCapacity
		}
		w.hosts = append(w.hosts, h)
	}
	w.validators, w.readers = w.hosts[:validators], w.hosts[validators:]
	for i, h := range w.readers {
		// Two validators and an earlier read node of its region, and any validator.
		near := func(among []*host) string {
			return among[(w.random.IntN(len(among))/netem.Regions*netem.Regions+h.region)%len(among)].url()
		}
		h.seeds = []string{near(w.validators), near(w.validators), near(w.readers[:i+1]), w.validators[w.random.IntN(validators)].url()}
		w.after(time.Duration(i)*2*time.Second/time.Duration(readers), h.start)
	}
	for _, h := range w.validators {
		h.start()
	}
	w.propose()
	return w
}

func (w *world) after(delay time.Duration, do func()) {
	at := int((w.now + delay + ms - 1) / ms)
	for len(w.agenda) <= at {
		w.agenda = append(w.agenda, nil)
	}
	w.agenda[at] = append(w.agenda[at], do)
}

func (w *world) run(duration time.Duration) {
	w.after(duration, func() {})
	for end := w.now + duration; w.now < end; w.now += ms {
		at := w.now / ms
		for len(w.agenda[at]) > 0 {
			due := w.agenda[at]
			w.agenda[at] = nil
			for _, do := range due {
				do()
			}
		}
	}
}

func (w *world) propose() {
	w.after(chain.PartialInterval, w.propose)
	if w.stalled {
		return
	}
	seq := uint64(len(w.made))
	w.made = append(w.made, w.now)
	region := int(seq/chain.PartialsPerBlock) % netem.Regions
	for _, h := range w.validators {
		w.after(netem.RoundTrip(region, h.region)/2, func() {
			if h.side == 0 {
				h.do(h.process, func() { h.advance(max(seq, h.head)) })
			}
		})
	}
}

func (h *host) url() string          { return strconv.Itoa(h.index) }
func (h *host) clock() time.Duration { return h.world.now + h.epoch }
func (h *host) running() bool        { return h.process != nil && h.pausedAt == 0 }
func (h *host) current() bool        { return h.view.Stale(h.clock()) == "" }

func (w *world) progress(seq uint64) tree.Progress {
	return tree.Progress{Head: tree.Tip{Term: 1, Seq: seq}, Locked: max(seq, 2) - 2, Made: w.made[seq]}
}

func (h *host) start() {
	random := h.world.random
	h.process = &process{id: tree.ID(random.Uint64()), epoch: time.Duration(1 + random.Int64N(int64(time.Hour))), uplinks: map[tree.Link]*wire{}}
	h.seats.Capacity = h.capacity
	if !h.validator {
		h.node = tree.NewNode(h.id, h.seeds, h.world.progress(h.head))
		h.view = h.node.View()
		h.step()
	}
}

func (h *host) kill() {
	if h.process == nil {
		return
	}
	wires := slices.Clone(h.sessions)
	for _, link := range sortedKeys(h.uplinks) {
		wires = append(wires, h.uplinks[link])
	}
	for _, wire := range wires {
		wire.close(h)
	}
	h.process, h.touched = nil, true
}

func (h *host) pause() { h.pausedAt, h.touched = h.world.now, true }

func (h *host) resume() {
	h.pausedAt = 0
	h.clearBacklog()
}

func (h *host) clearBacklog() {
	backlog := h.backlog
	h.backlog = nil
	for i, do := range backlog {
		h.clearing = i < len(backlog)-1
		h.do(h.process, do)
	}
}

// do runs something in a process, if it still lives, and checks the promises around it.
func (h *host) do(p *process, something func()) {
	switch {
	case p == nil || p != h.process:
	case h.pausedAt != 0 || h.executing != 0:
		h.backlog = append(h.backlog, something)
	case h.validator:
		something()
	default:
		h.checkHonesty()
		if something(); h.executing == 0 && !h.clearing {
			h.step()
		}
		h.checkHonesty()
	}
}

// hear is do for a message. The link's own goroutine notes when it came, also during an execution.
func (h *host) hear(p *process, report func(at time.Duration)) {
	if p == nil || p != h.process {
		return
	}
	at, paused := h.clock(), h.pausedAt != 0
	h.do(p, func() {
		if paused {
			at = h.clock()
		}
		report(at)
	})
}

// checkHonesty allows the 500 ms of the promise from when a partial block could have arrived.
func (h *host) checkHonesty() {
	w := h.world
	if next := h.head + 1; h.conduct == honest && next < uint64(len(w.made)) && h.current() {
		if missed := w.now - w.made[next]; missed > 500*ms+netem.RoundTrip(0, netem.Regions-1)/2 {
			w.t.Fatalf("at %s, host %d passes for current %s after the partial block that it lacks", w.now, h.index, missed)
		}
	}
}

func (h *host) step() {
	w, p := h.world, h.process
	actions, again := h.node.Step(h.clock())
	for _, action := range actions {
		h.perform(action)
	}
	last := h.view
	if h.view = h.node.View(); h.view.Fresher(&last) {
		h.tellAll()
	}
	if at := w.now + again; h.wake <= w.now || at < h.wake {
		h.wake = at
		w.after(again, func() {
			if p.wake == at {
				h.do(p, func() {})
			}
		})
	}
}

func (h *host) advance(seq uint64) {
	w := h.world
	h.head, h.silence, h.advanced = seq, max(h.silence, w.now-h.advanced), w.now
	for _, session := range h.sessions {
		session.pump()
	}
	if h.validator {
		h.tellAll()
	} else {
		h.node.Advanced(h.clock(), w.progress(seq))
	}
}

func (h *host) tellAll() {
	for _, session := range h.sessions {
		session.tell(0)
	}
}

func (h *host) upstream() *host {
	if h.process == nil || h.validator || h.node.Upstream() == 0 {
		return nil
	}
	return h.uplinks[h.node.Upstream()].server
}

func (h *host) String() string { return fmt.Sprintf("host %d", h.index) }

func sortedKeys(wires map[tree.Link]*wire) (links []tree.Link) {
	for link := range wires {
		links = append(links, link)
	}
	slices.Sort(links)
	return links
}
