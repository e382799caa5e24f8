package sim

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"kestrel/chain"
)

const (
	// spareSeats is how many machines wait to be added, in a run that changes its validators.
	spareSeats = 2
	// resubmitAfter is how long the operators wait before they send an act again.
	resubmitAfter = 300 * ms
)

// A committee is the record's own idea of one epoch's validators.
type committee struct {
	epoch    chain.Epoch
	protocol chain.Protocol
	// keys are by seat, and zero where that is vacant.
	keys []chain.PublicKey
	// act is the digest of the one that begins its epoch.
	act chain.Hash
}

func (c *committee) has(v chain.Validator) bool { return c.keys[v] != chain.PublicKey{} }

func (c *committee) size() (n int) {
	for v := range c.keys {
		if c.has(chain.Validator(v)) {
			n++
		}
	}
	return n
}

// majority does not ask package chain, whose arithmetic is under test.
func (c *committee) majority() int { return c.size()/2 + 1 }

func (c *committee) minority() int { return c.size() - c.majority() }

// A change is one act of the operators, from its draft until its epoch has locked a partial block.
type change struct {
	act *chain.Act
	// previous is the committee that it was drafted for.
	previous, next *committee
	// leaving are the machines that lose their seats. A new key is in arriving or rekeyed, until its machine has it.
	leaving           []*validator
	arriving, rekeyed map[*validator]chain.PrivateKey
	// checked says that the act does not allow a halt.
	checked bool
}

// operators change the validators, one act at a time.
type operators struct {
	w *world
	// committees holds every one that has been under way, by rising epoch.
	committees []*committee
	underWay   *change
	keysMade   int
	// reseatedIn is the latest epoch that adds or removes a validator. No marker from before it proves a disk.
	reseatedIn chain.Epoch
}

var operatorKey = chain.NewKey(sha256.Sum256([]byte("operator")))

// committee returns the one whose turn it is, after all that is locked.
func (w *world) committee() *committee {
	return w.record.tip().successors()
}

func (w *world) majority() int { return w.committee().majority() }
func (w *world) minority() int { return w.committee().minority() }

// members returns the machines that have a seat.
func (w *world) members() []*validator {
	return slices.DeleteFunc(slices.Clone(w.validators), func(v *validator) bool { return !v.isMember() })
}

func (v *validator) isMember() bool { return v.holds(v.w.committee().keys[v.index]) }

func (v *validator) holds(key chain.PublicKey) bool {
	return slices.ContainsFunc(v.keys, func(held chain.PrivateKey) bool { return held.Public() == key })
}

// drafted returns the committee that an epoch has, or will have.
func (o *operators) drafted(epoch chain.Epoch) *committee {
	return o.committees[slices.IndexFunc(o.committees, func(c *committee) bool { return c.epoch == epoch })]
}

func (o *operators) start() {
	w := o.w
	if w.grows {
		w.after(w.growsAt, func() { w.every(50*ms, 300*ms, o.grow) })
	}
	w.after(pick(w.dice, 500*ms, warmUp), func() { w.every(100*ms, w.changeGap, o.draft) })
	w.every(resubmitAfter, resubmitAfter, o.pursue)
	if !w.realCalls {
		w.every(300*ms, 1500*ms, w.network.exchangeNews)
	}
	for _, v := range w.validators {
		w.every(100*ms, time.Second, v.setAside)
	}
}

func (o *operators) newKey() chain.PrivateKey {
	o.keysMade++
	return chain.NewKey(sha256.Sum256(fmt.Append(nil, "later key ", o.keysMade)))
}

// draft begins a change, unless one is under way. In fair weather the operators also wait until every validator votes.
func (o *operators) draft() {
	w := o.w
	if !o.mayDraft() || o.mustGrow() || w.weather != stormy && slices.ContainsFunc(w.members(), func(v *validator) bool { return !v.serving }) {
		return
	}
	c, edits := o.newChange(), 1
	if w.weather == stormy {
		edits = pick(w.dice, 1, 1, 2, w.size)
	}
	set := c.newDecision()
	for _, v := range w.group(pick(w.dice, w.validators...), edits) {
		set.Edits = append(set.Edits, o.edit(c, v)...)
	}
	o.propose(c, set)
}

func (o *operators) mayDraft() bool {
	return o.underWay == nil && o.w.now < o.w.healAt && o.w.changeGap != forever
}

// mustGrow reports whether the network still has machines that never had a seat, in a run that is about growth.
func (o *operators) mustGrow() bool { return o.w.grows && o.seatsUsed() < o.w.size }

func (o *operators) seatsUsed() (n int) {
	for n < o.w.size && slices.ContainsFunc(o.committees, func(c *committee) bool { return c.has(chain.Validator(n)) }) {
		n++
	}
	return n
}

// grow adds one validator, or up to as many as there are.
func (o *operators) grow() {
	w := o.w
	if !o.mayDraft() || !o.mustGrow() || w.record.tip().Seq == 0 {
		return
	}
	c, present := o.newChange(), w.committee().size()
	set, joiners := c.newDecision(), w.validators[o.seatsUsed():]
	for _, v := range joiners[:min(pick(w.dice, 1+w.IntN(present), present), len(joiners))] {
		set.Edits = append(set.Edits, o.add(c, v))
	}
	o.propose(c, set)
}

// propose begins a change, unless the ledger would refuse it, or the disks that are lost already would be too many for it.
func (o *operators) propose(c *change, set *chain.SetValidators) {
	staying := o.w.committee().size() - len(c.leaving)
	c.checked = o.w.checked && staying >= c.next.majority()
	if len(set.Edits) > 0 && staying > c.next.minority() && o.tolerates(o.w.losses(), c) {
		set.AllowHalt = !c.checked // keys and machines may come late
		o.sign(c, set)
		o.begin(c)
		o.pursue()
	}
}

// checkReadiness is told of each act that a lane accepts. Unless that allows a halt, a majority of the next committee must be seated, and have their keys.
func (o *operators) checkReadiness(owner *process, act *chain.Act) {
	c := o.underWay
	if c == nil || c.act != act || !c.checked {
		return
	}
	ready := o.w.count(func(v *validator) bool { return c.previous.has(v.index) && v.holds(c.next.keys[v.index]) })
	if ready < c.next.majority() {
		o.w.fail("%s takes a change although only %d of the next %d validators are ready", owner.name, ready, c.next.size())
	}
}

func (o *operators) add(c *change, v *validator) chain.Edit {
	key := o.newKey()
	c.next.keys[v.index], c.arriving[v] = key.Public(), key
	return chain.Edit{Kind: chain.AddValidator, Validator: v.index, Key: key.Public(), Address: v.name}
}

func (o *operators) newChange() *change {
	present := o.w.committee()
	return &change{previous: present, next: &committee{epoch: present.epoch + 1, protocol: present.protocol, keys: slices.Clone(present.keys)}, arriving: map[*validator]chain.PrivateKey{}, rekeyed: map[*validator]chain.PrivateKey{}}
}

func (c *change) newDecision() *chain.SetValidators {
	return &chain.SetValidators{NewEpoch: chain.NewEpoch{Epoch: c.next.epoch, Protocol: c.next.protocol}, Follows: c.previous.act}
}

// edit draws what happens to one seat.
func (o *operators) edit(c *change, v *validator) []chain.Edit {
	w := o.w
	remove := chain.Edit{Kind: chain.RemoveValidator, Validator: v.index}
	mayLeave := len(c.leaving)+1 < w.majority() && (w.weather == stormy || c.next.size() > 3)
	switch kind := w.IntN(4); {
	case !w.committee().has(v.index):
		if int(v.index) > o.seatsUsed() {
			return nil // seats are added in order
		}
		return []chain.Edit{o.add(c, v)}
	case kind == 0 && mayLeave:
		c.next.keys[v.index], c.leaving = chain.PublicKey{}, append(c.leaving, v)
		return []chain.Edit{remove}
	case kind == 1 && mayLeave:
		c.leaving = append(c.leaving, v)
		return []chain.Edit{remove, o.add(c, v)}
	}
	key := o.newKey()
	c.next.keys[v.index], c.rekeyed[v] = key.Public(), key
	return []chain.Edit{{Kind: chain.RekeyValidator, Validator: v.index, Key: key.Public()}}
}

func (o *operators) sign(c *change, decision chain.Change) {
	w := o.w
	c.act = &chain.Act{Chain: w.genesis.Network.ID, Version: w.record.tip().ledger.Governance.Version("validators"), Deadline: chain.Never - 1, Change: decision}
	c.act.Approve(operatorKey)
	c.next.act = c.act.Digest()
	w.say("OPERATORS: %s", decision.Describe(""))
}

func (o *operators) begin(c *change) {
	w := o.w
	o.underWay, o.committees = c, append(o.committees, c.next)
	if len(c.leaving)+len(c.arriving) > 0 {
		o.reseatedIn = c.next.epoch
	}
	for _, v := range w.validators {
		if w.losesPast {
			v.backUp()
		}
		if key, ok := c.arriving[v]; ok && !slices.Contains(c.leaving, v) && w.chance(0.7) {
			delete(c.arriving, v)
			v.replaceMachine(key)
		}
		if key, ok := c.rekeyed[v]; ok && (w.weather != stormy || w.chance(0.8)) { // or else its operator is late
			delete(c.rekeyed, v)
			v.addKey(key)
		}
	}
}

// pursue does whatever the change under way still needs.
func (o *operators) pursue() {
	w, c := o.w, o.underWay
	if c == nil {
		return
	}
	for _, v := range w.validators {
		if key, ok := c.rekeyed[v]; ok && (w.now >= w.healAt || w.chance(0.3) || w.record.tip().committee == c.next) {
			delete(c.rekeyed, v)
			v.addKey(key)
		}
	}
	switch {
	case w.committee() != c.next:
		expiry := chain.ExpiryAt(w.chainClock.now().Add(chain.DefaultLifetime))
		w.wallets.submit(*c.act.Payment(pick(w.dice, w.members()...).index, expiry))
	case w.record.tip().committee != c.next && len(c.arriving) > 0 && (w.now >= w.healAt || w.chance(0.5)):
		// The new epoch may need the joiners. A seat has only one machine here, so all who stay must know of the epoch before the old ones go.
		stays := func(v *validator) bool {
			return w.record.tip().committee.has(v.index) && !slices.Contains(c.leaving, v)
		}
		if !slices.ContainsFunc(w.validators, func(v *validator) bool { return stays(v) && !v.hasSynced(c.next.epoch) }) {
			o.seatJoiners(c)
		}
	case w.record.tip().committee == c.next:
		o.seatJoiners(c)
		o.underWay = nil
		for _, v := range w.members() {
			if len(v.keys) > 1 && w.chance(0.5) {
				v.keepOnly(c.next.keys[v.index])
			}
		}
	}
}

func (o *operators) seatJoiners(c *change) {
	for _, v := range o.w.validators {
		if key, ok := c.arriving[v]; ok {
			delete(c.arriving, v)
			v.replaceMachine(key)
		}
	}
}

// locked notes a partial block that the record has locked.
func (o *operators) locked(p *partial) {
	if p.successors() != p.committee {
		o.w.chainClock.noteWallClocks()
	}
}

// hideEpoch is the worst case for an old disk. Only the successor learns that the epoch's last block
// is locked, and begins the next. Then it forgets that, while the others lose the votes that they held.
func (w *world) hideEpoch(last *partial) {
	successor, lasts := w.validators[last.Next], w.between(100*ms, 400*ms)
	if w.now+lasts >= w.healAt {
		return
	}
	w.say("FAULT: only %s hears the votes on %v", successor.name, last)
	successor.backUp()
	w.eachLink(func(from, to *validator) bool {
		return to != successor && from.index != last.Proposer() || from == successor
	},
		func(l *link) { l.cutUntil = max(l.cutUntil, w.now+lasts+w.latency+20*ms) })
	w.after(lasts, func() {
		for _, v := range w.members() {
			if down := w.between(w.latency+20*ms, 300*ms); v == successor {
				w.forget(v, down)
			} else {
				w.kill(v, down)
			}
		}
	})
}
