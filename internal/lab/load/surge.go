package load

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A Surge is a span of the built-in mix that has a rate of its own.
type Surge struct {
	Span Span
	Rate float64
}

// UnmarshalText reads a surge such as 10s-20s=60000.
func (s *Surge) UnmarshalText(text []byte) (err error) {
	span, rate, _ := strings.Cut(string(text), "=")
	if s.Rate, err = strconv.ParseFloat(rate, 64); err != nil || !(s.Rate > 0) || s.Span.UnmarshalText([]byte(span)) != nil {
		return fmt.Errorf("a surge is whole seconds and a rate, like 10s-20s=60000, not %q", text)
	}
	return nil
}

// MarshalText is the inverse of UnmarshalText.
func (s Surge) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "%v=%v", s.Span, s.Rate), nil }

// CheckSurges fails unless the surges are in order, do not overlap, and end within the duration.
func CheckSurges(surges []Surge, duration time.Duration) error {
	for _, s := range slices.Backward(surges) {
		if s.Span.Until > duration {
			return fmt.Errorf("the surge %v must end before the next begins, and before the load ends", s.Span)
		}
		duration = s.Span.From
	}
	return nil
}

// A pace maps even time, in which purchases come at the base rate throughout, to real time, in which surges compress it.
type pace struct {
	rate   float64
	surges []Surge
}

// stretched returns how long a surge lasts in even time.
func (p pace) stretched(s Surge) time.Duration {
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
