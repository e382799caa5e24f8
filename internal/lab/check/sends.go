package check

import (
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/history"
)

// sendFlags say how the sends of one payment ended. There can be several,
// because a wallet may send the very same bytes again.
type sendFlags = uint32

const (
	sent sendFlags = 1 << iota
	// allowed means that a send was accepted into this sub-block, or that its fate was left open.
	allowed
	refused
	acceptedElsewhere
)

// clockSlack is how far a node's idea of the time may be from a client's.
const clockSlack = 2 * time.Second

func (h *host) send(s *history.Send) {
	h.figures.Sends++
	if s.Asked.After(h.lastSend) {
		h.lastSend = s.Asked
	}
	if s.Invalid && s.Reply != nil && s.Reply.Acceptance != nil {
		h.violate(SoundLedger, "an invalid payment was accepted", "%v at %s", s.ID, s.Node)
	}
	var lastSlot chain.Slot
	switch {
	case s.Error != nil && s.Error.Refused():
		h.flag(s, refused)
	case s.Reply == nil:
		h.flag(s, allowed)
	case s.Reply.Acceptance != nil:
		h.acceptance(s, s.Reply.Acceptance)
		lastSlot = s.Reply.Acceptance.LastSlot
	default:
		h.flag(s, sent)
	}
	if s.Error != nil || s.Reply != nil && s.Reply.State == api.StateAccepted {
		h.timeReply(s.Exchange)
	}
	switch {
	case s.Error != nil:
		h.refusal(s, s.Error)
	case s.Reply != nil:
		h.reply(s.Exchange, s.ID, lastSlot, s.Reply)
	default:
		kind := harmNoReply
		if h.onClients.anyAt(s.Asked, func(f *history.Fault) bool { return crosses(f, s.Exchange) && covers(f, s.Asked, foresight, 0) }) {
			kind = harmNoFarReply
		}
		h.upset(harmTo(s, kind, s.Asked), HonestRefusals, "a send got no reply, without a fault", "%v at %s", s.ID, s.Node)
	}
}

// carries reports whether the chain's payment is this send's.
func (c *checker) carries(p *payment, s *history.Send) bool {
	return p.nonce == s.Nonce && c.subBlocks[p.subBlock].lane == s.Lane
}

func (c *checker) flag(s *history.Send, flags sendFlags) {
	for p := range c.paymentsOf(s.ID) {
		if c.carries(p, s) {
			p.sends.Or(sent | flags)
		}
	}
}

func (h *host) acceptance(s *history.Send, a *api.Acceptance) {
	name, kept := laneMark{a.Lane, a.Mark}, false
	h.flag(s, acceptedElsewhere)
	for p := range h.paymentsOf(s.ID) {
		if sub := &h.subBlocks[p.subBlock]; h.carries(p, s) && sub.laneMark == name && sub.lastSlot == a.LastSlot {
			p.sends.Or(allowed)
			kept = true
			h.checkPrompt(s, h.headerOf(p).Slot)
		}
	}
	switch {
	case kept:
	case h.included[name] || a.Lane != s.Lane:
		h.violate(WholeSubBlocks, "a sub-block is not what its acceptance named",
			"%s accepted %v into lane %d's %v with last slot %d", s.Node, s.ID, a.Lane, a.Mark, a.LastSlot)
	default:
		h.figures.Dropped++
		drop := harmAt(harmDrop, s.Answered)
		drop.lane = validatorName(a.Lane)
		h.upset(drop, Included, "an accepted payment was dropped, without a fault",
			"%v in lane %d's %v with last slot %d", s.ID, a.Lane, a.Mark, a.LastSlot)
	}
	h.awaitVerdict(s, kept)
}

// checkPrompt checks that the slot which included a payment is no later than the one after its acceptance.
func (h *host) checkPrompt(s *history.Send, included chain.Slot) {
	if accepted := h.ownClock.slotAt(s.Answered); included > accepted+1 {
		h.upset(harmTo(s, harmDrop, s.Answered), Included, "a payment missed the next block, without a fault", "%v, accepted in slot %d, is in slot %d", s.ID, accepted, included)
	}
}

// refusal checks that an error was called for, and says truly what to do.
func (h *host) refusal(s *history.Send, e *api.Error) {
	const evidence = "%s answered %v with %q"
	kind, known := api.Kinds[e.Code]
	busy := e.Code == api.CodeOverloaded || e.Code == api.CodeRateLimited
	if !known || e.Data.Retry != kind.Retry || busy && e.Data.RetryAfterMS <= 0 {
		h.violate(HonestRefusals, "an error does not say how to retry", evidence, s.Node, s.ID, e)
	}
	if e.Data.Scope == api.ScopePurchase {
		h.checkExpired(s.Node, s.ID, h.tip())
	}
	expiry := h.ownClock.expiryOf(s.ID)
	// A stale node may have missed the receipt, so its word for 'expired' is 'behind'.
	saysExpired := e.Code == api.CodeExpired || e.Code == api.CodeBehind && e.Data.AsOf != nil && e.Data.AsOf.Stale
	switch {
	case s.Invalid:
	case e.Code == api.CodeNonceTooLow && h.settlement(s.ID) != nil:
	case e.Code.Denial() == chain.KeyUnknown && h.precedesGrant(s):
	case busy && !h.limits.Strict:
		h.figures.Excused++
	case e.Code == api.CodeOverloaded && h.onlyOutages(s.Answered):
		h.blame(true).violate(HonestRefusals, "an outage was taken for an overload", evidence, s.Node, s.ID, e)
	case e.Code == api.CodeExpiryTooFar && expiry.Sub(s.Asked) > chain.MaxLifetime-clockSlack:
	case saysExpired && expiry.Sub(s.Answered) < clockSlack:
		if s.Asked.Sub(expiry) > h.outer.stale && h.settlement(s.ID) != nil {
			h.upset(harmTo(s, harmRefusal, s.Asked), Verdicts, "a settled purchase, sent again, did not get its receipt", evidence, s.Node, s.ID, e)
		}
	case kind.Retry == api.RetryNever || e.Code == api.CodeExpiryTooFar:
		h.violate(HonestRefusals, "a valid payment was refused as invalid", evidence, s.Node, s.ID, e)
	default:
		h.upset(harmTo(s, harmRefusal, s.Answered), HonestRefusals, "a valid payment was turned away, without a fault", evidence, s.Node, s.ID, e)
	}
}

// precedesGrant reports whether a send was made before the block that added its key had closed, if any did.
func (h *host) precedesGrant(s *history.Send) bool {
	if s.Grant == nil {
		return false
	}
	grant := h.settlement(*s.Grant)
	if grant == nil || grant.Outcome != chain.Paid {
		return true
	}
	closing := &h.partials[h.closingSeq(h.headerOf(grant).Block)].header
	return s.Asked.Before(closing.Due().Add(-h.ownClock.chainAhead))
}

// checkOrigins finds the chain's payments that no send accounts for.
func (c *checker) checkOrigins() {
	const evidence = "payment %d of partial block %d, with nonce %d in lane %d"
	for seq := range uint64(len(c.partials)) {
		for i, p := range c.paymentsIn(seq) {
			switch lane, sends := c.subBlocks[p.subBlock].lane, p.sends.Load(); {
			case sends&allowed != 0:
			case sends == 0 && p.changesValidators && c.changedValidators(): // the operators sent it
			case sends == 0:
				c.violate(SoundLedger, "the chain holds a payment that nobody sent", evidence, i, seq, p.nonce, lane)
			case sends&acceptedElsewhere != 0:
				c.violate(WholeSubBlocks, "a payment is not in the sub-block that accepted it", evidence, i, seq, p.nonce, lane)
			case sends&refused != 0:
				c.violate(Verdicts, "a refused send took effect", evidence, i, seq, p.nonce, lane)
			}
		}
	}
}

// An early transfer came into the chain, in this slot, before its payer's earlier ones.
type early struct {
	id   chain.ID
	slot chain.Slot
}

// checkOrder finds the transfers that a lane let overtake. Only the loss of an earlier one excuses that.
func (c *checker) checkOrder() {
	for _, e := range c.early {
		c.upset(harmAt(harmOvertaking, c.clock.startOf(e.slot)), Included, "a transfer came before its turn, without a fault", "%v in slot %d", e.id, e.slot)
	}
}
