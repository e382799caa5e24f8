package sliced

import (
	"context"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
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
