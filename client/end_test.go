package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/retrytest"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
)

// A disaster is a fork. Each side has made payments of its own final, and the losing one is the shorter.
type disaster struct {
	*rpctest.Cluster
	net                  *memnet.Net
	t                    *testing.T
	ctx                  context.Context
	losing, chosen       *rpctest.Node
	kept, lost, declined client.Purchase
}

func onDisaster(t *testing.T, test func(*testing.T, *disaster)) {
	onDisasterWith(t, rpc.Limits{}, test)
}

func onDisasterWith(t *testing.T, limits rpc.Limits, test func(*testing.T, *disaster)) {
	memnet.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		network := memnet.New()
		d := &disaster{Cluster: rpctest.StartIn(chain.LatestProtocol, network, 2, limits), net: network, t: t, ctx: ctx}
		t.Cleanup(d.Close)
		d.losing, d.chosen, d.kept, d.lost, d.declined = d.Nodes[0], d.Nodes[1], d.purchase(5), d.purchase(7), d.purchase(1<<60)
		d.losing.Finalize(d.lost.Purchase)
		d.chosen.Finalize(d.kept.Purchase, d.declined.Purchase)
		d.chosen.Finalize()
		test(t, d)
	})
}

func (d *disaster) purchase(amount chain.Amount) client.Purchase {
	purchase := client.Purchase{ChainID: d.Network.Network.ID, Purchase: d.Purchase(0, 1, amount)}
	purchase.Salt = chain.Salt([]byte(chain.RequestMark + "salty"))
	return purchase
}

func requestOf(p client.Purchase) chain.Request {
	return chain.Request{ChainID: p.ChainID, Payee: p.Payee, Amount: p.Amount, Reference: p.Reference, Expiry: p.Expiry, Salt: p.Salt}
}

func (d *disaster) connect(urls ...string) *client.Client {
	d.t.Helper()
	c, err := client.Connect(d.ctx, client.Config{DialContext: d.DialContext, URLs: urls})
	must(d.t, err)
	d.t.Cleanup(c.Close)
	return c
}

// succeed starts the chosen side's successor, ten minutes later.
func (d *disaster) succeed() *rpctest.Cluster {
	next := d.Successor(d.chosen.Node)
	d.t.Cleanup(next.Close)
	must(d.t, d.chosen.Succeed(next.Network.Network))
	time.Sleep(10 * time.Minute)
	next.Run()
	time.Sleep(time.Second)
	return next
}

func (d *disaster) adopt(c *client.Client) *client.Client {
	d.t.Helper()
	next := d.succeed()
	adopted, err := c.Adopt(d.ctx, next.Network.Network.ID, next.URLs()...)
	must(d.t, err)
	d.t.Cleanup(adopted.Close)
	return adopted
}

func errorOf[T any](_ T, err error) error { return err }

// misleading returns the calls that must fail once the chain has ended.
func (d *disaster) misleading() map[string]func(*client.Client) error {
	return map[string]func(*client.Client) error{
		"Pay":   func(c *client.Client) error { return errorOf(c.Pay(d.ctx, d.AccountKeys[0], d.lost, chain.Final)) },
		"Await": func(c *client.Client) error { return errorOf(c.Await(d.ctx, d.lost.ID(), chain.Final)) },
		"AwaitRequest": func(c *client.Client) error {
			return errorOf(c.AwaitRequest(d.ctx, requestOf(d.lost), chain.Final))
		},
		"NewRequest": func(c *client.Client) error {
			return errorOf(c.NewRequest(d.ctx, client.Sale{Payee: d.Address(1), Amount: 1}))
		},
		"Balance":    func(c *client.Client) error { return errorOf(c.Balance(d.ctx, d.Address(0), chain.Final)) },
		"Block":      func(c *client.Client) error { return errorOf(c.Block(d.ctx, api.BlockParams{})) },
		"Governance": func(c *client.Client) error { return errorOf(c.Governance(d.ctx)) },
		"Submit":     func(c *client.Client) error { return errorOf(c.Submit(d.ctx, d.losing.ValidatorsAct(d.Rekey(0)))) },
		"Follow": func(c *client.Client) (err error) {
			for event, err := range c.Follow(d.ctx, api.SubscribeParams{FromSeq: 1}) {
				if !event.Stale {
					return err
				}
			}
			return nil
		},
	}
}

func TestEveryCallThatWouldMisleadReportsTheEndAndLaterTheSuccessor(t *testing.T) {
	onDisaster(t, func(t *testing.T, d *disaster) {
		clients := map[string]*client.Client{}
		for name := range d.misleading() {
			clients[name] = d.connect(d.losing.URL)
		}
		expect := func(successor chain.Hash, base chain.Position) {
			time.Sleep(3 * time.Second) // until the clients ask for the time again
			for name, call := range d.misleading() {
				err := call(clients[name])
				if end, ok := errors.AsType[*client.EndedError](err); !ok || end.Successor != successor || end.Base != base || client.SafeToPayAfresh(err) {
					t.Errorf("%s gives %v", name, err)
				}
			}
		}
		must(t, d.losing.EndChain())
		expect(chain.Hash{}, chain.Position{})
		successor := d.SuccessorAt(d.chosen.Head().Header)
		must(t, d.losing.Succeed(successor))
		expect(successor.ID, successor.Parent.Base.Position())
	})
}

func TestANodeThatRunsOnIsNotBelievedOnceAnotherHasShownTheEnd(t *testing.T) {
	onDisaster(t, func(t *testing.T, d *disaster) {
		must(t, d.chosen.EndChain())
		for _, witness := range []string{d.chosen.URL, d.succeed().Nodes[0].URL} {
			for name, call := range d.misleading() {
				if err := call(d.connect(witness, d.losing.URL)); !errors.Is(err, client.ErrEnded) {
					t.Errorf("%s gives %v", name, err)
				}
			}
		}
	})
}

func TestANodeThatRefusesASendForTheEndGetsToProveThat(t *testing.T) {
	onDisaster(t, func(t *testing.T, d *disaster) {
		witness := (&fixture{Cluster: d.Cluster, t: t, net: d.net}).alteringAt(d.chosen.URL, api.MethodStatus, func(status any) any {
			delete(status.(map[string]any), "ended") // The client hears that too late.
			return status
		})
		c := d.connect(witness, d.losing.URL)
		must(t, d.chosen.EndChain())
		equal(t, errors.Is(d.misleading()["Pay"](c), client.ErrEnded), true)
	})
}

func TestRetiredOperatorsEndNothingForAClientThatKnowsBetter(t *testing.T) {
	onDisaster(t, func(t *testing.T, d *disaster) {
		operator := chain.NewKey([32]byte{'o'})
		appointment := d.Act(0, &chain.SetOperators{Operators: []chain.PublicKey{operator.Public()}})
		d.chosen.FinalizeActs(appointment)
		d.chosen.FinalizeActs(d.Act(0, d.chosen.ValidatorsAct(d.Rekey(3)).Change, operator))
		d.chosen.EnterEpoch()
		d.chosen.Finalize()
		must(t, d.losing.EndChain())
		_, err := d.connect(d.losing.URL, d.chosen.URL).Balance(d.ctx, d.Address(0), chain.Final)
		must(t, err)
	})
}

func TestASuccessorIsRefusedUnlessItIsNamed(t *testing.T) {
	onDisaster(t, func(t *testing.T, d *disaster) {
		next := d.succeed()
		for _, pinned := range []chain.Hash{{}, d.kept.ChainID} {
			_, err := client.Connect(d.ctx, client.Config{DialContext: d.DialContext, URLs: next.URLs(), ChainID: pinned})
			if end, ok := errors.AsType[*client.EndedError](err); !ok || end.Successor != next.Network.Network.ID || errors.Is(err, client.ErrUnreachable) {
				t.Errorf("with the id %v it gives %v", pinned, err)
			}
		}
		c := d.connect(d.losing.URL)
		for _, id := range []chain.Hash{{}, d.kept.ChainID} {
			if _, err := c.Adopt(d.ctx, id); err == nil {
				t.Errorf("it adopts %v", id)
			}
		}
	})
}

func TestAfterAdoptingAnOldPurchaseIsKeptOrLostAndMovesNoMoreMoney(t *testing.T) {
	onDisaster(t, func(t *testing.T, d *disaster) {
		unlocked := d.purchase(11)
		d.chosen.Propose(unlocked.Purchase) // Nobody has seen the base locked.
		d.Slot += 400
		late := d.purchase(13)
		for _, purchases := range [][]chain.Purchase{nil, nil, nil, {late.Purchase}} {
			d.losing.Finalize(purchases...)
		}
		c := d.adopt(d.connect(d.URLs()...))
		before, err := c.Balance(d.ctx, d.Address(1), chain.Final)
		must(t, err)
		parent, err := c.Parents()[0].Network(d.ctx)
		must(t, err)
		for name, ask := range map[string]func(client.Purchase) (client.Receipt, error){
			"Await": func(p client.Purchase) (client.Receipt, error) { return c.Await(d.ctx, p.ID(), chain.Final) },
			"AwaitRequest": func(p client.Purchase) (client.Receipt, error) {
				return c.AwaitRequest(d.ctx, requestOf(p), chain.Final)
			},
			"Pay": func(p client.Purchase) (client.Receipt, error) {
				again, err := c.PurchaseFor(d.ctx, requestOf(p), p.Payer)
				must(t, err)
				return c.Pay(d.ctx, d.AccountKeys[0], again, chain.Final)
			},
		} {
			for _, kept := range []client.Purchase{d.kept, unlocked} {
				receipt, err := ask(kept)
				if err != nil || receipt.Level != chain.Final || receipt.ChainID != kept.ChainID {
					t.Fatalf("%s gives %+v, %v", name, receipt, err)
				}
				must(t, errorOf(receipt.Proof.Verify(parent, &receipt.Receipt.Receipt)))
			}
			for _, lost := range []client.Purchase{d.lost, late} {
				if _, err := ask(lost); !errors.Is(err, client.ErrLost) || !client.SafeToPayAfresh(err) {
					t.Errorf("%s of %v gives %v", name, lost.Amount, err)
				}
			}
		}
		if _, err := c.Await(d.ctx, d.declined.ID(), chain.Final); !errors.Is(err, client.ErrDeclined) {
			t.Errorf("the declined one gives %v", err)
		}
		afresh, err := c.Prepare(client.Order{Payer: d.Address(0), Payee: d.Address(1), Amount: 100})
		must(t, err)
		must(t, errorOf(c.Pay(d.ctx, d.AccountKeys[0], afresh, chain.Final)))
		if after, err := c.Balance(d.ctx, d.Address(1), chain.Final); err != nil || after.Balance != before.Balance+100 {
			t.Errorf("the shop had %v, and now has %v: %v", before.Balance, after.Balance, err)
		}
	})
}

func TestAKeptPurchaseGetsItsReceiptWhateverEpochsTheLosingSideBegan(t *testing.T) {
	for changes, name := range []string{"the kept side has fewer", "it has as many", "it has more"} {
		t.Run(name, func(t *testing.T) {
			onDisaster(t, func(t *testing.T, d *disaster) {
				d.losing.ChangeValidators(d.Rekey(0))
				d.losing.Finalize()
				for range changes {
					d.chosen.ChangeValidators(d.Rekey(1))
				}
				kept := d.purchase(11)
				d.chosen.Finalize(kept.Purchase)
				d.chosen.Finalize()
				next := d.succeed()
				dial := func(ctx context.Context, network, address string) (net.Conn, error) {
					if strings.HasSuffix(d.chosen.URL, address) {
						time.Sleep(100 * time.Millisecond) // The losing side answers first.
					}
					return d.DialContext(ctx, network, address)
				}
				c, err := client.Connect(d.ctx, client.Config{DialContext: dial, URLs: next.URLs(), ChainID: next.Network.Network.ID, ParentURLs: d.URLs()})
				must(t, err)
				defer c.Close()
				receipt, err := c.Parents()[0].Receipt(d.ctx, kept.ID())
				must(t, err)
				parent, err := c.Parents()[0].Network(d.ctx)
				must(t, err)
				must(t, errorOf(receipt.Proof.Verify(parent, &receipt.Receipt.Receipt)))
			})
		})
	}
}

func TestManyOldRequestsGetTheirAnswersFromABusyNodeOverFewConnections(t *testing.T) {
	onDisasterWith(t, rpc.Limits{SourceRate: 6000}, func(t *testing.T, d *disaster) {
		next := d.Successor(d.chosen.Node)
		defer next.Close()
		next.Nodes[0].Finalize()
		afterBase := d.purchase(11)
		d.chosen.Finalize(afterBase.Purchase)
		var dials atomic.Int64
		dial := func(ctx context.Context, network, address string) (net.Conn, error) {
			dials.Add(1)
			return d.DialContext(ctx, network, address)
		}
		c, err := client.Connect(d.ctx, client.Config{DialContext: dial, URLs: next.URLs(), ChainID: next.Network.Network.ID, ParentURLs: d.URLs()})
		must(t, err)
		defer c.Close()
		var tills sync.WaitGroup
		for range 300 {
			for purchase, want := range map[client.Purchase]error{d.kept: nil, d.declined: client.ErrLost, afterBase: client.ErrLost} {
				tills.Go(func() {
					if _, err := c.AwaitRequest(d.ctx, requestOf(purchase), chain.Final); !errors.Is(err, want) {
						t.Errorf("the request for %v gives %v", purchase.Amount, err)
					}
				})
			}
		}
		tills.Wait()
		if dials.Load() > 10 {
			t.Errorf("they took %d connections", dials.Load())
		}
	})
}

func TestACursorOfTheEndedChainDoesNotCarryOnInTheSuccessor(t *testing.T) {
	onDisaster(t, func(t *testing.T, d *disaster) {
		var params api.SubscribeParams
		old := d.connect(d.chosen.URL)
		for event, err := range old.Follow(d.ctx, api.SubscribeParams{FromSeq: 2}) {
			must(t, err)
			if params.Cursor = event.Cursor; event.Type == api.EventFinal {
				break
			}
		}
		for event, err := range d.adopt(old).Follow(d.ctx, params) {
			if !event.Stale && !errors.Is(err, client.ErrConflict) {
				t.Fatalf("it yields %q, %v", describe(event), err)
			}
		}
	})
}

// These purchases were alive at the time of the base, so a node cannot tell by an id alone which chain it is of.
func TestPurchasesGetTheirAnswersInASuccessorThatBeginsAtOnce(t *testing.T) {
	onDisaster(t, func(t *testing.T, d *disaster) {
		middle := d.Successor(d.chosen.Node)
		defer middle.Close()
		must(t, d.chosen.Succeed(middle.Network.Network))
		own := client.Purchase{ChainID: middle.Network.Network.ID, Purchase: middle.Purchase(0, 1, 3)}
		for range 30 {
			middle.Nodes[0].Finalize()
		}
		stop := keepFinalizing(t, middle.Nodes[0])
		c, err := d.connect(d.chosen.URL).Adopt(d.ctx, own.ChainID, middle.URLs()...)
		must(t, err)
		defer c.Close()
		expect := func(c *client.Client) {
			t.Helper()
			_, kept := c.Await(d.ctx, d.kept.ID(), chain.Final)
			_, lost := c.Await(d.ctx, d.lost.ID(), chain.Final)
			if _, late := c.Pay(d.ctx, d.AccountKeys[0], own, chain.Final); kept != nil || !errors.Is(lost, client.ErrLost) || !errors.Is(late, client.ErrExpired) {
				t.Errorf("the kept purchase gives %v, the lost one %v, and the successor's own %v", kept, lost, late)
			}
		}
		expect(c)
		// A send names its chain, so there the node can tell.
		err = c.CallNode(d.ctx, 0, 0, api.MethodSend, api.SendParams{Payment: middle.Signed(own.Purchase)[0].Append(nil)}, new(api.Payment))
		if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Code != api.CodeExpired {
			t.Errorf("a late send gives %v", err)
		}
		stop()
		d.Cluster, d.chosen = middle, middle.Nodes[0]
		expect(d.adopt(c))
	})
}

func TestAnActOfTheEndedChainIsKeptLostOrReplaced(t *testing.T) {
	onDisaster(t, func(t *testing.T, d *disaster) {
		var acts []*chain.Act
		for version := range uint64(3) {
			acts = append(acts, d.Act(version, &chain.SetCap{Issuer: d.Address(2), Cap: chain.Amount(1 + version)}))
		}
		d.chosen.FinalizeActs(acts[0])
		d.chosen.FinalizeActs(acts[1])
		next := d.Successor(d.chosen.Node)
		defer next.Close()
		next.Nodes[0].Finalize()
		stop := keepFinalizing(t, next.Nodes[0])
		c, err := d.connect(d.URLs()...).Adopt(d.ctx, next.Network.Network.ID, next.URLs()...)
		must(t, err)
		defer c.Close()
		for i, want := range []error{chain.ErrActRepeated, chain.ErrActRepeated, client.ErrLost} {
			if _, err := c.Submit(d.ctx, acts[i]); !errors.Is(err, want) || client.SafeToDraftAfresh(err) != (i == 2) {
				t.Errorf("act %d gives %v", i, err)
			}
		}
		stop()
		next.Nodes[0].FinalizeActs(next.Act(2, acts[2].Change))
		keepFinalizing(t, next.Nodes[0])
		if _, err := c.Submit(d.ctx, acts[2]); !errors.Is(err, chain.ErrActSuperseded) || client.SafeToDraftAfresh(err) {
			t.Errorf("once it has been made afresh, it gives %v", err)
		}
	})
}

func TestAnActIsKeptThoughItsVersionsBeginAgainAndItsBlockIsOpen(t *testing.T) {
	onDisaster(t, func(t *testing.T, d *disaster) {
		operators := &chain.SetOperators{Operators: d.Network.Network.Operators}
		closed, open, lost := d.Act(0, operators), d.Act(1, operators), d.Act(2, operators)
		d.chosen.FinalizeActs(closed)
		d.chosen.LockAt(d.chosen.ProposeReceipts([]chain.Receipt{d.Wrap(open).Unexecuted()}).Header.Seq)
		next := d.Successor(d.chosen.Node)
		defer next.Close()
		next.Nodes[0].FinalizeActs(next.Act(0, operators))
		c, err := d.connect(d.URLs()...).Adopt(d.ctx, next.Network.Network.ID, next.URLs()...)
		must(t, err)
		defer c.Close()
		for act, want := range map[*chain.Act]error{closed: chain.ErrActRepeated, open: chain.ErrActRepeated, lost: client.ErrLost} {
			if _, err := c.Submit(d.ctx, act); !errors.Is(err, want) {
				t.Errorf("the act on version %d gives %v", act.Version, err)
			}
		}
	})
}

// A swapping connection replaces one text with another of the same length in all that it reads.
type swapping struct {
	net.Conn
	from, to string
}

func (c swapping) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	copy(b, strings.ReplaceAll(string(b[:n]), c.from, c.to))
	return n, err
}

func TestATrueReceiptOfTheLosingSideIsNotTakenForKept(t *testing.T) {
	onDisaster(t, func(t *testing.T, d *disaster) {
		rival, next := d.SuccessorAt(d.losing.Head().Header), d.succeed()
		must(t, d.losing.Succeed(rival)) // So it calls its own side kept, and seems to mean the real successor.
		dial := func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := d.DialContext(ctx, network, address)
			return swapping{conn, rival.ID.String(), next.Network.Network.ID.String()}, err
		}
		c, err := client.Connect(d.ctx, client.Config{DialContext: dial, URLs: next.URLs(), ChainID: next.Network.Network.ID, ParentURLs: []string{d.chosen.URL, d.losing.URL}})
		must(t, err)
		defer c.Close()
		if _, err := c.Await(d.ctx, d.lost.ID(), chain.Final); !errors.Is(err, client.ErrLost) {
			t.Errorf("it gives %v", err)
		}
		if _, err := c.AwaitRequest(d.ctx, requestOf(d.lost), chain.Final); !errors.Is(err, client.ErrLost) {
			t.Errorf("its request gives %v", err)
		}
	})
}

func TestAnOldPurchaseStaysUndecidedWithoutANodeOfTheKeptSide(t *testing.T) {
	onDisaster(t, func(t *testing.T, d *disaster) {
		c := d.adopt(d.connect(d.losing.URL))
		for range 2 {
			for _, purchase := range []client.Purchase{d.kept, d.lost} {
				_, err := c.Await(d.ctx, purchase.ID(), chain.Final)
				if _, undecided := errors.AsType[*client.UndecidedError](err); !undecided || client.SafeToPayAfresh(err) || errors.Is(err, client.ErrEnded) {
					t.Errorf("it gives %v", err)
				}
			}
			d.losing.Stop()
		}
	})
}

func TestAClientGoesByTheOldestClientThatTheChainNames(t *testing.T) {
	const later = chain.LatestProtocol + 1
	for oldest, outdated := range map[chain.Protocol]bool{0: true, later: true, chain.LatestProtocol: false} {
		t.Run(fmt.Sprint(oldest), func(t *testing.T) { meetLaterVersion(t, later, oldest, outdated) })
	}
}

func meetLaterVersion(t *testing.T, version, oldest chain.Protocol, outdated bool) {
	memnet.Test(t, func(t *testing.T) {
		d := rpctest.StartIn(4, memnet.New(), 1, rpc.Limits{}) // The last version that allows a restart.
		t.Cleanup(d.Close)
		d.Nodes[0].Finalize()
		nodes, restart := retrytest.StartArchives(t, 2, d.Network.Network.Genesis), d.OrdinaryRestartProof(d.Nodes[0].LatestLock(), 8)
		restart.Act.Change.(*chain.Restart).OldestClient = oldest
		nodes.Restart = d.InVersion(version, restart)
		nodes.Beginning = d.BeginningOf(nodes.Restart)
		c, err := client.Connect(t.Context(), client.Config{DialContext: nodes.DialContext, URLs: nodes.URLs})
		must(t, err)
		defer c.Close()
		nodes.ShowRestart(0)
		_, _ = c.StatusOf(t.Context(), 0)
		if _, err := c.Balance(t.Context(), d.Address(0), chain.Final); errors.Is(err, client.ErrOutdated) != outdated || (c.Network().Epoch == 0) != outdated {
			t.Errorf("in epoch %d it gives %v", c.Network().Epoch, err)
		}
	})
}
