package election

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/env"
	"kestrel/internal/protocol/raftlog"
)

// stragglerGrace is how long a recovery that must rely on unproven disks waits for
// all the other validators, in case even more than a minority of the disks are old.
const stragglerGrace = 1500 * time.Millisecond

// smallCommittee is the most validators that may well all get old disks at once, after the network has outgrown them.
// They would be each other's witnesses within milliseconds, so they first give the later validators time to call.
const smallCommittee = 3

// rejoin makes it safe to start on any disk.
//
// Raft assumes that disks never forget, but an old copy of a disk looks like any other. So a
// validator that starts asks the others, its witnesses, and finds a fence: a round later than
// any in which an earlier run of it can have said anything. It takes no part below the fence,
// which keeps any promise that it has forgotten. Above the fence it supports only a candidate
// whose log covers those of its witnesses, which keeps any entry that it has forgotten. An entry
// from a leader above the fence comes with all that was ever committed, and ends the wait.
//
// Rounds pass twice a second, so a healthy network is not disturbed at all.
type rejoin struct {
	bootedAt, calledBy time.Duration
	firstCalledBy      time.Duration // calledBy, before anything put it off
	fence              chain.Round   // 0 until enough witnesses have answered
	word               word
	// givenUp says which validators were absent when an operator vouched for the disk.
	givenUp [chain.MaxValidators]bool
	// CopyAccepted says that an operator has us go on from a disk that is known to be old. By itself that gives up nothing that any validator holds.
	CopyAccepted bool
	// FirstKey is the one that the process began with, at the steady time FirstKeySince.
	FirstKey      chain.PublicKey
	FirstKeySince time.Duration
	// BeganAfter is a steady time at which our epoch had not begun, or 0 if we know of none.
	BeganAfter time.Duration
	// knownTo says which peers have saved our incarnation, and outdated whose own has been superseded.
	knownTo, outdated [chain.MaxValidators]bool
	// replaced has the id of each peer's incarnation before the latest, whose statuses may still be on their way.
	replaced [chain.MaxValidators]uint32
	// told has the sightings in each peer's latest receipt.
	told [chain.MaxValidators][]chainlog.Incarnation
}

// AwaitCalls sets the steady time by which any validator of a later epoch that is in reach will have told us of it.
func (r *rejoin) AwaitCalls(until time.Duration) {
	r.calledBy, r.firstCalledBy = until, cmp.Or(r.firstCalledBy, until)
}

// AwaitsLaterEpochs reports whether an empty disk should fetch nothing yet. It knows only the genesis, and a founder
// that has been removed since may hold a second chain. Only a large committee that is running is believed at once.
// In one that is not, the wait is never put off, or any stranger could keep the chain halted.
func (e *Election) AwaitsLaterEpochs() bool {
	if e.Now >= e.calledBy || e.Network.Epoch > 0 || e.log.Trust > chainlog.DiskNew || e.log.Head().Seq > 0 {
		return false
	}
	voting, _ := e.testimony(e.credible(), 0, func(s *State) bool { return s.Trust == chainlog.DiskRejoined })
	return e.Network.Members() <= smallCommittee || voting.total() < e.Network.Quorum() && e.Now < e.firstCalledBy
}

// Rejoined reports whether the validator votes.
func (e *Election) Rejoined() bool { return e.log.Trust == chainlog.DiskRejoined }

// CaughtUp reports whether we hold a lock from after our start. Until then, our final
// block may be older than one that an earlier run has shown: locks are not synced.
func (e *Election) CaughtUp() bool { return e.Rejoined() && e.mayJoin(e.log.Locked().Term.Round()) }

// A testimony sums up what a set of witnesses say.
type testimony struct {
	// count says how many of them have each kind of disk.
	count [chainlog.DiskRejoined + 1]int
	// writtenOff says how many of the empty ones an operator has written off.
	writtenOff int
	// round is the highest of their rounds.
	round chain.Round
}

func (t *testimony) add(witness *State) {
	if t.count[witness.Trust]++; witness.WrittenOff && witness.Trust < chainlog.DiskUnproven {
		t.writtenOff++
	}
	t.round = max(t.round, witness.Term.Round())
}

func (t *testimony) total() (n int) {
	for _, count := range t.count {
		n += count
	}
	return n
}

// missing returns how many more witnesses it takes, at best, before every majority
// that there ever was includes one of them who remembers. Zero means enough.
//
// Every majority shares a member with any set that is larger than a minority. But a whole
// minority of disks may be old, so unproven disks count only beyond that number.
// A proven disk is old too if another machine has had its seat. Only among a majority that are sure must one know of that.
// With 40 validators, that makes 20 witnesses who have rejoined, 21 who are sure, or 39 of any but the empty kind.
// If everyone answers, then so do all who remember, and any disk that is not empty counts.
// Empty disks never add up to anything: they may be all that is left of a committee which has since grown.
// Even one that is written off counts only if everyone answers, so the chain goes on from the longest log of all.
func (t *testimony) missing(network *chain.Network, countUnproven bool) int {
	minority := network.Minority()
	remember, unproven := t.count[chainlog.DiskRejoined], t.count[chainlog.DiskUnproven]+t.count[chainlog.DiskProven]
	sure := remember + t.count[chainlog.DiskProven]
	absent := network.Members() - t.total()
	if absent == 0 {
		unproven += t.writtenOff
		return max(minority+1-remember-unproven, 0)
	}
	if countUnproven {
		remember += max(unproven-minority, 0)
	}
	return max(min(minority+1-remember, network.Quorum()-sure, absent), 0)
}

// testimony sums up those of the peers, and ourselves, that have reached a round and pass a test.
// A live peer's state echoes our boot number, so it was made after our earlier runs had ended.
func (e *Election) testimony(peers iter.Seq2[chain.Validator, *State], since chain.Round, counts func(*State) bool) (t testimony, missing int) {
	for witness := range e.states(peers) {
		if witness.Term.Round() >= max(since, e.Network.Epoch.FirstRound()) && counts(witness) {
			t.add(witness)
		}
	}
	return t, t.missing(e.Network, e.Now-e.bootedAt > stragglerGrace)
}

// witnesses yields the credible peers that have saved our incarnation, if it is not the first.
// One that another knows to be superseded counts as unproven, since those two may not hear each other.
func (e *Election) witnesses() iter.Seq2[chain.Validator, *State] {
	return func(yield func(chain.Validator, *State) bool) {
		for v, p := range e.credible() {
			if p.Trust == chainlog.DiskProven && e.isSaidSuperseded(v, p, e.credible()) {
				p = new(*p)
				p.Trust = chainlog.DiskUnproven
			}
			if (e.knownTo[v] || e.log.Incarnation.ID == 0) && !yield(v, p) {
				return
			}
		}
	}
}

// fenceTestimony sums up the witnesses that pass a test. They must also be a majority, without
// which nothing can be locked anyway. Otherwise one of two validators would be its own witness.
//
// An empty disk may have forgotten a restart that removed half of the validators, and must not make those a majority again.
// So unless all answer, that majority must have their disks. No record can rule such a restart out, since it may be old.
func (e *Election) fenceTestimony(counts func(*State) bool) (t testimony, missing int) {
	t, missing = e.testimony(e.witnesses(), 0, counts)
	if e.log.Trust < chainlog.DiskUnproven && !e.Sure() {
		withDisks := t.total() - t.count[chainlog.DiskEmpty] - t.count[chainlog.DiskNew]
		missing = max(missing, min(e.Network.Quorum()-withDisks, e.Network.Members()-t.total()))
	}
	return t, max(missing, e.Network.Quorum()-t.total())
}

func anyWitness(*State) bool { return true }

// mayJoin reports whether we may answer a leader or a candidate of the round.
func (r *rejoin) mayJoin(round chain.Round) bool { return r.fence != 0 && round >= r.fence }

// maySupport reports whether a candidate's log covers all that we may have forgotten: that is,
// whether it covers the logs of enough witnesses. They must have passed our fence, so that they
// can no longer add to a majority of an older round. One witness with a longer log cannot keep us out,
// unless we go by an operator's word, be it at our own disk or at a witness's.
//
// A witness whose order must keep more than our log knows how much, and we do not. A majority that is sure can elect
// without us, so we leave it to them. We count such a witness only among nearly all, and if none in touch has more.
func (e *Election) maySupport(candidate raftlog.Place) bool {
	if e.Sure() {
		return !e.WordPassesOver(candidate)
	}
	covered := func(witness *State) bool { return candidate.Compare(witness.Last) >= 0 }
	t, missing := e.testimony(e.witnesses(), e.fence, covered)
	if t.total() <= 2*e.Network.Minority() || e.peers.anyHoldsMoreThan(candidate) {
		_, missing = e.testimony(e.witnesses(), e.fence, func(witness *State) bool { return covered(witness) && !witness.keepsMore() })
	}
	return missing == 0 && !e.WordPassesOver(candidate)
}

// knowsOfChain reports whether there is any sign that the chain has begun: an entry in anyone's log, or a later epoch.
func (e *Election) knowsOfChain() bool {
	begun := func(s State) bool { return s.Last.Term.Round() > 0 || s.Term.Epoch() > 0 } // the origin is of round 0
	return begun(e.State()) || slices.ContainsFunc(e.peers.states, begun) || e.Network.Epoch > 0
}

// usePermission settles what a permission for the first start is worth. If every validator of the genesis
// has one, or has only just used it, the disk no longer counts as empty. It is not proven either: it may replace
// one that voted for a first entry which nobody shows yet. If the chain exists, the disk is simply empty.
func (e *Election) usePermission() {
	founders, _ := e.testimony(e.credible(), 0, func(s *State) bool { return s.Trust != chainlog.DiskEmpty })
	if e.knowsOfChain() {
		e.log.Trust = chainlog.DiskEmpty
		e.reincarnate()
		e.Logger.Info("the chain has begun already, so the permission for a first start is void")
	} else if founders.total() == e.Network.Members() {
		e.log.Trust = chainlog.DiskUnproven
		e.Logger.Info("every validator of the genesis is ready for the first start")
	}
}

// findFence sets the fence, if it can. No round opens until a majority has
// synced the one before, so none can be open that is more than one above the witnesses' highest.
func (e *Election) findFence() {
	if !e.Sure() && e.Network.Members() <= smallCommittee && e.Now < e.calledBy {
		return
	}
	if e.log.Trust == chainlog.DiskNew {
		e.usePermission()
	}
	if e.fence != 0 || e.Clock.Early() { // without fences no round opens, and so nobody makes a cold start
		return
	}
	if witnesses, missing := e.fenceTestimony(anyWitness); missing <= 0 {
		e.fence = witnesses.round + 2
		e.Logger.Info("catching up before voting", "from_round", e.fence, "locked", e.log.Locked().Seq)
	}
}

// reviewFence is called when a witness takes back its word. The fence goes with it, unless the others are enough.
func (e *Election) reviewFence() {
	if _, missing := e.fenceTestimony(anyWitness); missing > 0 && !e.Sure() {
		e.fence = 0
	}
}

// awaitsNextEpoch reports whether our epoch's last block is from below the fence. The next epoch may then have begun before
// we started, and an earlier run of us may have spoken in it. We help to lock that block, but rejoin only in the next epoch.
func (r *rejoin) awaitsNextEpoch(log *chainlog.Log) bool {
	return log.EpochIsOver() && !r.mayJoin(log.Head().Term.Round())
}

// FinishRejoining ends the wait, and reports that, once we hold an entry from above the fence, and know the chain's time.
func (e *Election) FinishRejoining() bool {
	round := e.log.Raft.Last().Term.Round()
	if e.Rejoined() || !e.mayJoin(round) || e.Clock.Guessing() || e.awaitsNextEpoch(e.log) {
		return false
	}
	e.log.Trust, e.News = chainlog.DiskRejoined, true // the others may be waiting for the time
	e.CopyAccepted = false
	if own := &e.log.Incarnation; own.ID != 0 {
		own.Since = cmp.Or(own.Since, round)
	}
	e.Clock.Start()
	e.Logger.Info("voting", "round", round, "head", e.log.Head().Seq)
	return true
}

// DistrustDisk makes the validator rejoin, as if it had started on a disk that may be old.
func (e *Election) DistrustDisk() {
	e.log.Trust, e.log.Confirmed, e.fence = min(e.log.Trust, chainlog.DiskUnproven), false, 0
	e.log.EarlyKey, e.word, e.BeganAfter = chain.PublicKey{}, noWord, 0
	e.reincarnate()
}

// Rejoin makes a validator that votes find a new fence, as if its process had just started on a proven disk.
func (e *Election) Rejoin() {
	e.log.Trust, e.fence, e.knownTo = min(e.log.Trust, chainlog.DiskProven), 0, [chain.MaxValidators]bool{}
}

// keptSeat reports whether no other machine can have had our seat, in the epochs after the log's, for longer than a short stop.
// Each must have left it the same key, or given it one that came in time.
func keptSeat(log *chainlog.Log) bool {
	last := log.Network.CommitteeOf(log.Raft.Term().Epoch())
	return last != nil && !slices.ContainsFunc(log.Network.Committees(), func(c *chain.Committee) bool {
		key := c.Key(log.Self)
		return c.Epoch > last.Epoch && (!c.Has(log.Self) || key != last.Key(log.Self) && key != log.EarlyKey)
	})
}

// EnterEpoch joins the latest epoch's Raft group.
//
// A validator that has rejoined stays so, and the chain does not pause: FinishRejoining has made sure that no
// later epoch had begun when this process started. That says nothing of a restart, which needs no block.
// And it took the word of witnesses, who may all have forgotten the same later epochs. So the chain
// itself must bear it out: we have confirmed a partial block that the base has to descend from.
// To hold the base is not enough, since anyone can be sent that as history.
// Last, our memory is all that the seat has said only if we have kept the seat.
func (e *Election) EnterEpoch() {
	restart := e.Network.LastRestart()
	restarted := restart != nil && restart.Epoch > e.log.Raft.Term().Epoch()
	e.CopyAccepted = e.CopyAccepted && !restarted // a restart has said what to keep
	if restarted || !e.log.Confirmed || !keptSeat(e.log) {
		e.DistrustDisk()
	}
	if !e.Rejoined() {
		e.fence = 0
	}
	e.log.EnterEpoch()
	e.peers.states, e.progressAt, e.holding = env.Resized(e.peers.states, e.Network.Size()), e.Now, 0
}

// A Wait describes what keeps a validator that has started from voting.
type Wait struct {
	// Missing is how many more validators must answer, at best. It is 0 if the validator waits for none.
	Missing int
	// Absent are the validators that are no witnesses: they are not in touch, or not in our epoch and near our round.
	// Unsure are those, perhaps with this one, that have restarted and cannot show that their disks are current.
	Absent, Unsure []chain.Validator
	// Stopped are those of Absent that are in touch, but have stopped for a restart of the chain.
	Stopped []chain.Validator
	// Stuck are those of Absent that are in touch, but whose disks do not finish their syncs.
	Stuck []chain.Validator
	// CutOff are those of Absent that are in touch, and hold what an order must keep, but hear no majority that could elect them.
	CutOff []chain.Validator
	// Empty are those of Unsure that have no data at all, nor a permission for the first start.
	Empty []chain.Validator
	// NoChain says that nobody in touch knows of any block.
	NoChain bool
}

// LacksMajority reports whether too few validators are in touch for the chain to run, whatever their disks hold.
func (w Wait) LacksMajority(network *chain.Network) bool {
	return network.Members()-len(w.Absent) < network.Quorum()
}

// WaitingFor returns whom we need to hear from before we may vote.
func (e *Election) WaitingFor() (wait Wait) {
	needsWord := e.ordered() && e.needsAnotherWord()
	if e.Rejoined() || e.Sure() && e.fence != 0 && !needsWord {
		return Wait{}
	}
	keepsUp := func(s *State) bool { return !s.DiskStuck } // or it would never pass our fence
	if _, wait.Missing = e.fenceTestimony(keepsUp); needsWord {
		wait.Missing = max(wait.Missing, 1)
	} else if wait.Missing == 0 {
		return Wait{}
	}
	wait.NoChain = !e.knowsOfChain()
	var isWitness [chain.MaxValidators]bool
	for v, p := range e.witnesses() {
		isWitness[v] = p.Term.Epoch() == e.Network.Epoch && keepsUp(p)
		if needsWord && isWitness[v] && e.mustKeep(v) && !e.detector.Peers[v].HearsMajority() && p.Last.Compare(e.log.Raft.Last()) > 0 {
			isWitness[v], wait.CutOff = false, append(wait.CutOff, v)
		}
	}
	for _, v := range e.Network.Voters() {
		trust := e.peers.states[v].Trust
		if v == e.Self && needsWord {
			trust = e.log.Trust
		} else if v == e.Self {
			trust = e.word.raise(e.log.Trust)
		}
		switch {
		case v != e.Self && !isWitness[v]:
			if wait.Absent = append(wait.Absent, v); e.detector.Peers[v].Live && e.peers.states[v].Stopped {
				wait.Stopped = append(wait.Stopped, v)
			} else if e.detector.Peers[v].Live && e.peers.states[v].DiskStuck {
				wait.Stuck = append(wait.Stuck, v)
			}
		case trust == chainlog.DiskEmpty:
			wait.Empty = append(wait.Empty, v)
			fallthrough
		case trust < chainlog.DiskProven:
			wait.Unsure = append(wait.Unsure, v)
		}
	}
	return wait
}
