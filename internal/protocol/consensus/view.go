package consensus

import (
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/env"
	"kestrel/internal/protocol/health"
	"kestrel/internal/protocol/recovery"
	"kestrel/internal/protocol/signstate"
)

// finalFreshFor is how long after its slot a final block counts as current. A payment
// accepted as that slot began is owed its verdict, by the next block, just afterwards.
const finalFreshFor = 950 * time.Millisecond

// A View is what a core's driver may tell the world. Its deadlines are on the
// steady clock, so an old view stays right even if the process was paused.
type View struct {
	// Voting says that the validator has caught up since it started.
	Voting bool
	// DiskLost is as in chainlog.Trust, and NewKey as in election.Election.
	DiskLost, NewKey bool
	// DiskStuck says that it cannot vote now all the same, because its disk does not finish its syncs.
	DiskStuck bool
	// BacksOff says that it does without sub-blocks, because its link is too thin for them.
	BacksOff bool
	// Sheds says that it does so because its processors are too slow.
	Sheds bool
	// Slow says that its process stalls clearly more than most validators', or that it falls behind the chain, so that wallets and read nodes had better use another.
	Slow bool
	// LostPercent is as in health.Heartbeat.
	LostPercent uint8
	// RenewsMarker says that a sync marker may be dated now. Otherwise it keeps the date of the one that proved the disk: a
	// host that the validator has left must not keep its marker valid by starting a process that never rejoins.
	RenewsMarker bool
	// Seated says that the latest committee has one of the validator's keys in its seat, and builds on its chain.
	Seated bool
	// Stranded says that it stands still, and that no live peer has locked more. A node without a seat may have.
	Stranded bool
	// Wait says what keeps the validator from voting.
	Wait recovery.Wait
	// ChainOffset leads from the steady clock to chain time. ClockRunning says that it is no longer a guess,
	// and ClockTried that it has led to a lock, and so may be left to the next process.
	ChainOffset              time.Duration
	ClockRunning, ClockTried bool
	// FreshUntil is when the shown chain becomes stale, unless it grows.
	FreshUntil time.Duration
	// KnownAt is a moment such that the validator provably shows all that any node had locked by then, or 0.
	KnownAt time.Duration
	// AcceptUntil is when the lane starts refusing, unless the chain grows.
	AcceptUntil time.Duration
	// Hurry says that the core is waiting for signature checks, or is about to propose.
	Hurry bool
	// Pulsing says that the driver should be calling Pulse.
	Pulsing bool
	// Awaited is the next partial block, if it waits for sub-blocks. It may have no Marks.
	Awaited *chain.Partial
	// AwaitsRoot says that it signs a state root which we have yet to compute.
	AwaitsRoot bool
	// Fetching says that it takes history, whose execution slows down with each block that waits to be merged.
	Fetching bool
	// Idle says that the chain has time to spare for work that can wait.
	Idle bool
	// Load is as MeasureLoad last found it. It and Queue are only for the log and the metrics.
	Load health.Load
	// Queue is how long a typical peer's messages are waiting in queues on their way here.
	Queue time.Duration
	// Lapsed is a slot before which sub-blocks are of no more use.
	Lapsed chain.Slot
	Term   chain.Term
	// Head is the seq at the end of the log, which may be beyond Locked, and HeadTerm the term of its last entry.
	Head, Locked uint64
	HeadTerm     chain.Term
	// Progress is for the driver to note in the next process's Config.Signed.
	Progress signstate.Progress
	// Live says which other validators are in touch, and Peers counts them.
	Live  [chain.MaxValidators]bool
	Peers int
	// Queueing says whose heartbeats have just met a queue on their way here.
	Queueing [chain.MaxValidators]bool
	// Banned says whose messages are not worth decoding now.
	Banned [chain.MaxValidators]bool
	Counts env.Counts
}

// Needs reports whether a sub-block is worth its check.
func (v *View) Needs(sub *chain.SubBlock) bool { return sub.LastSlot >= v.Lapsed && !v.Sheds }

// View returns the core's present view.
func (c *Core) View() View {
	proposer, known := c.election.Proposer()
	view := View{
		Voting: c.election.CaughtUp() && !c.log.Halted(), DiskStuck: c.log.DiskIsStuck(), Seated: c.seat.held, Stranded: c.stranded(),
		ChainOffset: time.Duration(c.Clock.At(0).UnixNano()), ClockRunning: c.Clock.Running(), ClockTried: c.Clock.Tried(), AcceptUntil: c.acceptUntil(),
		// A candidate hurries too. One that is elected late cuts at once, and whatever it has left unchecked misses that partial block.
		Hurry: c.follower.Busy() || known && proposer == c.Self,
		Idle:  c.health.Idle(), Lapsed: c.log.Lapsed(), Term: c.log.Raft.Term(), Peers: c.health.Alive - 1, Counts: c.Counts,
	}
	view.Head, view.Locked, view.HeadTerm = c.log.Head().Seq, c.log.Locked().Seq, c.log.Raft.Last().Term
	view.DiskLost, view.NewKey = c.log.Trust.Lost(), c.election.NewKey()
	view.Progress = signstate.Progress{Binds: c.log.Anchored || c.log.Durable().Trust == chainlog.DiskRejoined, Lost: view.DiskLost}
	if view.Voting {
		view.Progress.Locked, view.KnownAt = c.log.SyncedLock(), c.readIndex.knownAt
	}
	view.RenewsMarker = c.election.Rejoined()
	fallsBehind := c.readIndex.aheadAt != 0 && c.health.ExecutesSlowly() // Near the chain's capacity all execute slowly.
	view.BacksOff, view.Slow, view.LostPercent = c.health.Flow.BacksOff(), c.health.LimpsMoreThanMost || c.readIndex.trails(c.log) || fallsBehind, c.health.LostPercent()
	view.Sheds, view.Slow = c.health.Flow.Sheds(), view.Slow || c.health.Flow.FollowsReceipts()
	view.Fetching = c.fetcher.Busy()
	view.Load, view.Queue = c.health.Figures()
	view.Awaited, _, _ = c.follower.Next()
	view.AwaitsRoot = view.Awaited != nil && view.Awaited.StateBlock > c.log.Head().StateBlock && !c.Replica.RootReady(view.Awaited.StateBlock)
	if c.seat.held {
		// Others may be waiting for us to propose, until our successor has locked something.
		watched := view.Term.Proposer() == c.Self || c.log.Head().Next == c.Self || c.log.Locked().Proposer() == c.Self
		view.Pulsing, view.Wait = watched && !c.log.Halted(), c.election.WaitingFor()
	}
	for v, p := range c.health.Others() {
		view.Live[v], view.Queueing[v], view.Banned[v] = p.Live && c.seat.held, c.health.QueueingFrom(v), c.Banned(v)
	}
	if view.Voting && !c.health.Flow.BacksOff() && c.election.HasMajorityUpTo(view.Term.Round()+1) {
		tips := c.Replica.Tips()
		shown, final := c.Clock.SteadyAt(tips.Shown.Due()), c.Clock.SteadyAt((tips.Final.Slot + 1).Start())
		view.FreshUntil = min(shown+env.FreshFor, c.readIndex.lockDate(c.log)+chainlog.LockFreshFor, final+finalFreshFor)
	}
	return view
}

// A PeerView is what a core has last heard from one validator. It is for the log and the metrics.
type PeerView struct {
	health.PeerView
	Validator chain.Validator
	Voting    bool
}

// Peers returns an entry for every seat.
func (c *Core) Peers() []PeerView {
	views := make([]PeerView, len(c.heard))
	for i := range views {
		v := chain.Validator(i)
		views[v] = PeerView{c.health.View(v), v, c.heard[v].state.CanVote() || v == c.Self && c.election.CaughtUp() && !c.log.DiskIsStuck()}
	}
	return views
}

// Evidence returns all the evidence that the validator holds. The result never changes.
func (c *Core) Evidence() []api.Evidence { return slices.Clip(c.log.Evidence) }
