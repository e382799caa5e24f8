package rpc

import (
	"errors"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/replica"
)

// end needs no permission of its own, because the notice carries the operators' signatures.
func (c *call) end(p *api.EndParams) *api.Error {
	if (len(p.End) == 0) == (len(p.Genesis) == 0) {
		return api.Errorf(api.CodeInvalidParams, "params: give either an end or a genesis")
	}
	var err error
	ending, sliced := c.server.Replica.Ending(), c.server.Sliced != nil
	c.server.verifying.Lock()
	if sliced {
		*p, err = ending.Verify(*p)
	} else {
		err = ending.Take(*p)
	}
	c.server.verifying.Unlock()
	switch {
	case errors.Is(err, chain.ErrUnauthorized):
		return api.Errorf(api.CodeActUnauthorized, "%v", err)
	case err != nil:
		return api.Errorf(api.CodeActNotAllowed, "%v", err)
	case sliced: // Only a ledger says who the operators are. The feed brings the end back.
		return c.askParent(upwardCall{params: p, forensic: true})
	}
	c.look()
	return c.epochs(&api.EpochsParams{After: chain.MaxEpoch, Protocol: chain.LatestProtocol})
}

// ended returns nil unless the operators have ended the chain.
func (s *server) ended() *api.Error {
	if end := s.Replica.Ending().End(); end != nil {
		return api.Errorf(api.CodeEnded, "%v", end.Err())
	}
	return nil
}

// kept returns nil while the chain runs. After its end, only a caller that knows of that is told what has been kept.
// Any other would take a payment that the successor has given up for one that has simply failed.
func (s *server) kept(afterEnd bool) (*replica.Kept, *api.Error) {
	ended := s.ended()
	if ended == nil || !afterEnd {
		return nil, ended
	}
	kept, err := s.Replica.Kept()
	switch {
	case errors.Is(err, replica.ErrLacksBase):
		return nil, api.Errorf(api.CodeBehind, "%v", err).After(retryHint)
	case err != nil:
		return nil, ended
	}
	return kept, nil
}
