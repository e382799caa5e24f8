package rpc

import (
	"context"
	"errors"
	"time"

	"github.com/go-json-experiment/json"

	"kestrel/api"
	"kestrel/chain"
)

// belowSealed refuses the level sealed in any call's parameters, which would otherwise be answered as final.
var belowSealed = json.WithUnmarshalers(json.UnmarshalFunc(func(text []byte, level *chain.Level) error {
	err := json.Unmarshal(text, level)
	if *level == chain.Sealed {
		return errors.New("ask for final, and then give the answer's seq to " + api.MethodSeal)
	}
	return err
}))

func (c *call) seal(p *api.SealParams) *api.Error {
	seals := c.server.Replica.Seals()
	if c.charge(len(seals.Handovers.After(p.After)) * freshProofCost); p.Testimony {
		c.charge(proofCost)
	}
	if p.Seq == 0 && p.Slot == 0 || p.CoveredBy(seals.Latest()) {
		return c.replySeal(p)
	}
	if refusal := c.server.room.reserve(c); refusal != nil {
		return refusal
	}
	c.server.sealWaits.add(sealWait{c, p, time.Now().Add((&question{timeoutMS: p.TimeoutMS}).timeout())})
	return nil
}

func (c *call) replySeal(p *api.SealParams) *api.Error {
	proof, err := c.server.Replica.Seals().Prove(p.Seq, p.After)
	if proof.Ancestor != nil || err != nil {
		c.charge(historyCost)
	}
	if err == nil {
		return c.replySealWith(p, proof)
	} else if c.server.Kept == nil {
		return c.unreadable(err)
	}
	return c.detach(keptWait, func(ctx context.Context) (refusal *api.Error) { // A snapshot has skipped some hashes.
		proof.Ancestor, refusal = c.server.keptInTurn(ctx, c.paths(), p.Seq, &proof.Seal.Header)
		if c.look(); refusal != nil {
			return api.Errorf(api.CodeBehind, "the upstream has not shown what is sealed at partial block %d", p.Seq).After(retryHint)
		} else if proof.Ancestor == nil {
			return c.unreadable(err)
		}
		return c.replySealWith(p, proof)
	})
}

func (c *call) replySealWith(p *api.SealParams, proof chain.SealProof) *api.Error {
	seals := c.server.Replica.Seals()
	answer := api.Seal{SealProof: proof, Paused: seals.Paused(), AsOf: c.asOfHead()}
	if p.Testimony && c.server.Reports != nil {
		answer.Reports = c.server.Reports()
	}
	if p.Testimony {
		answer.Testimony, answer.Incomplete = seals.Testimony(), seals.Handovers.AllIncomplete()
	}
	return c.reply(answer)
}

// handover needs no permission of its own, because all of it is signed.
func (c *call) handover(p *api.HandoverParams) *api.Error {
	handover, err := chain.Decode[chain.Handover](p.Handover)
	if err != nil {
		return api.Errorf(api.CodeInvalidParams, "params/handover: %v", err)
	}
	c.server.verifying.Lock()
	if err = c.server.Replica.Network().VerifyHandover(handover); err == nil {
		err = c.server.Replica.Seals().Handovers.Take(handover)
	}
	c.server.verifying.Unlock()
	switch {
	case errors.Is(err, chain.ErrUnauthorized):
		return api.Errorf(api.CodeActUnauthorized, "%v", err)
	case err != nil:
		return api.Errorf(api.CodeActNotAllowed, "%v", err)
	}
	return c.replySeal(&api.SealParams{After: chain.MaxEpoch, Testimony: true})
}

// withSeals completes a status.
func (s *server) withSeals(status api.Status) api.Status {
	seals := s.Replica.Seals()
	if seal := seals.Latest(); seal != nil {
		status.Sealed = seal.Header.Position()
	}
	status.SealsPaused = seals.Paused()
	return status
}
