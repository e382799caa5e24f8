package sim

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestSealsHoldInStormsAndForks(t *testing.T) {
	t.Parallel()
	for weather, moments := range map[Weather][]Moment{stormySeals: {Sealed, HandedOver}, stormyTwins: {SealedInFork, Convicted, KeptSeals}} {
		summary := Sweep(t.Context(), weather, 1, 24, 1)
		for _, failure := range summary.Failures {
			t.Errorf("%s: %v", weather, failure.Violation)
		}
		for _, moment := range moments {
			if summary.Reached[moment] == 0 {
				t.Errorf("%s never reached the moment %q", weather, moment)
			}
		}
	}
}

// twinSizes returns 7 validators, or 40 if asked, which takes twenty times as long, and how many of them seals withstand.
func twinSizes() (size, tolerated int) {
	if os.Getenv("KESTREL_TEST_FORTY") != "" {
		return 40, 13
	}
	return 7, 2
}

func runTwins(seed uint64) Result {
	d := newDice(seed)
	size, tolerated := twinSizes()
	p := withTwins(d, size, tolerated)
	p.faults = []fault{(*world).crashReader}
	w := newPlannedWorld(d, p, false, nil)
	return w.play(seed, w.run)
}

func TestUnderAThirdOfTheKeysCanRunTwiceAndSealOneHistory(t *testing.T) {
	t.Parallel()
	const seeds = 8
	sealedInFork := 0 // About one run in ten seals nothing while it is forked.
	for seed := uint64(1); seed <= seeds; seed++ {
		result := runTwins(seed)
		if result.Violation != nil {
			t.Error(result.Violation)
		}
		sealedInFork += min(1, result.Reached[SealedInFork])
	}
	if sealedInFork < seeds/2 {
		t.Errorf("only %d of %d runs sealed a block during their fork", sealedInFork, seeds)
	}
}

// Each side has a supermajority, and the operators leave both running until the storm is over.
func TestOneKeyMoreSealsTwo(t *testing.T) {
	t.Parallel()
	size, tolerated := twinSizes()
	for seed := uint64(1); seed <= 8; seed++ {
		d := newDice(seed)
		p := withTwins(d, size, tolerated+1)
		p.faults = []fault{(*world).crashReader}
		p.story = func(w *world) {
			w.ending = &ending{w: w}
			w.after(w.healAt/3, func() { w.runKeysTwice(w.validators[0], tolerated+1, supermajorityOf(size), w.healAt-w.now-ms) })
		}
		w := newPlannedWorld(d, p, false, nil)
		if result := w.play(seed, w.run); result.Violation == nil || !strings.Contains(result.Violation.Error(), "are sealed") {
			t.Errorf("seed %d: the violation is %v", seed, result.Violation)
		}
	}
}

// An honest validator helps one side to seal, loses its disk or its whole host, and rejoins on the other, which then has a supermajority too.
func TestALostDiskBesideKeysThatRunTwiceSealsNoSecondHistory(t *testing.T) {
	t.Parallel()
	size, tolerated := twinSizes()
	for seed := uint64(1); seed <= 8; seed++ {
		d := newDice(seed)
		p := withTwins(d, size, tolerated)
		p.faults, p.healAt = []fault{(*world).crashReader}, 15*time.Second
		p.story = func(w *world) {
			w.ending = &ending{w: w}
			w.after(3*time.Second, func() { w.runKeysTwice(w.validators[0], tolerated, supermajorityOf(size), w.healAt-w.now-ms) })
			w.after(6*time.Second, func() { w.loseDiskAndChangeSides(seed%2 == 0) })
		}
		w := newPlannedWorld(d, p, false, nil)
		if result := w.play(seed, w.run); result.Violation != nil || result.Reached[SealedInFork] == 0 {
			t.Errorf("seed %d seals %d blocks in its fork: %v", seed, result.Reached[SealedInFork], result.Violation)
		}
	}
}

func (w *world) loseDiskAndChangeSides(wholeHost bool) {
	s := &w.split
	v := w.validators[slices.IndexFunc(w.validators, func(v *validator) bool { return s.twins[v.index] == nil && !slices.Contains(s.far, v) })]
	w.reboot(v, 100*ms)
	if v.wipe(); wholeHost {
		v.records = records{}
	}
	s.far = append(s.far, v)
}

const sealerFile = "internal/protocol/seal/sealer.go"

var sealPlants = []plant{
	{"a seal by a majority", "too few have", []edit{{"chain/seal.go", "c.members*2/3 + 1", "c.members/2 + 1"}}},
	{"a signature before its sync", "before its disk allows", []edit{{sealerFile, "s.wanted = append(s.wanted, a)", "s.durable = append(s.durable, a)"}}},
	{"an export that ignores pledges", "which is sealed", []edit{{"internal/protocol/successor/seals.go", "return checkPledges(s.find, []Report{s.report()}, reports)", "return nil"}}},
}

func TestPlantedBugsInSealsAreFound(t *testing.T) {
	t.Parallel()
	findPlants(t, stormyTwins, 100, sealPlants)
}
