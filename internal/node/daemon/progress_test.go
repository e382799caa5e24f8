package daemon

import (
	"bytes"
	"log/slog"
	"regexp"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kestrel/chain"
	"kestrel/internal/node/monitor"
	"kestrel/internal/node/rpc"
)

func TestProgressIsLogged(t *testing.T) {
	var out bytes.Buffer
	p := newProgress(monitor.NewLogger(&out, false, slog.LevelInfo), func() []any { return []any{"upstream", "none"} }, prometheus.NewRegistry())
	now, final := time.Now(), uint64(0)
	expect := func(lasting time.Duration, reason string, finalizing bool, lines ...string) {
		t.Helper()
		out.Reset()
		for range lasting / monitor.Interval {
			if now = now.Add(monitor.Interval); finalizing {
				final++
			}
			p.observe(now, rpc.Health{CaughtUp: final > 0, Stale: reason != "", Reason: reason}, final)
		}
		pattern := "^"
		for _, line := range lines {
			pattern += ".*" + line + ".*\n"
		}
		if !regexp.MustCompile(pattern + "$").Match(out.Bytes()) {
			t.Errorf("got\n%swant %q", &out, lines)
		}
	}
	expect(time.Second, "starting", false)
	expect(10*time.Minute, "", true)
	expect(time.Second, "a failover", false)
	expect(time.Minute, "", true)
	expect(90*time.Second, "alone", false, "ERROR.*has halted.* reason=alone for=2s .*upstream=none", "ERROR.*has halted.* for=1m2s")
	expect(20*time.Second, "waiting", false, "has halted.* reason=waiting")
	expect(2*time.Minute, "", true, "INFO.*blocks become final again.* for=1m50s")
	expect(5*time.Second, "behind", true, "WARN.*not current, though blocks still become final.* reason=behind")
	expect(time.Minute, "", true, "INFO.*this node is current.* for=5s")
	now = now.Add(7 * time.Second)
	expect(time.Minute, "", true, "WARN.*did not run.* for=7s")
}

func TestAnOldBlockThatHasJustArrivedIsNotYoung(t *testing.T) {
	p := newProgress(slog.New(slog.DiscardHandler), func() []any { return nil }, prometheus.NewRegistry())
	if p.finalAge() < 2 {
		t.Error("a node without a block reports a young one")
	}
	for i, health := range []rpc.Health{{Stale: true}, {CaughtUp: true, Stale: true}, {CaughtUp: true}} {
		final := chain.Header{Block: uint64(i + 1), Slot: chain.SlotAt(time.Now().Add(-time.Hour))}
		p.observe(time.Now(), health, final.Block)
		if p.date(health, &final); (p.finalAge() > 3000) != health.Stale { // At a current node, it is the host's clock that is wrong.
			t.Errorf("with %+v the age is %v s", health, p.finalAge())
		}
	}
}
