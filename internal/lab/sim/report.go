package sim

import (
	"slices"
	"time"

	"kestrel/api"
)

// Never is the wait of a purchase that its shop never saw, or saw only in a partial block that was revoked.
const Never = time.Minute

// The figures of a Scenario's run, beside the judge's. Waits are from a purchase's first send until its shop sees it.
const (
	PaidMedian      Figure = "paid p50, ms"
	PaidP99         Figure = "paid p99, ms"
	WorstSecond     Figure = "paid p99 of the worst second, ms"
	LastSecond      Figure = "paid p99 of the last second, ms"
	WorstSite       Figure = "paid p99 of the worst site, ms"
	LongestSilence  Figure = "longest silence, ms"
	LongestFinalGap Figure = "longest gap between finals, ms"
	NeverPaid       Figure = "purchases never paid"
	SentTwice       Figure = "purchases sent twice"
	Revoked         Figure = "purchases revoked"
	Overloaded      Figure = "sends refused as overloaded"
	SlowRefusals    Figure = "of those, after over 100 ms"
	CutOff          Figure = "sends refused as cut_off"
	Failovers       Figure = "failovers"
)

// A Report is the Result of a Scenario's run, with the waits in more detail. It has no details if a violation of safety ended the run.
type Report struct {
	Result
	// Seconds divides the purchases by the second of their first send, and Sites by the site of their wallet and shop.
	Seconds []Group
	Sites   map[int]Group
	// AfterFault has the purchases from 1.5 to 2.5 s after the first failure.
	AfterFault Group
}

// A Group is some purchases, and what became of them.
type Group struct {
	// Refused counts those that had a send refused, and NeverPaid those whose wait is Never.
	Offered, Refused, NeverPaid int
	P50, P99                    time.Duration
}

func groupOf(purchases []*purchase) Group {
	g := Group{Offered: len(purchases)}
	waits := make([]time.Duration, len(purchases))
	for i, p := range purchases {
		if waits[i] = p.paidAt - p.beganAt; p.paidIn == nil || !p.wallet.w.record.isLocked(p.paidIn) {
			waits[i] = Never
			g.NeverPaid++
		}
		if p.refused {
			g.Refused++
		}
	}
	if slices.Sort(waits); len(waits) > 0 {
		g.P50, g.P99 = waits[len(waits)/2], waits[len(waits)*99/100]
	}
	return g
}

// finals times the final blocks, each when any shop first hears of it.
type finals struct {
	latest              uint64
	heardAt, longestGap time.Duration
}

func (r *scenarioRun) noteFinal(p *partial) {
	if p.Seq > r.finals.latest {
		r.closeFinalGap()
		r.finals.latest, r.finals.heardAt = p.Seq, r.w.now
	}
}

// closeFinalGap counts the time since the last final block, unless that is all before or after the load.
func (r *scenarioRun) closeFinalGap() {
	if r.w.now > r.start && r.finals.heardAt < r.end {
		r.finals.longestGap = max(r.finals.longestGap, r.w.now-r.finals.heardAt)
	}
}

// longestSilence is that of any read node that no fault targeted. If there are no read nodes, it is that of the validators.
func (r *scenarioRun) longestSilence() (longest time.Duration) {
	for _, s := range r.servers {
		if !s.struck && (s.validator == nil || r.Readers == 0) {
			longest = max(longest, s.silence, r.end-s.advancedAt)
		}
	}
	return longest
}

func (r *scenarioRun) report() Report {
	w, c := r.w, r.clients
	report := Report{Sites: map[int]Group{}}
	bySecond, bySite := make([][]*purchase, (r.end-r.start+time.Second-1)/time.Second), map[int][]*purchase{}
	var sentTwice, revoked int
	for _, p := range c.purchases {
		second := min(int((p.beganAt-r.start)/time.Second), len(bySecond)-1)
		bySecond[second], bySite[p.wallet.site] = append(bySecond[second], p), append(bySite[p.wallet.site], p)
		if p.sends > 1 {
			sentTwice++
		}
		if p.revoked {
			revoked++
		}
	}
	var worstSecond, worstSite, lastSecond time.Duration
	for _, purchases := range bySecond {
		g := groupOf(purchases)
		report.Seconds, worstSecond, lastSecond = append(report.Seconds, g), max(worstSecond, g.P99), g.P99
	}
	for site := range bySite {
		report.Sites[site] = groupOf(bySite[site])
		worstSite = max(worstSite, report.Sites[site].P99)
	}
	if failures := w.service.failures; len(failures) > 0 {
		report.AfterFault = groupOf(slices.DeleteFunc(slices.Clone(c.purchases), func(p *purchase) bool {
			return (p.beganAt - failures[0].start - 2*time.Second).Abs() > 500*ms
		}))
	}
	all := groupOf(c.purchases)
	r.closeFinalGap()
	for figure, wait := range map[Figure]time.Duration{
		PaidMedian: all.P50, PaidP99: all.P99, WorstSecond: worstSecond, LastSecond: lastSecond, WorstSite: worstSite,
		LongestSilence: r.longestSilence(), LongestFinalGap: r.finals.longestGap,
	} {
		w.measure(figure, float64(wait.Milliseconds()))
	}
	for figure, count := range map[Figure]int{
		NeverPaid: all.NeverPaid, SentTwice: sentTwice, Revoked: revoked, Failovers: w.failovers,
		Overloaded: c.refusals[api.CodeOverloaded], CutOff: c.refusals[api.CodeCutOff], SlowRefusals: c.slowRefusals,
	} {
		w.measure(figure, float64(count))
	}
	return report
}
