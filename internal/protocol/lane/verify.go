package lane

import (
	"kestrel/chain"
	"kestrel/internal/state/replica"
)

// Verified is a sub-block whose owner's signature has been checked, and perhaps its payers' too.
// Only this package makes one, so nothing unchecked can reach a Pool.
type Verified struct {
	sub      *chain.SubBlock
	payers   bool
	prepared replica.Prepared
}

// Prepare does the part of the sub-block's execution that need not wait for its turn. It is safe to call from any goroutine.
func (v Verified) Prepare(r *replica.Reader) Verified {
	return Verified{v.sub, v.payers, r.Prepare(v.sub.Payments)}
}

// SubBlock returns the sub-block, which must not be changed.
func (v Verified) SubBlock() *chain.SubBlock { return v.sub }

// Payers reports whether the payers' signatures have been checked.
func (v Verified) Payers() bool { return v.payers }

// Recalled vouches for the owner of a sub-block from the validator's own disk, which was checked before it was stored.
func Recalled(sub *chain.SubBlock) Verified { return Verified{sub: sub} }

// VerifySubBlocks checks every signature in sub-blocks of the network's lanes in one batch, and sorts the good from the bad.
func VerifySubBlocks(network *chain.Network, batch *chain.Batch, subs []*chain.SubBlock) (good []Verified, bad []*chain.SubBlock) {
	return Verify(network, batch, subs, func(chain.Validator) bool { return false })
}

// VerifyOwners is Verify with every lane deferred.
func VerifyOwners(network *chain.Network, batch *chain.Batch, subs []*chain.SubBlock) (good []Verified, bad []*chain.SubBlock) {
	return Verify(network, batch, subs, func(chain.Validator) bool { return true })
}

// Verify is like VerifySubBlocks, but leaves out the payers' signatures in the deferred lanes. It does check them under a key
// that is no longer admitted: no honest validator passes such a sub-block on, so any fault in it is its sender's.
func Verify(network *chain.Network, batch *chain.Batch, subs []*chain.SubBlock, deferred func(lane chain.Validator) bool) (good []Verified, bad []*chain.SubBlock) {
	owners := make(map[*chain.SubBlock]chain.PublicKey, len(subs))
	var owned []*chain.SubBlock
	for _, sub := range subs {
		if owner, err := network.OwnerOf(sub); err == nil {
			owned, owners[sub] = append(owned, sub), owner
		} else {
			bad = append(bad, sub)
		}
	}
	payers := func(sub *chain.SubBlock) bool { return !deferred(sub.Lane) || !network.Admits(sub, network.Epoch) }
	add := func(sub *chain.SubBlock) {
		if payers(sub) {
			sub.AddTo(batch, owners[sub])
		} else {
			batch.Add(owners[sub], sub.ID, sub.Signature)
		}
	}
	sift(owned, add, batch, func(sub *chain.SubBlock, ok bool) {
		if ok {
			good = append(good, Verified{sub: sub, payers: payers(sub)})
		} else {
			bad = append(bad, sub)
		}
	})
	return good, bad
}

// VerifyPayers checks the payers' signatures in sub-blocks in one batch, and reports each sub-block in order.
func VerifyPayers(batch *chain.Batch, subs []*chain.SubBlock) []bool {
	good := make([]bool, 0, len(subs))
	add := func(sub *chain.SubBlock) {
		for i := range sub.Payments {
			sub.Payments[i].AddTo(batch)
		}
	}
	sift(subs, add, batch, func(_ *chain.SubBlock, ok bool) { good = append(good, ok) })
	return good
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
