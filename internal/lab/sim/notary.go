package sim

import (
	"encoding/binary"
	"math/big"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/successor"
)

// In these weathers the validators seal. They run only if asked for.
const (
	// This is one of several other weathers, with changes of validators, restarts or ends.
	stormySeals Weather = "storm-seals"
	// Here up to as many keys run twice as seals withstand, among five to ten validators. The operators then end the chain.
	stormyTwins Weather = "storm-twins"
	// Here up to 13 of 40 do.
	fortyTwins Weather = "forty-twins"
)

// The moments of those weathers.
const (
	Sealed       Moment = "sealed block"
	HandedOver   Moment = "seal after a handover"
	SealedInFork Moment = "seal on one side of a fork"
	Convicted    Moment = "evidence against a key that ran twice"
	KeptSeals    Moment = "export refused for a seal's sake"
)

// sealPatience is how long a calm may go without a seal that could be made.
const sealPatience = 5 * time.Second

func drawSealsPlan(d dice, weather Weather) (p plan) {
	switch weather {
	case stormyTwins:
		size := pick(d, 5, 6, 7, 7, 10)
		return withTwins(d, size, toleratedOf(size)-d.IntN(2)*d.IntN(2))
	case fortyTwins:
		return withTwins(d, 40, pick(d, 13, 13, 2+d.IntN(12)))
	}
	p = drawPlan(d, pick(d, stormy, stormyBackups, fairChanges, stormyChanges, stormyChanges, stormyStalls, stormyChanges, stormyEnds))
	p.seals = p.size-p.spares > 1 && !p.grows // The notary hears nothing of a lone validator, and knows of no second chain.
	return p
}

func supermajorityOf(size int) int { return size - (size-1)/3 }

func toleratedOf(size int) int { return 2*supermajorityOf(size) - size - 1 }

// withTwins gives one side a supermajority, if that leaves the other a majority.
func withTwins(d dice, size, twins int) plan {
	p := drawPlan(d, stormy).withFork(d)
	if p.size, p.seals = size, true; size > 10 {
		p.faults, p.unruly, p.latency = []fault{(*world).crashReader}, 0, min(p.latency, 40*ms)
	}
	return p.endingAfter(d, func(w *world, first *validator, lasts time.Duration) {
		w.runKeysTwice(first, twins, min(supermajorityOf(size), size+twins-w.majority()), lasts)
	})
}

// A notary overhears every pledge and seal, and so knows all that liars could ever show a client as sealed.
type notary struct {
	w       *world
	signers map[statement]*big.Int
	// sealed are the blocks with a supermajority's seals, and latest the last of those.
	sealed map[*partial]bool
	latest *partial
	// shown are the seals that have been verified as a client does.
	shown map[*chain.Attestation]bool
	// owedSince is when the calm was over but for a seal.
	owedSince time.Duration
	owed      uint64
	// fewReports says that the export had too few. It then owes only the seals of which an honest signer has kept its disk.
	fewReports bool
}

type statement struct {
	stage chain.Stage
	block *partial
}

func newNotary(w *world) notary {
	return notary{w: w, signers: map[statement]*big.Int{}, sealed: map[*partial]bool{}, shown: map[*chain.Attestation]bool{}}
}

func (n *notary) hasSupermajority(s statement) bool {
	count := 0
	for v := range n.w.size {
		if signers := n.signers[s]; signers != nil {
			count += int(signers.Bit(v))
		}
	}
	return count >= supermajorityOf(s.block.committee.size())
}

// overhear reads a message as docs/protocol.md describes it.
func (n *notary) overhear(from *sealing, message []byte) {
	const kindSignature, blockAt = 1, 4
	if message[1] != kindSignature {
		return
	}
	_, width := binary.Uvarint(message[blockAt:])
	w, s := n.w, statement{chain.Stage(message[2]), n.w.record.find(chain.Hash(message[blockAt+width:]))}
	if n.signers[s] == nil {
		n.signers[s] = new(big.Int)
	}
	switch {
	case n.signers[s].Bit(int(from.index)) == 1:
		return
	case !s.block.Closes || !w.record.isLocked(s.block) || !from.view.Voting:
		w.fail("%s signs a %v of %v, which is not final, or before it has caught up", from.name, s.stage, s.block)
	case s.stage == chain.StageSeal && !n.hasSupermajority(statement{chain.StagePledge, s.block}):
		w.fail("%s signs a seal of %v, which too few have pledged", from.name, s.block)
	case !from.hasSynced(s.stage, s.block.Block):
		w.fail("%s signs a %v of %v before its disk allows that", from.name, s.stage, s.block)
	case from.replica.Ending().End() != nil:
		w.fail("%s signs a %v after the end", from.name, s.stage)
	}
	if n.signers[s].SetBit(n.signers[s], int(from.index), 1); s.stage == chain.StageSeal && !n.sealed[s.block] && n.hasSupermajority(s) {
		n.noteSealed(s.block)
	}
}

func (n *notary) noteSealed(p *partial) {
	switch n.sealed[p] = true; {
	case n.latest == nil || p.extends(n.latest):
		n.latest = p
	case !n.latest.extends(p):
		n.w.fail("both %v and %v are sealed", n.latest, p)
	}
	n.w.reached[Sealed]++
	n.w.reachIf(SealedInFork, n.w.split.begun() && n.w.record.forked())
}

// inspect is a client of the node, and reads its evidence.
func (n *notary) inspect(at *node) {
	w, seals := n.w, at.replica.Seals()
	if seal := seals.Latest(); seal != nil && !n.shown[seal] {
		block := w.record.find(seal.Header.Hash)
		proof, _ := seals.Prove(seal.Seq(), 0)
		if n.shown[seal] = true; !n.sealed[block] && block.committee.size() > 1 {
			w.fail("%s calls %v sealed, which too few have signed", at.name, block)
		} else if w.size <= 10 && proof.Verify(at.replica.Network().Until(seal.Epoch()), block.Position()) != nil {
			w.fail("%s cannot prove its seal of %v", at.name, block)
		}
		w.reachIf(HandedOver, seal.Epoch() > 0)
	}
	for _, culprit := range seals.Culprits() {
		if w.reached[Convicted]++; !w.split.doubles(w.validators[culprit.Validator]) {
			w.fail("%s accuses v%d, which is honest", at.name, culprit.Validator)
		}
	}
}

// awaitsSeal is called once the calm is over. It reports whether a validator has yet to see that moment's chain sealed, although enough of them are voting, and have their notes.
func (n *notary) awaitsSeal() bool {
	w := n.w
	voting := slices.DeleteFunc(slices.Clone(w.validators), func(v *validator) bool { return v.process == nil || !v.process.view.Voting || !v.isMember() })
	if !w.seals || w.ending != nil || w.count(func(v *validator) bool { return slices.Contains(voting, v) && !v.lacksNote() }) < supermajorityOf(w.committee().size()) || !w.committee().protocol.Rules().Seals {
		return false
	}
	if n.owedSince == 0 {
		n.owedSince, n.owed = w.now, w.record.tip().Seq
	}
	behind := slices.IndexFunc(voting, func(v *validator) bool { return v.replica.Seals().Latest().Seq() < n.owed })
	if behind < 0 || w.now < n.owedSince+sealPatience {
		return behind >= 0
	}
	// In a storm, too many may have lost their keys or their hosts before they could hand over.
	if w.weather != stormy || slices.ContainsFunc(voting, func(v *validator) bool { return v.replica.Seals().Handovers.Lacking() == nil }) {
		w.fail("%s has had no seal for %v of calm: %s", voting[behind].name, sealPatience, voting[behind].replica.Seals().Paused())
	}
	return false
}

// allowsExport is the part of 'kestrel export' that guards the seals. Without a fork the operators do not wait for reports.
func (n *notary) allowsExport(source *successor.Source, from *node) bool {
	w := n.w
	if !w.seals {
		return true
	}
	// If lost disks leave too few reports, the operators wait for all others, export from a copy, and give --few-reports.
	fewWillDo := len(w.split.turncoats) > 0 && !slices.ContainsFunc(w.validators, func(v *validator) bool { return v.replica == nil || !v.disk.hasEnd })
	var reports []successor.Report
	for _, v := range w.validators {
		if v.replica == nil || !v.disk.hasEnd || v.node == from && !fewWillDo {
			continue
		}
		seals := v.replica.Seals()
		answer := api.Seal{SealProof: chain.SealProof{Handovers: seals.Handovers.After(0)}, Testimony: seals.Testimony()}
		if v.process == nil || !v.process.view.DiskLost && v.process.sealing.sealer.Remembers() {
			answer.Reports = seals.SignReports(v.keys)
		}
		reports = append(reports, successor.ReportOf(v.replica.Network(), &answer))
	}
	refusal := source.Keeps(reports...)
	if w.reachIf(KeptSeals, refusal != nil); refusal == nil && w.split.begun() {
		refusal = source.CheckReports(reports)
		if n.fewReports = refusal != nil && fewWillDo; n.fewReports {
			return true
		}
	}
	if refusal != nil {
		w.say("OPERATORS: the export from %s is refused: %v", from.name, refusal)
	}
	return refusal == nil
}

// checkKept comes at the end of a run, since a seal may be completed after the export.
func (n *notary) checkKept(base *partial) {
	w := n.w
	if n.latest == nil || !w.split.begun() {
		return
	}
	for p := n.latest; !base.extends(p); p = p.parent {
		remembers := func(v *validator) bool {
			return n.signers[statement{chain.StageSeal, p}].Bit(int(v.index)) == 1 && !w.split.doubles(v)
		}
		if n.sealed[p] && (!n.fewReports || slices.ContainsFunc(w.validators, remembers)) {
			w.fail("the successor gives up %v, which is sealed", p)
		}
	}
}
