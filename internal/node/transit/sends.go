package transit

import (
	"hash/maphash"
	"maps"
	"sync"

	"kestrel/api"
	"kestrel/chain"
)

const (
	// mostSlots bounds for how long an answered send counts as open. It is twice the longest life of a purchase.
	mostSlots = 240
	// Sends has so many shards, each of at most so many payments. Further ones share the key overflow,
	// whose sends count as every payment's.
	sendShards, mostInShard, overflow = 64, 1 << 14, 0
)

// Sends remembers the signed payments that a node has submitted, until each send has had its verdict. A client that has missed an
// answer sends the same bytes again, and would take a refusal of that repeat for the fate of the first. It is safe for concurrent use.
type Sends struct {
	// Slots returns the present one, also while the node's head is old, and that of its latest final block.
	Slots func() (now, final chain.Slot)

	shards [sendShards]sendShard
}

type sendShard struct {
	mu sync.Mutex
	// open goes by a hash. A collision could only turn a refusal into a doubt.
	open map[uint64]openSends
	// swept is the final slot at which open was last cleared of what is over.
	swept chain.Slot
}

// openSends are the sends of one payment. None that has been answered can execute after the slot until.
type openSends struct {
	unanswered int
	until      chain.Slot
}

var sendSeed = maphash.MakeSeed()

func sendKey(p *chain.Payment) uint64 {
	type signed struct {
		id    chain.ID
		lane  chain.Validator
		nonce uint64
	}
	if p.Scheme().AnyLane {
		return maphash.Comparable(sendSeed, signed{id: p.ID})
	}
	return maphash.Comparable(sendSeed, signed{p.ID, p.Lane, p.Nonce})
}

// Begin notes a send, and returns the Reply to submit it with. That passes
// the answer on, but a refusal only as a Doubt while an earlier send of the payment may execute.
func (s *Sends) Begin(payment *chain.Payment, reply Reply) Reply {
	key := sendKey(payment)
	shard := &s.shards[key%sendShards]
	_, final := s.Slots()
	earlier, notedAs := shard.begin(key, final)
	lastChance := payment.Expiry.LastSlot()
	return func(acceptance api.Acceptance, refusal *api.Error) {
		until := acceptance.LastSlot
		if refusal != nil && refusal.Data.Scope == "" {
			until = lastChance // It may be held up on its way, and the lane takes it whenever it arrives.
		}
		now, _ := s.Slots()
		until = min(until, now+mostSlots)
		// This goes by the final slot at the beginning, since the earlier send may have executed meanwhile.
		if others := shard.end(key, notedAs, until); max(earlier.until, others.until) > final || earlier.unanswered > 0 && others.unanswered > 0 {
			refusal = Doubt(refusal)
		}
		reply(acceptance, refusal)
	}
}

// IsOpen reports whether a send of the payment may still execute.
func (s *Sends) IsOpen(payment *chain.Payment) bool {
	key := sendKey(payment)
	shard := &s.shards[key%sendShards]
	_, final := s.Slots()
	shard.mu.Lock()
	defer shard.mu.Unlock()
	return shard.sendsOf(key).mayExecuteAfter(final)
}

func (o openSends) mayExecuteAfter(slot chain.Slot) bool { return o.unanswered > 0 || o.until > slot }

// sendsOf returns all that may be a payment's.
func (h *sendShard) sendsOf(key uint64) openSends {
	own, shared := h.open[key], h.open[overflow]
	return openSends{own.unanswered + shared.unanswered, max(own.until, shared.until)}
}

func (h *sendShard) begin(key uint64, final chain.Slot) (earlier openSends, notedAs uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.open == nil {
		h.open = map[uint64]openSends{}
	}
	if final != h.swept {
		h.swept = final
		maps.DeleteFunc(h.open, func(_ uint64, o openSends) bool { return !o.mayExecuteAfter(final) })
	}
	earlier = h.sendsOf(key)
	if _, known := h.open[key]; !known && len(h.open) >= mostInShard {
		key = overflow
	}
	h.open[key] = openSends{h.open[key].unanswered + 1, h.open[key].until}
	return earlier, key
}

// end takes one send's last slot, which is zero if it was refused, and returns the others.
func (h *sendShard) end(key, notedAs uint64, until chain.Slot) (others openSends) {
	h.mu.Lock()
	defer h.mu.Unlock()
	others = h.sendsOf(key)
	others.unanswered--
	if all := (openSends{h.open[notedAs].unanswered - 1, max(h.open[notedAs].until, until)}); all == (openSends{}) {
		delete(h.open, notedAs)
	} else {
		h.open[notedAs] = all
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
