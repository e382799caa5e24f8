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
