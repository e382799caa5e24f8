package load

import (
	"encoding/json"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"kestrel/chain"
	"kestrel/internal/lab/geo"
)

func TestQuantilesMatchASortedList(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		all := rapid.SliceOfN(rapid.OneOf(rapid.Float64Range(1, 60_000), rapid.Just(math.Inf(1))), 1, 300).Draw(t, "waits")
		var waits Waits
		for _, wait := range all {
			waits.Add(Millis(wait))
		}
		slices.Sort(all)
		for _, share := range []float64{0.5, 0.99, 1} {
			want, got := all[int(math.Ceil(share*float64(len(all))))-1], float64(waits.Quantile(share))
			if got != want && !(math.Abs(got/want-1) <= 1.01*accuracy) {
				t.Fatalf("quantile %v is %v, want %v", share, got, want)
			}
		}
	})
}

func TestAPercentileThatLandsOnInfinityIsNull(t *testing.T) {
	var waits Waits
	for range 99 {
		waits.Add(100)
	}
	for _, want := range []string{`"p99":100,"max":null}`, `"p99":null,"max":null}`} {
		waits.Add(Forever)
		if text, err := json.Marshal(waits.Percentiles()); err != nil || !strings.HasSuffix(string(text), want) {
			t.Errorf("got %s, %v; want %s", text, err, want)
		}
	}
}

func TestResultsOfSeveralHostsAddUpToThoseOfOne(t *testing.T) {
	whole, hosts := tally{results: NewResults()}, []tally{{results: NewResults()}, {results: NewResults()}}
	for i := range 1000 {
		at := time.Duration(i) * 3 * time.Millisecond
		row := Row{At: at, Order: Order{First: at, Entry: chain.Validator(i % 3)}}
		p, how := &purchase{Order: row.Order, funded: true}, endedRefused
		if i%200 != 0 {
			p.reach(chain.Final, at*2+time.Millisecond)
			p.outcome, p.settledAt, how = chain.Paid, at*2, endedPaid
		}
		for _, tally := range []*tally{&whole, &hosts[i%2]} {
			tally.sent(&row, at)
			tally.ended(p, how, i%5)
		}
	}
	merged, names := NewResults(), geo.Regions().Sites
	whole.results.SiteNames = names
	for i := range hosts {
		hosts[i].results.SiteNames = names
		var read Results
		text, err := json.Marshal(hosts[i].results)
		if err != nil || json.Unmarshal(text, &read) != nil {
			t.Fatal(err)
		}
		merged.Merge(&read)
	}
	if got, want := merged.Summary(nil), whole.results.Summary(nil); !reflect.DeepEqual(got, want) || got.Refused != 5 || len(got.Sites) != 5 || got.Sites[0].Provisional.Max != Forever || got.Sites[1].Provisional.Max == Forever {
		t.Errorf("got\n%v\nwant\n%v", got, want)
	}
}

func TestTheLongestFinalGapGoesByTheFirstHostToHear(t *testing.T) {
	const ms = time.Millisecond
	near := Finals{{7, -24 * time.Hour}, {8, 400 * ms}, {9, 900 * ms}, {10, 2900 * ms}}
	for name, c := range map[string]struct {
		other Finals
		end   time.Duration
		want  Millis
	}{
		"one host":                         {nil, 3000 * ms, 2000},
		"late news does not shorten a gap": {Finals{{9, 1900 * ms}, {10, 3000 * ms}}, 3000 * ms, 2000},
		"earlier news does":                {Finals{{10, 1400 * ms}, {11, 2000 * ms}}, 3000 * ms, 1000},
		"a chain that stops for good":      {nil, 9900 * ms, 7000},
	} {
		merged := NewResults()
		merged.Merge(&Results{Finals: near, Duration: c.end})
		merged.Merge(&Results{Finals: c.other})
		if got := merged.Summary(nil).LongestFinalGap; got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

func TestADropCountsInTheSecondOfItsFirstSend(t *testing.T) {
	host, merged := tally{results: NewResults()}, NewResults()
	host.ended(&purchase{Order: Order{First: 2500 * time.Millisecond}}, endedDropped, 0)
	merged.Merge(host.results)
	if seconds := merged.Summary(nil).Seconds; len(seconds) != 3 || seconds[2].Dropped != 1 {
		t.Errorf("got %+v", seconds)
	}
}

func FuzzResults(f *testing.F) {
	results := NewResults()
	results.Verdict.Add(12)
	text, _ := json.Marshal(results)
	f.Add(text)
	f.Fuzz(func(t *testing.T, text []byte) {
		var read Results
		if json.Unmarshal(text, &read) == nil {
			merged := NewResults()
			merged.Merge(&read)
			_ = merged.Summary(nil).String()
		}
	})
}

func TestNobodyWaitsForOneWhoIsStuckInTheTally(t *testing.T) {
	till := newTill(1)
	till.tally.update(func(r *Results) {
		r.Offered++
		till.tally.sent(new(Row), ms)
	})
	till.tally.sent(new(Row), 3*ms)
	all := NewResults()
	if till.tally.each(all.Merge); till.counts().Offered != 3 || all.Lag.Quantile(0.5) > 2 || all.Lag.Quantile(1) != 3 {
		t.Errorf("got %+v, with lags of %+v", till.counts(), all.Lag.Percentiles())
	}
}
