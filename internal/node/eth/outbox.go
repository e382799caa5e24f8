package eth

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"

	"kestrel/api"
	"kestrel/chain"
)

const (
	// mostSent is the size of the outbox beyond which no new call may add to it.
	mostSent = 1 << 16
	// mostQueued is the size beyond which it takes none that a lane has turned away. Their resends add to an overload.
	mostQueued = 1 << 12
	// resendFor is how long a transfer is sent again while its sends are dropped.
	resendFor = time.Minute
	// unheardSlots is for how long a send counts as open once the wait for its answer has ended, and the node is current.
	unheardSlots = 4
)

// A turn is a payer's nonce.
type turn struct {
	payer chain.Address
	nonce uint64
}

func turnOf(p *chain.Payment) turn { return turn{p.Payer, p.Nonce} }

// The outbox holds the transfers that this node has told a client are on their way, until their turn is locked.
type outbox struct {
	mu     sync.Mutex
	byTurn map[turn]*sent
	byHash map[chain.Hash]*sent
	// open has every transfer of which this node has made a send that has had no verdict, whatever its client was told.
	open map[chain.Hash]*openSends
	// ended has the latest transfers that have left it.
	ended *lru.Cache[chain.Hash, ending]
	// final is the final slot at the latest review.
	final chain.Slot
	// offers counts, for each turn, the sends that are on their way to a lane and have had no answer.
	offers map[turn]int
	// awaited has a channel for each turn that a call waits for news of.
	awaited map[turn]chan struct{}
}

type sent struct {
	*chain.Payment
	// since is when a client was last told so, and lastSlot is that of the latest send. The outbox's lock guards them.
	since    time.Time
	lastSlot chain.Slot
	// refused says that the lane found no basis for the latest send that it answered. The lock guards this too.
	refused bool
	// asked says that a client has asked for its receipt since it was last given the hash.
	asked atomic.Bool
}

// openSends are this node's sends of one transfer.
type openSends struct {
	turn turn
	// unanswered counts those that wait for an answer.
	unanswered int
	// unheard says that one got none, and that its last slot has not been estimated yet.
	unheard bool
	// None of the others can execute after the slot until.
	until chain.Slot
}

// mayExecuteAfter reports whether one of them may execute after the slot.
func (s *openSends) mayExecuteAfter(slot chain.Slot) bool {
	return s.unanswered > 0 || s.unheard || s.until > slot
}

// lacksBasis reports whether a transfer was refused for want of the money or of the transfers before it.
func lacksBasis(refusal *api.Error) bool {
	return refusal != nil && (refusal.Code == api.CodeInsufficientFunds || refusal.Code == api.CodeNonceTooHigh)
}

func newOutbox() *outbox {
	return &outbox{
		byTurn: map[turn]*sent{}, byHash: map[chain.Hash]*sent{}, open: map[chain.Hash]*openSends{},
		offers: map[turn]int{}, awaited: map[turn]chan struct{}{}, ended: lru.NewCache[chain.Hash, ending](mostSent),
	}
}

func (o *outbox) add(payment *chain.Payment, lastSlot chain.Slot, now time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	t, s := turnOf(payment), &sent{Payment: payment, since: now, lastSlot: lastSlot}
	if replaced := o.byTurn[t]; replaced != nil {
		o.remove(replaced, errRival)
	}
	o.ended.Remove(payment.Transfer.Hash)
	o.byTurn[t], o.byHash[payment.Transfer.Hash] = s, s
	o.announce(t)
}

// remove ends a transfer's resends. The caller holds the lock.
func (o *outbox) remove(s *sent, why error) {
	o.ended.Add(s.Transfer.Hash, ending{turnOf(s.Payment), why})
	delete(o.byTurn, turnOf(s.Payment))
	delete(o.byHash, s.Transfer.Hash)
}

// beginSend notes that a transfer is about to be submitted.
func (o *outbox) beginSend(payment *chain.Payment) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.countSend(payment)
}

// countSend is beginSend for a caller that holds the lock.
func (o *outbox) countSend(payment *chain.Payment) {
	hash := payment.Transfer.Hash
	if o.open[hash] == nil {
		o.open[hash] = &openSends{turn: turnOf(payment)}
	}
	o.open[hash].unanswered++
}

// endSend takes the answer to a send that was begun.
func (o *outbox) endSend(hash chain.Hash, acceptance api.Acceptance, refusal *api.Error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	s := o.open[hash]
	s.unanswered, s.until = s.unanswered-1, max(s.until, acceptance.LastSlot)
	s.unheard = s.unheard || refusal != nil && refusal.Data.Scope == "" // The lane may have accepted it.
	if !s.mayExecuteAfter(o.final) {
		delete(o.open, hash)
	}
}

// dateUnheard gives a last slot to the sends that got no answer.
func (o *outbox) dateUnheard(lastSlot chain.Slot) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, s := range o.open {
		if s.unheard {
			s.unheard, s.until = false, max(s.until, lastSlot)
		}
	}
}

// mayExecute reports whether this node still sends a transfer, or has made a send of it that has had no verdict.
func (o *outbox) mayExecute(hash chain.Hash) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.byHash[hash] != nil || o.open[hash] != nil
}

// renew reports whether the outbox holds this very transfer and no lane has refused it since, and if so begins its time again.
func (o *outbox) renew(payment *chain.Payment, now time.Time) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	s := o.byTurn[turnOf(payment)]
	if s == nil || s.ID != payment.ID || s.refused {
		return false
	}
	s.since = now
	s.asked.Store(false)
	return true
}

// renewAll begins every transfer's time again, so that a halt does not use it up.
func (o *outbox) renewAll(now time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, s := range o.byTurn {
		s.since = now
	}
}

// noteAnswer takes the lane's answer to a transfer that was sent again.
func (o *outbox) noteAnswer(s *sent, refusal *api.Error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if refusal == nil || lacksBasis(refusal) {
		s.refused = refusal != nil
	}
}

// countOffer takes 1 when a send has left, and -1 when it is answered, in either order.
func (o *outbox) countOffer(t turn, change int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.offers[t] += change; o.offers[t] == 0 {
		delete(o.offers, t)
	} else if change > 0 {
		o.announce(t)
	}
}

func (o *outbox) announce(t turn) {
	if waiting := o.awaited[t]; waiting != nil {
		close(waiting)
		delete(o.awaited, t)
	}
}

func (o *outbox) size() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return max(len(o.byHash), len(o.open))
}

func (o *outbox) find(hash chain.Hash) *sent {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.byHash[hash]
}

// taken reports whether the pending nonce should pass over a turn.
func (o *outbox) taken(t turn) bool { return o.inTurn(t) != nil }

func (o *outbox) inTurn(t turn) *sent {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.byTurn[t]
}

// dropDenied gives up the denied transfers whose latest send cannot execute after the final slot, and those that follow them.
// That frees their nonces for payments that the key may make.
func (o *outbox) dropDenied(final chain.Slot, denial func(*chain.Payment) chain.Denial) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for t, s := range o.byTurn {
		if s.lastSlot > final {
			continue
		}
		if why := denial(s.Payment); why != 0 {
			o.remove(s, api.Deny(why))
			for t.nonce++; o.byTurn[t] != nil; t.nonce++ {
				o.remove(o.byTurn[t], errOrphaned)
			}
		}
	}
}

// underWay reports whether a turn's transfer has been accepted or is being offered. The channel is closed when it is worth looking again.
func (o *outbox) underWay(t turn) (_ bool, news <-chan struct{}) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.awaited[t] == nil {
		o.awaited[t] = make(chan struct{})
	}
	return o.byTurn[t] != nil || o.offers[t] > 0, o.awaited[t]
}

// review removes the transfers whose nonce is spent or whose time is up, and returns those whose latest send cannot execute after the final slot.
// Each of those counts as sent again in that slot, and that send has been begun.
func (o *outbox) review(final chain.Slot, now time.Time, spent func(turn) bool) (dropped []*sent) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, waiting := range o.awaited {
		close(waiting)
	}
	clear(o.awaited)
	o.final = final
	for t, s := range o.byTurn {
		switch {
		case spent(t):
			o.remove(s, nil)
		case now.Sub(s.since) > resendFor:
			o.remove(s, errTimeUp)
		case s.lastSlot <= final:
			s.lastSlot, dropped = final+1, append(dropped, s)
			o.countSend(s.Payment)
		}
	}
	maps.DeleteFunc(o.open, func(_ chain.Hash, s *openSends) bool {
		return !s.mayExecuteAfter(final) || s.unanswered == 0 && spent(s.turn)
	})
	return dropped
}

// Run sends again the transfers that a failure has dropped, until the context ends.
// A stock client never does: it trusts the node that gave it the hash.
func (s *Service) Run(ctx context.Context) {
	for tick := time.Tick(chain.SlotDuration / 2); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		final := s.Replica.Tips().Final.Slot
		if s.current() { // A stale node's slot may be long before the send.
			s.outbox.dateUnheard(s.Replica.Tips().Shown.Slot + unheardSlots)
			s.outbox.dropDenied(final, s.denial)
		} else if s.haltLeft(LongHalt) > 0 {
			s.outbox.renewAll(time.Now())
		}
		dropped := s.outbox.review(final, time.Now(), s.spent)
		slices.SortFunc(dropped, func(a, b *sent) int { return cmp.Compare(a.Nonce, b.Nonce) })
		for _, transfer := range dropped {
			// Whatever the answer, the next review sees what came of it.
			s.submit(transfer.Payment, func(_ api.Acceptance, refusal *api.Error) { s.outbox.noteAnswer(transfer, refusal) })
		}
	}
}
