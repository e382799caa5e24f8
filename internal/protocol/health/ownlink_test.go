package health

import (
	"testing"
	"time"

	"kestrel/chain"
)

func TestALinkIsThinIfItAloneWasLateAsItsValidatorBeganToTrail(t *testing.T) {
	for name, test := range map[string]struct{ lateBefore, lateAfter, overloaded, isThin bool }{
		"it was late first":       {lateBefore: true, isThin: true},
		"history has filled it":   {lateAfter: true},
		"all lanes were too full": {lateBefore: true, lateAfter: true, overloaded: true},
	} {
		var l OwnLink
		l.review(0, false, test.overloaded, false)
		l.review(time.Second, test.lateBefore, false, false)
		now := time.Second
		for ; now < 3*catchUpTime; now += chain.PartialInterval {
			l.review(now, test.lateAfter, false, true)
		}
		if l.IsThin(now) != test.isThin {
			t.Errorf("%s: thin is %v", name, l.IsThin(now))
		}
	}
}
