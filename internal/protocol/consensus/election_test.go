package consensus

import (
	"slices"
	"testing"

	"kestrel/chain"
	"kestrel/internal/protocol/raftlog"
)

// campaigners holds every validator's election, and returns those who find that it is theirs.
func campaigners(round, lastGood chain.Round, stances []stance) (chosen []chain.Validator) {
	for self := range chain.Validator(len(stances)) {
		e := election{round: round, seats: len(stances), self: self, own: stances[self]}
		for v := range chain.Validator(len(stances)) {
			if v != self {
				e.add(v, &stances[v], true)
			}
		}
		if e.isOurs(len(stances)/2+1, lastGood) {
			chosen = append(chosen, self)
		}
	}
	return chosen
}

func TestExactlyOneValidatorFindsThatAnElectionIsItsOwn(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		round  chain.Round
		change func(s []stance)
		want   []chain.Validator
	}{
		"the next in the rotation":        {11, func([]stance) {}, []chain.Validator{1}},
		"the round turns the rotation":    {12, func([]stance) {}, []chain.Validator{2}},
		"the unfit come last":             {11, func(s []stance) { s[1].fit = false }, []chain.Validator{2}},
		"the longest log, even if unfit":  {11, func(s []stance) { s[4].last.Index, s[4].fit = 8, false }, []chain.Validator{4}},
		"the runner-up after three tries": {13, func(s []stance) { s[0].last.Index = 8 }, []chain.Validator{3}},
		"nobody without a majority":       {11, func(s []stance) { s[1].fence, s[2].fence, s[3].fence, s[4].fence = 0, 0, 12, 12 }, nil},
	} {
		last := raftlog.Place{Term: chain.Round(10).Term(0), Index: 7}
		stances := slices.Repeat([]stance{{promises: promises{last: last}, fence: 1, fit: true}}, 5)
		test.change(stances)
		if got := campaigners(test.round, 10, stances); !slices.Equal(got, test.want) {
			t.Errorf("%s: validators %v campaign, want %v", name, got, test.want)
		}
	}
}

func TestARoundIsHopelessOnlyOnAMajoritysWord(t *testing.T) {
	t.Parallel()
	const round chain.Round = 10
	voter := stance{promises: promises{term: round.Start(), trust: diskRejoined}}
	stalled, fenced, late := voter, voter, voter
	stalled.stalled, fenced.fence, late.stalled, late.term = true, round+1, true, (round - 1).Start()
	for name, test := range map[string]struct {
		stances        []stance
		heardAll, want bool
	}{
		"a majority has stalled":          {[]stance{stalled, stalled}, false, true},
		"one is in an earlier round":      {[]stance{stalled, late, voter}, true, false},
		"it needs one that has restarted": {[]stance{voter, fenced}, true, true},
		"another voter may yet be heard":  {[]stance{voter, fenced}, false, false},
	} {
		poll := roundPoll{round: round}
		for i := range test.stances {
			poll.add(&test.stances[i])
		}
		if poll.hopeless(2, test.heardAll) != test.want {
			t.Errorf("%s: hopeless is %v", name, !test.want)
		}
	}
}
