package check

import (
	"errors"
	"fmt"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/history"
)

// checkPosition checks a position that a node named at some level, and reports whether
// the chain has it. Of a state that the chain does not have, the model knows nothing.
func (h *host) checkPosition(node string, at time.Time, p chain.Position, level chain.Level) bool {
	const evidence = "%s showed partial block %d, %v, as %v; the recorded chain ends at %d"
	switch {
	case h.has(p) && level == chain.Final && !h.partials[p.Seq].header.Closes:
		h.violate(Durable, "an open block was called final", evidence, node, p.Seq, p.Hash, level, h.tip().Seq)
	case h.has(p):
		if level == chain.Final {
			h.heardFinal(node, p.Seq, at)
		}
		return true
	case level >= chain.Locked:
		h.violate(Durable, "something locked or final is not in the chain", evidence, node, p.Seq, p.Hash, level, h.tip().Seq)
	case p.Seq <= h.tip().Seq:
		h.upset(h.undoing(p, at), AnnouncedRollback, "provisional state was undone, without a fault", evidence, node, p.Seq, p.Hash, level, h.tip().Seq)
	}
	return false
}

// undoing is the harm of losing what was provisional at a position, which the chain must reach. A client may hear of that much later.
func (c *checker) undoing(p chain.Position, at time.Time) harm {
	h := harmAt(harmDisorder, at)
	if p.Seq > 1 && p.Seq <= c.tip().Seq {
		h.began = c.clock.startOf(c.partials[p.Seq-1].header.Slot + 1)
	}
	return h
}

// checkAsOf checks the position that an answer reflects, and reports whether the chain has it.
func (h *host) checkAsOf(e history.Exchange, asOf api.AsOf, level chain.Level) bool {
	if !asOf.Stale {
		h.checkCurrent(e, asOf.Seq)
	}
	return h.checkPosition(e.Node, e.Answered, asOf.Position, level)
}

// compareReceipt returns the chain's payment if the receipt names its place.
func (c *checker) compareReceipt(node string, r *history.Receipt, promise Promise) *payment {
	p := c.paymentAt(r.Seq, r.Index)
	if p == nil || !p.is(r.ID) {
		if settled := c.settlement(r.ID); settled != nil && r.Outcome.Settles() && promise == Durable {
			promise = AtMostOnce
		}
		c.violate(promise, "a receipt is not in the chain at its place", "%s showed %v at %d of partial block %d", node, r.ID, r.Index, r.Seq)
		return nil
	}
	c.compareOutcome(node, r.ID, r.Seq, r.Outcome, p.Outcome)
	if r.Outcome == p.Outcome && r.Reason != p.Reason {
		c.violate(SoundLedger, falseReason, "%s has %v for %v in partial block %d, and the model %v", node, r.Reason, r.ID, r.Seq, p.Reason)
	}
	if r.Rest != p.checksum || r.Lane != c.subBlocks[p.subBlock].lane {
		c.violate(SoundLedger, "a receipt differs from the signed payment", "%s showed %v in partial block %d", node, r.ID, r.Seq)
	}
	return p
}

func (h *host) answer(a *history.Answer) error {
	if a.Reply == nil {
		return fmt.Errorf("%w: an answer has no reply", ErrIncomplete)
	}
	h.figures.Answers++
	h.reply(a.Exchange, a.Reply.ID, a.LastSlot, a.Reply)
	return nil
}

// reply checks what a node said of a purchase, and of its send with this last slot.
func (h *host) reply(e history.Exchange, id chain.ID, lastSlot chain.Slot, r *history.Reply) {
	if !wellFormed(id, r) {
		h.violate(Verdicts, "an answer contradicts itself", "%s called %v %q, with scope %q and receipt %+v", e.Node, id, r.State, r.Scope, r.Receipt)
		return
	}
	h.checkCaughtUp(e, r.AsOf.Seq)
	if r.AsOf.Stale && (r.State == api.StatePending || r.State == api.StateProvisional) {
		h.violate(Verdicts, "a stale node did not say unknown", "%s called %v %q", e.Node, id, r.State)
	}
	// What the node can have known to be final. Off the chain, only the chain's end bounds that.
	onChain, known := h.checkAsOf(e, r.AsOf, chain.Provisional), h.tip()
	if onChain {
		known = h.lastClosed(r.AsOf.Seq)
	}
	switch r.State {
	case api.StatePending:
		if p := h.settlement(id); onChain && p != nil && h.headerOf(p).Seq <= r.AsOf.Seq {
			h.violate(Verdicts, "a settled purchase was called pending", "%s on %v as of partial block %d", e.Node, id, r.AsOf.Seq)
		}
	case api.StateProvisional:
		if onChain {
			h.compareReceipt(e.Node, r.Receipt, SoundLedger)
		}
	case api.StateLocked:
		h.compareReceipt(e.Node, r.Receipt, Durable)
	case api.StateFinal:
		if p := h.compareReceipt(e.Node, r.Receipt, Durable); p != nil {
			p.told.note(h.momentOf(e.Answered), h.hindered(e, e.Answered))
			if r.Receipt.Seq > known.Seq {
				h.violate(Durable, "an open block was called final", "%s on %v as of partial block %d", e.Node, id, r.AsOf.Seq)
			}
		}
	case api.StateDropped:
		h.checkDropped(e.Node, id, lastSlot, known)
		h.toldNo(id, lastSlot, e.Answered)
	case api.StateExpired:
		h.checkExpired(e.Node, id, known)
		h.toldNo(id, everySlot, e.Answered)
	case api.StateAccepted, api.StateUnknown:
	}
}

// wellFormed reports whether an answer has the parts and the scope that its state calls for.
func wellFormed(id chain.ID, r *history.Reply) bool {
	good, scope := r.ID == id, api.Scope("")
	switch r.State {
	case api.StateAccepted:
		good = good && r.Acceptance != nil
	case api.StateProvisional, api.StateLocked, api.StateFinal:
		good = good && r.Receipt != nil && r.Receipt.ID == id && r.Receipt.Outcome.Settles()
		if good && r.State == api.StateFinal && r.Receipt.Outcome == chain.Declined {
			scope = api.ScopePurchase
		}
	case api.StateDropped:
		return good && (r.Scope == "" || r.Scope == api.ScopeSend) // Histories of 0.1.0 have the latter.
	case api.StateExpired:
		scope = api.ScopePurchase
	case api.StatePending, api.StateUnknown:
	default:
		return false
	}
	return good && r.Scope == scope
}

func (c *checker) checkDropped(node string, id chain.ID, lastSlot chain.Slot, known *chain.Header) {
	if p := c.settlement(id); p != nil && c.headerOf(p).Slot <= lastSlot {
		c.violate(Verdicts, "a send reported dropped took effect", "%s on %v, which is in partial block %d", node, id, c.headerOf(p).Seq)
	} else if lastSlot == 0 || known.Slot < lastSlot {
		c.violate(Verdicts, "a no was a guess", "%s called %v dropped for last slot %d, with slot %d closed", node, id, lastSlot, known.Slot)
	}
}

func (c *checker) checkExpired(node string, id chain.ID, known *chain.Header) {
	if p := c.settlement(id); p != nil {
		c.violate(Verdicts, "a purchase reported expired took effect", "%s on %v, which is in partial block %d", node, id, c.headerOf(p).Seq)
	} else if known.Slot < id.Expiry().LastSlot() {
		c.violate(Verdicts, "a no was a guess", "%s called %v expired, with slot %d closed", node, id, known.Slot)
	}
}

func (h *host) status(t *history.Tip) {
	h.figures.Tips++
	h.checkAsOf(t.Exchange, t.Result.AsOf, chain.Provisional)
	h.checkPosition(t.Node, t.Answered, t.Result.Locked, chain.Locked)
	h.checkPosition(t.Node, t.Answered, t.Result.Final, chain.Final)
}

func (h *host) balance(b *history.Balance) {
	h.figures.Balances++
	r := &b.Result
	h.checkCaughtUp(b.Exchange, r.AsOf.Seq)
	if r.AsOf.Seq < b.NotBefore {
		h.violate(HonestStream, "an answer is older than its question allowed", "%s answered as of partial block %d, and not %d", b.Node, r.AsOf.Seq, b.NotBefore)
	}
	if h.checkAsOf(b.Exchange, r.AsOf, r.Level) {
		h.compareBalance(b.Node, accountAt{r.Account, r.AsOf.Seq}, funds{r.Balance, r.Held})
	}
	if r.Proof == nil {
		return
	}
	balance, block, err := r.Proof.Verify(h.network, r.Account)
	standing, standingErr := r.Proof.VerifyStanding(r.Account)
	if err := errors.Join(err, standingErr); err != nil {
		h.violate(SoundLedger, "a balance's proof is false", "%s on %v: %v", b.Node, r.Account, err)
	} else if block <= h.tip().Block {
		h.compareBalance(b.Node+"'s proof", accountAt{r.Account, h.closingSeq(block)}, funds{balance, standing.Held})
	}
}
