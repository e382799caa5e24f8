package rpc

import (
	"cmp"
	"context"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/eth"
	"kestrel/internal/wait"
)

// A sliced node passes a call up under its own token, on a connection that all its callers share.
// So each handler first checks and charges the call as a full node would, and only then asks a parent in place of the ledger.

// An upwardCall is what a parent is asked.
type upwardCall struct {
	// params is as in Parents.Ask.
	params any
	// wait is how long the parent may take beyond the usual. waits says that it is expected to, for a payment that may never come.
	wait  time.Duration
	waits bool
	// extra is what the node's own checks add to the call's cost at the parent.
	extra int
	// own is nil unless the node may come to have the answer itself.
	own *ownAnswer
	// alone, if set, answers when no parent has given a verdict.
	alone func() *api.Error
	// afterEnd is the caller's after_end. forensic says that no halt or end of the chain could make the answer wrong.
	afterEnd, forensic bool
	// heard, if set, is told of the parent's refusal or of nil, and returns the refusal to answer with.
	heard func(*api.Error) *api.Error
}

// An ownAnswer is one from the node's slices. Any goroutine may call isThere.
type ownAnswer struct {
	isThere func() bool
	give    func() *api.Error
}

// ownAnswerPoll is how often a wait at a parent looks for one. A parent that keeps up is quicker.
const ownAnswerPoll = 250 * time.Millisecond

// addedProof returns the cost of a proof that the node asks for, although its caller has not.
func addedProof(asked, provable bool) int {
	if provable && !asked {
		return proofCost
	}
	return 0
}

// askParent answers with what a parent says.
func (c *call) askParent(up upwardCall) *api.Error {
	if refusal := c.overrule(&up); refusal != nil {
		return refusal
	}
	c.charge(detachCost + up.extra)
	places, held := c.server.detached, &c.caller.source.detached
	if up.waits {
		places, held = c.server.upwardWaits, &c.caller.source.upwardWaits
	}
	return c.detachIn(places, held, up.wait+defaultWait, func(ctx context.Context) *api.Error {
		result, refusal := c.awaitParent(ctx, &up)
		if refusal != nil && up.own != nil && up.own.isThere() {
			c.look()
			return up.own.give()
		}
		if refusal != nil && refusal.Data.Retry != api.RetryNever && up.alone != nil {
			return up.alone()
		}
		if up.heard != nil {
			refusal = up.heard(refusal)
		}
		if c.look(); refusal == nil {
			refusal = cmp.Or(c.overrule(&up), c.authorizeAgain())
		}
		switch {
		case refusal == nil:
			return c.reply(result)
		case !c.viewer.seesAll:
			return eth.WithoutBalance(refusal)
		}
		return refusal
	})
}

// awaitParent gives up when the node has an answer of its own, or a send's client has gone.
// A question keeps its caller's place even then: the parent is not told, and holds it until its timeout.
func (c *call) awaitParent(ctx context.Context, up *upwardCall) (any, *api.Error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if _, isSend := up.params.(*api.SendParams); isSend {
		defer context.AfterFunc(c.present, cancel)()
	}
	if up.own != nil {
		ctx, cancel = wait.WithCondition(ctx, ownAnswerPoll, func() bool {
			if !c.server.running.join() { // The replica may be closed.
				return true
			}
			defer c.server.running.leave()
			return up.own.isThere()
		})
		defer cancel()
	}
	return c.server.Parents.Ask(ctx, up.params, up.wait)
}

// overrule returns what the node says in place of any parent, which may have missed the end of the chain or be on one side of a fork.
func (c *call) overrule(up *upwardCall) *api.Error {
	if up.forensic {
		return nil
	}
	if c.health.Fork != 0 {
		return c.errForked()
	}
	_, refusal := c.server.kept(up.afterEnd)
	return refusal
}

func (c *call) sendUp(p *api.SendParams) *api.Error {
	payment, refusal := c.server.decodePayment(p.Payment)
	if refusal != nil {
		return refusal
	}
	if payment.Act != nil { // The parent would tell this node's token what it keeps from the caller.
		return refuse(c.needsFullNode())
	}
	var told *api.Error
	params, reply := *p, c.server.remember(payment, func(_ api.Acceptance, refusal *api.Error) { told = refusal })
	heard := func(refusal *api.Error) *api.Error {
		var taken api.Acceptance
		if refusal == nil { // An answer after a wait need not say for how long the send can execute.
			taken.LastSlot = payment.Expiry.LastSlot()
		}
		reply(taken, refusal)
		return told
	}
	params.Payment = payment.Append(nil) // The connection's buffer is reused.
	if refusal = c.checkSendUp(payment); refusal == nil {
		refusal = c.askParent(upwardCall{params: &params, wait: (&question{timeoutMS: p.TimeoutMS}).timeout(), heard: func(refusal *api.Error) *api.Error {
			if refusal != nil && refusal.Code == api.CodeBadSignature {
				c.caller.probation.Offend()
			}
			return heard(refusal)
		}})
	}
	if refusal != nil {
		return heard(refuse(refusal))
	}
	return nil
}

// checkSendUp keeps a forgery from the parent, which reads the payer's account before the signature if the token may see it, and would hold the forgery against that token.
func (c *call) checkSendUp(payment *chain.Payment) *api.Error {
	c.charge(payment.Signatures() / signaturesPerSend)
	if c.server.hasExpired(payment.ID) { // The parent looks it up on its disk, and the node asks for a proof.
		c.charge(2 * (historyCost + proofCost))
	}
	if refusal := c.refuseUnstatedSender(); refusal != nil {
		return refusal
	}
	if err := payment.CheckEvidence(); err != nil {
		return api.Refusef(api.CodeMalformed, "%v", err)
	}
	if c.verifiesFirst(payment) || c.caller.probation.Applies() {
		return c.caller.verify(payment)
	}
	return nil
}
