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
	if c.server.Sliced == nil {
		return c.takeEnd(*p)
	}
	c.server.verifying.Lock()
	notice, err := c.server.Replica.Ending().Verify(*p)
	if c.server.verifying.Unlock(); err != nil {
		return refuseEnd(err)
	}
	// A parent knows better who the operators are, and its feed brings the end back. Without one, the node does as a full node that is cut off.
	return c.askParent(upwardCall{params: &notice, forensic: true, alone: func() *api.Error { return c.takeEnd(notice) }})
}

func (c *call) takeEnd(notice api.EndParams) *api.Error {
	c.server.verifying.Lock()
	err := c.server.Replica.Ending().Take(notice)
	if c.server.verifying.Unlock(); err != nil {
		return refuseEnd(err)
	}
	c.look()
	return c.epochs(&api.EpochsParams{After: chain.MaxEpoch, Protocol: chain.LatestProtocol})
}

func refuseEnd(err error) *api.Error {
	if errors.Is(err, chain.ErrUnauthorized) {
		return api.Errorf(api.CodeActUnauthorized, "%v", err)
	}
	return api.Errorf(api.CodeActNotAllowed, "%v", err)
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
