package chain

import (
	"cmp"
	"errors"
	"time"
)

const (
	refundCode = 32
	// swapSize counts a swap's book and its two roots. A peak may follow, and then a fence.
	swapSize = refundBookSize + 2*len(Hash{})
)

// A refund gives back part of a payment, which it names in [Purchase.Refunds]. Its details are a [RefundSwap].
var refundKind = Kind{
	Name: "refund", Code: refundCode, Right: MayRefund, MaxDetails: swapSize + len(Hash{}) + 4,
	WellFormed: func(details string) bool {
		_, ok := readSwap(details)
		return ok
	},
	Allowed: func(r Rules) bool { return r.CapsRefunds },
	Check:   func(p *Purchase) error { return cmp.Or(CheckPurchase(p), checkRefunded(p.Refunds, p.Expiry)) },
	Execute: func(l Ledger, r *Receipt) (Outcome, Reason) {
		if reason := barByFence(l, RefundFenceKey(r.Refunds, r.Payer), r.Fence()); reason != 0 {
			return Declined, reason
		}
		if reason := swapRoot(l, r, r.Payer); reason != 0 {
			return Declined, reason
		}
		return l.Post()
	},
}

// checkRefunded refuses a payment that is still to come. Its expiry would keep the account from beginning a [RefundBook].
func checkRefunded(payment ID, refundsExpiry Expiry) error {
	if expiry := payment.Expiry(); payment == (ID{}) || expiry != Never && expiry.Time().Sub(refundsExpiry.Time()) > MaxLifetime+time.Second {
		return errors.New("a refund must name a payment that can have been made")
	}
	return nil
}

// Until [Rules.CapsRefunds], a refund was a purchase with a label, of which the ledger checked nothing.
var uncappedRefundKind = Kind{
	Name: refundKind.Name, Right: MayRefund, Check: CheckPurchase,
	CheckIn: func(_ *Purchase, r Rules) error {
		if r.CapsRefunds {
			return errors.New("a refund must bring the evidence that it stays within its payment: make it with 'kestrel refund', or a library's refund")
		}
		return nil
	},
	// Two tills that refund one payment with the same expiry and salt make the same id, so only one of them executes.
	Identity: func(p Purchase) Purchase {
		p.Amount, p.Reference = 0, ""
		return p
	},
}

// IsRefund reports whether the purchase names a payment that it refunds. Without a [Purchase.RefundSwap] that is only its payer's claim.
func (p *Purchase) IsRefund() bool { return p.Refunds != ID{} }

// Reverses reports whether the purchase is a refund of the original that goes from one of its payees back to its payer.
// Before version 5 anybody could name any payment, so only such refunds count towards what has been given back.
func (p *Purchase) Reverses(original *Receipt) bool {
	_, wasPayee := original.PartFor(p.Payer)
	return wasPayee && p.IsRefund() && p.Refunds == original.ID && p.Payee == original.Source()
}

// RefundSwap returns what a refund, or a seizure that names a payment, does to the tallies. It is false for a refund from before version 5.
func (p *Purchase) RefundSwap() (RefundSwap, bool) {
	if !p.Details.OfRefund() {
		return RefundSwap{}, false
	}
	return readSwap(p.Details.Data())
}

// OfRefund reports whether the details are those of a refund, the only ones that go with [Purchase.Refunds].
func (t Details) OfRefund() bool { return t.code() == refundCode }

// isUnproven reports whether the purchase is a refund that does not show that its payment was paid, and that the tally has all earlier refunds of that.
func (p *Purchase) isUnproven(epoch *Committee) bool {
	swap, ok := p.RefundSwap()
	return ok && (swap.Peak == Hash{} || epoch.Version().Rules().DistrustsUncountedSales && epoch.mayNotHaveCounted(p.Refunds))
}

// mayNotHaveCounted reports whether a payment could be from before [Committee.CountedFrom].
// Read nodes execute without the evidence, so this goes by the id, and that of an Ethereum transfer has no date.
func (c *Committee) mayNotHaveCounted(payment ID) bool {
	expiry := payment.Expiry()
	return c.CountedFrom != 0 && (expiry == Never || expiry.FirstSlot() < c.CountedFrom)
}

// WithRefundFence has what [RefundEvidence.Refund] returns name the fence that stands for its payment.
func (p Purchase) WithRefundFence(fence Fence) (_ Purchase, err error) {
	swap, ok := p.RefundSwap()
	if !ok {
		return Purchase{}, errors.New("it is not a refund with evidence")
	}
	swap.Fence = fence
	p.Details, err = NewDetails(&refundKind, swap.append(nil))
	return p, err
}

func (s *RefundSwap) append(b []byte) []byte {
	b = append(append(s.Book.append(b), s.Before[:]...), s.After[:]...)
	if s.Peak != (Hash{}) {
		b = append(b, s.Peak[:]...)
	}
	return s.Fence.append(b)
}

func readSwap(details string) (s RefundSwap, ok bool) {
	f := fields{rest: details}
	s.Book = RefundBook{Expiry(f.uint32()), f.uint8()}
	f.fill(s.Before[:])
	if f.fill(s.After[:]); len(f.rest) >= len(s.Peak) {
		f.fill(s.Peak[:])
		f.require(s.Peak != Hash{})
	}
	s.Fence = f.lastFence()
	return s, f.done() && s.Book.Bits <= MaxRefundBits
}
