package load

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

func TestAValidatorsStreamGivesTheVerdictButShowsTheShopNothing(t *testing.T) {
	till := newTill(1)
	till.accept(0, chain.SlotAt(till.Start().Add(time.Hour)))
	p, stream := till.purchase, verdictStream{shop: till.shop}
	hear := func(at time.Duration, kind api.EventType, seq uint64, receipts ...api.Receipt) {
		stream.handle(&api.Event{Type: kind, Position: chain.Position{Seq: seq}, Receipts: receipts}, till.Start().Add(at))
	}
	paid := chain.Receipt{ID: p.id, Outcome: chain.Paid}
	hear(100*ms, api.EventPartial, 5, api.Receipt{Receipt: paid, Seq: 5})
	hear(200*ms, api.EventRevoked, 4)
	hear(300*ms, api.EventPartial, 5)
	hear(400*ms, api.EventPartial, 6, api.Receipt{Receipt: paid, Seq: 6})
	if hear(500*ms, api.EventFinal, 5); p.closed() {
		t.Fatal("a receipt that was revoked, or is not yet final, counted as a verdict")
	}
	if hear(900*ms, api.EventFinal, 6); p.outcome != chain.Paid || p.settledAt != 900*ms || p.reached != 0 {
		t.Fatalf("it is %v since %v, and its shop has seen level %v", p.outcome, p.settledAt, p.reached)
	}
	till.event(4*time.Second, api.EventPartial, 6)
	if till.event(4*time.Second, api.EventFinal, 6); !p.ended || p.wait(chain.Provisional) != 4000 {
		t.Errorf("once its shop is back, it has ended (%t) after a wait of %v", p.ended, p.wait(chain.Provisional))
	}
}
