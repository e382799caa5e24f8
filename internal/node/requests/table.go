package requests

import (
	"hash/maphash"
	"iter"
	"math/bits"

	"kestrel/chain"
	"kestrel/internal/node/parallel"
)

// A key is a hash of the terms that a request fixes. Its seed is secret, so nobody can aim at another's bucket.
type key uint64

func keyOf(seed maphash.Seed, r *chain.Request) key {
	var room [chain.RequestRoom]byte
	return key(maphash.Bytes(seed, r.AppendTerms(room[:0])))
}

// A table finds the paid and declined receipts of one partial block by their key. It takes six bytes for each, and never changes.
// Its buckets are chains, so that many attempts at one request cost no more to add than any others.
type table struct {
	at     chain.Position
	parent chain.Hash
	slot   chain.Slot
	// buckets has a link to each chain's last receipt, and paidBit if any of them was paid. A link is an index plus one, or zero at the chain's end.
	buckets []uint32
	// entries has, for each receipt, paidBit, as much of its key as fits, and under linkMask the link to the one before.
	entries  []uint32
	linkMask uint32
}

const paidBit = 1 << 31

func newTable(seed maphash.Seed, frame *chain.Frame) *table {
	count := len(frame.Receipts)
	t := &table{
		at: frame.Header.Position(), parent: frame.Header.Parent, slot: frame.Header.Slot,
		buckets: make([]uint32, count/2+1), entries: make([]uint32, count), linkMask: 1<<bits.Len(uint(count)) - 1,
	}
	keys, isAttempt := keysOf(seed, frame.Receipts)
	for i, k := range keys {
		if !isAttempt[i] {
			continue
		}
		bucket := t.bucket(k)
		t.entries[i], *bucket = t.fingerprint(uint32(k))|*bucket&t.linkMask, *bucket&paidBit|uint32(i+1)
		if frame.Receipts[i].Outcome == chain.Paid {
			t.entries[i] |= paidBit
			*bucket |= paidBit
		}
	}
	return t
}

// keysOf returns the keys of the receipts that are paid or declined attempts, or cancellations. Tills wait for that, so all processors help.
func keysOf(seed maphash.Seed, receipts []chain.Receipt) (keys []key, isAttempt []bool) {
	const shareLength = 1024
	keys, isAttempt = make([]key, len(receipts)), make([]bool, len(receipts))
	parallel.For((len(receipts)+shareLength-1)/shareLength, func(share int) {
		for i := share * shareLength; i < min((share+1)*shareLength, len(receipts)); i++ {
			request, _, ok := receipts[i].Request()
			if !ok {
				request, ok = receipts[i].Cancels()
			}
			if ok && receipts[i].Outcome.Settles() {
				keys[i], isAttempt[i] = keyOf(seed, &request), true
			}
		}
	})
	return keys, isAttempt
}

func (t *table) bucket(k key) *uint32 { return &t.buckets[uint64(k>>32)*uint64(len(t.buckets))>>32] }

func (t *table) fingerprint(word uint32) uint32 { return word &^ (paidBit | t.linkMask) }

// candidates yields the index of each receipt with the key, and rarely of another, and whether it was paid. The last comes first.
// Without declines it yields only the paid ones.
func (t *table) candidates(k key, declines bool) iter.Seq2[int, bool] {
	return func(yield func(int, bool) bool) {
		first := *t.bucket(k)
		if !declines && first&paidBit == 0 {
			return
		}
		for link := first & t.linkMask; link != 0; link = t.entries[link-1] & t.linkMask {
			entry := t.entries[link-1]
			if paid := entry&paidBit != 0; (paid || declines) && t.fingerprint(entry) == t.fingerprint(uint32(k)) && !yield(int(link-1), paid) {
				return
			}
		}
	}
}

func (t *table) mayHold(k key, declines bool) bool {
	for range t.candidates(k, declines) {
		return true
	}
	return false
}
