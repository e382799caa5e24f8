package ledger

import (
	"math/bits"

	"kestrel/chain"
)

// This file holds the one rule that bounds the records of all tables: see [chain.ReservesFor].

// chargeOwners brings the staged accounts' standings in line with the staged records, and returns why that is not allowed, or 0.
func (x *execution) chargeOwners() (reason chain.Reason) {
	for _, r := range x.staged.records {
		if after := r.after.orNone(); r.before != nil && len(after) == len(r.before) && *after.owner() == *r.before.owner() {
			continue // This spares a payment against a key's budget the look-up of a standing.
		}
		if owner := x.owner(r.before); owner != nil {
			owner.standing.Stored -= uint64(len(r.before))
		}
		if owner := x.owner(r.after.orNone()); owner != nil {
			owner.standing.Stored += uint64(len(r.after))
		}
	}
	for i := range x.staged.accounts {
		if a := &x.staged.accounts[i]; a.loaded && a.standing.Stored != a.stood.Stored && !x.setReserves(a) {
			reason = chain.StorageReserve
		}
	}
	if x.staged.unopened {
		return chain.InsufficientFunds
	}
	return reason
}

// owner returns the account that answers for a record, with its standing, or nil.
func (x *execution) owner(s stored) *stagedAccount {
	if !s.isOwned() {
		return nil
	}
	a := x.find(s.owner())
	if a == nil {
		x.staged.unopened = true
		return nil
	}
	x.loadStanding(a)
	return a
}

// setReserves reports whether an account can afford its records. Its reserves rise
// only when it stores more, so what others store never ties up money that it has.
func (x *execution) setReserves(a *stagedAccount) (allowed bool) {
	s, needed := &a.standing, uint32(0)
	if x.layer.governance.Reserve > 0 {
		needed = chain.ReservesFor(s.Stored, x.layer.stored+x.ledger.opening.crowding, x.layer.governance.RecordLimit)
	}
	grows := s.Stored > a.stood.Stored
	if grows || needed < s.Reserves {
		s.Reserves = needed
	}
	if s.Flags &^= chain.KeepsReserves; s.Reserves > 0 {
		s.Flags |= chain.KeepsReserves
	}
	if s.Reserves > max(a.stood.Reserves, chain.MaxReservesByLimitedKey) && !x.mayTieUp(a) {
		return false
	}
	return !grows || x.layer.stored < x.layer.governance.RecordLimit.Bytes() && !x.belowStorageReserve(a)
}

// mayTieUp reports whether the payment's key may raise an account's reserves without a bound.
func (x *execution) mayTieUp(a *stagedAccount) bool {
	return !x.limitedKey && (a.address == x.receipt.Payer || !x.layer.Protocol().Rules().BoundsReservesByOthers)
}

// belowStorageReserve reports whether a balance is too low for its account's records.
func (x *execution) belowStorageReserve(a *stagedAccount) bool {
	if a.standing.Flags&chain.KeepsReserves == 0 {
		return false
	}
	overflow, least := bits.Mul64(uint64(x.loadStanding(a).Reserves), uint64(x.layer.governance.Reserve))
	return overflow > 0 || uint64(a.after) < least
}
