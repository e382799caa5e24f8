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
