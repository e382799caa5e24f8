// Package election decides who proposes, and whose messages the log listens to: handovers, failovers, and rejoining after a start.
//
// The proposer changes in one of two ways. In a handover, the partial block that closes a block names a successor, who
// campaigns on seeing it. In a failover, a majority that has stalled opens a new round in which nobody leads. That freezes
// their logs; they report them, and whoever holds the most campaigns. So Raft itself keeps all that any live validator was shown.
//
// All that it knows of the network comes from the failure detector. It knows nothing of load.
package election

import (
	"iter"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/env"
	"kestrel/internal/protocol/health"
	"kestrel/internal/protocol/raftlog"
)

const (
	// progressTimeout is how long a proposer whose process is running may go without progress.
	progressTimeout = chain.PartialInterval + 130*time.Millisecond
	// It gets that long again for each failover since the last lock, up to maxFailures of them.
	maxFailures = 9
	// maxSuccessorLag is how many entries a successor's synced log may be behind when it is named.
	maxSuccessorLag = 4
	// triesForTheBest is how many rounds may pass without a lock before the best candidate is doubted.
	triesForTheBest = 3
	// restTime is how long a validator goes without a turn, once it was deposed.
	restTime = 10 * time.Second
)

// An Election is one validator's part in choosing the proposers.
type Election struct {
	*env.Env
	log      *chainlog.Log
	follower *chainlog.Follower
	detector *health.Detector
	peers    peers
	rejoin
	coldStart
	retries

	progressAt time.Duration
	newest     raftlog.Place // the furthest that any proposer has announced
	supported  chain.Round   // the last round in which we backed a candidate
	// failures counts the failovers that we have taken part in since our last lock. The timeout grows with
	// them, or a majority that needs longer than it to lock anything would depose one leader after another.
	failures int
	// holding is what we held as a failover's candidate, beyond some live validator's log.
	holding uint64
	// slow holds still while nobody leads. All must rank the candidates alike, or two would split the vote.
	slow bool
	rest rest
	// stays is what ShouldStay last said. A proposer that changed its mind afterwards would have to lock its block, and only then campaign.
	stays bool
	// passOverUntil is when to name each validator again, after a failover that we saw it cause. It may not know of that itself.
	passOverUntil [chain.MaxValidators]time.Duration
	// Leaving says that the validator is about to stop, and wants no more turns.
	Leaving bool
	// Stopped says that it has consented to a restart of the chain. It then only gives and takes certified history.
	Stopped bool
}

// New returns the election of a validator that has just started.
func New(log *chainlog.Log, follower *chainlog.Follower, detector *health.Detector, host Host) *Election {
	e := &Election{
		Env: log.Env, log: log, follower: follower, detector: detector, progressAt: log.Now,
		peers: peers{detector: detector, states: make([]State, log.Network.Size())}, rejoin: rejoin{bootedAt: log.Now},
		coldStart: coldStart{Env: log.Env, log: log, detector: detector, host: host, startedAt: log.Now},
	}
	e.Freeze.Extend(log.Now, log.FrozenFor)
	return e
}

// Step follows the pending messages, starts whatever change of proposer is due, and repeats overdue requests.
func (e *Election) Step() {
	e.reviewColdStart()
	e.findFence()
	e.follower.Drain(e.handle)
	e.rest.review(e.log)
	e.rotate()
	// A cold start turns our guess into the chain's time, if we lead and it is late enough.
	// Everyone else waits to hear that time, since an entry can overtake a status.
	if e.Clock.Guessing() && e.log.Raft.Leading() && !e.awaitsNextEpoch(e.log) && e.Clock.MayStart(e.Now, e.log.TimeFloor()) {
		e.Clock.Start()
	}
	e.repeatRequests()
}

// NoteProgress is called with the end of each append, even one that we cannot take yet.
func (e *Election) NoteProgress(p raftlog.Place) {
	if p.Compare(e.newest) > 0 {
		e.newest, e.progressAt = p, e.Now
	}
}

// ProgressAt returns when the proposer last made progress, or its round began.
func (e *Election) ProgressAt() time.Duration { return e.progressAt }

// NoteLock is called after each lock.
func (e *Election) NoteLock(byVotes bool) {
	e.failures, e.log.Confirmed = 0, e.log.Confirmed || byVotes && e.CaughtUp()
}

// NoteLevel is called when history has brought us as far as any peer. If that lock is old, they are waiting for us to join a failover.
func (e *Election) NoteLevel() {
	if e.newest == e.log.Raft.Last() {
		e.progressAt = e.log.LockDate()
	}
}

// Proposer returns whom we expect the next partial block from, if anyone.
func (e *Election) Proposer() (chain.Validator, bool) {
	v := e.log.Raft.Term().Proposer()
	if head := e.log.Head(); head.Closes && head.Term == e.log.Raft.Term() {
		v = head.Next
	} else if e.opensEpoch(e.log.Raft.Term()) {
		v = e.Network.Base.Next
	}
	return v, e.Network.Has(v)
}

// Timeout returns how long to wait for Raft to bring the next entry, before trying something else.
func (e *Election) Timeout() time.Duration {
	return progressTimeout + e.detector.Slack() + e.detector.DiskSlack()
}

// stalled reports whether we have given up on the proposer, because it is silent or makes no progress.
func (e *Election) stalled() bool {
	if v, ok := e.Proposer(); ok && v != e.Self && e.suspects(v) && e.newest.Term <= e.log.Raft.Term() {
		return true
	}
	_, _, unsynced := e.log.Unsynced()
	grace := progressTimeout*time.Duration(e.failures) + e.detector.OwnDiskSlack(e.Now, unsynced) + e.detector.DistanceSlack()
	// Its later appends are no progress. If only we lack its sub-blocks, no majority agrees with us.
	if since, starved := e.follower.Starved(); starved && !e.detector.Sheds && e.Now-since-grace > e.Timeout() {
		return true
	}
	waited := e.Now - e.progressAt - grace
	return waited > e.Timeout() && (waited-e.detector.Slack() > chainlog.PendingLimit || !e.AwaitsBodies())
}

// AwaitsBodies reports whether the next thing for our log is an append from a live leader that waits for its sub-blocks.
// Then it is we who are late, and neither another proposer nor history would bring them sooner.
func (e *Election) AwaitsBodies() bool {
	_, from, blocked := e.follower.Next()
	return blocked && e.detector.Peers[from].Live
}

// suspects reports whether to count on a peer no longer. A short silence means
// nothing just after a start, before we have learned from the pulses how late they can be.
func (e *Election) suspects(v chain.Validator) bool {
	return e.detector.Gone(v, e.Now) || e.detector.Peers[v].StandsAside || e.detector.Silent(v, e.Now) && e.Rejoined()
}

// State returns what to tell the peers.
func (e *Election) State() State {
	s := State{
		HardState: e.log.Durable(), Incarnation: e.log.Incarnation, Fence: e.fence, Stopped: e.Stopped, Stalled: e.stalled(),
		DiskStuck: e.log.DiskIsStuck(), Choked: e.Now < e.rest.until || e.detector.StandsAside,
		PeerRejoins: e.peers.anyRejoins(),
	}
	s.Trust = min(s.Trust, e.log.Trust) // It is gained only by a sync, but lost at once.
	s.Fit = e.Rejoined() && !e.Leaving && e.detector.HasMajority() && !e.slow && !s.DiskStuck && !s.Choked
	if !e.log.HasBase() { // what we remember may be of another chain
		s.Trust, s.Fence, s.Fit = chainlog.DiskEmpty, 0, false
	}
	return s
}

// Successors yields, in the order of the rotation, the validators that are live, fit and current. If the epoch is ending, they must also keep their keys.
//
// If our news of them is old, they all seem silent or behind. That is no reason to keep the turn, so any that is not gone will do.
// Those that were lately deposed come last, and only if we have a reason to give the turn up.
func (e *Election) Successors(ending *chain.SetValidators, newsIsOld bool) iter.Seq[chain.Validator] {
	return func(yield func(chain.Validator) bool) {
		size, steps := e.Network.Size(), e.Network.Size()
		if ending != nil || newsIsOld || e.Leaving || e.slow {
			steps += size
		}
		for step := 1; step < steps; step++ {
			v := chain.Validator((int(e.Self) + step) % size)
			switch p := &e.peers.states[v]; {
			case v == e.Self || !e.Network.Has(v) || (e.Now < e.passOverUntil[v]) != (step > size):
			case ending != nil && ending.Touches(v, chain.RemoveValidator, chain.RekeyValidator):
			case e.detector.Gone(v, e.Now) || !p.Fit:
			case !newsIsOld && (!e.detector.Peers[v].Live || e.suspects(v) || p.Last.Index+e.successorLag() < e.log.Raft.Last().Index):
			case !yield(v):
				return
			}
		}
	}
}

// successorLag returns how many entries a successor may seem to lack. A status tells only of those that were synced when it left.
func (e *Election) successorLag() uint64 {
	if e.detector.HandoversAreSlow() {
		return maxSuccessorLag + env.MaxUnlocked
	}
	return maxSuccessorLag
}

// ShouldStay reports whether a proposer had better name itself as its successor, and keep its term. On slow disks or long routes
// a handover takes so long that verdicts would be late. But a validator that has started rejoins only as rounds pass.
// So it gets its handovers, though not two in a row: late says that the block closes as soon as the term has begun. Ask once for each partial block.
func (e *Election) ShouldStay(late bool) bool {
	e.stays = e.mayStay()
	for _, p := range e.peers.living() {
		e.stays = e.stays && (late || p.Trust == chainlog.DiskRejoined && !p.PeerRejoins)
	}
	return e.stays
}

func (e *Election) mayStay() bool {
	if !e.detector.HandoversAreSlow() {
		return false
	}
	own := e.State()
	return own.CanVote() && !own.Choked && !e.Leaving && !e.detector.Limps
}

// KeepsTerm reports whether we have done so, and the next block is ours without an election.
func (e *Election) KeepsTerm() bool {
	return e.log.Head().Next == e.Self && e.log.Leads() && e.stays && e.mayStay()
}

// owesEntries reports whether we lead, and have yet to lock the end of our log. Our voters may then lack entries, and as a candidate
// we could send none. Or they lack our sub-blocks, and are about to replace us: our campaign would take the round of their failover.
func owesEntries(log *chainlog.Log) bool {
	return log.Raft.Leading() && log.Locked().Seq < log.Head().Seq
}

// rotate starts whatever change of proposer is due.
//
// It opens round r+1 only once a majority has synced round r. That keeps a
// cut-off validator from deposing anyone, and is what makes a fence safe.
func (e *Election) rotate() {
	term, head := e.log.Raft.Term(), e.log.Head()
	round := term.Round()
	if told := e.log.Durable().Term; term != round.Start() && told != told.Round().Start() { // statuses carry the synced term
		e.slow = e.detector.Slow || e.detector.LimpsMoreThanMost
	}
	switch mayCampaign := e.Rejoined() && !outrunsDisk(e.log); {
	case head.Closes && head.Term == term && head.Next == e.Self && mayCampaign && e.log.CanExtend() && !e.log.EpochIsOver() && !e.KeepsTerm() && !owesEntries(e.log):
		e.campaign(round + 1)
	case e.opensEpoch(term) && e.Network.Base.Next == e.Self && mayCampaign && e.log.CanExtend() && e.log.HasBase():
		e.campaign(round)
	case e.roundHasFailed(round):
		e.failOver(round + 1)
	case term == round.Start() && !e.opensEpoch(term) && e.log.HasBase() && e.chosen(round):
		e.Counts.Failovers++
		e.Logger.Info("taking over as proposer", "round", round, "after", head.Seq)
		e.campaign(round)
	}
	if e.log.JustElected() {
		e.Counts.Adopted += e.holding
		e.holding = 0
		e.NoteProgress(e.log.Raft.Last())
		e.log.EarnBallot(e.log.Raft.Term())
	}
}

func (e *Election) campaign(round chain.Round) {
	e.supported, e.progressAt = round, e.Now
	e.voteAt = e.Now + min(e.detector.MajorityTime(), progressTimeout) + health.ReorderTime
	e.log.Raft.Campaign(round)
}

// failOver opens a round in which nobody leads yet.
func (e *Election) failOver(round chain.Round) {
	if e.mayJoin(e.log.Raft.Term().Round()) {
		e.failures = min(e.failures+1, maxFailures)
		if v, ok := e.Proposer(); ok {
			e.passOverUntil[v] = e.Now + restTime
		}
	}
	e.openRound(round)
}

func (e *Election) openRound(round chain.Round) {
	if e.isChoked() {
		e.rest = rest{until: e.Now + restTime, at: e.log.Raft.Last()}
		e.Logger.Warn("giving up proposing for a while: our last partial block has reached no other validator", "for", restTime)
	}
	e.progressAt, e.holding = e.Now, 0
	e.log.Raft.Raise(round.Start())
}

// isChoked reports whether we lead and are in touch, but no peer has got our last partial block, and so nobody has been shown it.
// Our log is then the longest for the very reason that we are being replaced, and must not make us the candidate.
// Only a peer that votes shows that. One that has just started takes no entry from below its fence, whatever reaches it.
func (e *Election) isChoked() bool {
	var furthest raftlog.Place
	anyVotes := false
	for _, p := range e.peers.living() {
		if anyVotes = anyVotes || p.CanVote(); p.Last.Compare(furthest) > 0 {
			furthest = p.Last
		}
	}
	return anyVotes && e.log.Raft.Leading() && e.detector.HasMajority() && e.log.HidesTailAfter(furthest)
}

// A rest is the time for which a validator that was choked as the proposer takes no turn.
type rest struct {
	until time.Duration
	// at is where its log then ended, until somebody leads again.
	at raftlog.Place
}

// review ends the rest if another leader has built on all that we sent. Our news of the peers was then only old.
func (r *rest) review(log *chainlog.Log) {
	last := log.Raft.Last()
	if r.at == (raftlog.Place{}) || last.Term <= r.at.Term {
		return
	}
	if last.Term.Proposer() != log.Self && log.Raft.Has(r.at) {
		r.until = 0
		log.Logger.Info("proposing again: our partial blocks had arrived after all")
	}
	r.at = raftlog.Place{}
}

// roundHasFailed reports whether a majority has reached the round and has no hope of it.
func (e *Election) roundHasFailed(round chain.Round) bool {
	if e.log.Durable().Term.Round() < round {
		return false
	}
	poll := roundPoll{round: round}
	// Even a peer whose term is implausible counts. A liar may have led it there, and we may need it.
	for s := range e.states(e.peers.living()) {
		poll.add(s)
	}
	// Just after a start, the voters that seem to be missing may only not have been heard yet. Slow syncs hold up the links.
	heardAll := poll.present == e.Network.Members() || poll.present == e.detector.Alive && e.Now-e.bootedAt > 2*health.SilenceLimit+e.detector.DiskSlack()
	return poll.hopeless(e.Network.Quorum(), heardAll)
}

// JoinRound follows a peer into a later round. A handover's round is left to its
// vote request, which waits for the closing partial block.
func (e *Election) JoinRound(term chain.Term) {
	round := term.Round()
	missed := (e.stalled() || round > e.log.Raft.Term().Round()+1) && !e.follower.Busy()
	switch {
	case round <= e.log.Raft.Term().Round() || !e.plausible(term):
	case term == round.Start():
		e.failOver(round)
	case !e.Rejoined() || missed:
		e.openRound(round)
	}
}

// chosen reports whether we are the one to campaign in a failover's round.
func (e *Election) chosen(round chain.Round) bool {
	if e.log.Durable().Term < round.Start() || !e.mayJoin(round) || !e.maySupport(e.log.Raft.Last()) || !e.log.CanExtend() {
		return false
	}
	rank := ranking{round: round, seats: e.Network.Size(), self: e.Self, own: e.State(), shortest: e.log.Raft.Last()}
	var wait time.Duration
	for v, p := range e.credible() {
		switch {
		case p.Term > round.Start():
			return false // someone is campaigning already
		case p.Term == round.Start():
			rank.add(v, p, e.detector.Peers[v].HearsMajority() && !e.suspects(v))
		case !e.suspects(v) && !p.DiskStuck:
			wait = max(wait, e.detector.AnswerTime(v)) // it must hear of the round, sync it, and answer
		}
	}
	e.holding = e.log.Raft.Last().Index - min(rank.shortest.Index, e.log.Raft.Last().Index)
	firstRound := max(e.fence, e.Network.Epoch.FirstRound()) // the earliest that can concern this process
	return rank.isOurs(e.Network.Quorum(), max(e.log.Locked().Term.Round(), firstRound)) && (wait == 0 || e.Now-e.progressAt > wait)
}

// opensEpoch reports whether a term is the one in which validators enter an epoch. Its
// round belongs to the successor that the base names, as in any handover.
func (e *Election) opensEpoch(term chain.Term) bool {
	return e.Network.Epoch > 0 && term == e.Network.Epoch.FirstRound().Start()
}
