package mempool

import (
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/env"
	"kestrel/internal/protocol/health"
	"kestrel/internal/protocol/lane"
	"kestrel/internal/protocol/spread"
	"kestrel/internal/protocol/wire"
)

const (
	// distanceInterval is how often a validator tells the others its round trips.
	distanceInterval = time.Second
	// A proposer asks for the next guessedSubBlocks of each quiet lane, every guessInterval.
	guessedSubBlocks, guessInterval = 16, 80 * time.Millisecond
	// A request for a sub-block that we do not have yet is kept for deferTime, and at most maxDeferred of them.
	deferTime, maxDeferred = 150 * time.Millisecond, 512
)

// An exchange sends our lane's sub-blocks, fetches those of other lanes that went missing, and serves the same to others.
// Package spread makes its decisions.
type exchange struct {
	*env.Env
	pool   *lane.Pool
	health *health.Monitor
	peers  []peer

	router   *spread.Router
	repairer *spread.Repairer
	// deferred are requests for sub-blocks that we are still checking or fetching ourselves.
	deferred []deferredRequest
	// The times at which each periodic job is next due.
	repairAt, guessAt, tellAt time.Duration
}

// A peer is what a validator last said about sub-blocks.
type peer struct {
	lane     LaneEnd
	holdings Holdings
	// earlier is how its lane ended before each of the latest rises of the last slot, the latest first. A block that is late needs that.
	earlier [RescueSlots]LaneEnd
}

// dueBy returns the mark up to which a block of this slot is the last chance of its lane, as far as it has told us.
func (p *peer) dueBy(slot chain.Slot) chain.Mark {
	due := p.lane.dueBy(slot)
	for i := 0; i < len(p.earlier) && due.Number == 0; i++ {
		due = p.earlier[i].dueBy(slot)
	}
	return due
}

type deferredRequest struct {
	from  chain.Validator
	ref   chain.Ref
	until time.Duration
}

func newExchange(m *Mempool, peers []peer) *exchange {
	return &exchange{
		Env: m.Env, pool: m.pool, health: m.health, peers: env.Resized(peers, m.Network.Size()),
		router: spread.NewRouter(m.Self, m.Network.Size()), repairer: spread.NewRepairer(m.Self),
	}
}

// Hear takes a peer's latest status.
func (m *Mempool) Hear(from chain.Validator, end LaneEnd, holdings Holdings) {
	p := &m.exchange.peers[from]
	if end.lastSlot > p.lane.lastSlot {
		copy(p.earlier[1:], p.earlier[:])
		p.earlier[0] = p.lane
	}
	p.lane, p.holdings = end, holdings
}

// HearDistances takes a peer's round trips.
func (m *Mempool) HearDistances(from chain.Validator, d *Distances) {
	m.exchange.router.Learn(from, d.Distances)
}

// WakeRepair has the next call of Repair look again, because what we need has changed.
func (m *Mempool) WakeRepair() { m.exchange.repairAt = 0 }

// Repair asks for the sub-blocks that were lost on the way here, and returns when to call again.
// furthest is the latest lock that a peer could send us as history, and fetching says that one is sending some.
func (m *Mempool) Repair(furthest uint64, fetching bool) (wake time.Duration) {
	x, head := m.exchange, m.log.Head()
	if m.health.Flow.BacksOff() || m.health.Flow.FollowsReceipts() {
		return env.Never
	}
	if m.Now < x.repairAt {
		return x.repairAt
	}
	var needs []spread.Need
	for from, partial := range m.follower.Partials() {
		if partial.Seq > head.Seq+env.MaxUnlocked && furthest > head.Seq {
			continue // we will get there by history, whose sub-blocks come with it
		}
		for _, ref := range partial.Refs {
			if m.pool.Get(ref) == nil && !m.pool.Coming(ref.Lane, ref.Mark) {
				needs = append(needs, spread.Need{Ref: ref, Holders: x.holders(ref).With(from)})
			}
		}
	}
	// If the others have locked a whole block more, our turn has passed, whatever our head says.
	proposing := (m.log.MayPropose() || head.Next == m.Self) && furthest <= head.Seq+chain.PartialsPerBlock
	if head.Marks != nil && (proposing || !fetching) { // history brings its own sub-blocks
		needs = append(needs, x.gaps(head.Marks, m.earliestSlot())...)
	}
	if head.Marks != nil && proposing {
		x.guess(head.Marks)
	}
	x.request(needs, m.log.Raft.Last().Index, proposing)
	return x.repairAt
}

// request asks for what is needed, given the end of our log, and sets when to look again.
func (x *exchange) request(needs []spread.Need, last uint64, proposing bool) {
	for i := range needs {
		needs[i].Late, needs[i].Proposing = x.health.RepairDelay(needs[i].Lane), proposing
	}
	var sources []spread.Source
	for v, p := range x.health.Living() {
		if len(needs) > 0 && !x.health.Silent(v, x.Now) && (proposing || !x.health.Flow.AcrossThinLink(v)) {
			sources = append(sources, spread.Source{Validator: v, RoundTrip: p.Distance(), Queue: x.health.AnswerDelay(v), Behind: x.health.Lags(v, last)})
		}
	}
	if x.health.Limited() {
		x.repairer.ExcuseAll()
	}
	requests, wake := x.repairer.Step(x.Now, needs, sources, x.health.BeatTime())
	x.deferred = slices.DeleteFunc(x.deferred, func(request deferredRequest) bool { return request.until < x.Now })
	for _, request := range requests {
		x.Send(request.To, wire.Urgent, (&WantBodies{Refs: request.Refs, patient: true}).Encode())
		x.Counts.Repairs += uint64(len(request.Refs))
	}
	x.repairAt = min(wake, x.Now+health.ReviewInterval)
}

// push sends one of our sub-blocks to the validators that have a role. It returns the longest detour that a relay will add.
func (x *exchange) push(sub *chain.SubBlock, roles []spread.Role, budget spread.Budget) (detour time.Duration) {
	plain := encodeStamped(sub.Encoded(), x.Now)
	if x.Network.Protocol.Rules().KnowsHints {
		plain = sub.AppendHints(plain)
	}
	for _, route := range x.router.Routes(x.Now, roles, budget) {
		message := plain
		if len(route.Onward) > 0 {
			message = EncodeRelayed(route.Onward, plain)
		}
		for _, to := range route.Onward {
			detour = max(detour, x.router.Detour(x.Self, route.To, to))
		}
		x.Send(route.To, wire.Push, message)
	}
	return detour
}

// TellDistances tells every live peer how far we are from the others, when that is due.
func (m *Mempool) TellDistances() {
	x := m.exchange
	if x.Now < x.tellAt || !x.health.HasMajority() {
		return
	}
	x.tellAt = x.Now + distanceInterval
	roundTrips := slices.Repeat([]time.Duration{-1}, len(x.health.Peers))
	for v, p := range x.health.Others() {
		if p.Measured() {
			roundTrips[v] = p.Distance()
		}
	}
	own := Distances{Distances: spread.NewDistances(roundTrips)}
	x.router.Learn(x.Self, own.Distances)
	message := own.Encode()
	for v := range x.health.Living() {
		x.Send(v, wire.Heartbeat, message)
	}
}

// gaps returns the sub-blocks beyond the included marks that have not arrived, although their owners
// have sent them. It leaves out those that are too old for a block of this slot.
func (x *exchange) gaps(included []chain.Mark, slot chain.Slot) (needs []spread.Need) {
	for owner := range x.health.Others() {
		latest := x.latest(owner)
		if x.pool.Received(owner, included[owner]).Compare(latest) < 0 {
			for i, ref := range x.missing(owner, x.pool.Lapsed(owner, included[owner], slot), latest) {
				needs = append(needs, spread.Need{Ref: ref, Holders: x.holders(ref), Rank: 1 + i})
			}
		}
	}
	return needs
}

// latest returns the highest mark that a lane is known to have sent.
func (x *exchange) latest(owner chain.Validator) chain.Mark {
	latest := x.pool.Latest(owner)
	if x.health.Peers[owner].Live && x.peers[owner].lane.Mark.Compare(latest) > 0 {
		latest = x.peers[owner].lane.Mark
	}
	for witness := range x.health.Living() { // they tell a proposer what they have, which may be news if the owner's link to us is slow
		if ahead, told := x.peers[witness].holdings.ahead(owner, latest); told && ahead > 0 && ahead <= guessedSubBlocks {
			latest.Number += uint64(ahead)
		}
	}
	return latest
}

// dueBy returns the mark up to which a block of this slot may be the last chance of another lane.
//
// The owner's statuses wait in the same queue as its sub-blocks. So until it has told us of a later
// last slot, all that others hold counts as due, up to the first sub-block that we can see is not.
func (x *exchange) dueBy(owner chain.Validator, slot chain.Slot) chain.Mark {
	p := &x.peers[owner]
	if p.lane.lastSlot > slot {
		return p.dueBy(slot)
	}
	if later, ok := x.pool.FirstOutlasting(owner, slot); ok {
		return chain.Mark{Epoch: later.Epoch, Number: later.Number - 1}
	}
	if latest := x.latest(owner); latest.Compare(x.pool.Lapsed(owner, chain.Mark{}, slot)) > 0 && latest.Compare(p.lane.Mark) > 0 {
		return latest
	}
	return p.dueBy(slot)
}

// holders returns the peers that are known to have a sub-block: its owner, and those that have told us so.
func (x *exchange) holders(ref chain.Ref) (holders spread.Set) {
	for v := range x.health.Living() {
		if x.peers[v].holdings.has(ref) || v == ref.Lane {
			holders = holders.With(v)
		}
	}
	return holders
}

func (x *exchange) missing(owner chain.Validator, included, latest chain.Mark) (refs []chain.Ref) {
	for _, mark := range x.pool.Missing(owner, included, latest) {
		if !x.pool.Coming(owner, mark) {
			refs = append(refs, chain.Ref{Lane: owner, Mark: mark})
		}
	}
	return refs
}

// guess asks the other validators in turn for the next sub-blocks of the lanes that we hear late or not at all. It may
// be only the owner's link to us that is full or has failed, and then nothing else would tell a proposer that they exist.
func (x *exchange) guess(included []chain.Mark) {
	if x.Now < x.guessAt {
		return
	}
	x.guessAt = x.Now + guessInterval
	var refs []chain.Ref
	var others []chain.Validator
	for owner := range x.health.Others() {
		if !x.health.HeardLate(owner, x.Now) {
			others = append(others, owner)
			continue
		}
		latest := slices.MaxFunc([]chain.Mark{included[owner], x.peers[owner].lane.Mark, x.pool.Latest(owner)}, chain.Mark.Compare)
		latest.Number += guessedSubBlocks
		refs = append(refs, x.missing(owner, included[owner], latest)...)
	}
	if len(refs) > 0 && len(others) > 0 {
		x.Send(others[int(x.Now/guessInterval)%len(others)], wire.Urgent, (&WantBodies{Refs: refs}).Encode())
	}
}

// Serve answers a request, as far as the asker's credit goes.
func (m *Mempool) Serve(from chain.Validator, want *WantBodies) {
	x := m.exchange
	if x.health.Flow.AcrossThinLink(from) && !m.proposes(from) {
		return // Whatever a partial block names, its proposer has too.
	}
	p := &x.health.Peers[from]
	for _, ref := range slices.Concat(want.Refs, x.beyondGuess(want)) {
		switch sub := x.pool.Get(ref); {
		case p.Overdrawn(x.Now):
			return
		case sub != nil:
			x.Send(from, wire.Repair, p.Charge(x.Now, EncodeSubBlock(sub)))
		case want.patient:
			x.deferred = append(x.deferred[max(len(x.deferred)-maxDeferred+1, 0):], deferredRequest{from, ref, x.Now + deferTime + x.health.FetchDelay()})
		}
	}
}

// beyondGuess returns our latest sub-block of each lane for which a guess has fallen short. The lane may have
// been numbered afresh, or run far ahead, since the proposer last heard of it. From that one it can find the rest.
func (x *exchange) beyondGuess(want *WantBodies) (refs []chain.Ref) {
	if want.patient {
		return nil
	}
	for i, ref := range want.Refs {
		if lastOfLane := i+1 == len(want.Refs) || want.Refs[i+1].Lane != ref.Lane; lastOfLane {
			if latest := x.pool.Latest(ref.Lane); latest.Compare(ref.Mark) > 0 {
				refs = append(refs, chain.Ref{Lane: ref.Lane, Mark: latest})
			}
		}
	}
	return refs
}

// serveDeferred answers the requests that were waiting for a sub-block that has just been pooled.
func (x *exchange) serveDeferred(sub *chain.SubBlock) {
	x.deferred = slices.DeleteFunc(x.deferred, func(request deferredRequest) bool {
		if request.ref.Lane != sub.Lane || request.ref.Mark != sub.Mark {
			return false
		}
		if p := &x.health.Peers[request.from]; !p.Overdrawn(x.Now) {
			x.Send(request.from, wire.Repair, p.Charge(x.Now, EncodeSubBlock(sub)))
		}
		return true
	})
}
