package ledger_test

import (
	"encoding/binary"
	"testing"

	"pgregory.net/rapid"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
)

// drawAttempt makes an attempt at one of a few requests, so that most meet others. Some have a bit of their terms changed.
func (m *model) drawAttempt(t *rapid.T, p *chain.Payment) {
	request := chain.Request{Payee: addressOf(2), Amount: 9, Expiry: m.slot.Second()/30*30 + 30, Salt: chain.Salt([]byte(chain.RequestMark + "order"))}
	attempt := chain.Attempt{Payer: p.Payer, Retry: rapid.Uint32Max(2).Draw(t, "retry"), Expiry: max(p.Expiry, 1)}
	switch rapid.SampledFrom([]string{"plain", "lasting", "split", "hold", "printed", "split hold"}).Draw(t, "request") {
	case "lasting":
		request.Since, request.Open, attempt.Extra = max(attempt.Expiry/1000*1000, 1), true, p.Amount/8
		request.Expiry = request.Since + 1000
	case "split":
		request.Parts = chain.ListParts(chain.Part{Payee: addressOf(1), Amount: 2})
	case "hold":
		request.HoldSeconds = 2
	case "split hold":
		request.HoldSeconds, request.Parts = 2, chain.ListParts(chain.Part{Payee: addressOf(1), Amount: 2})
	case "printed":
		request.Expiry, request.Open, attempt.Extra, attempt.Salt = chain.Never, true, p.Amount, chain.Salt{1, byte(attempt.Retry)}
	}
	if !request.IsReusable() {
		request.Nonce[0] = rapid.SampledFrom([]byte{0, 0, 0, 1}).Draw(t, "nonce")
	}
	if rapid.Bool().Draw(t, "by a busy payer") {
		attempt.Payer = addressOf(rapid.SampledFrom([]int{1, someAccounts}).Draw(t, "payer"))
	}
	attempt.Fence = m.drawFence(t, request.FenceKey(attempt.Payer))
	var err error
	if p.Purchase, err = request.Attempt(attempt); err != nil {
		t.Fatal(err)
	}
	if cancellation, err := request.Cancellation(min(attempt.Expiry, request.Expiry), p.Salt); err == nil && seldom(t, "cancelled") {
		if p.Purchase = cancellation; seldom(t, "by a stranger") {
			p.Payer, p.Expiry = rapid.SampledFrom([]chain.Address{attempt.Payer, p.Payer}).Draw(t, "stranger"), attempt.Expiry
		}
	}
	if data := []byte(p.Details.Data()); len(data) > 0 && rapid.IntRange(0, 3).Draw(t, "forged") == 3 {
		data[rapid.IntRange(max(0, len(data)-25), len(data)-1).Draw(t, "byte")] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
		if forged, err := chain.NewDetails(p.Details.Kind(), data); err == nil && request.Parts.IsZero() {
			p.Details = forged
		}
	} else if seldom(t, "unmarked") {
		p.Salt[0]++
	}
}

// drawFence mostly returns the one that stands.
func (m *model) drawFence(t *rapid.T, key chain.RecordKey) chain.Fence {
	record, _ := m.Record(key, m.slot)
	standing := chain.FenceIn(record)
	if !m.version.Rules().FencesDeclines && !seldom(t, "too early") {
		return 0
	}
	return rapid.SampledFrom([]chain.Fence{standing, 0, standing, standing, chain.NoFence, chain.Withdrawal, 7}).Draw(t, "fence")
}

func drawPayoutRow(t *rapid.T, p *chain.Payment) {
	id := chain.PayoutID{rapid.Uint8Max(1).Draw(t, "payout")}
	list := chain.PayoutList{rapid.Uint8Max(1).Draw(t, "list")}
	plan := binary.BigEndian.AppendUint32(list[:], rapid.Uint32Max(2).Draw(t, "found"))
	plan = append(plan, rapid.SampledFrom([][]byte{nil, {0, 1}, {0, 31}, {0, 32}, {255, 255}}).Draw(t, "day")...)
	p.Amount, p.Details = p.Amount/4, rawDetails(t, "payout", []byte{16}, binary.BigEndian.AppendUint32(id[:], rapid.Uint32Max(1).Draw(t, "rank")), plan)
}

func BenchmarkExecuteRequests(b *testing.B) {
	l, receipts := ledger.New(opening(60_000), new(chain.Governance)), plainPayments(60_000, 2500)
	for i := range receipts {
		copy(receipts[i].Salt[:], binary.BigEndian.AppendUint32([]byte(chain.RequestMark), uint32(i)))
	}
	parties, committee := l.Resolve(nil, receipts), &chain.Committee{Protocol: chain.LatestProtocol}
	for b.Loop() {
		l.Execute(l.Base(), committee, now, receipts, parties)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(receipts)), "ns/payment")
}

func TestARequestIsTooOldExactlyIfItCouldHaveBeenPaidWithoutARecord(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		slot := now + chain.Slot(rapid.IntRange(1, 130).Draw(t, "slots after the switch"))
		request := chain.Request{
			Payee: address(3), Amount: 9, Salt: chain.Salt([]byte(chain.RequestMark + "order")), Open: seldom(t, "open"),
			Expiry: slot.Second() + chain.Expiry(rapid.IntRange(1, 60).Draw(t, "life")),
		}
		var before, after story
		first := before.add(request.Attempt(chain.Attempt{Payer: address(1)}))
		second := after.add(request.Attempt(chain.Attempt{Payer: address(2), Retry: rapid.Uint32Max(1).Draw(t, "retry")}))
		l := ledger.New(opening(3), new(chain.Governance))
		layer := l.Execute(l.Base(), &chain.Committee{Protocol: 2}, now, before, nil)
		l.Execute(layer, &chain.Committee{Protocol: chain.LatestProtocol, GuardedFrom: now + 1}, slot, after, nil)
		if (first.Outcome == chain.Paid) == (second.Outcome == chain.Paid) {
			t.Fatalf("before the switch it is %v, and after it %v", first.Outcome, second.Outcome)
		}
	})
}
