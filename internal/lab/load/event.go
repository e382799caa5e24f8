package load

import (
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"kestrel/chain"
)

// promisedWait is the p99 of 'paid' that the chain must get back under.
const promisedWait Millis = 300

// An EventSummary is what one event cost, such as a failure or its repair. It covers the time from just
// before the event until just before the next, since a failure also catches the purchases that were on their way.
type EventSummary struct {
	At Millis `json:"at_ms"`
	// WorstSecond is the largest p99 of 'paid' among the purchases that were first sent in any one second.
	WorstSecond Millis `json:"worst_second_p99_ms"`
	// Recovery counts from the event to the end of the last second in which that p99 was 300 ms or more.
	// It is 0 if there was no such second, and Forever if the last of all was one.
	Recovery Millis `json:"under_300_after_ms"`
	// FinalGap is the longest time between two final blocks, and Finalizing counts from the event to the end of that.
	FinalGap   Millis `json:"longest_final_gap_ms"`
	Finalizing Millis `json:"finalizing_resumes_ms"`
	Silence    Millis `json:"longest_silence_ms"`
	// Lost counts the purchases that ended as refused, dropped or unanswered.
	Lost      int `json:"lost"`
	Revoked   int `json:"revoked"`
	SentTwice int `json:"sent_twice"`
}

// Events sums up each event of a query. The silence of the excused nodes does not count.
func (r *Results) Events(query SpanQuery, excused []string) (summaries []EventSummary) {
	times := slices.Sorted(slices.Values(query.Events))
	for i, at := range times {
		until := r.Duration
		if i+1 < len(times) {
			until = (times[i+1] - chain.SlotDuration).Truncate(time.Second)
		}
		summaries = append(summaries, r.event(at, Span{From: max(at-chain.SlotDuration, 0).Truncate(time.Second), Until: until}, excused))
	}
	return summaries
}

func (r *Results) event(at time.Duration, span Span, excused []string) EventSummary {
	sum := r.Between(span.From, span.Until-1)
	e := EventSummary{
		At: InMillis(at), Silence: r.LongestSilence(span.From, span.Until-1, excused),
		Lost: sum.Refused + sum.Dropped + sum.Unanswered, Revoked: sum.Revoked, SentTwice: sum.SentTwice,
	}
	for start := span.From; start < span.Until; start += time.Second {
		p99 := r.Between(start, start).Provisional.Quantile(0.99)
		if e.WorstSecond = max(e.WorstSecond, p99); p99 < promisedWait {
			continue
		}
		if e.Recovery = InMillis(max(start+time.Second-at, 0)); start+time.Second >= span.Until {
			e.Recovery = Forever
		}
	}
	gap := r.Finals.longestGapIn(at, span.Until)
	e.FinalGap, e.Finalizing = InMillis(gap.length()), InMillis(gap.Until-at)
	return e
}

func eventTable(events []EventSummary) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "event\tworst second\tunder 300 after\tsilence\tfinal gap\twhich ends after\tlost\trevoked\tsent twice\t")
	for _, e := range events {
		fmt.Fprintf(table, "%.1fs\t%s\t%s\t%s\t%s\t%s\t%d\t%d\t%d\t\n",
			float64(e.At)/1000, e.WorstSecond, e.Recovery, e.Silence, e.FinalGap, e.Finalizing, e.Lost, e.Revoked, e.SentTwice)
	}
	_ = table.Flush() // A strings.Builder takes everything.
	return text.String()
}
