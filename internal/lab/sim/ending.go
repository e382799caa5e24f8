package sim

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/replica"
)

// An ending is the operators' answer to a disaster, as in docs/recovery.md. They sign the chain's end, and show it to some nodes. Then they
// export a successor, and announce that. The validators pass both on in their real calls. Any of it may happen during the storm, or only in the calm.
type ending struct {
	w *world
	// act is nil until the operators have signed it, and heir until they have exported one.
	act  *chain.Act
	heir *heir
	// notice is the latest that they have to show.
	notice api.EndParams
}

// endAfter is the story of a disaster, and of all that the operators then do.
func endAfter(disaster fault) func(*world) {
	return func(w *world) {
		e := &ending{w: w}
		w.ending = e
		strikesIn := w.healAt - w.now - w.between(2500*ms, 4*time.Second)
		w.after(strikesIn, func() {
			disaster(w, pick(w.dice, w.validators[:w.size-w.spares]...), w.between(1500*ms, w.healAt-w.now-ms))
		})
		w.after(w.between(0, strikesIn), e.forge)
		if w.chance(0.7) {
			w.after(strikesIn+w.between(0, 3*time.Second), e.sign)
			w.every(0, pick(w.dice, 20*ms, 200*ms, time.Second), func() { e.duringStorm(func() { e.show(pick(w.dice, w.nodes()...)) }) })
			w.every(0, pick(w.dice, 300*ms, 2*time.Second, time.Minute), func() { e.duringStorm(e.export) })
		}
	}
}

func (e *ending) duringStorm(do func()) {
	if e.act != nil && e.w.now < e.w.healAt {
		do()
	}
}

// ruinAhead first lets the others run ahead of the survivor.
func (w *world) ruinAhead(survivor *validator, lasts time.Duration) {
	w.cutOff(survivor, lasts/3)
	w.after(lasts/3-ms, func() { w.ruin(survivor, lasts/2) })
}

// ruin takes a majority's disks, whole hosts or keys. No order may bring the chain back, so one survivor must know that its epoch has begun.
func (w *world) ruin(survivor *validator, lasts time.Duration) {
	if !survivor.serving || survivor.memory != intact || w.operators.underWay != nil ||
		survivor.replica.Network().Epoch != w.committee().epoch || survivor.signed().Locked <= survivor.replica.Network().Base.Seq {
		return
	}
	w.reached[LostMajority]++
	victims, wholeHosts := w.group(survivor, w.committee().size())[1:], w.chance(0.6)
	for _, v := range victims[:min(len(victims), w.majority()+w.IntN(2))] {
		if w.reboot(v, w.between(0, lasts)); w.chance(0.15) {
			v.lose()
		}
		if v.wipe(); wholeHosts {
			v.records = records{}
		}
	}
}

// lose ends a machine for good.
func (v *validator) lose() {
	v.w.say("FAULT: %s is gone for good", v.name)
	v.gone = true
	v.stop(0, true)
}

func (e *ending) endBy(key chain.PrivateKey) (*chain.Act, api.EndParams) {
	act := &chain.Act{Chain: e.w.genesis.Network.ID, Change: new(chain.End)}
	act.Approve(key)
	return act, api.EndParams{End: (&chain.EndProof{Act: act}).Append(nil)}
}

// forge shows a node an end that only a validator has signed.
func (e *ending) forge() {
	_, notice := e.endBy(e.w.validatorKeys[0])
	if n := e.w.anyServer(); n != nil && n.replica.Ending().Take(notice) == nil {
		e.w.fail("%s takes an end that the operators have not signed", n.name)
	}
}

func (e *ending) sign() {
	if e.act == nil {
		e.w.say("OPERATORS: end the chain")
		e.act, e.notice = e.endBy(operatorKey)
	}
}

func (e *ending) export() {
	if e.heir != nil {
		return
	}
	if e.heir = e.w.exportSuccessor(e.act); e.heir != nil {
		terms, err := json.Marshal(e.heir.genesis.Network.Genesis)
		if err != nil {
			e.w.fail("the successor's genesis: %v", err)
		}
		e.notice = api.EndParams{Genesis: terms}
	}
}

// show is 'kestrel act submit' at one node.
func (e *ending) show(n *node) {
	if n.replica != nil && n.survives(n.replica.Ending().Take(e.notice)) {
		e.w.say("%s is shown the end", n.name)
		n.disk.hasEnd = true
	}
}

// knows reports whether a running node has the latest notice.
func (e *ending) knows(n *node) bool {
	end := n.replica.Ending().End()
	return end != nil && (e.heir == nil || end.Successor != nil)
}

// lacking takes the operators' next step in the calm, and says what they then wait for.
func (e *ending) lacking() string {
	w := e.w
	members := slices.DeleteFunc(w.members(), func(v *validator) bool { return v.process == nil })
	if e.act == nil {
		if w.now < w.healAt+callTime+time.Second {
			return "the operators are still trying to resume the chain"
		}
		if v := w.unhalted(members); v != nil {
			return fmt.Sprintf("%s runs on beside another side of a fork", v.name)
		}
		e.sign()
	}
	if v := e.spread(members); v != nil {
		return fmt.Sprintf("nobody has told %s of the end, or of the successor", v.name)
	}
	if e.heir == nil {
		e.export()
		return "no successor has been announced"
	}
	for _, v := range w.validators {
		if v.replica != nil && v.process == nil { // as the real driver does while it waits for a seat
			v.replica.LockBase()
		}
	}
	for _, n := range w.nodes() {
		if n.replica != nil && !n.checkKept(e.heir.base) && w.record.find(n.replica.Head().Header.Hash).extends(e.heir.base) {
			return fmt.Sprintf("%s holds %v, and does not say what the successor has kept", n.name, e.heir.base)
		}
	}
	return ""
}

// unhalted returns a validator that has not halted, although another one's lock contradicts its own.
func (w *world) unhalted(members []*validator) *validator {
	for _, v := range members {
		contradicts := func(other *validator) bool { return !v.locked.extends(other.locked) && !other.locked.extends(v.locked) }
		if v.replica.Forks().Open() == nil && slices.ContainsFunc(members, contradicts) {
			return v
		}
	}
	return nil
}

// spread shows the notice to one of the present epoch's validators, and to all other nodes. It returns a validator that has yet to hear of it.
func (e *ending) spread(members []*validator) *validator {
	members = slices.DeleteFunc(members, func(v *validator) bool { return v.replica.Network().Epoch != e.w.committee().epoch })
	for _, n := range e.w.nodes() {
		if n.replica != nil && !e.knows(n) && !slices.ContainsFunc(members, func(v *validator) bool { return v.node == n }) {
			e.show(n)
		}
	}
	unaware := slices.DeleteFunc(slices.Clone(members), func(v *validator) bool { return e.knows(v.node) })
	if len(unaware) == 0 {
		return nil
	}
	if len(unaware) == len(members) {
		e.show(pick(e.w.dice, members...).node)
	}
	return unaware[0]
}

// checkKept holds what a node says of every send to the ledger at the successor's base. It reports false if the node cannot say.
func (n *node) checkKept(base *partial) bool {
	kept, err := n.replica.Kept()
	if err != nil {
		return false
	}
	n.w.reachIf(GivenUp, n.locked.Seq > base.Seq)
	for _, s := range n.w.wallets.sends {
		answer, err := kept.PaymentSince(replica.Cursor{}, s.ID, false)
		if errors.Is(err, replica.ErrPruned) && n.replica.Tips().Oldest > 1 {
			continue
		}
		if receipt := n.w.record.settlement(s.ID, base); err != nil || !reflect.DeepEqual(answer.Receipt, receipt) {
			n.w.fail("%s says that the successor has kept %+v of purchase %q, not %+v: %v", n.name, answer.Receipt, s.Reference, receipt, err)
		}
	}
	return true
}

// checkEnd finds a node that has forgotten the end, although it has the same disk.
func (n *node) checkEnd() {
	ended := n.replica.Ending().End() != nil
	if n.disk.hasEnd && !ended {
		n.w.fail("%s has forgotten the end", n.name)
	}
	n.disk.hasEnd = ended
}

// checkStopped is called after each step. The first with the end stops the validator, and the record then allows it nothing beyond the log that it had.
func (p *process) checkStopped() {
	switch serves := p.view.Voting || p.steady() < p.view.AcceptUntil; {
	case serves && p.replica.Forks().Open() != nil:
		p.w.fail("%s serves after a fork", p.name)
	case serves && p.disk.hasEnd:
		p.w.fail("%s serves after the end", p.name)
	case p.disk.hasEnd && p.disk.endedAt == nil:
		p.disk.endedAt = p.w.record.find(p.replica.Head().Header.Hash)
		p.w.reach(Ended, p.validator)
	}
}
