package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"kestrel/api"
	"kestrel/chain"
)

// mostSealQuestions is enough for a few seconds of blocks.
const mostSealQuestions = 16

// A sealCache asks for and verifies each seal once, for all the receipts of a block. It is safe for concurrent use.
type sealCache struct {
	mu sync.Mutex
	// handovers have been verified.
	handovers chain.Handovers
	// latest has the newest last.
	latest []*sealQuestion
}

type sealQuestion struct {
	to     *link
	params api.SealParams
	asking singleFlight
	// proof is guarded by the cache's mutex.
	proof *chain.SealProof
}

// ask returns a node's verified proof of all that the parameters ask for. The caller must not change it.
func (c *sealCache) ask(ctx context.Context, p *pool, l *link, params api.SealParams) (*chain.SealProof, error) {
	q, proof := c.find(l, params)
	if proof != nil {
		return proof, nil
	}
	if err := q.asking.join(p.open, func(ctx context.Context) error { return c.fetch(ctx, p, q) }).wait(ctx); err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return q.proof, nil
}

func (c *sealCache) find(l *link, params api.SealParams) (*sealQuestion, *chain.SealProof) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.IndexFunc(c.latest, func(q *sealQuestion) bool { return q.to == l && q.params == params }); i >= 0 {
		return c.latest[i], c.latest[i].proof
	}
	q := &sealQuestion{to: l, params: params}
	c.latest = append(c.latest[max(len(c.latest)-mostSealQuestions+1, 0):], q)
	return q, nil
}

func (c *sealCache) fetch(ctx context.Context, p *pool, q *sealQuestion) error {
	c.mu.Lock()
	known, params := c.handovers, q.params
	c.mu.Unlock()
	params.After, params.TimeoutMS = known.Last(), int(sealHold.Milliseconds())
	var answer api.Seal
	if err := p.followUp(ctx, q.to, sealHold, api.MethodSeal, params, &answer); err != nil {
		return err
	}
	if !params.CoveredBy(answer.Seal) {
		return fmt.Errorf("%w: %.200q", ErrNotSealed, cmp.Or(answer.Paused, "the seal has yet to come"))
	}
	if err := p.reachEpoch(ctx, q.to, answer.Seal.Epoch()); err != nil {
		return err
	}
	proof, err := checkSeal(p.known.network(), known, answer.SealProof, params.Seq)
	if err != nil {
		return err
	}
	if err := proof.Handovers.CheckWaivers(proof.Seal.Epoch(), p.config.Waivers); err != nil { // It is not kept, since the missing votes may yet come.
		return fmt.Errorf("%w: %w", ErrNotSealed, err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if q.proof = proof; len(proof.Handovers) > len(c.handovers) {
		c.handovers = proof.Handovers
	}
	return nil
}

// checkSeal verifies a proof of what is sealed at a seq, or for 0 only its seal. It returns that with all its handovers.
func checkSeal(network *chain.Network, known chain.Handovers, proof chain.SealProof, seq uint64) (_ *chain.SealProof, err error) {
	if err := network.VerifySupermajority(proof.Seal, chain.StageSeal); err != nil {
		return nil, err
	}
	if _, ok := proof.HashAt(seq); !ok && seq != 0 {
		return nil, fmt.Errorf("%w: no path leads from partial block %d to the seal", chain.ErrProof, seq)
	}
	proof.Handovers, err = network.FollowHandovers(known, proof.Handovers, proof.Seal.Epoch())
	return &proof, err
}
