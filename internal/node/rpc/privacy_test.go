package rpc_test

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/access"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/limit"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
)

func TestEachMethodHasADecisionOnWhoMayCallIt(t *testing.T) {
	for _, name := range slices.Concat(rpc.AllMethods(), rpc.DecidedMethods()) {
		if slices.Contains(rpc.AllMethods(), name) != slices.Contains(rpc.DecidedMethods(), name) {
			t.Errorf("%s must be both a method and a row of disclosures, in privacy.go", name)
		}
	}
}

// The funded accounts of a private network. The token "kestrel_rival" is for a group that has the rival's.
const shopper, baker, rival = 0, 1, 2

// A private network has two nodes that are open to payers.
type private struct {
	*guarded
	groups string
}

func startPrivate(t *testing.T, stateProofs bool) *private {
	cluster := rpctest.StartIn(chain.LatestProtocol, memnet.New(), 0, rpc.Limits{})
	p := &private{&guarded{fixture: onCluster(t, cluster), file: filepath.Join(t.TempDir(), "access.toml")}, t.TempDir()}
	p.list(access.Entry{Name: "staff"}, access.Entry{Name: "rival", Groups: []string{"rivals"}})
	p.group(p.Address(rival))
	groups, err := access.OpenGroups(p.groups)
	must(t, err)
	list, err := access.Open(p.file, groups)
	must(t, err)
	for range 2 {
		p.Access = rpc.Access{List: list, Groups: groups, OpenToPayers: true, StateProofs: stateProofs}
		p.Serve(p.NewNode(replica.Options{}), rpc.Limits{})
		groups, _ = access.OpenGroups(p.groups)
		list, _ = access.Open(p.file, groups)
	}
	p.connected()
	return p
}

func (p *private) group(member chain.Address) {
	must(p.t, os.WriteFile(filepath.Join(p.groups, "rivals.csv"), fmt.Appendf(nil, "address\n%v\n", member), 0o600))
}

func (p *private) client(token string, keys ...client.Signer) *client.Client {
	c, err := client.Connect(p.t.Context(), client.Config{URLs: p.URLs(), DialContext: p.DialContext, Token: token, Keys: keys})
	must(p.t, err)
	p.t.Cleanup(c.Close)
	return c
}

func (p *private) pay(c *client.Client, payee int) client.Receipt {
	purchase, err := c.Prepare(client.Order{Payer: p.Address(shopper), Payee: p.Address(payee), Amount: 7})
	must(p.t, err)
	receipt, err := c.Pay(p.t.Context(), p.AccountKeys[shopper], purchase, chain.Final)
	must(p.t, err)
	return receipt
}

// post returns the whole answer to a call over HTTP.
func (p *private) post(token, method, params string) string {
	request, err := http.NewRequestWithContext(p.t.Context(), http.MethodPost, p.node.URL, strings.NewReader(fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":%q,"params":%s}`, method, params)))
	must(p.t, err)
	request.SetBasicAuth("x", token)
	response, err := p.web.Do(request)
	must(p.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(p.t, err)
	return string(text)
}

func (p *private) login(key client.Signer, node int, lifetime time.Duration) string {
	login, err := client.NewLogin(p.t.Context(), key, p.Nodes[node].URL, time.Now().Add(lifetime))
	must(p.t, err)
	return login
}

func wantForbidden(t testing.TB, err error) {
	t.Helper()
	if !client.IsForbidden(err) {
		t.Fatalf("got %v, want a refusal", err)
	}
}

func TestNobodyReadsAnothersAccount(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		p := startPrivate(t, false)
		p.Run()
		p.pay(p.client(""), baker)
		theirs, own := p.Address(baker), p.Address(rival)
		record := func(table chain.Table) string { return fmt.Sprintf(`{"keys":["%v"]}`, table.Key(theirs[:])) }
		for _, question := range [][2]string{
			{api.MethodBalance, `{"account":"THEIRS"}`},
			{api.MethodBalances, `{"accounts":["OWN","THEIRS"]}`},
			{api.MethodBalance, `{"account":"0x1111111111111111111111111111111111111111"}`},
			{api.MethodBalance, `{"account":"OWN","proof":true}`},
			{api.MethodRecords, record(chain.StandingTable)},
			{api.MethodRecords, record(chain.KeyringsTable)},
			{api.MethodRecords, record(chain.KeysTable)},
			{api.MethodRecords, record(chain.FreezesTable)},
			{api.MethodRecords, record(chain.PayoutTable)},
			{api.MethodRecords, record(chain.PayoutRowTable)},
			{api.MethodRecords, record(200)},
			{api.MethodRecords, fmt.Sprintf(`{"keys":["%v"],"owner":"THEIRS"}`, chain.PayoutRowTable.Key(own[:]))},
			{api.MethodRecords, fmt.Sprintf(`{"keys":["%v","%v"]}`, chain.KeyringKey(own), chain.KeyringKey(theirs))},
			{api.MethodRecords, fmt.Sprintf(`{"keys":["%v"],"proof":true}`, chain.KeyringKey(own))},
			{api.MethodBlock, `{"receipts":true}`},
			{api.MethodBlock, `{"sub_blocks":true}`},
			{api.MethodAct, `{"subject":"money of THEIRS","version":0}`},
			{api.MethodAct, `{"subject":"freezes of THEIRS","version":0}`},
			{api.MethodEvidence, `{}`},
			{api.MethodSubscribe, `{}`},
			{api.MethodSubscribe, `{"accounts":null,"quiet":true}`},
			{api.MethodSubscribe, `{"share":{"index":0,"of":2}}`},
			{api.MethodSubscribe, `{"accounts":["OWN","THEIRS"]}`},
			{"eth_getBalance", `["THEIRS","latest"]`},
			{"eth_getBlockReceipts", `["latest"]`},
			{"eth_getTransactionByBlockNumberAndIndex", `["latest","0x0"]`},
		} {
			method, params := question[0], strings.NewReplacer("THEIRS", theirs.String(), "OWN", own.String()).Replace(question[1])
			for _, token := range []string{"", "kestrel_rival", p.login(p.AccountKeys[rival], 0, time.Hour), p.login(client.OnBehalfOf(theirs, p.AccountKeys[rival]), 0, time.Hour)} {
				if answer := p.post(token, method, params); !strings.Contains(answer, `"code":3102`) {
					t.Errorf("%s %s with %.20q gives %s", method, params, token, answer)
				}
			}
			if answer := p.post("kestrel_staff", method, params); strings.Contains(answer, `"code":310`) {
				t.Errorf("%s %s gives the staff %s", method, params, answer)
			}
		}
		for header, want := range map[string]int{"": 403, "Authorization: Bearer kestrel_rival": 403, "Authorization: Bearer kestrel_staff": 200} {
			equal(t, p.statusOf("/metrics", header), want)
		}
	})
}

func TestALoginWorksAtOneNodeUntilItExpires(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		p := startPrivate(t, true)
		p.Run()
		key, params := p.AccountKeys[baker], fmt.Sprintf(`["%v"]`, p.Address(baker))
		good, brief := p.login(key, 0, time.Hour), p.login(key, 0, time.Second)
		time.Sleep(3 * time.Second)
		for login, want := range map[string]string{
			good: `"result"`, brief: "expired", p.login(key, 1, time.Hour): "own name", good[:len(good)-16] + strings.Repeat("0", 16): "did not sign", "kestrel_guess": "does not know the token",
		} {
			if answer := p.post(login, "eth_getBalance", params); !strings.Contains(answer, want) {
				t.Errorf("got %s, want %s", answer, want)
			}
		}
		c := p.client("", key)
		p.Nodes[0].Stop()
		_, err := c.ProvenBalance(t.Context(), key.Account())
		must(t, err)
		_, err = c.ProvenBalance(t.Context(), p.Address(rival))
		wantForbidden(t, err)
	})
}

// A promptingKey counts how often it would have asked its user.
type promptingKey struct {
	crypto.Signer
	prompts atomic.Int64
}

func (k *promptingKey) Sign(random io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	k.prompts.Add(1)
	return k.Signer.Sign(random, digest, options)
}

// follow counts an account's receipts until its subscription ends.
func follow(t *testing.T, c *client.Client, account chain.Address) (receipts *atomic.Int64, ended <-chan error) {
	receipts, end := new(atomic.Int64), make(chan error, 1)
	go func() {
		for event, err := range c.Follow(t.Context(), api.SubscribeParams{Accounts: []chain.Address{account}, Quiet: true}) {
			if receipts.Add(int64(len(event.Receipts))); err != nil {
				end <- err
			}
		}
	}()
	time.Sleep(time.Second)
	return receipts, end
}

func TestAnAddedKeyReadsUntilItIsRevoked(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		p, ctx := startPrivate(t, false), t.Context()
		p.Run()
		secret, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		phone, owner, wallet := &promptingKey{Signer: secret}, p.AccountKeys[baker], p.client("")
		added, _ := client.NewSigner(phone)
		_, err := wallet.AuthorizeKey(ctx, owner, added.Account(), chain.Grant{Rights: chain.MayRefund, Budget: chain.Unit}, chain.Final)
		must(t, err)
		_, err = wallet.AuthorizeKey(ctx, owner, p.Address(rival), client.Mandate(p.Address(rival), 5, 0), chain.Final)
		must(t, err)
		_, err = wallet.Balance(client.ReadAs(ctx, client.OnBehalfOf(owner.Account(), p.AccountKeys[rival])), owner.Account(), chain.Final)
		wantForbidden(t, err)
		_, err = wallet.RevokeKey(ctx, client.OnBehalfOf(owner.Account(), p.AccountKeys[rival]), p.Address(rival), chain.Final)
		must(t, err)

		till := p.client("", client.OnBehalfOf(owner.Account(), added))
		receipts, ended := follow(t, till, owner.Account())
		p.pay(wallet, baker)
		_, err = till.Keys(ctx, owner.Account(), chain.Final)
		must(t, err)
		_, err = wallet.RevokeKey(ctx, owner, added.Account(), chain.Provisional)
		must(t, err)
		p.pay(wallet, baker)
		wantForbidden(t, receive(t, ended))
		_, err = till.Balance(ctx, owner.Account(), chain.Final)
		wantForbidden(t, err)
		equal(t, receipts.Load(), 1)
		if prompts := phone.prompts.Load(); prompts > 2 { // A period of logins may end during the test.
			t.Errorf("the user was asked %d times", prompts)
		}
	})
}

func TestASubscriptionEndsWhenItsAccountLeavesTheGroup(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		p := startPrivate(t, false)
		p.Run()
		processor := p.client("kestrel_rival")
		receipts, ended := follow(t, processor, p.Address(rival))
		p.pay(processor, rival)
		p.group(p.Address(baker))
		wantForbidden(t, receive(t, ended))
		equal(t, receipts.Load(), 1)
		_, err := processor.Balance(t.Context(), p.Address(baker), chain.Final)
		must(t, err)
		_, ended = follow(t, p.client("kestrel_guess"), p.Address(baker))
		wantForbidden(t, receive(t, ended))
	})
}

func TestAStrangerMakesEveryKindOfPayment(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		p, ctx := startPrivate(t, false), t.Context()
		p.Run()
		c, payer, payee := p.client(""), p.AccountKeys[shopper], p.AccountKeys[baker]
		for _, sale := range []client.Sale{{}, {Lifetime: time.Hour}, {Parts: []chain.Part{{Payee: p.Address(rival), Amount: 1}}}, {HoldFor: time.Hour}} {
			sale.Payee, sale.Amount = payee.Account(), 9
			request, err := c.NewRequest(ctx, sale)
			must(t, err)
			paid, err := c.PayRequest(ctx, payer, request, client.PayOptions{})
			must(t, err)
			seen, err := c.AwaitRequest(ctx, request, chain.Final)
			must(t, err)
			if equal(t, seen.ID, paid.ID); paid.IsHold() {
				_, err = c.Capture(ctx, payee, nil, client.Capture{Hold: paid.ID, All: true}, chain.Final)
				must(t, err)
			}
		}
		payout := client.Payout{ID: "salaries-" + time.Now().Format(time.DateOnly), Rows: []client.PayoutRow{{Payee: payer.Account(), Amount: 3, Reference: "January"}}}
		for _, want := range []client.RowState{client.RowPaid, client.RowAlreadyPaid} {
			results, err := c.PayOut(ctx, payee, payout)
			must(t, err)
			equal(t, results[0].State, want)
		}
		guess := chain.PayoutRow{Payout: chain.PayoutNamed(payout.ID), Payer: payee.Account(), Payee: payer.Account(), Amount: 3, Reference: "January"}
		if answer := p.post("kestrel_rival", api.MethodRecords, fmt.Sprintf(`{"keys":["%v"],"owner":"%v"}`, guess.RecordKey(), p.Address(rival))); !strings.Contains(answer, `"records":[]`) {
			t.Errorf("a guess at a salary gives %s", answer)
		}

		guardian := p.AccountKeys[rival]
		_, err := c.SetGuardian(ctx, payer, guardian.Account(), time.Hour, chain.Final)
		must(t, err)
		_, err = c.StopAccount(ctx, guardian, payer.Account(), chain.Final)
		must(t, err)
		_, err = c.Balance(client.ReadAs(ctx, guardian), payer.Account(), chain.Final)
		wantForbidden(t, err)
		purchase, err := c.Prepare(client.Order{Payer: payer.Account(), Payee: payee.Account(), Amount: 1})
		must(t, err)
		wantError(t, p.send(forge(p.sign(purchase.Purchase))).err, api.CodeBadSignature, api.ScopeSend) // and not that the account is stopped
		if _, err = c.Pay(ctx, payer, purchase, chain.Final); !errors.Is(err, chain.AccountStopped) {
			t.Errorf("the key's holder is told %v", err)
		}
		freeze := p.Act(5, &chain.Unfreeze{Case: chain.Case{Account: payee.Account(), Reference: "guess"}}, guardian)
		wantError(t, p.send(freeze.Payment(0, purchase.Expiry)).err, api.CodeActUnauthorized, api.ScopeSend) // and not the account's version
	})
}

func TestOnlyThoseWhoSeeEverythingAreToldTheBuild(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		p := startPrivate(t, false)
		for token, shown := range map[string]bool{"": false, "kestrel_rival": false, "kestrel_staff": true} {
			if status := p.post(token, "kestrel_status", "{}"); !strings.Contains(status, `"role"`) || strings.Contains(status, `"build"`) != shown {
				t.Errorf("%q is shown %s", token, status)
			}
		}
	})
}

func TestEthereumsCallsShowAStrangerOnlyWhatAWalletNeeds(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		p := startPrivate(t, false)
		p.node.Finalize(p.Fund(0, 50))
		transfer := p.Transfer(0, 0, baker, 7)
		p.node.ProposeTransfers(true, transfer)
		seq := p.node.Tips().Shown.Seq
		p.node.Finalize()
		hash := transfer.Transfer.Hash.String()
		for token, shown := range map[string]bool{"": false, "kestrel_rival": false, "kestrel_staff": true} {
			for _, full := range []bool{false, true} {
				block := p.post(token, "eth_getBlockByNumber", fmt.Sprintf(`["%#x",%t]`, seq, full))
				if token == "" && full {
					wantText(t, block, "forbidden")
					equal(t, strings.Contains(block, hash), false)
				} else if !strings.Contains(block, "baseFeePerGas") || strings.Contains(block, hash) != shown || strings.Contains(block, "transactionsLimited") == shown {
					t.Errorf("%q is shown %s", token, block)
				}
			}
			estimate := p.post(token, "eth_estimateGas", fmt.Sprintf(`[{"from":"%v","to":"%[1]v","value":"0x33b2e3c9fd0803ce8000000"}]`, p.Address(baker)))
			if strings.Contains(estimate, "insufficient") != shown || strings.Contains(estimate, "0x5208") == shown {
				t.Errorf("%q gets the estimate %s", token, estimate)
			}
		}
		if receipt := p.post("", "eth_getTransactionReceipt", `["`+hash+`"]`); !strings.Contains(receipt, `"status":"0x1"`) {
			t.Errorf("the payer is shown %s", receipt)
		}
		p.node.Propose(p.Purchase(shopper, baker, 1))
		began := time.Now()
		if nonce := p.post("", "eth_getTransactionCount", fmt.Sprintf(`["%v"]`, p.Address(baker))); !strings.Contains(nonce, `"0x0"`) || time.Since(began) > time.Second {
			t.Errorf("a sale held up %s for %v", nonce, time.Since(began))
		}
	})
}

func TestAnUnsignedPaymentLearnsNothingOfAnAccountsKeys(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		p := startPrivate(t, false)
		p.Run()
		_, err := p.client("").AuthorizeKey(t.Context(), p.AccountKeys[shopper], p.Address(baker), client.Mandate(p.Address(baker), 5, 0), chain.Final)
		must(t, err)
		probe := func(payer int, amount chain.Amount) string {
			purchase := chain.Purchase{Payer: p.Address(payer), Payee: p.Address(baker), Amount: amount, Salt: chain.Salt{1}}
			purchase.Expiry = chain.ExpiryAt(time.Now().Add(time.Second))
			time.Sleep(limit.OffenceMemory)
			payment := purchase.Unsigned(p.Genesis.Network.ID, 0, 1)
			must(t, p.AccountKeys[baker].SignPayment(&payment))
			return fmt.Sprint(p.connected().send(forge(&payment)).err)
		}
		withinBudget := probe(shopper, 5)
		equal(t, probe(shopper, 6), withinBudget)
		equal(t, probe(rival, 5), withinBudget)
	})
}
