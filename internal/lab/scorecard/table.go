package scorecard

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"text/tabwriter"

	"kestrel/internal/lab/sim"
)

// A Mark says how a row compares with the recorded one. A row within its noise has none.
type Mark string

// The marks. Those with a question mark are large changes that too few seeds can neither confirm nor rule out.
const (
	Better      Mark = "better"
	Worse       Mark = "WORSE"
	MaybeBetter Mark = "better?"
	MaybeWorse  Mark = "worse?"
)

const (
	// With fewer than fewSeeds, a row that has changed by a factor of largeChange is marked even within its noise.
	fewSeeds, largeChange = 10, 1.5
	// These stand for a kind in the rows that add up many kinds, and so have the least noise.
	allSmall, allFullLoad = "(all small runs)", "(all runs at full load)"
)

// A Row compares one rate or one figure of one kind of run.
type Row struct {
	Kind, Name    string
	now, recorded sample
	rate          bool
	moreIsBetter  bool
	// seed is the one to run again to see the worst of it.
	seed uint64
}

// Noise returns how far the row may be from the recorded one by chance. Without a record it supposes one like itself.
func (r *Row) Noise() float64 {
	now, recorded := r.now, r.recorded
	if len(now) == 0 {
		now = recorded
	} else if len(recorded) == 0 {
		recorded = now
	}
	switch {
	case r.Name == string(sim.Safety):
		return 0
	case r.rate:
		return rateNoise(now, recorded)
	}
	return meanNoise(now, recorded)
}

// Mark compares the row with the recorded one.
func (r *Row) Mark() Mark {
	if len(r.now) == 0 || len(r.recorded) == 0 {
		return ""
	}
	now, recorded := r.now.mean(), r.recorded.mean()
	sure, unsure := Worse, MaybeWorse
	if now > recorded == r.moreIsBetter {
		sure, unsure = Better, MaybeBetter
	}
	switch {
	case math.Abs(now-recorded) > r.Noise():
		return sure
	case min(len(r.now), len(r.recorded)) < fewSeeds && max(now, recorded) > largeChange*min(now, recorded):
		return unsure
	}
	return ""
}

// A Table sets a card beside a recorded one.
type Table struct {
	card, recorded *Card
	Rows           []Row
}

// Compare makes the table. It has the kinds that the card has. The recorded card may be empty.
func Compare(card, recorded *Card) *Table {
	t := &Table{card: card, recorded: recorded}
	now, before := byKind(card.Runs), byKind(recorded.Runs)
	for _, total := range []string{allSmall, allFullLoad} {
		fullLoad := total == allFullLoad
		var allNow, allBefore []Run
		for _, kind := range slices.Sorted(maps.Keys(now)) {
			if now[kind][0].FullLoad != fullLoad {
				continue
			}
			earlier := sameSeeds(before[kind], now[kind])
			t.addMisses(kind, now[kind], earlier, !fullLoad)
			t.addFigures(kind, now[kind], earlier)
			if len(earlier) == len(now[kind]) || len(before) == 0 { // both sides must be the same mixture
				allNow, allBefore = append(allNow, now[kind]...), append(allBefore, earlier...)
			}
		}
		if len(byKind(allNow)) > 1 {
			t.addMisses(total, allNow, allBefore, true)
		}
	}
	return t
}

func byKind(runs []Run) map[string][]Run {
	kinds := map[string][]Run{}
	for _, run := range runs {
		kinds[run.Kind] = append(kinds[run.Kind], run)
	}
	return kinds
}

// sameSeeds returns the recorded runs with the seeds that were run now. If it lacks any of those, it returns all.
func sameSeeds(recorded, now []Run) []Run {
	same := slices.DeleteFunc(slices.Clone(recorded), func(r Run) bool { return r.Seed < now[0].Seed || r.Seed > now[len(now)-1].Seed })
	if len(same) == len(now) {
		return same
	}
	return recorded
}

// addMisses adds the share of runs that fail, and a row for each kind of miss: its rate,
// or its count in each run where there are too few runs for a rate.
func (t *Table) addMisses(kind string, now, recorded []Run, rate bool) {
	t.add(Row{Kind: kind, Name: "runs with any miss", rate: true}, now, recorded, func(r Run) (float64, bool) { return min(float64(len(r.Misses)), 1), true })
	for _, miss := range keysOf(now, recorded, func(r Run) map[sim.Miss]int { return r.Misses }) {
		t.add(Row{Kind: kind, Name: string(miss), rate: rate}, now, recorded, func(r Run) (float64, bool) {
			if rate {
				return float64(min(r.Misses[miss], 1)), true
			}
			return float64(r.Misses[miss]), true
		})
	}
}

func (t *Table) addFigures(kind string, now, recorded []Run) {
	for _, figure := range keysOf(now, recorded, func(r Run) map[sim.Figure]float64 { return r.Figures }) {
		t.add(Row{Kind: kind, Name: string(figure), moreIsBetter: figure.MoreIsBetter()}, now, recorded, func(r Run) (float64, bool) {
			value, measured := r.Figures[figure]
			return value, measured
		})
		if row := t.Rows[len(t.Rows)-1]; row.now.sum() == 0 && row.recorded.sum() == 0 {
			t.Rows = t.Rows[:len(t.Rows)-1]
		}
	}
}

func keysOf[K ~string, V any](now, recorded []Run, of func(Run) map[K]V) (keys []K) {
	for _, run := range slices.Concat(now, recorded) {
		keys = slices.AppendSeq(keys, maps.Keys(of(run)))
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

func (t *Table) add(row Row, now, recorded []Run, valueOf func(Run) (float64, bool)) {
	var worst float64
	for _, run := range now {
		if value, ok := valueOf(run); ok {
			if len(row.now) == 0 || value != worst && value < worst == row.moreIsBetter {
				worst, row.seed = value, run.Seed
			}
			row.now = append(row.now, value)
		}
	}
	for _, run := range recorded {
		if value, ok := valueOf(run); ok {
			row.recorded = append(row.recorded, value)
		}
	}
	t.Rows = append(t.Rows, row)
}

// Count returns how many rows have a mark.
func (t *Table) Count(mark Mark) (count int) {
	for _, row := range t.Rows {
		if row.Mark() == mark {
			count++
		}
	}
	return count
}

// Violations returns the runs that violated safety.
func (t *Table) Violations() []Run {
	return slices.DeleteFunc(slices.Clone(t.card.Runs), func(r Run) bool { return r.Violation == "" })
}

// Write prints the table, or only its marked rows, and then a summary.
func (t *Table) Write(out io.Writer, onlyMarked bool) {
	columns := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(columns, "kind\trow\trecorded\tnow\tnoise\tworst seed\tmark\n")
	for _, row := range t.Rows {
		if mark := row.Mark(); mark != "" || !onlyMarked {
			fmt.Fprintf(columns, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", row.Kind, row.Name, row.cell(row.recorded), row.cell(row.now), row.noiseCell(), row.seedCell(), mark)
		}
	}
	columns.Flush()
	fmt.Fprintf(out, "\n%d runs at commit %s, ", len(t.card.Runs), t.card.Commit)
	if len(t.recorded.Runs) == 0 {
		fmt.Fprintln(out, "with no record to compare.")
	} else {
		same, shared := t.sameTraces()
		fmt.Fprintf(out, "beside commit %s. Of the %d runs that both have, %d have the same trace.\n", t.recorded.Commit, shared, same)
		fmt.Fprintf(out, "Of %d rows, %d are worse and %d better beyond their noise. %d may be worse and %d may be better.\n",
			len(t.Rows), t.Count(Worse), t.Count(Better), t.Count(MaybeWorse), t.Count(MaybeBetter))
	}
	for _, run := range t.Violations() {
		fmt.Fprintf(out, "SAFETY: %s: %s\n", run.Kind, run.Violation)
	}
}

func (t *Table) sameTraces() (same, shared int) {
	recorded := byKind(t.recorded.Runs)
	for _, run := range t.card.Runs {
		if i := slices.IndexFunc(recorded[run.Kind], func(r Run) bool { return r.Seed == run.Seed }); i >= 0 {
			if shared++; recorded[run.Kind][i].Trace == run.Trace {
				same++
			}
		}
	}
	return same, shared
}

func (r *Row) cell(s sample) string {
	switch {
	case len(s) == 0:
		return "-"
	case r.rate:
		return fmt.Sprintf("%.0f of %d", s.sum(), len(s))
	case len(s) < fewSeeds && slices.Min(s) != slices.Max(s):
		return fmt.Sprintf("%s (%s to %s)", number(s.mean()), number(slices.Min(s)), number(slices.Max(s)))
	}
	return number(s.mean())
}

// noiseCell gives a rate's noise in runs, as its cell is.
func (r *Row) noiseCell() string {
	noise := r.Noise()
	if math.IsInf(noise, 1) {
		return "unknown"
	}
	if r.rate {
		noise *= r.now.size()
	}
	return "±" + number(noise)
}

func (r *Row) seedCell() string {
	if r.Kind == allSmall || r.Kind == allFullLoad || r.now.sum() == 0 {
		return ""
	}
	return fmt.Sprint(r.seed)
}

func number(value float64) string {
	if math.Abs(value) < 10 {
		return fmt.Sprintf("%.2g", value)
	}
	return fmt.Sprintf("%.0f", value)
}
