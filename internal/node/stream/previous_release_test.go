package stream

import (
	"testing"

	"kestrel/api"
	"kestrel/chain"
)

func TestAnOldIndexStopsAtNewKindsAndAnOldTillNeverDoes(t *testing.T) {
	shop := chain.Address{1}
	plain := chain.Purchase{Payer: chain.Address{2}, Payee: shop, Amount: 5, Expiry: 100, Reference: "order"}
	capture, err := chain.Purchase{Payer: shop, Payee: shop, Amount: 5, Expiry: 100}.WithCapture(chain.Capture{Hold: plain.ID(chain.Hash{}), From: plain.Payer})
	if err != nil {
		t.Fatal(err)
	}
	request := chain.Request{Payee: shop, Amount: 5, Expiry: 100, Open: true}
	copy(request.Salt[:], chain.RequestMark)
	tip, err := request.Attempt(chain.Attempt{Payer: plain.Payer})
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		from, at        uint64
		newChain, stops bool
	}{
		"an index that skips the past":          {0, 80, false, true},
		"an index":                              {1, 80, false, true},
		"a till":                                {70, 80, false, false},
		"a till in the first minute":            {1, 80, true, false},
		"an index from then, two minutes later": {1, 1200, true, true},
	} {
		for kind, r := range map[string]chain.Receipt{
			"plain": {Purchase: plain}, "capture": {Purchase: capture}, "tip": {Purchase: tip}, "freeze": {Act: &chain.Act{Change: &chain.Freeze{}}},
		} {
			for _, moves := range []bool{false, true} {
				old := subscribeOld(t, &Subscriber{PreviousRelease: true, AfterSwitch: true, NewChain: test.newChain}, test.from, moves)
				old.isStoppedBy(max(test.from, 1), 0)
				r.Outcome = chain.Paid
				if stopped := old.isStoppedBy(test.at, 0, r); stopped != (test.stops && kind != "plain") {
					t.Errorf("%s (changing nodes: %v) at a %s: stopped is %v", name, moves, kind, stopped)
				}
			}
		}
	}
	if cursor := subscribeOld(t, &Subscriber{PreviousRelease: true}, 70, false).till.marked("AQID"); cursor != "AQID" {
		t.Errorf("before the switch, an old node would refuse the cursor %q", cursor)
	}
}

// An oldFollower reads one account with signatures. If it moves, it resumes from its cursor after every event.
type oldFollower struct {
	t      *testing.T
	client *Subscriber
	moves  bool
	filter *filter
	till   *previousTill
}

func subscribeOld(t *testing.T, client *Subscriber, from uint64, moves bool) *oldFollower {
	f := &oldFollower{t: t, client: client, moves: moves}
	f.open(api.SubscribeParams{FromSeq: from})
	return f
}

func (f *oldFollower) open(p api.SubscribeParams) {
	p.Accounts, p.Signed = []chain.Address{{1}}, true
	f.filter, _ = newFilter(&p, f.client)
	f.till = tillOf(&p, f.client)
}

func (f *oldFollower) isStoppedBy(seq uint64, slot chain.Slot, receipts ...chain.Receipt) bool {
	frame := &chain.Frame{Receipts: receipts}
	frame.Header.Seq, frame.Header.Slot = seq, slot
	n := &notice{event: api.Event{Type: api.EventPartial, Header: &frame.Header, Cursor: "AQID"}}
	matches := func() []match { return []match{{frame: frame}}[:len(receipts)] }
	if f.filter.misread(matches) != nil || f.till.check(n, matches) != nil {
		return true
	}
	event, err := decodeBody(f.till.markedIn(n.bare(false), "AQID"))
	if err != nil || unmarked(event.Cursor) != "AQID" {
		f.t.Fatalf("the cursor is %q: %v", event.Cursor, err)
	} else if f.moves {
		f.open(api.SubscribeParams{Cursor: event.Cursor})
	}
	return false
}

func TestAnOldTillNeverSeesTheExpiryOfARequestThatASecondAttemptPaid(t *testing.T) {
	request := chain.Request{Payee: chain.Address{1}, Amount: 5, Expiry: 1000}
	copy(request.Salt[:], chain.RequestMark)
	first, last := request.FirstSlot(), request.Expiry.LastSlot()
	for name, test := range map[string]struct {
		retry       uint32
		outcome     chain.Outcome
		isNew       bool
		begin, want chain.Slot
	}{
		"a second attempt":                {1, chain.Paid, false, first, last},
		"a first attempt":                 {0, chain.Paid, false, first, 0},
		"a second decline":                {1, chain.Declined, false, first, 0},
		"a new client":                    {1, chain.Paid, true, first, 0},
		"a till whose request ends later": {1, chain.Paid, false, first + 2, 0},
	} {
		purchase, err := request.Attempt(chain.Attempt{Payer: chain.Address{2}, Retry: test.retry})
		if err != nil {
			t.Fatal(err)
		}
		receipts := map[chain.Slot][]chain.Receipt{first + 40: {{Purchase: purchase, Outcome: test.outcome}}}
		for _, moves := range []bool{false, true} {
			till, ended := subscribeOld(t, &Subscriber{KnowsRetries: test.isNew, AfterSwitch: true}, 70, moves), chain.Slot(0)
			for slot := test.begin; slot < last+10 && ended == 0; slot++ {
				if till.isStoppedBy(70+5*uint64(slot-test.begin), slot, receipts[slot]...) {
					ended = slot
				}
			}
			if ended != test.want {
				t.Errorf("%s (changing nodes: %v): the stream ended in slot %d, not %d", name, moves, ended, test.want)
			}
		}
	}
}
