package load

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/retry"
)

// newConnectedTill returns a till with three validators. Their connections exist, but nothing may be sent on them.
func newConnectedTill() *till {
	t := newTill(1)
	t.validators = newNodes(make([]Endpoint, 3), 1)
	for _, v := range t.validators {
		v.conns[0].Store(&connection{Conn: new(client.Conn)})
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
			p.pursuit = newShippedClient(NodeList(till.validators[0], 0, till.lanesFrom[0])).begin(0)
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

func TestABacklogIsLookedAtRarelyButStillAskedAbout(t *testing.T) {
	till := newConnectedTill()
	p := till.purchase
	p.rowsSent, p.sends = 1, []*send{{state: sendAccepted, lastSlot: chain.SlotAt(till.Start()) + 1}}
	_, due := till.nextVerdict(p, till.expiry(p))
	for now, want := range map[time.Duration]time.Duration{due - ms: due, due + 40*ms: due + 60*ms, due + time.Minute: due + time.Minute + longestRest} {
		if next := till.nextLook(p, now); next != want {
			t.Errorf("its verdict is due at %v, and at %v its next look at %v", due, now, next)
		}
	}
	till.tally.final(2, time.Second)
	if !till.shop.behind() || till.inquire(p, due+time.Minute, till.expiry(p)) == nil {
		t.Error("an overdue purchase of a shop that is behind is not asked about")
	}
}

func TestAWalletLeavesALostValidatorBeforeItsAlarm(t *testing.T) {
	till := newConnectedTill()
	p, watch := till.purchase, healthWatch{}
	p.pursuit = newShippedClient(NodeList(till.validators[0], 0, till.lanesFrom[0])).begin(0)
	p.rowsSent, p.sends = 1, []*send{p.pursuit.nextSend(p, 0)}
	if limit, _ := p.pursuit.HedgeAfter(retry.Acceptance); till.nextLook(p, ms) != limit || watch.anyWorse(till.validators) {
		t.Errorf("it hedges after %v, and its next look is at %v", limit, till.nextLook(p, ms))
	}
	till.validators[0].conns[0].Store(nil)
	if !watch.anyWorse(till.validators) || watch.anyWorse(till.validators) || till.nextLook(p, ms) != ms {
		t.Error("the loss of its validator does not wake it, just once")
	}
}

// A capture whose hold was declined is dropped after every send, and would be sent again until it expired.
func TestNothingIsSentAgainTooLateForItsVerdict(t *testing.T) {
	till := newConnectedTill()
	p := till.purchase
	p.Kind, p.rowsSent, p.accepted, p.sends = CaptureOrder, 1, true, []*send{{state: sendDropped}}
	till.sendsAt(0)
	again := till.sendsAt(time.Second)
	if again == nil {
		t.Fatal("it was not sent again while there was time")
	}
	again.state = sendDropped
	till.Drain(t.Context(), 0)
	if till.sendsAt(2*time.Second) != nil || till.sendsAt(3*time.Second) != nil || till.counts().Dropped != 1 {
		t.Errorf("at the load's end it has %d sends: %+v", len(p.sends), till.counts())
	}
}
