package health

import (
	"slices"
	"testing"
	"time"

	"kestrel/chain"
)

// A backoffRun is a backoff beside a chain that locks on every beat, unless it has halted.
type backoffRun struct {
	backoff
	now    time.Duration
	halted bool
}

// run repeats a reading for a time, and returns the steps that the backoff has gone through.
func (b *backoffRun) run(d time.Duration, r linkReading) (steps []uint8) {
	for end := b.now + d; b.now < end; b.now += ReviewInterval {
		if !b.halted {
			r.locked = 1 + uint64(b.now/chain.PartialInterval)
		}
		b.update(b.now, r)
		steps = append(steps, b.steps)
	}
	return slices.Compact(steps)
}

func TestABackoffFollowsTheRoomOnTheLink(t *testing.T) {
	t.Parallel()
	var b backoffRun
	flooded := linkReading{late: true, queue: FullLink, headAge: chain.SlotDuration}
	for _, spell := range []struct {
		name    string
		lasts   time.Duration
		reading linkReading
		halted  bool
		want    []uint8
	}{
		{"a burst that the validator keeps up with", time.Second, linkReading{late: true, queue: FullLink}, false, []uint8{0}},
		{"behind for another reason", time.Second, linkReading{headAge: time.Second}, false, []uint8{0}},
		{"catching up after a stop", time.Second, linkReading{late: true, headAge: time.Minute}, false, []uint8{0}},
		{"calm", time.Second, linkReading{}, false, []uint8{0}},
		{"every link may have become slower", newsOfOthers - ReviewInterval, flooded, false, []uint8{0}},
		{"a moment of calm", ReviewInterval, linkReading{}, false, []uint8{0}},
		{"the link shrinks", time.Second, flooded, false, []uint8{0, 8}},
		{"others use the link", 5 * time.Second, linkReading{queue: 2 * Jitter}, false, []uint8{8}},
		{"history is on its way", time.Second, linkReading{headAge: 3 * time.Second}, false, []uint8{8}},
		{"a trial meets a small queue", 2 * backoffStepTime, linkReading{queue: 2 * Jitter}, false, []uint8{7, 6}},
		{"and then a long one", ReviewInterval, linkReading{late: true, queue: FullLink}, false, []uint8{8}},
		{"the link widens", 2 * time.Second, linkReading{}, false, []uint8{8, 7, 5, 0}},
		{"it shrinks again", time.Second, flooded, false, []uint8{0, 8}},
		{"the chain needs the validator", time.Second, flooded, true, []uint8{8, 0}},
	} {
		b.halted = spell.halted
		if got := b.run(spell.lasts, spell.reading); !slices.Equal(got, spell.want) {
			t.Fatalf("%s: it does without %v eighths, want %v", spell.name, got, spell.want)
		}
	}
}
