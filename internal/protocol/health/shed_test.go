package health

import (
	"slices"
	"testing"
	"time"

	"kestrel/chain"
)

// A spell is a time in which a validator trails a majority by so many partial blocks, under an unchanging load.
type spell struct {
	name   string
	lasts  time.Duration
	trails uint64
	rate   float64
	// idle says that it is not its processors that it waits for, halted that nothing is locked, and alone that the others are no majority.
	idle, halted, alone bool
	want                []intake
}

func playSpells(t *testing.T, spells []spell) {
	t.Helper()
	now, locked := time.Minute, uint64(0)
	s := shedder{strain: 50_000, keptUpAt: now, levelAt: now}
	for _, spell := range spells {
		var got []intake
		for end := now + spell.lasts; now < end; now += ReviewInterval {
			if !spell.halted {
				locked = uint64(now / chain.PartialInterval)
			}
			r := workReading{locked: locked, head: locked - spell.trails, busy: !spell.idle, rate: spell.rate}
			if spell.alone {
				r.locked = 0
			}
			s.update(now, r)
			got = append(got, s.intake)
		}
		if got = slices.Compact(got); !slices.Equal(got, spell.want) {
			t.Fatalf("%s: its intake was %v, want %v", spell.name, got, spell.want)
		}
	}
}

func TestOnlyAValidatorThatIsBehindForItsOwnWorkSheds(t *testing.T) {
	t.Parallel()
	playSpells(t, []spell{
		{name: "busy, but near", lasts: trailsAfter - ReviewInterval, trails: shedLead - 1, rate: 50_000, want: []intake{inFull}},
		{name: "busy, but level", lasts: time.Second, rate: 50_000, want: []intake{inFull}},
		{name: "a hiccup", lasts: shedAfter - ReviewInterval, trails: 5, rate: 50_000, want: []intake{inFull}},
		{name: "behind for lost packets", lasts: time.Second, trails: 5, rate: 50_000, idle: true, want: []intake{inFull}},
		{name: "behind under a light load", lasts: time.Second, trails: 5, rate: 1000, want: []intake{inFull}},
		{name: "the majority needs it", lasts: time.Second, trails: 5, rate: 50_000, alone: true, want: []intake{inFull}},
		{name: "too slow", lasts: 2 * shedAfter, trails: shedLead, rate: 50_000, want: []intake{inFull, byReceipts}},
		{name: "still far behind", lasts: time.Minute, trails: 30, rate: 50_000, want: []intake{byReceipts}},
		{name: "near", lasts: resumeTime + trailsAfter, trails: 1, rate: 50_000, want: []intake{resuming, inFull}},
		{name: "but never level", lasts: shedAfter, trails: 1, rate: 50_000, want: []intake{byReceipts}},
	})
}

func TestAValidatorThatStaysTooSlowTriesEverMoreSeldom(t *testing.T) {
	t.Parallel()
	relapse := spell{name: "it falls behind", lasts: shedAfter + ReviewInterval, trails: 4, rate: 50_000, want: []intake{inFull, byReceipts}}
	var spells []spell
	for _, wait := range []time.Duration{1, 2, 4, 8, 16, 32, 32} {
		spells = append(spells, relapse,
			spell{name: "it waits", lasts: wait*shortestShed - shedAfter, rate: 50_000, want: []intake{byReceipts}},
			spell{name: "it tries", lasts: time.Second, rate: 50_000, want: []intake{byReceipts, resuming, inFull}})
	}
	playSpells(t, append(spells, relapse,
		spell{name: "a lull", lasts: chain.SlotDuration, rate: 10_000, want: []intake{byReceipts}},
		spell{name: "the load has fallen", lasts: 2 * time.Second, rate: 10_000, want: []intake{byReceipts, resuming, inFull}},
		spell{name: "it keeps up", lasts: relapseTime, rate: 50_000, want: []intake{inFull}},
		relapse,
		spell{name: "it tries", lasts: shortestShed + ReviewInterval, rate: 50_000, want: []intake{byReceipts, resuming}},
		spell{name: "and fails at once", lasts: 2 * shedAfter, trails: 4, rate: 50_000, want: []intake{resuming, byReceipts}},
		spell{name: "its past is forgotten", lasts: 3 * shortestShed, rate: 50_000, want: []intake{byReceipts, resuming, inFull}},
	))
}

func TestSheddingEndsOnceTheChainNeedsTheValidator(t *testing.T) {
	t.Parallel()
	shed := spell{name: "too slow", lasts: time.Second, trails: 9, rate: 50_000, want: []intake{inFull, byReceipts}}
	playSpells(t, []spell{
		shed, {name: "others fail", lasts: ReviewInterval, trails: 9, rate: 50_000, alone: true, want: []intake{inFull}},
		shed, {name: "the chain halts", lasts: time.Second, trails: 9, rate: 50_000, halted: true, want: []intake{byReceipts, inFull}},
	})
}

func TestSheddingTravelsAsABackoffThatEarlierBuildsRead(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		sent, read Report
		last       byte
	}{
		{Report{Sheds: true, Recovering: true}, Report{Sheds: true}, 16},
		{Report{Backoff: backoffSteps}, Report{Backoff: backoffSteps, Recovering: true}, 17},
		{Report{Backoff: 3}, Report{Backoff: 3}, 6},
	} {
		data := c.sent.Append(nil)
		if read, err := chain.Decode[Report](data); err != nil || *read != c.read || data[len(data)-1] != c.last {
			t.Errorf("%+v was sent as %v, and read as %+v, %v", c.sent, data, read, err)
		}
	}
}
