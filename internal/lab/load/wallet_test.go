package load

import (
	"testing"
	"time"

	"kestrel/api"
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
