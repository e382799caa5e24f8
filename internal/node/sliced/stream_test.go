package sliced

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/slicing"
	"kestrel/internal/state/store"
)

// sellFor makes a sale in each partial block, among payments that are none of the shop's.
func (f *fixture) sellFor(span time.Duration) (ids []chain.ID) {
	for range span / chain.PartialInterval {
		f.execute(f.purchase(shopper, stranger))
		ids = append(ids, f.sell())
		time.Sleep(chain.PartialInterval)
	}
	return ids
}

func TestAShopGetsItsReceiptsAndHearsOfARollback(t *testing.T) {
	test(t, func(f *fixture) {
		b := f.follow(f.start(nil, keeper).current().URL)
		b.await(f.sellFor(time.Second)...)

		lost := f.purchase(shopper, shop)
		f.BetweenSteps(func() {
			f.Proposer.LockAt(f.Proposer.Head().Header.Seq)
			fork := f.Proposer.Propose(f.Purchase(shopper, stranger, 1), lost).Header.Seq - 1
			f.Nodes[0].Follow(f.Proposer) // The other parent never has it.
			f.Proposer.Fork(fork)
			f.Proposer.Propose()
		})
		f.eventually("the receipt is taken back", func() bool { return b.is(func() bool { return b.revoked[f.ID(lost)].Index == 1 }) })
		b.await(f.execute(lost)...)
	})
}

func TestEitherParentKeepsTheNodeCurrentAndWithoutBothItIsStale(t *testing.T) {
	test(t, func(f *fixture) {
		n := f.start(nil, keeper).current()
		b := f.follow(n.URL)
		for _, halted := range f.Nodes {
			halted.SetHealth(true, true)
			for range 20 {
				if f.sellFor(chain.PartialInterval); n.status().AsOf.Stale {
					f.Fatal("the node is stale, though one parent is current:", n.status().Reason)
				}
			}
			halted.SetHealth(true, false)
			time.Sleep(time.Second)
		}
		f.Nodes[0].Stop()
		b.await(f.sellFor(time.Second)...)
		f.Nodes[1].SetHealth(true, true)
		if time.Sleep(500 * time.Millisecond); !n.status().AsOf.Stale {
			f.Fatal("the node calls itself current without a current parent")
		}
	})
}

func TestALyingParentIsCaughtAndTwoMakeTheNodeStaleButNeverWrong(t *testing.T) {
	test(t, func(f *fixture) {
		n := f.start(nil, keeper).settled()
		b := f.follow(n.URL)
		f.faults[0].On.Store(true)
		for lies := range 4 { // one of each kind
			b.await(f.sell())
			if got := f.metric(n.URL, "kestrel_relay_lies_total"); got != float64(lies+1) {
				f.Fatalf("the node has caught %v of %d lies", got, lies+1)
			}
			time.Sleep(2 * liarRest)
		}
		f.faults[1].On.Store(true)
		till := f.client(n.URL)
		request := must(till.NewRequest(f.Context(), sale(f, shop, 5*time.Second)))
		id := f.execute(request.Purchase(f.Address(shopper)))[0]
		time.Sleep(3 * liarRest)
		var answer api.Payment
		if err := n.call(api.MethodRequest, api.RequestParams{Request: request}, &answer); err != nil || answer.State != api.StateUnknown || !answer.AsOf.Stale {
			f.Fatalf("with two liars the node says %+v, %v", answer, err)
		}
		f.faults[1].On.Store(false)
		b.await(id)
	})
}

func TestARestartLeavesNoGapAlsoAfterPruningAndAMove(t *testing.T) {
	test(t, func(f *fixture) {
		n := f.start(func(c *Config) { c.Retain = 10 * time.Second }, keeper).current()
		b := f.follow(n.URL)
		f.execute(f.move(stranger, keeper)...)
		sales := f.sellFor(30 * time.Second)
		f.execute(f.move(shopper, keeper)...)
		recent := f.sellFor(2 * time.Second)
		n.stop()
		missed := f.sellFor(5 * time.Second)
		n.run()
		b.await(append(append(sales, recent...), missed...)...)

		status, asked := n.current().status(), f.askedParents(api.MethodPayment)
		if held := status.Final.Seq - status.Oldest; held < 90 || held > 170 {
			f.Fatalf("the node holds %d partial blocks, and should hold those of about 10 s", held)
		}
		must(f.client(n.URL).Await(f.Context(), recent[len(recent)-1], chain.Final))
		if f.askedParents(api.MethodPayment) != asked {
			f.Fatal("the node has forgotten a receipt")
		}
		subscribe := func(account int, from uint64) error {
			return n.call(api.MethodSubscribe, api.SubscribeParams{Accounts: []chain.Address{f.Address(account)}, FromSeq: from}, nil)
		}
		if err := errors.Join(subscribe(stranger, status.Oldest), subscribe(shopper, status.Final.Seq)); err != nil {
			f.Fatal(err)
		}
		f.wantCode(subscribe(shopper, status.Oldest), api.CodePruned) // It had yet to join.
	})
}

func TestAGapThatOneParentCanFillIsFilled(t *testing.T)   { testGap(t, true) }
func TestAGapThatNoParentCanFillIsAnnounced(t *testing.T) { testGap(t, false) }

func testGap(t *testing.T, filled bool) {
	test(t, func(f *fixture) {
		n := f.start(nil, keeper).current()
		b := f.follow(n.URL)
		n.stop()
		missed := f.sellFor(5 * time.Second)
		young := f.young()
		if n.config.Parents = []string{young.URL}; filled {
			n.config.Parents = append(n.config.Parents, f.Nodes[0].URL)
		}
		if n.run(); filled {
			b.await(missed...)
		} else {
			f.eventually("the shop is told of the gap", func() bool { return b.is(func() bool { return b.resets == 1 }) })
			n.current()
		}
	})
}

// Parents forget the homes of ten minutes ago only when another account moves.
func TestANodeThatWasAwayForTenMinutesAnnouncesTheGapAndLearnsWhoHasJoined(t *testing.T) {
	test(t, func(f *fixture) {
		n := f.start(nil, keeper).current()
		b := f.follow(n.URL)
		n.stop()
		f.execute(f.move(stranger, keeper)...)
		time.Sleep(slicing.HistoryPartials*chain.PartialInterval + time.Second)
		f.execute(f.move(shopper, otherKeeper)...)
		time.Sleep(2 * time.Second)
		n.run()
		f.eventually("the shop is told of the gap", func() bool { return b.is(func() bool { return b.resets == 1 }) })
		b.is(func() bool { b.resets = 0; return true })
		b.await(f.sellFor(time.Second)...)
		if err := n.call(api.MethodSubscribe, api.SubscribeParams{Accounts: []chain.Address{f.Address(stranger)}}, nil); err != nil {
			f.Fatal(err)
		}
	})
}

func TestAShopMovesBetweenHomesWithoutLosingAReceipt(t *testing.T) {
	test(t, func(f *fixture) {
		old, next := f.start(nil, keeper).settled(), f.start(nil, otherKeeper).current()
		b := f.follow(old.URL, next.URL)
		till := f.client(old.URL)
		request := must(till.NewRequest(f.Context(), sale(f, shop, 0)))
		paid := make(chan error)
		go func() {
			_, err := till.AwaitRequest(f.Context(), request, chain.Provisional)
			paid <- err
		}()
		sales := f.sellFor(time.Second)
		sales = append(sales, f.execute(f.move(shop, otherKeeper)...)...)
		sales = append(sales, f.sellFor(time.Second)...)
		began := time.Now()
		f.execute(request.Purchase(f.Address(shopper)))
		if err := <-paid; err != nil || time.Since(began) > 2*chain.PartialInterval {
			f.Fatalf("a till at the old home's node took %v: %v", time.Since(began), err)
		}
		b.await(sales...)
	})
}

func TestAHubSplitsItsHomes(t *testing.T) {
	test(t, func(f *fixture) {
		hub := f.start(nil, keeper, otherKeeper).current()
		time.Sleep(5 * time.Second)
		under := func(c *Config) { c.Parents = []string{hub.URL} }
		n, neighbour, foreign := f.start(under, keeper).current(), f.start(under, otherKeeper).current(), f.start(under, stranger)
		f.follow(n.URL).await(f.sellFor(2 * time.Second)...)
		if got := f.metric(neighbour.URL, "kestrel_sliced_receipts_total"); got != 0 || !foreign.status().AsOf.Stale {
			f.Fatalf("another home's node got %v receipts, or one that the hub lacks is current", got)
		}
		must(f.client(n.URL).ProvenBalance(f.Context(), f.Address(shop)))
		f.Nodes[0].SetHealth(true, true)
		f.Nodes[1].SetHealth(true, true)
		if time.Sleep(500 * time.Millisecond); !n.status().AsOf.Stale {
			f.Fatal("a node is current under a stale hub")
		}
	})
}

func TestTheNodeFollowsAChangeOfValidatorsAndSeals(t *testing.T) {
	test(t, func(f *fixture) {
		n := f.start(nil, keeper).current()
		b, c := f.follow(n.URL), f.client(n.URL)
		receipt := must(c.Await(f.Context(), f.sell(), chain.Final))
		f.BetweenSteps(func() {
			seal := f.Proposer.Attest(chain.Attestation{Stage: chain.StageSeal, Header: f.Nodes[0].Final().Header}, rpctest.Lanes)
			if err := f.Nodes[0].Seals().Take(seal); err != nil {
				f.Fatal(err)
			}
		})
		must(c.Seal(f.Context(), receipt))
		f.BetweenSteps(func() { f.Proposer.ChangeValidators(f.Rekey(1)) })
		b.await(f.sellFor(2 * time.Second)...)
		if n.status().Epoch != 1 {
			f.Fatal("the node has missed the epoch")
		}
	})
}

func TestTheNodeLearnsOfTheEnd(t *testing.T) {
	test(t, func(f *fixture) {
		n := f.start(nil, keeper).current()
		if err := n.call(api.MethodEnd, api.EndParams{End: f.EndProof().Append(nil)}, nil); err != nil {
			f.Fatal(err)
		}
		f.eventually("the node knows of the end", func() bool { return n.status().Ended })
		f.wantCode(n.call(api.MethodPayment, api.PaymentParams{ID: f.sell()}, nil), api.CodeEnded)
	})
}

// succeed ends the chain at the parents, with a successor that has some base.
func (n *running) succeed(base func() chain.Header) {
	n.BetweenSteps(func() {
		successor := n.SuccessorAt(base())
		for _, parent := range n.Nodes {
			parent.SetHealth(true, true)
			if err := parent.Succeed(successor); err != nil {
				n.Fatal(err)
			}
		}
	})
	n.eventually("the node knows the successor", func() bool { return n.status().Successor != chain.Hash{} })
}

// eventsAfterEnd returns all that a node tells the shop from some partial block on.
func (f *fixture) eventsAfterEnd(url string, from uint64) (told []string) {
	conn := must(client.DialWith(f.Context(), url, client.Config{DialContext: f.DialContext}))
	defer conn.Close()
	events := make(chan api.Event, 100)
	must(conn.Subscribe(f.Context(), api.SubscribeParams{Accounts: []chain.Address{f.Address(shop)}, FromSeq: from, AfterEnd: true}, func(e api.Event) { events <- e }))
	for event := <-events; event.Type != api.EventEnded; event = <-events {
		if event.Type == api.EventPartial {
			told = append(told, fmt.Sprint(event.Position, event.Receipts))
		}
	}
	return told
}

func TestAfterTheEndAShopReadsUpToTheBaseAlsoAfterARestart(t *testing.T) {
	test(t, func(f *fixture) {
		n := f.start(nil, keeper).current()
		from := n.status().Final.Seq + 1
		f.sellFor(time.Second)
		var base chain.Header
		f.BetweenSteps(func() { base = f.Proposer.Head().Header })
		f.sellFor(time.Second) // The successor gives these up.
		n.succeed(func() chain.Header { return base })
		want := f.eventsAfterEnd(f.Nodes[0].URL, from)
		for range 2 {
			if got := f.eventsAfterEnd(n.URL, from); !slices.Equal(got, want) || len(got) != int(base.Seq-from+1) {
				f.Fatalf("got %v, and a full node says %v", got, want)
			}
			n.stop()
			n.run()
		}
	})
}

func TestANodeThatRestartsAfterLearningOfTheSuccessorTakesTheLockOfItsBase(t *testing.T) {
	test(t, func(f *fixture) {
		n := f.start(nil, keeper).current()
		var successor *chain.Network
		f.BetweenSteps(func() {
			successor = f.SuccessorAt(f.Proposer.Head().Header) // which is not locked yet
			for _, parent := range f.Nodes {
				parent.SetHealth(true, true)
				if err := parent.Ending().Take(api.EndParams{Genesis: must(json.Marshal(successor.Genesis))}); err != nil {
					f.Fatal(err)
				}
			}
		})
		f.eventually("the node knows the successor", func() bool { return n.status().Successor != chain.Hash{} })
		n.stop()
		f.BetweenSteps(func() {
			for _, parent := range f.Nodes {
				parent.LockBase()
				parent.Settle()
			}
		})
		n.run()
		if time.Sleep(time.Second); n.status().Locked.Seq != successor.Parent.Base.Seq || f.metric(n.URL, "kestrel_relay_lies_total") != 0 {
			f.Fatal("the node takes the lock of the base for a lie")
		}
	})
}

func TestAfterTheEndATillLearnsWhatTheSuccessorHasKept(t *testing.T) {
	test(t, func(f *fixture) {
		n := f.start(nil, keeper).current()
		kept := must(f.client(n.URL).Await(f.Context(), f.sell(), chain.Final))
		n.succeed(func() chain.Header { return f.Proposer.Head().Header }) // which is not locked yet
		var answer api.Payment
		if err := n.call(api.MethodPayment, api.PaymentParams{ID: kept.ID, AfterEnd: true}, &answer); err != nil || answer.State != api.StateFinal {
			f.Fatal(answer, err)
		}
		if time.Sleep(time.Second); f.metric(n.URL, "kestrel_relay_lies_total") != 0 {
			f.Fatal("the node takes the lock of the successor's base for a lie")
		}
	})
}

func TestBeforeVersion5TheNodeAnswersNothingAndThenBegins(t *testing.T) {
	testIn(t, 4, rpc.Access{}, func(f *fixture) {
		n := f.start(func(c *Config) { c.Slices = slicing.Set{slicing.ByAddress(f.Address(shop))} })
		id := f.sell()
		time.Sleep(5 * time.Second)
		f.wantCode(n.call(api.MethodPayment, api.PaymentParams{ID: id}, nil), api.CodeBehind)
		f.BetweenSteps(func() {
			change := *f.Proposer.ValidatorsAct().Change.(*chain.SetValidators)
			change.Protocol = 5
			f.Proposer.FinalizeActs(f.Act(0, &change))
			f.Proposer.EnterEpoch()
		})
		f.follow(n.current().URL).await(f.sellFor(time.Second)...)
		must(f.client(n.URL).Await(f.Context(), id, chain.Final))
	})
}

func TestAFolderServesOnlyTheSlicesAndTheKindOfNodeThatItWasKeptFor(t *testing.T) {
	test(t, func(f *fixture) {
		n := f.start(nil, keeper).current()
		n.stop()
		if err := replica.CheckPurpose(store.New(n.config.Disk), replica.Options{}, 0); !errors.Is(err, replica.ErrPurpose) {
			f.Errorf("a full node would take the folder: %v", err)
		}
		other, full := n.config, n.config
		other.Slices, full.Disk = slicing.Set{slicing.Home(f.Address(otherKeeper))}, f.Nodes[0].Disk
		for _, config := range []Config{other, full} {
			config.Listener = must(f.net.Listen("127.0.0.1:0"))
			if err := Run(f.Context(), config); !errors.Is(err, replica.ErrPurpose) {
				f.Errorf("got %v", err)
			}
		}
	})
}
