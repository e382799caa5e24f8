package chain

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// A Reason says why a payment or an act was declined. It is zero for every other outcome.
// A receipt's leaf covers it, so whatever proves the outcome proves the reason too.
type Reason uint8

// The reasons. Their numbers are part of the protocol. One that a version after 5 adds has a name that ends in its
// number, such as "card_blocked_40", so that a client which does not know it can still check the receipt.
const (
	InsufficientFunds Reason = iota + 1
	// PayerReserve and PayeeReserve occur only when accounts are opened faster than [Governance.FreeAccounts] grows.
	PayerReserve
	PayeeReserve
	// The next three occur only for acts.
	OverCap
	OverOutstanding
	NotAllowed

	// HoldClosed and CaptureMismatch occur only for holds, captures and releases. [Hold.Fits] tells the mismatches apart.
	HoldClosed      Reason = 12
	CaptureMismatch Reason = 13
	// PayerFrozen and PayeeFrozen are the work of a [Freeze].
	PayerFrozen, PayeeFrozen Reason = 10, 11

	// AlreadyPaid means that another purchase has paid the same request, or the same row of a payout.
	AlreadyPaid Reason = 14
	// RequestTooOld occurs only in the minute after a chain has left version 1 or 2: see [Committee.GuardedFrom].
	RequestTooOld Reason = 9
	// PayoutChanged means that a row's [PayoutPlan] is out of date.
	PayoutChanged Reason = 7
	// OddAmount occurs only if the currency has a smallest unit: see [Governance.Unit].
	OddAmount Reason = 8
	// StorageReserve occurs only for an account that owns more records than it may have for free: see [ReservesFor].
	StorageReserve Reason = 15

	// Overtaken means that a later attempt has been declined first: see [Fence]. It says nothing of the attempts that name that one's fence.
	Overtaken Reason = 16
	// Withdrawn is how a [Withdrawal] succeeds.
	Withdrawn Reason = 17
	// RequestCancelled means that the request's payee has cancelled it before anybody paid it.
	RequestCancelled Reason = 18
	// RefundOvertaken means that a refund's [RefundSwap] is out of date.
	RefundOvertaken Reason = 20

	// PayoutDate means that no payout is open under a row's id, and that its [PayoutDay] lets none begin.
	PayoutDate Reason = 24
	// NotAdmitted means that an account has named a home whose keeper has not admitted it.
	NotAdmitted Reason = 25
)

var reasons = [...]struct{ name, explanation string }{
	InsufficientFunds: {"insufficient_funds", "the payer has too little"},
	PayerReserve:      {"payer_reserve", "the payer's account is new, and must keep the reserve for now"},
	PayeeReserve:      {"payee_reserve", "the payee has no account, and for now opening one takes at least the reserve"},
	PayerFrozen:       {"payer_frozen", "the payer's account is frozen"},
	PayeeFrozen:       {"payee_frozen", "a payee's account is frozen, and cannot be paid"},
	OverCap:           {"over_cap", "the issue would exceed the issuer's cap, or the largest possible supply"},
	OverOutstanding:   {"over_outstanding", "the redemption is more than the issuer has outstanding"},
	HoldClosed:        {"hold_closed", "the payee has no such open hold: it was captured or released, has expired, or was never placed"},
	CaptureMismatch:   {"capture_mismatch", "the capture does not fit its hold: it repeats a reference, takes more than is left, gives a part other than its due, or is one too many"},
	AlreadyPaid:       {"already_paid", "it has been paid already"},
	RequestTooOld:     {"request_too_old", "the network has just been upgraded, and cannot tell whether this request was paid before: ask the shop, and get a new request in a minute"},
	Overtaken:         {"overtaken", "another attempt at the same payment was declined first, which rules this one out"},
	Withdrawn:         {"withdrawn", "the payer has called the payment off"},
	RequestCancelled:  {"request_cancelled", "the shop has cancelled the request"},
	PayoutChanged:     {"payout_changed", "another run, with other rows, has paid under the payout's id meanwhile"},
	PayoutDate:        {"payout_date", "the payout's id has no date, or one that is over 31 days ahead or 35 days ago"},
	NotAdmitted:       {"not_admitted", "the home's keeper has not admitted the account, or did so over seven days ago"},
	NotAllowed:        {"not_allowed", "the change cannot follow the present validators, operators or open cases, or the issuer's key is revoked, limited or stopped"},
	OddAmount:         {"odd_amount", "an amount is not a multiple of the currency's smallest unit"},
	RefundOvertaken:   {"refund_overtaken", "the refund's evidence is out of date, usually because another refund by the same account came first: make it again"},
	StorageReserve:    {"storage_reserve", "the payer must keep more in its balance for its holds, keys and paid rows: top it up, or wait until some end. If no balance is enough, the network has reached its limit on records"},
}

// Known reports whether there is a reason with this number.
func (r Reason) Known() bool { return int(r) < len(reasons) && reasons[r].name != "" }

// Reasons lists all that there are.
func Reasons() (all []Reason) {
	for r := range Reason(len(reasons)) {
		if r.Known() {
			all = append(all, r)
		}
	}
	return all
}

// String returns the reason's name in JSON, such as "insufficient_funds".
func (r Reason) String() string {
	if !r.Known() {
		return fmt.Sprintf("reason_%d", r)
	}
	return reasons[r].name
}

// Explain returns the reason in plain words.
func (r Reason) Explain() string {
	if !r.Known() {
		return fmt.Sprintf("the network gives reason %d, which this program is too old to explain", uint8(r))
	}
	return reasons[r].explanation
}

// MarshalText implements encoding.TextMarshaler.
func (r Reason) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Reason) UnmarshalText(text []byte) error {
	for _, reason := range Reasons() {
		if reasons[reason].name == string(text) {
			*r = reason
			return nil
		}
	}
	if at := strings.LastIndexByte(string(text), '_'); at > 0 {
		if n, err := strconv.ParseUint(string(text[at+1:]), 10, 8); err == nil && n > 0 && !Reason(n).Known() {
			*r = Reason(n)
			return nil
		}
	}
	return fmt.Errorf("%w: no reason for a decline is called %q", ErrMalformed, text)
}

// A reasonError is a change's account of why it is declined, with the reason that its receipt gets.
type reasonError struct {
	error
	reason Reason
}

// ReasonFor returns the reason that goes with an outcome and an error from [Governance.Execute].
func ReasonFor(outcome Outcome, err error) Reason {
	if outcome != Declined {
		return 0
	}
	if stated, ok := errors.AsType[reasonError](err); ok {
		return stated.reason
	}
	return NotAllowed
}
