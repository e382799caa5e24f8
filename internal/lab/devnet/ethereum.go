package devnet

import (
	"crypto/ecdsa"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"kestrel/chain"
	"kestrel/internal/state/genesis"
)

// EthereumKey is like AccountKey, for the accounts that pay with Ethereum's transactions.
func EthereumKey(index int) *ecdsa.PrivateKey {
	secret := deriveSecret("Ethereum account", index)
	return crypto.ToECDSAUnsafe(secret[:]) // Only one hash in 2^128 is no key.
}

// EthereumAddress returns the account of EthereumKey.
func EthereumAddress(index int) chain.Address {
	return chain.Address(crypto.PubkeyToAddress(EthereumKey(index).PublicKey))
}

// EthereumSecret returns EthereumKey as wallets import it.
func EthereumSecret(index int) string { return hexutil.Encode(crypto.FromECDSA(EthereumKey(index))) }

// EthereumAccounts returns how many of a devnet's opening accounts have an EthereumKey.
func EthereumAccounts(g *genesis.Genesis) (count int) {
	for ; ; count++ {
		if _, funded := g.Opening.Find(EthereumAddress(count)); !funded {
			return count
		}
	}
}
