package sim

import (
	"errors"
	"reflect"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/reference"
	"kestrel/internal/protocol/consensus"
	"kestrel/internal/protocol/raftlog"
	"kestrel/internal/state/replica"
)

// staleLimit is how long a validator that lacks a locked partial block may still call itself current.
const staleLimit = 2 * time.Second

// checkChain holds the node's chain against the record, and the node to the verdicts that it owes.
func (n *node) checkChain() {
	n.checkEnd()
	n.checkTips()
	n.checkOverdue()
}

// callsItselfCurrent is what the real driver would tell a client.
func (p *process) callsItselfCurrent() bool {
	return !p.dead && p.view.Voting && p.steady() < p.view.FreshUntil
}

func (n *node) checkTips() {
	if fork := n.replica.Forks().Open(); fork != nil {
		if n.w.reached[Halted]++; !n.w.record.forked() && !n.metSecondChain(fork) {
			n.w.fail("%s reports a fork at #%d, though there is none", n.name, fork.Seq())
		}
	}
	if n.changed != nil {
		select {
		case <-n.changed:
		default:
			return
		}
	}
	n.changed = n.replica.Changed()
	w, tips := n.w, n.replica.Tips()
	shown, locked, final := w.record.find(tips.Shown.Hash), w.record.find(tips.Locked.Hash), w.record.find(tips.Final.Hash)
	switch {
	case !w.record.isLocked(locked):
		w.fail("%s calls %v locked, but no majority has signed one ballot that locks it", n.name, locked)
	case !locked.extends(n.locked) || !shown.extends(locked):
		w.fail("%s has left %v, which it had locked", n.name, n.locked)
	case final != locked.final():
		w.fail("%s calls %v final, with %v locked", n.name, final, locked)
	}
	n.shown, n.locked = shown, locked
}

// checkBalance compares one of the node's answers with the model.
func (n *node) checkBalance(account int, level chain.Level) {
	at := map[chain.Level]*partial{chain.Provisional: n.shown, chain.Locked: n.locked, chain.Final: n.locked.final()}[level]
	if balance, position := n.replica.Balance(n.w.addresses[account], level); balance != at.ledger.Balance(reference.Account(account)) || position.Hash != at.Hash {
		n.w.fail("%s gives account %d a %v balance of %d at %d, not %d at %v", n.name, account, level, balance, position.Seq, at.ledger.Balance(reference.Account(account)), at)
	}
	if row, _, _ := n.replica.Account(n.w.addresses[account], level); row.Nonce != at.ledger.Nonce(reference.Account(account)) {
		n.w.fail("%s gives account %d a %v nonce of %d, not %d at %v", n.name, account, level, row.Nonce, at.ledger.Nonce(reference.Account(account)), at)
	}
	n.checkTotal(at, level)
}

// checkVerdict asks what became of a send, compares that with the model, and
// reports whether the node has said its last word.
func (n *node) checkVerdict(s *send) (decided bool) {
	w := n.w
	answer, err := n.replica.Payments.Payment(s.ID, s.subBlock.lastSlot, false)
	if errors.Is(err, replica.ErrPruned) && n.replica.Tips().Oldest > 1 {
		return true
	}
	if !n.survives(err) {
		return false
	}
	state, receipt := w.record.trueVerdict(s, n.shown, n.locked)
	if answer.State != state || receipt != nil && !reflect.DeepEqual(answer.Receipt, receipt) {
		w.fail("%s calls purchase %q %s %+v, not %s %+v", n.name, s.Reference, answer.State, answer.Receipt, state, receipt)
	}
	if state == api.StateDropped || state == api.StateExpired {
		w.wallets.dropped(s)
	}
	return isVerdict(state)
}

func (r *record) trueVerdict(s *send, shown, locked *partial) (api.State, *api.Receipt) {
	receipt, final := r.settlement(s.ID, shown), locked.final()
	switch {
	case receipt != nil && receipt.Seq <= final.Seq:
		return api.StateFinal, receipt
	case receipt != nil && receipt.Seq <= locked.Seq:
		return api.StateLocked, receipt
	case receipt != nil:
		return api.StateProvisional, receipt
	case !(final.Slot + 1).Start().Before(s.Expiry.Time()):
		return api.StateExpired, nil
	case final.Slot >= s.subBlock.lastSlot:
		return api.StateDropped, nil
	}
	return api.StatePending, nil
}

// speakIn checks the fence: a process cannot know what earlier ones promised, so it must keep out of their rounds.
// Each epoch is a Raft group of its own, so what it promised in one says nothing of another.
func (p *process) speakIn(t chain.Term) {
	if p.disk.onSecondChain(t) || p.w.split.doubles(p.validator) {
		return
	}
	if p.locked.outside && t.Epoch() > 0 {
		p.w.fail("%s takes part in term %v, though it has locked %v, which is not in the chain", p.name, term(t), p.locked)
	}
	if barred, ok := p.barred[t.Epoch()]; ok && t.Round() <= barred || t.Round() == 0 {
		p.w.fail("%s takes part in term %v, though it had reached round %d before it restarted", p.name, term(t), barred)
	}
	p.spoke[t.Epoch()] = max(p.spoke[t.Epoch()], t.Round())
}

// checkRaft checks a message of Raft's. A candidate may ask for votes before it has synced its own, but not lead.
func (p *process) checkRaft(m *raftlog.Message) {
	switch p.speakIn(m.Term); {
	case m.Kind == raftlog.KindVoteRequest:
		p.campaignTerm = m.Term
	case m.Kind == raftlog.KindAppend && m.Term > p.syncedTerm:
		p.w.fail("%s leads in term %v, which it has not synced", p.name, term(m.Term))
	}
}

// strays reports whether the validator is outside the chain, through the operators' doing. Only the clients of stray.go use it then.
// It must have no say in the chain's present epochs, which speakIn checks.
func (p *process) strays(view consensus.View) bool {
	locked := p.w.record.find(p.replica.Tips().Locked.Hash)
	if !p.disk.onSecondChain(view.Term) && !(locked.outside && p.disk.secondStart) {
		return false
	}
	p.locked = locked
	return true
}

// checkStep checks what a step has changed.
func (p *process) checkStep(view consensus.View) {
	w, before := p.w, p.view
	p.viewedAt = w.now
	if p.isStray = p.strays(view); p.isStray {
		if p.strayFreshUntil = 0; view.Voting {
			p.strayFreshUntil = view.FreshUntil
		}
		view.Voting, view.FreshUntil = false, 0
		p.view, p.serving = view, false
		return
	}
	p.view, p.serving, p.disk.hasVoted = view, view.Voting, p.disk.hasVoted || view.Voting
	p.marker.provesDisk, p.anchorProves = p.marker.provesDisk && view.Seated, p.anchorProves && view.Seated
	locked := p.replica.Locked().Header
	if c := p.replica.Certificate(locked.Seq); c != nil && len(c.Votes) == 1 && c.Votes[0].Voter == p.index && !w.record.isLocked(w.record.find(c.Hash)) {
		w.record.vote(p, c.Ballot) // alone, it sends its votes to nobody
	}
	wasLocked := p.locked
	p.checkChain()
	p.checkStopped()
	p.checkShowsNoForgery()
	p.checkBlame(view)
	switch {
	case w.split.begun():
		p.checkRecentLock()
	case view.Counts.Rejected > 0 && w.forgers == 0:
		w.fail("%s rejected an honest peer's message", p.name)
	case view.Voting && !before.Voting && !w.record.find(p.replica.Head().Header.Hash).extends(p.owed):
		w.fail("%s answers without %v, which was locked before it started", p.name, p.owed)
	case p.steady() < view.FreshUntil && w.record.lockedFor(p.shown.Seq+1) > staleLimit:
		w.fail("%s passes %v off as current", p.name, p.shown)
	case p.steady() < view.FreshUntil && w.record.lockedFor(locked.Seq+1) > staleLimit:
		w.fail("%s passes its lock on %v off as current", p.name, p.locked)
	}
	if view.Counts.Revoked > before.Counts.Revoked && !w.mayRevoke() && p.owed.Seq == 0 {
		w.missAt(p.index, NeedlessRevocation, 1, "%s, which never failed, revoked a partial block", p.name)
	}
	if view.Counts.Failovers > before.Counts.Failovers && w.now > warmUp && !w.mayFailOver() {
		w.missBy(w.causeOfTakeover(p), NeedlessTakeover, 1, "%s takes over from a healthy proposer", p.name)
	}
	w.chainClock.check(p)
	p.noteMoments(before, wasLocked)
}

// mayRevoke reports whether there has been a fault that can cost a running validator a partial block.
func (w *world) mayRevoke() bool {
	return w.weather == stormy || w.service != nil && w.service.hadFault()
}

// mayFailOver counts a failover, and reports whether the weather explains it.
func (w *world) mayFailOver() bool {
	w.failovers++
	if w.service != nil {
		return w.service.shrunk() || w.service.overloaded() || w.service.failing()
	}
	return w.weather == stormy || w.weather == oneCrash && w.failovers == 1
}

// noteMoments tells the world which moments a step has reached.
func (p *process) noteMoments(before consensus.View, wasLocked *partial) {
	view := p.view
	if view.Term != before.Term {
		p.w.say("%s is in term %v", p.name, term(view.Term))
	}
	p.reachIf(Rejoin, view.Voting != before.Voting)
	p.reachIf(NewEpoch, view.Counts.Epochs > before.Counts.Epochs)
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
