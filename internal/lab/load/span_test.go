package load

import (
	"encoding/json"
	"errors"
	"testing"
	"time"

	"kestrel/chain"
)

func TestASpanHoldsItsFirstSecondAndNotItsLast(t *testing.T) {
	results := NewResults()
	results.Seconds = []Second{{Offered: 1}, {Offered: 10}, {Offered: 100, Revoked: 2}, {Offered: 1000, Revoked: 5}}
	results.Silences["r0"] = []Gap{{From: 3 * time.Second, Until: 5 * time.Second}, {From: time.Second / 2, Until: time.Second}}
	var span Span
	if err := span.UnmarshalText([]byte("1s-3s")); err != nil {
		t.Fatal(err)
	}
	if got := results.within(span, nil, nil); got.Offered != 110 || got.Revoked != 2 || got.LongestSilence != 500 {
		t.Errorf("got %v", got)
	}
	for _, text := range []string{"", "1s", "3s-1s", "-1s-3s", "1.5s-3s", "1s-x"} {
		if span.UnmarshalText([]byte(text)) == nil {
			t.Errorf("%q was taken for a span", text)
		}
	}
}

func TestSpansOfSeveralHosts(t *testing.T) {
	const ms = time.Millisecond
	hosts := []tally{{results: NewResults()}, {results: NewResults()}}
	add := func(count int, at time.Duration, lane chain.Validator, wait time.Duration, how ending) {
		for i := range count {
			host, accepted := &hosts[i%2], &send{state: sendAccepted, since: at}
			p := &purchase{Order: Order{First: at, Entry: lane}, funded: true, sends: []*send{accepted}}
			host.sent(&Row{Order: p.Order}, at)
			switch how {
			case endedPaid:
				p.reach(chain.Final, at+wait)
				p.settle(chain.Paid, 1, at+wait, host)
			case endedDropped:
				p.judge(sendDropped, at+wait, host, func(*send) bool { return true })
			}
			host.ended(p, how, 0)
		}
	}
	add(990, 0, 0, 100*ms, endedPaid)
	add(10, 1000*ms, 1, 700*ms, endedPaid)
	add(10, 2000*ms, 0, 200*ms, endedPaid)
	add(3, 2000*ms, 1, 0, endedRefused)
	add(2, 3000*ms, 1, 1400*ms, endedDropped)

	merged := NewResults()
	for i := range hosts {
		var read Results
		text, err := json.Marshal(hosts[i].results)
		if err = errors.Join(err, json.Unmarshal(text, &read)); err != nil {
			t.Fatal(err)
		}
		merged.Merge(&read)
	}
	spans := merged.Spans(SpanQuery{Spans: []Span{{Until: 2 * time.Second}, {From: 2 * time.Second, Until: 4 * time.Second}}, ExceptLanes: []int{1}}, nil)
	if s := spans[0]; s.Provisional.P99.String() != "100 ms" || s.WorstSecond != 700 || s.OtherLanes.Max != 100 ||
		s.SlowestVerdict != 700 || s.FinalizedPerSecond != 500 || s.Refused+s.Dropped+s.DroppedSends != 0 {
		t.Errorf("the first span is wrong:\n%s", spanTable(spans))
	}
	if s := spans[1]; s.Provisional.P99 != Forever || s.Served.P99 != 200 || s.OtherLanes.P99 != 200 ||
		s.SlowestVerdict != 1400 || s.Refused != 3 || s.Dropped != 2 || s.DroppedSends != 2 {
		t.Errorf("the second span is wrong:\n%s", spanTable(spans))
	}
}

func TestDroppedCapturesAreCountedApart(t *testing.T) {
	host := &tally{results: new(Results)}
	for _, kind := range []OrderKind{SaleOrder, HoldOrder, CaptureOrder, ReleaseOrder} {
		p := purchase{Order: Order{Retail: Retail{Kind: kind}}, sends: []*send{{state: sendAccepted}}}
		p.judge(sendDropped, time.Second, host, func(*send) bool { return true })
	}
	if s := host.results.within(Span{Until: time.Second}, nil, nil); s.DroppedSends != 4 || s.DroppedCaptures != 2 {
		t.Errorf("got %d, and %d of holds", s.DroppedSends, s.DroppedCaptures)
	}
}
