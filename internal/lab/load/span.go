package load

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/scenario"
)

// A Span is some whole seconds of a run.
type Span = scenario.Span

// A SpanQuery says which parts of a run to sum up on their own.
type SpanQuery struct {
	Spans       []Span          `placeholder:"10s-70s" help:"Also sum up these parts of the run, such as one for each condition of the network."`
	Events      []time.Duration `placeholder:"10.5s" help:"Also give what each of these events cost, such as a failure or its repair, until the next one."`
	ExceptLanes []int           `placeholder:"3" help:"For each span, also give the wait of purchases whose first lane is none of these validators."`
}

// A SpanSummary sums up the Seconds of a span.
type SpanSummary struct {
	Span       Span `json:"span"`
	Offered    int  `json:"offered"`
	Refused    int  `json:"refused"`
	Dropped    int  `json:"dropped"`
	Unanswered int  `json:"unanswered"`
	SentTwice  int  `json:"sent_twice"`

	Provisional Percentiles `json:"provisional_ms"`
	// OtherLanes leaves out the purchases that began in one of the query's ExceptLanes, if it has any.
	OtherLanes *Percentiles `json:"other_lanes_provisional_ms,omitempty"`
	// Served leaves out the purchases that never got there.
	Served      Percentiles `json:"served_provisional_ms"`
	WorstSecond Millis      `json:"worst_second_p99_ms"`
	WorstLane   Millis      `json:"worst_lane_p99_ms"`
	Final       Percentiles `json:"final_ms"`

	DroppedSends    int    `json:"dropped_sends"`
	DroppedCaptures int    `json:"dropped_captures"`
	SlowestVerdict  Millis `json:"slowest_verdict_ms"`

	Finalized          int          `json:"finalized"`
	FinalizedPerSecond float64      `json:"finalized_per_s"`
	LongestSilence     Millis       `json:"longest_silence_ms"`
	Revoked            int          `json:"revoked"`
	RevokedValue       chain.Amount `json:"revoked_value"`
}

// Spans sums up each span of a query. The silence of the excused nodes does not count.
func (r *Results) Spans(query SpanQuery, excused []string) (summaries []SpanSummary) {
	for _, span := range query.Spans {
		summaries = append(summaries, r.within(span, query.ExceptLanes, excused))
	}
	return summaries
}

func (r *Results) within(span Span, exceptLanes []int, excused []string) SpanSummary {
	last := span.Until - 1
	sum := r.Between(span.From, last)
	s := SpanSummary{
		Span: span, Offered: sum.Offered, Refused: sum.Refused, Dropped: sum.Dropped, Unanswered: sum.Unanswered, SentTwice: sum.SentTwice,
		Provisional: sum.Provisional.Percentiles(), Served: sum.Provisional.served().Percentiles(), Final: sum.Final.Percentiles(),
		WorstLane: sum.worstLane(), DroppedSends: sum.DroppedSends, DroppedCaptures: sum.DroppedCaptures, SlowestVerdict: sum.SlowestVerdict,
		Finalized: sum.Finalized, FinalizedPerSecond: math.Round(float64(sum.Finalized)/(span.Until-span.From).Seconds()*10) / 10,
		LongestSilence: r.LongestSilence(span.From, last, excused), Revoked: sum.Revoked, RevokedValue: sum.RevokedValue,
	}
	for i := int(span.From / time.Second); i < min(int(span.Until/time.Second), len(r.Seconds)); i++ {
		s.WorstSecond = max(s.WorstSecond, r.Seconds[i].Provisional.Quantile(0.99))
	}
	if len(exceptLanes) > 0 {
		var others Waits
		for lane := range sum.ByLane {
			if !slices.Contains(exceptLanes, lane) {
				others.Merge(&sum.ByLane[lane])
			}
		}
		s.OtherLanes = new(others.Percentiles())
	}
	return s
}

func spanTable(spans []SpanSummary) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "span\toffered\tpaid p99\tother lanes\tif served\tworst second\tfinal p99\t"+
		"refused\tdropped\tdropped sends\tof holds\tunanswered\trevoked\tfinalized/s\tslowest verdict\tsilence\t")
	for _, s := range spans {
		others := "-"
		if s.OtherLanes != nil {
			others = s.OtherLanes.P99.String()
		}
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%s\t%s\t%d\t%d\t%d\t%d\t%d\t%d\t%.0f\t%s\t%s\t\n",
			s.Span, s.Offered, s.Provisional.P99, others, s.Served.P99, s.WorstSecond, s.Final.P99,
			s.Refused, s.Dropped, s.DroppedSends, s.DroppedCaptures, s.Unanswered, s.Revoked, s.FinalizedPerSecond, s.SlowestVerdict, s.LongestSilence)
	}
	_ = table.Flush() // A strings.Builder takes everything.
	return text.String()
}
