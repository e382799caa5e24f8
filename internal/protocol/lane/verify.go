package lane

import (
	"kestrel/chain"
	"kestrel/internal/state/replica"
)

// Verified is a sub-block whose owner's and payers' signatures have all been checked.
// Only this package makes one, so nothing unchecked can reach a Pool.
type Verified struct {
	sub      *chain.SubBlock
	prepared replica.Prepared
}

// Prepare does the part of the sub-block's execution that need not wait for its turn. It is safe to call from any goroutine.
func (v Verified) Prepare(r *replica.Reader) Verified {
	return Verified{v.sub, r.Prepare(v.sub.Payments)}
}

// SubBlock returns the sub-block, which must not be changed.
func (v Verified) SubBlock() *chain.SubBlock { return v.sub }

// Recalled vouches for a sub-block from the validator's own disk, which was checked before it was stored.
func Recalled(sub *chain.SubBlock) Verified { return Verified{sub: sub} }

// VerifySubBlocks checks sub-blocks of the network's lanes in one batch, and sorts the good from the bad.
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
	add := func(sub *chain.SubBlock) { sub.AddTo(batch, owners[sub]) }
	sift(owned, add, batch, func(sub *chain.SubBlock, ok bool) {
		if ok {
			good = append(good, Verified{sub: sub})
		} else {
			bad = append(bad, sub)
		}
	})
	return good, bad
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
