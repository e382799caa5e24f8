package rpc

import (
	"context"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/limit"
)

// A read node asks its upstream for what it lacks. Each kind of question has places of its own, and no source may take them all.
const (
	mostPaths, mostPathsOfOne   = 16, 4
	mostBodies, mostBodiesOfOne = 4, 3
	// These waits for a place leave a question most of its time, so that a long line does not pass for a silent upstream.
	pathTurnWait, bodiesTurnWait = keptWait / 4, defaultWait / 4
)

func (c *call) paths() limit.Nested {
	return limit.Nested{Own: c.caller.source.paths, All: c.server.paths}
}
func (c *call) bodies() limit.Nested {
	return limit.Nested{Own: c.caller.source.bodies, All: c.server.bodies}
}

func errNoTurn() *api.Error {
	return api.Errorf(api.CodeOverloaded, "too many questions are waiting for the upstream").After(retryHint)
}

// keptInTurn is Config.Kept, once the caller has its turn.
func (s *server) keptInTurn(ctx context.Context, turn limit.Nested, seq uint64, top *chain.Header) (*chain.Ancestor, *api.Error) {
	if !turn.Acquire(ctx, pathTurnWait) {
		return nil, errNoTurn()
	}
	defer turn.Release()
	return s.Kept(ctx, seq, top)
}
