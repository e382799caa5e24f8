package datagram

import (
	"testing"
	"time"
)

func TestADelayCutsTheWindowOnlyIfItWasOnTheWay(t *testing.T) {
	const oneWay, delay = 20 * time.Millisecond, 150 * time.Millisecond
	for _, unread := range []time.Duration{0, delay} {
		var near, far Meter
		near.Restart()
		far.Restart()
		now := time.Time{}.Add(time.Minute)
		exchange := func(late, unread time.Duration) {
			packets := near.Send(nil, now, &Message{Data: content(10 * maxShard), Priority: Pushed}, 0)
			now = now.Add(oneWay + late)
			for i := range packets {
				far.Arrived(now, unread, &packets[i])
			}
			packets = far.Send(nil, now, new(Message), 0)
			now = now.Add(oneWay)
			for i := range packets {
				near.Arrived(now, 0, &packets[i])
			}
		}
		for range 5 {
			exchange(0, 0)
		}
		exchange(delay, unread)
		if cut := near.current.flow.window.Congested(now); cut != (unread == 0) {
			t.Errorf("with %v of the delay in the receiver's socket, the window was cut: %v", unread, cut)
		}
	}
}
