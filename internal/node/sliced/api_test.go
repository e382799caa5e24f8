package sliced

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/access"
	"kestrel/internal/node/eth"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
	"kestrel/internal/transport/socket"
)

func sale(f *fixture, payee int, lifetime time.Duration) client.Sale {
	return client.Sale{Payee: f.Address(payee), Amount: 5, Lifetime: lifetime}
}

// trade has a till at one client see requests paid, expire and be cancelled. The wallet uses the same client.
func (f *fixture) trade(c *client.Client, payee int) {
	f.Helper()
	for _, lifetime := range []time.Duration{5 * time.Second, 2 * time.Minute} {
		request := must(c.NewRequest(f.Context(), sale(f, payee, lifetime)))
		f.execute(f.purchase(shopper, keeper)) // so that the sale is not the first receipt
		paid := must(c.PayRequest(f.Context(), f.AccountKeys[shopper], request, client.PayOptions{Level: chain.Provisional}))
		for _, level := range []chain.Level{chain.Provisional, chain.Final} {
			if got := must(c.AwaitRequest(f.Context(), request, level)); got.ID != paid.ID || got.Level < level {
				f.Fatalf("the till has %+v", got)
			}
		}
		request = must(c.NewRequest(f.Context(), sale(f, payee, lifetime)))
		must(c.CancelRequest(f.Context(), f.AccountKeys[payee], request, chain.Locked))
		if _, err := c.AwaitRequest(f.Context(), request, chain.Locked); !errors.Is(err, client.ErrRequestCancelled) {
			f.Fatalf("a cancelled request: %v", err)
		}
		request = must(c.NewRequest(f.Context(), sale(f, payee, lifetime)))
		if _, err := c.AwaitRequest(f.Context(), request, chain.Final); !errors.Is(err, client.ErrRequestExpired) {
			f.Fatalf("a request that nobody pays: %v", err)
		}
	}
}

func TestAMembersTillIsServedFromTheSliceAndAStrangersByAParent(t *testing.T) {
	test(t, func(f *fixture) {
		c := f.client(f.start(nil, keeper).settled().URL)
		if f.trade(c, shop); f.askedParents(api.MethodRequest) != 0 {
			f.Fatal("a member's request went to a parent")
		}
		if f.trade(c, stranger); f.askedParents(api.MethodRequest) == 0 {
			f.Fatal("the node has answered for an account that it does not follow")
		}
		want, _, _ := f.Proposer.Account(f.Address(shop), chain.Final)
		if got := must(c.ProvenBalance(f.Context(), f.Address(shop))); got.Balance != want.Balance {
			f.Fatalf("the balance is %v, and not %v", got.Balance, want.Balance)
		}
	})
}

func TestWhatTheNodeCannotKnowIsNeverANo(t *testing.T) {
	test(t, func(f *fixture) {
		full := f.client(f.URLs()...)
		early, foreign := must(full.NewRequest(f.Context(), sale(f, shop, 5*time.Second))), must(full.NewRequest(f.Context(), sale(f, stranger, 5*time.Second)))
		ids := f.execute(early.Purchase(f.Address(shopper)), foreign.Purchase(f.Address(shopper)))
		time.Sleep(30 * time.Second)
		n := f.start(nil, keeper).current()
		f.execute(f.move(stranger, keeper)...)
		time.Sleep(time.Second)
		ask := func(want func(api.Payment, error) bool) {
			for i, request := range []chain.Request{early, foreign} {
				for method, params := range map[string]any{api.MethodRequest: api.RequestParams{Request: request}, api.MethodPayment: api.PaymentParams{ID: ids[i]}} {
					var answer api.Payment
					if err := n.call(method, params, &answer); !want(answer, err) {
						f.Errorf("%s %d: %+v, %v", method, i, answer, err)
					}
				}
			}
		}
		ask(func(answer api.Payment, _ error) bool { return answer.State == api.StateFinal })
		f.Nodes[0].Stop()
		f.Nodes[1].Stop()
		ask(func(_ api.Payment, err error) bool {
			refusal, ok := errors.AsType[*api.Error](err)
			return ok && refusal.Data.Retry == api.RetryElsewhere
		})
		for _, params := range []api.SubscribeParams{{}, {Share: &api.Share{Of: 2}}, {Accounts: []chain.Address{f.Address(shop), f.Address(shopper)}}} {
			f.wantCode(n.call(api.MethodSubscribe, params, nil), api.CodePruned)
		}
	})
}

// A method that reached for the ledger would crash the node.
func TestEveryMethodIsAnswered(t *testing.T) {
	test(t, func(f *fixture) {
		n := f.start(nil, keeper).current()
		var document struct {
			Methods []struct {
				Name string `json:"name"`
			} `json:"methods"`
		}
		if err := n.call(api.MethodDiscover, nil, &document); err != nil || len(document.Methods) < 15 {
			f.Fatal(document, err)
		}
		names := []string{"eth_subscribe", "eth_unsubscribe"}
		for _, method := range document.Methods {
			names = append(names, method.Name)
		}
		for name := range eth.Methods {
			names = append(names, name)
		}
		for _, name := range names {
			for _, params := range []any{nil, []string{"newHeads"}, map[string]bool{"history": true}, map[string]bool{"receipts": true}} {
				if err := n.call(name, params, new(json.RawMessage)); err != nil && !errors.As(err, new(*api.Error)) {
					f.Errorf("%s: %v", name, err)
				}
			}
		}
	})
}

// testPrivately gives the test a way to configure a node whose token covers the keeper and the shop.
func testPrivately(t *testing.T, run func(f *fixture, withToken func(*Config))) {
	folder := t.TempDir()
	groups := must(access.OpenGroups(folder))
	file := filepath.Join(t.TempDir(), "access.toml")
	_ = os.WriteFile(file, must(access.Entry{Name: "ours", Hash: access.HashOf("kestrel_ours"), Groups: []string{"ours"}}.Text()), 0o600) // Open would fail.
	_ = os.WriteFile(filepath.Join(folder, "ours.csv"), []byte("address\n"), 0o600)
	must(groups.Reload())
	private := rpc.Access{List: must(access.Open(file, groups)), Groups: groups, OpenToPayers: true}
	testIn(t, chain.LatestProtocol, private, func(f *fixture) {
		_ = os.WriteFile(filepath.Join(folder, "ours.csv"), fmt.Appendf(nil, "address\n%v\n%v\n%v\n", f.Address(keeper), f.Address(otherKeeper), f.Address(shop)), 0o600)
		must(groups.Reload())
		run(f, func(c *Config) { c.Token, c.Access = socket.Fixed("kestrel_ours"), private })
	})
}

func TestOnAPrivateNetwork(t *testing.T) {
	testPrivately(t, func(f *fixture, withToken func(*Config)) {
		n, prying := f.start(withToken, keeper).settled(), f.start(withToken, stranger)
		f.trade(f.client(n.URL), shop)

		staff := must(client.Connect(f.Context(), client.Config{URLs: []string{n.URL}, Token: "kestrel_ours", DialContext: f.DialContext}))
		defer staff.Close()
		must(staff.Balance(f.Context(), f.Address(shop), chain.Final))
		address := f.Address(shop)
		f.wantCode(n.call(api.MethodBalance, api.BalanceParams{Account: address}, nil), api.CodeForbidden)
		f.wantCode(n.call(api.MethodBalance, api.BalanceParams{Account: address, Logins: []string{"any"}}, nil), api.CodeUnauthorized)
		f.wantCode(n.call(api.MethodRecords, api.RecordsParams{Keys: []chain.RecordKey{chain.KeyringKey(address)}}, nil), api.CodeForbidden)
		f.wantCode(n.call(api.MethodSubscribe, api.SubscribeParams{Accounts: []chain.Address{address}}, nil), api.CodeForbidden)
		if !prying.status().AsOf.Stale {
			f.Fatal("a node follows a home that its token does not cover")
		}
	})
}

func TestAParentsFalseAnswersAreCaught(t *testing.T) {
	test(t, func(f *fixture) {
		n, full := f.start(nil, keeper).current(), f.client(f.URLs()...)
		request, unpaid := must(full.NewRequest(f.Context(), sale(f, stranger, 5*time.Second))), must(full.NewRequest(f.Context(), sale(f, stranger, 0)))
		ids := f.execute(request.Purchase(f.Address(shopper)), f.purchase(shopper, stranger))
		time.Sleep(10 * time.Second)
		conn := must(client.DialWith(f.Context(), f.Nodes[0].URL, client.Config{DialContext: f.DialContext}))
		defer conn.Close()
		var another api.Payment
		if err := conn.Call(f.Context(), api.MethodPayment, api.PaymentParams{ID: ids[1], Proof: true}, &another); err != nil {
			f.Fatal(err)
		}
		balance, record := must(full.ProvenBalance(f.Context(), f.Address(shop))), must(full.ProvenRecord(f.Context(), chain.HomeKey(f.Address(shop))))
		// The questions run against a copy of the node's chain, in which the answers must stay.
		time.Sleep(time.Second)
		for _, parent := range f.Nodes {
			parent.SetHealth(true, true)
		}
		time.Sleep(time.Second)
		n.stop()
		held := must(replica.OpenSliced(n.config.Genesis, store.New(n.config.Disk), n.config.Slices, replica.Options{}))
		held.Show(held.Head().Header.Seq)
		replay := func(params, answer any) error {
			_, err := (&question{chain: held.Sliced, current: func() bool { return true }, call: func(_ context.Context, _ string, _, result any) error {
				return client.Decode(must(json.Marshal(answer)), result)
			}}).ask(f.Context(), params)
			return err
		}
		ofBalance, ofRecord := &api.BalanceParams{Account: f.Address(shop)}, &api.RecordsParams{Keys: []chain.RecordKey{record.Records[0].Key}}
		if err := errors.Join(replay(ofBalance, balance), replay(ofRecord, record)); err != nil {
			f.Fatal(err)
		}
		richer, unproven, zero := balance, balance, balance
		richer.Balance, unproven.Proof, zero.Balance, record.Records[0].Owner = balance.Balance+1, nil, 0, f.Address(stranger)
		for i, err := range []error{replay(ofBalance, richer), replay(ofBalance, unproven), replay(ofBalance, zero), replay(ofRecord, record)} {
			if !errors.As(err, new(lie)) {
				f.Errorf("false state %d: %v", i, err)
			}
		}
		state := func(state api.State, id chain.ID) func(*api.Payment) {
			return func(p *api.Payment) { *p = api.Payment{ID: id, State: state, AsOf: p.AsOf} }
		}
		payment, asked := &api.PaymentParams{ID: ids[0]}, &api.RequestParams{Request: request}
		for name, c := range map[string]struct {
			params any
			lie    func(*api.Payment)
		}{
			"another amount":       {payment, func(p *api.Payment) { p.Receipt.Amount++ }},
			"another outcome":      {asked, func(p *api.Payment) { p.Receipt.Outcome, p.Receipt.Reason = chain.Declined, chain.InsufficientFunds }},
			"another place":        {payment, func(p *api.Payment) { p.Receipt.Block++ }},
			"no proof":             {payment, func(p *api.Payment) { p.Proof = nil }},
			"no receipt":           {asked, func(p *api.Payment) { p.Receipt = nil }},
			"too high a level":     {payment, func(p *api.Payment) { p.Proof.Certificate = nil }},
			"another purchase":     {payment, func(p *api.Payment) { *p = another }},
			"another's payment":    {&api.RequestParams{Request: unpaid}, func(p *api.Payment) { *p = another }},
			"an expired purchase":  {payment, state(api.StateExpired, ids[0])},
			"an expired request":   {asked, state(api.StateExpired, chain.ID{})},
			"a false cancellation": {asked, state(api.StateCancelled, ids[1])},
			"a made-up position":   {payment, func(p *api.Payment) { p.AsOf.Seq += 1000 }},
		} {
			for _, lying := range []bool{false, true} {
				calls := 0
				q := question{chain: held.Sliced, current: func() bool { return true }, call: func(ctx context.Context, method string, params, result any) error {
					err := conn.Call(ctx, method, params, result)
					if calls++; calls == 1 && lying {
						c.lie(result.(*api.Payment))
					}
					return err
				}}
				if answer, err := q.ask(f.Context(), c.params); (err != nil) != lying {
					f.Errorf("%s, lying %t: %+v, %v", name, lying, answer, err)
				}
			}
		}
	})
}

func TestSendsCostTheParentNoMoreThanTheyWouldFromAWallet(t *testing.T) {
	test(t, func(f *fixture) {
		var strict string
		f.BetweenSteps(func() { strict = f.Serve(f.NewNode(replica.Options{}), rpc.Limits{SourceRate: 200}).URL })
		n := f.start(func(c *Config) { c.Parents = []string{strict} }, keeper).current()
		send := func(payment *chain.Payment) (answer api.Payment) {
			if err := n.call(api.MethodSend, api.SendParams{Payment: payment.Append(nil)}, &answer); err != nil {
				f.Fatal(err)
			}
			return answer
		}
		var last chain.Payment
		for range 50 {
			if last = f.Signed(f.purchase(shopper, stranger))[0]; send(&last).State != api.StateAccepted {
				f.Fatal("a send was not accepted")
			}
		}
		time.Sleep(2 * time.Second)
		if again := send(&last); again.State != api.StateFinal || again.Receipt.ID != last.ID || again.Proof != nil {
			f.Fatalf("sent again: %+v", again)
		}
	})
}

// A till gives up on a node that says pruned, so a proof of absence that is only late must not end its wait.
func TestAnExpiryWithoutItsProofIsPrunedOnlyIfNoneCanCome(t *testing.T) {
	for code, want := range map[api.Code]api.Code{
		api.CodePruned: api.CodePruned, api.CodeInvalidParams: api.CodePruned, api.CodeNotFound: api.CodePruned,
		api.CodeBehind: api.CodeBehind, api.CodeOverloaded: api.CodeBehind, api.CodeRateLimited: api.CodeBehind, api.CodeCutOff: api.CodeBehind,
	} {
		(&fixture{T: t}).wantCode(unprovenNo(api.Errorf(code, "scripted")), want)
	}
}
