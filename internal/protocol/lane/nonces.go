package lane

import (
	"crypto/sha256"
	"hash/maphash"
	"math/bits"
	"slices"

	"kestrel/chain"
)

// nonceShards keeps the work of rebuilding one shard well under a millisecond, with millions of nonces.
const nonceShards = 1024

// nonceSeed keeps payers from choosing nonces that collide. No result depends on it.
var nonceSeed = maphash.MakeSeed()

// A nonceTable remembers which purchase each nonce was used for, until that expires.
//
// It is a sharded hash table with linear probing, which never deletes: a shard that fills up is rebuilt without its expired entries.
// A busy lane has 100,000 of those at each second's end, and deleting them from a map would stop its votes meanwhile.
type nonceTable struct {
	shards [nonceShards]nonceShard
	// warmed keeps the compiler from dropping the reads of warm.
	warmed uint64
}

type nonceShard struct {
	entries []nonceEntry
	used    int
}

// nonceOf gives each key of an account nonces of its own, so that a stranger who names the account cannot use any up.
func nonceOf(p *chain.Payment) nonce {
	if p.Signer == (chain.Address{}) || p.Signer == p.Payer {
		return nonce{p.Payer, p.Nonce}
	}
	pair := sha256.Sum256(slices.Concat(p.Payer[:], p.Signer[:]))
	return nonce{chain.Address(pair[:]), p.Nonce}
}

// A nonceEntry fills one cache line, and holds no pointer.
type nonceEntry struct {
	signer chain.Address
	// subBlock is the serial number of the latest that took the purchase.
	subBlock uint32
	nonce    uint64
	// purchase is zero in an empty entry.
	purchase chain.ID
}

func (e *nonceEntry) isEmpty() bool { return e.purchase.Expiry() == 0 }

func (e *nonceEntry) isLive(slot chain.Slot) bool {
	return !e.isEmpty() && e.purchase.Expiry().LastSlot() >= slot
}

// entry returns the place for a nonce. If that is not live, the caller must fill it in before the next call.
func (t *nonceTable) entry(key nonce, slot chain.Slot) *nonceEntry {
	hash := maphash.Comparable(nonceSeed, key)
	shard := &t.shards[hash%nonceShards]
	if 4*shard.used >= 3*len(shard.entries) {
		shard.rebuild(slot)
	}
	return shard.claim(key, hash)
}

// warm fetches the entries of many payments into the cache together. One at a time, each would wait for memory.
func (t *nonceTable) warm(payments []*chain.Payment) {
	var places [64]*nonceEntry
	for some := range slices.Chunk(payments, len(places)/2) {
		found := places[:0]
		for _, p := range some {
			hash := maphash.Comparable(nonceSeed, nonceOf(p))
			if s := &t.shards[hash%nonceShards]; len(s.entries) > 0 {
				at := s.home(hash)
				found = append(found, &s.entries[at], &s.entries[min(at+1, uint64(len(s.entries)-1))])
			}
		}
		for _, e := range found {
			t.warmed += e.nonce
		}
	}
}

func (s *nonceShard) home(hash uint64) uint64 {
	at, _ := bits.Mul64(hash, uint64(len(s.entries)))
	return at
}

func (s *nonceShard) claim(key nonce, hash uint64) *nonceEntry {
	for at := s.home(hash); ; {
		switch e := &s.entries[at]; {
		case e.isEmpty():
			s.used++
			return e
		case e.nonce == key.value && e.signer == key.payer:
			return e
		}
		if at++; at == uint64(len(s.entries)) {
			at = 0
		}
	}
}

func (s *nonceShard) rebuild(slot chain.Slot) {
	live := s.entries[:0]
	for i := range s.entries {
		if e := &s.entries[i]; e.isLive(slot) {
			live = append(live, *e)
		}
	}
	*s = nonceShard{entries: make([]nonceEntry, 4+len(live)*9/4)}
	for i := range live {
		key := nonce{live[i].signer, live[i].nonce}
		*s.claim(key, maphash.Comparable(nonceSeed, key)) = live[i]
	}
}
