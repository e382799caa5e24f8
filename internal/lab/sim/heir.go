package sim

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/reference"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/successor"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// An heir is the successor of a run's chain. It has a run of its own afterwards, whose record begins with the model's ledger at the base.
type heir struct {
	genesis *genesis.Genesis
	plan    plan
	base    *partial
	// sound are the disks that the export was compared with, and that had forgotten nothing.
	sound []*disk
}

// A surveyed node has answered 'kestrel compare'.
type surveyed struct {
	*node
	successor.Standing
	lock *partial
}

// survey asks the nodes that have ended, and returns those on one side of any fork.
func (w *world) survey() (nodes []surveyed) {
	for i, n := range w.nodes() {
		if n.replica == nil || !n.disk.hasEnd || n.store.Err() != nil {
			continue
		}
		answer := api.Epochs{Proofs: n.replica.Network().ProofsAfter(0), Lock: n.replica.LatestLock()}
		if head := n.replica.Epochs.LogEnd(); i < w.size && head.Header.Seq > 0 {
			answer.Log = &api.LogEnd{Header: head.Header, Term: max(chainlog.LastTerm(n.store), head.Header.Term)}
		}
		standing, err := successor.StandingOf(w.genesis.Network, &answer)
		if err != nil {
			w.fail("%s cannot prove how far its chain goes: %v", n.name, err)
		}
		nodes = append(nodes, surveyed{n, standing, w.record.find(standing.Lock.Hash)})
	}
	if len(nodes) == 0 {
		return nil
	}
	side := pick(w.dice, nodes...).lock
	for _, n := range nodes {
		if n.lock.extends(side) {
			side = n.lock
		}
	}
	return slices.DeleteFunc(nodes, func(n surveyed) bool { return !side.extends(n.lock) })
}

// exportSuccessor is 'kestrel export', from the best folder or by mistake from another. It returns nil if that is refused.
func (w *world) exportSuccessor(end *chain.Act) *heir {
	side := w.survey()
	if len(side) == 0 {
		return nil
	}
	var pledged uint64
	for _, n := range side {
		pledged = max(pledged, n.replica.Seals().Pledges().Seq())
	}
	best := slices.MaxFunc(side, func(a, b surveyed) int { return a.Compare(b.Standing, pledged) })
	chosen := pick(w.dice, best, pick(w.dice, side...))
	source := chosen.openFolder()
	if !w.notary.allowsExport(source, chosen.node) {
		return nil
	}
	h := &heir{base: w.record.find(source.Base().Hash), plan: drawHeirPlan(w.dice)}
	for _, other := range side {
		switch err := source.Covers(other.Standing); {
		case err == nil && !h.base.extends(other.lock):
			w.fail("a successor from %s gives up %v without a word, which %s has locked", chosen.name, other.lock, other.name)
		case err == nil:
			if slices.ContainsFunc(w.validators, func(v *validator) bool { return v.node == other.node && v.memory == intact }) {
				h.sound = append(h.sound, other.disk)
			}
		case chosen.node != best.node:
			w.reached[RefusedExport]++
			return nil
		case !w.split.begun(): // Otherwise it may have voted on a side that it has not seen locked, and the operators leave it out.
			w.fail("the export of the best folder, that of %s, is refused for %s: %v", best.name, other.name, err)
		}
	}
	w.say("OPERATORS: export a successor from %s, with the base %v", chosen.name, h.base)
	w.reachIf(UnlockedBase, !w.record.isLocked(h.base))
	h.checkLosesNothing(w)
	h.sign(w, source, end)
	w.record.lockAside(h.base)
	return h
}

// openFolder opens a copy of the node's folder, as an orderly stop would leave it.
func (n *node) openFolder() *successor.Source {
	disk := store.New(n.disk.Clone())
	folder, err := replica.Open(n.w.genesis, disk, replica.Options{LazyRoots: true})
	if err != nil {
		n.w.fail("the folder of %s does not open for export: %v", n.name, err)
	}
	return successor.From(folder, disk, chainlog.LastTerm(disk))
}

func (h *heir) sign(w *world, source *successor.Source, end *chain.Act) {
	terms := successor.Terms{End: end}
	for i := range h.plan.size - h.plan.spares {
		terms.Validators = append(terms.Validators, validatorKey(i).Public())
	}
	var inheritance bytes.Buffer
	network, err := source.Draft(terms, &inheritance)
	if err == nil {
		network.Parent.Act = network.SuccessorAct()
		network.Parent.Act.Approve(operatorKey)
		h.genesis, err = w.genesis.Successor(network, inheritance.Bytes())
		err = cmp.Or(err, network.VerifyParent())
	}
	if err != nil {
		w.fail("the successor is of no use: %v", err)
	}
}

// checkLosesNothing holds the base to every lock of which the export has heard a voter, unless keys ran twice.
func (h *heir) checkLosesNothing(w *world) {
	for _, p := range w.record.locked[:w.record.undisputed().Seq+1] {
		heard := w.count(func(v *validator) bool {
			return v.hasHeld(p.committee.keys[v.index]) && slices.Contains(h.sound, v.disk)
		})
		if heard > p.committee.minority() && !h.base.extends(p) {
			w.fail("the successor gives up %v without a word, although %d of its validators were asked", p, heard)
		}
	}
}

// ledger is the model's idea of what the successor begins with. Changes of its validators count from its own genesis.
func (h *heir) ledger() *reference.Ledger {
	l := h.base.ledger.Clone()
	l.Governance = new(*l.Governance)
	l.Governance.Versions = slices.DeleteFunc(slices.Clone(l.Governance.Versions), func(v chain.SubjectVersion) bool { return v.Subject == "validators" })
	return l
}

// run plays the successor a day later, and adds what it finds to its parent's run.
func (h *heir) run(parent *world) {
	h.checkLosesNothing(parent)
	p, begins := h.plan, parent.now+24*time.Hour
	p.heir, p.healAt, p.hasCourt = h, begins+p.healAt, parent.hasCourt
	p.hasKeys, p.hasUnits, p.anchorShare, p.anchorTime = parent.hasKeys, parent.hasUnits, parent.anchorShare, parent.anchorTime
	w := newPlannedWorld(parent.dice, p, len(parent.ethereumKeys) > 0, parent.transcript)
	w.now, w.reached, w.trace, w.findings = begins, parent.reached, parent.trace, parent.findings
	w.reached[Successor]++
	w.reachIf(SecondSuccessor, parent.heir != nil)
	w.checkOpeningLedger()
	w.run()
	parent.now, parent.trace, parent.findings = parent.now+w.now-begins, w.trace, w.findings
}

// checkOpeningLedger compares all that an empty node holds with the model.
func (w *world) checkOpeningLedger() {
	n := newNode(w, "the successor")
	n.open(false)
	n.checkChain()
	for account := range w.addresses {
		n.checkBalance(account, chain.Final)
	}
	n.checkInheritedFreezes()
	got, _ := n.replica.Governance(chain.Final)
	want := w.record.origin().ledger.Governance
	if got.Reserve != want.Reserve || got.Unit != want.Unit || got.FreeAccountsPerDay != want.FreeAccountsPerDay || !slices.Equal(got.Operators, want.Operators) ||
		!slices.Equal(got.Versions, want.Versions) || !slices.Equal(got.Issuers, want.Issuers) || !slices.Equal(got.Compliance, want.Compliance) {
		w.fail("the successor has the settings %+v, not %+v", got, want)
	}
}
