package chain

import (
	"errors"
)

const cancelCode = 5

// CancelsTable has a record for each request that its payee has cancelled, under the request's id and until its expiry.
// The value is the id of the first cancellation.
const CancelsTable Table = 14

// CancelKey returns the key of the record that says that the request was cancelled.
func (r Request) CancelKey() RecordKey {
	id := r.ID()
	return CancelsTable.Key(id[:])
}

// A cancellation closes a request that nobody has paid. It carries all the request's terms, so only their payee can make it.
var cancelKind = Kind{
	Name: "cancel_request", Code: cancelCode, Right: MayCapture, MaxDetails: 8 + 4 + len(Salt{}) + 4 + 4 + 1 + maxPartsSize + len(Salt{}),
	WellFormed: func(details string) bool {
		_, ok := readCancellation(details)
		return ok
	},
	Allowed: func(r Rules) bool { return r.FencesDeclines },
	Check:   checkCancellation,
	Leg: func(r *Receipt, i int) (Posting, bool) {
		return Posting{From: r.Payer, To: r.Payee, Type: Noted}, i == 0
	},
	Execute: executeCancellation,
	Describe: func(r *Receipt) string {
		request, _ := r.Cancels()
		return "cancellation of the request for " + request.Amount.String()
	},
}

// Cancellation returns the purchase by which the request's payee cancels it. It must expire no later than the request.
func (r Request) Cancellation(expiry Expiry, salt Salt) (Purchase, error) {
	b := append(be.AppendUint32(be.AppendUint64(nil, uint64(r.Amount)), uint32(r.Expiry)), r.Salt[:]...)
	b = append(be.AppendUint32(be.AppendUint32(b, uint32(r.Since)), r.HoldSeconds), r.openByte())
	plain := Purchase{Payer: r.Payee, Payee: r.Payee, Reference: r.Reference, Expiry: expiry, Salt: salt}
	return plain.withDetails(&cancelKind, appendNonce(appendParts(b, r.Parts.List()), r.Nonce))
}

// Cancels undoes [Request.Cancellation], but for the chain's id. It reports false for any other kind of purchase.
func (p *Purchase) Cancels() (_ Request, ok bool) {
	if p.Details.code() != cancelCode {
		return Request{}, false
	}
	r, _ := readCancellation(p.Details.Data())
	r.Payee, r.Reference = p.Payee, p.Reference
	return r, true
}

func readCancellation(details string) (r Request, ok bool) {
	f := fields{rest: details}
	r.Amount, r.Expiry = Amount(f.uint64()), Expiry(f.uint32())
	f.fill(r.Salt[:])
	r.Since, r.HoldSeconds = Expiry(f.uint32()), f.uint32()
	open := f.uint8()
	if r.Open, r.Parts = open == 1, (PartList{f.parts()}); !f.done() {
		r.Nonce = f.nonce()
	}
	return r, f.done() && open <= 1
}

func checkCancellation(p *Purchase) error {
	request, _ := p.Cancels()
	longest := MaxLifetime
	if request.IsLasting() {
		longest += MaxRequestLifetime
	}
	switch left := request.Expiry.Time().Sub(p.Expiry.Time()); {
	case p.Amount != 0 || p.Payer != p.Payee:
		return errors.New("a request's payee is both the payer and the payee of its cancellation, whose amount is zero")
	case !request.Salt.MarksRequest() || request.IsReusable():
		return errors.New("only a request that is paid once can be cancelled")
	case left < 0: // The record of its payment may end with the request.
		return errors.New("a cancellation must expire no later than its request")
	case left > longest:
		return ErrRequestLifetime
	}
	return nil
}

func executeCancellation(l Ledger, r *Receipt) (Outcome, Reason) {
	request, _ := r.Cancels()
	id := request.ID()
	if reason := barByPayment(l, &request, id); reason != 0 {
		return Declined, reason
	}
	record := Record{Key: CancelsTable.Key(id[:]), Deadline: request.Expiry, Value: r.ID[:]}
	if request.IsLasting() {
		record.Owner = r.Payer
	}
	if _, repeated := l.Record(record.Key); !repeated {
		l.Put(record)
	}
	return l.Post()
}
