package index_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/index"
	"kestrel/internal/lab/memnet"
)

func TestAtTheLevelSealedPaymentsWebhooksAndExpiriesWaitForASeal(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.inLatestProtocol()
		s, hook := f.start().catchUp(), f.newReceiver()
		s.addEndpoint(hook, f.Address(1), chain.Sealed)
		seal := func(h chain.Header, voters int) {
			must(0, f.node.Seals().Keep(f.node.Attest(chain.Attestation{Stage: chain.StageSeal, Header: h}, voters)))
		}
		enough := f.node.Network().Supermajority()
		sealAndWait := func(h chain.Header) {
			seal(h, enough)
			s.awaitStatus("the seal", func(status api.IndexStatus) bool { return status.AsOf.Sealed == h.Seq })
		}
		first := f.Purchase(0, 1, 1)
		unpaid := chain.Request{ChainID: f.node.Network().ID, Payee: f.Address(1), Amount: 5, Reference: "unpaid", Expiry: first.Expiry, Salt: chain.Salt{1}}
		expect := func(payments int, request string) {
			t.Helper()
			listed := s.list("/v1/accounts/%v/payments?level=sealed", f.Address(1))
			if len(listed) != payments || listed[0].Level != chain.Sealed || len(hook.await(payments)) != payments {
				t.Fatalf("want %d sealed payments, and have %+v, with %d webhooks", payments, listed, len(hook.all()))
			}
			if got := must(s.client(token).RequestStatus(insisting(t.Context()), unpaid, chain.Sealed)).State; got != request {
				t.Fatalf("the request is %s", got)
			}
		}
		sealAndWait(f.node.Finalize(first).Header)
		f.node.Finalize(f.Purchase(0, 1, 2))
		f.Slot = first.Expiry.LastSlot() + 1
		seal(f.node.Finalize().Header, enough-1)
		s.catchUp()
		if got := must(s.client(token).RequestStatus(insisting(t.Context()), unpaid, chain.Final)).State; got != api.RequestExpired {
			t.Fatalf("at the level final, the request is %s", got)
		}
		expect(1, api.RequestOpen)
		sealAndWait(f.node.Finalize().Header)
		expect(2, api.RequestExpired)
	})
}

func TestAnEndpointAtTheLevelSealedIsToldThatLevelWhenAHoldExpires(t *testing.T) {
	onSQLite(t, func(t *testing.T, f *fixture) {
		f.inLatestProtocol()
		s, hook := f.start().catchUp(), f.newReceiver()
		s.addEndpoint(hook, f.Address(restaurant), chain.Sealed)
		f.node.Finalize(f.tab("lunch", 120))
		f.Slot += 400
		last := chain.Attestation{Stage: chain.StageSeal, Header: f.node.Finalize().Header}
		must(0, f.node.Seals().Keep(f.node.Attest(last, f.node.Network().Supermajority())))
		for _, m := range hook.await(2) {
			if m.Payment.Level != chain.Sealed {
				t.Errorf("%s has the level %v", m.Type, m.Payment.Level)
			}
		}
	})
}

func TestSealedTotalsLeaveOutTheUnsealedPartOfASavedSegment(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.inLatestProtocol()
		f.moveTo(time.January, 20)
		sealed := chain.Attestation{Stage: chain.StageSeal, Header: f.node.Finalize(f.Purchase(0, 1, 1)).Header}
		must(0, f.node.Seals().Keep(f.node.Attest(sealed, f.node.Network().Supermajority())))
		s, db := f.start(), f.sql()
		s.awaitStatus("the seal", func(status api.IndexStatus) bool { return status.AsOf.Sealed == sealed.Header.Seq })
		for range 30 {
			f.node.Finalize(f.Purchase(0, 1, 1))
		}
		eventually(t, "totals are saved", func() bool { return db.QueryRow("SELECT 1 FROM totals").Scan(new(int)) == nil })
		totals := get[api.DailyTotals](s, "/v1/accounts/%v/totals?from=2020-01-20&to=2020-01-20&level=sealed", f.Address(1))
		if got := totals.Days[0].In.Count; got != 1 {
			t.Errorf("%d payments count as sealed", got)
		}
	})
}

func TestNoSilenceHoldsBackASealedPayment(t *testing.T) {
	crash := func(f *fixture, s *service) *service {
		must(0, s.stop())
		must(f.sql().Exec("UPDATE progress SET running = 1"))
		return f.start()
	}
	for name, fault := range map[string]func(*fixture, *service) *service{
		"a halt":                func(f *fixture, s *service) *service { f.node.SetHealth(true, true); return s },
		"a crash in a halt":     func(f *fixture, s *service) *service { f.node.SetHealth(true, true); return crash(f, s) },
		"a crash without nodes": func(f *fixture, s *service) *service { f.node.Stop(); return crash(f, s) },
		"a gap":                 (*fixture).restartWithAGap,
	} {
		memnet.Run(t, name, func(t *testing.T) {
			f := newFixture(t, "sqlite", memnet.New())
			s, shop := f.owingASealedPayment()
			f.node.Finalize(f.Purchase(0, 1, 200))
			s = fault(f, s.catchUp())
			time.Sleep(6 * time.Second)
			before := len(shop.all())
			shop.answer(http.StatusOK)
			time.Sleep(10 * time.Second)
			if heard := shop.all()[before:]; len(heard) != 1 || heard[0].Payment.Amount != 100 {
				t.Errorf("the shop has heard %v", types(heard))
			}
			if page, failure := try[api.PaymentPage](s, "/v1/payments?level=sealed"); failure != nil || len(page.Payments) != 1 || !page.AsOf.Stale {
				t.Errorf("the index lists %d payments: %v", len(page.Payments), failure)
			}
		})
	}
}

func TestTheChainsEndHoldsBackEvenASealedPayment(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		s, shop := f.owingASealedPayment()
		must(0, f.node.EndChain())
		s.awaitStatus("the end", func(status api.IndexStatus) bool { return status.Ended })
		if !shop.hearsNoMore() {
			t.Error("the retries go on")
		}
	})
}

func (f *fixture) owingASealedPayment() (*service, *receiver) {
	f.inLatestProtocol()
	s, shop := f.owingAFinalPayment()
	sealed := chain.Attestation{Stage: chain.StageSeal, Header: f.node.Finalize().Header}
	must(0, f.node.Seals().Keep(f.node.Attest(sealed, f.node.Network().Supermajority())))
	s.awaitStatus("the seal", func(status api.IndexStatus) bool { return status.AsOf.Sealed == sealed.Header.Seq })
	return s, shop
}

func TestAnIndexThatCatchesUpWhileSealingIsPausedGetsTheLastSeal(t *testing.T) {
	for _, scoped := range []bool{false, true} {
		t.Run(fmt.Sprint("scoped ", scoped), func(t *testing.T) {
			onBothDatabases(t, func(t *testing.T, f *fixture) {
				f.inLatestProtocol()
				finalizeMany := func() { // enough for an index of some accounts to forget empty blocks
					for range 110 {
						f.node.Finalize()
					}
				}
				finalizeMany()
				paid := f.node.Finalize(f.Purchase(0, 1, 1)).Header
				last := chain.Attestation{Stage: chain.StageSeal, Header: f.node.Finalize().Header}
				f.node.Finalize(f.Purchase(0, 1, 2))
				finalizeMany()
				s := f.start(func(c *index.Config) {
					if scoped {
						c.Scope.Accounts = []chain.Address{f.Address(1)}
					}
				}).catchUp()
				time.Sleep(6 * time.Second) // It has given up on all but the newest block.
				must(0, f.node.Seals().Keep(f.node.Attest(last, f.node.Network().Supermajority())))
				f.node.Finalize()
				s.awaitStatus("the seal", func(status api.IndexStatus) bool { return status.AsOf.Sealed >= paid.Seq })
				if listed := s.list("/v1/accounts/%v/payments?level=sealed", f.Address(1)); len(listed) != 1 || listed[0].Amount != 1 {
					t.Errorf("it calls %+v sealed", listed)
				}
			})
		})
	}
}

func TestAnIndexSaysThatItsSealsAreBehindAndWhy(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		s, _ := f.owingASealedPayment()
		expect := func(behind bool) {
			t.Helper()
			s.awaitStatus("its problem", func(status api.IndexStatus) bool { return strings.Contains(status.Problem, "not sealed") == behind })
			sealed, final := get[api.PaymentPage](s, "/v1/payments?level=sealed"), get[api.PaymentPage](s, "/v1/payments?level=final")
			if sealed.AsOf.SealsBehind != behind || final.AsOf.SealsBehind {
				t.Errorf("want %v at the level sealed alone, and have %+v and %+v", behind, sealed.AsOf, final.AsOf)
			}
		}
		expect(false)
		f.Slot += 10
		last := chain.Attestation{Stage: chain.StageSeal, Header: f.node.Finalize(f.Purchase(0, 1, 2)).Header}
		expect(true)
		last.Header = f.node.Finalize().Header
		must(0, f.node.Seals().Keep(f.node.Attest(last, f.node.Network().Supermajority())))
		s.awaitStatus("the seal", func(status api.IndexStatus) bool { return status.AsOf.Sealed == last.Header.Seq })
		expect(false)
	})
}
