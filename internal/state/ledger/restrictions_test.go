package ledger_test

import (
	"testing"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
)

// seizeAfterCancellations freezes a shop, has it cancel links in each of several partial blocks, and returns the receipt of a seizure of most of its money.
// An honest lane leaves out what the restrictions forbid.
func seizeAfterCancellations(version chain.Protocol, honestLane bool) chain.Receipt {
	officers := []chain.PrivateKey{operator, issuer}
	l := ledger.New(opening(3).Crowded(1<<32), &chain.Governance{Reserve: 10, Compliance: []chain.PublicKey{operator.Public(), issuer.Public()}})
	f := &fenceTale{ledger: l, layers: []*ledger.Layer{l.Base()}, version: version, slot: now}
	enact := func(version uint64, change chain.Change) chain.Receipt {
		act := &chain.Act{Version: version, Deadline: storyExpiry, Change: change}
		for _, key := range officers {
			act.Approve(key)
		}
		return f.execute(act.Payment(0, storyExpiry).Unexecuted())
	}
	order := chain.Case{Account: shop, Reference: "1"}
	enact(0, &chain.Freeze{Case: order})
	for range 150 {
		link := requestOfSort("link")
		link.Amount += chain.Amount(f.signed)
		cancellation := f.cancel(link)
		if !honestLane || chain.CheckRestrictions(l.StateAfter(f.top()), &chain.Receipt{Purchase: cancellation}, f.slot.Second(), &chain.Committee{Protocol: f.version}) == nil {
			f.send(cancellation)
		}
	}
	return enact(1, &chain.Seize{Case: order, To: customer, Amount: 80})
}

func TestAFrozenAccountKeepsAtMostTwoReservesFromASeizure(t *testing.T) {
	if seizure := seizeAfterCancellations(5, true); seizure.Outcome != chain.Paid {
		t.Errorf("the seizure is %v: %v", seizure.Outcome, seizure.Reason)
	}
}

func TestFromVersion6NoLaneHelpsAFrozenAccountBeyondASeizure(t *testing.T) {
	for version, want := range map[chain.Protocol]chain.Reason{5: chain.StorageReserve, 6: 0} {
		if seizure := seizeAfterCancellations(version, false); seizure.Reason != want || !seizure.Outcome.Settles() {
			t.Errorf("in version %d the seizure is %v: %v", version, seizure.Outcome, seizure.Reason)
		}
	}
}
