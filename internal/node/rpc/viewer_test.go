package rpc_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
)

// Each login that fails makes an error, so allocations count the checks. That needs a test which is not parallel.
func TestRepeatedAccountsDoNotMultiplyTheChecksOfLogins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startPrivate(t, false)
		p.node.Finalize()
		const repeats = 1000
		denied := p.login(client.OnBehalfOf(p.Address(baker), p.AccountKeys[rival]), 0, time.Hour)
		params, err := json.Marshal(api.SubscribeParams{
			Accounts: slices.Repeat([]chain.Address{p.Address(baker)}, repeats),
			Logins:   append(slices.Repeat([]string{denied}, api.MaxLogins-1), p.login(p.AccountKeys[baker], 0, time.Hour)),
		})
		must(t, err)
		allocations := testing.AllocsPerRun(1, func() {
			if answer := p.post("", api.MethodSubscribe, string(params)); !strings.Contains(answer, "needs a WebSocket") {
				t.Errorf("the call was not authorized: %s", answer)
			}
		})
		if allocations > repeats*api.MaxLogins/2 {
			t.Errorf("the call made %v allocations", allocations)
		}
	})
}

func TestABlockIsRefusedToCredentialsThatAreNoGood(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		p := startPrivate(t, false)
		p.node.Finalize(p.Fund(0, 50))
		transfer := p.Transfer(0, 0, baker, 7)
		p.node.ProposeTransfers(true, transfer)
		params := fmt.Sprintf(`["%#x",true]`, p.node.Tips().Shown.Seq)
		p.node.Finalize()
		key := p.AccountKeys[baker]
		for token, want := range map[string]string{
			p.login(key, 0, time.Hour):  transfer.Transfer.Hash.String(),
			p.login(key, 0, -time.Hour): "expired",
			p.login(key, 1, time.Hour):  "own name",
			"kestrel_withdrawn":         "does not know the token",
			p.login(client.OnBehalfOf(key.Account(), p.AccountKeys[rival]), 0, time.Hour): "the login's key may",
		} {
			if answer := p.post(token, "eth_getBlockByNumber", params); !strings.Contains(answer, want) {
				t.Errorf("got %.200s, want %s", answer, want)
			}
		}
	})
}
