package sim

import (
	"errors"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/catchup"
	"kestrel/internal/protocol/consensus"
)

// leaseGrace is how long a link outlasts the keys that it was made with, as in package peer.
const leaseGrace = time.Second

// addKey is an operator's saving a next key.
func (v *validator) addKey(key chain.PrivateKey) {
	v.keys = append(v.keys, key)
	if p := v.process; p != nil {
		p.post(func() { p.core.AddKey(key) })
	} else if v.replica != nil {
		v.takeSeat()
	}
}

// keepOnly is an operator's deleting the keys that have been replaced.
func (v *validator) keepOnly(kept chain.PublicKey) {
	for _, key := range v.keys {
		v.formerKeys = append(v.formerKeys, key.Public())
	}
	v.keys = slices.DeleteFunc(v.keys, func(key chain.PrivateKey) bool { return key.Public() != kept })
}

// replaceMachine puts a new machine at the seat, with an empty disk and only this key.
func (v *validator) replaceMachine(key chain.PrivateKey) {
	w := v.w
	w.say("%s is now another machine", v.name)
	v.stop(0, true)
	v.keys, v.formerKeys = []chain.PrivateKey{key}, nil
	v.disk, v.backups, v.memory, v.marker, v.records = newDisk(w), nil, intact, nil, records{}
	v.anchorProves, v.retired = false, false
	v.drawAnchor()
	clear(v.spoke)
	w.chainClock.noteLoss()
	w.after(0, v.start)
}

// learn gives proofs of epochs to a machine that is running, seated or not.
func (v *validator) learn(proofs []*chain.EpochProof) {
	if v.replica == nil {
		return
	}
	switch ok := v.survives(v.replica.Epochs.Learn(proofs...)); {
	case v.process != nil:
		v.process.wakeIn(0)
	case ok:
		v.takeSeat()
	default:
		v.stop(v.downtime, true)
	}
}

// hasSynced reports whether the validator is in an epoch, and would still be after a crash.
func (v *validator) hasSynced(epoch chain.Epoch) bool {
	return v.process != nil && v.process.syncedEpoch == epoch
}

// A binding is what a process's links go by: the committee that it knows, from a time on.
type binding struct {
	network *chain.Network
	since   time.Duration
}

// rebind follows the replica, as the real driver's mesh does.
func (p *process) rebind() {
	if network := p.replica.Network(); len(p.bindings) == 0 || p.bindings[len(p.bindings)-1].network != network {
		p.bindings = append(p.bindings, binding{network, p.w.now})
	}
}

// links reports whether two processes each accept the other's key, given how long a link may outlast a key.
func links(a, b *process, grace time.Duration) bool {
	for _, ours := range a.recentBindings(grace) {
		for _, theirs := range b.recentBindings(grace) {
			agreed := func(p *process) bool {
				key := ours.network.Key(p.index)
				return key == theirs.network.Key(p.index) && slices.Contains(p.publicKeys(), key)
			}
			if agreed(a) && agreed(b) {
				return true
			}
		}
	}
	return false
}

func (p *process) recentBindings(grace time.Duration) []binding {
	first := len(p.bindings) - 1
	for first > 0 && p.w.now-p.bindings[first].since < grace {
		first--
	}
	return p.bindings[first:]
}

// publicKeys returns the keys that the process has loaded. It keeps one that the operator has since deleted.
func (p *process) publicKeys() []chain.PublicKey {
	for _, key := range p.keys {
		if !p.dead && !slices.Contains(p.loaded, key.Public()) {
			p.loaded = append(p.loaded, key.Public())
		}
	}
	return p.loaded
}

// admits reports whether a message reaches the addressee's core, in a run that changes its validators.
func (n *network) admits(from, to *process, p parcel) bool {
	if !links(from, to, leaseGrace) {
		return false
	}
	if p.aboutSeals {
		return true
	}
	if known := to.replica.Network(); known.Epoch != p.epoch || known.Successor == nil && from.core.Network.Successor != nil {
		_, _, err := consensus.Decode(known, from.index, p.data)
		if err != nil && !errors.Is(err, chain.ErrEpoch) {
			n.w.fail("%s, in epoch %d, takes %s, in epoch %d, for a liar: %v", to.name, known.Epoch, from.name, p.epoch, err)
		}
		return err == nil
	}
	return true
}

// exchangeNews makes the calls of package epochsync. Each validator calls the members of its committee that it
// cannot link to, or all of them if that is urgent. They compare epochs, and if those are equal, a stranded one is given history.
func (n *network) exchangeNews() {
	w := n.w
	for _, caller := range w.validators {
		for _, called := range w.validators {
			p := caller.process
			if p == nil || called == caller || called.replica == nil || !n.isOpen(caller, called) || !n.isOpen(called, caller) {
				continue
			}
			ours, theirs := caller.replica.Network(), called.replica.Network()
			if w.now >= w.healAt && p.view.Seated && ours.Epoch > theirs.Epoch && !ours.Has(called.index) { // as the mesh tells those left behind
				called.learn(ours.ProofsAfter(theirs.Epoch))
				continue
			}
			urgent := p.view.Stranded && p.locked.Seq < ours.Base.Seq
			if !called.hasHeld(ours.Key(called.index)) || !urgent && (!p.view.Seated || called.process != nil && links(p, called.process, leaseGrace)) {
				continue
			}
			switch {
			case ours.Epoch > theirs.Epoch:
				called.learn(ours.ProofsAfter(theirs.Epoch))
			case theirs.Epoch > ours.Epoch:
				caller.learn(theirs.ProofsAfter(ours.Epoch))
			default:
				caller.giveHistory(called.process)
				called.giveHistory(p)
			}
		}
	}
}

// giveHistory sends a stranded process the certified history that it lacks. The call ends at the first run that it cannot take.
func (v *validator) giveHistory(to *process) {
	if to == nil || !to.view.Stranded {
		return
	}
	var runs [][]byte
	for run := range catchup.Certified(v.replica.Reader, v.store).Runs(to.locked.Seq + 1) {
		runs = append(runs, run.Append(nil))
	}
	to.post(func() {
		var assembler catchup.Assembler
		for _, data := range runs {
			history, err := chain.Decode[catchup.History](data)
			if err != nil || history.Check(to.replica.Network()) != nil || history.DecodeReceipts(to.replica.Reader) != nil {
				return
			}
			if run, err := assembler.Add(history); err != nil || run != nil && to.core.TakeHistory(run, history.Certificate) != nil {
				return
			}
		}
	})
}

// hasHeld reports whether a key's address leads to this machine. A new key keeps the address, and a new machine has another.
func (v *validator) hasHeld(key chain.PublicKey) bool {
	return v.holds(key) || slices.Contains(v.formerKeys, key)
}

func (n *network) isOpen(from, to *validator) bool {
	l := &n.links[from.index][to.index]
	return n.w.now >= max(l.cutUntil, l.heldUntil) && !n.w.apart(from, to) && (from.process == nil || n.w.now >= from.process.pausedUntil)
}

// changesSeat reports whether a process has just been added, or is being removed, so that its lane may be closed.
func (p *process) changesSeat() bool {
	c := p.w.operators.underWay
	return p.w.changesValidators() && (p.w.now-p.bootedAt < warmUp || !p.isMember() || c != nil && slices.Contains(c.leaving, p.validator))
}
