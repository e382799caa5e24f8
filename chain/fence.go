package chain

import (
	"bytes"
	"errors"
	"time"
)

// A Fence keeps an account's earlier attempts from executing once a later one is declined. Each attempt names the fence that
// stands for its subject: a request, a printed code, a hold or a payment to refund. Its decline puts up another, made from its id, which no
// attempt that was signed before it can name.
//
// Zero is the value of an attempt that has no such term, as none has before [Rules.FencesDeclines]. It passes
// as [NoFence] does, but its decline puts up none. So a phone without a connection can try again.
type Fence uint32

const (
	// NoFence is what an attempt names while none stands.
	NoFence Fence = iota + 1
	// Withdrawal in place of a fence makes an attempt that is always declined, and so only puts up its own.
	Withdrawal
)

// append leaves out zero.
func (f Fence) append(b []byte) []byte {
	if f == 0 {
		return b
	}
	return be.AppendUint32(b, uint32(f))
}

// FenceLifetime is how long a fence stands. A wallet must sign no attempt that could outlast one which is put up right afterwards.
const FenceLifetime = 90 * time.Second

// Each fence is a free record. Its key is the account that signs the attempts, and 16 bytes of the subject's id.
const (
	// FencesTable has those of requests, holds and refunded payments, whose ids only the parties know.
	FencesTable Table = 13
	// CodeFencesTable has those of printed codes, which anybody can read. So its records are as private as their account.
	CodeFencesTable Table = 15
)

// TagCode begins the hash that stands for a printed code, of which its purchases show only the payee and the reference.
const TagCode Tag = 52

func fenceKey(account *Address, subject Hash) RecordKey {
	return FencesTable.Key(account[:], subject[4:20])
}

func codeFenceKey(payer, payee Address, reference string) RecordKey {
	shop, code := TagCode.Sum(payee[:]), TagCode.Sum(payee[:], []byte(reference))
	return CodeFencesTable.Key(payer[:], shop[:8], code[:8])
}

// IsFenceAt reports whether the key is that of a fence at one of a payee's printed codes.
func (k RecordKey) IsFenceAt(payee Address) bool {
	shop := TagCode.Sum(payee[:])
	return k.Table() == CodeFencesTable && len(k.Bytes()) > len(payee) && bytes.HasPrefix(k.Bytes()[len(payee):], shop[:8])
}

// FenceKey names the record of the fence for a payer's attempts at the request.
func (r Request) FenceKey(payer Address) RecordKey {
	if r.IsReusable() {
		return codeFenceKey(payer, r.Payee, r.Reference)
	}
	return fenceKey(&payer, r.ID())
}

// HoldFenceKey names the record of the fence for a hold's captures and releases.
func HoldFenceKey(hold ID, payee Address) RecordKey { return fenceKey(&payee, Hash(hold)) }

// RefundFenceKey names the record of the fence for one payee's refunds of a payment.
func RefundFenceKey(payment ID, payee Address) RecordKey { return fenceKey(&payee, Hash(payment)) }

// FenceIn reads a fence's record. Anything else gives [NoFence], so no node can turn an attempt into a withdrawal.
func FenceIn(record Record) Fence {
	if len(record.Value) != 4 || Fence(be.Uint32(record.Value)) <= Withdrawal {
		return NoFence
	}
	return Fence(be.Uint32(record.Value))
}

// FenceOf returns the fence that an attempt's decline puts up.
func FenceOf(attempt ID) Fence { return max(Fence(be.Uint32(attempt[4:])), Withdrawal+1) }

// Fence returns the fence that the purchase names, or zero.
func (p *Purchase) Fence() Fence {
	swap, _ := p.RefundSwap()
	return max(p.saleTerms().fence, p.captureTerms().fence, swap.Fence)
}

// FenceKey names the record of the fence that the purchase names, if it does.
func (p *Purchase) FenceKey() (_ RecordKey, named bool) {
	if p.Fence() == 0 {
		return RecordKey{}, false
	}
	if p.IsCapture() || p.IsRelease() {
		return HoldFenceKey(p.captureTerms().hold, p.Payer), true
	}
	if p.IsRefund() {
		return RefundFenceKey(p.Refunds, p.Payer), true
	}
	if request, _, ok := p.Request(); ok {
		return request.FenceKey(p.Payer), true
	}
	return codeFenceKey(p.Payer, p.Payee, p.Reference), true
}

// PutsUpFence reports whether the receipt is a decline that leaves its subject open, and rules out all of its account's earlier attempts at that.
func (r *Receipt) PutsUpFence() bool { return r.fencesFor(r.Reason) }

func (p *Purchase) fencesFor(declined Reason) bool {
	switch declined {
	case 0, Overtaken, AlreadyPaid, RequestTooOld, RequestCancelled, HoldClosed, RefundOvertaken:
		return false
	}
	return p.Fence() != 0
}

// PutUpFence stages what a payment's decline leaves in the ledger, and reports whether there is anything.
func PutUpFence(l Ledger, r *Receipt, declined Reason) bool {
	if !r.fencesFor(declined) {
		return false
	}
	key, _ := r.FenceKey()
	l.Put(Record{Key: key, Deadline: l.Place().Slot.Second() + Expiry(FenceLifetime/time.Second), Value: FenceOf(r.ID).append(l.Buffer())})
	return true
}

// barByFence returns why an attempt that names a fence cannot pass the one in a record, or zero.
func barByFence(l Ledger, key RecordKey, named Fence) Reason {
	if named == Withdrawal {
		return Withdrawn
	}
	if record, _ := l.Record(key); FenceIn(record) != max(named, NoFence) {
		return Overtaken
	}
	return 0
}

var errNoFences = errors.New("the chain runs a version of the protocol in which an attempt names no fence")

// checkFenceIn refuses a term that the nodes of an earlier version cannot read.
func checkFenceIn(p *Purchase, rules Rules) error {
	if !rules.FencesDeclines && p.Fence() != 0 {
		return errNoFences
	}
	return nil
}
