package chain

import (
	"crypto/sha256"

	"kestrel/chain/internal/wide"
)

// A p256List holds the P-256 signatures of a batch, and which item each belongs to.
type p256List struct {
	signatures []wide.P256Signed
	items      []int
}

// fewestHinted is how many signatures with hints are cheaper to check by one equation than each in its lane.
const fewestHinted = 9

func (l *p256List) emptied() p256List { return p256List{l.signatures[:0], l.items[:0]} }

// addP256 is the batch's [P256Key.Verify].
func (b *Batch) addP256(key *P256Key, message []byte, signature *P256Signature, hint wide.Hint) {
	const uncompressed = 4
	switch {
	case !wide.Verifies:
		b.addVerdict(key.Verify(message, *signature))
	case key[0] != uncompressed || !signature.isLow():
		b.addVerdict(false)
	default:
		list := &b.hinted
		if hint == wide.NoHint {
			list = &b.unhinted
		}
		list.signatures = append(list.signatures, wide.P256Signed{Key: [64]byte(key[1:]), Signature: *signature, Hash: sha256.Sum256(message), Hint: hint})
		list.items = append(list.items, len(b.items))
	}
}

// checkP256 spoils each item that has a bad P-256 signature. It leaves the true hints with the unhinted ones.
// Only a check of the signature by itself can spoil an item, and that reads no hint.
func (b *Batch) checkP256() {
	if len(b.hinted.items)+len(b.unhinted.items) == 0 {
		return
	}
	verifier := wideVerifiers.Get().(*wide.Verifier)
	defer wideVerifiers.Put(verifier)
	rest := &b.unhinted
	if len(b.hinted.items) < fewestHinted || !verifier.AllP256(b.hinted.signatures) {
		rest.signatures, rest.items = append(rest.signatures, b.hinted.signatures...), append(rest.items, b.hinted.items...)
	}
	if len(rest.items) == 0 {
		return
	}
	for i, good := range verifier.EachP256(make([]bool, 0, len(rest.items)), rest.signatures) {
		if !good && rest.items[i] < len(b.items) { // VerifyItems ignores an item that has not been ended.
			b.items[rest.items[i]].spoiled = true
		}
	}
}
