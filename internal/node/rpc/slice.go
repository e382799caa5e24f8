package rpc

import (
	"errors"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/limit"
	"kestrel/internal/node/slicefeed"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/slicing"
)

func homeAskedFor(p *api.SliceParams) slicing.Set { return slicing.Set{slicing.Home(p.Home)} }

func (c *call) mayReadSlice(p *api.SliceParams) *api.Error {
	return c.viewer.mayFollow(homeAskedFor(p))
}

func (c *call) slice(p *api.SliceParams) *api.Error {
	if !slicing.Home(p.Home).IsHome() || p.Seq == 0 {
		return api.Errorf(api.CodeInvalidParams, "params: name a home's keeper, and a partial block")
	}
	if held := c.server.Sliced; held != nil && !held.Slices.Covers(homeAskedFor(p)) {
		return c.unreadable(replica.ErrOutside)
	} else if held != nil && p.Roster { // Its proof rests on all other homes.
		return c.askParent(upwardCall{params: p, forensic: true})
	}
	return c.notBefore(p.Seq, chain.Provisional, func() *api.Error { return c.cutInTurn(p) })
}

// cutInTurn takes turns with those who read whole blocks, since a full node slices all of a partial block for its first caller.
func (c *call) cutInTurn(p *api.SliceParams) *api.Error {
	defer c.stepAside()()
	turn := limit.Nested{Own: c.caller.source.blocks, All: c.server.blocks}
	if !turn.Acquire(c.present, longestHold) {
		return api.Errorf(api.CodeOverloaded, "too many blocks are being read").After(retryHint)
	}
	defer turn.Release()
	answer, err := c.server.cut(p)
	switch c.look(); {
	case errors.Is(err, slicing.ErrNoSlices), errors.Is(err, replica.ErrTooManyMembers):
		return api.Errorf(api.CodeInvalidParams, "%v", err)
	case err != nil:
		return c.unreadable(err)
	}
	c.charge((len(answer.Cut) + len(answer.Roster)) / sliceBytesPerCall)
	answer.AsOf = c.asOfHead()
	return c.reply(&answer)
}

const sliceBytesPerCall = 1024

func (s *server) cut(p *api.SliceParams) (answer api.Slice, _ error) {
	header, err := s.Replica.Header(p.Seq)
	if err == nil && header.Hash != p.Hash {
		err = replica.ErrNotFound
	}
	if err != nil {
		return answer, err
	}
	var cut *slicing.Cut
	if s.Sliced != nil {
		cut, err = s.Sliced.Cut(header)
	} else {
		cut, answer.Roster, err = s.cutWhole(p)
	}
	if err == nil {
		answer.Cut = cut.Append(nil, homeAskedFor(p))
	}
	return answer, err
}

func (s *server) cutWhole(p *api.SliceParams) (cut *slicing.Cut, roster []byte, _ error) {
	frame, err := s.full.Frame(p.Seq)
	if err == nil && frame.Header.Hash != p.Hash { // It has just been revoked.
		err = replica.ErrNotFound
	}
	if err == nil {
		cut, err = s.full.Slices.Cut(frame)
	}
	if err == nil && p.Roster {
		roster, err = s.full.Slices.Roster(frame, homeAskedFor(p), slicefeed.MaxMembers)
	}
	return cut, roster, err
}
