package eth

import (
	"strings"
	"testing"
	"testing/synctest"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/knownissue"
)

func TestKnownIssueATransferThatOneNodeRefusesExecutesThroughAnother(t *testing.T) {
	var answer, receipt string
	synctest.Test(t, func(*testing.T) {
		f := newFixture()
		f.Submit = func(_ *chain.Payment, reply func(api.Acceptance, *api.Error)) {
			reply(api.Acceptance{}, api.Refusef(api.CodeInsufficientFunds, "insufficient funds"))
		}
		transfer := f.network.Transfer(0, 0, 1, 11)
		answer = f.ask("eth_sendRawTransaction", transfer.Transfer.Raw)
		f.node.Finalize(f.network.Fund(0, 1))
		f.node.ProposeTransfers(false, transfer)
		f.node.Finalize()
		receipt = f.ask("eth_getTransactionReceipt", transfer.Transfer.Hash)
	})
	knownissue.Expect(t, "the refused transfer is paid", strings.Contains(receipt, `"status":"0x1"`) && strings.Contains(answer, "insufficient funds"))
}
