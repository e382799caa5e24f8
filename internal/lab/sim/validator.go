package sim

import (
	"fmt"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/consensus"
)

// staleLimit is how long a validator that lacks a locked partial block may still call itself current.
const staleLimit = 2 * time.Second

// A memory says what a validator's disk has kept of its promises since it last rejoined.
type memory uint8

const (
	intact memory = iota
	rewound
	wiped
)

// A validator is a machine. It outlives the processes that run on it.
type validator struct {
	*node
	index   chain.Validator
	process *process // nil while it is down
	backups []*disk
	memory  memory
	// spoke is the latest round in which any of its processes has sent a vote or a Raft message.
	spoke chain.Round
	// Every clock has a little skew. clockError is a fault.
	skew, clockError time.Duration
	slowDiskUntil    time.Duration
	// downtime is how long the machine stays down if its process ends by itself.
	downtime time.Duration
}

func newValidator(w *world, index chain.Validator) *validator {
	return &validator{node: newNode(w, fmt.Sprint("v", index)), index: index, skew: w.between(-w.skew, w.skew)}
}

func (v *validator) start() {
	if v.process != nil {
		return
	}
	w := v.w
	w.say("%s starts", v.name)
	p := &process{validator: v, bootedAt: w.now, owed: w.record.tip(), barred: v.spoke, verifying: map[laneMark]int{}}
	if v.process = p; !v.open(false) {
		v.stop(v.downtime, true)
		return
	}
	var err error
	p.core, err = consensus.New(consensus.Config{
		Network: w.genesis.Network, Self: v.index, Key: w.validatorKeys[v.index], Boot: w.Uint64(), Forgetful: w.forgetful,
		Store: v.store, Replica: v.replica, Host: p, Log: w.logger(v.name),
	}, p.clock())
	if !v.survives(err) {
		v.stop(v.downtime, true)
		return
	}
	p.wakeIn(0)
	w.reach(Boot, v)
}

// stop ends the process at once, and starts another after the downtime, unless the storm is over by then.
// The peers notice at once only if the machine is still there to close the links.
func (v *validator) stop(downtime time.Duration, closesLinks bool) {
	w, p := v.w, v.process
	if p == nil {
		return
	}
	p.dead, p.diedAt, v.process = true, w.now, nil
	v.close()
	if closesLinks {
		w.network.hangUp(p)
	}
	w.record.noteOutage()
	if w.now+downtime < w.healAt {
		w.after(downtime, v.start)
	}
}

// speakIn checks the fence: a process cannot know what earlier ones promised, so it must keep out of their rounds.
func (p *process) speakIn(t chain.Term) {
	if t.Round() <= p.barred {
		p.w.fail("%s takes part in term %v, though it had reached round %d before it restarted", p.name, term(t), p.barred)
	}
	p.spoke = max(p.spoke, t.Round())
}

// checkStep checks what a step has changed.
func (p *process) checkStep(view consensus.View) {
	w, before := p.w, p.view
	p.view, p.serving = view, view.Voting
	locked := p.replica.Locked().Header
	if c := p.replica.Certificate(locked.Seq); c != nil && w.size == 1 {
		w.record.vote(p, c.Ballot) // alone, it sends its votes to nobody
	}
	wasLocked := p.locked
	p.checkChain()
	switch {
	case len(p.core.Evidence()) > 0:
		w.fail("%s holds evidence against honest v%d: %s", p.name, p.core.Evidence()[0].Validator, p.core.Evidence()[0].Kind)
	case view.Counts.Rejected > 0:
		w.fail("%s rejected an honest peer's message", p.name)
	case view.Counts.Revoked > 0 && w.weather != stormy && p.owed.Seq == 0:
		w.fail("%s, which never failed, revoked a partial block", p.name)
	case view.Voting && !before.Voting && !w.record.find(p.replica.Head().Header.Hash).extends(p.owed):
		w.fail("%s answers without %v, which was locked before it started", p.name, p.owed)
	case p.steady() < view.FreshUntil && w.record.lockedFor(p.shown.Seq+1) > staleLimit:
		w.fail("%s passes %v off as current", p.name, p.shown)
	case p.steady() < view.FreshUntil && w.record.lockedFor(locked.Seq+1) > staleLimit:
		w.fail("%s passes its lock on %v off as current", p.name, p.locked)
	}
	if view.Counts.Failovers > before.Counts.Failovers && w.weather != stormy && w.now > warmUp {
		if w.failovers++; w.weather == fair || w.failovers > 1 {
			w.fail("%s takes over from a healthy proposer", p.name)
		}
	}
	if view.Term != before.Term {
		w.say("%s is in term %v", p.name, term(view.Term))
	}
	p.reachIf(Rejoin, view.Voting != before.Voting)
	p.reachIf(NewTerm, view.Term != before.Term)
	p.reachIf(Lock, p.locked != wasLocked)
	p.reachIf(Proposal, view.Counts.Proposed > before.Counts.Proposed)
	p.reachIf(Failover, view.Counts.Failovers > before.Counts.Failovers)
	p.reachIf(Adoption, view.Counts.Adopted > before.Counts.Adopted)
	p.reachIf(Revocation, view.Counts.Revoked > before.Counts.Revoked)
	p.reachIf(CatchUp, view.Counts.Fetched > before.Counts.Fetched)
	p.reachIf(Restore, view.Counts.Restored > before.Counts.Restored)
}

func (v *validator) reachIf(moment Moment, reached bool) {
	if reached {
		v.w.reach(moment, v)
	}
}

// A term prints as its round and its proposer.
type term chain.Term

func (t term) String() string {
	if round := chain.Term(t).Round(); chain.Term(t) != round.Start() {
		return fmt.Sprintf("%d/v%d", round, chain.Term(t).Proposer())
	}
	return fmt.Sprintf("%d/nobody", chain.Term(t).Round())
}
