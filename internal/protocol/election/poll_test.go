package election

import (
	"slices"
	"testing"

	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/raftlog"
)

// campaigners makes every validator's ranking, and returns those who find that the round is theirs.
func campaigners(round, lastGood chain.Round, states []State) (chosen []chain.Validator) {
	for self := range chain.Validator(len(states)) {
		r := ranking{round: round, seats: len(states), self: self, own: states[self]}
		for v := range chain.Validator(len(states)) {
			if v != self {
				r.add(v, &states[v], true)
			}
		}
		if r.isOurs(len(states)/2+1, lastGood) {
			chosen = append(chosen, self)
		}
	}
	return chosen
}

func TestExactlyOneValidatorFindsThatAnElectionIsItsOwn(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		round  chain.Round
		change func(s []State)
		want   []chain.Validator
	}{
		"the next in the rotation":        {11, func([]State) {}, []chain.Validator{1}},
		"the round turns the rotation":    {12, func([]State) {}, []chain.Validator{2}},
		"the unfit come last":             {11, func(s []State) { s[1].Fit = false }, []chain.Validator{2}},
		"the longest log, even if unfit":  {11, func(s []State) { s[4].Last.Index, s[4].Fit = 8, false }, []chain.Validator{4}},
		"the runner-up after three tries": {13, func(s []State) { s[0].Last.Index = 8 }, []chain.Validator{3}},
		"nobody without a majority":       {11, func(s []State) { s[1].Fence, s[2].Fence, s[3].Fence, s[4].Fence = 0, 0, 12, 12 }, nil},
	} {
		last := raftlog.Place{Term: chain.Round(10).Term(0), Index: 7}
		states := slices.Repeat([]State{{HardState: chainlog.HardState{Last: last}, Fence: 1, Fit: true}}, 5)
		test.change(states)
		if got := campaigners(test.round, 10, states); !slices.Equal(got, test.want) {
			t.Errorf("%s: validators %v campaign, want %v", name, got, test.want)
		}
	}
}

func TestARoundIsHopelessOnlyOnAMajoritysWord(t *testing.T) {
	t.Parallel()
	const round chain.Round = 10
	voter := State{HardState: chainlog.HardState{Term: round.Start(), Trust: chainlog.DiskRejoined}}
	stalled, fenced, late := voter, voter, voter
	stalled.Stalled, fenced.Fence, late.Stalled, late.Term = true, round+1, true, (round - 1).Start()
	for name, test := range map[string]struct {
		states         []State
		heardAll, want bool
	}{
		"a majority has stalled":          {[]State{stalled, stalled}, false, true},
		"one is in an earlier round":      {[]State{stalled, late, voter}, true, false},
		"it needs one that has restarted": {[]State{voter, fenced}, true, true},
		"another voter may yet be heard":  {[]State{voter, fenced}, false, false},
	} {
		poll := roundPoll{round: round}
		for i := range test.states {
			poll.add(&test.states[i])
		}
		if poll.hopeless(2, test.heardAll) != test.want {
			t.Errorf("%s: hopeless is %v", name, !test.want)
		}
	}
}

// Two of five validators have no fence, and the round is the runner-up's.
func TestNoRoundGoesToARunnerUpThatCannotWin(t *testing.T) {
	t.Parallel()
	for indexes, want := range map[[3]uint64]chain.Validator{{8, 7, 7}: 0, {7, 8, 8}: 2, {7, 7, 7}: 1} {
		states := make([]State, 5)
		for v, index := range indexes {
			states[v] = State{HardState: chainlog.HardState{Last: raftlog.Place{Term: chain.Round(10).Term(0), Index: index}}, Fence: 1, Fit: true}
		}
		if got := campaigners(13, 10, states); !slices.Equal(got, []chain.Validator{want}) {
			t.Errorf("with logs that end at %v, validators %v campaign, want %d", indexes, got, want)
		}
	}
}
