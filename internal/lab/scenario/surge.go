package scenario

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A Span is some whole seconds of a run, counted from its start. Until is not part of it.
type Span struct{ From, Until time.Duration }

// UnmarshalText reads a span such as 25m-30m.
func (s *Span) UnmarshalText(text []byte) (err error) {
	from, until, _ := strings.Cut(string(text), "-")
	if s.From, err = time.ParseDuration(from); err == nil {
		s.Until, err = time.ParseDuration(until)
	}
	if err != nil || s.Until <= s.From || s.From%time.Second != 0 || s.Until%time.Second != 0 {
		return fmt.Errorf("a span is whole seconds, like 10s-12s, not %q", text)
	}
	return nil
}

// MarshalText is the inverse of UnmarshalText.
func (s Span) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

func (s Span) String() string { return s.From.String() + "-" + s.Until.String() }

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
