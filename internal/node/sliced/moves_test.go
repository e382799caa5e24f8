package sliced

import (
	"context"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/state/store"
)

func TestAShopWaitsForTheNodeOfItsNewHomeToSeeTheMove(t *testing.T) {
	test(t, func(f *fixture) {
		old, hub := f.start(nil, keeper).current(), f.start(nil, otherKeeper).current()
		time.Sleep(5 * time.Second)
		next := f.start(func(c *Config) { c.Parents = []string{hub.URL} }, otherKeeper).current()
		b := f.follow(old.URL, next.URL)
		hub.stop()
		sales := append(f.execute(f.move(shop, otherKeeper)...), f.sellFor(2*time.Second)...)
		hub.run()
		b.await(sales...)
	})
}

func TestAShopCatchesUpOnTwoMovesAtStaleNodes(t *testing.T) {
	test(t, func(f *fixture) {
		first, second := f.start(nil, keeper).current(), f.start(nil, otherKeeper).current()
		c, from := f.client(first.URL, second.URL), first.status().Final.Seq+1
		for _, home := range []int{otherKeeper, keeper} {
			f.execute(f.move(shop, home)...)
			f.sellFor(time.Second)
		}
		last := first.status().Final.Seq
		f.Nodes[0].SetHealth(true, true)
		f.Nodes[1].SetHealth(true, true)
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(f.Context(), time.Minute)
		defer cancel()
		for event, err := range c.Follow(ctx, api.SubscribeParams{Accounts: []chain.Address{f.Address(shop)}, FromSeq: from}) {
			if err != nil {
				f.Fatal(err)
			} else if event.Type == api.EventPartial && event.Position.Seq == last {
				break
			}
		}
	})
}

func TestANodeOfAnotherHomeKeepsNoGapUntold(t *testing.T) {
	test(t, func(f *fixture) {
		own, other := f.start(nil, keeper).current(), f.start(nil, otherKeeper).current()
		b := f.follow(own.URL, other.URL)
		own.stop()
		time.Sleep(30 * time.Second)
		own.config.Disk = new(store.Memory)
		own.run()
		f.eventually("the shop is told of the gap", func() bool { return b.is(func() bool { return b.resets == 1 }) })
	})
}

func TestAShopThatMovedInAGapIsToldOfItAndGoesOn(t *testing.T) {
	test(t, func(f *fixture) {
		old, next := f.start(nil, keeper).current(), f.start(nil, otherKeeper).current()
		b := f.follow(old.URL, next.URL)
		old.stop()
		next.stop()
		// The new home's history begins before the move, and the old one's after it.
		for _, n := range []*running{next, old} {
			time.Sleep(15 * time.Second)
			n.config.Disk = new(store.Memory)
			if n.run(); n.current() == next {
				f.execute(f.move(shop, otherKeeper)...)
			}
		}
		sale := f.sell()
		f.eventually("the shop has the sale, and knows of the gap", func() bool { return b.is(func() bool { return b.shown[sale].Seq != 0 && b.resets > 0 }) })
	})
}

// Until its next commit, it can still read the headers that it has given up.
func TestANodeThatHasJustJumpedDoesNotJudgeAnOldCursor(t *testing.T) {
	test(t, func(f *fixture) {
		hub := f.start(nil, keeper).current()
		time.Sleep(5 * time.Second)
		n := f.start(func(c *Config) { c.Parents = []string{hub.URL} }, keeper).current()
		params, opened := api.SubscribeParams{Accounts: []chain.Address{f.Address(shop)}}, api.Subscription{}
		if err := n.call(api.MethodSubscribe, params, &opened); err != nil {
			f.Fatal(err)
		}
		hub.stop()
		f.execute(f.move(shop, otherKeeper)...)
		time.Sleep(15*time.Second + commitEvery/4)
		oldest := n.status().Oldest
		hub.config.Disk = new(store.Memory)
		hub.run()
		f.eventually("the node has jumped", func() bool { return n.status().Oldest > oldest })
		params.Cursor = opened.Cursor
		if err := n.call(api.MethodSubscribe, params, nil); err != nil {
			f.Fatal("it should have told of the gap:", err)
		}
	})
}

func TestARevocationAtANodeOfAnotherHomeIsIncomplete(t *testing.T) {
	test(t, func(f *fixture) { f.revokeTwoSales(false) })
}

func TestARevocationAcrossAMoveIsIncompleteAtBothHomes(t *testing.T) {
	test(t, func(f *fixture) { f.revokeTwoSales(true) })
}

// revokeTwoSales has the shop paid in two partial blocks, between which it may move. A subscriber that saw both hears of their revocation at each home.
func (f *fixture) revokeTwoSales(moves bool) {
	nodes := []*running{f.start(nil, keeper).current(), f.start(nil, otherKeeper).current()}
	params := api.SubscribeParams{Accounts: []chain.Address{f.Address(shop)}}
	first := []chain.Purchase{f.purchase(shopper, shop)}
	if moves {
		first = append(first, f.move(shop, otherKeeper)...)
	}
	second, fork := f.purchase(shopper, shop), nodes[0].status().AsOf.Seq+1
	f.eventually("a beat has just passed", func() bool { return nodes[0].status().AsOf.Seq == fork })
	f.BetweenSteps(func() {
		f.Proposer.LockAt(fork)
		f.Proposer.Propose(first...)
		f.Proposer.Propose(second)
		for _, parent := range f.Nodes {
			parent.Follow(f.Proposer)
		}
	})
	time.Sleep(10 * time.Millisecond)
	params.FromSeq = fork + 1
	seen := f.subscribe(f.Nodes[0].URL, params)
	for event := range seen {
		if params.Cursor, params.FromSeq = event.Cursor, 0; event.Position.Seq == fork+2 {
			break
		}
	}
	var revocations []<-chan api.Event
	if moves {
		revocations = append(revocations, f.subscribe(nodes[1].URL, params)) // This one is live at the rollback.
		time.Sleep(10 * time.Millisecond)
	}
	f.BetweenSteps(func() {
		f.Proposer.Fork(fork)
		f.Proposer.Propose()
	})
	time.Sleep(time.Second)
	for i, events := range append(revocations, f.subscribe(nodes[1].URL, params), f.subscribe(nodes[0].URL, params)) {
		event, whole := <-events, !moves && i == 1
		for event.Type == api.EventHeartbeat {
			event = <-events
		}
		if event.Type != api.EventRevoked || event.Incomplete == whole || whole && len(event.Receipts) != 2 {
			f.Errorf("subscriber %d got %q with %d receipts, and incomplete: %t", i, event.Type, len(event.Receipts), event.Incomplete)
		}
	}
}

func (f *fixture) subscribe(url string, params api.SubscribeParams) <-chan api.Event {
	conn, events := must(client.DialWith(f.Context(), url, client.Config{DialContext: f.DialContext})), make(chan api.Event, 1000)
	f.Cleanup(func() { conn.Close() })
	must(conn.Subscribe(f.Context(), params, func(event api.Event) { events <- event }))
	return events
}

// The shop moves to the node's home and sells, and both are revoked. The sale then executes again, in the slice of its old home.
func TestARevokedPurchaseThatExecutesInAnotherHomeIsNotCalledPending(t *testing.T) {
	test(t, func(f *fixture) {
		n := f.start(nil, otherKeeper).current()
		move, sale, fork := f.move(shop, otherKeeper), f.purchase(shopper, shop), n.status().AsOf.Seq+1
		f.eventually("a beat has just passed", func() bool { return n.status().AsOf.Seq == fork })
		f.BetweenSteps(func() {
			f.Proposer.LockAt(fork)
			f.Proposer.Propose(move...)
			f.Proposer.Propose(sale)
			for _, parent := range f.Nodes {
				parent.Follow(f.Proposer)
			}
		})
		time.Sleep(10 * time.Millisecond)
		ask := func(params api.PaymentParams) (answer api.Payment) {
			params.ID = f.ID(sale)
			if err := n.call(api.MethodPayment, params, &answer); err != nil {
				f.Error(err)
			}
			return answer
		}
		const timeout = 2 * time.Second
		shown, waited, began := ask(api.PaymentParams{}), make(chan api.Payment), time.Now()
		go func() { waited <- ask(api.PaymentParams{Wait: chain.Locked, TimeoutMS: int(timeout.Milliseconds())}) }()
		time.Sleep(10 * time.Millisecond)
		f.BetweenSteps(func() {
			f.Proposer.Fork(fork)
			f.Proposer.Propose(sale)
		})
		if answer := <-waited; answer.State.Level() < chain.Locked || time.Since(began) >= timeout {
			f.Errorf("a wait from before the revocation ends with %q, after %v", answer.State, time.Since(began))
		}
		if answer := ask(api.PaymentParams{Cursor: shown.Cursor}); answer.State != api.StateUnknown || !answer.Revoked {
			f.Errorf("with the cursor it is %q, and revoked: %t", answer.State, answer.Revoked)
		}
		if answer := ask(api.PaymentParams{}); answer.State.Level() < chain.Locked {
			f.Errorf("without the cursor it is %q", answer.State)
		}
		time.Sleep(timeout)
		if answer := ask(api.PaymentParams{}); answer.State != api.StateFinal {
			f.Errorf("without the cursor it is %q", answer.State)
		}
	})
}
