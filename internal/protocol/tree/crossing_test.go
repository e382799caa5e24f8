package tree_test

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/protocol/tree"
)

func TestARegionWithoutValidatorsSharesOneStream(t *testing.T) {
	const region = 4
	settled(t, 40, 40, func(w *world) {
		for _, h := range w.validators {
			if h.region == region {
				h.kill()
			}
		}
		w.run(8 * time.Second)
		w.requireConverged()
		crossings := 0
		for _, h := range w.readers {
			if h.region == region && h.upstream().region != region {
				crossings++
			}
		}
		if crossings != 1 {
			w.t.Errorf("%d streams lead into the region", crossings)
		}
	})
}

// A laggard is a node at seq 100 with two neighbours. The far one is current, at seq 300. The near one is behind too.
type laggard struct {
	*tree.Node
	now            time.Duration
	head, nearHead uint64
	// nearCost is that of the near one's own path.
	nearCost time.Duration
	links    map[string]tree.Link
	// asked lists whom it has asked for the stream, and closed whose links it has given up.
	asked, closed []string
	// The latest whom it has asked answers at answerAt, which is answerTakes later.
	answerAt, answerTakes time.Duration
}

// run lets time pass in steps of 100 ms. In every so many of them, the upstream brings a partial block.
func (l *laggard) run(steps, every int) {
	for step := range steps {
		l.now += 100 * ms
		if step%every == 0 && l.Upstream() != 0 {
			l.head++
			l.Advanced(l.now, tree.Progress{Head: tree.Tip{Term: 1, Seq: l.head}, Locked: l.head})
		}
		far := tree.Tip{Term: 1, Seq: 300 + uint64(l.now/(100*ms))}
		l.Heard(l.now, l.links["far"], tree.Status{Clock: l.now, Echo: l.now - 60*ms, Head: far, Path: []tree.ID{2}})
		near := tree.Tip{Term: 1, Seq: max(l.nearHead, l.head)}
		l.Heard(l.now, l.links["near"], tree.Status{Clock: l.now, Echo: l.now - 2*ms, Age: time.Minute, Head: near, Path: []tree.ID{3, 4}, Cost: l.nearCost})
		actions, _ := l.Step(l.now)
		for _, action := range actions {
			switch action.Verb {
			case tree.Dial:
				l.links[action.URL] = action.Link
				l.Connected(action.Link)
			case tree.Follow:
				l.asked, l.answerAt = append(l.asked, action.URL), l.now+l.answerTakes
			case tree.Close:
				l.closed = append(l.closed, action.URL)
			default:
			}
		}
		if l.now == l.answerAt {
			l.Answered(l.now, l.links[l.asked[len(l.asked)-1]], true)
		}
	}
}

func newLaggard(nearCost time.Duration, seeds ...string) *laggard {
	l := &laggard{now: time.Second, head: 100, nearCost: nearCost, links: map[string]tree.Link{}}
	l.Node = tree.NewNode(1, seeds, tree.Progress{Head: tree.Tip{Term: 1, Seq: l.head}, Locked: l.head})
	return l
}

func TestTheStreamDoesNotWaitForANearValidatorsHistory(t *testing.T) {
	l := newLaggard(10*ms, "near")
	l.nearHead = 320
	l.run(3, 1)
	l.Referred(l.now, []string{"far"})
	for range 30 { // The upstream gains a little on the chain, so it is neither late nor too slow.
		l.head++
		l.run(1, 1)
	}
	if !slices.Equal(l.asked, []string{"near", "far"}) {
		t.Errorf("it has asked %v", l.asked)
	}
}

func TestHistoryIsTakenFromANearNodeWhileItKeepsComing(t *testing.T) {
	l := newLaggard(68*ms, "far", "near")
	expect := func(when string, moves int, last string) {
		t.Helper()
		if len(l.asked) != moves || l.asked[moves-1] != last {
			t.Fatalf("%s, it has asked %v", when, l.asked)
		}
	}
	l.run(3, 1)
	expect("while the near one has nothing", 1, "far")
	l.nearHead = 108
	l.run(5, 1)
	expect("once the near one is ahead", 2, "near")
	l.run(50, 7)
	expect("while that passes on a slow stream", 2, "near")
	l.run(25, 100)
	expect("when the stream has stopped", 3, "far")
}

// Each new stream would begin the same partial block again, beside what the last one had sent. One race shows that the upstream is not to blame.
func TestAStreamOverAThinLinkIsKeptWhileItGains(t *testing.T) {
	for every, moves := range map[time.Duration]bool{80 * ms: false, 700 * ms: true} {
		node, follows, head := tree.NewNode(1, []string{"a", "b"}, tree.Progress{}), 0, uint64(0)
		var links []tree.Link
		for now := time.Second; now < 9*time.Second; now += 20 * ms {
			if now > 2500*ms && now%every == 0 { // The first partial block is the slowest.
				head++
				node.Advanced(now, tree.Progress{Head: tree.Tip{Term: 1, Seq: head}, Locked: head})
			}
			for _, link := range links {
				tip := tree.Tip{Term: 1, Seq: uint64(now / (100 * ms))}
				node.Heard(now, link, tree.Status{Clock: now, Echo: now - 60*ms, Head: tip, Path: []tree.ID{tree.ID(link + 1)}})
			}
			actions, _ := node.Step(now)
			for _, action := range actions {
				switch action.Verb {
				case tree.Dial:
					links = append(links, action.Link)
					node.Connected(action.Link)
				case tree.Follow:
					follows++
					node.Answered(now, action.Link, true)
				default:
				}
			}
			if follows > 2 && now < 5*time.Second {
				t.Fatalf("it asks for another stream at %v", now)
			}
		}
		if (follows > 2) != moves {
			t.Errorf("with a partial block every %v, it asked for %d streams", every, follows)
		}
	}
}

func TestANodeWaitsForTheAnswerOfItsOnlyWayOutOfTheRegion(t *testing.T) {
	for _, answerTakes := range []time.Duration{time.Second, time.Minute} {
		l := newLaggard(10*ms, "near")
		l.nearHead = 101
		l.run(3, 1)
		l.Referred(l.now, []string{"far"})
		l.answerTakes = answerTakes // The link has filled, so the near validator stands still.
		l.run(40, 1000)
		if follows := l.Follows(l.links["far"]); follows != (answerTakes == time.Second) || follows == slices.Contains(l.closed, "far") {
			t.Errorf("with an answer after %v it has asked %v, and closed %v", answerTakes, l.asked, l.closed)
		}
	}
}
