package load

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

const ms = time.Millisecond

// A till is one funded purchase and its shop, with no network behind them.
type till struct {
	*Load
	shop     *shop
	purchase *purchase
}

func newTill(rows uint32) *till {
	l := &Load{book: newBook(), tally: tally{results: NewResults()}, validators: newNodes(make([]Endpoint, 1), 1)}
	l.start.Store(new(time.Now()))
	l.lanesFrom = [][][]*node{nil}
	shop := l.newShop(nil, nil, api.Share{Of: 1})
	terms := chain.Purchase{Expiry: chain.ExpiryAt(time.Now().Add(time.Hour))}
	p := &purchase{Order: Order{Amount: 7, Rows: rows}, id: terms.ID(chain.Hash{}), shop: shop, funded: true}
	shard := l.book.lock(p.id)
	defer shard.Unlock()
	shard.purchases[p.id] = p
	return &till{Load: l, shop: shop, purchase: p}
}

func (t *till) send() *send {
	s := new(send)
	t.purchase.rowsSent++
	t.purchase.sends = append(t.purchase.sends, s)
	return s
}

func (t *till) accept(at time.Duration, lastSlot chain.Slot) {
	answer := &api.Payment{State: api.StateAccepted, Acceptance: &api.Acceptance{LastSlot: lastSlot}}
	s := t.send()
	t.change(t.purchase, func(time.Duration) { t.answered(t.purchase, s, answer, at) })
}

func (t *till) fail(err error) {
	s := t.send()
	t.change(t.purchase, func(time.Duration) { t.failed(t.purchase, s, err) })
}

func (t *till) hear(at time.Duration, state api.State, lastSlot chain.Slot) {
	answer := &api.Payment{State: state, Receipt: &api.Receipt{Receipt: chain.Receipt{Outcome: chain.Paid}, Seq: 5}}
	t.change(t.purchase, func(time.Duration) { t.purchase.learn(answer, lastSlot, at, &t.tally) })
}

func (t *till) event(at time.Duration, kind api.EventType, seq uint64) {
	event := &api.Event{Type: kind, Position: chain.Position{Seq: seq}}
	if kind == api.EventPartial {
		event.Receipts = []api.Receipt{{Receipt: chain.Receipt{ID: t.purchase.id, Outcome: chain.Paid}, Seq: seq}}
	}
	t.shop.handle(event, t.Start().Add(at))
}

func TestHowAPurchaseEnds(t *testing.T) {
	overloaded := api.Refusef(api.CodeOverloaded, "full")
	for _, c := range []struct {
		name                        string
		rows                        uint32
		story                       func(*till)
		want                        Counts
		provisional, final, verdict Millis
	}{
		{"paid", 1, func(t *till) {
			t.accept(10*ms, 1)
			t.event(100*ms, api.EventPartial, 5)
			t.event(200*ms, api.EventFinal, 4)
			t.event(500*ms, api.EventFinal, 5)
		}, Counts{Accepted: 1, Paid: 1}, 100, 500, 490},
		{"a revoked 'paid' does not count", 1, func(t *till) {
			t.accept(10*ms, 1)
			t.event(100*ms, api.EventPartial, 5)
			t.event(300*ms, api.EventRevoked, 4)
			t.event(400*ms, api.EventPartial, 5)
			t.event(900*ms, api.EventFinal, 5)
		}, Counts{Accepted: 1, Paid: 1, Revoked: 1, RevokedValue: 7}, 400, 900, 890},
		{"revoked and dropped", 1, func(t *till) {
			t.accept(10*ms, 1)
			t.event(100*ms, api.EventPartial, 5)
			t.event(300*ms, api.EventRevoked, 4)
			t.hear(1010*ms, api.StateDropped, 1)
		}, Counts{Accepted: 1, Dropped: 1, Revoked: 1, RevokedValue: 7, NeverFinal: 1, NeverFinalValue: 7, NeverFinalFunded: 7}, Forever, Forever, 1000},
		{"one send dropped, and another paid", 2, func(t *till) {
			t.accept(0, 1)
			t.accept(600*ms, 2)
			t.hear(1000*ms, api.StateDropped, 1)
			t.event(1100*ms, api.EventPartial, 5)
			t.event(1200*ms, api.EventFinal, 5)
		}, Counts{Accepted: 1, Paid: 1}, 1100, 1200, 1000},
		{"the wait is the shop's, even if a validator knew sooner", 1, func(t *till) {
			t.accept(0, 1)
			t.hear(600*ms, api.StateFinal, 1)
			t.event(2000*ms, api.EventPartial, 5)
			t.event(2100*ms, api.EventFinal, 5)
		}, Counts{Accepted: 1, Paid: 1}, 2000, 2100, 600},
		{"refused", 1, func(t *till) { t.fail(overloaded) }, Counts{Refused: 1}, Forever, Forever, 0},
		{"refused, and paid when sent again", 2, func(t *till) {
			t.fail(overloaded)
			t.accept(3000*ms, 1)
			t.event(3100*ms, api.EventPartial, 5)
			t.event(3500*ms, api.EventFinal, 5)
		}, Counts{Accepted: 1, Paid: 1}, 3100, 3500, 500},
		{"a lost reply, and then the expiry", 1, func(t *till) {
			t.fail(errDown)
			t.hear(11*time.Second, api.StateExpired, 0)
		}, Counts{Dropped: 1}, Forever, Forever, 0},
		{"a lost reply is not undone by a refusal", 2, func(t *till) {
			t.fail(errDown)
			t.fail(overloaded)
		}, Counts{Unanswered: 1}, Forever, Forever, 0},
		{"no verdict", 1, func(t *till) {
			t.accept(0, 1)
			t.event(100*ms, api.EventPartial, 5)
			t.hear(2*time.Second, api.StateUnknown, 1)
		}, Counts{Accepted: 1, Unanswered: 1, NeverFinal: 1, NeverFinalValue: 7, NeverFinalFunded: 7}, Forever, Forever, Forever},
	} {
		till := newTill(c.rows)
		c.story(till)
		till.book.visit(func(shard *shard, p *purchase) { till.end(shard, p, true) })
		got := till.tally.results.Summary(nil)
		if got.Counts != c.want || got.Provisional.Max != c.provisional || got.Final.Max != c.final || got.Verdict.Max != c.verdict {
			t.Errorf("%s: got %+v with provisional %v, final %v, verdict %v", c.name, got.Counts, got.Provisional.Max, got.Final.Max, got.Verdict.Max)
		}
	}
}

func TestAShippedWalletAsksAboutAPurchaseThatItCouldNeverSend(t *testing.T) {
	const expiry = 10 * time.Second
	till := newTill(1)
	p := till.purchase
	p.rowsSent, p.pursuit = 1, new(pursuit)
	if _, due := till.nextVerdict(p, expiry); due != expiry || p.ending(false) != notEnded || p.ending(true) != endedUnanswered {
		t.Errorf("it asks after %v, and without an answer ends as %v", due, p.ending(false))
	}
	if p.learn(&api.Payment{State: api.StateExpired}, 0, expiry, &till.tally); p.ending(false) != endedDropped {
		t.Errorf("once a node says that it expired, it ends as %v", p.ending(false))
	}
}
