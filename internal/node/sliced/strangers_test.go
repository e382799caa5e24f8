package sliced

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

func TestACallThatAFullNodeWouldRefuseNeverGoesUp(t *testing.T) {
	test(t, func(f *fixture) {
		n := f.start(nil, keeper).current()
		manyParts := fmt.Sprintf(`{"request":{"chain_id":"%v","parts":[{}%s]}}`, f.Genesis.Network.ID, strings.Repeat(",{}", 16_000))
		for _, c := range []struct {
			method string
			params any
			want   api.Code
		}{
			{api.MethodAbsence, json.RawMessage(manyParts), api.CodeInvalidParams},
			{api.MethodAbsence, api.AbsenceParams{Request: &chain.Request{ChainID: f.Genesis.Network.ID, Reference: strings.Repeat("x", 100_000)}}, api.CodeInvalidParams},
			{api.MethodRecords, api.RecordsParams{}, api.CodeInvalidParams},
			{api.MethodBalances, api.BalancesParams{Accounts: make([]chain.Address, api.MaxBalances+1)}, api.CodeInvalidParams},
			{api.MethodBalance, api.BalanceParams{Account: f.Address(shop), Level: chain.Locked, Proof: true}, api.CodeInvalidParams},
			{api.MethodEnd, api.EndParams{End: make([]byte, 100_000)}, api.CodeActNotAllowed},
			{api.MethodEnd, api.EndParams{End: f.EndProof(f.AccountKeys[stranger]).Append(nil)}, api.CodeActUnauthorized},
		} {
			if f.wantCode(n.call(c.method, c.params, nil), c.want); f.askedParents(c.method) != 0 {
				f.Errorf("a bad %s went up", c.method)
			}
		}
	})
}

// The parent would read the payer's account first, since the node's token may see that.
func TestAStrangersForgeryIsRefusedWithoutAParent(t *testing.T) {
	testPrivately(t, func(f *fixture, withToken func(*Config)) {
		n, forged := f.start(withToken, keeper).current(), f.Signed(f.purchase(shop, stranger))[0]
		forged.Signature[0]++
		for _, parent := range f.Nodes {
			parent.Stop()
		}
		f.wantCode(n.call(api.MethodSend, api.SendParams{Payment: forged.Append(nil)}, nil), api.CodeBadSignature)
	})
}

func TestAnEmptyListOfAccountsCanBeFollowed(t *testing.T) {
	test(t, func(f *fixture) {
		if err := f.start(nil, keeper).current().call(api.MethodSubscribe, json.RawMessage(`{"accounts":[]}`), nil); err != nil {
			f.Fatal(err)
		}
	})
}

func TestAnExpiredRequestDoesNotTellAStrangerWhoIsAMember(t *testing.T) {
	testPrivately(t, func(f *fixture, withToken func(*Config)) {
		n := f.start(withToken, keeper).settled()
		time.Sleep(5 * time.Second)
		ask := func(payee int) string {
			var answer api.Payment
			request := chain.Request{ChainID: f.Genesis.Network.ID, Payee: f.Address(payee), Amount: 1, Expiry: chain.ExpiryAt(time.Now()) - 3, Salt: chain.Salt{1}}
			err := n.call(api.MethodRequest, api.RequestParams{Request: request}, &answer)
			return fmt.Sprint(answer.State, err)
		}
		if member, other := ask(shop), ask(stranger); member != other {
			f.Fatalf("a member gives %q, and another account %q", member, other)
		}
	})
}
