package index_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/index"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
)

// succeed makes the fixture that of the successor of a node's chain. It returns the settings with which an index adopts that.
func (f *fixture) succeed(from *rpctest.Node) func(*index.Config) {
	f.Cluster = f.Successor(from.Node)
	f.t.Cleanup(f.Close)
	f.node = f.Nodes[0]
	must(0, from.Succeed(f.Network.Network))
	return func(c *index.Config) {
		c.Nodes.ChainID, c.Nodes.ParentURLs = f.Network.Network.ID, append(c.Nodes.ParentURLs, from.URL)
	}
}

// kept returns the payments of a node's chain, as an index shows them once it has adopted the successor.
func (f *fixture) kept(node *rpctest.Node) []api.IndexedPayment {
	all := (&fixture{node: node}).payments()
	for i := range all {
		all[i].Level, all[i].ChainID = chain.Final, node.Network().ID
	}
	return all
}

func (s *service) awaitChain() *service {
	s.awaitStatus("it has adopted the successor", func(status api.IndexStatus) bool {
		return status.ChainID == s.f.Network.Network.ID && !status.AsOf.Stale
	})
	return s
}

func TestAnIndexSavesTheEndAndHoldsEverythingUntilItIsToldToAdopt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		f.node.Finalize()
		s, shop, paid := f.start().catchUp(), f.newReceiver(), f.Purchase(0, 1, 100)
		id := f.ID(paid)
		shop.answer(http.StatusServiceUnavailable)
		s.addEndpoint(shop, paid.Payee, chain.Final)
		f.node.Finalize(paid)
		shop.await(1)
		runsOn := f.otherSide()
		expectEnded := func(successor chain.Hash) {
			t.Helper()
			time.Sleep(3 * time.Second)
			before := len(shop.all())
			time.Sleep(3 * time.Second)
			_, err := s.client(token).Payment(t.Context(), id, chain.Final)
			if status := get[api.IndexStatus](s, "/v1/status"); !errors.Is(err, client.ErrEnded) || !status.Ended || status.Successor != successor || len(shop.all()) != before {
				t.Fatalf("it answers %v, has sent %d webhooks, and has the status %+v", err, len(shop.all())-before, status)
			}
			_ = s.stop()
		}
		must(0, f.node.EndChain())
		expectEnded(chain.Hash{})

		s = f.start(following(runsOn), func(c *index.Config) { c.ConflictFile = "" })
		runsOn.Finalize()
		expectEnded(chain.Hash{})

		adopting := f.succeed(f.node)
		f.node.Finalize()
		s = f.start()
		expectEnded(f.Network.Network.ID)

		shop.answer(http.StatusOK)
		s = f.start(adopting, func(c *index.Config) { c.Nodes.ParentURLs = nil }).awaitChain() // It has the base, so it needs no old node.
		s.drain(shop)
		_ = s.stop()
		must(f.start().awaitChain().client(token).Payment(t.Context(), id, chain.Final))
	})
}

func TestAnIndexThatAdoptsEndsWithTheKeptPaymentsAndSoDoItsShops(t *testing.T) {
	for seed := range uint64(24) {
		memnet.Run(t, fmt.Sprint(seed), func(t *testing.T) { adoptAtRandom(t, newFixture(t, "sqlite", memnet.New()), seed) })
	}
}

func TestAnIndexAdoptsOnPostgreSQL(t *testing.T) {
	onTheRealClock(t, "postgres", func(t *testing.T, f *fixture) { adoptAtRandom(t, f, 1) })
}

// adoptAtRandom takes an index through two successions. Each time it is behind the base, beyond it, or on the other side of a fork.
func adoptAtRandom(t *testing.T, f *fixture, seed uint64) {
	draw, payee := rand.New(rand.NewPCG(seed, 0)), f.Address(1)
	settings := []func(*index.Config){func(c *index.Config) {
		if seed%2 == 0 {
			c.Scope.Accounts = []chain.Address{payee}
		}
	}}
	f.node.Finalize()
	s, shops := f.start(settings...).catchUp(), []*receiver{f.newReceiver(), f.newReceiver()}
	s.addEndpoint(shops[0], payee, chain.Final)
	s.addEndpoint(shops[1], payee, chain.Provisional)
	grow := func(node *rpctest.Node, shared ...chain.Purchase) {
		for range draw.IntN(3) {
			for range draw.IntN(25) {
				shared = append(shared, f.Purchase(0, 1, chain.Amount(1+draw.IntN(99))))
			}
			node.Finalize(shared...)
			shared = nil
			for range 110 * (draw.IntN(4) / 3) { // enough for an index of some accounts to forget empty blocks
				node.Finalize()
			}
		}
	}
	var want, followed []api.IndexedPayment
	for range 2 {
		grow(f.node)
		chosen, shared := f.otherSide(), f.Purchase(0, 1, 1000)
		slot := f.Slot
		grow(f.node, shared)
		f.Slot, slot = slot, f.Slot
		grow(chosen, shared)
		if draw.IntN(2) == 0 {
			chosen.Propose(f.Purchase(0, 1, 7))
		}
		if f.Slot = max(f.Slot, slot); draw.IntN(2) == 0 {
			f.node.Propose(f.Purchase(0, 1, 9))
		}
		s.drain(shops[1])
		time.Sleep(1100 * time.Millisecond) // for the totals to be saved
		want, followed = append(want, f.kept(chosen)...), append(followed, f.payments()...)
		_ = s.stop()
		settings = append(settings, f.succeed(chosen))
		f.Slot += 2
		f.node.Finalize(f.Purchase(0, 1, 3))
		s = f.start(settings...).awaitChain().catchUp()
	}
	want = append(want, f.payments()...)
	expect(t, "the history", s.list("/v1/accounts/%v/payments?order=asc&limit=7", payee), want)
	isKept := func(id chain.ID) bool {
		return slices.ContainsFunc(want, func(p api.IndexedPayment) bool { return p.ID == id })
	}
	for _, p := range followed {
		if _, err := s.client(token).Payment(t.Context(), p.ID, chain.Final); errors.Is(err, client.ErrLost) != (p.Level == chain.Final && !isKept(p.ID)) {
			t.Errorf("a %v payment gives %v", p.Level, err)
		}
	}
	for _, shop := range shops {
		s.drain(shop)
		believed := shop.believed()
		if len(believed) != len(want) || slices.ContainsFunc(believed, func(id chain.ID) bool { return !isKept(id) }) {
			t.Errorf("the %v shop believes in %d payments, and %d are kept", shop.endpoint.Level, len(believed), len(want))
		}
	}
	day, count := f.Slot.Start().UTC(), uint64(0)
	days := client.Days{From: day.AddDate(0, 0, -1).Format(time.DateOnly), To: day.Format(time.DateOnly)}
	for _, day := range must(s.client(token).DailyTotals(insisting(t.Context()), payee, days)).Days {
		count += day.In.Count
	}
	if block := get[api.BlockAnswer](s, "/v1/blocks/1").Block; count != uint64(len(want)) || block.Hash != f.node.Tips().Final.Hash {
		t.Errorf("the totals count %d of %d payments, and block 1 is %+v", count, len(want), block)
	}

	f.source, f.conflictFile = filepath.Join(t.TempDir(), "new.db"), ""
	expect(t, "a new database", f.start(settings...).awaitChain().catchUp().list("/v1/payments?order=asc&limit=1000"), want)
}

// believed returns the payments that a shop holds for paid, if it drops repeated messages and lets the highest sequence win.
func (r *receiver) believed() (paid []chain.ID) {
	var messages []request
	for _, got := range r.all() {
		if !slices.ContainsFunc(messages, func(first request) bool { return first.id == got.id }) {
			messages = append(messages, got)
		}
	}
	slices.SortFunc(messages, func(a, b request) int { return int(a.Sequence) - int(b.Sequence) })
	for _, m := range messages {
		if paid = slices.DeleteFunc(paid, func(id chain.ID) bool { return id == m.PaymentID() }); m.Payment != nil {
			paid = append(paid, m.PaymentID())
		}
	}
	return paid
}

func TestRefundsStayWithinAPaymentAcrossBothChains(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		ctx, parent, key := t.Context(), f.Network.Network.ID, f.AccountKeys[1]
		sale, lost := f.Purchase(0, 1, 100), f.Purchase(0, 1, 50)
		sale.Salt, lost.Salt = chain.Salt{1}, chain.Salt{1}
		refundOf := func(amount chain.Amount, name string) chain.Purchase {
			refund := f.Purchase(1, 0, amount)
			refund.Refunds, refund.Reference, refund.Salt = sale.ID(parent), name, chain.Salt{7: byte(amount)}
			return refund
		}
		f.node.Finalize(sale)
		f.node.Finalize(refundOf(30, "kept"))
		chosen := f.otherSide()
		chosen.Finalize(refundOf(10, "on the other side"))
		f.node.Finalize(lost, refundOf(20, "lost"))
		_ = f.start().catchUp().stop()
		adopting := f.succeed(chosen)
		time.Sleep(time.Hour)
		f.Run()
		x := f.start(adopting).awaitChain().client(token)
		c := must(client.Connect(ctx, client.Config{URLs: f.URLs(), ChainID: f.Network.Network.ID, DialContext: f.DialContext}))
		defer c.Close()
		for _, step := range []struct {
			client.Refund
			want chain.Amount
			err  error
		}{
			{client.Refund{Payment: sale.ID(parent), Amount: 30, Reference: "kept"}, 30, nil},
			{client.Refund{Payment: sale.ID(parent), Amount: 61, Reference: "more"}, 0, client.ErrExceedsPayment},
			{client.Refund{Payment: sale.ID(parent), Amount: 20, Reference: "lost"}, 20, nil},
			{client.Refund{Payment: sale.ID(parent), All: true}, 40, nil},
			{client.Refund{Payment: lost.ID(parent), All: true}, 0, client.ErrNotRefundable},
		} {
			if receipt, err := c.Refund(ctx, key, x, step.Refund, chain.Final); !errors.Is(err, step.err) || receipt.Amount != step.want {
				t.Errorf("%+v gives back %v: %v", step.Refund, receipt.Amount, err)
			}
		}

		stateAt := func(x *client.Index, p chain.Purchase) (string, error) {
			status, err := x.RequestStatus(ctx, chain.Request{ChainID: parent, Payee: p.Payee, Amount: p.Amount, Reference: p.Reference, Expiry: p.Expiry, Salt: p.Salt}, chain.Final)
			return status.State, err
		}
		if kept, lost := must(stateAt(x, sale)), must(stateAt(x, lost)); kept != api.RequestPaid || lost != api.RequestExpired {
			t.Errorf("the kept request is %s, and the lost one %s", kept, lost)
		}
		f.source, f.conflictFile = filepath.Join(t.TempDir(), "new.db"), ""
		orphan := f.start(adopting, func(c *index.Config) { c.Nodes.ParentURLs = nil }).awaitChain()
		if state, err := stateAt(orphan.client(token), sale); err == nil {
			t.Errorf("an index that never saw the ended chain calls its request %s", state)
		}
	})
}
