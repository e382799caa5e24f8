package index_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/access"
	"kestrel/internal/index"
	"kestrel/internal/index/database"
	"kestrel/internal/lab/memnet"
)

// acmesFile gives an index the group "acme" with one member, and returns a function that rewrites its file in place.
func (f *fixture) acmesFile(member int) (func(*index.Config), func(lines ...any)) {
	folder := f.t.TempDir()
	write := func(lines ...any) {
		text := []byte("address\n")
		for _, line := range lines {
			text = fmt.Appendln(text, line)
		}
		must(0, os.WriteFile(filepath.Join(folder, "acme.csv"), text, 0o600))
	}
	write(f.Address(member))
	return func(c *index.Config) { f.withAcme(member)(c); c.Groups = must(access.OpenGroups(folder)) }, write
}

// heardInOrder lets the chain run until an endpoint has had so many messages, and returns them by their sequence numbers.
func (s *service) heardInOrder(r *receiver, count int) []request {
	s.f.t.Helper()
	for range 30 {
		time.Sleep(200 * time.Millisecond)
		s.f.node.Finalize()
		if s.drain(r); len(r.messages()) >= count {
			break
		}
	}
	return slices.SortedFunc(slices.Values(r.messages()), func(a, b request) int { return int(a.Sequence) - int(b.Sequence) })
}

func TestANewMembersFirstSaleIsAnnouncedHoweverSoonItComes(t *testing.T) {
	onSQLite(t, func(_ *testing.T, f *fixture) {
		withAcme, write := f.acmesFile(1)
		s := f.start(withAcme).catchUp()
		acme := s.addAcmesEndpoint(chain.Final)
		write(f.Address(1), f.Address(2))
		f.node.Finalize(f.Purchase(0, 2, 1))
		s.expectPerMember(acme, "map[2:[received]]")
	})
}

func TestAMemberThatAFileHidForAWhileMissesNothingAndNobodyHearsTwice(t *testing.T) {
	for _, fault := range []string{"a mistake in another line", "cut short"} {
		t.Run(fault, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				f := newFixture(t, "sqlite", memnet.New())
				withAcme, write := f.acmesFile(1)
				s := f.start(withAcme).catchUp()
				acme := s.addAcmesEndpoint(chain.Provisional)
				if fault == "cut short" {
					write(f.Address(1), f.Address(2))
					f.node.Finalize()
					s.catchUp()
					write(f.Address(1))
				} else {
					write(f.Address(1), f.Address(2), "0x12")
				}
				f.node.Finalize(f.Purchase(0, 1, 1), f.Purchase(0, 2, 1))
				s.expectPerMember(acme, "map[1:[received]]")
				write(f.Address(1), f.Address(2))
				s.heardInOrder(acme, 3)
				s.expectPerMember(acme, "map[1:[received] 2:[received]]")
			})
		})
	}
}

func TestAHoldsAndARequestsEndComeAfterTheirPaymentsInABacklog(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.inLatestProtocol()
		s := f.start(f.withAcme(restaurant)).catchUp()
		acme := s.addAcmesEndpoint(chain.Final)
		must(0, s.stop())
		for range 5 {
			var others []chain.Purchase
			for range 1000 {
				others = append(others, f.Purchase(3, 4, 1))
			}
			f.node.Finalize(others...)
		}
		bill := f.request(1)
		bill.Payee = f.Address(restaurant)
		f.node.Finalize(f.tab("lunch", 120))
		f.node.Propose(bill.Purchase(f.Address(guest)))
		s = f.start().catchUp()
		s.addEndpoint(f.newReceiver(), bill.Payee, chain.Final)
		must(0, s.client(token).WatchRequest(insisting(t.Context()), bill))
		must(0, s.stop())

		f.node.Finalize()
		f.Slot += 400
		f.node.Finalize()
		heard := types(f.start(f.withAcme(restaurant)).heardInOrder(acme, 4))
		if fmt.Sprint(heard) != "[hold.placed received request.paid hold.expired]" {
			t.Errorf("by their sequence numbers, the messages are %v", heard)
		}
	})
}

func TestADropSparesWhatAPausedEndpointIsOwed(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.moveTo(time.January, 20)
		f.node.Finalize()
		s, bill := f.start(f.withAcme(0)).catchUp(), f.request(1)
		acme := s.addAcmesEndpoint(chain.Final)
		must(0, s.client(token).WatchRequest(insisting(t.Context()), bill))
		must(0, s.stop())

		f.node.Finalize(bill.Purchase(f.Address(1)))
		f.moveTo(time.March, 2)
		f.node.Finalize()
		s = f.start(func(c *index.Config) { c.KeepMonths = 1 })
		s.awaitStatus("it says why the rows stay", func(status api.IndexStatus) bool { return strings.Contains(status.Problem, acme.endpoint.ID) })
		must(0, s.stop())

		s = f.start(f.withAcme(0))
		if heard := types(s.heardInOrder(acme, 2)); fmt.Sprint(heard) != "[received request.paid]" {
			t.Errorf("the endpoint heard %v", heard)
		}
		s.expectLeft("2020-01-31T10:00:00Z")
	})
}

func TestAnIndexThatSkipsThePastDoesNotAnnounceAnOlderRequestAsExpired(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		bill, shop := f.request(1), f.newReceiver()
		f.node.Finalize(bill.Purchase(f.Address(1)))
		s := f.start(func(c *index.Config) { c.SkipPast = true })
		time.Sleep(time.Second)
		s.addEndpoint(shop, bill.Payee, chain.Final)
		must(0, s.client(token).WatchRequest(insisting(t.Context()), bill))
		f.Slot += 1000
		if heard := types(s.heardInOrder(shop, 1)); len(heard) > 0 {
			t.Errorf("of a request that was paid, the shop heard %v", heard)
		}
	})
}

func TestEachWatchedRequestHasItsTrueEndAcrossASuccessor(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.inLatestProtocol()
		kept, brief, link := f.request(1), f.request(2), f.request(3)
		link.Since, link.Expiry, link.Salt = f.Slot.Second(), link.Expiry+7*24*60*60, chain.Salt([]byte(chain.RequestMark+"order"))
		keptAt := f.node.Finalize(kept.Purchase(f.Address(1))).Header
		s, shop, chosen := f.start().catchUp(), f.newReceiver(), f.otherSide()
		shop.answer(http.StatusServiceUnavailable)
		s.addEndpoint(shop, kept.Payee, chain.Final)
		for _, request := range []chain.Request{kept, brief, link} {
			must(0, s.client(token).WatchRequest(insisting(t.Context()), request))
		}
		f.Slot += 1000
		f.node.Finalize()
		must(0, s.catchUp().stop())

		adopting := f.succeed(chosen)
		later := f.request(4)
		laterAt := f.node.Finalize(later.Purchase(f.Address(1))).Header
		shop.mu.Lock()
		shop.requests, shop.status = nil, http.StatusOK
		shop.mu.Unlock()
		s = f.start(adopting).awaitChain()
		must(0, s.client(token).WatchRequest(insisting(t.Context()), later))
		ends := map[string]string{}
		for _, m := range s.heardInOrder(shop, 5) {
			if m.Request != nil && m.Request.Payment != nil {
				ends[m.Request.URI] = fmt.Sprint(m.Request.Payment.ChainID, m.Request.Payment.Block, m.Request.Payment.Seq)
			} else if m.Request != nil {
				ends[m.Request.URI] = m.Type
			}
		}
		for request, want := range map[string]string{
			kept.String(): fmt.Sprint(kept.ChainID, keptAt.Block, keptAt.Seq), later.String(): fmt.Sprint(chain.Hash{}, laterAt.Block, laterAt.Seq),
			brief.String(): api.WebhookRequestExpired, link.String(): api.WebhookRequestExpired,
		} {
			if ends[request] != want {
				t.Errorf("%s ended as %q, not %q", request, ends[request], want)
			}
		}
		delivered := get[api.WebhookMessagePage](s, "/v1/webhooks/%s/messages?state=delivered", shop.endpoint.ID)
		if len(delivered.Messages) != 5 {
			t.Errorf("%d of 5 messages were delivered", len(delivered.Messages))
		}
		must(0, s.client(token).WatchRequest(insisting(t.Context()), kept))
	})
}

func TestAMemberThatASlowlyWrittenFileHidMissesNothing(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		withAcme, write := f.acmesFile(2)
		s := f.start(withAcme).catchUp()
		acme := s.addAcmesEndpoint(chain.Final)
		write(f.Address(1))
		for range 3 {
			f.node.Finalize(f.Purchase(0, 2, 1))
			time.Sleep(3 * time.Second)
		}
		write(f.Address(1), f.Address(2))
		s.heardInOrder(acme, 3)
		s.expectPerMember(acme, "map[2:[received received received]]")
	})
}

func TestTheHoldOfAMemberThatAMistakeHidExpiresAfterItIsPlaced(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		f.inLatestProtocol()
		withAcme, write := f.acmesFile(2)
		s := f.start(withAcme).catchUp()
		acme := s.addAcmesEndpoint(chain.Final)
		write(f.Address(2), f.Address(restaurant), "0x12")
		for range 3 {
			var others []chain.Purchase
			for range 1000 {
				others = append(others, f.Purchase(3, 4, 1))
			}
			f.node.Finalize(others...)
		}
		f.node.Finalize(f.tab("lunch", 120))
		s.catchUp()
		write(f.Address(2), f.Address(restaurant))
		f.Slot += 400
		f.node.Finalize()
		heard := s.heardInOrder(acme, 2)
		if fmt.Sprint(types(heard)) != "[hold.placed hold.expired]" {
			t.Errorf("by their sequence numbers, the messages are %v", types(heard))
		}
	})
}

func TestAMistakeInAGroupsFileHoldsBackNoEndAfterTheDatabaseIsOpenedAgain(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.inLatestProtocol()
		withAcme, write := f.acmesFile(restaurant)
		var first index.Config
		s := f.start(withAcme, func(c *index.Config) { first = *c }).catchUp()
		acme := s.addAcmesEndpoint(chain.Final)
		write(f.Address(restaurant), "0x12")
		f.node.Finalize(f.tab("lunch", 120))
		must(0, s.catchUp().stop())

		s = f.start(func(c *index.Config) { c.Groups, c.Access = first.Groups, first.Access })
		f.Slot += 400
		if heard := types(s.heardInOrder(acme, 2)); fmt.Sprint(heard) != "[hold.placed hold.expired]" {
			t.Errorf("the endpoint heard %v", heard)
		}
	})
}

func TestANewMembersRequestCanBeWatchedAtOnce(t *testing.T) {
	onSQLite(t, func(t *testing.T, f *fixture) {
		withAcme, write := f.acmesFile(1)
		s, bill := f.start(withAcme).catchUp(), f.request(1)
		s.addAcmesEndpoint(chain.Final)
		write(f.Address(1), bill.Payee)
		if err := s.client(token).WatchRequest(insisting(t.Context()), bill); err != nil {
			t.Error(err)
		}
	})
}

func TestARestoredEndpointHearsOfPaymentsInDroppedSegments(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.moveTo(time.January, 20)
		f.node.Finalize()
		s, shop, db := f.start().catchUp(), f.newReceiver(), f.sql()
		s.addEndpoint(shop, f.Address(1), chain.Final)
		must(0, s.stop())
		must(db.Exec("CREATE TABLE backup AS SELECT * FROM endpoints; DELETE FROM endpoints"))
		for range 50 {
			f.node.Finalize(f.Purchase(0, 1, 1))
		}
		f.moveTo(time.March, 2)
		f.node.Finalize()
		must(0, f.start().catchUp().stop())

		must(db.Exec("INSERT INTO endpoints SELECT * FROM backup"))
		offline := must(database.Open(database.Config{Source: f.source}))
		must(0, errors.Join(offline.DropBefore(t.Context(), 2020, time.March), offline.Close()))
		if heard := len(f.start().heardInOrder(shop, 50)); heard != 50 {
			t.Errorf("the shop heard of %d payments", heard)
		}
	})
}

func TestARestartWhileAGroupsFileIsWrittenLosesNoWebhook(t *testing.T) {
	onSQLite(t, func(_ *testing.T, f *fixture) {
		withAcme, write := f.acmesFile(2)
		s := f.start(withAcme).catchUp()
		acme := s.addAcmesEndpoint(chain.Final)
		write(f.Address(1))
		f.node.Finalize(f.Purchase(0, 2, 1))
		must(0, s.catchUp().stop())
		f.node.Finalize(f.Purchase(0, 2, 1))
		s = f.start(withAcme).catchUp()
		write(f.Address(1), f.Address(2))
		s.heardInOrder(acme, 2)
		s.expectPerMember(acme, "map[2:[received received]]")
	})
}

func TestAMemberThatJoinsAFreshFileIsToldOfNoEarlierPayment(t *testing.T) {
	onSQLite(t, func(_ *testing.T, f *fixture) {
		withAcme, write := f.acmesFile(1)
		s := f.start(withAcme).catchUp()
		acme := s.addAcmesEndpoint(chain.Final)
		f.node.Finalize(f.Purchase(0, 2, 1))
		s.catchUp()
		write(f.Address(1), f.Address(2))
		s.heardInOrder(acme, 1)
		s.expectPerMember(acme, "map[]")
	})
}

func TestANewcomerIsToldNothingEarlierBesideAMemberThatComesBack(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.inLatestProtocol()
		withAcme, write := f.acmesFile(3)
		s, bill := f.start(withAcme).catchUp(), f.request(1)
		acme := s.addAcmesEndpoint(chain.Final)
		bill.Payee = f.Address(restaurant)
		s.addEndpoint(f.newReceiver(), bill.Payee, chain.Final)
		must(0, s.client(token).WatchRequest(insisting(t.Context()), bill))
		write()
		f.node.Finalize()
		must(0, s.catchUp().stop())

		f.node.Finalize(f.Purchase(4, 3, 1), f.tab("lunch", 120), bill.Purchase(f.Address(guest)))
		s = f.start(withAcme).catchUp()
		f.Slot += 400
		f.node.Finalize()
		s.catchUp()
		write(bill.Payee)
		f.node.Finalize(f.Purchase(restaurant, 4, 1))
		must(0, s.catchUp().stop())

		s = f.start(f.withLines(restaurant, fmt.Sprintf("%v,\n%v,1999-01-01T00:00:00Z\n", bill.Payee, f.Address(3))))
		s.heardInOrder(acme, 3) // One more than is due, so that a wrong message has time to come.
		s.expectPerMember(acme, fmt.Sprintf("map[%d:[sent] 3:[received]]", restaurant))
	})
}

func TestAMemberThatWasRemovedComesBackAsANewcomer(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		withAcme, write := f.acmesFile(2)
		s := f.start(withAcme).catchUp()
		acme := s.addAcmesEndpoint(chain.Final)
		for range 3 {
			f.node.Finalize(f.Purchase(0, 2, 1))
			s.catchUp()
			write(f.Address(1))
			time.Sleep(61 * time.Second)
		}
		write(f.Address(1), f.Address(2))
		s.heardInOrder(acme, 2)
		s.expectPerMember(acme, "map[2:[received]]")
	})
}

func TestAnIndexThatIsBehindAppliesAGroupsEditWhereTheChainThenWas(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		withAcme, write := f.acmesFile(1)
		s := f.start(withAcme).catchUp()
		acme := s.addAcmesEndpoint(chain.Final)
		f.node.Finalize()
		s.catchUp()
		stall := must(f.sql().Begin())
		must(stall.Exec("UPDATE progress SET version = version"))
		f.node.Finalize(f.Purchase(0, 1, 1), f.Purchase(0, 2, 1))
		s.awaitStatus("it knows that it is behind", func(status api.IndexStatus) bool { return status.AsOf.Stale })
		write(f.Address(2))
		f.node.Finalize(f.Purchase(1, 0, 1), f.Purchase(2, 0, 1))
		must(0, stall.Rollback())
		s.expectPerMember(acme, "map[1:[received] 2:[sent]]")
	})
}

func TestAnIndexThatIsCutOffAppliesEachOfAGroupsEditsWhereTheChainThenWas(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		withAcme, write := f.acmesFile(1)
		var cut atomic.Bool
		s := f.start(withAcme, func(c *index.Config) {
			c.Nodes.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := f.memory.DialContext(ctx, network, address)
				return cuttable{conn, cut.Load}, err
			}
		}).catchUp()
		acme := s.addAcmesEndpoint(chain.Final)
		f.node.Finalize()
		s.catchUp()
		time.Sleep(time.Second)
		cut.Store(true)
		pass := func(d time.Duration) { time.Sleep(d); f.Slot += chain.Slot(d / chain.SlotDuration) }
		for period, member := range []int{1, 2, 3, 1} {
			write(f.Address(member))
			pass(20 * time.Second)
			amount := chain.Amount(period + 1)
			f.node.Finalize(f.Purchase(0, 1, amount), f.Purchase(0, 2, amount), f.Purchase(0, 3, amount))
			pass(20 * time.Second)
		}
		cut.Store(false)
		s.catchUp()
		var heard []string
		for _, m := range s.heardInOrder(acme, 5) {
			heard = append(heard, fmt.Sprint(m.Account, uint64(m.Payment.Amount)))
		}
		if want := []string{fmt.Sprint(f.Address(1), 1), fmt.Sprint(f.Address(2), 2), fmt.Sprint(f.Address(3), 3), fmt.Sprint(f.Address(1), 4)}; !slices.Equal(heard, want) {
			t.Errorf("it heard of %v, not %v", heard, want)
		}
	})
}

func TestARestartOfAnIndexThatIsBehindLosesNoLeaversWebhook(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		withAcme, write := f.acmesFile(1)
		s, db := f.start(withAcme).catchUp(), f.sql()
		acme := s.addAcmesEndpoint(chain.Final)
		stallAfter := func(seq uint64) {
			must(db.Exec(fmt.Sprintf("DROP TRIGGER IF EXISTS stall; CREATE TRIGGER stall BEFORE INSERT ON partials WHEN new.seq > %d BEGIN SELECT RAISE(ABORT, 'full'); END", seq)))
		}
		bill := f.request(1)
		bill.Payee, bill.Expiry = f.Address(1), f.Slot.Second()+170
		must(0, s.client(token).WatchRequest(insisting(t.Context()), bill))
		stallAfter(0)
		for range 300 { // more than one transaction takes
			f.node.Finalize()
		}
		sale := f.node.Finalize(bill.Purchase(f.Address(0)), f.Purchase(0, 2, 1)).Header.Seq
		time.Sleep(time.Second)
		write(f.Address(2))
		stallAfter(sale - 1)
		time.Sleep(5 * time.Second)
		must(0, s.stop())
		must(db.Exec("DROP TRIGGER stall"))
		if heard := f.start(withAcme).catchUp().heardInOrder(acme, 3); fmt.Sprint(types(heard)) != "[received request.paid]" || heard[0].Account != f.Address(1) {
			t.Errorf("it heard %v", types(heard))
		}
	})
}

func TestARestartOfAnIndexThatIsCutOffKeepsTheDateOfAGroupsEdit(t *testing.T) {
	for _, untilStop := range []time.Duration{0, 8 * time.Second} {
		t.Run(untilStop.String(), func(t *testing.T) { restartInACut(t, untilStop) })
	}
}

func restartInACut(t *testing.T, untilStop time.Duration) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		withAcme, write := f.acmesFile(1)
		var cut atomic.Bool
		s := f.start(withAcme, func(c *index.Config) {
			c.Nodes.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := f.memory.DialContext(ctx, network, address)
				return cuttable{conn, cut.Load}, err
			}
		}).catchUp()
		acme := s.addAcmesEndpoint(chain.Final)
		f.node.Finalize()
		s.catchUp()
		time.Sleep(time.Second)
		cut.Store(true)
		pass := func(d time.Duration) { time.Sleep(d); f.Slot += chain.Slot(d / chain.SlotDuration) }
		f.node.Finalize(f.Purchase(0, 1, 1), f.Purchase(0, 2, 1))
		pass(10 * time.Second)
		write(f.Address(2))
		if pass(untilStop); untilStop > 0 { // A crash would not lose it either.
			must(0, f.sql().QueryRow("SELECT 1 FROM departures").Scan(new(int)))
		}
		must(0, s.stop())
		pass(10 * time.Second)
		f.node.Finalize(f.Purchase(0, 1, 2), f.Purchase(0, 2, 2))
		var heard []string
		for _, m := range f.start(withAcme).catchUp().heardInOrder(acme, 3) {
			heard = append(heard, fmt.Sprint(m.Account, uint64(m.Payment.Amount)))
		}
		if want := []string{fmt.Sprint(f.Address(1), 1), fmt.Sprint(f.Address(2), 2)}; !slices.Equal(heard, want) {
			t.Errorf("stopped after %v, it heard of %v, not %v", untilStop, heard, want)
		}
	})
}
