package scenario

import (
	"fmt"
	"math/rand/v2"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/history"
)

// recoveryAllowance is the least time between a drawn fault's end and the next one's start.
const recoveryAllowance = 2 * time.Second

// randomActions are the kinds of fault that are drawn. Changing the list changes what every seed stands for.
var randomActions = []Action{Kill, Wipe, Rewind, Pause, Isolate, Delay}

// RandomFaults draws faults for a run of some length. They come one at a time and are all
// undone. Only faults that keep their disks strike a majority, which is as far as the promises go.
func RandomFaults(seed uint64, s *Scenario, length time.Duration) []Fault {
	random := rand.New(rand.NewPCG(seed, 1))
	between := func(low, high time.Duration) Duration {
		return Duration((low + time.Duration(random.Int64N(int64(high-low)))).Round(10 * time.Millisecond))
	}
	var faults []Fault
	for at := between(time.Second, 2*time.Second); ; {
		lasts := between(200*time.Millisecond, 3*time.Second)
		if time.Duration(at+lasts) > length {
			return faults
		}
		fault := Fault{At: at, Do: randomActions[random.IntN(len(randomActions))], For: &lasts}
		fault.Target = randomTarget(random, s, fault.Do)
		if fault.Do == Delay {
			fault.By = history.Offset(between(20*time.Millisecond, 300*time.Millisecond))
		}
		if random.IntN(2) == 0 {
			fault.AfterPartial = 1 + random.IntN(chain.PartialsPerBlock)
		}
		if fault.Target != "" {
			faults = append(faults, fault)
			at += lasts + between(recoveryAllowance, 2*recoveryAllowance)
		}
	}
}

// randomTarget returns no target if the one that it drew does not suit the network and the action.
func randomTarget(random *rand.Rand, s *Scenario, do Action) Target {
	some := func(group string, size, most int) Target {
		count := 1 + random.IntN(most)
		first := random.IntN(size - count + 1)
		return Target(fmt.Sprintf("%s:%d-%d", group, first, first+count-1))
	}
	minority := (s.Validators - 1) / 2
	switch kind := random.IntN(10); {
	case kind < 2 && s.Readers > 0:
		return some(groupReaders, s.Readers, (s.Readers+1)/2)
	case kind == 2 && do != Wipe && do != Rewind:
		return some(groupValidators, s.Validators, s.Validators)
	case minority == 0:
		return ""
	case kind < 5:
		return some(groupValidators, s.Validators, minority)
	case kind < 7:
		return groupProposer
	case kind < 8:
		return groupNextProposer
	}
	return Target(fmt.Sprintf("%s+%d", groupProposer, random.IntN(minority)))
}
