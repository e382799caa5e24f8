package load

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

// newConnectedTill returns a till with three validators. Their connections exist, but nothing may be sent on them.
func newConnectedTill() *till {
	t := newTill(1)
	t.validators = newNodes(make([]Endpoint, 3), 1)
	for _, v := range t.validators {
		v.conns[0].Store(new(client.Conn))
		v.heardAt.Store(new(time.Now().Add(time.Hour)))
	}
	t.lanesFrom = [][][]*node{{t.validators}}
	return t
}

// sendsAt does what is due at a time, short of transmitting. It returns the send that the wallet has begun, if any.
func (t *till) sendsAt(now time.Duration) *send {
	p, shard := t.purchase, t.book.lock(t.purchase.id)
	defer shard.Unlock()
	before := len(p.sends)
	if t.advance(shard, p, now); len(p.sends) == before {
		return nil
	}
	return p.sends[before]
}

// During a halt the validators that run are all stale, and the wallet's own is being restarted.
func TestAPlainWalletSendsOnceEvenIfNoValidatorIsWell(t *testing.T) {
	till := newConnectedTill()
	p := till.purchase
	till.validators[0].conns[0].Store(nil)
	for _, v := range till.validators {
		v.troubled.Store(true)
	}
	p.rowsSent, p.moving = 1, true
	s := till.sendsAt(0)
	if s == nil || s.lane == 0 {
		t.Fatalf("it sent %+v, want a send to a validator that is connected", s)
	}
	till.failed(p, s, api.Refusef(api.CodeCutOff, "no majority"))
	if again := till.sendsAt(time.Second); again != nil {
		t.Errorf("it sent again through lane %d, although no validator is well", again.lane)
	}
	if till.sendsAt(2 * time.Hour); till.counts() != (Counts{Refused: 1}) {
		t.Errorf("after its expiry: %+v", till.counts())
	}
}

func TestAShippedWalletSendsAgainAfterARevocation(t *testing.T) {
	cutOff := api.Refusef(api.CodeCutOff, "no majority")
	show := func(t *till) {
		t.shop.show([]api.Receipt{{Receipt: chain.Receipt{ID: t.purchase.id, Outcome: chain.Paid}, Seq: 5}}, 0)
	}
	for name, story := range map[string]func(t *till, latest *send){
		"its hedge is refused while the purchase is on show": func(t *till, latest *send) {
			show(t)
			t.failed(t.purchase, latest, cutOff)
		},
		"the purchase is shown while it pauses after a refusal": func(t *till, latest *send) {
			t.failed(t.purchase, latest, cutOff)
			show(t)
		},
		"its sends are dropped before the shop hears of the revocation": func(t *till, latest *send) {
			latest.state, latest.lastSlot = sendAccepted, 1
			show(t)
			t.purchase.learn(&api.Payment{State: api.StateDropped}, 1, 0, &t.tally)
		},
	} {
		t.Run(name, func(t *testing.T) {
			till := newConnectedTill()
			p := till.purchase
			p.pursuit = newShippedClient(till.validators[0], till.lanesFrom[0]).begin(0)
			first, latest := &send{state: sendAccepted, lastSlot: 1}, p.pursuit.nextSend(p, 0)
			p.rowsSent, p.accepted, p.sends = 1, true, []*send{first, latest}

			story(till, latest)
			if till.sendsAt(500*ms) != nil || till.sendsAt(900*ms) != nil {
				t.Fatal("it sent again while the shop had the purchase")
			}
			p.reached = 0 // The showing is revoked.
			if till.sendsAt(950*ms) == nil {
				t.Errorf("it did not send again: %+v", till.counts())
			}
		})
	}
}

func TestABacklogIsLeftToAShopThatIsBehind(t *testing.T) {
	till := newConnectedTill()
	p := till.purchase
	p.rowsSent, p.sends = 1, []*send{{state: sendAccepted, lastSlot: chain.SlotAt(till.Start())}}
	look := func(now time.Duration) (asks bool, rest time.Duration) {
		shard := till.book.lock(p.id)
		defer shard.Unlock()
		p.hasAlarm, p.askAt = false, 0
		asks = till.advance(shard, p, now) != nil
		return asks, p.alarmAt - now
	}
	if asks, _ := look(3 * time.Second); !asks {
		t.Error("it does not ask while the whole chain stands still")
	}
	till.tally.final(2, time.Second)
	if asks, _ := look(time.Second); !asks {
		t.Error("it does not ask while the verdict can still come in time")
	}
	if asks, rest := look(3 * time.Second); asks || rest < chain.SlotDuration {
		t.Errorf("overdue, with its shop behind: it asks (%t), and rests for %s", asks, rest)
	}
	if asks, _ := look(till.expiry(p)); !asks {
		t.Error("it does not ask at its expiry, although the shop may never return")
	}
	till.shop.handle(&api.Event{Type: api.EventFinal, Position: chain.Position{Block: 2, Seq: 10}}, till.Start())
	if asks, _ := look(3 * time.Second); !asks {
		t.Error("it does not ask once its shop has caught up without it")
	}
}
