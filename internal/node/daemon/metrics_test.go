package daemon

import (
	"os"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"
)

func TestAHungDiskHoldsUpNoScrape(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := make(chan uint64, 1)
		gauge := new(diskReads).gauge(func() uint64 { return <-disk }, func(last uint64) uint64 { return last + 100 })
		disk <- 7
		if sound, hung, still := gauge(), gauge(), gauge(); sound != 7 || hung != 107 || still != 107 {
			t.Errorf("it read %d, and then %d and %d", sound, hung, still)
		}
		disk <- 8 // A second read that was left waiting would keep the test from ending.
	})
}

func TestAScrapeWaitsForAHungDiskOnceAndNotForEachGauge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var reads diskReads
		hung, same := make(chan uint64), func(last uint64) uint64 { return last }
		defer close(hung)
		ask := func() uint64 { return <-hung }
		gauges := []func() uint64{reads.gauge(ask, same), reads.gauge(func() uint64 { return 7 }, same), reads.gauge(ask, same), reads.gauge(ask, same)}
		for _, limit := range []time.Duration{diskPatience * 3 / 2, diskPatience / 2} {
			began, sum := time.Now(), uint64(0)
			for _, gauge := range gauges {
				sum += gauge()
			}
			if took := time.Since(began); took > limit || sum != 7 {
				t.Errorf("a scrape took %v, and read %d", took, sum)
			}
		}
	})
}

func TestTheAlertOnSlowSyncsDrawsItsLineAtABucketsBound(t *testing.T) {
	rules, err := os.ReadFile("../../../deploy/alerts.yml")
	check(t, err)
	line, err := strconv.ParseFloat(string(regexp.MustCompile(`kestrel_disk_sync_seconds_bucket.* > (\S+)`).FindSubmatch(rules)[1]), 64)
	if check(t, err); !slices.Contains(syncBuckets, line) {
		t.Errorf("no bucket ends at %v s", line)
	}
}

func TestASyncIsSeenToBeSlowBeforeItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var syncs SyncTimer
		go func() { _ = syncs.Time(func() error { time.Sleep(5 * time.Second); return nil }) }()
		for _, step := range []struct{ wait, want time.Duration }{{3 * time.Second, 3 * time.Second}, {2500 * time.Millisecond, 5 * time.Second}, {time.Second, 0}} {
			if time.Sleep(step.wait); syncs.Latest() != step.want {
				t.Errorf("got %v, want %v", syncs.Latest(), step.want)
			}
		}
	})
}
