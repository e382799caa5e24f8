package chaintest

import (
	"crypto/ecdsa"
	"crypto/sha256"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"kestrel/chain"
	"kestrel/internal/state/ethtx"
	"kestrel/internal/state/replica"
)

func ethereumKey(i int) *ecdsa.PrivateKey {
	secret := sha256.Sum256(fmt.Append(nil, "Ethereum account ", i))
	return must(crypto.ToECDSA(secret[:]))
}

// EthereumAddress returns Ethereum account i, which does not exist until it is paid.
func EthereumAddress(i int) chain.Address {
	return chain.Address(crypto.PubkeyToAddress(ethereumKey(i).PublicKey))
}

// Fund returns a purchase by account 0 that pays an Ethereum account.
func (n *Network) Fund(payee int, amount chain.Amount) chain.Purchase {
	purchase := n.Purchase(0, 0, amount)
	purchase.Payee = EthereumAddress(payee)
	return purchase
}

// Transfer returns a transfer between two Ethereum accounts.
func (n *Network) Transfer(payer int, nonce uint64, payee int, amount chain.Amount) *chain.Payment {
	return n.TransferTo(payer, nonce, EthereumAddress(payee), amount)
}

// TransferTo returns a transfer from an Ethereum account to any other.
func (n *Network) TransferTo(payer int, nonce uint64, payee chain.Address, amount chain.Amount) *chain.Payment {
	terms := &types.DynamicFeeTx{Nonce: nonce, To: new(common.Address(payee)), Value: amount.Wei(), Gas: chain.TransferGas}
	raw := must(types.MustSignNewTx(ethereumKey(payer), ethtx.Signer(n.Network.ID), terms).MarshalBinary())
	return must(chain.NewTransfer(n.Network.ID, 0, raw))
}

// ProposeTransfers is like Propose, or like CloseBlock, for transfers.
func (n *Node) ProposeTransfers(closes bool, transfers ...*chain.Payment) *replica.Executed {
	receipts := make([]chain.Receipt, len(transfers))
	for i, transfer := range transfers {
		receipts[i] = transfer.Unexecuted()
	}
	return n.stream(n.build(closes, receipts))
}
