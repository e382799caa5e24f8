package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
)

func TestPayNeverPassesOffARivalRefundAsItsOwn(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		f.Run()
		first := f.prepare(5, 50*time.Second)
		first.Refunds, first.Salt = f.prepare(8, 0).ID(), chain.Salt{}
		rival := first
		rival.Amount = 6
		_, err := f.PayRefund(f.ctx, f.AccountKeys[0], first, chain.Locked)
		must(t, err)
		_, err = f.PayRefund(f.ctx, f.AccountKeys[0], rival, chain.Provisional)
		if lost, ok := errors.AsType[*client.SupersededError](err); !ok || lost.By.Purchase != first.Purchase {
			t.Fatalf("got %v, want word of the first refund", err)
		}
	})
}

func TestARefundThatIsBuiltByHandIsNotSent(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startIn(t, chain.LatestProtocol, 1)
		f.Run()
		refund := f.prepare(5, 0)
		refund.Refunds, refund.Salt = f.prepare(8, 0).ID(), chain.Salt{}
		if _, err := f.pay(refund, chain.Final); err == nil {
			t.Error("Pay took it")
		}
		for _, err := range f.TrackTo(f.ctx, f.AccountKeys[0], refund, chain.Final) {
			if err == nil {
				t.Error("TrackTo took it")
			}
		}
		if _, err := f.Await(f.ctx, refund.ID(), chain.Final); !errors.Is(err, client.ErrExpired) {
			t.Errorf("got %v, want it to expire unsent", err)
		}
	})
}

// These shops are on a chain from before version 5. Package index has the tests of later refunds, which need a real index.

// A shop is account 1, which account 0 has paid 10. Its chain makes a final block of each payment, and otherwise
// stands still. Its index is a stand-in that a test can hold back, and gives one refund to a page.
type shop struct {
	*fixture
	sale  chain.ID
	index *client.Index

	mu sync.Mutex
	// settled is the chain's receipts, and indexed how many of them the index has, up to the slot indexedTo.
	settled   []api.IndexedPayment
	indexed   int
	indexedTo chain.Slot
	lagging   bool
	// onQuery is called after the index has answered for a payment's refunds.
	onQuery func()
	// alter changes each answer before it is given.
	alter func(answer any) any
}

func openShop(t *testing.T) *shop {
	s := &shop{fixture: start(t, 1), onQuery: func() {}, alter: func(answer any) any { return answer }}
	s.Slot += 60 - s.Slot%60 // the start of a window
	sale := s.Purchase(0, 1, 10)
	s.sale = s.ID(sale)
	s.finalize(sale)
	s.Nodes[0].Intercept(func(p *chain.Payment, r reply) {
		r(api.Acceptance{Lane: p.Lane, LastSlot: s.finalize(p.Purchase)}, nil)
	})
	mux := http.NewServeMux()
	mux.HandleFunc("/v1/status", s.serveIndex)
	mux.HandleFunc("/v1/payments/{id}", s.serveIndex)
	mux.HandleFunc("/v1/payments/{id}/refunds", s.serveIndex)
	mux.HandleFunc("/v1/accounts/", func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusNotFound)
		_ = json.MarshalWrite(w, api.IndexFailure{Error: &api.IndexError{Reason: api.IndexNotHeld}})
	})
	server := s.net.Server(mux)
	t.Cleanup(server.Close)
	s.index = &client.Index{URL: server.URL, HTTP: s.net.Client()}
	return s
}

func (s *shop) finalize(purchases ...chain.Purchase) chain.Slot {
	s.mu.Lock()
	defer s.mu.Unlock()
	block := s.Nodes[0].Finalize(purchases...)
	for _, receipt := range block.Receipts {
		if receipt.Outcome.Settles() {
			isRefund := slices.ContainsFunc(s.settled, func(p api.IndexedPayment) bool { return receipt.Reverses(&p.Receipt.Receipt) })
			s.settled = append(s.settled, api.IndexedPayment{Receipt: api.Receipt{Receipt: receipt}, Level: chain.Final, IsRefund: isRefund})
		}
	}
	if !s.lagging {
		s.indexed, s.indexedTo = len(s.settled), block.Header.Slot
	}
	return block.Header.Slot
}

// lag stops the index where it is, or lets it catch up.
func (s *shop) lag(lagging bool) {
	s.mu.Lock()
	s.lagging = lagging
	s.mu.Unlock()
	s.finalize()
}

func (s *shop) skip(d time.Duration) {
	s.mu.Lock()
	s.Slot += chain.Slot(d / chain.SlotDuration)
	s.mu.Unlock()
	s.finalize()
}

func (s *shop) serveIndex(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	held, asOf, onQuery := slices.Clone(s.settled[:s.indexed]), api.IndexAsOf{FinalTime: api.TimeOf(s.indexedTo)}, s.onQuery
	s.mu.Unlock()
	i := slices.IndexFunc(held, func(p api.IndexedPayment) bool { return p.ID.String() == r.PathValue("id") })
	var answer any
	switch {
	case r.Pattern == "/v1/status":
		answer = api.IndexStatus{ChainID: s.Genesis.Network.ID, AsOf: asOf}
	case i < 0:
		w.WriteHeader(http.StatusNotFound)
		answer = api.IndexFailure{Error: &api.IndexError{Reason: api.IndexNotFound}, AsOf: &asOf}
		defer onQuery()
	case r.Pattern == "/v1/payments/{id}":
		answer = api.PaymentAnswer{Payment: held[i], AsOf: asOf}
	default:
		original, page := held[i], api.PaymentPage{AsOf: asOf}
		all := slices.DeleteFunc(held, func(p api.IndexedPayment) bool { return p.Refunds != original.ID })
		first := len(r.FormValue("page"))
		if page.Payments = all[first:]; len(page.Payments) > 1 {
			page.Payments, page.Next = page.Payments[:1], r.FormValue("page")+"x"
		}
		answer = api.RefundPage{PaymentPage: page, Payment: original}
		defer onQuery()
	}
	if err := json.MarshalWrite(w, s.alter(answer)); err != nil {
		s.t.Log(err)
	}
}

// afterQueries acts once the index has been asked so many times more.
func (s *shop) afterQueries(n int, act func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.onQuery = func() {
		s.mu.Lock()
		n--
		due := n == 0
		s.mu.Unlock()
		if due {
			act()
		}
	}
}

// refund uses a client of its own, as another till or a restarted one would. An amount of 0 asks for all that is left.
func (s *shop) refund(amount chain.Amount, reference string) (client.Receipt, error) {
	till, err := client.Connect(s.ctx, client.Config{DialContext: s.DialContext, URLs: s.URLs()})
	if err != nil {
		return client.Receipt{}, err
	}
	defer till.Close()
	return till.Refund(s.ctx, s.AccountKeys[1], s.index, client.Refund{Payment: s.sale, Amount: amount, All: amount == 0, Reference: reference}, chain.Final)
}

func (s *shop) expect(amount chain.Amount, reference string, want error) client.Receipt {
	s.t.Helper()
	receipt, err := s.refund(amount, reference)
	if !errors.Is(err, want) {
		s.t.Fatalf("refunding %d as %q: got %v, want %v", amount, reference, err, want)
	}
	return receipt
}

// expectRefunded checks by the customer's balance how much has been given back.
func (s *shop) expectRefunded(amount chain.Amount) {
	s.t.Helper()
	balance, err := s.Balance(s.ctx, s.Address(0), chain.Final)
	must(s.t, err)
	equal(s.t, balance.Balance+10-chaintest.Funds, amount)
}

func TestRefundsStayWithinThePaymentWhetherOrNotTheIndexHasSeenThem(t *testing.T) {
	for _, lagging := range []bool{false, true} {
		memnet.Run(t, fmt.Sprint("lagging=", lagging), func(t *testing.T) {
			s := openShop(t)
			s.lag(lagging)
			first := s.expect(3, "cake", nil)
			s.expect(3, "tea", nil)
			equal(t, s.expect(3, "cake", nil).ID, first.ID)
			s.expect(4, "cake", client.ErrReferenceUsed)
			s.expect(0, "cake", client.ErrReferenceUsed)
			s.expect(5, "soup", client.ErrExceedsPayment)
			s.expectRefunded(6)
			equal(t, s.expect(0, "", nil).Amount, 4)
			equal(t, s.expect(0, "", nil).Amount, 4)
			s.expect(0, "once more", client.ErrExceedsPayment)
			s.expectRefunded(10)
		})
	}
}

func TestARefundIsSafeToRetryAfterTheLedgerHasForgottenIt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		s := openShop(t)
		first := s.expect(3, "cake", nil)
		s.skip(24 * time.Hour)
		equal(t, s.expect(3, "cake", nil).ID, first.ID)
		s.expectRefunded(3)
	})
}

func TestALateRetryWaitsForAnIndexThatHasNotSeenTheFirstTry(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		s := openShop(t)
		s.lag(true)
		first := s.expect(3, "cake", nil)
		s.skip(time.Hour)
		s.afterQueries(3, func() { s.lag(false) })
		equal(t, s.expect(3, "cake", nil).ID, first.ID)
		s.expectRefunded(3)
	})
}

func TestARefundWhoseWindowClosesGoesOnInTheNext(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		s := openShop(t)
		s.afterQueries(1, func() { s.skip(time.Minute) })
		s.expect(3, "cake", nil)
		s.expectRefunded(3)
	})
}

func TestTillsThatRefundAtOnceStayWithinThePayment(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		s := openShop(t)
		s.lag(true)
		var tills sync.WaitGroup
		errs := make([]error, 10)
		for i := range errs {
			tills.Go(func() { _, errs[i] = s.refund(3, fmt.Sprint("item ", i/2)) })
		}
		tills.Wait()
		s.expectRefunded(9)
		// Two tills ask for each item, and must get the same answer.
		refused := 0
		for i, err := range errs {
			if errors.Is(err, client.ErrExceedsPayment) {
				refused++
			} else {
				must(t, err)
			}
			equal(t, err == nil, errs[i^1] == nil)
		}
		equal(t, refused, 4)
	})
}

func TestAStrangersRefundDoesNotCount(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		s := openShop(t)
		claim := s.Purchase(2, 1, 10)
		claim.Refunds, claim.Reference = s.sale, "refund"
		s.finalize(claim)
		s.expect(0, "", nil)
		s.expectRefunded(10)
	})
}

func TestAPaymentThatOnlyClaimsToBeARefundCanBeRefunded(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		s := openShop(t)
		claim := s.Purchase(2, 1, 7)
		claim.Refunds = s.sale
		s.finalize(claim)
		s.sale = s.ID(claim)
		refund := s.expect(0, "", nil)
		equal(t, refund.Payee, s.Address(2))
		equal(t, refund.Amount, 7)
	})
}

func TestADeclinedRefundCanBeTriedAgain(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		s := openShop(t)
		s.finalize(s.Purchase(1, 2, chaintest.Funds+10))
		s.expect(0, "", client.ErrDeclined)
		s.finalize(s.Purchase(2, 1, 10))
		s.expect(0, "", nil)
		s.expectRefunded(10)
	})
}

// Each call starts at number 0, whose receipt is still the first call's decline.
func TestAnOldDeclineIsNotTheAnswerToANewCall(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		s := openShop(t)
		s.finalize(s.Purchase(1, 2, chaintest.Funds+10))
		s.lag(true)
		s.expect(3, "cake", client.ErrDeclined)
		s.finalize(s.Purchase(2, 1, 10))
		made := s.expect(3, "cake", nil)
		equal(t, s.expect(3, "cake", nil).ID, made.ID)
		s.expectRefunded(3)
	})
}

func TestARefundWaitsForTheIndexToGetThePayment(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		s := openShop(t)
		s.lag(true)
		sale := s.Purchase(0, 1, 7)
		s.sale = s.ID(sale)
		s.finalize(sale)
		s.afterQueries(2, func() { s.lag(false) })
		equal(t, s.expect(0, "", nil).Amount, 7)
	})
}

func TestWhatCannotBeRefunded(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		s := openShop(t)
		refund := s.expect(1, "cake", nil)
		declined, anothers, unsent := s.Purchase(0, 1, 2*chaintest.Funds), s.Purchase(0, 2, 1), s.Purchase(0, 1, 1)
		s.finalize(declined, anothers)
		s.afterQueries(1, func() { s.skip(time.Hour) })
		for _, s.sale = range []chain.ID{s.ID(unsent), s.ID(declined), s.ID(anothers), refund.ID} {
			s.expect(0, "", client.ErrNotRefundable)
		}
	})
}

func TestATransferIsRefundedByItsTransactionsHash(t *testing.T) {
	s := openShop(t)
	transfer := s.TransferTo(0, 0, s.Address(1), 10)
	hash := transfer.Transfer.Hash
	s.settled[0].Receipt.Receipt, s.sale = transfer.Unexecuted(), chain.ID(hash)
	s.settled[0].Outcome = chain.Paid
	if refund := s.expect(1, "cake", nil); refund.Refunds != chain.TransferID(hash) {
		t.Errorf("it refunds %v", refund.Refunds)
	}
}

func TestARefundWaitsForASaleThatMayYetBePaid(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		s := openShop(t)
		revoked := s.Purchase(0, 1, 7)
		s.sale = s.ID(revoked)
		defer time.AfterFunc(time.Second/2, func() { s.skip(2 * time.Second) }).Stop()
		defer time.AfterFunc(time.Second, func() { s.finalize(revoked) }).Stop()
		equal(t, s.expect(0, "", nil).Amount, 7)
	})
}

func TestAnIssueOfMoneyHasNoPayerToRefund(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		s := openShop(t)
		s.settled[0].Payer = chain.Address{}
		s.expect(0, "", client.ErrNotRefundable)
	})
}

func TestAnIndexCannotSendARefundToSomebodyElse(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		s := openShop(t)
		s.settled[0].Payer = s.Address(2)
		s.expect(0, "", chain.ErrProof)
	})
}

func TestARefundGivesUpOnAnIndexThatStaysBehind(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		s := openShop(t)
		s.lag(true)
		s.skip(time.Minute)
		till, err := client.Connect(s.ctx, client.Config{DialContext: s.DialContext, URLs: s.URLs()})
		must(t, err)
		defer till.Close()
		ctx, cancel := context.WithCancel(s.ctx)
		s.afterQueries(2, cancel)
		if _, err := till.Refund(ctx, s.AccountKeys[1], s.index, client.Refund{Payment: s.sale, All: true}, chain.Final); !errors.Is(err, context.Canceled) {
			t.Fatal(err)
		}
		s.expectRefunded(0)
	})
}

func TestARefundOfNothingDoesNotGiveBackEverything(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		s := openShop(t)
		for _, refund := range []client.Refund{
			{Payment: s.sale},
			{Payment: s.sale, Amount: 0, Reference: "price adjustment"},
			{Payment: s.sale, Amount: 3, All: true, Reference: "both"},
		} {
			if _, err := s.Refund(s.ctx, s.AccountKeys[1], s.index, refund, chain.Final); err == nil {
				t.Errorf("%+v was accepted", refund)
			}
		}
		s.expectRefunded(0)
	})
}

func TestAWaitDoesNotShowARefundWhoseTermsMayStillChange(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		shown := f.prepare(100, 50*time.Second)
		shown.Refunds, shown.Salt = f.prepare(8, 0).ID(), chain.Salt{}
		rival := shown.Purchase
		rival.Amount = 1
		f.Nodes[0].Propose(shown.Purchase)
		time.AfterFunc(time.Second, func() {
			f.Nodes[0].Fork(0)
			f.Nodes[0].Finalize(rival)
		})
		receipt, err := f.Await(f.ctx, shown.ID(), chain.Provisional)
		must(t, err)
		equal(t, receipt.Amount, 1)
	})
}

func TestARepeatedRefundIsProven(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		s := openShop(t)
		s.expect(1, "first", nil)
		equal(t, s.expect(1, "first", nil).Proof != nil, true)
		s.alter = func(answer any) any {
			if page, ok := answer.(api.RefundPage); ok {
				page.Payments[0].Amount, page.Payments[0].Reference = 7, "second"
			}
			return answer
		}
		s.expect(7, "second", chain.ErrProof)
	})
}

func TestARefundIsNotRefusedOnTheStatusOfAnotherIndex(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		s := openShop(t)
		s.lag(true)
		sale := s.Purchase(0, 1, 5)
		s.sale = s.ID(sale)
		s.finalize(sale)
		s.alter = func(answer any) any {
			if status, ok := answer.(api.IndexStatus); ok {
				status.AsOf.FinalTime += 3_600_000
				return status
			}
			return answer
		}
		s.afterQueries(3, func() { s.lag(false) })
		s.expect(1, "cake", nil)
	})
}

func TestAnIndexThatCannotKnowOfAPaymentDoesNotRefuseItsRefund(t *testing.T) {
	for _, lacks := range []string{"the past", "the account"} {
		memnet.Run(t, lacks, func(t *testing.T) {
			s := openShop(t)
			s.sale = s.ID(s.Purchase(0, 1, 5))
			s.alter = func(answer any) any {
				if failure, ok := answer.(api.IndexFailure); ok {
					if failure.AsOf.FinalTime += 3_600_000; lacks == "the past" {
						failure.AsOf.Since = failure.AsOf.FinalTime
					}
				} else if status, ok := answer.(api.IndexStatus); ok {
					if status.AsOf.FinalTime += 3_600_000; lacks == "the account" {
						status.Scope.Accounts = []chain.Address{s.Address(5)}
					}
					return status
				}
				return answer
			}
			_, err := s.refund(1, "cake")
			equal(t, reasonOf(err), api.IndexNotHeld)
		})
	}
}

func TestARefundThatWaitsForItsIndexEndsWithTheClient(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		s := openShop(t)
		time.AfterFunc(time.Second, s.Client.Close)
		_, err := s.Refund(s.ctx, s.AccountKeys[1], s.index, client.Refund{Payment: s.ID(s.Purchase(0, 1, 5)), All: true}, chain.Final)
		equal(t, errors.Is(err, client.ErrClosed), true)
	})
}

func TestASplitIsNotRefundedAtAnIndexThatHoldsOnlyItsFee(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		s := openShop(t)
		split, err := s.settled[0].WithSale(chain.Sale{Parts: []chain.Part{{Payee: s.Address(2), Amount: 1}}})
		must(t, err)
		s.sale = s.ID(split)
		s.settled[0].Purchase, s.settled[0].ID = split, s.sale
		s.alter = func(answer any) any {
			if status, ok := answer.(api.IndexStatus); ok {
				status.Scope.Accounts = []chain.Address{s.Address(2)}
				return status
			}
			return answer
		}
		_, err = s.refund(0, "")
		if failure, ok := errors.AsType[*api.IndexError](err); !ok || failure.Reason != api.IndexNotHeld {
			t.Errorf("got %v, want not_held", err)
		}
		s.expectRefunded(0)
	})
}

func TestASeizureIsNotRefunded(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		s := openShop(t)
		s.settled[0].Act = s.Act(0, &chain.SetCap{Issuer: s.Address(0), Cap: 10}) // Like a seizure's, its receipt has a payer.
		s.expect(0, "", client.ErrNotRefundable)
	})
}

func TestAReferenceInAnotherFormDoesNotRefundAgain(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		s := openShop(t)
		s.expect(3, "café", nil)
		_, err := s.refund(3, "cafe\u0301")
		equal(t, err != nil, true)
		s.expectRefunded(3)
	})
}

func TestAnIndexCannotOverstateAPaymentThatClaimsToBeARefund(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		s := openShop(t)
		claim := s.Purchase(0, 1, 1)
		claim.Refunds, claim.Salt = s.sale, chain.Salt{}
		s.sale = s.ID(claim)
		s.finalize(claim)
		s.settled[1].Amount = 9
		s.expect(0, "", chain.ErrProof)
		s.settled[1].Amount = 1
		refund, err := s.refund(0, "")
		must(t, err)
		equal(t, refund.Amount, 1)
	})
}
