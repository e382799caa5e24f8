package rpc

import (
	"kestrel/api"
	"kestrel/chain"
)

func (c *call) send(p *api.SendParams) *api.Error {
	payment, refusal := c.server.decodePayment(p.Payment)
	if refusal != nil {
		return refusal
	}
	q := question{id: payment.ID, level: p.Wait, proof: p.Proof, timeoutMS: p.TimeoutMS}
	if !c.afford(&q) || payment.Act != nil && !c.charge(actCost) {
		return refuse(c.rateLimited())
	}
	if payment.Act != nil {
		// The lane checks this too, but does not say whose signature is bad.
		if err := payment.Act.VerifyApprovals(); err != nil {
			c.caller.offend()
			return api.Refusef(api.CodeBadSignature, "%v", err)
		}
	}
	// If history cannot say, the lane still can: the ledger never lets a purchase execute twice.
	known, err := c.server.Replica.Payment(payment.ID, 0, false)
	settled := err == nil && known.State.Level() >= chain.Locked
	if settled || c.caller.onProbation() {
		if refusal := c.caller.verify(payment); refusal != nil {
			return refusal
		}
	}
	switch {
	case settled:
		return c.ask(q)
	case err == nil && known.State == api.StateExpired:
		refusal := api.Errorf(api.CodeExpired, "the purchase expired without executing, and never will")
		refusal.Data.Scope = api.ScopePurchase
		return refusal
	}
	return c.submit(payment, q)
}

// refuse adds to an error the promise that the send will not take effect.
func refuse(err *api.Error) *api.Error {
	err.Data.Scope = api.ScopeSend
	return err
}

func (s *server) decodePayment(encoded []byte) (*chain.Payment, *api.Error) {
	if limit := chain.SizeLimit(encoded); len(encoded) > limit {
		return nil, api.Refusef(api.CodeOversized, "a payment must be at most %d bytes", limit)
	}
	payment, err := chain.Decode[chain.Payment](encoded)
	if err != nil {
		return nil, api.Refusef(api.CodeMalformed, "the payment is %v", err)
	}
	if refusal := CheckPayment(s.Replica.Network(), payment); refusal != nil {
		return nil, refusal
	}
	// The genesis's money is never redeemed, so ordinary amounts need no look at the state.
	if payment.Amount > s.network.Supply && payment.Transfer == nil && payment.Act == nil {
		if state, _ := s.Replica.Governance(chain.Provisional); payment.Amount > state.Ceiling() {
			return nil, api.Refusef(api.CodeOverflow, "the amount is more than all the money that exists or may be issued")
		}
	}
	return payment, nil
}

// CheckPayment refuses a payment that Node.Submit must not be given.
func CheckPayment(network *chain.Network, payment *chain.Payment) *api.Error {
	switch {
	case payment.Chain != network.ID:
		return api.Refusef(api.CodeWrongChain, "this node serves chain %s", network.ID)
	case int(payment.Lane) < network.Size() && !network.Has(payment.Lane):
		return api.Refusef(api.CodeCutOff, "lane %d's validator has been removed; sign for another lane", payment.Lane)
	case !network.Has(payment.Lane):
		return api.Refusef(api.CodeNoSuchLane, "the lanes are 0 to %d", network.Size()-1)
	case payment.Transfer != nil: // It may be for nothing, and the lane refuses what its payer cannot afford.
	case payment.Act != nil: // Most move no money.
	case payment.Amount == 0:
		return api.Refusef(api.CodeZeroAmount, "the amount is zero")
	case chain.CheckPayee(payment.Payee, payment.Amount) != nil: // A transfer or an issue like this does not even decode.
		return api.Refusef(api.CodeZeroPayee, "%v", chain.ErrZeroPayee)
	}
	return nil
}

func (c *call) submit(payment *chain.Payment, q question) *api.Error {
	room, waits := c.server.room, q.level != 0
	if waits {
		if err := room.reserve(c); err != nil {
			return refuse(err)
		}
	}
	// The reply runs on the node's goroutine, which has better things to do.
	asOf := c.server.asOf(&c.health)
	c.server.Node.Submit(payment, func(acceptance api.Acceptance, err *api.Error) {
		switch {
		case err != nil:
			if err.Code == api.CodeBadSignature {
				c.caller.offend()
			}
			if waits {
				room.release()
			}
			c.failAt(err, asOf)
		case waits:
			room.enter(c, q.accepted(acceptance))
		default:
			c.accept(q.id, acceptance, asOf)
		}
	})
	return nil
}
