package load

import (
	"fmt"
	"math/rand/v2"

	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/devnet"
)

func (l *Load) usesP256(account uint32) bool {
	return l.config.KeyMix.UsesP256(int(account))
}

func (l *Load) address(account uint32) chain.Address {
	if l.usesP256(account) {
		return l.config.KeyMix.Address(int(account))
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

func (l *Load) signWithP256(account uint32, terms chain.Purchase, lane chain.Validator) chain.Payment {
	signer := l.signer(account)
	terms.Payer = signer.Account()
	payment := terms.Unsigned(l.network.ID, lane, rand.Uint64())
	if err := signer.SignPayment(&payment); err != nil {
		panic(fmt.Sprintf("load: signing with P-256: %v", err))
	}
	return payment
}
