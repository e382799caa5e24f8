package transit_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/transit"
)

func TestEachPaymentGetsOneReplyAndSilenceIsNoRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := transit.NewTable[string](3, time.Second)
		var replies []string
		add := func(key string) bool {
			return table.Add(key, nil, func(acceptance api.Acceptance, err *api.Error) {
				if err == nil {
					replies = append(replies, fmt.Sprintf("%s: lane %d", key, acceptance.Lane))
				} else {
					replies = append(replies, fmt.Sprintf("%s: %s, scope %q", key, err.Data.Reason, err.Data.Scope))
				}
			})
		}
		expect := func(want ...string) {
			t.Helper()
			if !slices.Equal(replies, want) {
				t.Errorf("got %q, want %q", replies, want)
			}
			replies = nil
		}

		add("old")
		time.Sleep(2 * time.Second)
		if !add("answered") || !add("young") || add("one too many") {
			t.Error("the table does not hold exactly three")
		}
		table.Answer("answered", api.Acceptance{Lane: 2}, nil)
		expect("answered: lane 2")
		table.Expire()
		expect(`old: outcome_unknown, scope ""`)
		table.Abandon()
		expect(`young: outcome_unknown, scope ""`)
		for _, late := range []string{"old", "answered", "young", "one too many"} {
			table.Answer(late, api.Acceptance{}, nil)
		}
		expect()
	})
}

// The timeouts grow with the longest hold, so this bounds that too.
func TestASendIsAnsweredAsSoonAsAVerdictIsOwed(t *testing.T) {
	if transit.ForwardTimeout > 2*chain.SlotDuration || transit.SubmitTimeout > 3*chain.SlotDuration {
		t.Errorf("a validator waits for %v, and a read node for %v", transit.ForwardTimeout, transit.SubmitTimeout)
	}
}

// A burst's answers leave their owner together, and can take longer than the patience to pass a connection that was idle.
func TestPaymentsWaitOnWhileSlowAnswersKeepArriving(t *testing.T) {
	const step = 100 * time.Millisecond
	for name, test := range map[string]struct {
		// One answer comes in each step from the first to the last. It is for one of the burst, or for a payment that has just been added.
		first, last int
		ofNewer     bool
		givenUpAt   int
	}{
		"no answer comes":             {givenUpAt: 11},
		"answers keep coming":         {first: 7, last: 29, givenUpAt: 21},
		"answers come, and then stop": {first: 7, last: 12, givenUpAt: 18},
		"only newer ones get answers": {first: 1, last: 29, ofNewer: true, givenUpAt: 11},
	} {
		synctest.Test(t, func(t *testing.T) {
			table, steps := transit.NewTable[int](100, time.Second), 0
			ignore := func(api.Acceptance, *api.Error) {}
			for key := range 30 {
				table.Add(key, nil, ignore)
			}
			for table.Expire() > 0 {
				time.Sleep(step)
				if steps++; steps < test.first || steps > test.last {
					continue
				}
				key := steps
				if test.ofNewer {
					key = -steps
					table.Add(key, nil, ignore)
				}
				table.Answer(key, api.Acceptance{}, nil)
			}
			if steps != test.givenUpAt {
				t.Errorf("%s: the rest were given up after %v", name, time.Duration(steps)*step)
			}
		})
	}
}
