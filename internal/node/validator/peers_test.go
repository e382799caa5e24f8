package validator

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"syscall"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/node/monitor"
	"kestrel/internal/protocol/consensus"
	"kestrel/internal/protocol/health"
	"kestrel/internal/transport/peer"
)

// A watched network is forty validators as validator 39 sees them.
type watched struct {
	*peerWatch
	out bytes.Buffer
	now time.Time
}

func newWatched() *watched {
	w := &watched{now: time.Now()}
	w.peerWatch = &peerWatch{log: slog.New(slog.NewTextHandler(&w.out, nil))}
	w.pass(time.Minute, func(*peerSample) {})
	return w
}

// pass samples healthy peers, as the fault leaves them. It returns the lines that are logged.
func (w *watched) pass(lasting time.Duration, fault func(*peerSample)) []string {
	const usual = 40 * time.Millisecond
	w.out.Reset()
	for range lasting / monitor.Interval {
		report := &peerReport{own: usual, quorum: 21}
		for v := range chain.Validator(39) {
			measured := health.PeerView{Live: true, RoundTrip: usual, Reach: usual}
			p := peerSample{PeerView: consensus.PeerView{PeerView: measured, Validator: v, Voting: true}, address: fmt.Sprintf("v%d:7500", v), linked: true}
			fault(&p)
			report.peers = append(report.peers, p)
		}
		w.now = w.now.Add(monitor.Interval)
		w.observe(w.now, report)
	}
	return strings.FieldsFunc(w.out.String(), func(r rune) bool { return r == '\n' })
}

func lose(p *peerSample, unreached error) {
	p.Live, p.linked, p.Silence, p.unreached = false, false, time.Minute, unreached
}

func TestEachFaultOfAPeerIsNamedOnceAndSoIsItsEnd(t *testing.T) {
	for _, c := range []struct {
		want  peerState
		fault func(*peerSample)
	}{
		{peerDown, func(p *peerSample) { lose(p, fmt.Errorf("dial: %w", syscall.ECONNREFUSED)) }},
		{peerFrozen, func(p *peerSample) { lose(p, peer.ErrNoAnswer) }},
		{peerFrozen, func(p *peerSample) { p.Live, p.Silence = false, time.Minute }},
		{peerSilent, func(p *peerSample) { lose(p, syscall.EHOSTUNREACH) }},
		{peerDeaf, func(p *peerSample) { p.Live = false }},
		{peerIsolated, func(p *peerSample) { p.Reach = health.Unreachable }},
		{peerNotVoting, func(p *peerSample) { p.Voting = false }},
		{peerLossy, func(p *peerSample) { p.loss = 0.3 }},
		{peerSlow, func(p *peerSample) { p.RoundTrip += 80 * time.Millisecond }},
		{peerSlow, func(p *peerSample) { p.Reach += 80 * time.Millisecond }},
		{peerSlow, func(p *peerSample) { p.Backlog = time.Second }},
	} {
		w, want := newWatched(), peerStates[c.want]
		lines := w.pass(30*time.Second, func(p *peerSample) {
			if p.Validator == 7 {
				c.fault(p)
			}
		})
		if len(lines) != 1 || !strings.Contains(lines[0], want.message+`" peers="7 at v7:7500`) || w.latest().faults != " ("+want.label+": 7)" {
			t.Errorf("%s: logged %q, and the reason has %q", want.label, lines, w.latest().faults)
		}
		if lines := w.pass(2*time.Minute, func(*peerSample) {}); len(lines) != 1 || !strings.Contains(lines[0], `healthy again" peers="7 at v7:7500 (after 30s)"`) {
			t.Errorf("after %s: %q", want.label, lines)
		}
	}
}

func TestWhatWasSentDuringAnOutageIsNotTakenForLoss(t *testing.T) {
	w := newWatched()
	w.pass(10*time.Second, func(p *peerSample) { lose(p, nil) })
	if lines := w.pass(20*time.Second, func(p *peerSample) { p.loss = 0.6 }); len(lines) != 1 || !strings.Contains(lines[0], "healthy again") {
		t.Errorf("got %q", lines)
	}
}

func TestNineteenLostPeersAreOneLineAMinute(t *testing.T) {
	lines := newWatched().pass(10*time.Minute, func(p *peerSample) {
		if p.Validator < 19 {
			lose(p, syscall.ECONNREFUSED)
		}
	})
	if len(lines) != 10 || strings.Count(lines[9], ":7500") != 19 || !strings.HasSuffix(lines[9], "in_touch=21 needed=21") {
		t.Errorf("got %q", lines)
	}
}

func TestEveryPeerFlappingAtItsOwnPaceIsNoFlood(t *testing.T) {
	w := newWatched()
	flap := func(p *peerSample) {
		if period := time.Duration(p.Validator+1) * 2 * monitor.Interval; time.Duration(w.now.UnixNano())%period < period/2 {
			lose(p, nil)
		}
	}
	if lines := w.pass(2*time.Minute, flap); len(lines) > 100 {
		t.Errorf("%d lines in the first two minutes", len(lines))
	}
	if lines := w.pass(10*time.Minute, flap); len(lines) != 10 || strings.Count(lines[9], "times in all") != 39 {
		t.Errorf("later: %q", lines)
	}
}

func TestAMajorityThatCannotVoteIsGivenAsTheReason(t *testing.T) {
	w := newWatched()
	w.pass(time.Second, func(p *peerSample) {
		if p.Voting = p.Validator != 19; p.Validator < 19 {
			lose(p, syscall.ECONNREFUSED)
		}
	})
	if got := w.latest().overdue; got != "a majority is in touch, but only 20 of them can vote, and the chain needs 21 (down: 0-18; not_voting: 19). The status of one that does not vote says what to do" {
		t.Error(got)
	}
}

func TestOnlyValidatorsThatCanVoteCountTowardsAMajority(t *testing.T) {
	voter, stuck := consensus.PeerView{PeerView: health.PeerView{Live: true}, Voting: true}, consensus.PeerView{PeerView: health.PeerView{Live: true}}
	report := peerReport{peers: []peerSample{{PeerView: voter}, {PeerView: stuck}}, sampledAt: time.Now().Add(time.Hour)}
	own := consensus.View{Seated: true, Voting: true, Peers: 2}
	if got := report.fellowVoters(own); got != 1 {
		t.Errorf("it counts %d others", got)
	}
	if own.DiskStuck = true; report.fellowVoters(own) != 0 {
		t.Error("one that cannot vote itself counts others")
	}
}
