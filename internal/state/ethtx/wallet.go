package ethtx

import (
	"crypto/ecdsa"

	"github.com/ethereum/go-ethereum/accounts"
	"github.com/ethereum/go-ethereum/crypto"

	"kestrel/chain"
)

// A Wallet signs payments as messages, as an Ethereum wallet does. It is a signer for the client.
type Wallet struct{ Key *ecdsa.PrivateKey }

// Account returns the key's own account.
func (w Wallet) Account() chain.Address {
	return chain.Address(crypto.PubkeyToAddress(w.Key.PublicKey))
}

// SignPayment completes what [chain.Purchase.Unsigned] returned.
func (w Wallet) SignPayment(p *chain.Payment) error {
	signature, err := crypto.Sign(accounts.TextHash([]byte(p.EthereumMessage())), w.Key)
	if err == nil {
		signature[crypto.RecoveryIDOffset] += 27
		p.SetEthereumSignature(w.Account(), [crypto.SignatureLength]byte(signature))
	}
	return err
}
