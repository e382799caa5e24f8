package scenario

import "time"

// Unevenness is the largest share of its time, from 0 to mostUnevenness, that a validator's host
// gives to busy neighbours. A third of that differs from host to host. The rest comes in rare spells.
type Unevenness float64

const mostUnevenness = 0.95

// A host keeps one speed for between ShortestSpell and LongestSpell.
const ShortestSpell, LongestSpell = 200 * time.Millisecond, 800 * time.Millisecond

// Speed returns the share of its time that one of so many validators gets in a spell, given a uniform draw from 0 to 1.
func (u Unevenness) Speed(validator, validators int, draw float64) float64 {
	const stride = 67 // a prime above any network's size, so that neighbours in the rotation differ
	lasting := float64(validator*stride%validators) / float64(validators) / 3
	spell := draw * draw * draw * draw
	return 1 - float64(u)*(lasting+(1-lasting)*spell)
}

// MeanSpeed returns about the mean of Speed over all validators and draws.
func (u Unevenness) MeanSpeed() float64 { return 1 - float64(u)/3 }
