//go:build !race

package validator

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/protocol/lane"
	"kestrel/internal/state/store"
)

// reopen restarts a validator, for the test to reach into.
func (n *network) reopen(v int) *node {
	n.stop(v)
	opened := n.open(v)
	ctx, stop := context.WithCancel(n.t.Context())
	ended := make(chan error, 1)
	go func() { ended <- errors.Join(opened.serve(ctx), opened.daemon.Close()) }()
	n.t.Cleanup(func() { stop(); must(0, <-ended) })
	return opened
}

// crowd returns a lane's sub-blocks with so many payments, whose references are as long as can be. Their payer has not signed them.
func (n *network) crowd(owner chain.Validator, lastSlot chain.Slot, payments int) (subs []*chain.SubBlock) {
	for i := range payments {
		if i%lane.LargestCut == 0 {
			subs = append(subs, &chain.SubBlock{Chain: n.Genesis.Network.ID, Lane: owner, Mark: chain.Mark{Epoch: 1, Number: uint64(len(subs) + 1)}, LastSlot: lastSlot})
		}
		purchase := n.purchase()
		purchase.Amount, purchase.Reference = 1, fmt.Sprintf("%*s", chain.MaxReference, purchase.Reference)
		payment := purchase.Unsigned(n.Genesis.Network.ID, owner, 0)
		payment.Key = n.AccountKeys[0].Public()
		subs[len(subs)-1].Payments = append(subs[len(subs)-1].Payments, payment)
	}
	for _, sub := range subs {
		sub.Sign(n.ValidatorKeys[owner])
	}
	return subs
}

// More is due than fits. One validator proposes it and one votes, a read node and its subscriber follow, and the third validator fetches it afterwards.
// The race detector would take gigabytes for it.
func TestAFullPartialBlockReachesEveryone(t *testing.T) {
	memnet.Test(t, testFullPartialBlock)
}

func testFullPartialBlock(t *testing.T) {
	const most = 1 << 16 // Validators of 0.4.0 vote for no more.
	n := newNetwork(t, 3)
	n.pay(0, 0)
	other := n.reopen(1)
	time.Sleep(5 * time.Second)
	first := n.reopen(0)
	n.pay(2, 0)
	n.stop(2)
	n.members[0].url = "http://" + first.Listener.Addr().String()
	url, _ := n.startReader()
	time.Sleep(5 * time.Second)
	shop, from := n.connect(url), first.replica.Tips().Final.Seq

	time.Sleep(time.Until((first.replica.Tip(chain.Provisional).Slot + 2).Start().Add(-chain.PartialInterval / 2)))
	subs := n.crowd(2, chain.SlotAt(time.Now()), most+lane.LargestCut)
	for _, v := range []*node{first, other} {
		v.post(func() {
			for _, sub := range subs {
				v.core.AddSubBlock(lane.Recalled(sub))
			}
		})
	}
	var seq uint64
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for event, err := range shop.Follow(ctx, api.SubscribeParams{FromSeq: from, Accounts: []chain.Address{n.Address(1)}}) {
		if n.check(err); len(event.Receipts) == 0 {
			continue
		}
		if seq = event.Position.Seq; len(event.Receipts) != most || event.Receipts[most-1].Outcome != chain.Paid {
			t.Fatalf("the subscriber got %d receipts, of which the last is %+v", len(event.Receipts), event.Receipts[len(event.Receipts)-1])
		}
		break
	}
	late := n.reopen(2)
	n.eventually(func() error {
		if whole, _ := late.store.Get(store.Wholes, seq); len(whole) < most*200 {
			return fmt.Errorf("the late validator has %d bytes of partial block %d", len(whole), seq)
		}
		return nil
	})
}
