package chain

import (
	"cmp"
	"fmt"
	"time"
)

// A plain purchase whose salt marks a request is paid only if nobody has paid that request. Sales and holds have the same rule.
var requestedKind = Kind{
	Name: purchaseKind.Name, Check: CheckPurchase, Execute: payOnce,
}

// RequestTable has a record for each request that was paid, under its id. That of a lasting request holds
// a [RequestPayment]. Any other is empty, and expires with the request.
const RequestTable Table = 4

// RecordKey returns the key of the record that says that the request was paid.
func (r Request) RecordKey() RecordKey {
	id := r.ID()
	return RequestTable.Key(id[:])
}

// ForgottenAt returns the deadline of a lasting request's record.
func (r Request) ForgottenAt() Expiry {
	return max(r.Expiry, r.Expiry+Expiry(RequestMemory/time.Second))
}

func payOnce(l Ledger, r *Receipt) (Outcome, Reason) {
	if reason := passAttempt(l, r); reason != 0 {
		return Declined, reason
	}
	return l.Post()
}

// passAttempt returns why a purchase cannot pay its request or its printed code, or zero. It records that a request is paid.
func passAttempt(l Ledger, r *Receipt) Reason {
	if r.Salt.MarksRequest() {
		return closeRequest(l, r)
	}
	if fence := r.saleTerms().fence; fence != 0 {
		return barByFence(l, codeFenceKey(r.Payer, r.Payee, r.Reference), fence)
	}
	return 0
}

// barByPayment returns a reason if a request has been paid, or may have been.
func barByPayment(l Ledger, request *Request, id Hash) Reason {
	if _, paid := l.Record(RequestTable.Key(id[:])); paid {
		return AlreadyPaid
	}
	if c := l.Place().Committee; request.Expiry.FirstSlot() < c.GuardedFrom && request.IsPlain() && c.Version().Rules().DeclinesUnguardedRequests {
		return RequestTooOld
	}
	return 0
}

func closeRequest(l Ledger, r *Receipt) Reason {
	at := l.Place()
	rules := at.Committee.Version().Rules()
	if !rules.RequestsPaidOnce {
		return 0
	}
	request, attempt, _ := r.Purchase.Request() // It has passed its kind's Check.
	id, barred := request.ID(), Reason(0)
	if rules.FencesDeclines {
		barred = barByFence(l, fenceKey(&r.Payer, id), attempt.Fence)
		if _, cancelled := l.Record(CancelsTable.Key(id[:])); cancelled {
			barred = RequestCancelled
		}
	}
	if reason := cmp.Or(barByPayment(l, &request, id), barred); reason != 0 { // A record that was read last is quickest to put.
		return reason
	}
	record := Record{Key: RequestTable.Key(id[:]), Deadline: request.Expiry}
	if request.IsLasting() {
		payment := RequestPayment{Attempt: attempt, Lane: r.Lane, Seq: at.Seq, Slot: at.Slot}
		record.Owner, record.Deadline, record.Value = r.Payer, request.ForgottenAt(), payment.append(l.Buffer())
	}
	l.Put(record)
	return 0
}

// A RequestPayment is what the ledger keeps of the payment of a lasting request. It outlasts the nodes' history.
type RequestPayment struct {
	Attempt
	Lane Validator
	Seq  uint64
	Slot Slot
}

// append leaves out the payer, who owns the record.
func (p *RequestPayment) append(b []byte) []byte {
	b = be.AppendUint32(be.AppendUint32(be.AppendUint64(b, uint64(p.Extra)), p.Retry), uint32(p.Expiry))
	return p.Fence.append(be.AppendUint64(be.AppendUint64(append(b, byte(p.Lane)), p.Seq), uint64(p.Slot)))
}

// PaymentIn reads a lasting request's record, and rebuilds the receipt of its payment, but for the signer.
func (r Request) PaymentIn(record *Record) (p RequestPayment, _ Receipt, _ error) {
	f := fields{rest: string(record.Value)}
	p.Attempt = Attempt{Payer: record.Owner, Extra: Amount(f.uint64()), Retry: f.uint32(), Expiry: Expiry(f.uint32())}
	p.Lane, p.Seq, p.Slot = Validator(f.uint8()), f.uint64(), Slot(f.uint64())
	p.Fence = f.lastFence()
	purchase, err := r.Attempt(p.Attempt)
	if err != nil || !f.done() || record.Key != r.RecordKey() {
		return RequestPayment{}, Receipt{}, fmt.Errorf("%w: the record is not of this request's payment", ErrMalformed)
	}
	return p, Receipt{ID: purchase.ID(r.ChainID), Purchase: purchase, Lane: p.Lane, Outcome: Paid}, nil
}
