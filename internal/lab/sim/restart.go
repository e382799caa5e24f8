package sim

import (
	"cmp"
	"slices"
	"time"

	"kestrel/chain"
)

// A restart is an act that begins an epoch without a block, from its draft on. It has no deadline, so it may be submitted at any time.
type restart struct {
	*change
	base *partial
	// earlier are the proofs that lead to its base's epoch.
	earlier []*chain.EpochProof
	proof   *chain.EpochProof
}

// proven reports whether its submitters have collected enough consents: that of every validator, since these restarts change no key.
func (r *restart) proven() bool { return len(r.proof.Consents) == r.next.size() }

// restarts are all that the operators have signed.
type restarts struct {
	w       *world
	drafted []*restart
	// lost are the machines that are gone for good. Every restart removes them.
	lost []*validator
	// asked is the highest epoch that any validator may have consented to.
	asked chain.Epoch
	// nextTry is when the operators follow a restart that got stuck with another.
	nextTry time.Duration
}

// unsettled reports whether validators may be stopped by their consent. The operators then owe them a restart that works.
func (rs *restarts) unsettled() bool { return rs.asked > rs.w.record.tip().committee.epoch }

// signRestart is a fault: the operators draft a restart, whether or not the chain is stalled.
// They submit it at once, much later, or never. Anybody may submit it again after that.
func (w *world) signRestart(_ *validator, _ time.Duration) {
	r := w.restarts.draft(w.group(pick(w.dice, w.validators...), pick(w.dice, 1, w.size, w.size)))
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

// stall stops the chain for a while, and has the operators draft a restart meanwhile.
func (w *world) stall(first *validator, lasts time.Duration) {
	if lasts = max(lasts, 500*ms); w.now+lasts < w.healAt {
		for _, v := range w.group(first, w.majority()) {
			w.cutOff(v, lasts)
		}
		w.after(w.between(lasts/2, lasts-ms), func() { w.signRestart(first, 0) })
	}
}

// loseMajority takes a majority of the machines away. If one of the rest has the
// latest lock, they are lost for good, and the operators restart the chain without them.
func (w *world) loseMajority(first *validator, _ time.Duration) {
	o, rs, members := &w.operators, &w.restarts, w.members()
	if o.underWay != nil || len(members) < 3 || !first.isMember() || w.now+2*time.Second > w.healAt {
		return
	}
	lost, during := w.group(first, w.majority()), w.committee()
	for _, v := range lost {
		w.reboot(v, time.Second)
	}
	w.after(time.Second-ms, func() {
		rest := slices.DeleteFunc(members, func(v *validator) bool { return slices.Contains(lost, v) })
		holder := slices.IndexFunc(rest, func(v *validator) bool {
			return v.process != nil && v.replica.LatestLock() != nil && v.replica.Tips().Locked.Hash == w.record.tip().Hash
		})
		if holder < 0 || o.underWay != nil || w.record.tip().committee != during || w.committee() != during || rs.unsettled() ||
			slices.ContainsFunc(w.validators, func(v *validator) bool { return v.memory != intact }) {
			return
		}
		rs.lost = lost
		r := rs.draft(rest[holder : holder+1])
		if r == nil {
			rs.lost = nil
			return
		}
		for _, v := range lost {
			v.replaceMachine(o.newKey())
		}
		rs.asked, rs.nextTry = r.next.epoch, w.now+resubmitAfter
		rs.submit(r, rest)
		for _, v := range rest[:pick(w.dice, 0, len(rest))] {
			w.after(5*ms, func() { w.kill(v, w.between(0, 300*ms)) })
		}
	})
}

// draft signs a restart from the latest lock of the machines in reach. It returns nil if they have none that will do.
func (rs *restarts) draft(reach []*validator) *restart {
	w := rs.w
	var holder *validator
	for _, v := range reach {
		if v.process != nil && !v.locked.outside && v.replica.LatestLock() != nil && (holder == nil || v.locked.Seq > holder.locked.Seq) {
			holder = v
		}
	}
	if holder == nil || w.operators.changing() {
		return nil
	}
	lock, err := holder.replica.SyncedLock() // as kestrel_epochs does
	if err != nil {
		return nil
	}
	r := &restart{change: w.operators.newChange(), base: w.record.find(lock.Headers[0].Hash)}
	r.next.epoch = max(r.next.epoch, rs.asked+1)
	decision := &chain.Restart{NewEpoch: chain.NewEpoch{Epoch: r.next.epoch, Protocol: chain.FirstProtocol}, After: lock.Headers[0].Position(), Submitter: operatorKey.Public()}
	for _, v := range rs.lost {
		r.next.keys[v.index] = chain.PublicKey{}
	}
	for v, key := range r.base.committee.keys {
		if key != r.next.keys[v] && !slices.Contains(rs.lost, w.validators[v]) {
			return nil // it would undo a change of the validators, whose machines are gone
		} else if key != r.next.keys[v] {
			decision.Edits = append(decision.Edits, chain.Edit{Kind: chain.RemoveValidator, Validator: chain.Validator(v)})
		}
	}
	w.operators.sign(r.change, decision)
	if i := slices.IndexFunc(rs.drafted, func(same *restart) bool { return same.act.Digest() == r.act.Digest() }); i >= 0 {
		return rs.drafted[i]
	}
	r.earlier, r.proof = holder.replica.Network().Until(r.base.committee.epoch).ProofsAfter(0), chain.RestartProof(r.act, nil, *lock)
	rs.drafted = append(rs.drafted, r)
	return r
}

// submit asks some validators for their consent. With enough of those, the restart is given to a node, at once or later.
func (rs *restarts) submit(r *restart, to []*validator) {
	w := rs.w
	if !rs.mayUse(r) {
		return
	}
	w.say("OPERATORS: the restart of epoch %d after %v is submitted to %v", r.next.epoch, r.base, to)
	if w.record.tip() != r.base {
		w.reached[LateRestart]++
	}
	for _, v := range to {
		if p := v.process; p != nil && r.next.has(v.index) {
			p.post(func() { rs.ask(p, r) })
		}
	}
}

func (rs *restarts) ask(p *process, r *restart) {
	w, unsigned := rs.w, *r.proof
	if unsigned.Consents = nil; !rs.mayUse(r) || w.now >= w.healAt && rs.asked == 0 { // the calm begins no new trouble
		return
	}
	unsigned.Submit(operatorKey)
	consent, err := p.core.Consent(&unsigned, false)
	if epoch := p.replica.Consented(); epoch > rs.asked { // it may have stopped, even if its disk failed before it could answer
		if !rs.unsettled() {
			rs.nextTry = w.now + pick(w.dice, resubmitAfter, w.between(resubmitAfter, 4*time.Second))
		}
		rs.asked = epoch
	}
	if err != nil {
		w.say("%s refuses the restart of epoch %d: %v", p.name, r.next.epoch, err)
		return
	}
	w.say("%s consents to the restart of epoch %d", p.name, r.next.epoch)
	at, again := slices.BinarySearchFunc(r.proof.Consents, p.index, func(vote chain.Vote, v chain.Validator) int { return cmp.Compare(vote.Voter, v) })
	if again || r.proven() {
		return
	}
	if r.proof.Consents = slices.Insert(r.proof.Consents, at, chain.Vote{Voter: p.index, Signature: *consent.Signature}); r.proven() {
		w.after(min(pick(w.dice, 0, 0, 0, w.between(0, 3*time.Second)), w.healAt-w.now), func() { rs.use(r) })
	}
}

// mayUse reports whether the record could follow a restart. It knows of one change of the validators at a time, and
// cannot bring back machines that have been replaced. A restart whose epoch has begun is always tried, since it must do nothing.
func (rs *restarts) mayUse(r *restart) bool {
	w := rs.w
	if w.operators.changing() {
		return false
	}
	wanted := slices.Clone(w.committee().keys)
	for _, v := range rs.lost {
		wanted[v.index] = chain.PublicKey{}
	}
	return r.next.epoch <= w.committee().epoch || !r.base.outside && slices.Equal(r.next.keys, wanted)
}

// use gives a restart that has its consents to a node. From here on, whatever followed its base is undone.
func (rs *restarts) use(r *restart) {
	w := rs.w
	r.proof.Submit(operatorKey)
	proofs := append(slices.Clip(r.earlier), r.proof)
	switch {
	case !rs.mayUse(r):
	case r.next.epoch > w.committee().epoch:
		w.say("OPERATORS: the restart of epoch %d takes effect", r.next.epoch)
		if w.reached[Restart]++; slices.ContainsFunc(rs.drafted, func(other *restart) bool { return other != r && len(other.proof.Consents) > 0 }) {
			w.reached[SecondRestart]++
		}
		r.restart, rs.nextTry = proofs, max(rs.nextTry, w.now+resubmitAfter)
		w.operators.begin(r.change)
		w.record.undoAfter(r.base, r.next.epoch)
		w.chainClock.noteWallClocks()
		w.operators.pursue()
	case r.next.epoch == w.committee().epoch:
		w.fail("enough validators have consented to a restart of epoch %d, which has begun otherwise", r.next.epoch)
	default:
		pick(w.dice, w.validators...).learn(proofs)
	}
}

// pursue follows a restart that has stopped some validators, and has not taken effect, with another.
func (rs *restarts) pursue() {
	w := rs.w
	if rs.asked > w.committee().epoch && (w.now >= rs.nextTry || w.now >= w.healAt) {
		if r := rs.draft(w.validators); r != nil {
			rs.submit(r, w.validators)
		}
	}
	if c := w.committee(); w.count(func(v *validator) bool { return c.has(v.index) && v.locked != nil && v.locked.undone }) >= c.majority() {
		w.fail("the restart of epoch %d came late, and has put a majority on an abandoned branch", c.epoch)
	}
}

// undoAfter makes a restart's base the end of the chain. Read nodes that had locked more are emptied, and such subscribers begin again.
func (r *record) undoAfter(base *partial, epoch chain.Epoch) {
	w := r.w
	for _, p := range r.locked[base.Seq+1:] {
		p.outside, p.undone = true, true
		for _, b := range p.subBlocks {
			b.locked = false
		}
		w.reached[Undone]++
	}
	r.locked, r.restartedIn = r.locked[:base.Seq+1], epoch
	for _, v := range w.validators {
		if p := v.process; p != nil && p.owed.outside {
			p.owed = base
		}
		v.serving = v.serving && !v.locked.outside
	}
	for _, reader := range w.readers {
		if reader.locked != nil && reader.locked.outside {
			reader.close()
			reader.disk = newDisk(w)
		}
	}
	for _, s := range w.subscribers {
		if s.head != nil && s.locked.outside {
			*s = subscriber{w: w, name: s.name}
		}
	}
}
