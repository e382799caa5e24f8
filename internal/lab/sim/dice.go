package sim

import (
	"math/rand/v2"
	"time"
)

// dice are the one source of a run's chance.
type dice struct{ *rand.Rand }

func newDice(seed uint64) dice { return dice{rand.New(rand.NewPCG(seed, 0))} }

func (d dice) chance(p float64) bool { return d.Float64() < p }

func (d dice) between(least, most time.Duration) time.Duration {
	return least + time.Duration(d.Int64N(int64(most-least)+1))
}

func pick[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }

// some keeps a few of the choices or many, and at least one.
func some[T any](d dice, choices []T) []T {
	kept, share := []T{pick(d, choices...)}, pick(d, 0.1, 0.2, 0.5)
	for _, choice := range choices {
		if d.chance(share) {
			kept = append(kept, choice)
		}
	}
	return kept
}
