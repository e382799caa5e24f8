package database

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// originalsPerQuery is how many ids one query looks up.
const originalsPerQuery = 200

// originals holds the paid payments that some refunds name.
type originals struct {
	// named has nil for an id that has not been seen paid.
	named   map[chain.ID]*chain.Receipt
	dropped map[[idStartSize]byte]remnant
}

// refundableColumns are the id and what the legs need, and isRefundable is the condition for the rows that can have refunds.
const refundableColumns, isRefundable = "id, payer, payee, amount, details", "outcome = 'paid' AND act IS NULL"

func fieldsOfRefundable(r *chain.Receipt) []any {
	return []any{bytesInto(r.ID[:]), bytesInto(r.Payer[:]), bytesInto(r.Payee[:]), amountInto{&r.Amount}, detailsInto{&r.Details}}
}

// findRefunds returns the places, among the next partial block's receipts, of the true refunds: those that give back an earlier, paid payment.
// Both are between the same two accounts, so an index that keeps a refund has its original, unless it skipped the past.
// Of a payment from before since, it believes only a refund that has proven it to the ledger. Any key that may pay can name one that was never made.
func (o originals) findRefunds(receipts []api.Receipt, since api.Timestamp) map[int]bool {
	named := o.named
	if len(named) == 0 {
		return nil
	}
	refunds := map[int]bool{}
	for i := range receipts {
		r := &receipts[i].Receipt
		if original := named[r.Refunds]; original != nil && r.Reverses(original) {
			refunds[i] = true
		} else if left := o.dropped[[idStartSize]byte(r.Refunds[:])]; left != nil && left.isReversedBy(&r.Purchase) {
			refunds[i] = true
		} else if swap, _ := r.RefundSwap(); swap.Peak != (chain.Hash{}) && r.Outcome == chain.Paid && mayPrecede(r.Refunds, since) {
			refunds[i] = true
		}
		if _, wanted := named[r.ID]; wanted && r.Outcome == chain.Paid && r.Act == nil { // as isRefundable
			named[r.ID] = r
		}
	}
	return refunds
}

// mayPrecede reports whether a payment can have been made before a time.
func mayPrecede(id chain.ID, time api.Timestamp) bool {
	return time != 0 && (id.Expiry() == chain.Never || api.TimeOf(id.Expiry().FirstSlot()) < time)
}

// loadOriginals looks up what the events' refunds name, up to the next revocation. No payments
// may be waiting to be inserted. A query for each partial block would cost round trips that no batch can share, and anybody can send a refund.
func (w *Writer) loadOriginals(ctx context.Context, tx transaction, events []api.Event) error {
	named := map[chain.ID]*chain.Receipt{}
	for i := 0; i < len(events) && events[i].Type != api.EventRevoked; i++ {
		for j := range events[i].Receipts {
			if r := &events[i].Receipts[j]; r.IsRefund() && w.scope.keeps(r, w.scope.partiesOf(r)) {
				named[r.Refunds] = nil
			}
		}
	}
	w.originals = originals{named, map[[idStartSize]byte]remnant{}}
	for ids := range slices.Chunk(slices.Collect(maps.Keys(named)), originalsPerQuery) {
		s, prefixes := &statement{dialect: w.db.dialect}, make([]string, len(ids))
		for i := range ids {
			prefixes[i] = s.arg(ids[i][:12])
		}
		found, err := collect(ctx, tx, fieldsOfRefundable,
			"SELECT "+refundableColumns+" FROM payments WHERE substr(id, 1, 12) IN ("+strings.Join(prefixes, ", ")+") AND "+isRefundable, s.args...)
		if err != nil {
			return err
		}
		for i := range found {
			named[found[i].ID] = &found[i]
		}
		missing := slices.DeleteFunc(ids, func(id chain.ID) bool { return named[id] != nil || w.progress.Dropped == 0 })
		if err := w.db.loadRemnants(ctx, tx, missing, w.originals.dropped); err != nil {
			return err
		}
	}
	return nil
}

// A Claim is a paid payment that names another, which the index may lack.
type Claim struct {
	Time         api.Timestamp
	Payer, Payee chain.Address
	Names        chain.ID
}

func fieldsOfClaim(c *Claim) []any {
	return []any{&c.Time, bytesInto(c.Payer[:]), bytesInto(c.Payee[:]), bytesInto(c.Names[:])}
}

// RefundsOfUnknownPayments lists the first true refunds in a span of whose payments nothing is kept. Nothing tells whether they gave back a fee.
func (v *View) RefundsOfUnknownPayments(ctx context.Context, span Span, limit int) ([]Claim, error) {
	idStart := func(e chain.Expiry) []byte { return binary.BigEndian.AppendUint32(nil, uint32(e)) }
	return collect(ctx, v.tx, fieldsOfClaim, `SELECT time_ms, payer, payee, refunds FROM payments WHERE position IN (
			SELECT position FROM refund_log WHERE position >= $1 AND position < $2 AND (substr(payment, 1, 4) <= $3 OR substr(payment, 1, 4) = $4))
		AND `+refundOfGone+` AND (SELECT 1 FROM dropped_payments WHERE id_start = substr(refunds, 1, 20)) IS NULL ORDER BY position LIMIT $5`,
		int64(span.From), int64(span.To), idStart(chain.ExpiryAt(v.Since.Time().Add(chain.MaxLifetime+time.Second))), idStart(chain.Never), limit)
}

// Claims lists the first that were not found to be refunds, from one time up to, but not including, another.
func (v *View) Claims(ctx context.Context, from, to api.Timestamp, limit int) ([]Claim, error) {
	return collect(ctx, v.tx, fieldsOfClaim,
		`SELECT time_ms, payer, payee, refunds FROM payments
		WHERE refunds IS NOT NULL AND is_refund = 0 AND time_ms >= $1 AND time_ms < $2 AND outcome = 'paid' ORDER BY time_ms LIMIT $3`, int64(from), int64(to), limit)
}
