package index_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/access"
	"kestrel/internal/index"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/pgtest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/slicing"
)

// The keepers of two homes. The accounts below them are shops and shoppers.
const keeper, otherKeeper = 5, 6

func (f *fixture) ofHome(c *index.Config) { c.Scope.Home = f.Address(keeper) }

func (f *fixture) homeChange(payer int, payee chain.Address) chain.Purchase {
	p := f.Purchase(payer, payer, 0)
	p.Payee, p.Reference = payee, ""
	return p
}

func (f *fixture) move(account, to int) []chain.Purchase {
	return []chain.Purchase{must(f.homeChange(to, f.Address(account)).AdmittingToHome()), must(f.homeChange(account, f.Address(to)).SettingHome())}
}

// later finalizes a block, two minutes after the last, and returns its time.
func (f *fixture) later(purchases ...chain.Purchase) time.Time {
	f.Slot += chain.Slot(2 * time.Minute / chain.SlotDuration)
	for i := range purchases {
		purchases[i].Expiry = f.Slot.Second() + 10
	}
	return api.TimeOf(f.node.Finalize(purchases...).Header.Slot).Time()
}

// sinceJoining returns the payments of each present member since it last joined, by the node's own receipts.
func (f *fixture) sinceJoining() map[chain.Address][]api.IndexedPayment {
	homes, owed, all := map[chain.Address]chain.Address{}, map[chain.Address][]api.IndexedPayment{}, f.payments()
	for seq := uint64(1); seq <= f.node.Tips().Shown.Seq; seq++ {
		for _, p := range where(all, func(p api.IndexedPayment) bool { return p.Seq == seq }) {
			for account := range owed {
				if p.Payer == account || p.Payee == account {
					owed[account] = append(owed[account], p)
				}
			}
			if account, moved := p.Mover(); moved {
				homes[account] = p.HomeAfter(homes[account])
			}
		}
		for account, home := range homes {
			if home != f.Address(keeper) {
				delete(owed, account)
			} else if owed[account] == nil {
				owed[account] = []api.IndexedPayment{}
			}
		}
	}
	return owed
}

func idsOf(payments []api.IndexedPayment) (ids []chain.ID) {
	for _, p := range payments {
		ids = append(ids, p.ID)
	}
	return ids
}

func (s *service) expectHome() {
	s.f.t.Helper()
	owed := s.catchUp().f.sinceJoining()
	for i := range keeper {
		account := s.f.Address(i)
		var page api.PaymentPage
		var failure *api.IndexError
		eventually(s.f.t, "the index is current", func() bool {
			page, failure = try[api.PaymentPage](s, fmt.Sprintf("/v1/accounts/%v/payments?level=provisional&outcome=any&order=asc&limit=1000", account))
			return !page.AsOf.Stale
		})
		if want, member := owed[account]; member && (failure != nil || !slices.Equal(idsOf(page.Payments), idsOf(want))) {
			s.f.t.Fatalf("member %d has %d payments, not %d: %v", i, len(page.Payments), len(want), failure)
		} else if !member && (failure == nil || failure.Reason != api.IndexNotHeld) {
			s.f.t.Fatalf("outsider %d has %d payments: %v", i, len(page.Payments), failure)
		}
	}
}

func (f *fixture) atRandom(draw *rand.Rand) (purchases []chain.Purchase) {
	for range draw.IntN(8) {
		switch account := draw.IntN(keeper); draw.IntN(12) {
		case 0, 1, 2:
			purchases = append(purchases, f.move(account, keeper+draw.IntN(3)/2)...)
		case 3:
			purchases = append(purchases, must(f.homeChange(keeper+draw.IntN(2), f.Address(account)).RemovingFromHome()))
		case 4: // It leaves, or tries to join without an admission.
			purchases = append(purchases, must(f.homeChange(account, [2]chain.Address{1: f.Address(keeper)}[draw.IntN(2)]).SettingHome()))
		default:
			purchases = append(purchases, f.Purchase(account, draw.IntN(keeper), 1))
		}
	}
	return purchases
}

func TestAnIndexOfAHomeHasAllOfEachMemberThroughMovesRevocationsAndRestarts(t *testing.T) {
	run := func(f *fixture, seed uint64) {
		f.inLatestProtocol()
		f.node.Finalize()
		draw, s := rand.New(rand.NewPCG(seed, 0)), f.start(f.ofHome)
		for range 12 {
			stopped := draw.IntN(3) == 0
			if stopped {
				must(0, s.stop())
			}
			kept := f.node.Finalize(f.atRandom(draw)...).Header.Seq
			if f.node.Propose(f.atRandom(draw)...); !stopped {
				s.expectHome()
			}
			if draw.IntN(2) == 0 {
				f.node.Fork(kept)
			}
			if f.node.Finalize(f.atRandom(draw)...); stopped {
				s = f.start(f.ofHome)
			}
			s.expectHome()
		}
	}
	for seed := range uint64(4) {
		memnet.Run(t, fmt.Sprint(seed), func(t *testing.T) { run(newFixture(t, "sqlite", memnet.New()), seed) })
	}
	t.Run("postgres", func(t *testing.T) { run(newFixture(t, "postgres", nil), 4) })
}

func TestAnIndexOfAHomeNeverSaysNoOfWhatLiesOutside(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.inLatestProtocol()
		shop, ctx := f.Address(restaurant), t.Context()
		before := f.request(1)
		before.Payee = shop
		earlier := before.Purchase(f.Address(guest))
		began := api.TimeOf(f.node.Finalize(earlier).Header.Slot).Time()
		joined := f.later(f.move(restaurant, keeper)...)
		s, till := f.start(f.ofHome).catchUp(), f.newReceiver()
		s.addEndpoint(till, shop, chain.Final)
		f.later()
		sale, hold, refund, unpaid := f.Purchase(guest, restaurant, 7), f.tab("dinner", 600), f.Refund(f.Purchase(restaurant, guest, 1), earlier), f.request(2)
		unpaid.Payee = shop
		f.node.Finalize(sale, hold, refund)
		f.later()
		left := f.later(f.move(restaurant, otherKeeper)...)
		after := f.request(3)
		after.Payee = shop
		f.node.Finalize(after.Purchase(f.Address(guest)), f.captureOf(hold, 60, false), f.Refund(f.Purchase(restaurant, guest, 7), sale))
		for range 5 {
			f.later()
		}
		x, day := s.catchUp().client(token), left.UTC().Format(time.DateOnly)

		for what, err := range map[string]error{
			"an outsider's history":   errorOf(x.History(ctx, f.Address(guest), client.HistoryQuery{})),
			"a history from before":   errorOf(x.History(ctx, shop, client.HistoryQuery{From: began, To: left})),
			"a history up to now":     errorOf(x.History(ctx, shop, client.HistoryQuery{From: joined.Add(time.Second)})),
			"a request from before":   errorOf(x.RequestStatus(ctx, before, chain.Final)),
			"a request from after":    errorOf(x.RequestStatus(ctx, after, chain.Final)),
			"a payment from before":   errorOf(x.Payment(ctx, f.ID(earlier), chain.Final)),
			"a hold that it took out": errorOf(x.Hold(ctx, f.ID(hold), chain.Final)),
			"the totals of its day":   errorOf(x.DailyTotals(ctx, shop, client.Days{From: day, To: day})),
			"a statement":             errorOf(x.Statement(ctx, shop, client.PeriodQuery{From: joined.Add(time.Second), To: left})),
			"a new endpoint":          errorOf(x.CreateWebhook(ctx, api.WebhookEndpoint{URL: till.url, Account: shop})),
			"a watch":                 x.WatchRequest(ctx, after),
		} {
			if reasonOf(err) != api.IndexNotHeld {
				t.Errorf("%s gives %v", what, err)
			}
		}
		stay := must(x.History(insisting(ctx), shop, client.HistoryQuery{From: joined.Add(time.Second), To: left, OldestFirst: true})).Payments
		if !slices.Equal(idsOf(stay), []chain.ID{f.ID(sale), f.ID(hold), f.ID(refund)}) || !stay[0].RefundsIncomplete || stay[1].Hold != nil || !stay[2].IsRefund {
			t.Errorf("its stay has %+v", stay)
		}
		if status := must(x.RequestStatus(insisting(ctx), unpaid, chain.Final)); status.State != api.RequestExpired {
			t.Errorf("a request within its stay is %s", status.State)
		}
		s.drain(till)
		if heard := slices.Sorted(slices.Values(types(till.messages()))); fmt.Sprint(heard) != "[account.left_home hold.placed received sent]" {
			t.Errorf("its endpoint hears %v", heard)
		}
	})
}

func errorOf[T any](_ T, err error) error { return err }

// counted adds up what a connection receives.
type counted struct {
	net.Conn
	total *atomic.Int64
}

func (c counted) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.total.Add(int64(n))
	return n, err
}

func (f *fixture) counting(total *atomic.Int64) func(*index.Config) {
	return func(c *index.Config) {
		c.Nodes.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := f.memory.DialContext(ctx, network, address)
			return counted{conn, total}, err
		}
	}
}

// private replaces the first node by one that gives the token "keeper" only the keeper's account, and "archive" all.
func (f *fixture) private() func(*index.Config) {
	file := filepath.Join(f.t.TempDir(), "access.toml")
	writeAccess(f.t, file, access.Entry{Name: "keeper", Accounts: []chain.Address{f.Address(keeper)}}, access.Entry{Name: "archive"})
	f.Access = rpc.Access{List: must(access.Open(file, nil))}
	f.node = f.Serve(f.NewNode(replica.Options{}), rpc.Limits{})
	return func(c *index.Config) { c.Nodes.Token = "keeper" }
}

func TestAKeepersTokenBringsItsHomeAndNothingElse(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		f.inLatestProtocol()
		withToken, received := f.private(), new(atomic.Int64)
		f.node.Finalize(append(f.move(1, keeper), f.move(2, otherKeeper)...)...)
		f.node.Finalize()
		s := f.start(f.ofHome, withToken, f.counting(received), func(c *index.Config) { c.SkipPast = true })
		time.Sleep(time.Second)
		f.node.Finalize()
		s.catchUp()
		before, sales := received.Load(), []chain.Purchase{f.Purchase(0, 1, 1)}
		for range 2000 {
			sales = append(sales, f.Purchase(0, 2, 1))
		}
		f.node.Finalize(sales...)
		if s.expectHome(); received.Load()-before > 20_000 {
			t.Errorf("one sale among 2,000 costs %d bytes", received.Load()-before)
		}

		must(0, s.stop())
		f.source += "2"
		f.start(withToken, func(c *index.Config) { c.Scope.Home = f.Address(otherKeeper) }).awaitStatus("it is refused another home", func(status api.IndexStatus) bool {
			return strings.Contains(status.Problem, "is private") && status.Payments == 0
		})
	})
}

// A censor swaps the answer about one slice for another of the same length, padded with spaces.
type censor struct {
	net.Conn
	truth, lie []byte
	// unread has all that had arrived, since a small read could split the answer.
	unread []byte
}

func (c *censor) Read(b []byte) (n int, err error) {
	if len(c.unread) == 0 {
		arrived := make([]byte, 1<<16)
		n, err = c.Conn.Read(arrived)
		c.unread = bytes.ReplaceAll(arrived[:n], c.truth, fmt.Appendf(nil, "%-*s", len(c.truth), c.lie))
	}
	n = copy(b, c.unread)
	c.unread = c.unread[n:]
	return n, err
}

func TestAnIndexOfAHomeCatchesANodeThatLeavesOutASale(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		f.inLatestProtocol()
		f.node.Finalize(f.move(1, keeper)...)
		cut := must(f.node.Slices.Cut(must(f.node.Frame(f.node.Finalize(f.Purchase(0, 1, 1), f.Purchase(0, 1, 2)).Header.Seq))))
		f.node.Finalize()
		f.Nodes[1].Follow(f.node.Node)
		encode := func(c *slicing.Cut) []byte {
			return must(json.Marshal(chain.Bytes(c.Append(nil, slicing.Set{slicing.Home(f.Address(keeper))}))))
		}
		censored := func(c *index.Config) {
			c.Nodes.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := f.memory.DialContext(ctx, network, address)
				if "http://"+address == f.node.URL {
					conn = &censor{conn, encode(cut), encode(cut.Without(1)), nil}
				}
				return conn, err
			}
		}
		s := f.start(f.ofHome, censored)
		s.awaitStatus("it refuses the slice", func(status api.IndexStatus) bool {
			return strings.Contains(status.Problem, chain.ErrProof.Error()) && status.AsOf.Stale && status.AsOf.Seq < cut.Header.Seq
		})
		must(0, s.stop())
		f.start(f.ofHome, following(f.Nodes...), censored).expectHome()
	})
}

// outrunTheSlices has account 2 join the home and make a sale, further back than the node can slice.
func (f *fixture) outrunTheSlices() (sale chain.Purchase) {
	f.node.Finalize(f.Purchase(0, 1, 1), f.Purchase(0, 2, 1))
	moved := f.node.Finalize(f.move(2, keeper)...)
	sale = f.Purchase(0, 2, 1)
	f.node.Finalize(f.Purchase(0, 1, 1), sale, f.Purchase(0, 3, 1))
	for f.node.Tips().Shown.Seq <= moved.Header.Seq+slicing.HistoryPartials {
		f.node.Propose()
		f.node.Finalize()
	}
	f.node.Finalize(f.move(3, keeper)...)
	f.node.Finalize(f.Purchase(0, 3, 1))
	for range 300 { // It forgets the earlier moves once this one has left its memory.
		f.node.Finalize()
	}
	f.node.Settle()
	if _, err := f.node.Slices.Cut(must(f.node.Frame(moved.Header.Seq))); !errors.Is(err, replica.ErrPruned) {
		f.t.Fatalf("slicing the move gives %v", err)
	}
	return sale
}

func (f *fixture) expectNeedOfAllAccounts(options ...func(*index.Config)) {
	limited := f.start(append(options, f.ofHome)...)
	limited.awaitStatus("it says what it needs", func(status api.IndexStatus) bool {
		return status.AsOf.Stale && strings.Contains(status.Problem, "next slice") && strings.Contains(status.Problem, "not limited to accounts")
	})
	must(0, limited.stop())
}

func TestAnIndexOfAHomeCatchesUpOnMoreThanANodeCanSlice(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		f.inLatestProtocol()
		withToken := f.private()
		f.node.Finalize(f.move(1, keeper)...)
		must(0, f.start(f.ofHome, withToken).catchUp().stop())
		f.outrunTheSlices()
		f.expectNeedOfAllAccounts(withToken)
		f.start(f.ofHome, func(c *index.Config) { c.Nodes.Token = "archive" }).expectHome()
	})
}

func TestAHomesMembersOutlastTheChain(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		f.inLatestProtocol()
		f.node.Finalize(f.move(1, keeper)...)
		kept, last := f.Purchase(0, 1, 1), f.Purchase(0, 1, 2)
		chosen := f.otherSide()
		chosen.Finalize(kept)
		f.node.Finalize(append(f.move(1, otherKeeper), f.move(2, keeper)...)...)
		must(0, f.start(f.ofHome).catchUp().stop())
		want := []chain.ID{f.ID(kept)}
		adopting := f.succeed(chosen)
		f.node.Finalize(last)
		s := f.start(f.ofHome, adopting).awaitChain().catchUp()
		if got := s.list("/v1/accounts/%v/payments?order=asc", f.Address(1)); !slices.Equal(idsOf(got), append(want, f.ID(last))) {
			t.Errorf("the member has %d payments", len(got))
		}
		if _, failure := try[any](s, fmt.Sprintf("/v1/accounts/%v/payments", f.Address(2))); failure == nil {
			t.Error("a move that the successor left out still holds")
		}
	})
}

func TestAKeepersTokenAdoptsASuccessor(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		f.inLatestProtocol()
		withToken := f.private()
		f.node.Finalize(f.move(1, keeper)...)
		must(0, f.start(f.ofHome, withToken).catchUp().stop())
		missed, last := f.Purchase(0, 1, 1), f.Purchase(0, 1, 2)
		f.node.Finalize(missed, f.Purchase(0, 2, 1))
		want := []chain.ID{f.ID(missed)}
		adopting := f.succeed(f.node)
		f.node.Finalize(last)
		s := f.start(f.ofHome, withToken, adopting).awaitChain().catchUp()
		if got := s.list("/v1/accounts/%v/payments?order=asc", f.Address(1)); !slices.Equal(idsOf(got), append(want, f.ID(last))) {
			t.Errorf("the member has %d payments", len(got))
		}
	})
}

func TestAnIndexOfAHomeReadsMoreOfAnEndedChainThanItsNodesCanSlice(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		f.inLatestProtocol()
		withToken := f.private()
		f.node.Finalize(f.move(1, keeper)...)
		must(0, f.start(f.ofHome, withToken).catchUp().stop())
		want := []chain.ID{f.ID(f.outrunTheSlices())}
		adopting := f.succeed(f.node)
		f.node.Finalize()
		f.expectNeedOfAllAccounts(withToken, adopting)
		s := f.start(f.ofHome, adopting, func(c *index.Config) { c.Nodes.Token = "archive" }).awaitChain()
		if got := s.list("/v1/accounts/%v/payments?order=asc", f.Address(2)); !slices.Equal(idsOf(got), want) {
			t.Errorf("the member has %d payments", len(got))
		}
	})
}

func TestSharesDivideASpreadAccountAmongThem(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.inLatestProtocol()
		const shares = 3
		fee, ctx := f.Address(keeper), t.Context()
		var sales []chain.Purchase
		for i := range keeper * keeper {
			sales = append(sales, must(f.Purchase(i/keeper, i%keeper, 100).WithSale(chain.Sale{Parts: []chain.Part{{Payee: fee, Amount: 2}}})))
		}
		f.node.Finalize(sales...)
		f.node.Finalize(f.Refund(f.Purchase(keeper, 0, 1), sales[1]), f.Refund(f.Purchase(keeper, 1, 1), sales[keeper]), f.Purchase(keeper, 2, 10), f.Purchase(3, keeper, 1000))
		day := api.TimeOf(f.Slot).Time().UTC().Format(time.DateOnly)
		var in, out, refunded, listed int64
		for n := range uint32(shares) {
			if f.postgres == nil {
				f.source += "+"
			} else if n > 0 {
				f.source = pgtest.Start(t).URL
			}
			holds := func(a chain.Address) bool { return a != fee && api.ShareOf(a, shares) == n }
			s := f.start(func(c *index.Config) {
				c.Scope = api.IndexScope{Share: &api.Share{Index: n, Of: shares}, Spread: []chain.Address{fee}}
			}).catchUp()
			x, want := s.client(token), where(f.payments(), func(p api.IndexedPayment) bool { return holds(p.Payer) || holds(p.Payee) })
			if got := s.list("/v1/payments?order=asc"); !slices.Equal(idsOf(got), idsOf(want)) {
				t.Errorf("share %d has %d payments, not %d", n, len(got), len(want))
			}
			for account := range keeper {
				own := where(want, func(p api.IndexedPayment) bool { return p.Payer == f.Address(account) || p.Payee == f.Address(account) })
				if holds(f.Address(account)) && !slices.Equal(idsOf(s.list("/v1/accounts/%v/payments?order=asc", f.Address(account))), idsOf(own)) {
					t.Errorf("account %d lacks some of its %d payments", account, len(own))
				}
			}
			if _, err := x.History(ctx, fee, client.HistoryQuery{}); reasonOf(err) != api.IndexNotHeld {
				t.Errorf("the whole of its history gives %v", err)
			}
			part := must(x.DailyTotals(insisting(ctx), fee, client.Days{From: day, To: day, Part: true})).Days[0]
			in, out, refunded = in+part.In.Amount.Int64(), out+part.Out.Amount.Int64(), refunded+part.RefundsOut.Amount.Int64()
			listed += int64(len(must(x.History(insisting(ctx), fee, client.HistoryQuery{Part: true})).Payments))
			var logged int
			if must(0, f.sql().QueryRow("SELECT COUNT(*) FROM refund_log").Scan(&logged)); logged != 2 {
				t.Errorf("share %d has %d of the refunds that the next builds on", n, logged)
			}
			if _, failure := try[api.TallyAnswer](s, fmt.Sprintf("/v1/payments/%v/tally?payee=%v", f.ID(sales[0]), fee)); (failure == nil) != holds(sales[0].Payer) {
				t.Errorf("a tally in share %d gives %v", n, failure)
			}
		}
		if got := fmt.Sprint(in, out, refunded, listed); got != "1050 12 2 29" {
			t.Errorf("the parts add up to %s", got)
		}
	})
}

func TestTheIndexesOfBothHomesSendAMoversEarlierRefundsElsewhere(t *testing.T) {
	atCounter(t, chain.LatestProtocol, func(c *counter) {
		join := func(to int) {
			must(c.kestrel.AdmitToHome(c.ctx, c.AccountKeys[to], c.Address(1), chain.Final))
			must(c.kestrel.SetHome(c.ctx, c.AccountKeys[1], c.Address(to), chain.Final))
		}
		join(otherKeeper)
		earlier := c.sell(10)
		c.gives(1)(c.refund(c.AccountKeys[1], earlier, 1, "cake"))
		join(keeper)
		time.Sleep(2 * time.Minute)
		for _, home := range []int{keeper, otherKeeper} {
			c.source += "2"
			c.open(func(config *index.Config) { config.Scope.Home = c.Address(home) })
			if _, err := c.refund(c.AccountKeys[1], earlier, 1, "soup"); reasonOf(err) != api.IndexNotHeld {
				t.Errorf("the index of home %d gives %v", home, err)
			}
			if home == keeper {
				c.gives(2)(c.refund(c.AccountKeys[1], c.sell(2), 0, ""))
				c.fails("cannot be refunded")(c.refund(c.AccountKeys[1], must(c.kestrel.Prepare(client.Order{Payer: c.Address(0), Payee: c.Address(1), Amount: 1})).ID(), 0, ""))
			}
		}
	})
}
