package api

import (
	"slices"

	"kestrel/chain"
)

// Keys says who can sign for an account, and what its guardian has done.
type Keys struct {
	chain.Keyring
	// Keys includes the first key, unless that has been revoked, and may include expired ones.
	Keys []chain.AccountKey `json:"keys"`
	AsOf AsOf               `json:"as_of"`
}

// Find returns the key with an address, if the account has it.
func (k *Keys) Find(key chain.Address) (chain.AccountKey, bool) {
	if i := slices.IndexFunc(k.Keys, func(other chain.AccountKey) bool { return other.Key == key }); i >= 0 {
		return k.Keys[i], true
	}
	return chain.AccountKey{}, false
}
