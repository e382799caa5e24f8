package chain

import "fmt"

// The restrictions stand in for rules of version 6 on a chain that has yet to switch. They are no part of
// execution: an honest lane refuses what breaks one, and a block that holds it is valid. See journal/version-6.md.

// A StorageView is a [View] that also knows what records cost.
type StorageView interface {
	View
	Standing(Address) Standing
	// FreeBytes is as the function [FreeBytes]. It is not bounded if the chain asks for no reserve.
	FreeBytes() (free uint64, bounded bool)
}

var (
	errFrozenStores = fmt.Errorf("%w: the account is frozen, and more records could put its money beyond a seizure", KeyLacksRight)
	errKeyStores    = fmt.Errorf("%w: more records could tie up the account's money, so the key needs a budget, or the right to pay", KeyLacksRight)
)

// MayBeRestricted reports whether [CheckRestrictions] could object to the purchase. It reads no state, and is false for all that moves money in earnest.
func (p *Purchase) MayBeRestricted() bool {
	return !p.Details.IsZero() && (p.endsTooSoon() || p.IsHomeChange() || p.storesWithoutPaying())
}

// CheckRestrictions returns why a payment must stay out of the chain although it could execute, or nil. That is [ErrHoldEndsTooSoon], or wraps a [Denial].
// It says nothing about an account to a key that has no authority for the payment.
func CheckRestrictions(state StorageView, r *Receipt, now Expiry, epoch *Committee) error {
	if r.endsTooSoon() {
		return ErrHoldEndsTooSoon
	}
	s := keys{state, now, epoch}
	if _, denial := s.permit(r); denial != 0 || r.Act != nil {
		return nil
	}
	key, _, stopped := s.signer(r)
	switch {
	case stopped && !r.IsKeyChange():
		return AccountStopped
	case !r.storesWithoutPaying() || !nearsReserves(state, r.Payer) || s.addsSecondOwner(r):
		return nil
	case state.Flags(r.Payer)&FrozenPaying != 0 && !s.rules().SeizesReserves:
		return errFrozenStores
	case key.Budget == 0 && !key.sendsMoney() && !s.rules().BoundsReservesByRight: // The ledger bounds a key with a budget, and any other could spend the money.
		return errKeyStores
	}
	return nil
}

// storesWithoutPaying reports whether purchases like this one add ever more to their payer's records, and move no money. Neither a freeze nor a key's limits stop those.
func (p *Purchase) storesWithoutPaying() bool {
	if request, cancels := p.Cancels(); cancels {
		return request.IsLasting()
	}
	code := p.Details.code()
	return code == admitCode || KeyAction(code) == AuthorizeKey
}

// nearsReserves reports whether an account has used half of what a key with a budget may store. The rest is for the payments that lanes have accepted already.
func nearsReserves(state StorageView, account Address) bool {
	free, bounded := state.FreeBytes()
	return bounded && state.Standing(account).Stored > (free+MaxReservesByLimitedKey*bytesPerReserve)/2
}

// addsSecondOwner reports whether a payment takes the first step of replacing an account's only owner key, which must stay possible.
func (s keys) addsSecondOwner(r *Receipt) bool {
	if change := r.KeyChange(); !change.Grant.IsOwner() {
		return false
	}
	ring := s.ring(r.Payer)
	ring.remove(r.SignedBy())
	return !s.hasOwner(&ring)
}
