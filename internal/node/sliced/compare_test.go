package sliced

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/state/store"
)

// A comparison puts the same questions to a sliced node and to a full one.
type comparison struct {
	*running
	sliced, full *client.Conn
	till         *client.Client
	ids          []chain.ID
	requests     []chain.Request
	afterEnd     bool
}

// order makes purchases and requests of every fate, for a member and for another account.
func (c *comparison) order() {
	for _, payee := range []int{shop, stranger} {
		c.ids = append(c.ids, c.execute(c.purchase(shopper, payee))[0], c.ID(c.purchase(shopper, payee)))
		for _, lifetime := range []time.Duration{3 * time.Second, time.Hour} {
			var made [3]chain.Request
			for i := range made {
				made[i] = must(c.till.NewRequest(c.Context(), sale(c.fixture, payee, lifetime)))
			}
			c.ids = append(c.ids, must(c.till.PayRequest(c.Context(), c.AccountKeys[shopper], made[0], client.PayOptions{Level: chain.Provisional})).ID)
			must(c.till.CancelRequest(c.Context(), c.AccountKeys[payee], made[1], chain.Provisional))
			c.requests = append(c.requests, made[:]...)
		}
	}
}

// compare fails unless each answer is one that the full node gave just before or after. Unless it must know, the node may also say that it does not.
func (c *comparison) compare(scene string, mustKnow bool) {
	c.Helper()
	if c.sliced == nil || c.sliced.Err() != nil {
		c.sliced = must(client.DialWith(c.Context(), c.URL, client.Config{DialContext: c.DialContext}))
		c.Cleanup(c.sliced.Close)
	}
	check := func(method string, params any) {
		c.Helper()
		ask := func(conn *client.Conn) (gist []any, knows bool) {
			var answer api.Payment
			if refusal, ok := errors.AsType[*api.Error](conn.Call(c.Context(), method, params, &answer)); ok {
				return []any{refusal.Code}, refusal.Data.Retry == api.RetryNever
			}
			return []any{answer.State, answer.Scope, answer.Receipt}, answer.State != api.StateUnknown && answer.State != ""
		}
		before, _ := ask(c.full)
		got, knows := ask(c.sliced)
		if after, _ := ask(c.full); (knows || mustKnow) && !reflect.DeepEqual(got, before) && !reflect.DeepEqual(got, after) {
			c.Fatalf("%s: %s gives %v, and at a full node %v. The question was %+v", scene, method, got, after, params)
		}
	}
	for _, id := range c.ids {
		check(api.MethodPayment, api.PaymentParams{ID: id, AfterEnd: c.afterEnd})
	}
	for _, request := range c.requests {
		check(api.MethodRequest, api.RequestParams{Request: request, AfterEnd: c.afterEnd})
	}
}

func TestEachAnswerIsAFullNodesOrSaysThatItCannotKnow(t *testing.T) {
	test(t, func(f *fixture) {
		c := &comparison{running: f.start(nil, keeper).settled(), till: f.client(f.URLs()...)}
		c.full = must(client.DialWith(f.Context(), f.Nodes[0].URL, client.Config{DialContext: f.DialContext}))
		defer c.full.Close()
		other := f.Nodes[1]
		for _, scene := range []struct {
			name     string
			mustKnow bool
			play     func()
		}{
			{"in calm", true, c.order},
			{"after a revocation", true, func() {
				lost := []chain.Purchase{f.purchase(shopper, shop), f.purchase(shopper, stranger)}
				c.ids = append(c.ids, f.ID(lost[0]), f.ID(lost[1]))
				f.BetweenSteps(func() {
					f.Proposer.LockAt(f.Proposer.Head().Header.Seq)
					fork := f.Proposer.Propose(lost...).Header.Seq - 1
					other.Follow(f.Proposer)
					f.Proposer.Fork(fork)
					f.Proposer.Propose()
				})
			}},
			{"with a parent that lags", true, func() { other.SetHealth(true, true); c.order() }},
			{"with a parent that lies", true, func() { other.SetHealth(true, false); f.faults[1].On.Store(true); c.order() }},
			{"after two moves", true, func() {
				f.faults[1].On.Store(false)
				f.execute(append(f.move(shop, otherKeeper), f.move(stranger, keeper)...)...)
				c.order()
			}},
			{"after a gap", true, func() {
				c.stop()
				c.order()
				time.Sleep(15 * time.Second)
				c.config.Disk = new(store.Memory)
				c.run()
				c.current()
			}},
			{"after an end that one parent has missed", false, func() {
				var base chain.Header
				f.BetweenSteps(func() { base = f.Proposer.Head().Header })
				c.order()
				time.Sleep(time.Second)
				f.Nodes[0].SetHealth(true, true)
				f.BetweenSteps(func() {
					if err := f.Nodes[0].Succeed(f.SuccessorAt(base)); err != nil {
						f.Fatal(err)
					}
				})
			}},
			{"with after_end", false, func() { c.afterEnd = true }},
		} {
			scene.play()
			time.Sleep(chain.SlotDuration + chain.PartialInterval/2) // Between two beats, both nodes have the same head.
			c.compare(scene.name, scene.mustKnow)
		}
	})
}
