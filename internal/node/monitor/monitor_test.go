package monitor

import (
	"bytes"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// track gives a tracker one sample for each character, of which a dot is healthy. It returns the changes that are reported.
func track(samples string) (changes []string) {
	var tracker Tracker[rune]
	for i, sample := range samples {
		if sample == '.' {
			sample = 0
		}
		if at := time.Duration(i+1) * Interval; tracker.Observe(time.Unix(0, 0).Add(at), sample) {
			changes = append(changes, fmt.Sprintf("%c at %v after %v", max(tracker.Reported, '.'), at, tracker.Lasted()))
		}
	}
	return changes
}

func TestTracker(t *testing.T) {
	seconds := func(n int, sample string) string { return strings.Repeat(sample, n*perSecond) }
	for name, c := range map[string]struct {
		samples string
		want    []string
	}{
		"a blip":             {seconds(1, ".") + seconds(1, "a") + seconds(20, ".") + seconds(1, "a"), nil},
		"an outage":          {seconds(1, ".") + seconds(5, "a") + seconds(3, "."), []string{"a at 3s after 2s", ". at 7s after 5s"}},
		"a start is no part": {seconds(1, "a") + seconds(1, ".") + seconds(2, "a"), []string{"a at 4s after 2s"}},
		"a start that lasts": {seconds(3, "a"), []string{"a at 2s after 2s"}},
		"another trouble":    {seconds(3, "a") + "b" + seconds(1, "a") + seconds(1, "b"), []string{"a at 2s after 2s", "b at 5.2s after 5.2s"}},
		"a passing state":    {"." + seconds(1, "a") + ".aaaab.aa", []string{"a at 2.8s after 2.6s"}},
		"never one state":    {strings.Repeat("ab", 20), []string{"b at 4s after 4s"}},
		"brief but frequent": {strings.Repeat("...a", 100), []string{"a at 8s after 7.4s"}},
		"forgiveness": {
			seconds(3, "a") + seconds(60, ".") + seconds(3, "a") + seconds(1, "."),
			[]string{"a at 2s after 2s", ". at 4s after 3s", "a at 1m5s after 2s", ". at 1m7s after 3s"},
		},
	} {
		if got := track(c.samples); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestAnHourOfFlappingAtAnyPaceIsFewLinesAndItsEndIsReported(t *testing.T) {
	for period := 1; period <= 25*perSecond; period++ {
		cycle := strings.Repeat("a", period) + strings.Repeat(".", period)
		changes := track(strings.Repeat(cycle, 3600*perSecond/len(cycle)) + strings.Repeat(".", 32*perSecond))
		if len(changes) < 2 || len(changes) > 12 || changes[len(changes)-1][0] != '.' {
			t.Errorf("with %d samples each way: %q", period, changes)
		}
	}
}

func TestARepeatedMessageIsLimitedAndCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out, debug bytes.Buffer
		log, all := NewLogger(&out, false, slog.LevelInfo), NewLogger(&debug, false, slog.LevelDebug)
		for i := range 1000 {
			log.With("i", i).Warn("again")
			all.Warn("again")
		}
		log.Info("another")
		time.Sleep(refill)
		log.Warn("again")
		if text := out.String(); strings.Count(text, "again") != burst+1 || !strings.Contains(text, "another") || !strings.HasSuffix(text, " suppressed=960\n") {
			t.Errorf("got\n%s", text)
		}
		if lines := strings.Count(debug.String(), "\n"); lines != 1000 {
			t.Errorf("the debug level has %d lines", lines)
		}
	})
}

func TestADurationInJSONHasItsUnit(t *testing.T) {
	var out bytes.Buffer
	NewLogger(&out, true, slog.LevelInfo).Info("back", "after", 14123*time.Millisecond)
	if !strings.Contains(out.String(), `"after":"14.123s"`) {
		t.Errorf("got %s", &out)
	}
}
