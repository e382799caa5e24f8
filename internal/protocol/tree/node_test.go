package tree_test

import (
	"testing"
	"time"

	"kestrel/internal/protocol/tree"
)

// The upstream's clock is a day ahead, and everything that it sends takes 5 ms.
func TestWhatWaitedInTheSocketDoesNotLookFresh(t *testing.T) {
	const skew, transit, link = 24 * time.Hour, 5 * ms, tree.Link(1)
	node, now := tree.NewNode(1, []string{"seed"}, tree.Progress{}), time.Second
	deliver := func(seq uint64, sent, echo time.Duration) {
		tip := tree.Tip{Term: 1, Seq: seq}
		node.Advanced(now, tree.Progress{Head: tip, Made: now}) // so that only the echoes can tell
		node.Heard(now, link, tree.Status{Clock: sent + skew, Echo: echo, Head: tip, Path: []tree.ID{2}})
		node.Step(now)
	}
	expect := func(stale bool, when string) {
		t.Helper()
		view := node.View()
		if reason := view.Stale(now); (reason != "") != stale {
			t.Fatalf("%s, the reason for being stale is %q", when, reason)
		}
	}
	node.Step(now)
	node.Connected(link)
	node.Step(now)
	now += 2 * transit
	deliver(1, now-transit, now-2*transit)
	node.Answered(now, link, true)
	expect(false, "once following")

	paused := now
	now += 2 * time.Second
	expect(true, "on waking")
	for seq := uint64(2); seq <= 15; seq++ {
		deliver(seq, paused+time.Duration(seq-1)*100*ms, 0)
		expect(true, "in the backlog")
	}
	deliver(16, now-transit, 0)
	expect(false, "after the backlog")
}

// Two nodes can each take the other before either hears of it.
func TestALoopIsBrokenAtItsFirstStatus(t *testing.T) {
	const self, other, link = tree.ID(1), tree.ID(2), tree.Link(1)
	node, now := tree.NewNode(self, []string{"other"}, tree.Progress{}), time.Second
	node.Step(now)
	node.Connected(link)
	node.Heard(now, link, tree.Status{Clock: now, Echo: now, Path: []tree.ID{9, other}})
	node.Step(now)
	if node.Answered(now, link, true); node.Upstream() != link {
		t.Fatal("a sound neighbour was not followed")
	}
	node.Heard(now, link, tree.Status{Clock: now, Path: []tree.ID{9, self, other}})
	if view := node.View(); node.Upstream() != 0 || len(view.Path) != 1 {
		t.Fatalf("the node follows itself, along %v", view.Path)
	}
}

func TestNewPartialBlocksDoNotMakeAnOldLockCurrent(t *testing.T) {
	const link = tree.Link(1)
	node, now := tree.NewNode(1, []string{"seed"}, tree.Progress{}), time.Second
	node.Step(now)
	node.Connected(link)
	node.Step(now)
	for seq, unlocked := range []time.Duration{100 * ms, 10 * time.Second, 100 * ms} {
		now += 10 * ms
		tip := tree.Tip{Term: 1, Seq: uint64(seq + 1)}
		node.Advanced(now, tree.Progress{Head: tip, Made: now, Unlocked: unlocked})
		node.Heard(now, link, tree.Status{Clock: now, Echo: now - 10*ms, Head: tip, Path: []tree.ID{2}})
		if node.Step(now); seq == 0 {
			node.Answered(now, link, true)
		}
		view := node.View()
		if stale := unlocked > time.Second; (view.Stale(now) != "") != stale || (view.CurrentFor(now) == 0) != stale {
			t.Errorf("with a lock %v older than the head, it says %q", unlocked, view.Stale(now))
		}
	}
}

func TestAnUpstreamThatWithholdsCertificatesIsLeft(t *testing.T) {
	for _, withholds := range []bool{false, true} {
		node, upstreams := tree.NewNode(1, []string{"a", "b", "c"}, tree.Progress{}), 0
		var links []tree.Link
		for seq := uint64(1); seq <= 28; seq++ {
			now, tip := time.Second+time.Duration(seq)*100*ms, tree.Tip{Term: 1, Seq: seq}
			progress := tree.Progress{Head: tip, Made: now}
			if withholds {
				progress.Unlocked = time.Duration(seq) * 100 * ms
			}
			node.Advanced(now, progress)
			for _, link := range links {
				node.Arrived(now, link, tip)
				node.Heard(now, link, tree.Status{Clock: now, Echo: now - ms, Head: tip, Path: []tree.ID{tree.ID(link + 1)}})
			}
			actions, _ := node.Step(now)
			for _, action := range actions {
				switch action.Verb {
				case tree.Dial:
					links = append(links, action.Link)
					node.Connected(action.Link)
				case tree.Follow:
					if node.Answered(now, action.Link, true); node.Upstream() == action.Link {
						upstreams++
					}
				}
			}
		}
		if (upstreams == 2) != withholds || upstreams == 0 {
			t.Errorf("withholding %v: it has had %d upstreams", withholds, upstreams)
		}
	}
}

// A snapshot from the second of two streams would be thrown away.
func TestALateUpstreamIsRacedOnlyByANeighbourThatWillSendNoSnapshot(t *testing.T) {
	for ahead, races := range map[uint64]bool{1: true, tree.SnapshotGain + 1: false} {
		node, follows := tree.NewNode(1, []string{"a", "b"}, tree.Progress{}), 0
		var links []tree.Link
		for now := time.Second; follows < 2 && now < 5*time.Second; now += 10 * ms {
			for _, link := range links {
				status := tree.Status{Clock: now, Echo: now - ms, Path: []tree.ID{tree.ID(link + 1)}}
				if follows > 0 && link != node.Upstream() {
					status.Head = tree.Tip{Term: 1, Seq: ahead}
				}
				node.Heard(now, link, status)
			}
			actions, _ := node.Step(now)
			for _, action := range actions {
				switch action.Verb {
				case tree.Dial:
					links = append(links, action.Link)
					node.Connected(action.Link)
				case tree.Follow:
					node.Answered(now, action.Link, true)
					if follows++; follows == 2 && (node.Upstream() != action.Link) != races {
						t.Errorf("%d behind, that it races should be %v", ahead, races)
					}
				}
			}
		}
		if follows < 2 {
			t.Errorf("%d behind, it stays with its upstream", ahead)
		}
	}
}

// A client keeps the lane that it hears on connecting, so lane 0 must not stand in for none.
func TestTheLaneOutlastsItsUpstream(t *testing.T) {
	const link, lane = tree.Link(1), 7
	node, now := tree.NewNode(1, []string{"seed"}, tree.Progress{}), time.Second
	node.Step(now)
	node.Connected(link)
	node.Heard(now, link, tree.Status{Clock: now, Echo: now, Path: []tree.ID{2}, Lane: lane})
	node.Step(now)
	node.Answered(now, link, true)
	node.Closed(now, link)
	if view := node.View(); view.Upstream != "" || view.Lane != lane {
		t.Errorf("it follows %q, and names lane %d", view.Upstream, view.Lane)
	}
}

func TestANodeIsStaleBeforeAVerdictIsOverdue(t *testing.T) {
	const link = tree.Link(1)
	node, now, tip := tree.NewNode(1, []string{"seed"}, tree.Progress{}), time.Second, tree.Tip{Term: 1, Seq: 1}
	node.Step(now)
	node.Connected(link)
	node.Advanced(now, tree.Progress{Head: tip, Made: now, Unlocked: 300 * ms, Unfinal: 700 * ms})
	node.Heard(now, link, tree.Status{Clock: now, Echo: now, Head: tip, Path: []tree.ID{2}})
	node.Step(now)
	node.Answered(now, link, true)
	if view := node.View(); view.Stale(now) != "" || view.Stale(now+200*ms) == "" || view.CurrentFor(now) >= 200*ms {
		t.Errorf("it says %q, and then %q", view.Stale(now), view.Stale(now+200*ms))
	}
}

func TestANodeWhosePathIsJustTooSlowStaysStale(t *testing.T) {
	const link = tree.Link(1)
	node, now, seq := tree.NewNode(1, []string{"seed"}, tree.Progress{}), time.Second, uint64(0)
	node.Step(now)
	node.Connected(link)
	currentWith := func(age time.Duration) bool {
		now, seq = now+100*ms, seq+1
		tip := tree.Tip{Term: 1, Seq: seq}
		node.Advanced(now, tree.Progress{Head: tip, Made: now})
		node.Heard(now, link, tree.Status{Clock: now, Echo: now, Age: age, Head: tip, Path: []tree.ID{2}})
		node.Step(now)
		node.Answered(now, link, true)
		view := node.View()
		return view.Stale(now) == ""
	}
	for range 5 {
		currentWith(0)
	}
	for range 5 {
		currentWith(400 * ms)
	}
	if currentWith(400 * ms) {
		t.Error("it is current for 20 ms after each partial block")
	}
	if !currentWith(200 * ms) {
		t.Error("it stays stale when its path has recovered")
	}
}

// The seed may be a balancer, whose next connection leads to another node.
func TestASeedThatLedToTheNodeItselfIsTriedAgain(t *testing.T) {
	const self = tree.ID(1)
	node, dials := tree.NewNode(self, []string{"balancer"}, tree.Progress{}), 0
	for now := time.Second; now < 4*time.Second; now += 10 * ms {
		if actions, _ := node.Step(now); len(actions) > 0 && actions[0].Verb == tree.Dial {
			link := actions[0].Link
			node.Connected(link)
			node.Heard(now, link, tree.Status{Clock: now, Echo: now, Path: []tree.ID{self}})
			dials++
		}
	}
	if dials < 2 || dials > 4 {
		t.Errorf("it dialled its only seed %d times in 3 s", dials)
	}
}

func TestAFarNodeIsCurrentIfItCanKnowAndKeepsUpEitherWay(t *testing.T) {
	const link = tree.Link(1)
	for roundTrip, canKnow := range map[time.Duration]bool{305 * ms: true, 330 * ms: false, 800 * ms: false} {
		node, now := tree.NewNode(1, []string{"seed"}, tree.Progress{}), time.Second
		node.Step(now)
		node.Connected(link)
		for seq := uint64(1); seq <= 30; seq++ {
			now += 100 * ms
			tip := tree.Tip{Term: 1, Seq: seq}
			node.Heard(now, link, tree.Status{Clock: now, Echo: now - roundTrip, Head: tip, Path: []tree.ID{2}})
			node.Step(now)
			node.Answered(now, link, true)
			node.Advanced(now, tree.Progress{Head: tip, Made: now})
			view := node.View()
			if current := view.Stale(now) == ""; current && !canKnow || seq > 15 && (current != canKnow || !view.KeepsUp(now)) {
				t.Fatalf("%v away, at partial block %d, it says %q, and keeping up is %v", roundTrip, seq, view.Stale(now), view.KeepsUp(now))
			}
			if view.Stale(now+421*ms-roundTrip) == "" || view.KeepsUp(now+421*ms) {
				t.Fatalf("%v away, its word lasts too long", roundTrip)
			}
		}
	}
}

// TCP, TLS, the upgrade and the first ping take a round trip each.
func TestASeedThatIsASecondAwayIsLinked(t *testing.T) {
	const handshake = 4 * time.Second
	node := tree.NewNode(1, []string{"seed"}, tree.Progress{})
	var link tree.Link
	var dialled time.Duration
	for now := time.Second; now < 15*time.Second; now += 10 * ms {
		actions, _ := node.Step(now)
		for _, action := range actions {
			if link = 0; action.Verb == tree.Dial {
				link, dialled = action.Link, now
			}
		}
		if link != 0 && now-dialled > handshake {
			return
		}
	}
	t.Error("every dial was given up before its answer could come")
}
