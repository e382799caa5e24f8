package index

import (
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/index/database"
)

func TestFreshness(t *testing.T) {
	var f freshness
	start := time.Now()
	at := func(ms int64) time.Time { return start.Add(time.Duration(ms) * time.Millisecond) }
	holds := func(head, locked, revocations uint64) database.Progress {
		return database.Progress{Head: chain.Position{Seq: head}, Locked: locked, Revocations: revocations}
	}
	expect := func(when string, now, behind int64, stale bool) {
		t.Helper()
		got, health := int64(-1), f.healthAt(at(now))
		if health.BehindMS != nil {
			got = *health.BehindMS
		}
		if got != behind || health.Stale != stale {
			t.Errorf("%s: %d ms behind, stale %v", when, got, health.Stale)
		}
	}
	f.see(sighting{at(0), 100, 99})
	f.see(sighting{at(1000), 110, 109})
	f.advance(holds(50, 49, 0))
	expect("in a backlog", 1100, -1, true)
	f.advance(holds(110, 105, 0))
	expect("between two sightings", 1100, 1100, false)
	expect("later", 2100, 2100, true)
	f.advance(holds(110, 109, 0))
	expect("caught up", 2100, 1100, false)
	f.hear(&api.Event{Type: api.EventRevoked})
	expect("with a revocation on its way to the database", 2100, 1100, true)
	f.advance(holds(109, 109, 1))
	expect("with the revocation applied", 2100, 1100, false)
	f.resume(holds(20, 20, 0))
	expect("restored from a backup", 2100, -1, true)
}

func TestADatabaseThatDoesNotAnswerIsNamed(t *testing.T) {
	var f freshness
	done := f.writing()
	later := steadyNow().Add(slowWrite + time.Second)
	if problem := f.healthAt(later).Problem; !strings.HasPrefix(problem, "database") {
		t.Errorf("the problem is %q", problem)
	}
	if done(); f.healthAt(later).Problem != "" {
		t.Error("the problem outlasts the wait")
	}
}

// An empty chain has nothing that the database lacks, except its id.
func TestAnIndexIsStaleUntilAWriterHasBegun(t *testing.T) {
	f := &follower{freshness: &freshness{laggingAfter: laggingAfter}}
	f.freshness.see(sighting{at: steadyNow().Add(time.Hour)})
	before := f.Health().Stale
	if f.freshness.resume(database.Progress{ChainID: chain.Hash{1}}); !before || f.Health().Stale {
		t.Errorf("it was stale before: %v, and after: %v", before, f.Health().Stale)
	}
}
