package lane

import (
	"kestrel/chain"
	"kestrel/internal/state/replica"
)

// Verified is a sub-block whose signatures have been checked. Only this package makes one, so nothing unchecked can reach a Pool.
type Verified struct {
	sub      *chain.SubBlock
	prepared replica.Prepared
	// forged says that only the owner's signature is good.
	forged bool
}

// Prepare does the part of the sub-block's execution that need not wait for its turn. It is safe to call from any goroutine.
func (v Verified) Prepare(r Preparer) Verified {
	return Verified{v.sub, r.Prepare(v.sub.Payments), v.forged}
}

// SubBlock returns the sub-block, which must not be changed.
func (v Verified) SubBlock() *chain.SubBlock { return v.sub }

// Recalled vouches for a sub-block from the validator's own disk.
func Recalled(sub *chain.SubBlock) Verified { return Verified{sub: sub} }

// VerifySubBlocks checks every signature in sub-blocks of the network's lanes in one batch, and sorts the good from the bad.
func VerifySubBlocks(network *chain.Network, batch *chain.Batch, subs []*chain.SubBlock) (good []Verified, bad []*chain.SubBlock) {
	owners := make(map[*chain.SubBlock]chain.PublicKey, len(subs))
	var owned []*chain.SubBlock
	for _, sub := range subs {
		if owner, err := network.OwnerOf(sub); err == nil {
			owned, owners[sub] = append(owned, sub), owner
		} else {
			bad = append(bad, sub)
		}
	}
	sift(owned, func(sub *chain.SubBlock) { sub.AddTo(batch, owners[sub]) }, batch, func(sub *chain.SubBlock, ok bool) {
		if ok {
			good = append(good, Verified{sub: sub})
		} else {
			bad = append(bad, sub)
		}
	})
	return good, bad
}

// VerifyOwners sorts bad sub-blocks by who is to blame. A relay checks the owner's signature and not the payers', so a forged
// payment is the owner's fault. The rest are their senders': no honest validator passes on one that is unsigned, or under a retired key.
func VerifyOwners(network *chain.Network, bad []*chain.SubBlock) (forged []Verified, unsigned []*chain.SubBlock) {
	for _, sub := range bad {
		if network.Admits(sub, network.Epoch) && network.VerifyOwner(sub) == nil {
			forged = append(forged, Verified{sub: sub})
		} else {
			unsigned = append(unsigned, sub)
		}
	}
	return forged, unsigned
}

// HoldsForgery checks the payers' signatures in one sub-block.
func HoldsForgery(sub *chain.SubBlock) bool {
	var batch chain.Batch
	for i := range sub.Payments {
		sub.Payments[i].AddTo(&batch)
	}
	return !batch.Verify()
}

// VerifyPayments checks payers' signatures in one batch, and reports each in order.
func VerifyPayments(batch *chain.Batch, payments []*chain.Payment) []bool {
	good := make([]bool, 0, len(payments))
	sift(payments, func(p *chain.Payment) { p.AddTo(batch) }, batch, func(_ *chain.Payment, ok bool) { good = append(good, ok) })
	return good
}

// sift checks items together, and splits a bad batch until it has found the culprits.
// Eight ways, not two, so that a batch that is all bad costs only a few passes.
func sift[T any](items []T, add func(T), batch *chain.Batch, report func(T, bool)) {
	for _, item := range items {
		add(item)
	}
	if ok := batch.Verify(); ok || len(items) == 1 {
		for _, item := range items {
			report(item, ok)
		}
		return
	}
	for size := (len(items) + 7) / 8; len(items) > 0; items = items[min(size, len(items)):] {
		sift(items[:min(size, len(items))], add, batch, report)
	}
}

// A Preparer does the work on payments that does not depend on their place in the chain.
type Preparer interface {
	Prepare([]chain.Payment) replica.Prepared
}
