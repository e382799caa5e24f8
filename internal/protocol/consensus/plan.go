package consensus

import (
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/env"
	"kestrel/internal/protocol/health"
	"kestrel/internal/protocol/mempool"
	"kestrel/internal/protocol/wire"
)

const (
	// defaultLeastPlanned is how many payments are worth a message to every validator. Fewer are executed in a moment anyway.
	defaultLeastPlanned = 512
	// Each plan has its overheads, so they come faster as the beat nears: from firstPlan before it, and at least planInterval apart.
	firstPlan, planInterval = 70 * time.Millisecond, 3 * time.Millisecond
)

// A plan names the sub-blocks with which a proposer means to begin the child of a partial block. A later one repeats it, and adds more.
// It is unsigned and binds nobody.
type plan struct {
	parent chain.Hash
	slot   chain.Slot
	names  []chain.Ref
}

func (p *plan) encode() []byte {
	return wire.AppendNames(wire.AppendVarints(append([]byte{wire.KindPlan}, p.parent[:]...), uint64(p.slot)), p.names)
}

func (p *plan) Read(d *chain.Decoder) {
	d.Fill(p.parent[:])
	p.slot, p.names = chain.Slot(d.Uvarint()), wire.ReadNames(d)
}

// A planner has every validator execute most of a partial block before its beat. It makes the proposer's plans, and follows another's.
//
// What it expects of one head only ever grows. So whatever a proposer says, the work that may be wasted is one partial block's for each that is signed.
type planner struct {
	*env.Env
	log      *chainlog.Log
	follower *chainlog.Follower
	mempool  *mempool.Mempool
	health   *health.Monitor
	least    int

	// heard has each peer's latest, which may come before its parent does.
	heard    [chain.MaxValidators]plan
	expected expectation
}

// An expectation is the beginning of a child of parent, which the replica has been given to execute.
type expectation struct {
	parent chain.Hash
	slot   chain.Slot
	subs   []*chain.SubBlock
	// own says that we have planned it, and nextAt is when we may add to it.
	own    bool
	nextAt time.Duration
	// spoilt says that the proposer has gone back on its plan, or named what no partial block may hold.
	spoilt bool
}

// planAhead takes the planner's step, and returns when the next is due.
func (c *Core) planAhead() (wake time.Duration) {
	head := c.log.Head()
	if head.Hash != c.planner.expected.parent {
		c.planner.expected = expectation{parent: head.Hash}
	}
	proposer := head.Proposer()
	if head.Closes {
		proposer = head.Next
	}
	if proposer != c.Self {
		c.planner.follow(proposer)
		return env.Never
	}
	return c.planner.lead(c.nextHeader(), c.readsPlans)
}

// readsPlans reports whether a peer's build does. An earlier one would ban us, and a peer that is silent may have gone back to one.
func (c *Core) readsPlans(v chain.Validator) bool {
	return c.heard[v].protocol.Rules().KnowsPlans && c.Now-c.health.Peers[v].HeardAt < health.SilenceLimit
}

// lead adds to our plan for the next partial block, if enough has arrived. On congested links that would only take room.
func (p *planner) lead(next chain.Header, readsPlans func(chain.Validator) bool) (wake time.Duration) {
	e, due := &p.expected, p.Clock.SteadyAt(next.Due())
	planned := chain.CountPayments(e.subs)
	if p.health.Congested() || planned > 0 && e.slot != next.Slot || planned >= p.mempool.EarlyRoom() || p.mempool.Unexecuted() < planned+p.least {
		return env.Never
	}
	if at := max(e.nextAt, due-firstPlan); p.Now < at {
		return at
	}
	e.nextAt = p.Now + max((due-p.Now)*2/5, planInterval)
	subs, ok := p.log.Pool.Reorder(e.subs, p.mempool.SelectEarly(next.Slot))
	if !ok || chain.CountPayments(subs) < planned+p.least || !p.expect(next.Slot, subs) {
		return env.Never
	}
	e.own = true
	p.announce(readsPlans)
	return e.nextAt
}

func (p *planner) announce(readsPlans func(chain.Validator) bool) {
	m := plan{parent: p.expected.parent, slot: p.expected.slot}
	for _, sub := range p.expected.subs {
		m.names = append(m.names, sub.Ref())
	}
	message := m.encode()
	for v := range p.health.Living() {
		if readsPlans(v) && !p.health.Absent(v, p.log.Locked().Seq) && !p.health.Flow.AcrossThinLink(v) {
			p.Send(v, wire.Heartbeat, message)
		}
	}
}

// honour returns the sub-blocks for our next partial block, given those that are chosen at its beat. It puts our plan first if it can.
func (p *planner) honour(slot chain.Slot, chosen []*chain.SubBlock) []*chain.SubBlock {
	if e := &p.expected; e.own && e.parent == p.log.Head().Hash && e.slot == slot && !p.health.Congested() {
		if subs, ok := p.log.Pool.Reorder(e.subs, chosen); ok && p.log.MayHold(slot, subs) {
			return subs
		}
	}
	return chosen
}

func (p *planner) hear(from chain.Validator, m *plan) {
	if last := &p.heard[from]; m.parent != last.parent || len(m.names) > len(last.names) {
		*last = *m
	}
}

// follow expects as much of the proposer's plan as has arrived. A partial block that waits for some of its sub-blocks is the best plan of all.
func (p *planner) follow(proposer chain.Validator) {
	e, m := &p.expected, p.heard[proposer]
	if partial, _, blocked := p.follower.Next(); blocked {
		m = plan{partial.Parent, partial.Slot, partial.Refs}
	}
	if e.spoilt || m.parent != e.parent || len(m.names) <= len(e.subs) || len(e.subs) > 0 && m.slot != e.slot {
		return
	}
	subs := slices.Clip(e.subs)
	for _, name := range m.names[len(subs):] {
		sub := p.log.Pool.Get(name)
		if sub == nil {
			break
		}
		subs = append(subs, sub)
	}
	if 2*chain.CountPayments(subs[len(e.subs):]) < p.least {
		return
	}
	isNamed := func(sub *chain.SubBlock, name chain.Ref) bool { return sub.Lane == name.Lane && sub.Mark == name.Mark }
	e.own, e.spoilt = false, !slices.EqualFunc(e.subs, m.names[:len(e.subs)], isNamed) || !p.expect(m.slot, subs)
}

// expect has the replica execute sub-blocks ahead, and reports whether the next partial block could hold them.
// It promises nothing: whatever comes is checked as if it were unexpected.
func (p *planner) expect(slot chain.Slot, subs []*chain.SubBlock) bool {
	if !p.log.MayHold(slot, subs) {
		return false
	}
	p.expected.slot, p.expected.subs = slot, subs
	p.log.Replica.Expect(p.Network.Epoch, slot, subs, p.log.Pool.Prepared(subs))
	return true
}
