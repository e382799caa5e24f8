package database

import (
	"bytes"
	"context"
	"crypto/sha256"
	"slices"
	"strings"

	"kestrel/chain"
)

// A remnant is what the table dropped_payments keeps of one: a digest of each refund that it can have.
// The first is for its first payee, and is zero if that got nothing.
type remnant []byte

// Two payments that share idStartSize bytes of their ids take 2^64 attempts to make, and so does a false claim with a true digest.
const idStartSize, digestSize = 20, 8

func refundDigest(original chain.ID, from, to chain.Address) []byte {
	sum := sha256.Sum256(slices.Concat(original[:], from[:], to[:]))
	return sum[:digestSize]
}

// remnantOf returns nil for a payment that nobody can refund.
func remnantOf(r *chain.Receipt) (left remnant) {
	for leg := range r.Legs() {
		if _, paid := r.PartFor(leg.To); !paid {
			continue
		} else if left == nil {
			left = make(remnant, digestSize)
		}
		if digest := refundDigest(r.ID, leg.To, r.Source()); leg.To == r.Payee {
			copy(left, digest)
		} else {
			left = append(left, digest...)
		}
	}
	return left
}

// isReversedBy is chain.Purchase.Reverses for a dropped payment.
func (r remnant) isReversedBy(refund *chain.Purchase) bool {
	digest := refundDigest(refund.Refunds, refund.Payer, refund.Payee)
	for kept := range slices.Chunk(r, digestSize) {
		if bytes.Equal(kept, digest) {
			return true
		}
	}
	return false
}

func (r remnant) hasPartReversedBy(refund *chain.Purchase) bool {
	return len(r) > digestSize && r[digestSize:].isReversedBy(refund)
}

func (db *DB) saveRemnants(ctx context.Context, tx transaction, refundable []chain.Receipt) error {
	var rows [][]any
	for i := range refundable {
		if left := remnantOf(&refundable[i]); left != nil {
			rows = append(rows, []any{refundable[i].ID[:idStartSize], []byte(left)})
		}
	}
	return db.execEach(ctx, tx, "INSERT INTO dropped_payments (id_start, digests) VALUES ($1, $2) ON CONFLICT DO NOTHING", rows)
}

// loadRemnants adds those of some payments to a map, by the starts of their ids.
func (db *DB) loadRemnants(ctx context.Context, tx transaction, ids []chain.ID, into map[[idStartSize]byte]remnant) error {
	if len(ids) == 0 {
		return nil
	}
	s, starts := &statement{dialect: db.dialect}, make([]string, len(ids))
	for i := range ids {
		starts[i] = s.arg(ids[i][:idStartSize])
	}
	type row struct{ start, digests []byte }
	rows, err := collect(ctx, tx, func(r *row) []any { return []any{&r.start, &r.digests} },
		"SELECT id_start, digests FROM dropped_payments WHERE id_start IN ("+strings.Join(starts, ", ")+")", s.args...)
	if err != nil {
		return err
	}
	for _, r := range rows {
		into[[idStartSize]byte(r.start)] = r.digests
	}
	return nil
}
