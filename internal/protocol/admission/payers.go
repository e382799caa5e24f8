package admission

import (
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/health"
)

// A payer with more than bulkShare of the lane's recent payments, and more than bulkLeast of them, is a bulk payer.
const bulkShare, bulkLeast = 0.05, 4

// payers counts a lane's recent payments by payer, hashed. A collision only costs priority, and only under overload.
type payers struct {
	counts [1024]float32
	total  float32
}

func (p *payers) count(payer chain.Address) *float32 {
	return &p.counts[(int(payer[0])<<8|int(payer[1]))%len(p.counts)]
}

func (p *payers) add(payer chain.Address) {
	*p.count(payer)++
	p.total++
}

// isBulk reports whether a payer has sent so much lately that it must give way to the others.
func (p *payers) isBulk(payer chain.Address) bool {
	sent := *p.count(payer)
	return sent > bulkLeast && sent > p.total*bulkShare
}

func (p *payers) age(elapsed time.Duration) {
	kept := float32(health.Approach(1, 0, elapsed, health.Smoothing))
	for i := range p.counts {
		p.counts[i] *= kept
	}
	p.total *= kept
}
