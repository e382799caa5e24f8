package chain

import (
	"cmp"

	"kestrel/chain/internal/wide"
)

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
	findRoots(payments)
	return good
}

func findRoots(payments []*Payment) {
	if !wide.Verifies {
		return
	}
	signed, hinted := make([]wide.Signed, len(payments)), make([]Payment, len(payments))
	for i, p := range payments {
		signed[i].Key, signed[i].Signature = p.Key, p.Signature
	}
	verifier := wideVerifiers.Get().(*wide.Verifier)
	defer wideVerifiers.Put(verifier)
	roots := verifier.FindRoots(make([]wide.Roots, 0, len(payments)), signed)
	for i, p := range payments {
		hinted[i] = *p
		hinted[i].roots, payments[i] = &roots[i], &hinted[i]
	}
}

// AppendRoots appends a hint of 32 bytes for each payment's Ed25519 signature, if the first has one.
func (s *SubBlock) AppendRoots(b []byte) []byte {
	for i := 0; i < len(s.Payments) && s.Payments[0].roots != nil; i++ {
		b = append(b, cmp.Or(s.Payments[i].roots, new(wide.Roots))[:]...)
	}
	return b
}

// readRoots reads those, if they are there. They come last, and other hints are too short to pass for them.
func (s *SubBlock) readRoots(d *Decoder) {
	if at := len(d.rest) - len(s.Payments)*len(wide.Roots{}); at >= 0 {
		for i := range s.Payments {
			s.Payments[i].roots = (*wide.Roots)(d.rest[at+i*len(wide.Roots{}):])
		}
		d.rest = d.rest[:at]
	}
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
	if s.readRoots(d); !d.More() {
		return
	}
	for i := range s.Payments {
		if p := &s.Payments[i]; p.takesHint() {
			p.hint = wide.Hint(d.Uint8())
			d.Require(p.hint <= wide.OddY, "unknown hint")
		}
	}
}
