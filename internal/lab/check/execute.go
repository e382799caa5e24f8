package check

import (
	"fmt"
	"slices"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/history"
)

// addPartial verifies and executes the chain's next partial block.
func (c *checker) addPartial(p *history.Partial) (err error) {
	h := &p.Header
	switch tip := c.tip(); {
	case h.Seq <= tip.Seq:
		if !c.has(h.Position()) {
			c.violate(Durable, "two final chains differ", "partial block %d is %v in one history and %v in another",
				h.Seq, c.partials[h.Seq].header.Hash, h.Hash)
		}
		return nil
	case h.Seq > tip.Seq+1:
		return fmt.Errorf("%w: the chain skips from partial block %d to %d", ErrIncomplete, tip.Seq, h.Seq)
	case h.Count > 0 && len(p.SubBlocks) == 0:
		return fmt.Errorf("%w: partial block %d lacks its sub-blocks", ErrIncomplete, h.Seq)
	}
	if c.model == nil {
		if c.model, err = newModel(&c.network.Genesis, slices.Concat(c.opening...), c.later); err != nil {
			return err
		}
		c.opening, c.later = nil, nil
		c.balances.note(c.model, c.tip())
		c.noteGovernance(0)
	}
	if err := h.Follows(c.tip()); err != nil {
		c.violate(Durable, "the final chain is not linked", "%v", err)
	}
	c.checkEpoch(h)
	if p.Anchor != nil {
		c.anchored = h.Seq
	}
	subs := c.decodeSubBlocks(p)
	c.workers.start(func() { c.verifyPartial(p) })
	c.verifyPayments(h.Seq, subs)
	c.execute(p, subs)
	return nil
}

func (c *checker) finishChain() error {
	c.workers.wait()
	if c.model == nil || c.anchored != c.tip().Seq {
		return fmt.Errorf("%w: it needs the chain up to a final block and its anchor", ErrIncomplete)
	}
	c.figures.Blocks, c.figures.Payments, c.figures.Faults = c.tip().Block, int(c.payments), len(c.faults)
	return nil
}

// decodeSubBlocks also checks that they are what the header commits to, and in their lanes' order.
func (c *checker) decodeSubBlocks(p *history.Partial) []*chain.SubBlock {
	h, contents := &p.Header, chain.Partial{Marks: p.Marks}
	var subs []*chain.SubBlock
	for i, encoded := range p.SubBlocks {
		sub, err := chain.Decode[chain.SubBlock](encoded)
		if err != nil || int(sub.Lane) >= len(c.marks) || !c.network.Admits(sub, h.Term.Epoch()) {
			c.violate(WholeSubBlocks, "a sub-block is not one of this chain", "number %d of partial block %d (%v)", i, h.Seq, err)
			continue
		}
		if sub.Mark.Compare(c.marks[sub.Lane]) <= 0 {
			c.violate(WholeSubBlocks, "a lane's sub-blocks are repeated or out of order",
				"lane %d has %v after %v in partial block %d", sub.Lane, sub.Mark, c.marks[sub.Lane], h.Seq)
		}
		if h.Slot > sub.LastSlot {
			c.violate(Included, "a sub-block was included after its last slot",
				"lane %d's %v has last slot %d, and partial block %d slot %d", sub.Lane, sub.Mark, sub.LastSlot, h.Seq, h.Slot)
		}
		c.marks[sub.Lane] = sub.Mark
		subs, contents.Refs = append(subs, sub), append(contents.Refs, sub.Ref())
	}
	if h.IsBlank(len(c.marks)) {
		if slices.ContainsFunc(c.statedMarks(), func(m chain.Mark) bool { return m != chain.Mark{} }) {
			c.resumesAt = c.tip().EarliestAfterBlank()
		}
		c.blanked = slices.Clone(c.marks)
	}
	if h.Slot < c.resumesAt && (h.Part == 1 || !h.Closes) {
		c.violate(WholeSubBlocks, "marks were zeroed without a halt", "partial block %d has slot %d", h.Seq, h.Slot)
	}
	if !h.HasLists(&contents) || !slices.Equal(p.Marks, c.statedMarks()) {
		c.violate(WholeSubBlocks, "sub-blocks or marks differ from what the header commits to", "partial block %d", h.Seq)
	}
	return subs
}

// statedMarks returns the marks that a header must commit to: zero for a lane that has had no sub-block since a blank partial block.
func (c *checker) statedMarks() []chain.Mark {
	marks := slices.Clone(c.marks)
	for lane, mark := range c.blanked {
		if marks[lane] == mark {
			marks[lane] = chain.Mark{}
		}
	}
	return marks
}

// execute runs the payments on the model, and compares its receipts with the chain's.
func (c *checker) execute(p *history.Partial, subs []*chain.SubBlock) {
	h, before := &p.Header, c.payments
	at := chain.Place{Seq: h.Seq, Slot: h.Slot, Committee: c.network.CommitteeOf(h.Term.Epoch())}
	c.model.Governance = c.model.Governance.During(at.Committee)
	c.model.BeginPartial(h.Slot, at.Committee.Version())
	c.past = chain.Past{Ancestors: c.past.Ancestors.With(h.Parent), Parent: c.network.Parent}
	context := contextOf(at)
	c.model.Advance(context)
	context.InPast = c.past.Has
	context.HasSettled = func(id chain.ID) bool { return c.settlement(id) != nil }
	receipts := make([]chain.Receipt, 0, min(h.Count, 1<<16))
	for _, sub := range subs {
		name := laneMark{sub.Lane, sub.Mark}
		c.included[name] = true
		c.subBlocks = append(c.subBlocks, subBlock{laneMark: name, lastSlot: sub.LastSlot, seq: h.Seq})
		for i := range sub.Payments {
			signed := &sub.Payments[i]
			entry := execution{
				key: keyOf(signed.ID), expiry: signed.Expiry, nonce: signed.Nonce, changesValidators: signed.Act != nil && signed.Act.Kind() == "validators",
				checksum: history.Checksum(&signed.Purchase, h.Block, h.Part, api.TimeOf(h.Slot)), subBlock: uint32(len(c.subBlocks) - 1),
			}
			context.Settled = c.settlement(signed.ID) != nil
			effect := c.model.Decide(signed, context)
			entry.Outcome, entry.Reason = effect.Outcome, effect.Reason
			if effect.ByNonce && entry.nonce > c.model.Nonce(c.model.number(signed.Payer)) {
				c.early = append(c.early, early{signed.ID, h.Slot})
			}
			if signed.Act != nil && statedOutcome(p, len(receipts), entry.Outcome) == chain.Paid {
				c.tallyAct(signed.Act, h.Seq)
			}
			if (signed.Act != nil || len(c.frozen) > 0) && statedOutcome(p, len(receipts), entry.Outcome) == chain.Paid {
				c.tallyFreezes(new(signed.Unexecuted()), h.Seq)
			}
			if c.model.Apply(&effect); effect.Outcome.Settles() {
				c.model.Settle(signed.ID)
			}
			c.model.List(signed, &effect)
			c.figures.countKinds(signed, entry.Outcome)
			c.add(entry, effect.Legs)
			c.settled.add(signed.ID, h.Seq, len(receipts), entry.Outcome)
			receipts = append(receipts, chain.Receipt{ID: signed.ID, Purchase: signed.Purchase, Signer: signed.Signer, Lane: sub.Lane, Outcome: entry.Outcome, Reason: entry.Reason})
		}
	}
	c.model.EndPartial(h.Slot, int(h.Count))
	if version := at.Committee.Version(); version.Rules().VersionedHeaders != (chain.Protocol(h.Version) == version) {
		c.violate(WholeSubBlocks, "a header is not of its epoch's version", "partial block %d", h.Seq)
	} else if h.CheckCommitments(receipts, at.Committee.Version()) != nil {
		c.violate(WholeSubBlocks, "signers differ from what the header commits to", "partial block %d", h.Seq)
	}
	if h.Extension != c.model.Extension(at.Committee.Version()) {
		c.violate(WholeSubBlocks, "slices differ from what the header commits to", "partial block %d", h.Seq)
	}
	executed := partial{header: *h, before: before, count: c.payments - before}
	if h.Closes {
		executed.replay = c.settled.close(h.Slot)
	}
	c.partials = append(c.partials, executed)
	c.checkState(&executed)
	c.noteGovernance(h.Seq)
	c.workers.start(func() { c.compareReceipts(p, receipts) })
}

// statedOutcome returns what the chain says that a payment did. A history may leave that to the receipts root.
func statedOutcome(p *history.Partial, index int, modelled chain.Outcome) chain.Outcome {
	if index < len(p.Outcomes) {
		return p.Outcomes[index]
	}
	return modelled
}

const falseReason = "the reason for a decline differs from the model's"

func (c *checker) compareReceipts(p *history.Partial, want []chain.Receipt) {
	h := &p.Header
	if int(h.Count) != len(want) || len(p.Outcomes) > 0 && len(p.Outcomes) != len(want) {
		c.violate(WholeSubBlocks, "receipts and payments differ in number",
			"partial block %d counts %d, lists %d and holds %d", h.Seq, h.Count, len(p.Outcomes), len(want))
		return
	}
	for i, outcome := range p.Outcomes {
		c.compareOutcome("the chain", want[i].ID, h.Seq, outcome, want[i].Outcome)
	}
	var modelled history.Partial
	for i := range p.Outcomes {
		modelled.AddReceipt(&want[i])
	}
	if slices.Equal(p.Outcomes, modelled.Outcomes) && !slices.Equal(p.Reasons, modelled.Reasons) {
		c.violate(SoundLedger, falseReason, "the chain has %v in partial block %d, and the model %v", p.Reasons, h.Seq, modelled.Reasons)
	}
	if chain.ReceiptsRoot(want) != h.Receipts {
		c.violate(SoundLedger, "a receipts root differs from the model's", "partial block %d", h.Seq)
	}
}

func (c *checker) compareOutcome(source string, id chain.ID, seq uint64, got, want chain.Outcome) {
	const evidence = "%s has %v as %v in partial block %d, and the model as %v"
	switch {
	case got == want:
	case got.Settles() && want == chain.Void && id.Expiry() == chain.Never:
		c.violate(AtMostOnce, "a transfer was settled out of its turn", evidence, source, id, got, seq, want)
	case got.Settles() && want == chain.Duplicate:
		c.violate(AtMostOnce, "a purchase was settled twice", evidence, source, id, got, seq, want)
	default:
		c.violate(SoundLedger, "an outcome differs from the model's", evidence, source, id, got, seq, want)
	}
}
