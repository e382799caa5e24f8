package validator

import (
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/admission"
	"kestrel/internal/protocol/lane"
)

// speedMemory is how long the speed of checks is remembered. In a small network they are mostly done in our own turn.
const speedMemory = 5 * time.Second

// payers checks the payers' signatures that the core asks for: mostly its share of each partial block, which makes one large batch.
type payers struct {
	*batcher[*chain.SubBlock]
	node *node
	// asked gathers one step's requests, so that they are not split into small batches. Only the loop touches it.
	asked      []*chain.SubBlock
	signatures int
}

func newPayers(n *node) *payers {
	p := &payers{node: n}
	p.batcher = newBatcher(maxUnverified, 0, p.verify)
	p.leastShare, p.pace.Memory = fullBatch, speedMemory
	p.urgent = func(*chain.SubBlock) bool { return true }
	return p
}

// Check implements consensus.Host.
func (n *node) Check(sub *chain.SubBlock) bool {
	p := n.payers
	if p.signatures+len(sub.Payments) > maxUnverified {
		return false
	}
	p.asked, p.signatures = append(p.asked, sub), p.signatures+len(sub.Payments)
	return true
}

// flush starts what the core has asked for.
func (p *payers) flush() {
	if len(p.asked) > 0 {
		p.addAll(p.asked, func(sub *chain.SubBlock) int { return len(sub.Payments) })
		p.asked = nil
	}
}

func (p *payers) verify(batch *chain.Batch, subs []*chain.SubBlock) {
	good := lane.VerifyPayers(batch, subs)
	p.node.post(func() {
		for i, sub := range subs {
			p.signatures -= len(sub.Payments)
			p.node.core.Checked(sub, good[i])
		}
	})
}

func (p *payers) speed() *admission.Meter {
	p.mu.Lock()
	defer p.mu.Unlock()
	return new(p.pace)
}
