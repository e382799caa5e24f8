package daemon

import (
	"os"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
)

func TestAHungDiskHoldsUpNoScrape(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := make(chan uint64, 1)
		gauge := fromDisk(func() uint64 { return <-disk }, func(last uint64) uint64 { return last + 100 })
		disk <- 7
		if sound, hung, still := gauge(), gauge(), gauge(); sound != 7 || hung != 107 || still != 107 {
			t.Errorf("it read %d, and then %d and %d", sound, hung, still)
		}
		disk <- 8 // A second read that was left waiting would keep the test from ending.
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
