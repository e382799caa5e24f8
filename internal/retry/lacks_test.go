package retry

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

func TestASubscriberStaysAwayFromANearerNodeThatLacksItsAccounts(t *testing.T) {
	lookout := NewLookout(2, false)
	lookout.Lacks(0, 0)
	lookout.Opened(1, 1, 0)
	lookout.Standby.Renew(0)
	for seq, now := uint64(2), time.Duration(0); ; seq, now = seq+1, now+chain.PartialInterval {
		event := &api.Event{Type: api.EventPartial, Position: chain.Position{Seq: seq}}
		lookout.Standby.Heard(event, now)
		lookout.Heard(event, now+80*ms)
		_, outrun := lookout.Outrun(now + 80*ms)
		if moves := outrun || lookout.Prefers(0, api.AsOf{Position: event.Position}, now+80*ms); moves != (now >= longestRest) {
			t.Fatalf("at %v it moves: %t", now, moves)
		} else if moves {
			break
		}
	}
}
