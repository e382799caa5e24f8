package index_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/index"
	"kestrel/internal/lab/chaintest"
)

// request returns one of account 0 that can be paid now.
func (f *fixture) request(salt byte) chain.Request {
	terms := f.Purchase(1, 0, 1000)
	return chain.Request{ChainID: f.Genesis.Network.ID, Payee: terms.Payee, Amount: terms.Amount, Reference: "order 17", Expiry: terms.Expiry, Salt: chain.Salt{salt}}
}

// imitations returns payments to the shop that come as close to a request as they can without paying it.
func (f *fixture) imitations(request chain.Request) (all []chain.Purchase) {
	add := func(payer int, change func(*chain.Purchase)) {
		p := request.Purchase(f.Address(payer))
		change(&p)
		all = append(all, p)
	}
	for i := range 60 {
		add(2, func(p *chain.Purchase) { p.Amount = chain.Amount(1 + i) })
	}
	add(2, func(p *chain.Purchase) { p.Salt[7]++ })
	add(2, func(p *chain.Purchase) { p.Expiry++ })
	add(2, func(p *chain.Purchase) { p.Reference += " " })
	add(2, func(p *chain.Purchase) { p.Payee = f.Address(3) })
	add(2, func(p *chain.Purchase) { p.Salt, p.Refunds = chain.Salt{}, f.ID(request.Purchase(f.Address(1))) })
	add(4, func(*chain.Purchase) {}) // The test has emptied this account, so that this is declined.
	return all
}

// expectState waits out the moments in which a starved index calls itself stale.
func (s *service) expectState(request chain.Request, level chain.Level, want string) (status api.RequestStatus) {
	s.f.t.Helper()
	var err error
	eventually(s.f.t, "the index is current", func() bool {
		status, err = s.catchUp().client("").RequestStatus(s.f.t.Context(), request, level)
		return reasonOf(err) != api.IndexBehind
	})
	if err != nil || status.State != want {
		s.f.t.Fatalf("at the level %v the request is %q (%v), not %q", level, status.State, err, want)
	}
	return status
}

func reasonOf(err error) string {
	if failure, ok := errors.AsType[*api.IndexError](err); ok {
		return failure.Reason
	}
	return ""
}

func TestStrangersCannotChangeWhetherARequestIsPaid(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.node.Finalize(f.Purchase(4, 5, chaintest.Funds))
		s, paid, unpaid := f.start(), f.request(1), f.request(2)
		f.node.Finalize(f.imitations(paid)...)
		s.expectState(paid, chain.Provisional, api.RequestOpen)

		sale := paid.Purchase(f.Address(1))
		f.node.Propose(sale)
		s.expectState(paid, chain.Provisional, api.RequestPaid)
		s.expectState(paid, chain.Locked, api.RequestOpen)
		f.node.Fork(f.node.Tips().Final.Seq)
		f.node.Propose()
		s.expectState(paid, chain.Provisional, api.RequestOpen)

		f.node.Finalize(sale, paid.Purchase(f.Address(3)), f.refund(sale, 0, 1, 200))
		f.node.Finalize(f.imitations(unpaid)...)
		if got := s.expectState(paid, chain.Final, api.RequestPaid); got.Payment.ID != f.ID(sale) || got.Refunded.String() != "200" {
			t.Errorf("it was paid by %+v, of which %v was refunded", got.Payment, got.Refunded)
		} else if len(got.Extra) != 1 || got.Extra[0].Payer != f.Address(3) || got.MoreExtra {
			t.Errorf("a second payer paid it too, but the extra payments are %+v", got.Extra)
		}

		f.Slot = unpaid.Expiry.LastSlot() - 1
		f.node.Finalize()
		f.node.CloseBlock()
		s.expectState(unpaid, chain.Provisional, api.RequestOpen)
		f.node.LockAt(f.node.Head().Header.Seq)
		s.expectState(unpaid, chain.Provisional, api.RequestExpired)
	})
}

func TestAnIndexThatCannotKnowDoesNotSayUnpaid(t *testing.T) {
	for name, test := range map[string]struct {
		config func(*fixture, *index.Config)
		spoil  func(*service, *chain.Request)
		want   string
	}{
		"another chain":  {spoil: func(_ *service, r *chain.Request) { r.ChainID[0]++ }, want: api.IndexWrongChain},
		"other accounts": {config: func(f *fixture, c *index.Config) { c.Scope.Accounts = []chain.Address{f.Address(5)} }, want: api.IndexNotHeld},
		"began too late": {config: func(_ *fixture, c *index.Config) { c.SkipPast = true }, want: api.IndexNotHeld},
		"stale": {want: api.IndexBehind, spoil: func(s *service, r *chain.Request) {
			s.f.node.Stop()
			s.awaitStatus("the index is stale", func(status api.IndexStatus) bool { return status.AsOf.Stale })
			*r = s.f.request(2)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			onSQLite(t, func(t *testing.T, f *fixture) {
				f.node.Finalize()
				request := f.request(1)
				f.node.Finalize(request.Purchase(f.Address(1)))
				s := f.start(func(c *index.Config) {
					if test.config != nil {
						test.config(f, c)
					}
				})
				f.Slot = request.Expiry.LastSlot()
				eventually(t, "the index has a final block past the expiry", func() bool {
					f.node.Finalize()
					status, _ := try[api.IndexStatus](s, "/v1/status")
					return status.AsOf.FinalTime >= api.TimeOf(request.Expiry.LastSlot())
				})
				if s.catchUp(); test.spoil != nil {
					test.spoil(s, &request)
				}
				eventually(t, "the index refuses with "+test.want, func() bool {
					status, err := s.client("").RequestStatus(t.Context(), request, chain.Locked)
					if err == nil {
						t.Fatalf("it said %q", status.State)
					}
					return reasonOf(err) == test.want
				})
			})
		})
	}
}

func TestAWatchedRequestEndsWithOneWebhook(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		const day = 24 * 60 * 60
		f.inLatestProtocol()
		f.node.Finalize()
		s, shop := f.start().catchUp(), f.newReceiver()
		link := func(name string) chain.Request {
			return chain.Request{
				ChainID: f.Genesis.Network.ID, Payee: f.Address(1), Amount: 10, Open: true, Reference: name,
				Since: f.Slot.Second(), Expiry: f.Slot.Second() + 2*day, Salt: chain.Salt([]byte(chain.RequestMark + "order")),
			}
		}
		attempt := func(r chain.Request) chain.Purchase {
			return must(r.Attempt(chain.Attempt{Payer: f.Address(0), Extra: 2, Expiry: f.Slot.Second() + 10}))
		}
		early, late, revoked := link("early"), link("late"), link("revoked")
		if err := s.client(token).WatchRequest(t.Context(), early); err == nil {
			t.Error("a request is watched for nobody")
		}
		s.addEndpoint(shop, f.Address(1), chain.Provisional)
		f.node.Finalize(attempt(early))
		s.catchUp()
		for _, request := range []chain.Request{early, late, late, revoked} {
			if err := s.client(token).WatchRequest(insisting(t.Context()), request); err != nil {
				t.Fatal(err)
			}
		}
		expectEnds := func(want ...string) {
			t.Helper()
			s.drain(shop)
			var got []string
			for _, message := range shop.messages() {
				if end := message.Request; end != nil {
					status := must(s.client(token).RequestStatus(insisting(t.Context()), end.Request, chain.Final))
					got = append(got, fmt.Sprint(end.Request.Reference, " ", message.Type, " ", status.State))
				}
			}
			if !slices.Equal(got, want) {
				t.Fatalf("the shop was told %q, want %q", got, want)
			}
		}
		cheaper := revoked
		cheaper.Amount = 8
		base := f.node.Finalize(attempt(cheaper)).Header.Seq
		f.node.Propose(attempt(revoked))
		expectEnds("early request.paid paid")
		f.node.Fork(base)

		f.Slot += 2 * day
		f.node.Finalize(attempt(late))
		expectEnds("early request.paid paid", "late request.paid paid")
		f.Slot += 2 * day
		f.node.Finalize()
		expectEnds("early request.paid paid", "late request.paid paid", "revoked request.expired expired")
	})
}

func TestACancelledRequestExpiresAtOnceAndIsNeverCalledPaid(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.inLatestProtocol()
		f.node.Finalize()
		s, shop := f.start().catchUp(), f.newReceiver()
		s.addEndpoint(shop, f.Address(0), chain.Provisional)
		brief := f.request(1)
		brief.Salt = chain.Salt([]byte(chain.RequestMark + "order"))
		link := brief
		link.Since, link.Expiry = f.Slot.Second(), f.Slot.Second()+86_400
		for _, request := range []chain.Request{brief, link} {
			if err := s.client(token).WatchRequest(insisting(t.Context()), request); err != nil {
				t.Fatal(err)
			}
			cancellation := must(request.Cancellation(brief.Expiry, request.Salt))
			forged := cancellation
			forged.Payer, forged.Payee = f.Address(2), f.Address(2)
			base := f.node.Finalize(forged).Header.Seq
			f.node.Propose(cancellation)
			s.expectState(request, chain.Provisional, api.RequestOpen)
			f.node.Fork(base)
			f.node.Finalize(cancellation)
			if !s.expectState(request, chain.Final, api.RequestExpired).Cancelled {
				t.Error("the status does not say that it was cancelled")
			}
		}
		s.drain(shop)
		told := shop.messages()
		if len(told) != 2 || slices.ContainsFunc(told, func(m request) bool { return m.Type != api.WebhookRequestExpired || !m.Request.Cancelled }) {
			t.Errorf("the shop was told %+v", told)
		}
	})
}

func TestKeepingOnlySomeKeysIsAnnouncedAsARevocation(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.inLatestProtocol()
		f.node.Finalize()
		s, owner := f.start().catchUp(), f.newReceiver()
		s.addEndpoint(owner, f.Address(0), chain.Final)
		f.node.Finalize(must(f.Purchase(0, 0, 0).WithKeyChange(chain.KeyChange{Action: chain.KeepOnlyKeys, Keep: []chain.KeyTag{{1}}})))
		s.drain(owner)
		if told := owner.messages(); len(told) != 1 || told[0].Type != "key.revoked" || told[0].Payment.OfKeys.Keep[0] != (chain.KeyTag{1}) {
			t.Errorf("the owner was told %+v", told)
		}
	})
}
