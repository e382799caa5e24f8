package load

import (
	"fmt"
	"strings"
	"time"

	"kestrel/chain"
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

// A SpanSummary has the waits of the purchases first sent in a span, and what arrived in it.
type SpanSummary struct {
	Span           Span         `json:"span"`
	Offered        int          `json:"offered"`
	Finalized      int          `json:"finalized"`
	Provisional    Percentiles  `json:"provisional_ms"`
	Final          Percentiles  `json:"final_ms"`
	LongestSilence Millis       `json:"longest_silence_ms"`
	Revoked        int          `json:"revoked"`
	RevokedValue   chain.Amount `json:"revoked_value"`
}

// Within sums up a span. The silence of the excused nodes does not count.
func (r *Results) Within(span Span, excused []string) SpanSummary {
	last := span.Until - 1
	sum := r.Between(span.From, last)
	return SpanSummary{
		Span: span, Offered: sum.Offered, Finalized: sum.Finalized,
		Provisional: sum.Provisional.Percentiles(), Final: sum.Final.Percentiles(),
		LongestSilence: r.LongestSilence(span.From, last, excused), Revoked: sum.Revoked, RevokedValue: sum.RevokedValue,
	}
}

func (s SpanSummary) String() string {
	return fmt.Sprintf("%s: %d offered, %d finalized; p99: provisional %s, final %s; silence %s; %d revoked, worth %s",
		s.Span, s.Offered, s.Finalized, s.Provisional.P99, s.Final.P99, s.LongestSilence, s.Revoked, s.RevokedValue)
}
