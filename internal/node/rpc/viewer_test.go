package rpc_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/knownissue"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/limit"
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
		p.group(chaintest.EthereumAddress(baker))
		key := p.AccountKeys[baker]
		for token, want := range map[string]string{
			"kestrel_rival":             transfer.Transfer.Hash.String(),
			p.login(key, 0, time.Hour):  `"transactions":[]`,
			p.login(key, 0, -time.Hour): "expired",
			p.login(key, 1, time.Hour):  "own name",
			"kestrel_withdrawn":         "does not know the token",
			p.login(client.OnBehalfOf(key.Account(), p.AccountKeys[rival]), 0, time.Hour): "the login's key may",
		} {
			if answer := p.post(token, "eth_getBlockByNumber", params); !strings.Contains(answer, want) {
				t.Errorf("got %.200s, want %s", answer, want)
			}
		}
		must(t, os.Remove(filepath.Join(p.groups, "rivals.csv")))
		time.Sleep(5 * time.Second)
		wantText(t, p.post("kestrel_rival", "eth_getBlockByNumber", params), "forbidden")
	})
}

func TestAGroupIsRefusedOnlyTheBlocksOfAMemberThatItHasJustLost(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		p := startPrivate(t, false)
		p.node.Finalize(p.Fund(0, 50))
		var blocks []func() string
		transfers := []*chain.Payment{p.Transfer(0, 0, baker, 7), p.Transfer(0, 1, rival, 7)}
		for _, transfer := range transfers {
			params := fmt.Sprintf(`["%#x",true]`, p.node.ProposeTransfers(true, transfer).Header.Seq)
			blocks = append(blocks, func() string { return p.post("kestrel_rival", "eth_getBlockByNumber", params) })
		}
		p.node.Finalize()
		p.group(chaintest.EthereumAddress(baker))
		wantText(t, blocks[0](), transfers[0].Transfer.Hash.String())
		wantText(t, blocks[1](), `"transactions":[]`)
		p.group(chaintest.EthereumAddress(rival))
		wantText(t, blocks[0](), "forbidden")
		wantText(t, blocks[1](), transfers[1].Transfer.Hash.String())
		time.Sleep(time.Minute)
		wantText(t, blocks[0](), `"transactions":[]`)
	})
}

func TestAForbiddenLookUpIsNotTakenForTheRefusalOfAnAct(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		p := startPrivate(t, false)
		p.node.Finalize()
		for _, node := range p.Nodes {
			node.Intercept(func(_ *chain.Payment, reply func(api.Acceptance, *api.Error)) {
				reply(api.Acceptance{}, api.Refusef(api.CodeActVersionUsed, "used"))
			})
		}
		issue := p.Act(0, &chain.Issue{Issuer: p.Address(baker), To: p.Address(baker), Amount: 4}, p.AccountKeys[baker])
		_, err := p.client("").Submit(t.Context(), issue)
		if wantForbidden(t, err); !errors.Is(err, chain.ErrActVersionUsed) || client.SafeToDraftAfresh(err) {
			t.Errorf("got %v", err)
		}
	})
}

func TestALoginIsJudgedOnlyOnceTheNodeHasWhatTheCallerHasSeen(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		p := startPrivate(t, false)
		p.Run()
		owner, shop := p.client(""), p.Address(baker)
		logins := []string{p.login(client.OnBehalfOf(shop, p.AccountKeys[rival]), 0, time.Hour)}
		seen := p.node.Tips().Shown.Seq + 8
		added := p.begin(api.MethodBalance, api.BalanceParams{Account: shop, Level: chain.Provisional, NotBefore: seen, Logins: logins})
		others := p.begin(api.MethodBalance, api.BalanceParams{Account: p.Address(shopper), NotBefore: seen, Logins: logins})
		resume := api.SubscribeParams{Accounts: []chain.Address{shop}, FromSeq: seen + 1, Logins: logins}
		wantError(t, p.conn.Call(t.Context(), api.MethodSubscribe, resume, nil), api.CodeBehind, "")
		_, err := owner.AuthorizeKey(t.Context(), p.AccountKeys[baker], p.Address(rival), chain.Grant{Rights: chain.MayPay}, chain.Locked)
		must(t, err)
		must(t, receive(t, added).err)
		wantForbidden(t, receive(t, others).err)
		until(t, "that is locked", func() bool { return p.node.Tips().Locked.Seq >= seen })
		must(t, p.conn.Call(t.Context(), api.MethodSubscribe, resume, nil))
	})
}

// If the two took different ways, the time would tell a stranger which of them the ledger allows.
func TestAForgeryIsRefusedAtTheSameStepWhetherOrNotItsKeyIsAllowed(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		p := startPrivate(t, false)
		p.node.Finalize()
		p.node.Intercept(func(_ *chain.Payment, reply func(api.Acceptance, *api.Error)) {
			reply(api.Acceptance{}, api.Refusef(api.CodeInternal, "a forgery reached the lane"))
		})
		for _, key := range []int{shopper, rival} {
			time.Sleep(limit.OffenceMemory)
			purchase := p.Purchase(shopper, baker, 5)
			payment := purchase.Unsigned(p.Genesis.Network.ID, 0, 1)
			must(t, p.AccountKeys[key].SignPayment(&payment))
			wantError(t, p.connected().send(forge(&payment)).err, api.CodeBadSignature, api.ScopeSend)
		}
	})
}

func wantText(t *testing.T, got, part string) {
	t.Helper()
	if !strings.Contains(got, part) {
		t.Errorf("got %.300s, want %s", got, part)
	}
}

func TestAWatcherWithoutCredentialsCannotOverlookATransfer(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		p := startPrivate(t, false)
		p.node.Finalize(p.Fund(0, 50))
		p.node.LockAt(p.node.ProposeTransfers(true, p.Transfer(0, 0, baker, 7)).Header.Seq)
		wantText(t, p.post("", "eth_getBlockByNumber", `["latest",true]`), "forbidden")
		var brief struct {
			Result struct{ Transactions []string }
		}
		must(t, json.Unmarshal([]byte(p.post("", "eth_getBlockByNumber", `["latest",false]`)), &brief))
		equal(t, len(brief.Result.Transactions), 1)
		for _, method := range []string{"eth_getTransactionByHash", "eth_getTransactionReceipt"} {
			wantText(t, p.post("", method, fmt.Sprintf("%q", brief.Result.Transactions)), "forbidden")
		}
	})
}

func TestAWalletWithoutCredentialsHearsHowItsTransferEndsInItsFirstCall(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		p := startPrivate(t, false)
		p.node.Finalize(p.Fund(0, 50))
		p.node.Intercept(rpctest.Lose)
		for nonce, want := range []string{`"status":"0x1"`, "nonce too low"} {
			sent, executed := p.Transfer(0, uint64(nonce), baker, 7), p.Transfer(0, uint64(nonce), baker, chain.Amount(7+nonce))
			raw, err := json.Marshal([]any{sent.Transfer.Raw})
			must(t, err)
			wantText(t, p.post("", "eth_sendRawTransaction", string(raw)), sent.Transfer.Hash.String())
			answer := make(chan string, 1)
			go func() { answer <- p.post("", "eth_getTransactionReceipt", fmt.Sprintf(`["%v"]`, sent.Transfer.Hash)) }()
			time.Sleep(8 * time.Second)
			p.node.LockAt(p.node.ProposeTransfers(true, executed).Header.Seq)
			wantText(t, receive(t, answer), want)
		}
	})
}

// After null, ethers 6 reads full blocks, and takes an error there for the payment's failure.
func TestAWalletWithoutCredentialsCanWaitAtANodeThatLacksItsTransfer(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		p := startPrivate(t, false)
		p.node.Finalize(p.Fund(0, 50))
		p.node.LockAt(p.node.ProposeTransfers(true, p.Transfer(0, 0, baker, 7)).Header.Seq)
		wantText(t, p.post("", "eth_getTransactionReceipt", fmt.Sprintf(`["%v"]`, p.Transfer(0, 1, baker, 7).Transfer.Hash)), `"result":null`)
		wantText(t, p.post("", "eth_getBlockByNumber", `["latest",true]`), `"result":null`)
		time.Sleep(time.Minute)
		wantText(t, p.post("", "eth_getBlockByNumber", `["latest",true]`), "forbidden")
	})
}

func TestKnownIssueAWalletWhoseCallsAreSpreadOverNodesIsRefusedABlock(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		p := startPrivate(t, false)
		p.node.Finalize(p.Fund(0, 50))
		p.node.LockAt(p.node.ProposeTransfers(true, p.Transfer(0, 0, baker, 7)).Header.Seq)
		p.Nodes[1].Follow(p.node.Node)
		wantText(t, p.post("", "eth_getTransactionReceipt", fmt.Sprintf(`["%v"]`, p.Transfer(0, 1, baker, 7).Transfer.Hash)), `"result":null`)
		p.node = p.Nodes[1]
		knownissue.Expect(t, "the next node refuses the block", strings.Contains(p.post("", "eth_getBlockByNumber", `["latest",true]`), "forbidden"))
	})
}

// ethers ends its wait only for an error in its first call.
func TestTheFirstQuestionAboutATransferLastsUntilThatIsDropped(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		p := startPrivate(t, false)
		p.node.Intercept(rpctest.Lose)
		p.Run()
		sent := p.Transfer(0, 0, baker, 7).Transfer
		raw, err := json.Marshal([]any{sent.Raw})
		must(t, err)
		wantText(t, p.post("kestrel_staff", "eth_sendRawTransaction", string(raw)), sent.Hash.String())
		first, params := make(chan string, 1), fmt.Sprintf(`["%v"]`, sent.Hash)
		go func() { first <- p.post("kestrel_staff", "eth_getTransactionReceipt", params) }()
		time.Sleep(10 * time.Second)
		wantText(t, p.post("kestrel_staff", "eth_getTransactionReceipt", params), `"result":null`) // A library with less patience can poll.
		wantText(t, <-first, "transaction dropped")
	})
}

func TestARefusedTransferStatesTheBalanceOnlyToItsReaders(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		p := startPrivate(t, false)
		p.node.Finalize(p.Fund(0, 50))
		p.node.Intercept(func(_ *chain.Payment, reply func(api.Acceptance, *api.Error)) {
			reply(api.Acceptance{}, api.Refusef(api.CodeInsufficientFunds, "insufficient funds for gas * price + value: balance 50"))
		})
		transfer := p.Transfer(0, 0, baker, 70)
		for method, params := range map[string]any{"eth_sendRawTransaction": []any{transfer.Transfer.Raw}, api.MethodSend: api.SendParams{Payment: transfer.Append(nil)}} {
			text, err := json.Marshal(params)
			must(t, err)
			for token, want := range map[string]string{"": `+ value"`, "kestrel_rival": `+ value"`, "kestrel_staff": "balance 50"} {
				wantText(t, p.post(token, method, string(text)), want)
			}
		}
	})
}

// readsAMinuteAfterTheEnd reports whether a key that has read an ended chain still does.
func readsAMinuteAfterTheEnd(t *testing.T, expires chain.Expiry) bool {
	return readAMinuteAfterTheEnd(t, expires) == nil
}

func readAMinuteAfterTheEnd(t *testing.T, expires chain.Expiry) error {
	p := startPrivate(t, true)
	p.Run()
	owner, added := p.AccountKeys[baker], p.AccountKeys[rival]
	_, err := p.client("").AuthorizeKey(t.Context(), owner, added.Account(), chain.Grant{Rights: chain.MayRefund, Budget: chain.Unit, Expires: expires}, chain.Final)
	must(t, err)
	p.Nodes[0].SetHealth(true, true)
	p.BetweenSteps(func() { must(t, p.Nodes[0].Succeed(p.SuccessorAt(p.Nodes[0].Head().Header))) })
	history := api.SubscribeParams{Accounts: []chain.Address{owner.Account()}, AfterEnd: true}
	history.Logins = []string{p.login(client.OnBehalfOf(owner.Account(), added), 0, time.Hour)}
	must(t, p.conn.Call(t.Context(), api.MethodSubscribe, history, nil))
	time.Sleep(time.Minute)
	return p.conn.Call(t.Context(), api.MethodSubscribe, history, nil)
}

func TestKnownIssueAnEndedNodeTellsAnExpiredKeyToRetry(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		refusal, ok := errors.AsType[*api.Error](readAMinuteAfterTheEnd(t, chain.SlotAt(time.Now().Add(10*time.Second)).Second()))
		knownissue.Expect(t, "the key is refused as behind", ok && refusal.Code == api.CodeBehind)
	})
}

func TestAKeyStopsReadingAnEndedChainAtItsExpiry(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		equal(t, readsAMinuteAfterTheEnd(t, chain.SlotAt(time.Now().Add(10*time.Second)).Second()), false)
	})
}

// The node has no way to learn whether a successor has revoked the key, and yet answers.
func TestKnownIssueAnEndedNodeTrustsAKeyForEver(t *testing.T) {
	memnet.Test(t, func(t *testing.T) { knownissue.Expect(t, "the key still reads", readsAMinuteAfterTheEnd(t, 0)) })
}
