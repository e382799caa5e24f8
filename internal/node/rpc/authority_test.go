package rpc_test

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
)

func TestANodeThatTrailsNeitherDeniesANewKeyNorPassesAStrangers(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		change, err := f.Purchase(0, 0, 0).WithKeyChange(chain.KeyChange{Action: chain.AuthorizeKey, Key: f.Address(1), Grant: chain.Grant{Rights: chain.MayPay}})
		must(t, err)
		signedBy := func(key int) *chain.Payment {
			payment := new(f.Purchase(0, 2, chain.Amount(key)).Unsigned(f.Genesis.Network.ID, 0, 1))
			must(t, f.AccountKeys[key].SignPayment(payment))
			return payment
		}
		byNewKey, byStranger := signedBy(1), signedBy(3)
		f.Run()
		wantError(t, f.send(byNewKey).err, api.Deny(chain.KeyUnknown).Code, api.ScopeSend)

		f.node.SetHealth(true, true) // It follows the chain no further.
		wantState(t, f.send(f.sign(change)), api.StateAccepted)
		time.Sleep(time.Second)
		submitted := f.countSubmissions()
		wantError(t, f.send(byNewKey).err, api.CodeBehind, api.ScopeSend)
		wantError(t, f.send(byStranger).err, api.CodeBehind, api.ScopeSend)
		equal(t, submitted.Load(), 0)

		f.node.SetHealth(true, false)
		time.Sleep(2 * time.Second)
		wantState(t, f.send(byNewKey), api.StateAccepted)
		wantError(t, f.send(byStranger).err, api.Deny(chain.KeyUnknown).Code, api.ScopeSend)
	})
}
