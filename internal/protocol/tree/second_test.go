package tree_test

import (
	"testing"
	"time"

	"kestrel/internal/lab/netem"
	"kestrel/internal/protocol/tree"
)

func (h *host) second() *host {
	for link, c := range h.uplinks {
		if h.node.Follows(link) && link != h.node.Upstream() {
			return c.server
		}
	}
	return nil
}

// The second parent's copy has only the time of its way, which leaves none for asking.
func TestNoSingleParentIsOnTheWayOfAPartialBlock(t *testing.T) {
	for name, fail := range map[string]func(*host){
		"freezes":   (*host).pause,
		"dies":      (*host).kill,
		"withholds": func(h *host) { h.conduct = withholding },
		"forges":    func(h *host) { h.conduct = forging },
	} {
		t.Run(name, func(t *testing.T) {
			settled(t, 40, 20, func(w *world) {
				h := w.readers[len(w.readers)-1]
				second := h.second()
				if second == nil {
					w.t.Fatalf("%s has one parent", h)
				}
				fail(h.upstream())
				for range 10 {
					w.run(100 * ms)
					for next := second.head + 1; second.head < next; {
						w.run(ms)
					}
					if w.run(netem.RoundTrip(h.region, second.region)/2 + 4*ms); h.head < second.head || !h.current() {
						w.t.Fatalf("at %s, %s has %d of its second parent's %d, and says %q", w.now, h, h.head, second.head, h.view.Stale(h.clock()))
					}
				}
			})
		})
	}
}

func TestASlowNodeHandsItsFollowersOn(t *testing.T) {
	settled(t, 5, 10, func(w *world) {
		var slow []*host
		for _, h := range w.readers {
			if h.upstream().validator {
				slow = append(slow, h)
				h.node.Stalling(true)
			}
		}
		w.run(5 * time.Second)
		w.requireConverged()
		for _, h := range w.readers {
			if up := h.upstream(); !h.view.Slow && !up.validator && up.view.Slow {
				w.t.Errorf("%s still follows the slow %s", h, up)
			}
		}
		if len(slow) == len(w.readers) || !slow[0].view.Slow {
			w.t.Errorf("%d are slow, and the first says %v", len(slow), slow[0].view.Slow)
		}
	})
}

func TestANodeWithABacklogSaysSoBlamesNobodyAndCatchesUp(t *testing.T) {
	settled(t, 5, 1, func(w *world) {
		h := w.readers[0]
		w.weight, w.moves = &weight{decode: 60 * ms, execute: 70 * ms}, 0
		if w.run(8 * time.Second); h.current() || !h.view.Slow {
			w.t.Errorf("overloaded, it says %q, and that it is slow is %v", h.view.Stale(h.clock()), h.view.Slow)
		}
		w.weight.decode, w.weight.execute = 10*ms, 10*ms
		if w.run(8 * time.Second); !h.current() || h.view.Slow || w.moves > 0 {
			w.t.Errorf("after %d moves it says %q, and that it is slow is %v", w.moves, h.view.Stale(h.clock()), h.view.Slow)
		}
	})
}

// Each status comes behind a partial block, so it shows how long that took to cross the link.
func TestOnlyARoomyLinkCarriesASecondStream(t *testing.T) {
	node, now, seq := tree.NewNode(1, []string{"a", "b"}, tree.Progress{}), time.Second, uint64(0)
	var links []tree.Link
	hasSecond := func(crossing, duration time.Duration) bool {
		for end := now + duration; now < end; now += 100 * ms {
			seq++
			tip := tree.Tip{Term: 1, Seq: seq}
			for _, link := range links {
				status := tree.Status{Clock: now - 50*ms, Echo: now - 51*ms, Head: tree.Tip{Term: 1, Seq: seq - 1}, Spare: true, Path: []tree.ID{tree.ID(link + 1)}}
				node.Heard(status.Clock, link, status)
				if status.Clock, status.Echo, status.Head = now, 0, tip; node.Follows(link) {
					status.Clock -= crossing
					node.Arrived(now, link, tip)
				}
				node.Heard(now, link, status)
			}
			node.Advanced(now, tree.Progress{Head: tip, Made: now})
			actions, _ := node.Step(now)
			for _, action := range actions {
				switch action.Verb {
				case tree.Dial:
					links = append(links, action.Link)
					node.Connected(action.Link)
				case tree.Follow:
					node.Answered(now, action.Link, true)
				default:
				}
			}
		}
		return node.View().Second != ""
	}
	for _, step := range []struct {
		crossing, duration time.Duration
		second             bool
	}{{20 * ms, 5 * time.Second, false}, {2 * ms, time.Second, true}, {40 * ms, time.Second, false}, {2 * ms, 50 * time.Second, false}, {2 * ms, 15 * time.Second, true}} {
		if hasSecond(step.crossing, step.duration) != step.second {
			t.Fatalf("at %s, where a partial block takes %s, that it has two parents should be %v", now, step.crossing, step.second)
		}
	}
}

func TestAHostStallsOnlyIfItOftenStops(t *testing.T) {
	var meter tree.StallMeter
	after := func(naps, every int, stop time.Duration) (stalling bool) {
		for i := range naps {
			late := ms
			if i%every == 0 {
				late = stop
			}
			stalling = meter.Woke(tree.Nap + late)
		}
		return stalling
	}
	if paused, limping, healed := after(10, 10, time.Minute), after(80, 2, 20*ms), after(400, 1, 0); paused || !limping || healed {
		t.Errorf("after one pause it stalls: %v; on half of its time: %v; afterwards: %v", paused, limping, healed)
	}
}

func TestASecondStreamKeepsNobodyFromAValidator(t *testing.T) {
	seats := tree.Seats{Capacity: tree.ValidatorCapacity}
	var spare, another, first tree.Seat
	if !seats.Take(0, &spare, tree.Spare) || seats.Take(0, &another, tree.Spare) || !seats.Take(0, &first, tree.Better) {
		t.Fatalf("the places are %+v, %+v and %+v", spare, another, first)
	}
	toSpare, _ := seats.Offer(0, spare)
	if toFirst, _ := seats.Offer(0, first); toSpare != tree.Crowded || toFirst != tree.Filled {
		t.Errorf("the spare is told %d, and the other %d", toSpare, toFirst)
	}
}
