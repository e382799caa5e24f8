package indexbench

import (
	"context"
	"time"

	"kestrel/api"
	"kestrel/internal/wait"
)

// A Lag says how well an index kept up during some time.
type Lag struct {
	// At is the end of that time, in seconds from the start, and Payments how many the index then held.
	At        int    `json:"at"`
	Payments  uint64 `json:"payments"`
	PerSecond int    `json:"per_second"`
	// BehindMS is the index's own figure. AgeMS checks it: that is how long ago, by this
	// machine's clock, the latest partial block in the database was due. It includes the chain's own delay.
	BehindMS Spread `json:"behind_ms"`
	AgeMS    Spread `json:"age_ms"`
	// Stale counts the samples in which the index called itself stale, and Failed those in which it did not answer.
	Stale  int `json:"stale"`
	Failed int `json:"failed"`
}

type lagSamples struct {
	began         time.Time
	first, last   uint64
	behind, age   []float64
	stale, failed int
}

func (s *lagSamples) add(status *api.IndexStatus, err error) {
	if err != nil || status.AsOf.BehindMS == nil {
		s.failed++
		return
	}
	if status.AsOf.Stale {
		s.stale++
	}
	due := status.AsOf.Time.Time().Add(time.Duration(status.AsOf.Part) * 100 * time.Millisecond)
	s.last, s.behind, s.age = status.Payments, append(s.behind, float64(*status.AsOf.BehindMS)), append(s.age, float64(time.Since(due).Milliseconds()))
}

func (s *lagSamples) sum(start time.Time) Lag {
	return Lag{
		At: int(time.Since(start).Seconds()), Payments: s.last, PerSecond: int((float64(s.last) - float64(s.first)) / time.Since(s.began).Seconds()),
		BehindMS: spreadOf(s.behind), AgeMS: spreadOf(s.age), Stale: s.stale, Failed: s.failed,
	}
}

// WatchLag asks for the index's status about ten times a second. It reports each period as it ends, and returns the whole.
func (x Index) WatchLag(ctx context.Context, duration, period time.Duration, report func(Lag)) (Lag, error) {
	var status api.IndexStatus
	if err := x.Get(ctx, "/v1/status", &status); err != nil {
		return Lag{}, err
	}
	start := time.Now()
	whole := lagSamples{began: start, first: status.Payments, last: status.Payments}
	// The pause is a little off the chain's beat, so that the samples fall on every phase of it.
	for part := whole; time.Since(start) < duration && wait.For(ctx, 93*time.Millisecond); {
		status = api.IndexStatus{}
		err := x.Get(ctx, "/v1/status", &status)
		whole.add(&status, err)
		if part.add(&status, err); time.Since(part.began) >= period {
			report(part.sum(start))
			part = lagSamples{began: time.Now(), first: part.last, last: part.last}
		}
	}
	return whole.sum(start), nil
}
