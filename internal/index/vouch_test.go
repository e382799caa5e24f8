package index

import (
	"testing"
	"testing/synctest"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/index/database"
	"kestrel/internal/lab/chaintest"
)

func TestEventsShowANodeToBeCurrentAsOfWhenTheyWereMade(t *testing.T) {
	for name, test := range map[string]struct {
		apart          time.Duration
		stale, vouches bool
	}{
		"prompt":          {chain.SlotDuration, false, true},
		"stale":           {chain.SlotDuration, true, false},
		"from the buffer": {4 * chain.SlotDuration, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, network := &freshness{started: steadyNow()}, chaintest.NewNetwork(1, 1, 100).Network
				f.notePresent(steadyNow(), database.Moment{Time: api.TimeOf(100)})
				for slot := range chain.Slot(20) {
					time.Sleep(test.apart)
					f.confirm(network, f.endedSilences())
					f.hear(&api.Event{Type: api.EventPartial, Header: &chain.Header{Slot: 101 + slot}, Stale: test.stale})
				}
				if f.vouchesForLocks(network) != test.vouches {
					t.Errorf("it vouches: %v", !test.vouches)
				}
			})
		})
	}
}

// The node that answers first may be on another branch than the rows.
func TestAfterASilenceTheRowsMustBeConfirmedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, network := &freshness{started: steadyNow()}, chaintest.NewNetwork(1, 1, 100).Network
		f.notePresent(steadyNow(), database.Moment{})
		f.confirm(network, f.endedSilences())
		time.Sleep(silentAfter + time.Second)
		if f.notePresent(steadyNow(), database.Moment{}); f.vouchesForLocks(network) {
			t.Error("an answer was enough")
		}
		if f.confirm(network, f.endedSilences()); !f.vouchesForLocks(network) {
			t.Error("it does not vouch for confirmed rows")
		}
	})
}

// Its events may have waited in a buffer while the database hung, and the chain may have been undone since.
func TestASubscriptionFromBeforeASilenceConfirmsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, network := &freshness{started: steadyNow()}, chaintest.NewNetwork(1, 1, 100).Network
		f.notePresent(steadyNow(), database.Moment{})
		subscribed := f.endedSilences()
		time.Sleep(silentAfter + time.Second)
		f.notePresent(steadyNow(), database.Moment{})
		if f.confirm(network, subscribed); f.vouchesForLocks(network) {
			t.Error("an old event was enough")
		}
	})
}

// An index that starts during a halt has heard no current node, and may then be suspended like any other.
func TestASilenceCountsFromTheStart(t *testing.T) {
	for first, vouches := range map[time.Duration]bool{time.Second: true, silentAfter + time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			f, network := &freshness{started: steadyNow()}, chaintest.NewNetwork(1, 1, 100).Network
			subscribed := f.endedSilences()
			time.Sleep(first)
			f.confirm(network, subscribed)
			f.notePresent(steadyNow(), database.Moment{})
			if f.confirm(network, subscribed); f.vouchesForLocks(network) != vouches {
				t.Errorf("with the first answer after %v, it vouches: %v", first, !vouches)
			}
		})
	}
}
