package rtt

import (
	"testing"
	"time"
)

func TestTheMinimumIgnoresAQueueButFollowsALongerRoute(t *testing.T) {
	var e Estimate
	now := time.Unix(1, 0)
	hold := func(sample, span time.Duration) {
		for end := now.Add(span); now.Before(end); now = now.Add(100 * time.Millisecond) {
			e.Add(now, sample)
		}
	}
	hold(2*time.Millisecond, time.Minute)
	hold(100*time.Millisecond, 10*time.Second)
	if e.Min() > 5*time.Millisecond || e.Smoothed() < 99*time.Millisecond {
		t.Errorf("with a full queue, the minimum is %v and the average %v", e.Min(), e.Smoothed())
	}
	if hold(100*time.Millisecond, 10*time.Minute); e.Min() != 100*time.Millisecond {
		t.Errorf("after ten minutes the minimum is %v", e.Min())
	}
}
