package database

import (
	"context"
	"crypto/sha256"
	"encoding/binary"

	"kestrel/api"
	"kestrel/chain"
)

// requestKey is the same for all the purchases that pay one request. Only paid rows have one, so whatever strangers send,
// the first row under a request's key is its payment. With the expiry in front, new keys fall at the end of their index.
// To make other terms share a key, a stranger would need about 2^64 hashes within the request's minute.
func requestKey(p *chain.Purchase) []byte {
	terms := make([]byte, 0, len(p.Payee)+len(p.Salt)+8+chain.MaxReference)
	terms = binary.BigEndian.AppendUint64(append(append(terms, p.Payee[:]...), p.Salt[:]...), uint64(p.Amount))
	sum := sha256.Sum256(append(append(terms, p.Reference...), p.Details.Data()...))
	return append(binary.BigEndian.AppendUint32(make([]byte, 0, 12), uint32(p.Expiry)), sum[:8]...)
}

// PaymentsOf lists the first payments in the span that paid a request. Each payer can pay it once.
func (v *View) PaymentsOf(ctx context.Context, request chain.Request, within Span, limit int) ([]api.IndexedPayment, error) {
	s, terms := &statement{dialect: v.dialect}, request.Purchase(chain.Address{})
	where := "request_key = " + s.arg(requestKey(&terms)) + " AND payee = " + s.arg(terms.Payee[:]) + " AND salt = " + s.arg(terms.Salt[:]) +
		" AND amount = " + s.arg(int64(terms.Amount)) + " AND reference = " + s.arg(terms.Reference) +
		" AND details IS NOT DISTINCT FROM " + s.arg(detailsColumn(terms.Details))
	return v.payments(ctx, s, where, "request_key", Selection{Span: within, OldestFirst: true, Limit: limit})
}
