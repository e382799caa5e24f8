package sim

import (
	"testing"

	"kestrel/chain"
)

func TestOnlyTheEndOfAnEpochExcusesAVoteBehindTheLock(t *testing.T) {
	old, next := &committee{}, &committee{epoch: 1}
	on := func(parent *partial, closes bool, ending *committee) *partial {
		return &partial{Header: chain.Header{Seq: parent.Seq + 1, Closes: closes}, parent: parent, committee: parent.successors(), next: ending}
	}
	closed := on(&partial{committee: old}, true, nil)
	act := on(closed, false, next)
	base, rival := on(act, true, next), on(act, true, next)
	first := on(base, true, nil)
	owed := on(first, false, nil)
	if !base.endsEpochBefore(owed) {
		t.Error("the base is not excused")
	}
	for name, p := range map[string]*partial{"an earlier block": closed, "the act's part": act, "a rival base": rival, "a block of the new epoch": first} {
		if p.endsEpochBefore(owed) {
			t.Errorf("%s is excused", name)
		}
	}
}
