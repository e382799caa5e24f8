package eth

import (
	"context"
	"encoding/json"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
)

// limit gives the key of Ethereum account 0 a budget.
func (f *fixture) limit(t *testing.T, budget chain.Amount) {
	hot := chaintest.EthereumAddress(0)
	for _, change := range []chain.KeyChange{
		{Action: chain.AuthorizeKey, Key: f.network.Address(1), Grant: chain.RootKey(hot).Grant},
		{Action: chain.AuthorizeKey, Version: 1, Key: hot, Grant: chain.Grant{Rights: chain.MayPay, Budget: budget}},
	} {
		purchase := f.network.Purchase(0, 0, 0)
		purchase.Payer, purchase.Payee = hot, hot
		purchase, err := purchase.WithKeyChange(change)
		if err != nil || f.node.Finalize(purchase).Receipts[0].Outcome != chain.Paid {
			t.Fatal("the keys did not change: ", err)
		}
	}
}

func TestATransferOverItsBudgetEndsAndFreesItsNonce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureIn(chain.LatestProtocol)
		f.limit(t, 5)
		transfers := []*chain.Payment{f.network.Transfer(0, 0, 1, 3), f.network.Transfer(0, 1, 1, 3), f.network.Transfer(0, 2, 1, 1)}
		for _, p := range transfers {
			f.expectSent(t, p.Transfer)
		}
		f.node.LockAt(f.node.ProposeTransfers(true, transfers...).Header.Seq)
		time.AfterFunc(2*briefWait, func() { f.Run(t.Context()) })
		expect(t, f.ask("eth_getTransactionReceipt", transfers[1].Transfer.Hash), "over_budget")
		expect(t, f.ask("eth_getTransactionReceipt", transfers[2].Transfer.Hash), "an earlier transfer")
		expect(t, f.ask("eth_getTransactionReceipt", transfers[0].Transfer.Hash), `"status":"0x1"`)
		expect(t, f.ask("eth_getTransactionCount", transfers[0].Payer, "pending"), `"0x1"`)

		// One that was given up may still execute through another node.
		f.node.LockAt(f.node.ProposeTransfers(true, f.network.Transfer(0, 1, 1, 1), transfers[2]).Header.Seq)
		expect(t, f.ask("eth_getTransactionReceipt", transfers[2].Transfer.Hash), `"status":"0x1"`)
	})
}

func TestAnEstimateForeseesWhatItsCallerMayKnow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureIn(chain.LatestProtocol)
		n := f.network
		f.limit(t, 5)
		hot, frozen, other, officer := chaintest.EthereumAddress(0), n.Address(1), n.Address(0), n.AccountKeys[0]
		f.node.FinalizeActs(n.Act(0, &chain.SetUnit{Unit: 10}), n.Act(0, &chain.SetCompliance{Keys: []chain.PublicKey{officer.Public(), n.AccountKeys[1].Public()}}))
		f.node.FinalizeActs(n.Act(0, &chain.Freeze{Case: chain.Case{Account: frozen, Reference: "17"}, Receiving: true}, officer))
		stranger := WithSight(t.Context(), func(chain.Address) bool { return false })
		for _, c := range []struct {
			from, to          chain.Address
			amount            chain.Amount
			owners, strangers string
		}{
			{other, hot, 10, "0x5208", "0x5208"},
			{other, hot, 11, "smallest unit", "smallest unit"},
			{frozen, hot, 10, "payer's account is frozen", "0x5208"},
			{other, frozen, 10, "payee's account is frozen", "0x5208"},
			{hot, other, 10, "over_budget", "0x5208"},
		} {
			params, _ := json.Marshal([]object{{"from": c.from, "to": c.to, "value": (*hexutil.Big)(c.amount.Wei())}})
			for ctx, want := range map[context.Context]string{t.Context(): c.owners, stranger: c.strangers} {
				expect(t, fmt.Sprint(f.Call(ctx, "eth_estimateGas", params)), want)
			}
		}
	})
}
