package rpc_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
)

func (f *fixture) requestOf(p chain.Purchase) chain.Request {
	return chain.Request{ChainID: f.Network.Network.ID, Payee: p.Payee, Amount: p.Amount, Reference: p.Reference, Expiry: p.Expiry, Salt: p.Salt}
}

func (f *fixture) newRequest(amount chain.Amount, salt byte) chain.Request {
	request := f.requestOf(f.Purchase(0, 1, amount))
	request.Salt, request.Expiry = chain.Salt{1, salt}, chain.ExpiryAt(f.Slot.Start().Add(50*time.Second))
	return request
}

func (f *fixture) askRequest(params api.RequestParams) outcome {
	return receive(f.t, f.begin(api.MethodRequest, params))
}

func stillWaits(t *testing.T, answer <-chan outcome) {
	t.Helper()
	time.Sleep(200 * time.Millisecond)
	synctest.Wait()
	select {
	case early := <-answer:
		t.Fatalf("the wait ended with %v", early)
	default:
	}
}

func TestAWaitForARequestEndsOnlyWithAPaymentOfAllItsTermsAtTheLevel(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		request := f.newRequest(5, 0)
		answer := f.begin(api.MethodRequest, api.RequestParams{Request: request, Wait: chain.Locked, Proof: true})
		cheap, other := request.Purchase(f.Address(0)), request.Purchase(f.Address(0))
		cheap.Amount, other.Reference = 4, "another order"
		f.node.Finalize(cheap, other)
		stillWaits(t, answer)
		seq := f.node.Propose(request.Purchase(f.Address(0))).Header.Seq
		stillWaits(t, answer)
		f.node.Fork(seq - 1)
		f.node.Finalize()
		stillWaits(t, answer)
		f.node.LockAt(f.node.Propose(request.Purchase(f.Address(2)), request.Purchase(f.Address(0))).Header.Seq)
		got := receive(t, answer)
		wantState(t, got, api.StateLocked)
		equal(t, got.Receipt.Payer, f.Address(2))
		equal(t, got.Proof != nil, true)
	})
}

func TestARequestsDeclinesAreToldOneByOneToThoseWhoAsk(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		request := f.newRequest(chaintest.Funds+1, 0)
		f.node.Finalize(request.Purchase(f.Address(0)), request.Purchase(f.Address(2)))
		wantState(t, f.askRequest(api.RequestParams{Request: request}), api.StatePending)
		params := api.RequestParams{Request: request, Wait: chain.Final, Declines: true}
		for _, payer := range []int{0, 2} {
			got := f.askRequest(params)
			equal(t, got.Receipt.Payer, f.Address(payer))
			equal(t, got.Scope, "")
			params.AfterDecline = got.ID
		}
		answer := f.begin(api.MethodRequest, params)
		stillWaits(t, answer)
		f.node.SetHealth(true, true)
		wantState(t, receive(t, answer), api.StateUnknown)
	})
}

func TestARequestIsNotCalledExpiredWithoutItsWholeLifetimeOrAllItsTerms(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		node, request := f.NewNode(replica.Options{Retain: 20, CheckpointEvery: 2}), f.newRequest(1, 0)
		node.Finalize(request.Purchase(f.Address(0)))
		for ; f.Slot <= request.Expiry.LastSlot(); f.Slot++ {
			node.Finalize()
		}
		f.conn = f.dial(f.Serve(node, rpc.Limits{}))
		wantError(t, f.askRequest(api.RequestParams{Request: request}).err, api.CodePruned, "")
		foreign, unsalted := request, request
		foreign.ChainID[0]++
		unsalted.Salt = chain.Salt{}
		wantError(t, f.askRequest(api.RequestParams{Request: foreign}).err, api.CodeWrongChain, "")
		wantError(t, f.askRequest(api.RequestParams{Request: unsalted}).err, api.CodeInvalidParams, "")
	})
}

// Tills that have waited throughout, and those that ask long afterwards, must hear what a reading of every receipt gives.
func TestAnswersAboutRequestsAgreeWithTheChainUnderRandomRevocations(t *testing.T) {
	for seed := range uint64(8) {
		memnet.Run(t, fmt.Sprint(seed), func(t *testing.T) {
			f, random := start(t, rpc.Limits{}), rand.New(rand.NewPCG(seed, 0))
			var requests []chain.Request
			var waits []<-chan outcome
			for salt := range byte(40) {
				requests = append(requests, f.newRequest(1+chain.Amount(salt%4/3)*chaintest.Funds, salt))
				waits = append(waits, f.begin(api.MethodRequest, api.RequestParams{Request: requests[salt], Wait: chain.Final, TimeoutMS: 30_000}))
			}
			attempt := func() chain.Purchase { return requests[random.IntN(40)].Purchase(f.Address(2 * random.IntN(2))) }
			for range 30 {
				seq := f.node.Propose(attempt(), attempt()).Header.Seq
				if time.Sleep(time.Duration(random.IntN(2)) * time.Millisecond); random.IntN(3) == 0 {
					f.node.Fork(seq - 1)
				}
				f.node.Finalize()
			}
			f.Slot += 1000
			last := f.node.Finalize().Header.Seq
			first := map[chain.Request]chain.ID{}
			for seq := range last {
				frame, err := f.node.Frame(seq + 1)
				must(t, err)
				for _, r := range frame.Receipts {
					if request := f.requestOf(r.Purchase); r.Outcome == chain.Paid && first[request] == (chain.ID{}) {
						first[request] = r.ID
					}
				}
			}
			equal(t, len(first) > 10, true)
			for i, request := range requests {
				for _, got := range []outcome{receive(t, waits[i]), f.askRequest(api.RequestParams{Request: request})} {
					must(t, got.err)
					equal(t, got.ID, first[request])
					equal(t, got.State == api.StateExpired, got.ID == chain.ID{})
				}
			}
		})
	}
}

func TestAGapInTheHistoryHidesOnlyTheRequestsWhoseLifetimeItCuts(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		paid, cut := f.newRequest(5, 0), f.newRequest(5, 1)
		paid.Expiry = chain.ExpiryAt(f.Slot.Start().Add(2 * time.Second))
		f.node.Finalize(paid.Purchase(f.Address(0)))
		for range 20 {
			f.node.Finalize()
		}
		source := f.NewNode(replica.Options{})
		source.Follow(f.node.Node)
		source.Finalize(cut.Purchase(f.Address(0)))
		for range 400 {
			source.Finalize()
		}
		must(t, f.node.RestoreFrom(source))
		f.node.Follow(source)
		wantError(t, f.askRequest(api.RequestParams{Request: cut}).err, api.CodePruned, "")
		wantState(t, f.askRequest(api.RequestParams{Request: paid}), api.StateFinal)
	})
}
