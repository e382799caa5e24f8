package transit

import (
	"hash/maphash"
	"sync"

	"kestrel/api"
	"kestrel/chain"
)

const (
	// mostSlots bounds for how long an answered send counts as open. It is twice the longest life of a purchase.
	mostSlots = 240
	// Sends has so many shards, each of at most so many payments. Further ones' sends count as every payment's.
	sendShards, mostInShard = 64, 1 << 14
)

// Sends remembers the signed payments that a node has submitted, until each send has had its verdict. A client that has missed an
// answer sends the same bytes again, and would take a refusal of that repeat for the fate of the first. It is safe for concurrent use.
type Sends struct {
	// Now returns the present slot, also while the node's head is old, and Final that of its latest final block.
	Now, Final func() chain.Slot

	shards [sendShards]sendShard
}

type sendShard struct {
	mu sync.Mutex
	// open goes by a hash. A collision could only turn a refusal into a doubt.
	open sendTable
	// overflow holds the sends that did not fit.
	overflow openSends
	// unheard has the transfers of which a send got no answer. They never expire, so a lane takes such a send whenever it arrives.
	unheard *bloomFilter
}

// A bloomFilter never forgets a key. With a million in all the shards, it wrongly has one other in 1,600. A nil one is empty.
type bloomFilter [1 << 13]uint64

// bitsOf returns three places in a filter. They are independent of the key's shard.
func bitsOf(key uint64) [3]uint64 {
	const width, mask = 19, 1<<19 - 1
	key /= sendShards
	return [3]uint64{key & mask, key >> width & mask, key >> (2 * width) & mask}
}

func (f *bloomFilter) has(key uint64) bool {
	for _, bit := range bitsOf(key) {
		if f == nil || f[bit/64]&(1<<(bit%64)) == 0 {
			return false
		}
	}
	return true
}

func (h *sendShard) noteUnheard(key uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.unheard == nil {
		h.unheard = new(bloomFilter)
	}
	for _, bit := range bitsOf(key) {
		h.unheard[bit/64] |= 1 << (bit % 64)
	}
}

func (h *sendShard) isUnheard(key uint64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.unheard.has(key)
}

// openSends are the sends of one payment. None that has been answered can execute after the slot until.
type openSends struct {
	unanswered int
	until      chain.Slot
}

var sendSeed = maphash.MakeSeed()

func sendKey(p *chain.Payment) uint64 {
	type signed struct {
		id          chain.ID
		lane, nonce uint64
	}
	if p.Scheme().AnyLane {
		return maphash.Comparable(sendSeed, signed{id: p.ID})
	}
	return maphash.Comparable(sendSeed, signed{p.ID, uint64(p.Lane), p.Nonce})
}

// Begin notes a send, and returns the Reply to submit it with. That passes
// the answer on, but a refusal only as a Doubt while an earlier send of the payment may execute.
func (s *Sends) Begin(payment *chain.Payment, reply Reply) Reply {
	key, final := sendKey(payment), s.Final()
	shard := &s.shards[key%sendShards]
	earlier, fitted := shard.begin(key, final)
	lastChance, isTransfer := payment.Expiry.LastSlot(), payment.Transfer != nil
	return func(acceptance api.Acceptance, refusal *api.Error) {
		until := acceptance.LastSlot
		if refusal != nil && refusal.Data.Scope == "" {
			until = lastChance // It may be held up on its way, and the lane takes it whenever it arrives.
			if isTransfer {
				shard.noteUnheard(key)
			}
		} else if refusal != nil && isTransfer && shard.isUnheard(key) {
			refusal = Doubt(refusal)
		}
		if until > final+mostSlots {
			until = min(until, s.Now()+mostSlots)
		}
		// This goes by the final slot at the beginning, since the earlier send may have executed meanwhile.
		if others := shard.end(key, fitted, until); max(earlier.until, others.until) > final || earlier.unanswered > 0 && others.unanswered > 0 {
			refusal = Doubt(refusal)
		}
		reply(acceptance, refusal)
	}
}

// IsOpen reports whether a send of the payment may still execute.
func (s *Sends) IsOpen(payment *chain.Payment) bool {
	key := sendKey(payment)
	shard := &s.shards[key%sendShards]
	final := s.Final()
	shard.mu.Lock()
	defer shard.mu.Unlock()
	return shard.open.get(key).and(shard.overflow).mayExecuteAfter(final) || payment.Transfer != nil && shard.unheard.has(key)
}

func (o openSends) mayExecuteAfter(slot chain.Slot) bool { return o.unanswered > 0 || o.until > slot }

func (o openSends) and(more openSends) openSends {
	return openSends{o.unanswered + more.unanswered, max(o.until, more.until)}
}

func (h *sendShard) begin(key uint64, final chain.Slot) (earlier openSends, fitted bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.open.tidy(final)
	own := h.open.get(key)
	earlier, fitted = own.and(h.overflow), own != openSends{} || h.open.held < mostInShard
	if fitted {
		h.open.set(key, own.and(openSends{unanswered: 1}))
	} else {
		h.overflow.unanswered++
	}
	return earlier, fitted
}

// end takes one send's last slot, which is zero if it was refused, and returns the others.
func (h *sendShard) end(key uint64, fitted bool, until chain.Slot) (others openSends) {
	h.mu.Lock()
	defer h.mu.Unlock()
	own, answered := h.open.get(key), openSends{-1, until}
	others = own.and(h.overflow)
	others.unanswered--
	if fitted {
		h.open.set(key, own.and(answered))
	} else {
		h.overflow = h.overflow.and(answered)
	}
	return others
}

// Doubt takes the scope from the refusal of a payment that may execute by another send. It keeps the code, which says how to retry.
// Bytes that are no good stay refused, since they differ from that send's.
func Doubt(refusal *api.Error) *api.Error {
	if refusal == nil || refusal.Data.Scope != api.ScopeSend || refusal.Code == api.CodeBadSignature || refusal.Code == api.CodeMalformed {
		return refusal
	}
	doubt := *refusal
	doubt.Message, doubt.Data.Scope = refusal.Message+"; but an earlier send of this payment may take effect", ""
	return &doubt
}
