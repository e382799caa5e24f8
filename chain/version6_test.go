package chain

import "testing"

func TestVersion6ServesTheClientsOfVersion5(t *testing.T) {
	for version, want := range map[Protocol]Protocol{4: 0, 5: 0, 6: 5, LatestProtocol + 1: 0} {
		if got := version.EarlierClients(); got != want {
			t.Errorf("version %d names the oldest client %d, want %d", version, got, want)
		}
	}
}

func TestAPaymentIsCountedOnlyIfItsIDRulesOutAnEarlierVersion(t *testing.T) {
	const expiry = Expiry(1000)
	purchase, transfer := (&Purchase{Expiry: expiry}).ID(Hash{}), TransferID(Hash{1})
	for _, c := range []struct {
		countedFrom Slot
		payment     ID
		doubted     bool
	}{
		{0, purchase, false}, {expiry.FirstSlot(), purchase, false}, {expiry.FirstSlot() + 1, purchase, true},
		{0, transfer, false}, {1, transfer, true},
	} {
		if got := (&Committee{CountedFrom: c.countedFrom}).mayNotHaveCounted(c.payment); got != c.doubted {
			t.Errorf("%+v gives %v", c, got)
		}
	}
}

func TestASuccessorInheritsWhatItsAncestorsHaveNotCounted(t *testing.T) {
	after := func(parent Genesis, base Header, provenFrom Expiry) Genesis {
		return Genesis{Parent: &ParentChain{Genesis: parent, Base: base, Closed: Closed{From: provenFrom}}}
	}
	base, switched := Header{Seq: 7, Slot: 5000}, Slot(2001)
	ofVersion4 := after(Genesis{}, base, 0)
	for name, c := range map[string]struct {
		successor   Genesis
		least, most Slot
	}{
		"of a chain that began in version 5": {after(Genesis{}, base, 1), 0, 0},
		"of a chain without blocks":          {after(Genesis{}, Header{}, 0), 0, 0},
		"of a chain that ended in version 4": {ofVersion4, 5001, 5001},
		"of a chain that switched":           {after(Genesis{}, base, new(Committee).FirstProven(switched)), switched + 1, switched + 2},
		"of a successor":                     {after(ofVersion4, Header{Seq: 1, Slot: 9000}, 1), 5001, 5001},
	} {
		if got := c.successor.countedFrom(); got < c.least || got > c.most {
			t.Errorf("the successor %s counts from slot %d", name, got)
		}
	}
}
