package load

import (
	"time"

	"kestrel/internal/lab/scenario"
)

// A pace maps even time, in which purchases come at the base rate throughout, to real time, in which surges compress it.
type pace struct {
	rate   float64
	surges []scenario.Surge
}

// stretched returns how long a surge lasts in even time.
func (p pace) stretched(s scenario.Surge) time.Duration {
	return time.Duration(float64(s.Span.Until-s.Span.From) * s.Rate / p.rate)
}

// evenLength returns how long a whole run lasts in even time.
func (p pace) evenLength(duration time.Duration) time.Duration {
	for _, s := range p.surges {
		duration += p.stretched(s) - (s.Span.Until - s.Span.From)
	}
	return duration
}

func (p pace) realTime(even time.Duration) time.Duration {
	for _, s := range p.surges {
		into := even - s.Span.From
		if into < 0 {
			break
		}
		if into < p.stretched(s) {
			return s.Span.From + time.Duration(float64(into)*p.rate/s.Rate)
		}
		even = s.Span.Until + into - p.stretched(s)
	}
	return even
}
