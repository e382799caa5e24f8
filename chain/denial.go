package chain

import "fmt"

// A Denial says why a key has no authority for a payment. Nodes refuse such a payment, and in a block it is void.
// So it is no decline: the purchase's id stays unused, and another key can still pay it.
type Denial uint8

// The denials. The API's error codes are made from their numbers.
const (
	KeyUnknown Denial = iota + 1
	KeyExpired
	KeyLacksRight
	OverPaymentLimit
	OverBudget
	PayeeNotListed
	AccountStopped
	// The rest occur only for a [KeyChange].
	KeysChanged
	BeyondOwnGrant
	LastOwnerKey
	TooManyKeys
	NotGuardian

	// LastDenial is the highest that there is.
	LastDenial = NotGuardian
)

var denials = [...]struct{ name, explanation string }{
	KeyUnknown:       {"key_unknown", "the key is not authorized for the account: it has been revoked, or was never added"},
	KeyExpired:       {"key_expired", "the key has expired"},
	KeyLacksRight:    {"key_lacks_right", "the key has no right to sign this kind of payment"},
	OverPaymentLimit: {"over_payment_limit", "the amount is over the key's limit for one payment"},
	OverBudget:       {"over_budget", "the amount is over the key's limit: too little is left of its budget"},
	PayeeNotListed:   {"payee_not_listed", "the key may not pay this payee"},
	AccountStopped:   {"account_stopped", "the account's guardian has stopped its payments"},
	KeysChanged:      {"keys_changed", "the account's keys have changed since this was signed"},
	BeyondOwnGrant:   {"beyond_own_grant", "a key can manage only keys that can do no more than itself, and only an owner key can overrule or change the guardian"},
	LastOwnerKey:     {"last_owner_key", "the account would be left without an owner key: first authorize another with all rights and no limits"},
	TooManyKeys:      {"too_many_keys", fmt.Sprintf("an account can have %d added keys: revoke one first", MaxKeys)},
	NotGuardian:      {"not_guardian", "only the account's guardian can do this"},
}

// Name returns the denial's name in the API, such as "over_budget".
func (d Denial) Name() string { return denials[d].name }

func (d Denial) Error() string { return denials[d].explanation }
