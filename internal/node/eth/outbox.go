package eth

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

const (
	// mostSent is the size of the outbox beyond which no new call may add to it.
	mostSent = 1 << 16
	// resendFor is how long a transfer is sent again while its sends are dropped.
	resendFor = time.Minute
	// unheardSlots is for how long a send counts as open once the wait for its answer has ended.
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
	// lapsed holds those that are no longer sent, until the sends that were made have had their verdicts.
	lapsed map[chain.Hash]*sent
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
	// unanswered counts its resends that have had no answer, and no other send can execute after the slot openUntil. The lock guards these too.
	unanswered int
	openUntil  chain.Slot
}

// isOpen reports whether a send that has been made may execute after the final slot.
func (s *sent) isOpen(final chain.Slot) bool { return s.unanswered > 0 || s.openUntil > final }

// lacksBasis reports whether a transfer was refused for want of the money or of the transfers before it.
func lacksBasis(refusal *api.Error) bool {
	return refusal != nil && (refusal.Code == api.CodeInsufficientFunds || refusal.Code == api.CodeNonceTooHigh)
}

func newOutbox() *outbox {
	return &outbox{
		byTurn: map[turn]*sent{}, byHash: map[chain.Hash]*sent{}, lapsed: map[chain.Hash]*sent{},
		offers: map[turn]int{}, awaited: map[turn]chan struct{}{},
	}
}

func (o *outbox) add(payment *chain.Payment, lastSlot chain.Slot, now time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	t, s := turnOf(payment), &sent{Payment: payment, since: now, lastSlot: lastSlot, openUntil: lastSlot}
	if replaced := o.byTurn[t]; replaced != nil {
		o.remove(replaced)
	}
	o.byTurn[t], o.byHash[payment.Transfer.Hash] = s, s
	o.announce(t)
}

// remove ends a transfer's resends. The caller holds the lock.
func (o *outbox) remove(s *sent) {
	delete(o.byTurn, turnOf(s.Payment))
	delete(o.byHash, s.Transfer.Hash)
	o.lapsed[s.Transfer.Hash] = s
}

// mayExecute reports whether this node still sends a transfer, or has made a send of it that has had no verdict.
func (o *outbox) mayExecute(hash chain.Hash) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.byHash[hash] != nil || o.lapsed[hash] != nil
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
	return true
}

// noteAnswer takes the lane's answer to a transfer that was sent again, and the last slot in which that send can execute, or 0.
func (o *outbox) noteAnswer(s *sent, lastSlot chain.Slot, refusal *api.Error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	s.unanswered, s.openUntil = s.unanswered-1, max(s.openUntil, lastSlot)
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

func (o *outbox) full() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.byHash)+len(o.lapsed) >= mostSent
}

func (o *outbox) find(hash chain.Hash) *sent {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.byHash[hash]
}

// taken reports whether the pending nonce should pass over a turn.
func (o *outbox) taken(t turn) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.byTurn[t] != nil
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
// Each of those counts as sent again in that slot.
func (o *outbox) review(final chain.Slot, now time.Time, spent func(*sent) bool) (dropped []*sent) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, waiting := range o.awaited {
		close(waiting)
	}
	clear(o.awaited)
	for _, s := range o.byTurn {
		if spent(s) || now.Sub(s.since) > resendFor {
			o.remove(s)
		} else if s.lastSlot <= final {
			s.lastSlot, s.unanswered, dropped = final+1, s.unanswered+1, append(dropped, s)
		}
	}
	maps.DeleteFunc(o.lapsed, func(_ chain.Hash, s *sent) bool { return !s.isOpen(final) || spent(s) })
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
		dropped := s.outbox.review(s.Replica.Tips().Final.Slot, time.Now(), func(transfer *sent) bool {
			payer, _, _ := s.Replica.Account(transfer.Payer, chain.Locked)
			return payer.Nonce > transfer.Nonce
		})
		slices.SortFunc(dropped, func(a, b *sent) int { return cmp.Compare(a.Nonce, b.Nonce) })
		for _, transfer := range dropped {
			// Whatever the answer, the next review sees what came of it.
			s.submit(transfer.Payment, func(acceptance api.Acceptance, refusal *api.Error) {
				if refusal != nil && refusal.Data.Scope == "" { // The lane may have accepted it.
					acceptance.LastSlot = s.Replica.Tips().Shown.Slot + unheardSlots
				}
				s.outbox.noteAnswer(transfer, acceptance.LastSlot, refusal)
			})
		}
	}
}
