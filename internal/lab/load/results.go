package load

import (
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/waittrace"
)

// Results is all that a load measured, in a form that adds up across hosts.
// Its times count from the start of the schedule.
type Results struct {
	Counts
	Duration time.Duration `json:"duration"`
	// Refusals counts refused sends by reason, including those that another lane then took.
	Refusals map[string]int `json:"refusals"`

	Locked  Waits `json:"locked"`
	Verdict Waits `json:"verdict"`
	// Taps holds the tills' waits, by [Presence].
	Taps [presences]Waits `json:"taps"`
	// Tills holds those of the tills that stay connected.
	Tills Waits `json:"tills"`
	// BusyShop holds the provisional waits again, of the shop that [Schedule.WithBusyShop] favours.
	BusyShop Waits `json:"busy_shop"`
	// AtSliced holds them again by the second, of the shops at sliced nodes.
	AtSliced []Waits `json:"at_sliced,omitempty"`
	// ProofsWanted counts the declines and expiries of shipped wallets, and ProofsChecked those that were proven. Proofs holds how long that took.
	ProofsWanted  int   `json:"proofs_wanted"`
	ProofsChecked int   `json:"proofs_checked"`
	Proofs        Waits `json:"proofs"`
	// Lag is how late the generator itself sent each row, and RetryLag each repeat or question that waited for its time.
	Lag      Waits    `json:"lag"`
	RetryLag Waits    `json:"retry_lag"`
	Seconds  []Second `json:"seconds"`

	// BySite holds the provisional waits again, by where the wallet and shop were. SiteNames is empty without a map.
	BySite    []Waits  `json:"by_site"`
	SiteNames []string `json:"site_names,omitempty"`

	// Own says how much of the provisional waits was the load's own.
	Own OwnDelays `json:"own"`

	// Samples are of the funded purchases, with Config.SampleWaits.
	Samples []waittrace.Sample `json:"samples,omitempty"`

	// FirstFinal and LastFinal are when the first and the last purchase became final.
	FirstFinal time.Duration `json:"first_final"`
	LastFinal  time.Duration `json:"last_final"`
	// Silences holds, for each node whose stream was watched, its longest times between partial blocks.
	Silences map[string][]Gap `json:"silences"`
	Finals   Finals           `json:"finals"`
}

// Counts counts purchases. Each one offered ends as refused, paid, declined, dropped or unanswered.
type Counts struct {
	Offered int `json:"offered"`
	// Accepted counts those with at least one acceptance.
	Accepted   int `json:"accepted"`
	Refused    int `json:"refused"`
	Paid       int `json:"paid"`
	Declined   int `json:"declined"`
	Dropped    int `json:"dropped"`
	Unanswered int `json:"unanswered"`
	// SentTwice counts those that the wallet itself sent through a second lane. The schedule's own repeats do not count.
	SentTwice int `json:"sent_twice"`
	// SentElsewhere counts the schedule's rows that left through another lane than their own, because that was backed up or had failed.
	SentElsewhere int `json:"sent_elsewhere"`
	// ByGoClient counts those that the Go client itself was given to pay.
	ByGoClient int `json:"by_go_client,omitzero"`
	// Revoked counts those that had a 'paid' taken back at any shop, and RevokedValue sums them.
	Revoked      int          `json:"revoked"`
	RevokedValue chain.Amount `json:"revoked_value"`
	// NeverFinal counts those that a shop was shown as paid, and that did not end so. NeverFinalValue sums them, and NeverFinalFunded those whose payer had the money.
	NeverFinal       int          `json:"never_final"`
	NeverFinalValue  chain.Amount `json:"never_final_value"`
	NeverFinalFunded chain.Amount `json:"never_final_funded"`
}

// Open returns how many purchases have not yet ended.
func (c Counts) Open() int {
	return c.Offered - c.Refused - c.Paid - c.Declined - c.Dropped - c.Unanswered
}

// A Second holds the purchases that were first scheduled in one second, the verdicts on
// the sends that were accepted in it, and the finalizations and revocations that arrived in it.
type Second struct {
	Offered     int   `json:"offered"`
	Refused     int   `json:"refused"`
	Dropped     int   `json:"dropped"`
	Unanswered  int   `json:"unanswered"`
	SentTwice   int   `json:"sent_twice"`
	Provisional Waits `json:"provisional"`
	Final       Waits `json:"final"`
	// ByLane holds the provisional waits again, by the lane of each purchase's first row.
	ByLane []Waits `json:"by_lane"`

	// DroppedSends also counts those whose purchase another send then completed.
	DroppedSends int `json:"dropped_sends"`
	// DroppedCaptures are those of them that capture or release a hold. Such a send also gets that verdict if it comes before its hold.
	DroppedCaptures int    `json:"dropped_captures"`
	SlowestVerdict  Millis `json:"slowest_verdict"`

	Finalized    int          `json:"finalized"`
	Revoked      int          `json:"revoked"`
	RevokedValue chain.Amount `json:"revoked_value"`
}

// worstLane returns the largest p99 of any lane's provisional waits.
func (s *Second) worstLane() (worst Millis) {
	for lane := range s.ByLane {
		worst = max(worst, s.ByLane[lane].Quantile(0.99))
	}
	return worst
}

// A Gap is a time in which nothing came.
type Gap struct {
	From  time.Duration `json:"from"`
	Until time.Duration `json:"until"`
}

func (g Gap) length() time.Duration { return g.Until - g.From }

func (r *Results) second(at time.Duration) *Second {
	return element(&r.Seconds, int(max(at, 0)/time.Second))
}

// element returns the i-th element of a slice that grows as needed.
func element[T any](items *[]T, i int) *T {
	if missing := i + 1 - len(*items); missing > 0 {
		*items = append(*items, make([]T, missing)...)
	}
	return &(*items)[i]
}

// Between adds up the seconds that overlap a span of time.
func (r *Results) Between(from, until time.Duration) *Second {
	var sum Second
	for i := max(int(from/time.Second), 0); i <= min(int(until/time.Second), len(r.Seconds)-1); i++ {
		sum.merge(&r.Seconds[i])
	}
	return &sum
}

// LongestSilence returns the longest time between partial blocks that overlaps
// a span of time, at any watched node but the excused.
func (r *Results) LongestSilence(from, until time.Duration, excused []string) Millis {
	var longest time.Duration
	for node, gaps := range r.Silences {
		if slices.Contains(excused, node) {
			continue
		}
		for _, gap := range gaps {
			if gap.Until >= from && gap.From <= until {
				longest = max(longest, gap.length())
			}
		}
	}
	return InMillis(longest)
}

// Merge adds the results of another host that ran its part of the same schedule.
func (r *Results) Merge(other *Results) {
	if r.LastFinal == 0 || other.LastFinal != 0 && other.FirstFinal < r.FirstFinal {
		r.FirstFinal = other.FirstFinal
	}
	r.Duration, r.LastFinal = max(r.Duration, other.Duration), max(r.LastFinal, other.LastFinal)
	r.add(other.Counts)
	r.Samples = append(r.Samples, other.Samples...)
	r.Locked.Merge(&other.Locked)
	r.Verdict.Merge(&other.Verdict)
	r.Lag.Merge(&other.Lag)
	r.RetryLag.Merge(&other.RetryLag)
	r.Own.merge(&other.Own)
	r.ProofsWanted, r.ProofsChecked = r.ProofsWanted+other.ProofsWanted, r.ProofsChecked+other.ProofsChecked
	r.Proofs.Merge(&other.Proofs)
	r.Tills.Merge(&other.Tills)
	r.BusyShop.Merge(&other.BusyShop)
	for presence := range presences {
		r.Taps[presence].Merge(&other.Taps[presence])
	}
	for i := range other.Seconds {
		element(&r.Seconds, i).merge(&other.Seconds[i])
	}
	for i := range other.AtSliced {
		element(&r.AtSliced, i).Merge(&other.AtSliced[i])
	}
	for site := range other.BySite {
		element(&r.BySite, site).Merge(&other.BySite[site])
	}
	if r.SiteNames == nil {
		r.SiteNames = other.SiteNames
	}
	for reason, count := range other.Refusals {
		r.Refusals[reason] += count
	}
	for node, gaps := range other.Silences {
		r.Silences[node] = append(r.Silences[node], gaps...)
	}
	r.Finals.merge(other.Finals)
}

// NewResults returns empty results.
func NewResults() *Results { return &Results{Refusals: map[string]int{}, Silences: map[string][]Gap{}} }

func (c *Counts) add(other Counts) {
	c.Offered += other.Offered
	c.Accepted += other.Accepted
	c.Refused += other.Refused
	c.Paid += other.Paid
	c.Declined += other.Declined
	c.Dropped += other.Dropped
	c.Unanswered += other.Unanswered
	c.SentTwice += other.SentTwice
	c.ByGoClient += other.ByGoClient
	c.SentElsewhere += other.SentElsewhere
	c.Revoked += other.Revoked
	c.RevokedValue += other.RevokedValue
	c.NeverFinal += other.NeverFinal
	c.NeverFinalValue += other.NeverFinalValue
	c.NeverFinalFunded += other.NeverFinalFunded
}

func (s *Second) merge(other *Second) {
	s.Offered += other.Offered
	s.Refused += other.Refused
	s.Dropped += other.Dropped
	s.Provisional.Merge(&other.Provisional)
	s.Final.Merge(&other.Final)
	for lane := range other.ByLane {
		if !other.ByLane[lane].empty() {
			element(&s.ByLane, lane).Merge(&other.ByLane[lane])
		}
	}
	s.SentTwice += other.SentTwice
	s.Unanswered += other.Unanswered
	s.DroppedSends += other.DroppedSends
	s.DroppedCaptures += other.DroppedCaptures
	s.SlowestVerdict = max(s.SlowestVerdict, other.SlowestVerdict)
	s.Finalized += other.Finalized
	s.Revoked += other.Revoked
	s.RevokedValue += other.RevokedValue
}
