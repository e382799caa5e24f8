package load

import (
	"testing"
	"time"
)

func TestASpanHoldsItsFirstSecondAndNotItsLast(t *testing.T) {
	results := NewResults()
	results.Seconds = []Second{{Offered: 1}, {Offered: 10}, {Offered: 100, Revoked: 2}, {Offered: 1000, Revoked: 5}}
	results.Silences["r0"] = []Gap{{From: 3 * time.Second, Until: 5 * time.Second}, {From: time.Second / 2, Until: time.Second}}
	var span Span
	if err := span.UnmarshalText([]byte("1s-3s")); err != nil {
		t.Fatal(err)
	}
	if got := results.Within(span, nil); got.Offered != 110 || got.Revoked != 2 || got.LongestSilence != 500 {
		t.Errorf("got %v", got)
	}
	for _, text := range []string{"", "1s", "3s-1s", "-1s-3s", "1.5s-3s", "1s-x"} {
		if span.UnmarshalText([]byte(text)) == nil {
			t.Errorf("%q was taken for a span", text)
		}
	}
}
