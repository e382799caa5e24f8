package lane

import (
	"kestrel/chain"
	"kestrel/internal/state/replica"
)

// Verified is a sub-block whose signatures have been checked. Only this package makes one, so nothing unchecked can reach a Pool.
type Verified struct {
	sub      *chain.SubBlock
	prepared replica.Prepared
	sizes
	// forged says that only the owner's signature is good.
	forged bool
}

// Prepare does the part of the sub-block's execution that need not wait for its turn. It is safe to call from any goroutine.
func (v Verified) Prepare(r Preparer) Verified {
	return Verified{v.sub, r.Prepare(v.sub.Payments), measure(v.sub), v.forged}
}

// SubBlock returns the sub-block, which must not be changed.
func (v Verified) SubBlock() *chain.SubBlock { return v.sub }

// Recalled vouches for a sub-block from the validator's own disk.
func Recalled(sub *chain.SubBlock) Verified { return Verified{sub: sub} }

// VerifySubBlocks checks every signature in sub-blocks of the network's lanes in one batch, and sorts the good from the bad.
func VerifySubBlocks(network *chain.Network, batch *chain.Batch, subs []*chain.SubBlock) (good []Verified, bad []*chain.SubBlock) {
	owned := make([]*chain.SubBlock, 0, len(subs))
	for _, sub := range subs {
		if owner, err := network.OwnerOf(sub); err == nil {
			owned = append(owned, sub)
			sub.AddTo(batch, owner)
			batch.EndItem()
		} else {
			bad = append(bad, sub)
		}
	}
	for i, ok := range batch.VerifyItems() {
		if ok {
			good = append(good, Verified{sub: owned[i]})
		} else {
			bad = append(bad, owned[i])
		}
	}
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
// It replaces some payments with copies that have hints, which are the ones to admit.
func VerifyPayments(batch *chain.Batch, payments []*chain.Payment) []bool {
	return batch.VerifyPayments(payments)
}

// A Preparer does the work on payments that does not depend on their place in the chain.
type Preparer interface {
	Prepare([]chain.Payment) replica.Prepared
}
