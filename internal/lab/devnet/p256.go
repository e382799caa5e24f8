package devnet

import (
	"crypto/ecdsa"
	"crypto/elliptic"

	"kestrel/chain"
)

// A KeyMix is the percentage of accounts that have a P256Key in place of an AccountKey.
type KeyMix int

// UsesP256 is false for the first hundred accounts, whose keys the lab uses in other ways too.
func (m KeyMix) UsesP256(index int) bool { return index >= 100 && index%100 < int(m) }

// P256Key is like AccountKey, for the accounts of a KeyMix.
func P256Key(index int) (*ecdsa.PrivateKey, chain.P256Key) {
	secret := P256Secret(index) // With it, neither call fails.
	key, _ := ecdsa.ParseRawPrivateKey(elliptic.P256(), secret[:])
	public, _ := chain.NewP256Key(&key.PublicKey)
	return key, public
}

// P256Secret returns that key's secret, which is below the curve's order.
func P256Secret(index int) [32]byte {
	secret := deriveSecret("P-256 account", index)
	secret[0] &= 0x7f
	return secret
}

// Address returns an account's address.
func (m KeyMix) Address(index int) chain.Address {
	if m.UsesP256(index) {
		_, key := P256Key(index)
		return key.Address()
	}
	return AccountKey(index).Public().Address()
}
