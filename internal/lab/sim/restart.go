package sim

import (
	"cmp"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/state/replica"
)

// A restart is an act that begins an epoch without a block, from its draft on. It has no deadline, so it may be submitted at any time.
type restart struct {
	*change
	base *partial
	// earlier are the proofs that lead to its base's epoch.
	earlier []*chain.EpochProof
	proof   *chain.EpochProof
	// withdrawn says that its submitter has cancelled it. removed are validators that it leaves out although they may be running.
	withdrawn bool
	removed   []*validator
	// newKeys are the validators that it adds, or gives another key.
	newKeys []*validator
}

// keeps reports whether a validator keeps its key, and so must consent.
func (r *restart) keeps(v *validator) bool {
	return r.next.has(v.index) && !slices.Contains(r.newKeys, v)
}

func (r *restart) keepers() int { return r.next.size() - len(r.newKeys) }

// proven reports whether its submitters have collected enough consents.
func (r *restart) proven() bool { return !r.withdrawn && len(r.proof.Consents) == r.keepers() }

// restarts are all that the operators have signed.
type restarts struct {
	w       *world
	drafted []*restart
	// asked is the highest epoch that any validator may have consented to.
	asked chain.Epoch
	// skip is how many epochs a draft leaves out.
	skip chain.Epoch
	// nextTry is when the operators cancel a restart that got stuck.
	nextTry time.Duration
	// bereft is the one that has lost most of its disks, or nil.
	bereft *restart
}

// unsettled reports whether validators may be stopped by their consent. The operators must then complete or cancel that restart.
func (rs *restarts) unsettled() bool { return rs.asked > rs.w.record.tip().committee.epoch }

// tolerates reports whether lost disks, by seat, are within the promise. None is while a restart's epoch is beginning.
// While it only gathers consents, all but a majority of those that it keeps may be.
func (rs *restarts) tolerates(losses []loss) bool {
	w := rs.w
	return !rs.unsettled() || w.operators.underWay == nil && !slices.ContainsFunc(rs.drafted, func(r *restart) bool {
		lost := w.count(func(v *validator) bool {
			return r.next.has(v.index) && (losses[v.index].memory != intact || !r.keeps(v))
		})
		return r.next.epoch == rs.asked && !r.withdrawn && lost >= r.next.majority()
	})
}

// signRestart is a fault: the operators draft a restart, whether or not the chain is stalled.
// They submit it at once, much later, or never. Anybody may submit it again after that.
func (w *world) signRestart(_ *validator, _ time.Duration) {
	var removed []*validator
	if members := w.members(); len(members) > 0 { // there are none while every new key is late
		removed = w.group(pick(w.dice, members...), w.size)
		removed = slices.DeleteFunc(removed, func(v *validator) bool { return !v.isMember() })[:min(w.IntN(w.minority()+1), len(members))]
	}
	r := w.restarts.draft(w.group(pick(w.dice, w.validators...), pick(w.dice, 1, w.size, w.size)), removed)
	if r == nil {
		return
	}
	for range pick(w.dice, 0, 1, 1, 1, 2) {
		w.after(pick(w.dice, 0, w.between(0, 300*ms), w.between(0, w.healAt-w.now)), func() {
			if w.now < w.healAt {
				w.restarts.submit(r, w.group(pick(w.dice, w.validators...), pick(w.dice, 1+w.IntN(w.size), w.size, w.size)))
			}
		})
	}
}

// submitLate has the operators draft a restart, and submit it when the chain is likely to have moved on.
func (w *world) submitLate() {
	if w.now+time.Second >= w.healAt {
		return
	}
	if r := w.restarts.draft(w.validators, nil); r != nil {
		w.after(w.between(200*ms, time.Second), func() { w.restarts.submit(r, w.validators) })
	}
}

// stall stops the chain for a while, and has the operators draft a restart meanwhile.
func (w *world) stall(first *validator, lasts time.Duration) {
	if lasts = max(lasts, 500*ms); w.now+lasts < w.healAt {
		for _, v := range w.group(first, w.majority()) {
			w.cutOff(v, lasts)
		}
		w.after(w.between(lasts/2, lasts-ms), func() { w.signRestart(first, 0) })
	}
}

// starve lets only heartbeats reach these validators. They follow the rounds and are witnesses, but get no partial blocks.
func (w *world) starve(victims []*validator, lasts time.Duration) {
	w.say("FAULT: only heartbeats reach %v for %v", victims, lasts)
	w.eachLink(func(_, to *validator) bool { return slices.Contains(victims, to) }, func(l *link) { l.starvedUntil = w.now + lasts })
}

// starveMajority is the worst case for the end of an epoch, if the next committee can do without these validators.
func (w *world) starveMajority(first *validator, lasts time.Duration) {
	old := w.record.tip().committee
	victims := slices.DeleteFunc(w.group(first, w.size), func(v *validator) bool { return !old.has(v.index) || v.index == w.record.tip().Next })
	w.starve(victims[:min(old.majority(), len(victims))], lasts)
}

// ambushRestart is the worst case for an ordinary restart. It keeps a bare majority, which is starved, and removes the rest, who run on.
// One that it keeps consents first and loses its disk, while the others' requests may be on their way. Later it may get a copy with its consent.
func (w *world) ambushRestart(first *validator, _ time.Duration) {
	const lasts = 5 * time.Second
	rs := &w.restarts
	members := slices.DeleteFunc(w.group(first, w.size), func(v *validator) bool { return !v.isMember() })
	if w.now+lasts > w.healAt || len(members) < 3 || w.operators.underWay != nil || rs.unsettled() || w.now < rs.nextTry {
		return
	}
	leaves := w.minority() + pick(w.dice, 0, 0, 0, 0, 1) // one too many must be refused
	removed, kept := members[:leaves], members[leaves:]
	w.starve(kept, lasts)
	rs.nextTry = w.now + lasts
	w.after(500*ms, func() {
		r, victim, late := rs.draft(kept, removed), kept[0], pick(w.dice, 0, 0, lasts-time.Second)
		if r == nil {
			return
		}
		rs.attempt(r, kept, func(v *validator) time.Duration { return map[bool]time.Duration{false: late}[v == victim] })
		w.after(200*ms, func() {
			if w.chance(0.3) {
				if second := rs.draft(kept, removed[1:]); second != nil {
					rs.submit(second, w.validators)
				}
				return
			}
			withConsent := victim.disk.backUp()
			w.starve([]*validator{victim}, 0)
			w.forget(victim, 10*ms)
			w.after(lasts-1500*ms, func() {
				if late > 0 && w.chance(0.5) && !withConsent.secondStart && w.mayLose(rewound, withConsent.epoch, victim) {
					w.reboot(victim, 10*ms)
					victim.replaceDisk(withConsent, rewound)
					w.partition(removed, 500*ms)
					w.after(450*ms, func() { rs.submit(r, kept) })
				}
			})
		})
	})
}

// furthest returns the greatest of the locks and logs of the machines in reach that a restart keeps, and who has it.
func furthest(reach, removed []*validator) (holder *validator, base chain.Anchor, rank chain.Ballot) {
	for _, v := range reach {
		if v.process == nil || slices.Contains(removed, v) || v.locked.outside || v.replica.LatestLock() == nil {
			continue
		}
		lock, network := v.replica.LatestLock(), v.replica.Network()
		if network.Rank(lock.Certificate).Compare(rank) > 0 || lock.Certificate.Hash == rank.Hash {
			holder, base = v, *lock
			rank = slices.MaxFunc([]chain.Ballot{rank, network.Rank(lock.Certificate)}, chain.Ballot.Compare)
		}
		head, _ := v.replica.Epochs.LogEnd()
		end := head.Header.Ballot()
		end.Term = max(end.Term, chainlog.LastTerm(v.process.store))
		if end.Compare(rank) > 0 && v.isMember() && network.VerifyHeader(&head.Header) == nil {
			if rank = end; end.Hash == lock.Certificate.Hash {
				holder, base = v, *lock
			} else if holder == nil || base.Certificate.Hash != end.Hash {
				holder, base = v, chain.UnlockedBase(head.Header)
			}
		}
	}
	return holder, base, rank
}

// latestCertified returns the furthest lock of those validators that run.
func latestCertified(group []*validator) (latest chain.Ballot) {
	for _, v := range group {
		if v.replica == nil {
			continue
		}
		if lock := v.replica.LatestLock(); lock != nil && lock.Certificate.Seq > latest.Seq {
			latest = lock.Certificate.Ballot
		}
	}
	return latest
}

// draft signs a restart from the furthest log of the machines in reach. It returns nil if they have none that will do.
func (rs *restarts) draft(reach []*validator, removed []*validator) *restart {
	w := rs.w
	holder, base, rank := furthest(reach, removed)
	if holder == nil || w.operators.changing() && !w.restartsInChanges {
		return nil
	}
	if _, err := holder.replica.Epochs.SyncedLock(); err != nil { // as kestrel_epochs does
		return nil
	}
	r := &restart{change: w.operators.newChange(), base: w.record.find(rank.Hash), removed: removed}
	if r.next.epoch = max(r.next.epoch+rs.skip, rs.asked+1); w.upgraded {
		r.next.protocol = chain.LatestProtocol
	}
	decision := &chain.Restart{NewEpoch: chain.NewEpoch{Epoch: r.next.epoch, Protocol: r.next.protocol}, After: base.Headers[0].Position(), Term: rank.Term, Submitter: operatorKey.Public()}
	if w.realCalls {
		decision.Certified = latestCertified(reach)
	}
	for _, v := range removed {
		r.next.keys[v.index] = chain.PublicKey{}
	}
	if w.restartsInChanges && !rs.settleChange(r) {
		return nil
	}
	if w.restartsInChanges && base.Certificate.ByRestart() && !r.next.has(holder.index) { // the command takes a log only from one that stays
		return rs.draft(slices.DeleteFunc(slices.Clone(reach), func(v *validator) bool { return v == holder }), removed)
	}
	for v, key := range r.base.committee.keys {
		edit := chain.Edit{Kind: chain.RemoveValidator, Validator: chain.Validator(v), Key: r.next.keys[v]}
		switch stays := r.next.has(edit.Validator); {
		case key == edit.Key:
			continue
		case !w.restartsInChanges && (stays || r.base.committee != w.committee() && !slices.Equal(r.base.committee.keys, w.record.tip().committee.keys)):
			return nil // it would undo a change of the validators, whose machines are gone
		case stays:
			edit.Kind = chain.RekeyValidator
		}
		decision.Edits = append(decision.Edits, edit)
	}
	if w.restartsReseat {
		decision.Edits = append(decision.Edits, rs.reseat(r)...)
	}
	w.operators.sign(r.change, decision)
	if i := slices.IndexFunc(rs.drafted, func(same *restart) bool { return same.act.Digest() == r.act.Digest() }); i >= 0 {
		return rs.drafted[i]
	}
	r.earlier, r.proof = holder.replica.Network().Until(r.base.committee.epoch).ProofsAfter(0), chain.RestartProof(r.act, nil, base)
	rs.drafted = append(rs.drafted, r)
	return r
}

// aimAtChange sets a trap that stalls the chain when a change ends its epoch or begins the next, and has a restart drafted.
func (w *world) aimAtChange() {
	if w.operators.changing() && w.chance(0.3) {
		w.strike((*world).stall, pick(w.dice, w.validators...))
	} else {
		w.traps = append(w.traps, trap{pick(w.dice, EndOfEpoch, EndOfEpoch, NewEpoch), (*world).stall})
	}
}

// cutChangeShort stalls the chain, and has the operators sign a restart that can succeed: it removes the proposer, and the others' logs end alike.
func (w *world) cutChangeShort(proposer *validator, _ time.Duration) {
	const lasts = time.Second
	if w.now+lasts > w.healAt {
		return
	}
	removed := []*validator{proposer}
	kept := slices.DeleteFunc(w.members(), func(v *validator) bool { return v == proposer })
	w.starve(kept, lasts)
	w.after(lasts/2, func() {
		if r := w.restarts.draft(kept, removed); r != nil {
			w.restarts.submit(r, kept)
		}
	})
}

// settleChange decides what a restart makes of the change that is under way, and reports whether any validator is left.
// It repeats the removals and the new keys, or else drops a change that has not executed. It adds no seat to its base's committee.
func (rs *restarts) settleChange(r *restart) bool {
	w, c := rs.w, rs.w.operators.underWay
	if c != nil && (c.restart != nil || r.base.next != nil || w.committee() == c.next || w.chance(0.5)) {
		for _, v := range w.validators {
			if key, ok := c.rekeyed[v]; ok {
				delete(c.rekeyed, v)
				v.addKey(key)
			}
			if !slices.Contains(r.removed, v) {
				r.next.keys[v.index] = c.next.keys[v.index]
			}
		}
	}
	for _, v := range w.validators {
		if !v.holds(r.next.keys[v.index]) || !r.base.committee.has(v.index) || c != nil && slices.Contains(c.leaving, v) && r.next.keys[v.index] != c.previous.keys[v.index] {
			r.next.keys[v.index] = chain.PublicKey{}
		}
	}
	return r.next.size() > 0
}

// submit asks some validators for their consent. With enough of those, the restart is given to a node, at once or later.
func (rs *restarts) submit(r *restart, to []*validator) {
	w := rs.w
	if !rs.mayUse(r) {
		return
	}
	w.say("OPERATORS: the restart of epoch %d after %v is submitted to %v", r.next.epoch, r.base, to)
	if !r.base.extends(w.record.tip()) {
		w.reached[LateRestart]++
	}
	rs.attempt(r, to, func(*validator) time.Duration { return pick(w.dice, 0, 0, w.between(0, 300*ms)) })
}

// attempt submits an ordinary restart as the command does: only if all that it keeps would consent are any asked to, and only consents
// of the same attempt count. Those requests may be delayed, and reach only some.
func (rs *restarts) attempt(r *restart, to []*validator, delay func(*validator) time.Duration) {
	rs.poll(r.proof, r.base, r.keepers(), func(round chain.Round) {
		consents := new([]chain.Vote)
		for _, v := range to {
			rs.w.after(delay(v), func() { rs.request(v, r, round, consents) })
		}
	})
}

// poll makes a dry run of an ordinary restart, and calls agreed once enough validators would consent. No majority may, if more is locked.
func (rs *restarts) poll(proof *chain.EpochProof, base *partial, enough int, agreed func(highest chain.Round)) {
	w, tip := rs.w, rs.w.record.tip()
	willing, round := 0, chain.Round(0)
	for _, v := range w.validators {
		if p := v.process; p != nil && !p.disk.secondStart {
			p.post(func() {
				consent, err := p.consent(replica.ConsentRequest{EpochProof: proof, DryRun: true}, base)
				if err != nil || p.outwaitedALoss() {
					return
				}
				if willing, round = willing+1, max(round, consent.Round); willing == base.committee.majority() && !base.extends(tip) && !base.outside && !tip.outside {
					w.fail("a majority would consent to an ordinary restart after %v, which would undo %v", base, tip)
				}
				if willing == enough {
					agreed(round)
				}
			})
		}
	}
}

// probeRestart asks whether the validators would consent to an ordinary restart after the lock of one of them. That changes nothing, so it can be done at any time.
func (w *world) probeRestart() {
	v := pick(w.dice, w.validators...)
	if v.process == nil || v.locked.outside || v.locked == w.record.tip() || v.replica.LatestLock() == nil {
		return
	}
	lock := v.replica.LatestLock()
	act := &chain.Act{Chain: w.genesis.Network.ID, Change: &chain.Restart{NewEpoch: chain.NewEpoch{Epoch: chain.MaxEpoch, Protocol: chain.LatestProtocol}, After: lock.Headers[0].Position(), Term: lock.Certificate.Term}}
	act.Approve(operatorKey)
	w.restarts.poll(chain.RestartProof(act, nil, *lock), w.record.find(lock.Headers[0].Hash), 0, nil)
}

func (rs *restarts) request(v *validator, r *restart, round chain.Round, consents *[]chain.Vote) {
	if p := v.process; p != nil && r.keeps(v) {
		p.post(func() { rs.ask(p, r, round, consents) })
	}
}

func (rs *restarts) ask(p *process, r *restart, round chain.Round, consents *[]chain.Vote) {
	w, unsigned := rs.w, *r.proof
	if unsigned.Consents = nil; !rs.mayUse(r) || p.outwaitedALoss() || w.now >= w.healAt && rs.asked == 0 { // the calm begins no new trouble
		return
	}
	unsigned.Request(operatorKey, round)
	consent, err := p.consent(replica.ConsentRequest{EpochProof: &unsigned, Round: round}, r.base)
	if epoch := p.replica.Epochs.Consented(); epoch > rs.asked { // it may have stopped, even if its disk failed before it could answer
		if !rs.unsettled() {
			rs.nextTry = max(rs.nextTry, w.now+pick(w.dice, resubmitAfter, w.between(resubmitAfter, 4*time.Second)))
		}
		rs.asked = epoch
	}
	if err != nil {
		w.say("%s refuses the restart of epoch %d: %v", p.name, r.next.epoch, err)
		return
	}
	w.say("%s consents to the restart of epoch %d", p.name, r.next.epoch)
	rs.collect(p, r, chain.Vote{Voter: p.index, Signature: *consent.Signature}, consents)
}

// collect adds a consent to the others. That to an ordinary restart leaves its validator only once all is synced, as in the real driver.
func (rs *restarts) collect(p *process, r *restart, consent chain.Vote, consents *[]chain.Vote) {
	w := rs.w
	if _, unsynced := p.core.Unsynced(); unsynced {
		w.after(ms, func() { p.post(func() { rs.collect(p, r, consent, consents) }) })
		return
	}
	at, again := slices.BinarySearchFunc(*consents, p.index, func(vote chain.Vote, v chain.Validator) int { return cmp.Compare(vote.Voter, v) })
	if again || r.proven() || r.withdrawn {
		return
	}
	if *consents = slices.Insert(*consents, at, consent); len(*consents) < r.keepers() {
		return
	}
	wait := pick(w.dice, 0, 0, 0, w.between(0, 3*time.Second))
	if slices.ContainsFunc(rs.drafted, func(other *restart) bool {
		return other.proven() && other.base.committee == r.base.committee
	}) {
		w.fail("two ordinary restarts of epoch %d have their consents, and each would undo the other", r.base.committee.epoch)
	}
	w.reached[OrdinaryRestart]++
	wait = pick(w.dice, wait, max(rs.nextTry-w.now-ms, 0))
	r.proof.Consents = *consents
	rs.checkLock(w.record.tip())
	w.after(min(wait, w.healAt-w.now), func() { rs.use(r) })
}

// checkLock is told of every partial block that a majority has signed. No ordinary restart that has its consents may undo one.
// Nor may it undo the base of an earlier restart, but a later one has put an end to it.
func (rs *restarts) checkLock(p *partial) {
	for _, r := range rs.drafted {
		if r.proven() && !r.base.extends(p) && p.committee == r.base.successors() && p.lockedIn.Epoch() <= r.next.epoch {
			rs.w.fail("an ordinary restart after %v has its consents, and would undo %v", r.base, p)
		}
	}
}

// mayUse reports whether the record could follow a restart. It knows of one change of the validators at a time, and
// cannot bring back machines that have been replaced. A restart whose epoch has begun is always tried, since it must do nothing.
func (rs *restarts) mayUse(r *restart) bool {
	w := rs.w
	if w.restartsInChanges {
		gone := func(v *validator) bool { return r.next.has(v.index) && !v.holds(r.next.keys[v.index]) }
		return r.next.epoch <= w.committee().epoch || !r.base.outside && !slices.ContainsFunc(w.validators, gone)
	}
	if w.operators.changing() {
		return false
	}
	wanted := slices.Clone(w.committee().keys)
	for _, v := range r.removed {
		wanted[v.index] = chain.PublicKey{}
	}
	for _, v := range r.newKeys {
		if wanted[v.index] == r.previous.keys[v.index] {
			wanted[v.index] = r.next.keys[v.index]
		}
	}
	return r.next.epoch <= w.committee().epoch || !r.base.outside && slices.Equal(r.next.keys, wanted)
}

// use gives a restart that has its consents to a node.
func (rs *restarts) use(r *restart) {
	w := rs.w
	r.proof.Submit(operatorKey)
	proofs := append(slices.Clip(r.earlier), r.proof)
	switch {
	case r.withdrawn || !rs.mayUse(r):
	case r.next.epoch > w.committee().epoch:
		w.say("OPERATORS: the restart of epoch %d takes effect", r.next.epoch)
		if w.reached[Restart]++; slices.ContainsFunc(rs.drafted, func(other *restart) bool { return other != r && len(other.proof.Consents) > 0 }) {
			w.reached[SecondRestart]++
		}
		w.reachIf(RestartInChange, w.operators.changing())
		for _, v := range r.newKeys {
			w.reachIf(AddedByRestart, !r.base.committee.has(v.index))
			w.reachIf(RekeyedByRestart, r.base.committee.has(v.index))
		}
		r.restart, rs.nextTry = proofs, max(rs.nextTry, w.now+resubmitAfter)
		w.operators.begin(r.change)
		w.record.restartAfter(r.base, r.next.epoch)
		w.chainClock.noteWallClocks()
		if w.restartsLoseDisks {
			rs.loseKeptDisks(r)
		}
		w.operators.pursue()
	case r.next.epoch == w.committee().epoch:
		w.fail("enough validators have consented to a restart of epoch %d, which has begun otherwise", r.next.epoch)
	default:
		pick(w.dice, w.validators...).learn(proofs)
	}
}

// pursue cancels the restarts that have stopped some validators, and have not taken effect. Any validator that is stopped for one is told so.
func (rs *restarts) pursue() {
	w := rs.w
	begun := w.committee().epoch
	stuck := rs.asked > begun && (w.now >= rs.nextTry || w.now >= w.healAt)
	for _, r := range rs.drafted {
		if r.withdrawn = r.withdrawn || stuck && r.restart == nil; r.withdrawn {
			rs.withdraw(r)
		}
	}
	if stuck {
		rs.asked = begun
	}
}

func (rs *restarts) withdraw(r *restart) {
	for _, v := range rs.w.validators {
		if p := v.process; p != nil && p.replica.Epochs.Consented() == r.next.epoch {
			rs.w.say("OPERATORS: %s is told that the restart of epoch %d is cancelled", v.name, r.next.epoch)
			p.post(func() {
				p.survives(p.replica.Epochs.Withdraw(r.act, operatorKey.Sign(chain.WithdrawalDigest(r.act.Digest()))))
			})
		}
	}
}

// restartAfter makes a restart's base the end of the chain.
func (r *record) restartAfter(base *partial, epoch chain.Epoch) {
	if r.restartedIn = epoch; !r.isLocked(base) { // then only the restart locks it
		r.restartAfter(base.parent, epoch)
		base.lockedAt, base.lockedIn, r.locked = r.w.now, epoch.FirstRound().Start(), append(r.locked, base)
		r.w.judgeLock(base)
	}
}
