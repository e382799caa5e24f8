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
	epoch chain.Epoch
	// keys are by seat, and zero where that is vacant.
	keys []chain.PublicKey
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
	act  *chain.Act
	next *committee
	// leaving are the machines that lose their seats. A new key is in arriving or rekeyed, until its machine has it.
	leaving           []*validator
	arriving, rekeyed map[*validator]chain.PrivateKey
	// restart is set if the act needs no block.
	restart []*chain.EpochProof
}

// operators change the validators, one act at a time.
type operators struct {
	w *world
	// committees holds every one that has been drafted, by epoch. version counts the acts that have executed.
	committees []*committee
	version    uint64
	underWay   *change
	restarted  bool
	keysMade   int
}

var operatorKey = chain.NewKey(sha256.Sum256([]byte("operator")))

// committee returns the one whose turn it is, after all that is locked.
func (w *world) committee() *committee {
	if c := w.operators.underWay; c != nil && c.restart != nil {
		return c.next
	}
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

// smallest returns the committee that the fewest old or empty disks would defeat. An old disk may be of any epoch.
func (o *operators) smallest() *committee {
	return slices.MinFunc(o.committees, func(a, b *committee) int { return a.size() - b.size() })
}

// leaving returns how many machines are losing their seats. Until the new epoch has locked
// something, they may be among the few that hold its base, so they count as disks that are lost.
func (o *operators) leaving() int {
	if o.underWay == nil {
		return 0
	}
	return len(o.underWay.leaving)
}

func (o *operators) start() {
	o.w.after(pick(o.w.dice, 500*ms, warmUp), func() { o.w.every(100*ms, 2*time.Second, o.draft) })
	o.w.every(resubmitAfter, resubmitAfter, o.pursue)
	o.w.every(300*ms, 1500*ms, o.w.network.exchangeNews)
}

func (o *operators) newKey() chain.PrivateKey {
	o.keysMade++
	return chain.NewKey(sha256.Sum256(fmt.Append(nil, "later key ", o.keysMade)))
}

// draft begins a change, unless one is under way. In fair weather the operators also wait until every validator votes.
func (o *operators) draft() {
	w := o.w
	if o.underWay != nil || w.now >= w.healAt || w.weather != stormy && slices.ContainsFunc(w.members(), func(v *validator) bool { return !v.serving }) {
		return
	}
	c, edits := o.newChange(), 1
	if w.weather == stormy {
		edits = pick(w.dice, 1, 1, 2, w.size)
	}
	set := &chain.SetValidators{NewEpoch: chain.NewEpoch{Epoch: c.next.epoch, Protocol: chain.FirstProtocol}, AllowHalt: true} // keys and machines may come late
	for _, v := range w.group(pick(w.dice, w.validators...), edits) {
		set.Edits = append(set.Edits, o.edit(c, v)...)
	}
	if forgetful := w.countMemories(nil); len(set.Edits) > 0 && 2*len(c.arriving) <= c.next.size() && forgetful.within(c.next, len(c.leaving)) && forgetful.within(o.smallest(), len(c.leaving)) {
		o.begin(c, set)
		o.pursue()
	}
}

func (o *operators) newChange() *change {
	present := o.w.committee()
	return &change{next: &committee{present.epoch + 1, slices.Clone(present.keys)}, arriving: map[*validator]chain.PrivateKey{}, rekeyed: map[*validator]chain.PrivateKey{}}
}

// edit draws what happens to one seat.
func (o *operators) edit(c *change, v *validator) []chain.Edit {
	w, key := o.w, o.newKey()
	add := chain.Edit{Kind: chain.AddValidator, Validator: v.index, Key: key.Public(), Address: v.name}
	remove := chain.Edit{Kind: chain.RemoveValidator, Validator: v.index}
	mayLeave := len(c.leaving)+1 < w.majority() && (w.weather == stormy || c.next.size() > 3)
	switch kind := w.IntN(4); {
	case !w.committee().has(v.index):
		if v.index > 0 && !slices.ContainsFunc(o.committees, func(c *committee) bool { return c.has(v.index - 1) }) {
			return nil // seats are added in order
		}
		c.next.keys[v.index], c.arriving[v] = key.Public(), key
		return []chain.Edit{add}
	case kind == 0 && mayLeave:
		c.next.keys[v.index], c.leaving = chain.PublicKey{}, append(c.leaving, v)
		return []chain.Edit{remove}
	case kind == 1 && mayLeave:
		c.next.keys[v.index], c.leaving, c.arriving[v] = key.Public(), append(c.leaving, v), key
		return []chain.Edit{remove, add}
	}
	c.next.keys[v.index], c.rekeyed[v] = key.Public(), key
	return []chain.Edit{{Kind: chain.RekeyValidator, Validator: v.index, Key: key.Public()}}
}

func (o *operators) begin(c *change, decision chain.Change) {
	w := o.w
	c.act = &chain.Act{Chain: w.genesis.Network.ID, Version: o.version, Deadline: chain.Never - 1, Change: decision}
	c.act.Approve(operatorKey)
	w.say("OPERATORS: %s", decision.Describe(""))
	o.underWay, o.committees = c, append(o.committees, c.next)
	for _, v := range w.validators {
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
	case c.restart != nil && w.record.tip().committee != c.next:
		pick(w.dice, w.members()...).learn(c.restart)
	case w.committee() != c.next:
		expiry := chain.ExpiryAt(w.chainClock.now().Add(chain.DefaultLifetime))
		w.wallets.submit(*c.act.Payment(pick(w.dice, w.members()...).index, expiry))
	case w.record.tip().committee != c.next && len(c.arriving) > 0 && (w.now >= w.healAt || w.chance(0.5)):
		// The new epoch may need the joiners. A seat has only one machine here, so all who stay must know of the epoch before the old ones go.
		if !slices.ContainsFunc(w.members(), func(v *validator) bool { return w.record.tip().committee.has(v.index) && !v.hasSynced(c.next.epoch) }) {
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
		o.version++
		o.w.chainClock.noteWallClocks()
	}
}

// loseMajority takes a majority of the machines away. If one of the rest has the
// latest lock, they are lost for good, and the operators restart the chain without them.
func (w *world) loseMajority(first *validator, _ time.Duration) {
	o, members := &w.operators, w.members()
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
		if holder >= 0 && o.underWay == nil && w.record.tip().committee == during && w.committee() == during && w.countMemories(nil) == (memories{intact: w.size}) {
			o.restart(lost, rest, rest[holder])
		}
	})
}

func (o *operators) restart(lost, rest []*validator, holder *validator) {
	lock, err := holder.replica.SyncedLock() // as kestrel_epochs does
	if err != nil {
		return
	}
	w, c := o.w, o.newChange()
	decision := &chain.Restart{NewEpoch: chain.NewEpoch{Epoch: c.next.epoch, Protocol: chain.FirstProtocol}, After: lock.Headers[0].Position()}
	for _, v := range lost {
		decision.Edits = append(decision.Edits, chain.Edit{Kind: chain.RemoveValidator, Validator: v.index})
		c.next.keys[v.index], c.leaving = chain.PublicKey{}, append(c.leaving, v)
		v.replaceMachine(o.newKey())
	}
	earlier := holder.replica.Network().ProofsAfter(0)
	o.begin(c, decision)
	proof := chain.RestartProof(c.act, nil, *lock)
	for _, v := range w.validators { // The simulator signs for them, and kills them below.
		if i := slices.IndexFunc(v.keys, func(key chain.PrivateKey) bool { return key.Public() == c.next.keys[v.index] }); i >= 0 {
			proof.Consents = append(proof.Consents, chain.Vote{Voter: v.index, Signature: v.keys[i].Sign(proof.ConsentDigest())})
		}
	}
	c.restart, o.restarted = append(earlier, proof), true
	w.reached[Restart]++
	w.chainClock.noteWallClocks()
	for _, v := range rest { // Votes that they hold could still lock more, and the record follows only one chain.
		w.kill(v, w.between(0, 300*ms))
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
	successor.backups = append(successor.backups, successor.disk.backUp())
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
