package validator

import (
	"sync"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/lane"
)

// shareBatch holds a validator's whole share of a partial block at 25,000 payments a second.
const shareBatch = 1024

// payers checks the payers' signatures that the core asks for: mostly its share of each partial block, which makes one large batch.
type payers struct {
	*batcher[*chain.SubBlock]
	node *node
	// asked gathers one step's requests, so that they are not split into small batches. Only the loop touches it, and the fields below.
	asked []*chain.SubBlock
	// unanswered counts the payments whose check the core waits for.
	unanswered int
}

func newPayers(n *node) *payers {
	signatureTime() // before the loop needs it
	p := &payers{node: n}
	p.batcher = newBatcher(maxUnverified, 0, p.verify)
	p.leastShare, p.fullBatch = shareBatch, shareBatch
	p.urgent = func(*chain.SubBlock) bool { return true }
	return p
}

// Check implements consensus.Host.
func (n *node) Check(sub *chain.SubBlock) bool {
	p := n.payers
	if p.unanswered+len(sub.Payments) > maxUnverified {
		return false
	}
	p.asked, p.unanswered = append(p.asked, sub), p.unanswered+len(sub.Payments)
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
			p.unanswered -= len(sub.Payments)
			p.node.core.Checked(sub, good[i])
		}
	})
}

// CheckTime implements consensus.Host.
func (n *node) CheckTime(payments int) time.Duration {
	return signatureTime() * time.Duration(payments) / time.Duration(n.payers.workers)
}

// signatureTime returns how long one processor needs for each signature of a batch. It takes the best of a few
// trials at the start, because the batches of a running validator would also measure how busy its host is.
var signatureTime = sync.OnceValue(func() time.Duration {
	const trials, size = 4, 256
	key, best := chain.NewKey([32]byte{}), time.Hour
	signature := key.Sign(chain.Hash{})
	var batch chain.Batch
	for range trials {
		began := time.Now()
		for range size {
			batch.Add(key.Public(), chain.Hash{}, signature)
		}
		batch.Verify()
		best = min(best, time.Since(began))
	}
	return best / size
})
