package health

import (
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/knownissue"
	"kestrel/internal/protocol/wire"
)

// A shapedLink carries a prober's trains through a token bucket to four peers, each of which may have a thin link of its own.
type shapedLink struct {
	prober
	t *testing.T
	// rate and peerRates are in bytes a second, and depth is the size of the bucket.
	rate, depth float64
	peerRates   [5]float64

	now, emptyAt time.Duration
	watches      [5]stopwatch
	answer       Probe
	answerAt     time.Duration
	// These are of the last run.
	sent         [5]int
	longestQueue time.Duration
	least, most  float64
}

const shapedRoundTrip = 40 * ms

func newShapedLink(t *testing.T, rate, depth float64) *shapedLink {
	l := &shapedLink{t: t, rate: rate, depth: depth, now: time.Minute}
	l.sender = l
	return l
}

func (l *shapedLink) Send(to chain.Validator, _ wire.Class, message []byte) {
	takes := func(bytes, rate float64) time.Duration { return time.Duration(bytes / rate * float64(time.Second)) }
	l.emptyAt = max(l.emptyAt, l.now-takes(l.depth, l.rate)) + takes(float64(len(message)), l.rate)
	through := max(l.emptyAt, l.now)
	l.sent[to], l.longestQueue = l.sent[to]+len(message), max(l.longestQueue, through-l.now)
	if l.peerRates[to] > 0 {
		through += takes(float64(len(message)), l.peerRates[to])
	}
	probe, err := chain.Decode[Probe](message[1:])
	if err != nil {
		l.t.Fatal(err)
	}
	if answer, due := l.watches[to].hear(probe, through); due {
		l.answer, l.answerAt = answer, through+shapedRoundTrip
	}
}

func (l *shapedLink) run(d time.Duration) {
	l.sent, l.longestQueue, l.least, l.most = [5]int{}, 0, l.speed(), l.speed()
	for end := l.now + d; l.now < end; l.now += 20 * ms {
		if l.now >= l.answerAt {
			l.hear(l.now, l.last.to, &l.answer)
		}
		l.step(l.now, []chain.Validator{1, 2, 3, 4}, func(chain.Validator) time.Duration { return shapedRoundTrip })
		l.least, l.most = min(l.least, l.speed()), max(l.most, l.speed())
	}
}

func (l *shapedLink) sentInAll() float64 {
	return float64(l.sent[1] + l.sent[2] + l.sent[3] + l.sent[4])
}

func TestProbesFindTheLastingSpeedOfALinkAtLittleCost(t *testing.T) {
	for _, rate := range []float64{5e6, 20e6, 100e6} {
		for _, depth := range []float64{0, 32e3, 256e3, 450e3} {
			l := newShapedLink(t, rate, depth)
			l.run(15 * time.Second)
			if l.run(time.Minute); l.least < 0.9*rate || l.most > 1.25*rate {
				t.Errorf("of %g with a bucket of %g, they found %g to %g", rate, depth, l.least, l.most)
			}
			if cost := l.sentInAll() / 60; cost > min(0.08*rate, 400e3) || l.longestQueue > 20*ms {
				t.Errorf("of %g with a bucket of %g, they took %g, and queued for %v", rate, depth, cost, l.longestQueue)
			}
		}
	}
}

func TestAThinLinkIsNotTrustedWhateverBurstsItsShaperAllows(t *testing.T) {
	for _, depth := range []float64{0, 4e3, 32e3, 256e3, 450e3} {
		for _, earlier := range []time.Duration{0, 10 * time.Second} {
			l := newShapedLink(t, 100e6, 0)
			l.run(earlier)
			l.rate, l.depth = 1e6, depth
			l.run(2 * longInterval)
			if l.run(time.Minute); l.most > 0 || l.sentInAll()/60 > 0.15*l.rate {
				t.Errorf("with a bucket of %g after %v, probes found %g and took %g", depth, earlier, l.most, l.sentInAll()/60)
			}
		}
	}
}

func TestKnownIssueAShaperThatAllowsLargeBurstsFoolsTheProbes(t *testing.T) {
	l := newShapedLink(t, 1e6, 2e6)
	l.run(2 * longInterval)
	l.run(time.Minute)
	knownissue.Expect(t, "they find ten times the link's speed", l.most > 10*l.rate)
}

func TestProbesShowAShrinkWithinHalfASecondAndThenItsEnd(t *testing.T) {
	for phase := range 20 {
		l := newShapedLink(t, 100e6, 0)
		l.run(5*time.Second + time.Duration(phase)*20*ms)
		l.rate = 1e6
		l.run(400 * ms)
		if l.run(10 * time.Second); l.most > 0 {
			t.Errorf("after the shrink they found %g", l.most)
		}
		l.rate = 100e6
		if l.run(8 * time.Second); l.speed() < 0.5*l.rate {
			t.Errorf("after its end they found %g", l.speed())
		}
	}
}

func TestOnePeerWithAThinLinkIsSparedAndLeavesOurSpeed(t *testing.T) {
	l := newShapedLink(t, 100e6, 0)
	l.peerRates[2] = 500e3
	l.run(5 * time.Second)
	trusted, sent := 0, 0
	for range 1000 {
		if l.run(20 * ms); l.speed() > 0.5*l.rate {
			trusted++
		}
		sent += l.sent[2]
	}
	if trusted < 950 || float64(sent)/20 > 0.05*l.peerRates[2] {
		t.Errorf("the link was trusted %d times in 1,000, and the peer got %d bytes", trusted, sent)
	}
}

func TestAfterADoubtTheSpeedIsFoundAgainFromASmallTrain(t *testing.T) {
	l := newShapedLink(t, 100e6, 0)
	l.run(5 * time.Second)
	l.doubt(l.now)
	if l.run(20 * ms); l.most > 0 || l.sentInAll() > 2*leastPadding {
		t.Errorf("it trusts %g, and sent %g bytes", l.most, l.sentInAll())
	}
	if l.run(400 * ms); l.speed() < 0.5*l.rate {
		t.Errorf("it found %g", l.speed())
	}
}

func TestOnlyTheAddresseeOfTheLatestTrainIsHeardAndOnlyOnce(t *testing.T) {
	l := newShapedLink(t, 100e6, 0)
	l.run(20 * ms)
	l.hear(l.now, l.last.to+1, &l.answer)
	l.hear(l.now, l.last.to, &Probe{role: probeAnswer, train: l.last.number + 1})
	if l.short.count != 0 {
		t.Fatal("an answer that nobody asked for counts")
	}
	for range 3 {
		l.hear(l.now, l.last.to, &l.answer)
	}
	if l.short.count != 1 || l.speed() != 0 {
		t.Errorf("one peer gave %d samples, and a speed of %g", l.short.count, l.speed())
	}
}

func TestAFloodOfTrainsGetsFewAnswers(t *testing.T) {
	var s stopwatch
	answers := 0
	for i := range uint64(100_000) {
		at := time.Minute + time.Duration(i)*10*time.Microsecond
		s.hear(&Probe{role: probeMark, train: i}, at)
		if _, due := s.hear(&Probe{role: probeEnd, train: i}, at); due {
			answers++
		}
	}
	if answers != int(time.Second/answerPause) {
		t.Errorf("it answered %d in a second", answers)
	}
}

func FuzzProbe(f *testing.F) {
	f.Add(Probe{role: probeEnd, train: 1, padding: 9}.encode()[1:])
	f.Add(Probe{role: probeAnswer, train: 1, whole: time.Hour, tail: ms}.encode()[1:])
	f.Fuzz(func(t *testing.T, data []byte) {
		probe, err := chain.Decode[Probe](data)
		if err != nil {
			return
		}
		p := prober{last: train{number: probe.train, long: true, padding: largestPadding, awaited: true}}
		if p.hear(0, 0, probe); p.filler < 0 || p.filler > mostFiller || p.long.latest[0] > largestPadding/leastTail.Seconds() {
			t.Errorf("%+v left %+v", probe, p)
		}
	})
}
