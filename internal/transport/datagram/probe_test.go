package datagram

import (
	"testing"
	"time"
)

func TestNoProbeIsSentIntoALongQueueUnlessThePathIsFaulty(t *testing.T) {
	now := time.Unix(100, 0)
	sound, faulty := prober{}, prober{faulty: true}
	sound.noteQueue(now, congestedDelay)
	faulty.noteQueue(now, congestedDelay)
	if sound.due(now) || !sound.due(now.Add(queuePause)) || !faulty.due(now) {
		t.Errorf("got %+v and %+v", sound, faulty)
	}
}

func TestAPathThatHasJustPassedIsFoundFaultyWithinAFewRoundTrips(t *testing.T) {
	const roundTrip, largest = 40 * time.Millisecond, 1200
	var near, far Meter
	near.Restart()
	far.Restart()
	now := time.Time{}.Add(time.Minute)
	// exchange takes one round trip, with a heartbeat each way.
	exchange := func(message *Message, limit int) {
		packets := near.Send(near.Send(nil, now, message, 0), now, new(Message), 0)
		now = now.Add(roundTrip / 2)
		for i := range packets {
			if packets[i].Size <= limit {
				far.Arrived(now, 0, &packets[i])
			}
		}
		packets = far.Send(nil, now, new(Message), 0)
		now = now.Add(roundTrip / 2)
		for i := range packets {
			near.Arrived(now, 0, &packets[i])
		}
	}
	for range 5 {
		exchange(nil, MaxPacket)
	}
	if !near.current.prober.passed {
		t.Fatal("the path has not passed")
	}
	exchange(&Message{Data: content(maxShard), Priority: Pushed}, largest)
	for range 1 + faultyDoubt {
		exchange(nil, largest)
	}
	if state := near.StatusAt(now).State; state != Faulty {
		t.Errorf("its state is %v", state)
	}
}
