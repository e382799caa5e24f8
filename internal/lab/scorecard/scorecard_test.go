package scorecard

import (
	"errors"
	"io"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/internal/lab/sim"
)

const wait sim.Figure = "wait, ms"

var selection = Selection{First: 1, Seeds: 100, FullSeeds: 3}

func kind(name string, fullLoad bool, run func(seed uint64) sim.Result) sim.Kind {
	return sim.Kind{Name: name, FullLoad: fullLoad, Run: func(seed uint64, _ io.Writer) sim.Result { return run(seed) }}
}

// failing is a small kind whose first seeds have a miss.
func failing(miss sim.Miss, seeds uint64) sim.Kind {
	return kind("small", false, func(seed uint64) sim.Result {
		if seed > seeds {
			return sim.Result{Trace: uint32(seed)}
		}
		return sim.Result{Misses: map[sim.Miss]int{miss: 5}, Violation: errors.New("it broke")}
	})
}

// measuring is a kind at full load with one value for each seed.
func measuring(figure sim.Figure, values ...float64) sim.Kind {
	return kind("full", true, func(seed uint64) sim.Result {
		return sim.Result{Figures: map[sim.Figure]float64{figure: values[seed-1]}}
	})
}

func run(t *testing.T, heading Heading, kinds ...sim.Kind) *Card {
	t.Helper()
	card, err := Runner{Kinds: kinds, Workers: 4}.Run(t.Context(), heading)
	if err != nil {
		t.Fatal(err)
	}
	return card
}

func TestRowsAreMarkedOnlyBeyondTheirNoise(t *testing.T) {
	for name, c := range map[string]struct {
		recorded, now sim.Kind
		row           string
		want          Mark
	}{
		"a rate within its noise":   {failing(sim.Dropped, 14), failing(sim.Dropped, 22), "drop", ""},
		"a rate that rises":         {failing(sim.Dropped, 4), failing(sim.Dropped, 17), "drop", Worse},
		"a rate that falls":         {failing(sim.Dropped, 30), failing(sim.Dropped, 5), "drop", Better},
		"one miss for another":      {failing(sim.Dropped, 30), failing(sim.LateVerdict, 30), "late verdict", Worse},
		"one violation of safety":   {failing(sim.Safety, 0), failing(sim.Safety, 1), "safety", Worse},
		"a wait within its noise":   {measuring(wait, 280, 300, 320), measuring(wait, 300, 320, 340), string(wait), ""},
		"a steady wait that creeps": {measuring(wait, 300, 300, 300), measuring(wait, 303, 303, 303), string(wait), ""},
		"a steady wait that rises":  {measuring(wait, 298, 300, 302), measuring(wait, 328, 330, 332), string(wait), Worse},
		"ten times in two seeds":    {measuring(wait, 500, 510, 520), measuring(wait, 500, 5000, 5000), string(wait), MaybeWorse},
		"less throughput":           {measuring(sim.CarriedShare, 79, 80, 81), measuring(sim.CarriedShare, 59, 60, 61), string(sim.CarriedShare), Worse},
	} {
		table := Compare(run(t, Heading{Selection: selection}, c.now), run(t, Heading{Selection: selection}, c.recorded))
		marks := map[string]Mark{}
		for _, row := range table.Rows {
			marks[row.Name] = row.Mark()
		}
		if got, ok := marks[c.row]; !ok || got != c.want {
			t.Errorf("%s: got %q", name, marks)
		}
	}
}

func TestTheTableHasBothSidesTheNoiseAndASeedToReplay(t *testing.T) {
	recorded := run(t, Heading{Commit: "old", Selection: selection}, failing(sim.Dropped, 4), measuring(wait, 298, 300, 302))
	card := run(t, Heading{Commit: "new", Selection: selection}, failing(sim.Dropped, 17), measuring(wait, 300, 304, 302))
	var text strings.Builder
	Compare(card, recorded).Write(&text, false)
	for _, want := range []string{
		"small drop 4 of 100 17 of 100 ±11 1 WORSE", "full wait, ms 300 (298 to 302) 302 (300 to 304) ±9 2 ",
		"103 runs at commit new, beside commit old. Of the 103 runs that both have, 90 have the same trace.",
	} {
		if !strings.Contains(strings.Join(strings.Fields(text.String()), " "), want) {
			t.Errorf("no %q in:\n%s", want, &text)
		}
	}
}

func TestAPartIsComparedWithTheSameSeeds(t *testing.T) {
	kinds := []sim.Kind{failing(sim.Dropped, 20), measuring(wait, 1, 2, 3)}
	part := run(t, Heading{Selection: Selection{Pattern: "^sm", First: 1, Seeds: 20, FullSeeds: 3}}, kinds...)
	if table := Compare(part, run(t, Heading{Selection: selection}, kinds...)); len(part.Runs) != 20 || table.Count(Worse) != 0 {
		t.Errorf("got %d runs, and %d worse rows", len(part.Runs), table.Count(Worse))
	}
	if _, err := (Runner{Kinds: kinds}).Run(t.Context(), Heading{Selection: Selection{Pattern: "typo"}}); err == nil {
		t.Error("a pattern that matches nothing passed")
	}
}

func TestSavedShardsMergeIntoTheWholeAndNothingElse(t *testing.T) {
	kinds := []sim.Kind{failing(sim.Safety, 2), measuring(wait, 1, 2.5, 3)}
	shard := func(program string, number int) *Card {
		path := filepath.Join(t.TempDir(), "shard")
		if err := run(t, Heading{Program: program, Selection: selection, Shard: Shard{number, 3}}, kinds...).Save(path); err != nil {
			t.Fatal(err)
		}
		card, err := Load(path)
		if err != nil {
			t.Fatal(err)
		}
		return card
	}
	merged, err := Merge([]*Card{shard("a", 3), shard("a", 1), shard("a", 2)})
	if whole := run(t, Heading{Program: "a", Selection: selection}, kinds...); err != nil || !reflect.DeepEqual(merged, whole) {
		t.Errorf("got %+v and %v", merged, err)
	}
	for name, shards := range map[string][]*Card{
		"one alone":         {shard("a", 1)},
		"one missing":       {shard("a", 1), shard("a", 2)},
		"one twice":         {shard("a", 1), shard("a", 2), shard("a", 2)},
		"a foreign program": {shard("a", 1), shard("b", 2), shard("a", 3)},
	} {
		if _, err := Merge(shards); err == nil {
			t.Errorf("%s was merged", name)
		}
	}
}

func TestNoMoreRunsAtFullLoadGoOnAtOnceThanMemoryAllows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		var running, most int
		count := func(change int) {
			mu.Lock()
			defer mu.Unlock()
			running += change
			most = max(most, running)
		}
		slow := kind("full", true, func(uint64) sim.Result { count(1); time.Sleep(time.Minute); count(-1); return sim.Result{} })
		card, err := Runner{Kinds: []sim.Kind{slow}, Workers: 8, FullLoadWorkers: 3}.Run(t.Context(), Heading{Selection: Selection{FullSeeds: 10}})
		if err != nil || len(card.Runs) != 10 || most != 3 {
			t.Errorf("got %v, with %d at once", err, most)
		}
	})
}

func TestTheTotalShowsAChangeThatIsSpreadOverManyKinds(t *testing.T) {
	card := func(seeds uint64) *Card {
		var kinds []sim.Kind
		for _, name := range strings.Fields("a b c d e f g h i j") {
			k := failing(sim.Dropped, seeds)
			k.Name, k.FullLoad = name, true
			kinds = append(kinds, k)
		}
		return run(t, Heading{Selection: selection}, kinds...)
	}
	for _, row := range Compare(card(1), card(0)).Rows {
		if (row.Mark() == Worse) != (row.Kind == allFullLoad) {
			t.Errorf("%s, %s is marked %q", row.Kind, row.Name, row.Mark())
		}
	}
}
