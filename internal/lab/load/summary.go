package load

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

// A Summary is Results as people and scripts read them.
type Summary struct {
	Counts
	FinalizedPerSecond float64     `json:"finalized_per_s"`
	Provisional        Percentiles `json:"provisional_ms"`
	Locked             Percentiles `json:"locked_ms"`
	Final              Percentiles `json:"final_ms"`
	Verdict            Percentiles `json:"verdict_ms"`
	WorstValidator     Millis      `json:"worst_validator_p99_ms"`
	LongestSilence     Millis      `json:"longest_silence_ms"`
	// SilenceAnywhere also counts the nodes that a fault struck.
	SilenceAnywhere Millis `json:"longest_silence_anywhere_ms"`
	LongestFinalGap Millis `json:"longest_final_gap_ms"`
	// Lag is part of every wait above. If it is large, they measure the generator.
	Lag      Percentiles     `json:"send_lag_ms"`
	RetryLag Percentiles     `json:"retry_lag_ms,omitzero"`
	Own      OwnSummary      `json:"own_delay_ms,omitzero"`
	Refusals map[string]int  `json:"refusals"`
	Seconds  []SecondSummary `json:"seconds"`
	Sites    []SiteSummary   `json:"sites,omitempty"`
	// These are as in Results.
	ProofsWanted  int         `json:"proofs_wanted,omitzero"`
	ProofsChecked int         `json:"proofs_checked,omitzero"`
	Proofs        Percentiles `json:"proofs_ms,omitzero"`
	// Taps has the waits of the tills that made the real calls, by the names of their [Presence].
	Taps map[string]Percentiles `json:"taps_ms,omitempty"`
	// Tills has those of the tills that stay connected.
	Tills Percentiles `json:"tills_ms,omitzero"`
	// AtSliced has those of the shops at sliced nodes, and WorstAtSliced the largest p99 of any second there.
	AtSliced      Percentiles `json:"at_sliced_ms,omitzero"`
	WorstAtSliced Millis      `json:"worst_second_at_sliced_ms,omitzero"`
	// BusyShop has those of the one busy shop, if there is one.
	BusyShop Percentiles    `json:"busy_shop_ms,omitzero"`
	Spans    []SpanSummary  `json:"spans,omitempty"`
	Events   []EventSummary `json:"events,omitempty"`
}

// A SiteSummary sums up the purchases whose wallets and shops were at one site.
type SiteSummary struct {
	Site        int         `json:"site"`
	Name        string      `json:"name"`
	Provisional Percentiles `json:"provisional_ms"`
	WithoutOwn  Percentiles `json:"without_own_delay_ms,omitzero"`
}

// A SecondSummary sums up a Second.
type SecondSummary struct {
	At          int    `json:"at"`
	Offered     int    `json:"offered"`
	Refused     int    `json:"refused"`
	Dropped     int    `json:"dropped"`
	SentTwice   int    `json:"sent_twice"`
	Finalized   int    `json:"finalized"`
	Provisional Millis `json:"provisional_p99_ms"`
	Median      Millis `json:"provisional_p50_ms"`
	Final       Millis `json:"final_p99_ms"`
}

// Summary sums up the results. The silence of the excused nodes does not count.
func (r *Results) Summary(excused []string) Summary {
	const always = time.Duration(math.MaxInt64)
	all := r.Between(0, always)
	s := Summary{
		Counts: r.Counts, Refusals: r.Refusals, Lag: r.Lag.Percentiles(), RetryLag: r.RetryLag.Percentiles(),
		Provisional: all.Provisional.Percentiles(), Locked: r.Locked.Percentiles(), Final: all.Final.Percentiles(),
		Verdict: r.Verdict.Percentiles(), LongestSilence: r.LongestSilence(0, always, excused),
		LongestFinalGap: InMillis(r.Finals.longestGap(r.Duration)), Seconds: make([]SecondSummary, len(r.Seconds)),
	}
	// A chain that falls behind and catches up afterwards is charged for the extra time.
	if span := max(r.Duration, r.LastFinal-r.FirstFinal); span > 0 {
		s.FinalizedPerSecond = math.Round(float64(r.Paid+r.Declined)/span.Seconds()*10) / 10
	}
	s.WorstValidator, s.Own, s.SilenceAnywhere = all.worstLane(), r.Own.Summary(), r.LongestSilence(0, always, nil)
	s.Taps, s.Tills, s.BusyShop = r.tapSummary(), r.Tills.Percentiles(), r.BusyShop.Percentiles()
	s.ProofsWanted, s.ProofsChecked, s.Proofs = r.ProofsWanted, r.ProofsChecked, r.Proofs.Percentiles()
	var atSliced Waits
	for i := range r.AtSliced {
		atSliced.Merge(&r.AtSliced[i])
		s.WorstAtSliced = max(s.WorstAtSliced, r.AtSliced[i].Quantile(0.99))
	}
	s.AtSliced = atSliced.Percentiles()
	for site, name := range r.SiteNames {
		if site < len(r.BySite) && !r.BySite[site].empty() {
			s.Sites = append(s.Sites, SiteSummary{Site: site, Name: name, Provisional: r.BySite[site].Percentiles(), WithoutOwn: element(&r.Own.Without, site).Percentiles()})
		}
	}
	for i := range r.Seconds {
		second := &r.Seconds[i]
		s.Seconds[i] = SecondSummary{
			At: i, Offered: second.Offered, Refused: second.Refused, Dropped: second.Dropped, SentTwice: second.SentTwice,
			Finalized:   second.Finalized,
			Provisional: second.Provisional.Quantile(0.99), Median: second.Provisional.Quantile(0.5),
			Final: second.Final.Quantile(0.99),
		}
	}
	return s
}

func (r *Results) tapSummary() map[string]Percentiles {
	taps := map[string]Percentiles{}
	for presence := range presences {
		if waits := &r.Taps[presence]; !waits.empty() {
			taps[presence.String()] = waits.Percentiles()
		}
	}
	return taps
}

func (s Summary) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d purchases: %d paid, %d declined, %d refused, %d dropped, %d unanswered; %d revoked, %d sent twice\n",
		s.Offered, s.Paid, s.Declined, s.Refused, s.Dropped, s.Unanswered, s.Revoked, s.SentTwice)
	fmt.Fprintf(&text, "%d shown as paid and never final, worth %v, of which %v from payers who had the money\n", s.NeverFinal, s.NeverFinalValue, s.NeverFinalFunded)
	for _, reason := range slices.Sorted(maps.Keys(s.Refusals)) {
		fmt.Fprintf(&text, "%d sends were refused as %s\n", s.Refusals[reason], reason)
	}
	if s.ProofsWanted > 0 {
		fmt.Fprintf(&text, "wallets checked the proofs of %d of their %d declines and expiries\n", s.ProofsChecked, s.ProofsWanted)
	}
	fmt.Fprintf(&text, "%.0f finalized a second\n\n%-22s%10s%10s%10s\n", s.FinalizedPerSecond, "", "p50", "p99", "max")
	row := func(name string, p Percentiles) {
		fmt.Fprintf(&text, "%-22s%10s%10s%10s\n", name, p.P50, p.P99, p.Max)
	}
	row("send to provisional", s.Provisional)
	for _, site := range s.Sites {
		row(fmt.Sprintf("  at %.16s", site.Name), site.Provisional)
	}
	if s.AtSliced != (Percentiles{}) {
		row("  at sliced nodes", s.AtSliced)
	}
	if s.BusyShop != (Percentiles{}) {
		row("  at the busy shop", s.BusyShop)
	}
	if s.Own != (OwnSummary{}) {
		row("less the load's delay", s.Own.Without)
		for _, site := range s.Sites {
			row(fmt.Sprintf("  at %.16s", site.Name), site.WithoutOwn)
		}
	}
	row("send to locked", s.Locked)
	row("send to final", s.Final)
	for presence := range presences {
		if waits, measured := s.Taps[presence.String()]; measured {
			row(fmt.Sprint("tap to till, ", presence), waits)
		}
	}
	if s.Tills != (Percentiles{}) {
		row("send to a till's proof", s.Tills)
	}
	row("acceptance to verdict", s.Verdict)
	if s.ProofsChecked > 0 {
		row("a no to its proof", s.Proofs)
	}
	row("the generator's lag", s.Lag)
	if s.Own != (OwnSummary{}) {
		row("the load sent late", s.Own.Sending)
		row("the load read late", s.Own.Reading)
		fmt.Fprintln(&text, ownMethod)
	}
	fmt.Fprintf(&text, "\nworst validator's provisional p99: %s\nlongest silence at a read node: %s\n", s.WorstValidator, max(s.SilenceAnywhere, s.LongestSilence))
	if s.SilenceAnywhere > s.LongestSilence {
		fmt.Fprintf(&text, "at those that no fault struck, if any, as in the tables below: %s\n", s.LongestSilence)
	}
	fmt.Fprintf(&text, "longest time between final blocks: %s\n", s.LongestFinalGap)
	if len(s.Spans) > 0 {
		fmt.Fprintf(&text, "\n%s", spanTable(s.Spans))
	}
	if len(s.Events) > 0 {
		fmt.Fprintf(&text, "\n%s", eventTable(s.Events))
	}
	return text.String()
}
