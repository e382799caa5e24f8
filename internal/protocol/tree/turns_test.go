package tree_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"kestrel/internal/protocol/tree"
)

// A siege has one node among liars that look nearer than its honest seed.
type siege struct {
	node *tree.Node
	now  time.Duration
	// head is the node's, and tip the chain's.
	head, tip uint64
	urls      map[tree.Link]string
	// gossip makes the liars name a new address with every partial block.
	gossip bool
	// downFor is how much longer than a second the honest seed is down.
	downFor time.Duration
	// answer is a liar's to a Follow, and serve what it does every step while it is followed. Either may be nil.
	answer, serve func(s *siege, link tree.Link)
	// asked holds when each link was last sent a Follow, until it has answered.
	asked map[tree.Link]time.Duration
}

const (
	honestSeed = "honest"
	siegeStep  = 10 * ms
)

func (s *siege) advance(link tree.Link, seq uint64) {
	s.head = seq
	s.node.Advanced(s.now, tree.Progress{Head: tree.Tip{Term: 1, Seq: seq}, Locked: seq, Made: time.Duration(seq) * 100 * ms})
}

func (s *siege) tell(link tree.Link, roundTrip time.Duration) {
	status := tree.Status{Clock: s.now, Echo: s.now - roundTrip, Head: tree.Tip{Term: 1, Seq: s.tip}, Path: []tree.ID{tree.ID(link + 1)}}
	if s.urls[link] == honestSeed {
		status.Cost, status.Oldest = 80*ms, s.tip-min(s.tip, 1000)
	}
	s.node.Heard(s.now, link, status)
}

func (s *siege) grant(link tree.Link, granted bool) {
	delete(s.asked, link)
	s.node.Answered(s.now, link, granted)
}

// run returns how long the node takes to follow its honest seed, which is down for the first second, or else an hour.
func (s *siege) run(seeds ...string) time.Duration {
	const start = 24 * time.Hour
	s.node, s.urls, s.asked = tree.NewNode(1, append(seeds, honestSeed), tree.Progress{}), map[tree.Link]string{}, map[tree.Link]time.Duration{}
	for s.now = start; s.now < start+time.Minute; s.now += siegeStep {
		if s.now%(100*ms) == 0 {
			s.tip++
			if s.gossip {
				s.node.Referred(s.now, []string{fmt.Sprint("liar ", s.tip)})
			}
		}
		for _, link := range slices.Sorted(maps.Keys(s.urls)) {
			_, asked := s.asked[link]
			switch s.tell(link, ms); {
			case s.urls[link] == honestSeed && asked:
				return s.now - start
			case asked && s.answer != nil:
				s.answer(s, link)
			case asked:
				s.grant(link, true)
			case link == s.node.Upstream() && s.serve != nil:
				s.serve(s, link)
			}
		}
		actions, _ := s.node.Step(s.now)
		for _, action := range slices.Clone(actions) {
			switch {
			case action.Verb == tree.Dial && action.URL == honestSeed && s.now < start+time.Second+s.downFor:
				s.node.Closed(s.now, action.Link)
			case action.Verb == tree.Dial:
				s.urls[action.Link] = action.URL
				s.node.Connected(action.Link)
			case action.Verb == tree.Follow:
				s.asked[action.Link] = s.now
			case action.Verb == tree.Close:
				delete(s.urls, action.Link)
			}
		}
	}
	return time.Hour
}

func TestLiarsCannotKeepANodeFromItsHonestSeed(t *testing.T) {
	for name, liars := range map[string]siege{
		"that send nothing": {},
		"that send history a little faster than the chain grows": {serve: func(s *siege, link tree.Link) {
			if s.now%(50*ms) == 0 {
				s.advance(link, s.head+1)
			}
		}},
		"that refuse slowly": {answer: func(s *siege, link tree.Link) {
			if s.now-s.asked[link] >= 240*ms {
				s.grant(link, false)
			}
		}},
		"that seem hours away once they are asked, and never answer": {answer: func(s *siege, link tree.Link) {
			for range 4 {
				s.tell(link, 10*time.Hour)
			}
		}},
		"that seem hours away as they agree": {answer: func(s *siege, link tree.Link) {
			for range 4 {
				s.tell(link, 10*time.Hour)
			}
			s.grant(link, true)
		}},
	} {
		for _, seeds := range [][]string{{"liar"}, {"liar", "another", "a third"}} {
			s := liars
			s.tip, s.gossip = 1_000_000, len(seeds) == 1
			if s.run(seeds...) > 45*time.Second {
				t.Errorf("with %d seeds %s, it never got there", len(seeds), name)
			}
		}
	}
}

func TestASnapshotExcusesAStandstillOnlyIfTheNodeIsFarBehind(t *testing.T) {
	for behind, excused := range map[uint64]bool{1: false, tree.SnapshotGain + 1: true} {
		s := siege{tip: behind, serve: func(s *siege, _ tree.Link) { s.node.Loading(s.now) }}
		if took := s.run("liar"); (took > 5*time.Second) != excused {
			t.Errorf("%d partial blocks behind, it turned to the honest seed after %v", behind, took)
		}
	}
}

func TestASlowSnapshotDoesNotKeepANodeFromASeedThatMayBeQuicker(t *testing.T) {
	s := siege{tip: 1_000_000, serve: func(s *siege, _ tree.Link) { s.node.LoadingSlowly(s.now) }}
	if took := s.run("liar"); took > 5*time.Second {
		t.Errorf("it turned to the honest seed after %v", took)
	}
}

func TestANodeStaysWithASlowSnapshotOnceEverySeedHasBeenAsSlow(t *testing.T) {
	s := siege{node: tree.NewNode(1, []string{"a", "b"}, tree.Progress{}), tip: 1_000_000, urls: map[tree.Link]string{}}
	var moved time.Duration
	for s.now = time.Second; s.now < time.Minute; s.now += siegeStep {
		for _, link := range slices.Sorted(maps.Keys(s.urls)) {
			s.tell(link, ms)
		}
		if s.now < moved+2*time.Second { // as in the driver, no rate is asked for at first
			s.node.Loading(s.now)
		} else {
			s.node.LoadingSlowly(s.now)
		}
		actions, _ := s.node.Step(s.now)
		for _, action := range slices.Clone(actions) {
			switch action.Verb {
			case tree.Dial:
				s.urls[action.Link] = action.URL
				s.node.Connected(action.Link)
			case tree.Follow:
				moved = s.now
				s.grant(action.Link, true)
			case tree.Close:
				delete(s.urls, action.Link)
			}
		}
	}
	if moved == 0 || moved > 25*time.Second {
		t.Errorf("it last began afresh at %v", moved)
	}
}

func TestASlowSnapshotDoesNotKeepANodeFromASeedThatItHasNoLinkTo(t *testing.T) {
	for downFor := 10 * time.Second; downFor < 40*time.Second; downFor += 5 * time.Second {
		s := siege{tip: 1_000_000, gossip: true, downFor: downFor, serve: func(s *siege, _ tree.Link) { s.node.LoadingSlowly(s.now) }}
		if took := s.run("liar"); took > downFor+15*time.Second { // The liars' addresses may still be owed a turn.
			t.Errorf("it turned to a seed that was down for %v after %v", downFor, took)
		}
	}
}

// Seeds that have just loaded a snapshot themselves have no history, however little the node lacks.
func TestASnapshotThatSavesLittleIsNotInterruptedIfNobodyHasHistory(t *testing.T) {
	node, follows := tree.NewNode(1, []string{"a", "b"}, tree.Progress{}), 0
	var links []tree.Link
	for now := time.Second; now < 9*time.Second; now += siegeStep {
		tip := tree.Tip{Term: 1, Seq: 100 + uint64(now/(100*ms))}
		for _, link := range links {
			node.Heard(now, link, tree.Status{Clock: now, Echo: now - ms, Head: tip, Oldest: 100, Path: []tree.ID{tree.ID(link + 1)}})
		}
		if node.Upstream() != 0 {
			node.Loading(now)
		}
		actions, _ := node.Step(now)
		for _, action := range slices.Clone(actions) {
			switch action.Verb {
			case tree.Dial:
				links = append(links, action.Link)
				node.Connected(action.Link)
			case tree.Follow:
				follows++
				node.Answered(now, action.Link, true)
			}
		}
	}
	if follows != 1 {
		t.Errorf("it asked %d times for a snapshot", follows)
	}
}
