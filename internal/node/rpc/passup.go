package rpc

import (
	"context"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/eth"
)

// A sliced node passes a call up under its own token, on a connection that all its callers share.
// So each handler first checks and charges the call as a full node would, and only then asks a parent in place of the ledger.

// An upwardCall is what a parent is asked.
type upwardCall struct {
	// params is as in Parents.Ask.
	params any
	// wait is how long the parent may wait before it answers.
	wait time.Duration
	// afterEnd is the caller's after_end. forensic says that no halt or end of the chain could make the answer wrong.
	afterEnd, forensic bool
	// heard, if set, is told of the parent's refusal or of nil, and returns the refusal to answer with.
	heard func(*api.Error) *api.Error
}

// askParent answers with what a parent says.
func (c *call) askParent(up upwardCall) *api.Error {
	if refusal := c.overrule(&up); refusal != nil {
		return refusal
	}
	c.charge(detachCost)
	return c.detach(up.wait+defaultWait, func(ctx context.Context) *api.Error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(c.present, cancel)()
		result, refusal := c.server.Parents.Ask(ctx, up.params)
		if up.heard != nil {
			refusal = up.heard(refusal)
		}
		if c.look(); refusal == nil {
			refusal = c.overrule(&up)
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
