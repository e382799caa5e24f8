package retry

import (
	"slices"
	"testing"
	"time"

	"kestrel/api"
)

// A pipe is a connection with a queue without limit in front of a link, in virtual time.
type pipe struct {
	Backlog
	roundTrip, now, freeAt time.Duration
	open                   []openSend
	// repeats is how many repeated sends are offered before each first one.
	repeats int
}

type openSend struct {
	number   uint64
	answerAt time.Duration
}

type offered struct {
	sent, backedUp int
	longestWait    time.Duration
}

// offer makes sends at one rate a second, whenever there is room, to a link that carries another rate.
func (p *pipe) offer(rate, capacity int, duration time.Duration) (o offered) {
	for end := p.now + duration; p.now < end; p.now += time.Second / time.Duration(rate) {
		for ; len(p.open) > 0 && p.open[0].answerAt <= p.now; p.open = p.open[1:] {
			p.Answered(p.open[0].number, p.open[0].answerAt)
		}
		for range p.repeats {
			if p.Room(0, true, p.now) == Free {
				p.send(capacity)
			}
		}
		switch p.Room(0, false, p.now) {
		case Free:
			p.send(capacity)
			o.sent, o.longestWait = o.sent+1, max(o.longestWait, p.freeAt+p.roundTrip-p.now)
		case BackedUp:
			o.backedUp++
		case Busy:
		}
	}
	return o
}

func (p *pipe) send(capacity int) {
	p.freeAt = max(p.freeAt, p.now) + time.Second/time.Duration(capacity)
	p.open = append(p.open, openSend{p.Sent(p.now), p.freeAt + p.roundTrip})
}

func TestARefusedCrowdsRepeatsLeaveRoomForFirstSends(t *testing.T) {
	p := &pipe{roundTrip: ms, repeats: 4}
	p.offer(30_000, 80_000, 2*time.Second)
	if o := p.offer(30_000, 80_000, 10*time.Second); o.sent < 9*30_000 {
		t.Errorf("of 300,000 first sends: %+v", o)
	}
}

func TestAConnectionThatKeepsUpTakesEverythingNearOrFar(t *testing.T) {
	for _, roundTrip := range []time.Duration{ms, 80 * ms, 600 * ms} {
		for _, rate := range []int{10, 1000, 100_000} {
			p := &pipe{roundTrip: roundTrip}
			p.offer(rate, 2*rate, 15*time.Second)
			if o := p.offer(rate, 2*rate, time.Second); o.sent != rate {
				t.Errorf("at %d a second and %v away: %+v", rate, roundTrip, o)
			}
		}
	}
}

func TestAThinLinkStaysFullButItsQueueStaysShort(t *testing.T) {
	for _, capacity := range []int{100, 1000, 4000} {
		p := &pipe{roundTrip: 20 * ms}
		p.offer(8000, capacity, 8*time.Second)
		o := p.offer(8000, capacity, 10*time.Second)
		if o.longestWait > 600*ms || o.sent < 9*capacity || o.sent+o.backedUp != 80_000 {
			t.Errorf("on a link for %d a second: %+v", capacity, o)
		}
		p.offer(8000, 20_000, time.Second)
		if o := p.offer(8000, 20_000, time.Second); o.sent != 8000 {
			t.Errorf("a second after the link for %d had recovered: %+v", capacity, o)
		}
	}
}

func TestABurstWaitsForAnswersAndLeavesOnlyIfNoneCome(t *testing.T) {
	var b Backlog
	for range burstSends - 1 {
		b.Sent(0)
	}
	got := []Room{b.Room(0, false, 0), b.Room(1, false, 0), b.Room(0, false, time.Second)}
	if want := []Room{Free, Busy, BackedUp}; !slices.Equal(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func TestSendsThatWaitForADistantLaneAreNoQueue(t *testing.T) {
	var b Backlog
	for range 1000 {
		b.Sent(0)
	}
	b.Answered(b.Sent(0), ms)
	if room := b.Room(0, false, time.Second); room != Free {
		t.Fatalf("got %v", room)
	}
	b.Answered(7, time.Second)
}

func TestAPaymentLeavesABackedUpNodeAtOnceAndSoDoLaterOnes(t *testing.T) {
	a := NewAdvisor(3, 0)
	course := a.BeginPayment(0)
	if pause := course.NoRoom(Busy, 0, 0); pause == 0 || course.Node != 0 || a.BeginPayment(0).Node != 0 {
		t.Fatalf("after a burst it pauses for %v, and uses node %d", pause, course.Node)
	}
	var nodes []int
	var pauses []time.Duration
	for now := range time.Duration(6) {
		pauses, nodes = append(pauses, course.NoRoom(BackedUp, now, 0)), append(nodes, course.Node)
		if now == 0 && a.BeginPayment(now).Node != 1 {
			t.Error("the next payment does not avoid the node")
		}
	}
	if !slices.Equal(nodes, []int{1, 2, 0, 1, 2, 0}) || !slices.Equal(pauses, []time.Duration{0, 0, 50 * ms, 0, 0, 100 * ms}) {
		t.Errorf("with every node backed up it goes to %v, and pauses for %v", nodes, pauses)
	}
}

func TestWhileTheChainIsOverloadedAPaymentWaitsAtItsBackedUpNode(t *testing.T) {
	a := NewAdvisor(3, 0)
	refused, course := a.BeginPayment(0), a.BeginPayment(0)
	refused.Recover(api.Refusef(api.CodeOverloaded, ""), 0, 0)
	if first, second := course.NoRoom(BackedUp, 500*ms, 0), course.NoRoom(BackedUp, 900*ms, 0); course.Node != 0 || first == 0 || second <= first {
		t.Fatalf("it pauses for %v and %v, and uses node %d", first, second, course.Node)
	}
	if course.NoRoom(BackedUp, time.Second, 0); course.Node != 1 {
		t.Fatal("a second after the last refusal it still waits")
	}
}

// Behind a thin link the far nodes are backed up, and the near ones have room, but once said that they were cut off.
func TestAPaymentThatFindsNoRoomTriesEveryNodeThatIsNotShut(t *testing.T) {
	a := NewAdvisor(4, 0)
	for _, near := range []int{0, 3} {
		refused := Course{advisor: a, Node: near}
		refused.Recover(api.Refusef(api.CodeCutOff, ""), 0, 0)
	}
	course, tried := a.BeginPayment(0), map[int]bool{}
	for range 2 * 4 {
		course.NoRoom(BackedUp, time.Second, 0)
		tried[course.Node] = true
	}
	if len(tried) != 4 {
		t.Errorf("in two rounds it tries only %v", tried)
	}
	a.Suspect(0, time.Second)
	for range 4 {
		if course.NoRoom(BackedUp, time.Second, 0); course.Node == 0 {
			t.Error("it tries a node that has just been silent")
		}
	}
}
