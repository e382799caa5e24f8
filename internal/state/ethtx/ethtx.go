// Package ethtx shows transfers as go-ethereum's transactions, for the nodes and the lab. Package chain cannot,
// because clients import it. A program that links this package also recovers payers' keys with libsecp256k1.
package ethtx

import (
	"math/big"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"kestrel/chain"
)

func init() { chain.RegisterKeyRecovery(crypto.Ecrecover) }

// Signer returns what signs and checks a chain's transactions.
func Signer(chainID chain.Hash) types.Signer {
	return types.NewLondonSigner(new(big.Int).SetUint64(chain.EthereumID(chainID)))
}

// Of decodes a transfer.
func Of(transfer *chain.Transfer) (*types.Transaction, error) {
	tx := new(types.Transaction)
	return tx, tx.UnmarshalBinary(transfer.Raw)
}
