package chain

import (
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"kestrel/chain/internal/wide"
)

// A Batch checks many signatures at once, for a fraction of the cost. The zero value is empty.
type Batch struct {
	signatures []wide.Signed
	// These are P-256's.
	hinted, unhinted p256List
	items            []batchItem
	// spoiled says that a signature of the open item was checked alone, and is bad.
	spoiled bool
}

type batchItem struct {
	end     int
	spoiled bool
}

// Add puts one signature in the batch.
func (b *Batch) Add(key PublicKey, digest Hash, signature Signature) {
	b.signatures = append(b.signatures, wide.Signed{Key: key, Digest: digest, Signature: signature})
}

// addVerdict counts a signature that gains nothing from a batch, and was checked alone.
func (b *Batch) addVerdict(good bool) { b.spoiled = b.spoiled || !good }

// EndItem makes one item of the signatures added since the last call. VerifyItems judges each item by itself.
func (b *Batch) EndItem() {
	b.items, b.spoiled = append(b.items, batchItem{len(b.signatures), b.spoiled}), false
}

// Len returns the number of signatures added.
func (b *Batch) Len() int { return len(b.signatures) + len(b.hinted.items) + len(b.unhinted.items) }

// Verify reports whether all the signatures are good, and empties the batch.
func (b *Batch) Verify() bool {
	defer b.reset()
	b.EndItem()
	b.checkP256()
	return !slices.ContainsFunc(b.items, func(item batchItem) bool { return item.spoiled }) && allGood(b.signatures)
}

// VerifyItems reports for each item whether all its signatures are good, and empties the batch.
// Forgeries make it check every signature once more, however many they are.
func (b *Batch) VerifyItems() []bool {
	defer b.reset()
	return b.verdicts()
}

func (b *Batch) verdicts() []bool {
	b.checkP256()
	var verdicts []bool
	if !allGood(b.signatures) {
		verdicts = whichAreGood(b.signatures)
	}
	good, start := make([]bool, len(b.items)), 0
	for i, item := range b.items {
		good[i], start = !item.spoiled && (verdicts == nil || !slices.Contains(verdicts[start:item.end], false)), item.end
	}
	return good
}

func (b *Batch) reset() {
	*b = Batch{signatures: b.signatures[:0], hinted: b.hinted.emptied(), unhinted: b.unhinted.emptied(), items: b.items[:0]}
}

var (
	wideVerifiers    = sync.Pool{New: func() any { return new(wide.Verifier) }}
	libraryVerifiers = sync.Pool{New: func() any { return ed25519.NewBatchVerifier() }}
)

// allGood uses the method that is cheapest for so many signatures on this processor.
func allGood(all []wide.Signed) bool {
	if len(all) <= 1 {
		return len(all) == 0 || isGood(&all[0])
	}
	if !wide.Verifies || len(all) < wide.Fewest {
		return allGoodByLibrary(all)
	}
	verifier := wideVerifiers.Get().(*wide.Verifier)
	defer wideVerifiers.Put(verifier)
	if verdicts := [8]bool{}; len(all) <= len(verdicts) {
		return !slices.Contains(verifier.Each(verdicts[:0], all), false)
	}
	return verifier.All(all)
}

func allGoodByLibrary(all []wide.Signed) bool {
	verifier := libraryVerifiers.Get().(*ed25519.BatchVerifier)
	defer libraryVerifiers.Put(verifier)
	// Few keys come twice, so tables made for each key would not pay.
	verifier.Reset().ForceNoPublicKeyExpansion()
	for i := range all {
		verifier.AddWithOptions(all[i].Key[:], all[i].Digest[:], all[i].Signature[:], zip215)
	}
	return verifier.VerifyBatchOnly(nil)
}

// whichAreGood is for signatures that are not all good.
func whichAreGood(all []wide.Signed) []bool {
	good := make([]bool, len(all))
	switch {
	case len(all) == 1:
	case wide.Verifies:
		verifier := wideVerifiers.Get().(*wide.Verifier)
		defer wideVerifiers.Put(verifier)
		return verifier.Each(good[:0], all)
	default:
		for i := range all {
			good[i] = isGood(&all[i])
		}
	}
	return good
}

func isGood(s *wide.Signed) bool { return PublicKey(s.Key).Verify(s.Digest, s.Signature) }
