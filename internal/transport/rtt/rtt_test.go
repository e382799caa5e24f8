package rtt

import (
	"testing"
	"time"
)

func TestTheMinimumIgnoresAQueueButFollowsALongerRoute(t *testing.T) {
	var e Floor
	now := time.Unix(1, 0)
	hold := func(sample, span time.Duration) {
		for end := now.Add(span); now.Before(end); now = now.Add(100 * time.Millisecond) {
			e.Add(now, sample)
		}
	}
	hold(2*time.Millisecond, time.Minute)
	hold(100*time.Millisecond, 10*time.Second)
	if e.Value() > 5*time.Millisecond {
		t.Errorf("with a full queue, the minimum is %v", e.Value())
	}
	if hold(100*time.Millisecond, 10*time.Minute); e.Value() != 100*time.Millisecond {
		t.Errorf("after ten minutes the minimum is %v", e.Value())
	}
}
