package admission

import (
	"testing"
	"time"

	"kestrel/internal/protocol/health"
)

// hold gives an estimate the same reading for a while, with a cautious caller, and returns the last room.
func hold(e *estimate, lasts time.Duration, r reading) (room float64) {
	for ; lasts > 0; lasts -= 20 * ms {
		room = e.update(20*ms, r, true)
	}
	return room
}

func link(carried float64, lateness time.Duration) reading {
	return reading{delay: lateness, target: health.BusyLink, carried: carried, demand: 25_000, least: leastOffer, isLink: true}
}

// When a flood has been braked, the links are idle. An estimate without memory took that for room, and flooded them again.
func TestAfterAFloodTheRoomIsNeitherUnlimitedNorTheLeast(t *testing.T) {
	var e estimate
	hold(&e, time.Second, link(25_000, 3*ms))
	hold(&e, 200*ms, link(8000, 130*ms))
	if room := hold(&e, 1500*ms, link(200, 400*ms)); room != leastOffer {
		t.Errorf("while the links are full the room is %.0f", room)
	}
	if room := hold(&e, 200*ms, link(0, 0)); room < 2000 || room > 10_000 {
		t.Errorf("once they are idle it is %.0f", room)
	}
}

func TestAnOutageDoesNotLowerTheCapacity(t *testing.T) {
	var e estimate
	before := e.update(20*ms, link(25_000, 30*ms), false)
	e.pause()
	hold(&e, time.Second, link(0, time.Second))
	if room := hold(&e, 20*ms, link(0, 0)); room < 20_000 {
		t.Errorf("the room was %.0f, and is %.0f", before, room)
	}
}

func TestACapacityDoesNotRiseWhileItIsNotUsed(t *testing.T) {
	if room := hold(&estimate{capacity: 8000}, 5*time.Second, link(leastOffer, ms)); room != 8000 {
		t.Errorf("the room is %.0f", room)
	}
}

func TestASmallCapacityRisesQuicklyOnlyIfTheLinkShowsNoQueue(t *testing.T) {
	roomAfter := func(lateness time.Duration) float64 {
		e := estimate{capacity: leastOffer}
		for range 50 {
			hold(&e, 20*ms, link(e.room, lateness))
		}
		return e.room
	}
	if idle, busy := roomAfter(ms), roomAfter(50*ms); idle < 10*leastOffer || busy > 2*leastOffer {
		t.Errorf("the room is %.0f on an idle link, and %.0f on a busy one", idle, busy)
	}
}

func TestASmallLimitRisesQuicklyOnlyIfTheLinkShowsNoQueue(t *testing.T) {
	roomAfter := func(lateness time.Duration) float64 {
		r := reading{delay: lateness, target: health.BusyLink, carried: leastLimit, demand: 1000, least: leastLimit, isLink: true}
		return hold(&estimate{capacity: leastLimit}, 300*ms, r)
	}
	if idle, busy := roomAfter(ms), roomAfter(40*ms); idle < 100 || busy > 20 {
		t.Errorf("the room is %.0f on an idle link, and %.0f on a busy one", idle, busy)
	}
}
