package lane_test

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/protocol/lane"
	"kestrel/internal/state/ethtx"
)

func TestALaneTakesTransfersOnlyInTurn(t *testing.T) {
	network := chaintest.NewNetwork(1, 1, 100)
	own := lane.New(network.Network.ID, 0, network.ValidatorKeys[0], 1)
	payer := lane.Payer{Account: chain.Account{Address: chaintest.EthereumAddress(0), Balance: 10, Nonce: 5}, Exists: true}
	for i, step := range []struct {
		slot    chain.Slot
		nonce   uint64
		amount  chain.Amount
		refusal api.Code
		waiting int
	}{
		{100, 4, 1, api.CodeNonceTooLow, 0},
		{100, 6, 1, api.CodeNonceTooHigh, 0},
		{100, 5, 6, 0, 1},
		{100, 5, 6, 0, 1}, // A replay takes no room.
		{100, 5, 7, api.CodeUnsettled, 1},
		{100, 6, 5, api.CodeInsufficientFunds, 1},
		{101, 6, 4, 0, 2},
		{102, 7, 0, api.CodeNonceTooHigh, 2}, // The first has missed its last slot,
		{102, 5, 6, 0, 3},                    // and is sent again.
	} {
		var code api.Code
		if _, refusal := own.AdmitTransfer(network.Transfer(0, step.nonce, 1, step.amount), step.slot, payer); refusal != nil {
			code = refusal.Code
		}
		if code != step.refusal || own.Waiting() != step.waiting {
			t.Errorf("step %d gave code %d, with %d waiting", i, code, own.Waiting())
		}
	}
}

func TestALaneRefusesAFeeThatClientsCannotDecode(t *testing.T) {
	network := chaintest.NewNetwork(1, 1, 100)
	key, _ := crypto.GenerateKey()
	for bits, refused := range map[uint]bool{127: false, 128: true, 256: true} {
		fee := new(big.Int).Lsh(big.NewInt(1), bits)
		for _, terms := range []types.TxData{
			&types.DynamicFeeTx{Gas: chain.TransferGas, To: &common.Address{1}, GasFeeCap: fee},
			&types.LegacyTx{Gas: chain.TransferGas, To: &common.Address{1}, GasPrice: fee},
		} {
			raw, _ := types.MustSignNewTx(key, ethtx.Signer(network.Network.ID), terms).MarshalBinary()
			transfer, err := chain.NewTransfer(network.Network.ID, 0, raw)
			if err != nil {
				t.Fatal(err)
			}
			own := lane.New(network.Network.ID, 0, network.ValidatorKeys[0], 1)
			if _, refusal := own.AdmitTransfer(transfer, 100, lane.Payer{Exists: true}); (refusal != nil) != refused {
				t.Errorf("a %T with a fee of 2^%d: %v", terms, bits, refusal)
			}
		}
	}
}
