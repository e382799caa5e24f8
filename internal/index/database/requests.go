package database

import (
	"context"
	"crypto/sha256"
	"encoding/binary"

	"kestrel/api"
	"kestrel/chain"
)

// requestKey is the same for all the purchases that pay one request. Only paid rows have one, so whatever strangers send,
// the first row under a request's key is its payment or its cancellation. With the expiry in front, new keys fall at the end of their index.
// To make other terms share a key, a stranger would need about 2^64 hashes within the request's minute.
// A request of any other form has its whole id there.
func requestKey(r *chain.Request) []byte {
	key := binary.BigEndian.AppendUint32(make([]byte, 0, 12), uint32(r.Expiry))
	if !hasShortKey(r) {
		id := r.ID()
		return append(key, id[:]...)
	}
	terms := make([]byte, 0, len(r.Payee)+len(r.Salt)+8+chain.MaxReference)
	terms = binary.BigEndian.AppendUint64(append(append(terms, r.Payee[:]...), r.Salt[:]...), uint64(r.Amount))
	sum := sha256.Sum256(append(terms, r.Reference...))
	return append(key, sum[:8]...)
}

func hasShortKey(r *chain.Request) bool { return r.IsPlain() && !r.HasNonce() }

// PaymentsOf lists the first payments in the span that paid a request. There can be several only if the ledger does not guard it.
func (v *View) PaymentsOf(ctx context.Context, request chain.Request, within Span, limit int) ([]api.IndexedPayment, error) {
	s := &statement{dialect: v.dialect}
	where := "request_key = " + s.arg(requestKey(&request)) + " AND payee = " + s.arg(request.Payee[:]) + " AND salt = " + s.arg(request.Salt[:]) +
		" AND reference = " + s.arg(request.Reference)
	if hasShortKey(&request) {
		where += " AND amount = " + s.arg(int64(request.Amount))
	} else if details := cancellationColumn(&request); details != nil { // A cancellation may have any salt.
		where += " AND details <> " + s.arg(details)
	}
	return v.payments(ctx, s, where, "request_key", Selection{Span: within, OldestFirst: true, Limit: limit})
}

// cancellationColumn returns the details that all of a request's cancellations have, or nil if it can have none.
func cancellationColumn(request *chain.Request) any {
	cancellation, _ := request.Cancellation(request.Expiry, chain.Salt{}) // It is zero with an error.
	return detailsColumn(cancellation.Details)
}

// CancellationOf returns the first payment that cancelled a request, if that is locked and lies before an end.
func (v *View) CancellationOf(ctx context.Context, request chain.Request, end Position) (*api.IndexedPayment, error) {
	s, details := &statement{dialect: v.dialect}, cancellationColumn(&request)
	if details == nil {
		return nil, nil
	}
	where := "request_key = " + s.arg(requestKey(&request)) + " AND payee = " + s.arg(request.Payee[:]) + " AND reference = " + s.arg(request.Reference) + " AND details = " + s.arg(details)
	within := v.SpanOfRequest(request, min(end, v.AtLevel(chain.Locked).To))
	found, err := v.payments(ctx, s, where, "request_key", Selection{Span: within, OldestFirst: true, Limit: 1})
	if len(found) == 0 {
		return nil, err
	}
	return &found[0], err
}

// SpanOfRequest returns where the payment of a request can be, if that is of an ancestor, and otherwise the present chain's positions before an end.
func (p *Progress) SpanOfRequest(request chain.Request, end Position) Span {
	if span, ofAncestor := p.SpanOf(request.ChainID); ofAncestor {
		return span
	}
	return Span{PositionOf(p.Origin().Seq+1, 0), end}
}

// IsOver reports whether nobody can pay a request any more: a final block has passed its expiry, or its chain has ended.
func (p *Progress) IsOver(request chain.Request) bool {
	return p.FinalTime >= api.TimeOf(request.Expiry.LastSlot()) || request.ChainID != p.ChainID
}
