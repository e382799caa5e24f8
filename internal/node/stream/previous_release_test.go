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
	subscribe := func(p api.SubscribeParams, afterSwitch bool) *filter {
		p.Accounts, p.Signed = []chain.Address{shop}, true
		f, _ := newFilter(&p, &Subscriber{PreviousRelease: true, AfterSwitch: afterSwitch})
		return f
	}
	cursorOf := func(f *filter) api.Cursor {
		event, err := decodeBody((&notice{event: api.Event{Type: api.EventHeartbeat, Cursor: "AQID"}}).body(f, nil))
		if err != nil || unmarked(event.Cursor) != "AQID" {
			t.Fatalf("the cursor is %q: %v", event.Cursor, err)
		}
		return event.Cursor
	}
	for from, isIndex := range map[uint64]bool{0: true, 1: true, 70: false} {
		first := subscribe(api.SubscribeParams{FromSeq: from}, true)
		for _, f := range []*filter{first, subscribe(api.SubscribeParams{Cursor: cursorOf(first)}, true)} {
			for name, r := range map[string]chain.Receipt{
				"plain": {Purchase: plain}, "capture": {Purchase: capture}, "tip": {Purchase: tip}, "freeze": {Act: &chain.Act{Change: &chain.Freeze{}}},
			} {
				r.Outcome = chain.Paid
				stop := f.misread(func() []match { return []match{{frame: &chain.Frame{Receipts: []chain.Receipt{r}}}} })
				if (stop != nil) != (isIndex && name != "plain") {
					t.Errorf("from seq %d (resumed: %v), a %s gives %v", from, f != first, name, stop)
				}
			}
		}
	}
	fromTheStart := api.SubscribeParams{FromSeq: 1, Accounts: []chain.Address{shop}, Signed: true}
	if identify(&fromTheStart, &Subscriber{PreviousRelease: true, AfterSwitch: true, NewChain: true}) != previousTill {
		t.Error("in a chain's first minute, a till was taken for an index")
	}
	if cursor := cursorOf(subscribe(api.SubscribeParams{FromSeq: 70}, false)); cursor != "AQID" {
		t.Errorf("an old node would refuse the cursor %q", cursor)
	}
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
		guard := guardFor(&api.SubscribeParams{FromSeq: 70, Accounts: []chain.Address{request.Payee}, Signed: true}, &Subscriber{KnowsRetries: test.isNew})
		purchase, err := request.Attempt(chain.Attempt{Payer: chain.Address{2}, Retry: test.retry})
		if err != nil {
			t.Fatal(err)
		}
		var ended chain.Slot
		for slot := test.begin; slot < last+10 && ended == 0; slot++ {
			frame := new(chain.Frame)
			frame.Header.Seq, frame.Header.Slot = 70+5*uint64(slot-test.begin), slot
			var matches []match
			if slot == first+40 {
				frame.Receipts, matches = []chain.Receipt{{Purchase: purchase, Outcome: test.outcome}}, []match{{frame: frame}}
			}
			if guard.check(&notice{event: api.Event{Type: api.EventPartial, Header: &frame.Header}}, func() []match { return matches }) != nil {
				ended = slot
			}
		}
		if ended != test.want {
			t.Errorf("%s: the stream ended in slot %d, not %d", name, ended, test.want)
		}
	}
}
