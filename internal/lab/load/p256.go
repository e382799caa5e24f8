package load

import (
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/devnet"
)

func (l *Load) usesP256(account uint32) bool {
	return l.config.KeyMix.UsesP256(int(account))
}

func (l *Load) address(account uint32) chain.Address {
	if l.usesP256(account) {
		return l.cards.publicKey(account).Address()
	}
	return l.quick.publicKey(account).Address()
}

// signer returns an account's key, as the Go client takes it.
func (l *Load) signer(account uint32) client.Signer {
	if !l.usesP256(account) {
		return l.keys.key(account)
	}
	key, _ := devnet.P256Key(int(account))
	signer, _ := client.NewSigner(key) // It takes every P-256 key.
	return signer
}
