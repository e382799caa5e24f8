package client_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/access"
	"kestrel/internal/index"
	"kestrel/internal/index/database"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
	"kestrel/internal/wait"
)

// A condition is what has befallen a chain since its first payments.
type condition string

const (
	healthy    condition = "healthy"
	unsealed   condition = "sealing paused"
	pruned     condition = "history pruned"
	newEpoch   condition = "validators changed"
	private    condition = "private"
	ended      condition = "ended"
	succeeded  condition = "in a successor"
	privateOld condition = "private and pruned"
)

// A market is a chain that seals, with two nodes for clients, and an index at a third. A customer and a shop have dealt there before.
type market struct {
	*fixture
	customer, shop chain.PrivateKey
	urls           []string
	index          *client.Index
	stopIndex      func()
	folder         string
	paused         atomic.Bool

	paid, declined, expired client.Purchase
	brief, link, ignored    chain.Request
	open, captured          chain.ID
	issue                   *chain.Act
}

func openMarket(t *testing.T, befalls condition) *market {
	m := &market{fixture: &fixture{net: memnet.New(), t: t, ctx: t.Context()}, folder: t.TempDir()}
	m.Cluster = rpctest.StartIn(chain.LatestProtocol, m.net, 1, rpc.Limits{})
	t.Cleanup(m.Cluster.Close)
	m.customer, m.shop = m.AccountKeys[0], m.AccountKeys[1]
	var history replica.Options
	if befalls == pruned || befalls == privateOld {
		history = replica.Options{Retain: 40, CheckpointEvery: 4}
	}
	for range 2 {
		if befalls == private || befalls == privateOld {
			noTokens, err := access.Open(os.DevNull, nil)
			must(t, err)
			m.Access = rpc.Access{List: noTokens, OpenToPayers: true}
		}
		m.urls = append(m.urls, m.Serve(m.NewNode(history), rpc.Limits{}).URL)
	}
	m.runSealing(m.Cluster)
	m.startIndex(client.Config{URLs: m.URLs()[:1]})
	m.reconnect(m.config())
	m.BetweenSteps(func() { m.Proposer.FinalizeActs(m.Act(0, &chain.SetCap{Issuer: m.shop.Account(), Cap: 1 << 40})) })
	m.deal()
	m.suffer(befalls)
	return m
}

func (m *market) config() client.Config {
	return client.Config{DialContext: m.DialContext, URLs: m.urls, Keys: []client.Signer{m.customer, m.shop}}
}

func (m *market) runSealing(cluster *rpctest.Cluster) {
	cluster.Run()
	var sealing sync.WaitGroup
	m.t.Cleanup(sealing.Wait)
	sealing.Go(func() {
		for wait.For(m.ctx, chain.SlotDuration) && !m.paused.Load() {
			cluster.BetweenSteps(func() {
				seal := cluster.Proposer.Attest(chain.Attestation{Stage: chain.StageSeal, Header: cluster.Nodes[0].Final().Header}, rpctest.Lanes)
				for _, node := range cluster.Nodes {
					_ = node.Seals().Keep(seal) // At first there is nothing to seal.
				}
			})
		}
	})
	time.Sleep(time.Second)
}

func (m *market) startIndex(nodes client.Config) {
	nodes.DialContext = m.DialContext
	config := index.Config{
		Nodes: nodes, Listener: m.net.Listener(), Log: slog.New(slog.DiscardHandler),
		Database: database.Config{Source: filepath.Join(m.folder, "index.db")}, ConflictFile: filepath.Join(m.folder, "conflict"),
	}
	ctx, stop := context.WithCancel(m.ctx)
	var running sync.WaitGroup
	running.Go(func() { m.t.Log("the index ended with", index.Run(ctx, config)) })
	m.stopIndex = func() { stop(); running.Wait() }
	m.t.Cleanup(m.stopIndex)
	m.index = &client.Index{URL: "http://" + config.Listener.Addr().String(), HTTP: m.net.Client()}
}

func (m *market) order(order client.Order) (client.Purchase, error) {
	order.Payer, order.Payee, order.Amount = m.customer.Account(), m.shop.Account(), cmp.Or(order.Amount, 10)
	return m.Prepare(order)
}

func (m *market) buy(ctx context.Context, order client.Order, level chain.Level) (client.Receipt, error) {
	purchase, err := m.order(order)
	if err != nil {
		return client.Receipt{}, err
	}
	return m.Pay(ctx, m.customer, purchase, level)
}

func (m *market) draftIssue(ctx context.Context) (*chain.Act, error) {
	act, err := m.Draft(ctx, &chain.Issue{Issuer: m.shop.Account(), To: m.shop.Account(), Amount: 1}, 2*day)
	if err == nil {
		act.Approve(m.shop)
	}
	return act, err
}

const tooMuch = 200 * chain.Unit

var wages = []client.PayoutRow{{Payee: cafe, Amount: 1}, {Payee: cafe, Amount: 2}}

func (m *market) deal() {
	t, ctx := m.t, m.ctx
	m.paid, _ = m.order(client.Order{})
	m.declined, _ = m.order(client.Order{Amount: tooMuch})
	m.expired, _ = m.order(client.Order{Lifetime: time.Second})
	m.brief, m.link, m.ignored = m.sell(client.Sale{Amount: 1}), m.sell(client.Sale{Amount: 1, Lifetime: 7 * day}), m.sell(client.Sale{Amount: 1, Lifetime: time.Second})
	must(t, errorOf(m.pay(m.paid, chain.Locked)))
	equal(t, errors.Is(errorOf(m.pay(m.declined, chain.Locked)), client.ErrDeclined), true)
	for _, request := range []chain.Request{m.brief, m.link} {
		must(t, errorOf(m.PayRequest(ctx, m.customer, request, client.PayOptions{})))
	}
	for _, id := range []*chain.ID{&m.open, &m.captured} {
		hold, err := m.buy(ctx, client.Order{HoldFor: 7 * day}, chain.Locked)
		must(t, err)
		*id = hold.ID
	}
	must(t, errorOf(m.Capture(ctx, m.shop, nil, client.Capture{Hold: m.captured, All: true}, chain.Locked)))
	must(t, errorOf(m.Capture(ctx, m.shop, nil, client.Capture{Hold: m.open, Amount: 1, KeepOpen: true, Reference: "old"}, chain.Locked)))
	must(t, errorOf(m.Refund(ctx, m.shop, m.index, client.Refund{Payment: m.paid.ID(), Amount: 1, Reference: "old"}, chain.Locked)))
	must(t, errorOf(m.PayOut(ctx, m.shop, client.Payout{ID: dated("old"), Rows: wages})))
	var err error
	m.issue, err = m.draftIssue(ctx)
	must(t, err)
	must(t, errorOf(m.SubmitSealed(ctx, m.issue)))
}

func (m *market) suffer(befalls condition) {
	switch befalls {
	case unsealed:
		time.Sleep(5 * time.Second) // until a root that covers the expired purchase is sealed
		m.paused.Store(true)
	case pruned, privateOld:
		m.BetweenSteps(func() { m.Ahead += time.Hour })
		time.Sleep(90 * time.Second)
	case newEpoch:
		m.BetweenSteps(func() {
			m.Proposer.ChangeValidators(m.Rekey(1))
			for _, node := range m.Nodes {
				node.Follow(m.Proposer)
				must(m.t, node.Seals().Handovers.Take(node.Handover(1, rpctest.Lanes)))
			}
		})
	case ended, succeeded:
		m.end(befalls == succeeded)
	default:
	}
	time.Sleep(3 * time.Second)
}

func (m *market) end(adopt bool) {
	var next *rpctest.Cluster
	m.BetweenSteps(func() {
		next = m.Cluster.Successor(m.Nodes[0].Node)
		for _, node := range m.Nodes {
			node.SetHealth(true, true)
			must(m.t, node.Succeed(next.Network.Network))
		}
	})
	m.t.Cleanup(next.Close)
	if !adopt {
		return
	}
	time.Sleep(chain.MaxLifetime)
	m.runSealing(next)
	m.stopIndex()
	m.startIndex(client.Config{URLs: next.URLs(), ChainID: next.Network.Network.ID, ParentURLs: m.URLs()})
	var err error
	m.Client, err = m.Adopt(m.ctx, next.Network.Network.ID, next.URLs()...)
	must(m.t, err)
	m.t.Cleanup(m.Client.Close)
}

// outcome names what a caller learns from an error.
func outcome(err error) string {
	refusal, _ := errors.AsType[*api.Error](err)
	switch {
	case err == nil:
		return "ok"
	case errors.Is(err, client.ErrEnded):
		return "ended"
	case errors.Is(err, chain.ErrActRepeated):
		return "repeated"
	case errors.Is(err, client.ErrDeclined):
		return "declined"
	case errors.Is(err, client.ErrExpired), errors.Is(err, client.ErrRequestExpired):
		return "expired"
	case errors.Is(err, client.ErrHoldClosed):
		return "closed"
	case errors.Is(err, client.ErrNotSealed):
		return "not sealed"
	case refusal != nil:
		return refusal.Data.Reason
	}
	return err.Error()
}

// A call is one row of the table.
type call struct {
	name, want string
	traits     trait
	// do returns the level of what it got.
	do func(context.Context, chain.Level) (chain.Level, error)
}

type trait uint8

const (
	// ofThePast marks a call whose answer was sealed before anything befell the chain.
	ofThePast trait = 1 << iota
	needsHistory
	needsStateProof
	takesNoLevel
	outlastsTheEnd
)

func (c *call) wantIn(befalls condition, level chain.Level) string {
	switch {
	case befalls == ended && c.traits&outlastsTheEnd == 0:
		return "ended"
	case (befalls == pruned || befalls == privateOld) && c.traits&needsHistory != 0:
		return "pruned"
	case befalls == privateOld && c.traits == ofThePast|needsStateProof:
		return "pruned"
	case (befalls == private || befalls == privateOld) && c.traits == needsStateProof|takesNoLevel:
		return "forbidden"
	case befalls == unsealed && level == chain.Sealed && (c.traits&ofThePast == 0 || strings.HasSuffix(c.name, "an unpaid request")): // The nodes have kept no sealed root that covers it.
		return "not sealed"
	}
	return c.want
}

func levelOf(receipt client.Receipt, err error) (chain.Level, error) { return receipt.Level, err }

func noLevel[T any](_ T, err error) (chain.Level, error) { return chain.Final, err }

func (m *market) purchaseCalls() []call {
	buy := func(order client.Order) func(context.Context, chain.Level) (chain.Level, error) {
		return func(ctx context.Context, l chain.Level) (chain.Level, error) { return levelOf(m.buy(ctx, order, l)) }
	}
	calls := []call{
		{"Pay", "ok", 0, buy(client.Order{})},
		{"Pay a split", "ok", 0, buy(client.Order{Parts: []chain.Part{{Payee: cafe, Amount: 1}}})},
		{"Pay too much", "declined", 0, buy(client.Order{Amount: tooMuch})},
		{"TrackTo", "ok", 0, func(ctx context.Context, l chain.Level) (reached chain.Level, _ error) {
			purchase, err := m.order(client.Order{})
			if err == nil {
				for step, failure := range m.TrackTo(ctx, m.customer, purchase, l) {
					reached, err = step.Level, failure
				}
			}
			return reached, err
		}},
	}
	for want, purchase := range map[string]client.Purchase{"ok": m.paid, "declined": m.declined, "expired": m.expired} {
		calls = append(calls, call{"Pay again", want, ofThePast | needsHistory, func(ctx context.Context, l chain.Level) (chain.Level, error) {
			return levelOf(m.Pay(ctx, m.customer, purchase, l))
		}}, call{"Await", want, ofThePast | needsHistory, func(ctx context.Context, l chain.Level) (chain.Level, error) {
			return levelOf(m.Await(ctx, purchase.ID(), l))
		}})
	}
	return calls
}

func (m *market) requestCalls() (calls []call) {
	for name, sale := range map[string]client.Sale{"a request": {}, "a link": {Lifetime: day}, "a printed code": {Reusable: true}} {
		sale.Payee, sale.Amount = cafe, 1
		calls = append(calls, call{"PayRequest of " + name, "ok", 0, func(ctx context.Context, l chain.Level) (chain.Level, error) {
			request, err := m.NewRequest(ctx, sale)
			if err != nil {
				return 0, err
			}
			return levelOf(m.PayRequest(ctx, m.customer, request, client.PayOptions{Level: l}))
		}})
	}
	for request, c := range map[chain.Request]call{
		m.brief:   {name: "a paid request", want: "ok", traits: needsHistory},
		m.link:    {name: "a paid link", want: "ok", traits: needsStateProof},
		m.ignored: {name: "an unpaid request", want: "expired", traits: needsHistory},
	} {
		calls = append(calls, call{"PayRequest of " + c.name, c.want, ofThePast | c.traits, func(ctx context.Context, l chain.Level) (chain.Level, error) {
			return levelOf(m.PayRequest(ctx, m.customer, request, client.PayOptions{Level: l}))
		}}, call{"AwaitRequest of " + c.name, c.want, ofThePast | c.traits, func(ctx context.Context, l chain.Level) (chain.Level, error) {
			return levelOf(m.AwaitRequest(ctx, request, l))
		}})
	}
	return calls
}

func (m *market) shopCalls() (calls []call) {
	for name, traits := range map[string]trait{"old": ofThePast, "new": 0} {
		calls = append(calls, call{"Capture a step, " + name, "ok", traits, func(ctx context.Context, l chain.Level) (chain.Level, error) {
			return levelOf(m.Capture(ctx, m.shop, m.index, client.Capture{Hold: m.open, Amount: 1, KeepOpen: true, Reference: name}, l))
		}}, call{"Refund, " + name, "ok", traits, func(ctx context.Context, l chain.Level) (chain.Level, error) {
			return levelOf(m.Refund(ctx, m.shop, m.index, client.Refund{Payment: m.paid.ID(), Amount: 1, Reference: name}, l))
		}}, call{"PayOut, " + name, "ok", takesNoLevel, func(ctx context.Context, _ chain.Level) (chain.Level, error) {
			return noLevel(m.PayOut(ctx, m.shop, client.Payout{ID: dated(name), Rows: wages}))
		}})
	}
	submit := func(ctx context.Context, act *chain.Act, l chain.Level) (chain.Level, error) {
		if l == chain.Sealed {
			return levelOf(m.SubmitSealed(ctx, act))
		}
		return levelOf(m.Submit(ctx, act))
	}
	return append(calls, []call{
		{"Capture again", "ok", ofThePast, func(ctx context.Context, l chain.Level) (chain.Level, error) {
			return levelOf(m.Capture(ctx, m.shop, m.index, client.Capture{Hold: m.captured, All: true}, l))
		}},
		{"Release what is captured", "closed", 0, func(ctx context.Context, l chain.Level) (chain.Level, error) {
			return levelOf(m.Release(ctx, m.shop, m.index, m.captured, l))
		}},
		{"Release", "ok", 0, func(ctx context.Context, l chain.Level) (chain.Level, error) {
			return levelOf(m.Release(ctx, m.shop, m.index, m.open, l))
		}},
		{"Submit again", "repeated", ofThePast, func(ctx context.Context, l chain.Level) (chain.Level, error) { return submit(ctx, m.issue, l) }},
		{"Submit", "ok", 0, func(ctx context.Context, l chain.Level) (chain.Level, error) {
			act, err := m.draftIssue(ctx)
			if err != nil {
				return 0, err
			}
			return submit(ctx, act, l)
		}},
		{"AuthorizeKey", "ok", 0, func(ctx context.Context, l chain.Level) (chain.Level, error) {
			return levelOf(m.AuthorizeKey(ctx, m.shop, cafe, chain.Grant{Rights: chain.MayPay}, l))
		}},
		{"RevokeKey", "ok", 0, func(ctx context.Context, l chain.Level) (chain.Level, error) {
			return levelOf(m.RevokeKey(ctx, m.shop, cafe, l))
		}},
		{"SetGuardian", "ok", 0, func(ctx context.Context, l chain.Level) (chain.Level, error) {
			return levelOf(m.SetGuardian(ctx, m.shop, m.customer.Account(), day, l))
		}},
		{"StopAccount", "ok", 0, func(ctx context.Context, l chain.Level) (chain.Level, error) {
			return levelOf(m.StopAccount(ctx, m.customer, m.shop.Account(), l))
		}},
		{"ResumeAccount", "ok", 0, func(ctx context.Context, l chain.Level) (chain.Level, error) {
			return levelOf(m.ResumeAccount(ctx, m.customer, m.shop.Account(), l))
		}},
	}...)
}

func (m *market) readCalls() []call {
	account := m.customer.Account()
	return []call{
		{"Balance", "ok", 0, func(ctx context.Context, l chain.Level) (chain.Level, error) {
			balance, err := m.Balance(ctx, account, l)
			return balance.Level, err
		}},
		{"Hold", "ok", 0, func(ctx context.Context, l chain.Level) (chain.Level, error) {
			return l, errorOf(m.Hold(ctx, m.open, l))
		}},
		{"Keys", "ok", 0, func(ctx context.Context, l chain.Level) (chain.Level, error) {
			return l, errorOf(m.Keys(ctx, account, l))
		}},
		{"Standing", "ok", 0, func(ctx context.Context, l chain.Level) (chain.Level, error) {
			return l, errorOf(m.Standing(ctx, account, l))
		}},
		{"ProvenBalance", "ok", needsStateProof | takesNoLevel, func(ctx context.Context, _ chain.Level) (chain.Level, error) {
			return noLevel(m.ProvenBalance(ctx, account))
		}},
		{"ProvenRecord", "ok", needsStateProof | takesNoLevel, func(ctx context.Context, _ chain.Level) (chain.Level, error) {
			return noLevel(m.ProvenRecord(ctx, chain.HoldKey(m.open)))
		}},
		{"Freezes", "ok", takesNoLevel, func(ctx context.Context, _ chain.Level) (chain.Level, error) { return noLevel(m.Freezes(ctx, account)) }},
		{"Governance", "ok", takesNoLevel, func(ctx context.Context, _ chain.Level) (chain.Level, error) { return noLevel(m.Governance(ctx)) }},
		{"Block", "ok", takesNoLevel, func(ctx context.Context, _ chain.Level) (chain.Level, error) {
			return noLevel(m.Block(ctx, api.BlockParams{}))
		}},
		{"Status", "ok", takesNoLevel | outlastsTheEnd, func(ctx context.Context, _ chain.Level) (chain.Level, error) { return noLevel(m.Status(ctx)) }},
	}
}

func TestEveryCallWorksAtEveryLevel(t *testing.T) {
	for _, befalls := range []condition{healthy, unsealed, pruned, newEpoch, private, privateOld, ended, succeeded} {
		for level := chain.Provisional; level <= chain.Sealed; level++ {
			if raceDetector && level != chain.Sealed {
				continue
			}
			memnet.Run(t, fmt.Sprint(befalls, " at ", level), func(t *testing.T) {
				m := openMarket(t, befalls)
				for _, c := range slices.Concat(m.readCalls(), m.purchaseCalls(), m.requestCalls(), m.shopCalls()) {
					if c.traits&takesNoLevel != 0 && level != chain.Final {
						continue
					}
					ctx, cancel := context.WithTimeout(m.ctx, 6*time.Second)
					reached, err := c.do(ctx, level)
					cancel()
					if want := c.wantIn(befalls, level); outcome(err) != want || err == nil && reached < level {
						t.Errorf("%s: want %s, got %v and %v", c.name, want, reached, err)
					}
				}
			})
		}
	}
}
