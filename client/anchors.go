package client

import (
	"slices"
	"sync"

	"kestrel/chain"
)

// An anchorCache verifies each anchor once, for all the proofs that share it. Its signatures are most of a proof's cost.
// It is safe for concurrent use.
type anchorCache struct {
	mu sync.Mutex
	// latest has the newest last.
	latest []verifiedAnchor
}

// mostAnchors is enough for ten seconds of partial blocks. The proofs of a client that an overload has made late spread over as many.
const mostAnchors = 256

// mostKeptHeaders is more than an anchor usually has, and bounds what a node can make its client keep.
const mostKeptHeaders = 32

type verifiedAnchor struct {
	chain.Anchor
	network *chain.Network
	result  func() (chain.Level, error)
}

// verify is [chain.Anchor.Verify].
func (c *anchorCache) verify(anchor *chain.Anchor, network *chain.Network) (chain.Level, error) {
	if len(anchor.Headers) > mostKeptHeaders {
		return anchor.Verify(network)
	}
	return c.find(anchor, network)()
}

func (c *anchorCache) find(anchor *chain.Anchor, network *chain.Network) (result func() (chain.Level, error)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, known := range slices.Backward(c.latest) {
		if known.network == network && slices.Equal(known.Headers, anchor.Headers) && sameCertificate(known.Certificate, anchor.Certificate) {
			return known.result
		}
	}
	own := anchor.Clone() // The caller gets the original, and may change it.
	result = sync.OnceValues(func() (chain.Level, error) { return own.Verify(network) })
	if len(c.latest) == mostAnchors {
		c.latest = c.latest[1:]
	}
	c.latest = append(c.latest, verifiedAnchor{own, network, result})
	return result
}

func sameCertificate(a, b *chain.Certificate) bool {
	if a == nil || b == nil {
		return a == b
	}
	return a.Ballot == b.Ballot && slices.Equal(a.Votes, b.Votes)
}
