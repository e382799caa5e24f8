package chain

import "kestrel/chain/internal/wide"

// A hint is a by-product of checking a P-256 signature, which makes every later check a third as dear.
// A lane's owner finds the hints, and sends them after its sub-block. They are in no id, and are neither signed nor stored.
// Nobody has to trust them: a hint that is false or missing costs time, and changes no verdict.

// VerifyPayments reports for each payment whether [Payment.Verify] holds. The batch must be empty, and is so again afterwards.
// Where it finds a payment's hint, it puts a copy with that hint in the payment's place.
func (b *Batch) VerifyPayments(payments []*Payment) []bool {
	defer b.reset()
	for _, p := range payments {
		p.AddTo(b)
		b.EndItem()
	}
	good := b.verdicts()
	hinted := make([]Payment, len(b.unhinted.items))
	for i, item := range b.unhinted.items {
		hinted[i] = *payments[item]
		hinted[i].hint, payments[item] = b.unhinted.signatures[i].Hint, &hinted[i]
	}
	return good
}

func (p *Payment) takesHint() bool { return p.Scheme().endorsed }

// AppendHints appends a byte for each payment of a P-256 key, or nothing if none has a hint.
func (s *SubBlock) AppendHints(b []byte) []byte {
	all, some := b, false
	for i := range s.Payments {
		if p := &s.Payments[i]; p.takesHint() {
			all, some = append(all, byte(p.hint)), some || p.hint != wide.NoHint
		}
	}
	if some {
		return all
	}
	return b
}

// ReadHints reads what AppendHints wrote, which must be the last thing that the decoder has.
func (s *SubBlock) ReadHints(d *Decoder) {
	if !d.More() {
		return
	}
	for i := range s.Payments {
		if p := &s.Payments[i]; p.takesHint() {
			p.hint = wide.Hint(d.Uint8())
			d.Require(p.hint <= wide.OddY, "unknown hint")
		}
	}
}
