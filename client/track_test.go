package client_test

import (
	"errors"
	"fmt"
	"iter"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
)

// inBothModes runs a test with a client that hedges, as it does by default, and with one that does not.
// A slow machine can cause a hedge at any time before the first receipt, so the test must allow for extra sends.
func inBothModes(t *testing.T, nodes int, test func(*fixture)) {
	t.Parallel()
	memnet.Run(t, "hedging", func(t *testing.T) { test(startIn(t, chain.LatestProtocol, nodes)) })
	memnet.Run(t, "not hedging", func(t *testing.T) { test(startIn(t, chain.LatestProtocol, nodes).withoutHedging()) })
}

// track tracks a purchase on a chain that only the test writes. The function that it
// returns checks the next step, such as "provisional 1" or "revoked 1" with the receipt's seq.
func (f *fixture) track(purchase client.Purchase) (expect func(step string)) {
	for _, node := range f.Nodes {
		node.Intercept(func(_ *chain.Payment, r reply) { r(api.Acceptance{LastSlot: purchase.Expiry.LastSlot()}, nil) })
	}
	next, stop := iter.Pull2(f.Track(f.ctx, f.AccountKeys[0], purchase))
	f.t.Cleanup(stop)
	return func(step string) {
		f.t.Helper()
		progress, err, _ := next()
		switch {
		case errors.Is(err, client.ErrDeclined), errors.Is(err, client.ErrExpired):
			equal(f.t, err.Error(), step)
		case err != nil:
			f.t.Fatalf("got %v, want %s", err, step)
		case progress.Revoked != nil:
			equal(f.t, fmt.Sprint("revoked ", progress.Revoked.Seq), step)
			equal(f.t, progress.Receipt, client.Receipt{})
		default:
			equal(f.t, fmt.Sprint(progress.Level, " ", progress.Seq), step)
		}
	}
}

// trackFromFirstNode is track for two nodes. It returns once the client has a provisional receipt that only node 0 holds.
// Until then node 1 is stale, so that a client that hedges to it comes back.
func (f *fixture) trackFromFirstNode(purchase client.Purchase) (expect func(step string)) {
	f.Nodes[1].SetHealth(true, true)
	expect = f.track(purchase)
	f.Nodes[0].Propose(purchase.Purchase)
	expect("provisional 1")
	f.Nodes[1].SetHealth(true, false)
	return expect
}

func TestTrackReportsEachRevocationAndWhatFollows(t *testing.T) {
	inBothModes(t, 1, func(f *fixture) {
		node, purchase := f.Nodes[0], f.prepare(1, 30*time.Second)
		expect := f.track(purchase)
		node.Propose(purchase.Purchase)
		expect("provisional 1")
		node.Fork(0)
		expect("revoked 1")
		node.Propose()
		node.Propose(purchase.Purchase)
		expect("provisional 2")
		node.Fork(1)
		node.Propose(purchase.Purchase) // It is back in the same place before the client asks.
		expect("revoked 2")
		expect("provisional 2")
		node.LockAt(2)
		expect("locked 2")
		node.Finalize()
		expect("final 2")
	})
}

func TestTrackReportsARevocationBeforeEveryEnding(t *testing.T) {
	for ending, write := range map[string]func(*fixture, chain.Purchase){
		"final 1": func(f *fixture, p chain.Purchase) { f.Nodes[0].Finalize(p) },
		"declined: the payer has too little": func(f *fixture, p chain.Purchase) {
			f.Nodes[0].Finalize(f.Purchase(0, 2, chaintest.Funds), p)
		},
		client.ErrExpired.Error(): func(f *fixture, p chain.Purchase) {
			f.Slot = p.Expiry.LastSlot() + 1
			f.Nodes[0].Finalize()
			keepFinalizing(f.t, f.Nodes[0])
		},
	} {
		t.Run(ending, func(t *testing.T) {
			inBothModes(t, 1, func(f *fixture) {
				purchase := f.prepare(1, 30*time.Second)
				expect := f.track(purchase)
				f.Nodes[0].Propose(purchase.Purchase)
				expect("provisional 1")
				f.Nodes[0].Fork(0)
				write(f, purchase.Purchase)
				expect("revoked 1")
				expect(ending)
			})
		})
	}
}

func TestTrackHearsOfARevocationFromAnotherNode(t *testing.T) {
	inBothModes(t, 2, func(f *fixture) {
		purchase := f.prepare(1, 30*time.Second)
		expect := f.trackFromFirstNode(purchase)
		f.Nodes[0].SetHealth(true, true)
		f.Nodes[1].Fork(0)
		f.Nodes[1].Propose()
		expect("revoked 1")
	})
}

func TestTrackDoesNotTakeANodeThatIsBehindForARevocation(t *testing.T) {
	inBothModes(t, 2, func(f *fixture) {
		purchase := f.prepare(1, 30*time.Second)
		expect := f.trackFromFirstNode(purchase)
		f.Nodes[0].Stop()
		f.Nodes[0].Finalize()
		time.Sleep(time.Second) // for a hedge that is under way
		// Node 1 calls the purchase pending until it catches up. A resend would hold up the news while its signer waits.
		f.Nodes[1].Intercept(func(*chain.Payment, reply) { f.t.Error("a purchase that is on show was sent again") })
		time.AfterFunc(2*time.Second, func() { f.Nodes[1].Follow(f.Nodes[0].Node) })
		expect("final 1")
	})
}
