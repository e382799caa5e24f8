package sliced

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chance"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// A story is a chain with a sliced node, to which drawn things happen.
type story struct {
	*fixture
	*rand.Rand
	// hub is nil unless it is a parent of node.
	node, hub *running
	// witness is the full node to compare with, which is nobody's parent.
	witness *rpctest.Node
	till    *client.Client

	// These are all that may be asked about.
	payments []api.PaymentParams
	requests []chain.Request
	cursors  []api.Cursor
}

func pick[T any](s *story, from ...T) T { return from[s.IntN(len(from))] }

func (s *story) maybe() bool { return s.IntN(2) == 0 }

func TestEachAnswerIsAFullNodesOrSaysThatItCannotKnow(t *testing.T) {
	t.Parallel()
	layouts, played := []string{"a hub and a full node", "full nodes", "a hub"}, 8
	if raced {
		layouts, played = layouts[:1], 2
	}
	for _, parents := range layouts {
		t.Run(parents, func(t *testing.T) {
			drawn := chance.For(t)
			test(t, func(f *fixture) {
				s := begin(f, drawn, parents)
				scenes := []func() scene{s.calm, s.revocation, s.revocation, s.revocation, s.moves, s.moves, s.gap, s.gap}
				s.Shuffle(len(scenes), func(i, j int) { scenes[i], scenes[j] = scenes[j], scenes[i] })
				for _, draw := range scenes[:played] {
					s.play(draw())
				}
				s.finale()
			})
		})
	}
}

func begin(f *fixture, drawn *rand.Rand, parents string) *story {
	s, urls := &story{fixture: f, Rand: drawn}, f.URLs()
	f.BetweenSteps(func() {
		f.WrapSlices = nil
		s.witness = f.Serve(f.NewNode(replica.Options{}), rpc.Limits{})
	})
	under := func(c *Config) { c.Parents = urls }
	if parents != "full nodes" {
		s.hub = f.start(under, keeper, otherKeeper).current()
		if urls = []string{s.hub.URL, urls[1]}; parents == "a hub" {
			urls = urls[:1]
		}
	}
	if s.node = f.start(under, keeper).current(); s.maybe() {
		s.node.settled()
	}
	s.till = f.client(s.witness.URL)
	s.noteCursor()
	return s
}

// A scene has its waits begun before it is played. Their answers may be lost if it restarts a node.
type scene struct {
	name     string
	play     func(*comparison)
	restarts bool
}

// order draws purchases and requests of every fate, and returns what is to execute.
func (s *story) order() (purchases []chain.Purchase) {
	for _, payee := range []int{shop, stranger} {
		plain, declined, unsent := s.purchase(shopper, payee), s.purchase(shopper, payee), s.purchase(shopper, payee)
		declined.Amount = 1000 * chain.Unit
		var made [3]chain.Request
		for i := range made {
			made[i] = must(s.till.NewRequest(s.Context(), sale(s.fixture, payee, pick(s, 3*time.Second, 20*time.Second, time.Hour))))
		}
		s.requests = append(s.requests, made[:]...)
		attempt := chain.Attempt{Payer: s.Address(shopper)}
		if !made[0].IsPlain() {
			attempt.Expiry = plain.Expiry
		}
		paying := must(made[0].Attempt(attempt))
		for _, p := range []chain.Purchase{plain, declined, unsent, paying} {
			s.payments = append(s.payments, api.PaymentParams{ID: s.ID(p), LastSlot: pick(s, 0, chain.SlotAt(time.Now())+2)})
		}
		purchases = append(purchases, plain, declined, paying)
		if s.maybe() {
			must(s.till.CancelRequest(s.Context(), s.AccountKeys[payee], made[1], chain.Provisional))
		}
	}
	s.Shuffle(len(purchases), func(i, j int) { purchases[i], purchases[j] = purchases[j], purchases[i] })
	return purchases
}

func (s *story) anyMove() []chain.Purchase {
	return s.move(pick(s, shop, stranger), pick(s, keeper, otherKeeper))
}

// noteCursor keeps one that has seen the witness's head.
func (s *story) noteCursor() {
	conn, events := must(client.DialWith(s.Context(), s.witness.URL, client.Config{DialContext: s.DialContext})), make(chan api.Event, 100)
	defer conn.Close()
	head := s.witness.Tip(chain.Provisional).Seq
	must(conn.Subscribe(s.Context(), api.SubscribeParams{NoReceipts: true, FromSeq: s.witness.Tip(chain.Final).Seq}, func(event api.Event) { events <- event }))
	for event := range events {
		if event.Type == api.EventPartial && event.Position.Seq >= head {
			s.cursors = append(s.cursors, event.Cursor)
			return
		}
	}
}

func (s *story) callWitness(method string, params, result any) error {
	return (&running{fixture: s.fixture, URL: s.witness.URL}).call(method, params, result)
}

func (s *story) calm() scene {
	purchases := s.order()
	return scene{name: "calm", play: func(*comparison) { s.execute(purchases...) }}
}

func (s *story) moves() scene {
	purchases := s.order()
	return scene{name: "moves", play: func(*comparison) {
		for _, step := range [][]chain.Purchase{purchases[:2], s.anyMove(), purchases[2:4], s.anyMove(), purchases[4:]} {
			s.execute(step...)
			time.Sleep(pick(s, 0, chain.PartialInterval))
		}
	}}
}

// revocation shows partial blocks to some parents, and takes them back. Some of their purchases execute again.
func (s *story) revocation() scene {
	purchases := s.order()
	doomed := [][]chain.Purchase{purchases[:3], purchases[3:]}
	if s.maybe() {
		doomed = [][]chain.Purchase{purchases[:3], s.anyMove(), purchases[3:]}
	}
	return scene{name: fmt.Sprintf("a revocation of %d partial blocks", len(doomed)), play: func(c *comparison) {
		var fork uint64
		s.BetweenSteps(func() {
			fork = s.Proposer.Head().Header.Seq
			s.Proposer.LockAt(fork)
			for _, partial := range doomed {
				s.Proposer.Propose(partial...)
			}
			for _, n := range append(pick(s, s.Nodes[:1:1], s.Nodes[1:2:2], s.Nodes[:2:2]), s.witness) {
				n.Follow(s.Proposer)
			}
		})
		time.Sleep(chain.PartialInterval / 4)
		s.noteCursor()
		s.wait(c)
		for _, p := range purchases {
			var shown api.Payment
			if err := s.callWitness(api.MethodPayment, api.PaymentParams{ID: s.ID(p)}, &shown); err != nil {
				s.Fatal(err)
			}
			s.payments = append(s.payments, api.PaymentParams{ID: shown.ID, Cursor: shown.Cursor})
		}
		s.wait(c)
		s.follow(c, false)
		time.Sleep(chain.PartialInterval / 8)
		s.BetweenSteps(func() {
			s.Proposer.Fork(fork)
			s.Proposer.Propose(purchases[:s.IntN(len(purchases))]...)
		})
	}}
}

// gap has the node or its hub miss some sales and a move, and perhaps lose its disk.
func (s *story) gap() scene {
	purchases, absent, away, loses := append(s.order(), s.anyMove()...), s.node, pick(s, time.Second, 12*time.Second), s.IntN(3) > 0
	if s.hub != nil && s.maybe() {
		absent = s.hub
	}
	return scene{name: fmt.Sprintf("a gap of %v (at the hub: %t, disk lost: %t)", away, absent == s.hub, loses), restarts: true, play: func(*comparison) {
		absent.stop()
		s.execute(purchases...)
		if time.Sleep(away); loses {
			absent.config.Disk = new(store.Memory)
		}
		absent.run()
		if time.Sleep(2 * longestPause); loses && absent == s.hub {
			time.Sleep(2 * gapPatience) // Another parent has its trial, between two dials of the hub.
		}
	}}
}

// A trouble is what is wrong with the parents during a scene.
type trouble struct {
	name       string
	begin, end func()
	// blinds says that it may leave the node without the truth.
	blinds bool
}

func (s *story) trouble() trouble {
	i := s.IntN(2)
	lag := func(stale bool, parents ...*rpctest.Node) func() {
		return func() {
			for _, p := range parents {
				p.SetHealth(true, stale)
			}
		}
	}
	return pick(s,
		trouble{name: "honest parents", begin: func() {}, end: func() {}},
		trouble{name: fmt.Sprint("stale parent ", i), begin: lag(true, s.Nodes[i]), end: lag(false, s.Nodes[i])},
		trouble{name: "both parents stale", begin: lag(true, s.Nodes[:2]...), end: lag(false, s.Nodes[:2]...), blinds: true},
		trouble{name: fmt.Sprint("false cuts from parent ", i), begin: func() { s.faults[i].On.Store(true) }, end: func() {
			s.faults[i].On.Store(false)
			time.Sleep(liarRest + 2*longestPause)
		}},
		trouble{name: fmt.Sprint("a false claim to be current by parent ", i), begin: func() { s.Nodes[i].Trail(time.Hour) }, end: func() { s.Nodes[i].Trail(0) }},
	)
}

func (s *story) play(scene scene) {
	trouble, onset := s.trouble(), pick(s, 0, chain.PartialInterval/8, 2*chain.PartialInterval)
	name := fmt.Sprintf("%s, with %s after %v", scene.name, trouble.name, onset)
	s.Log(name)
	s.betweenBeats()
	during := s.compare(s.node.URL, s.witness.URL, "during "+name, !trouble.blinds && !scene.restarts)
	s.wait(during)
	s.follow(during, false)
	time.AfterFunc(onset, trouble.begin)
	time.Sleep(time.Millisecond)
	scene.play(during)
	time.Sleep(3 * chain.SlotDuration)
	during.finish()
	s.askAll("after "+name, !trouble.blinds, false)
	s.noteCursor()
	trouble.end()
	s.node.current()
	if time.Sleep(time.Second); s.Failed() {
		s.FailNow()
	}
}

// wait begins waits for the latest order.
func (s *story) wait(c *comparison) {
	const timeoutMS = 5000
	for _, settled := range s.payments[len(s.payments)-8:] {
		settled.Proof = s.maybe()
		waiting := settled
		waiting.Wait, waiting.TimeoutMS, waiting.WhileStale = pick(s, chain.Provisional, chain.Locked, chain.Final), timeoutMS, s.maybe()
		c.ask(query{api.MethodPayment, waiting, settled, waiting.Wait})
	}
	for _, request := range s.requests[len(s.requests)-6:] {
		settled := api.RequestParams{Request: request, Proof: s.maybe()}
		waiting := settled
		waiting.Wait, waiting.TimeoutMS = pick(s, chain.Provisional, chain.Locked, chain.Final), timeoutMS
		c.ask(query{api.MethodRequest, waiting, settled, waiting.Wait})
	}
}

func (s *story) follow(c *comparison, afterEnd bool) {
	for _, account := range []int{shop, stranger} {
		for _, cursor := range []api.Cursor{pick(s, s.cursors...), s.cursors[len(s.cursors)-1]} {
			c.subscribe(api.SubscribeParams{Accounts: []chain.Address{s.Address(account)}, Cursor: cursor, AfterEnd: afterEnd})
		}
	}
}

// askAll asks about the latest orders, and about a sample of the earlier ones.
func (s *story) askAll(scene string, mustKnow, afterEnd bool) {
	s.betweenBeats()
	c := s.compare(s.node.URL, s.witness.URL, scene, mustKnow)
	ask := func(method string, params any) { c.ask(query{method: method, params: params}) }
	for i, p := range s.payments {
		if p.Proof, p.AfterEnd = s.maybe(), afterEnd; s.IntN(len(s.payments)-i) < 14 {
			ask(api.MethodPayment, p)
			ask(api.MethodAbsence, api.AbsenceParams{ID: p.ID, AfterEnd: afterEnd})
		}
	}
	for i, request := range s.requests {
		if s.IntN(len(s.requests)-i) < 8 {
			ask(api.MethodRequest, api.RequestParams{Request: request, Proof: s.maybe(), Declines: s.maybe(), AfterEnd: afterEnd})
			ask(api.MethodAbsence, api.AbsenceParams{Request: &request, AfterEnd: afterEnd})
		}
	}
	for _, account := range []chain.Address{s.Address(shop), s.Address(stranger), {1}} {
		level := pick(s, chain.Provisional, chain.Locked, chain.Final)
		ask(api.MethodBalance, api.BalanceParams{Account: account, Level: level, Proof: level == chain.Final && s.maybe()})
		ask(api.MethodBalances, api.BalancesParams{Accounts: []chain.Address{account, s.Address(shopper)}})
		ask(api.MethodRecords, api.RecordsParams{Keys: []chain.RecordKey{chain.HomeKey(account)}, Level: level, Proof: level == chain.Final && s.maybe()})
	}
	s.follow(c, afterEnd)
	c.finish()
}

// finale forks the chain or not, and then ends it. One parent may miss that.
func (s *story) finale() {
	kept, lost := s.order(), s.order()
	s.execute(kept...)
	time.Sleep(2 * chain.SlotDuration)
	s.betweenBeats()
	var base chain.Header
	s.BetweenSteps(func() { base = s.Proposer.Head().Header })
	informed := pick(s, s.Nodes[:1:1], s.Nodes[1:2:2], s.Nodes[:2:2])
	if forks := s.maybe(); forks {
		base = s.fork(lost)
	} else {
		s.execute(lost...)
		time.Sleep(pick(s, chain.PartialInterval, 2*chain.SlotDuration))
	}
	s.BetweenSteps(func() {
		successor := s.SuccessorAt(base)
		for _, n := range append(informed, s.witness) {
			n.SetHealth(true, true)
			if err := n.Succeed(successor); err != nil {
				s.Fatal(err)
			}
		}
	})
	s.eventually("the node knows the successor", func() bool { return s.node.status().Successor != chain.Hash{} })
	time.Sleep(time.Second)
	s.askAll("after the end", false, false)
	s.askAll("with after_end", false, true)
}

// fork has one parent lock a side with these purchases, a little before or after the others lock theirs. It returns a header of the others' side.
func (s *story) fork(purchases []chain.Purchase) (ours chain.Header) {
	astray, theirs := s.Nodes[s.IntN(2)], s.NewNode(replica.Options{})
	astray.Trail(time.Hour)
	s.BetweenSteps(func() {
		s.Proposer.LockAt(s.Proposer.Head().Header.Seq)
		theirs.Follow(s.Proposer)
		theirs.Finalize(purchases...)
		ours = s.Proposer.Finalize(purchases[:s.IntN(2)]...).Header
	})
	time.Sleep(pick(s, 0, 3*chain.PartialInterval))
	s.BetweenSteps(func() { astray.Follow(theirs) })
	s.eventually("the node has halted", func() bool { return s.node.status().Fork != 0 })
	halted := s.node.status()
	first, _ := s.Proposer.Forks().Prove(ours.Seq)
	second, _ := theirs.Forks().Prove(ours.Seq)
	if err := s.witness.Forks().Record(&chain.Fork{First: *first, Second: *second}); err != nil {
		s.Fatal(err)
	}
	time.Sleep(time.Second)
	s.askAll("after a fork", false, false)
	if now := s.node.status(); now.AsOf.Position != halted.AsOf.Position || now.Locked != halted.Locked {
		s.Errorf("the node halted at %v, and has gone on to %v", halted.AsOf.Position, now.AsOf.Position)
	}
	return ours
}
