package rpc

import (
	"context"
	"errors"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/replica"
)

func (c *call) absence(p *api.AbsenceParams) *api.Error {
	claim, err := p.ID.Absence()
	switch {
	case (p.ID == chain.ID{}) == (p.Request == nil):
		return api.Errorf(api.CodeInvalidParams, "params: give either an id or a request")
	case p.Request != nil && p.Request.ChainID != c.server.network.ID:
		return api.Errorf(api.CodeWrongChain, "the request is for chain %s", p.Request.ChainID)
	case p.Request != nil:
		claim, err = p.Request.Absence()
	}
	if err != nil {
		return api.Errorf(api.CodeInvalidParams, "params: %v", err)
	}
	if c.server.Sliced != nil {
		return c.askParent(upwardCall{params: p, afterEnd: p.AfterEnd, extra: proofCost - sharedProofCost})
	}
	kept, refusal := c.server.kept(p.AfterEnd)
	if refusal != nil {
		return refusal
	}
	if kept != nil {
		c.charge(proofCost - sharedProofCost)
		return c.detachProof(func(ctx context.Context) *api.Error {
			var proven api.Absence
			return c.replyAbsence(&proven, c.proveInTurn(ctx, func() (err error) {
				proven, err = kept.ProveAbsence(claim)
				return err
			}))
		})
	}
	if claim.ForgottenAt == 0 {
		return c.proveInCrowd(claim)
	}
	c.charge(proofCost - sharedProofCost)
	pending, err := c.server.full.Absences.Prove(claim)
	if err != nil {
		return c.unreadable(err)
	}
	return replyWhenProven(c, pending, func(proven *api.Absence) *api.AsOf { return &proven.AsOf })
}

func (c *call) replyAbsence(proven *api.Absence, err error) *api.Error {
	if errors.Is(err, replica.ErrNotFound) { // No node of an ended chain is current, and none would say more.
		return api.Errorf(api.CodeNotFound, "%v", err)
	} else if err != nil {
		return c.unreadable(err)
	}
	proven.AsOf = c.asOf(proven.AsOf.Position)
	return c.reply(proven)
}
