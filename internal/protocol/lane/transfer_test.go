package lane_test

import (
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/protocol/lane"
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
