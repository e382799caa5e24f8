package ledger_test

import (
	"encoding/binary"
	"encoding/json"
	"slices"

	"pgregory.net/rapid"

	"kestrel/chain"
)

// rawDetails lets the model send terms that the constructors would refuse.
func rawDetails(t *rapid.T, kind string, raw ...[]byte) (details chain.Details) {
	text, _ := json.Marshal(chain.DetailsJSON{Kind: kind, Raw: slices.Concat(raw...)})
	if err := json.Unmarshal(text, &details); err != nil {
		t.Fatal(err)
	}
	return details
}

func rawParts(parts []chain.Part) []byte {
	b := []byte{byte(len(parts))}
	for _, part := range parts {
		b = binary.BigEndian.AppendUint64(append(b, part.Payee[:]...), uint64(part.Amount))
	}
	return b
}

func seldom(t *rapid.T, label string) bool { return rapid.IntRange(0, 11).Draw(t, label) == 11 }

func drawParts(t *rapid.T, least int, p *chain.Payment, account func(string) chain.Address) (parts []chain.Part) {
	for range rapid.IntRange(least, 2).Draw(t, "parts") {
		parts = append(parts, chain.Part{Payee: account("part's payee"), Amount: p.Amount / chain.Amount(rapid.IntRange(2, 9).Draw(t, "divisor"))})
	}
	return parts
}

func drawSale(t *rapid.T, p *chain.Payment, account func(string) chain.Address) {
	p.Details = rawDetails(t, "sale", []byte{1, 1}, rawParts(drawParts(t, 1, p, account)))
}

func (m *model) drawHold(t *rapid.T, p *chain.Payment, account func(string) chain.Address) {
	raw := []byte{2, 2}
	if parts := drawParts(t, 0, p, account); len(parts) > 0 {
		raw = append([]byte{2, 3}, rawParts(parts)...)
	}
	until := m.slot.Second() + rapid.SampledFrom([]chain.Expiry{40, 2, 1000, 1, 0, 40 * 86400}).Draw(t, "seconds held")
	raw = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(raw, uint32(until)), uint64(p.Amount))
	if p.Details = rawDetails(t, "hold", raw); !seldom(t, "has an amount") {
		p.Amount = 0
	}
}

// drawCapture makes a capture or a release. It is mostly of a hold that was placed, and sometimes of one that is still to come.
func (m *model) drawCapture(t *rapid.T, p *chain.Payment, account func(string) chain.Address) {
	hold := chain.Hold{ID: p.Purchase.ID(p.Chain), Payer: p.Payer, Payee: p.Payee}
	if len(m.holds) > 0 && !seldom(t, "overtakes") {
		hold = m.holds[len(m.holds)-1-rapid.IntRange(0, len(m.holds)-1).Draw(t, "hold")]
		p.Amount = hold.Amount / chain.Amount(rapid.IntRange(1, 4).Draw(t, "divisor"))
		if record, open := m.Record(chain.HoldKey(hold.ID), m.slot); open && !seldom(t, "out of date") {
			hold, _ = chain.ReadHold(record)
			p.Amount = rapid.SampledFrom([]chain.Amount{p.Amount, p.Amount, hold.Held - 1, hold.Held, 1}).Draw(t, "taken")
		}
	}
	if p.Payer, p.Payee = hold.Payee, hold.Payee; seldom(t, "by a stranger") {
		p.Payer = account("stranger")
		p.Payee = rapid.SampledFrom([]chain.Address{p.Payer, p.Payee}).Draw(t, "to")
	}
	if seldom(t, "from another") {
		hold.Payer = account("other")
	}
	var fence []byte
	if named := m.drawFence(t, chain.HoldFenceKey(hold.ID, p.Payer)); named != 0 {
		fence = binary.BigEndian.AppendUint32(nil, uint32(named))
	}
	if rapid.IntRange(0, 4).Draw(t, "release") == 4 {
		p.Amount, p.Details = 0, rawDetails(t, "release", []byte{4}, hold.ID[:], hold.Payer[:], fence)
		return
	}
	parts := hold.PartsOf(p.Amount)
	if seldom(t, "other parts") {
		parts = drawParts(t, 0, p, account)
	}
	for _, part := range parts {
		p.Amount -= part.Amount
	}
	if fence != nil {
		fence = binary.BigEndian.AppendUint64(fence, uint64(rapid.SampledFrom([]chain.Amount{0, hold.Held, hold.Held, 1}).Draw(t, "believed held")))
	}
	p.Reference = rapid.SampledFrom([]string{"a", "b", "c", ""}).Draw(t, "reference")
	flags := rapid.SampledFrom([]byte{1, 0}).Draw(t, "keep open") + 2*rapid.ByteMax(byte(len(parts))).Draw(t, "raised")
	p.Details = rawDetails(t, "capture", []byte{3}, hold.ID[:], hold.Payer[:], []byte{flags}, rawParts(parts), fence)
}

func (m *model) noteHold(p *chain.Payment, outcome chain.Outcome) {
	if p.IsHold() && outcome == chain.Paid {
		m.holds = append(slices.Clip(m.holds), chain.Hold{ID: p.ID, Payer: p.Payer, Payee: p.Payee, Amount: p.Total(), Held: p.Total(), Parts: p.Sale().Parts})
	}
}
