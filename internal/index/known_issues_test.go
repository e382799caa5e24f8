package index_test

import (
	"net/http"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/index"
	"kestrel/internal/lab/knownissue"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/ancestry"
	"kestrel/internal/state/replica"
)

// owingAFinalPayment returns an index whose shop has so far failed to take a message.
func (f *fixture) owingAFinalPayment() (*service, *receiver) {
	f.node.Finalize()
	s, shop := f.start().catchUp(), f.newReceiver()
	shop.answer(http.StatusServiceUnavailable)
	s.addEndpoint(shop, f.Address(1), chain.Final)
	f.node.Finalize(f.Purchase(0, 1, 100))
	shop.await(1)
	return s, shop
}

func (r *receiver) hearsNoMore() bool {
	time.Sleep(6 * time.Second)
	before := len(r.all())
	time.Sleep(10 * time.Second)
	return len(r.all()) == before
}

func TestKnownIssueAHaltHoldsTheWebhooksOfFinalPayments(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		s, shop := f.owingAFinalPayment()
		f.node.SetHealth(true, true)
		knownissue.Expect(t, "the retries stop", shop.hearsNoMore())

		must(0, s.stop())
		must(f.sql().Exec("UPDATE progress SET running = 1"))
		s = f.start()
		time.Sleep(time.Second)
		_, failure := try[any](s, "/v1/payments")
		knownissue.Expect(t, "after a crash it answers nothing", failure != nil && failure.Reason == api.IndexBehind)
	})
}

func TestKnownIssueAGapBesideADeadNodeHoldsWebhooks(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		s, shop := f.owingAFinalPayment()
		f.restartWithAGap(s)
		knownissue.Expect(t, "the retries stop, although the payment stands", shop.hearsNoMore())
	})
}

func TestKnownIssueAnIndexHalfASecondAwayIsStaleAtProvisional(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		f.node.Finalize()
		s := f.start(f.at(510 * time.Millisecond)).catchUp()
		knownissue.Expect(t, "it is stale", get[api.IndexStatus](s, "/v1/status?level=provisional").AsOf.Stale)
	})
}

func TestKnownIssueARefundFromBeforeVersion5OfASkippedPaymentCountsAsAPayment(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		sale, refund := f.Purchase(0, 1, 5), f.Purchase(1, 0, 5)
		refund.Refunds, refund.Salt = f.ID(sale), chain.Salt{}
		f.node.Finalize(sale)
		f.node.Propose(refund)
		s := f.start(func(c *index.Config) { c.SkipPast = true }).catchUp()
		knownissue.Expect(t, "it is no refund", !get[api.PaymentAnswer](s, "/v1/payments/%v?level=provisional", f.ID(refund)).Payment.IsRefund)
	})
}

// restartWithAGap leaves an index one dead node, and one that has neither the history that it needs nor the hashes of its rows.
func (f *fixture) restartWithAGap(s *service) *service {
	must(0, s.stop())
	ahead, emptied := f.NewNode(replica.Options{CheckpointEvery: 4}), f.NewNode(replica.Options{})
	ahead.Follow(f.node.Node)
	for range 2 * ancestry.Width {
		ahead.Finalize()
		ahead.Settle()
	}
	must(0, emptied.RestoreFrom(ahead))
	f.node.Stop()
	return f.start(following(f.node, f.Serve(emptied, rpc.Limits{})))
}
