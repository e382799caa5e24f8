package consensus

import (
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/admission"
	"kestrel/internal/protocol/spread"
)

// freshFor is how long after a partial block was due it still counts as current. A lock does for lockFreshFor:
// after an outage new partial blocks come before any lock, and we may have missed the last one before it.
const freshFor, lockFreshFor = 450 * time.Millisecond, 900 * time.Millisecond

// finalFreshFor is how long after its slot a final block counts as current. A payment
// accepted as that slot began is owed its verdict, by the next block, just afterwards.
const finalFreshFor = 950 * time.Millisecond

// A View is what a core's driver may tell the world. Its deadlines are on the
// steady clock, so an old view stays right even if the process was paused.
type View struct {
	// Voting says that the validator has caught up since it started.
	Voting bool
	// Seated says that the latest committee has one of the validator's keys in its seat, and builds on its chain.
	Seated bool
	// Stranded says that it stands still, and that no live peer has locked more. A node without a seat may have.
	Stranded bool
	// Wait says whom the validator must hear from before it may vote.
	Wait Wait
	// AcrossFork lists the validators that are known to be on another side of a settled fork.
	AcrossFork []chain.Validator
	// ChainOffset leads from the steady clock to chain time. ClockRunning says that it is no longer a guess.
	ChainOffset  time.Duration
	ClockRunning bool
	// FreshUntil is when the shown chain becomes stale, unless it grows.
	FreshUntil time.Duration
	// AcceptUntil is when the lane starts refusing, unless the chain grows.
	AcceptUntil time.Duration
	// Hurry says that the core is waiting for signature checks, or is about to propose.
	Hurry bool
	// Deferred holds the lanes whose payers' signatures the driver need not check as their sub-blocks arrive.
	Deferred spread.Set
	// Sharing says that the validator leaves checks to the others, except around its own turn.
	Sharing bool
	// Pulsing says that the driver should be calling Pulse.
	Pulsing bool
	// Awaited is the next partial block, if it waits for sub-blocks. It may have no Marks.
	Awaited *chain.Partial
	// AwaitsRoot says that it signs a state root which we have yet to compute.
	AwaitsRoot bool
	// Load is as MeasureLoad last found it.
	Load admission.Load
	// Queue is how long a typical peer's messages are waiting in queues on their way here.
	Queue time.Duration
	// Lapsed is a slot before which sub-blocks are of no more use.
	Lapsed chain.Slot
	Term   chain.Term
	// Live says which other validators are in touch, and Peers counts them.
	Live  [chain.MaxValidators]bool
	Peers int
	// Shunned says whose messages are not worth decoding now.
	Shunned [chain.MaxValidators]bool
	Counts  Counts
}

// Counts are totals since the core was made.
type Counts struct {
	Proposed, Failovers, Revoked, Rejected uint64
	// Adopted counts partial blocks that we kept as a successor, and some live validator lacked.
	Adopted uint64
	// Fetched counts partial blocks taken on a certificate while catching up, and Restored snapshots.
	Fetched, Restored uint64
	// Executed counts the payments of all partial blocks that have joined our chain.
	Executed uint64
	// Work counts the payments that the loop has executed, whether or not they joined the chain.
	Work uint64
	// Repairs counts the requests for a sub-block that had not arrived.
	Repairs uint64
	// Takeovers counts the sub-blocks that we checked because too few others had in time.
	Takeovers uint64
	// Epochs counts those that we have entered.
	Epochs uint64
}

// View returns the core's present view.
func (c *Core) View() View {
	view := View{
		Voting: c.caughtUp() && !c.forks.halted(), AcceptUntil: c.acceptUntil(), Hurry: len(c.inbox) > 0 || c.aboutToPropose(),
		Awaited: c.nextParked(), Load: c.loads.chain, Queue: c.roster.Queue, Lapsed: c.lapsed(), Term: c.log.Term(), Peers: c.roster.Alive - 1, Counts: c.counts,
		Seated: c.seat.held, Stranded: c.stranded(), Wait: c.waitingFor(), ChainOffset: time.Duration(c.clock.At(0).UnixNano()), ClockRunning: c.clock.Running(),
	}
	view.Pulsing = c.seat.held && c.watched() && !c.forks.halted()
	view.AwaitsRoot = view.Awaited != nil && view.Awaited.StateBlock > c.head().StateBlock && !c.Replica.RootReady(view.Awaited.StateBlock)
	view.AcrossFork = c.forks.across(c.now.Steady)
	view.Counts.Repairs, view.Counts.Takeovers, view.Deferred = c.exchange.repaired, c.checks.Takeovers, c.deferredLanes()
	view.Sharing = c.sharing.Defers(c.now.Steady)
	for v, p := range c.roster.others() {
		view.Live[v], view.Shunned[v] = p.Live && c.seat.held, c.shuns(v)
	}
	if view.Voting && c.roster.hasMajorityUpTo(c.log.Term().Round()+1) {
		tips := c.Replica.Tips()
		shown, final := c.steadyAt(tips.Shown.Due()), c.steadyAt((tips.Final.Slot + 1).Start())
		view.FreshUntil = min(shown+freshFor, c.lockDate()+lockFreshFor, final+finalFreshFor)
	}
	return view
}

// A PeerView is what a core has last heard from one validator. It is for the log and the metrics.
type PeerView struct {
	Validator    chain.Validator
	Live, Voting bool
	// Silence is the time since its last heartbeat. Reach and Backlog are by its own word.
	Silence, RoundTrip, Reach, Backlog time.Duration
}

// Peers returns an entry for every seat. Our own has only Voting, Reach and Backlog.
func (c *Core) Peers() []PeerView {
	views := make([]PeerView, len(c.roster.peers))
	for v, p := range c.roster.others() {
		views[v] = PeerView{v, p.Live, p.trust == diskRejoined, c.now.Steady - p.HeardAt, 0, p.Reach, p.load.Backlog}
		if p.Measured() {
			views[v].RoundTrip = p.RoundTrip()
		}
	}
	views[c.Self] = PeerView{Validator: c.Self, Voting: c.caughtUp(), Reach: c.roster.Reach, Backlog: c.loads.own.Backlog}
	return views
}

// lockDate returns when the locked partial block was due. Its proposer's clock may be
// ahead of ours, so the answer is never later than when we locked it.
func (c *Core) lockDate() time.Duration { return min(c.steadyAt(c.locked().Due()), c.lockedAt) }

func (c *Core) lockIsStale() bool { return c.now.Steady >= c.lockDate()+lockFreshFor }

func (c *Core) nextParked() *chain.Partial {
	for _, partial := range c.parkedPartials() {
		return partial
	}
	return nil
}

// aboutToPropose includes a candidate. One that is elected late cuts at once,
// and whatever it has left unchecked misses that partial block.
func (c *Core) aboutToPropose() bool {
	proposer, ok := c.proposer()
	return ok && proposer == c.Self
}

// resuming reports whether the chain stands still, and has made no progress with us since our start.
func (c *Core) resuming() bool {
	return !c.caughtUp() && (c.lockedAt == 0 || c.now.Steady-c.lockedAt > lockFreshFor)
}

// caughtUp reports whether we hold a lock from after our start. Until then, our final
// block may be older than one that an earlier run has shown: locks are not synced.
func (c *Core) caughtUp() bool { return c.rejoin.done() && c.rejoin.mayJoin(c.locked().Term.Round()) }
