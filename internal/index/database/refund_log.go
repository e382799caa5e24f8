package database

import (
	"context"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

var refundLogColumns = []string{"position", "book", "bits", "tree", "amount", "account", "payment", "reference"}

// appendRefundRow adds a row if the receipt has changed the tallies of its payer.
func appendRefundRow(rows [][]any, r *api.Receipt) [][]any {
	swap, counted := r.RefundSwap()
	if !counted || r.Outcome != chain.Paid {
		return rows
	}
	book := swap.Book
	return append(rows, []any{
		int64(PositionOf(r.Seq, r.Index)), int64(book.From), int64(book.Bits), int64(book.TreeOf(r.Refunds)), int64(r.Amount), r.Payer[:], r.Refunds[:], r.Reference,
	})
}

type loggedRefund struct {
	position  Position
	payment   chain.ID
	amount    chain.Amount
	reference string
}

// A tree is crowded if it takes long to rebuild, or if its refunds often overtake each other. The next book then has more.
const (
	crowdedTree                     = 4096
	crowdedRefunds, crowdedPartials = 4, 50
	moreBits                        = 4
)

// A refundLog reads one account's rows that come before a position.
type refundLog struct {
	*View
	account chain.Address
	before  Position
}

// Tally returns the book and the path for an account's next refund of a payment, as of the refunds before a position.
func (v *View) Tally(ctx context.Context, account chain.Address, payment chain.ID, before Position) (chain.RefundBook, chain.TallyPath, error) {
	log, tallies := refundLog{v, account, before}, new(chain.Tallies)
	book, err := log.bookOf(ctx, payment.Expiry())
	if err != nil {
		return book, chain.TallyPath{}, err
	}
	refunds, err := collect(ctx, v.tx, func(r *loggedRefund) []any {
		return []any{(*int64)(&r.position), bytesInto(r.payment[:]), amountInto{&r.amount}, &r.reference}
	}, "SELECT position, payment, amount, reference FROM refund_log WHERE account = $1 AND book = $2 AND tree = $3 AND position < $4 ORDER BY position",
		account[:], int64(book.From), int64(book.TreeOf(payment)), int64(before))
	if err != nil {
		return book, chain.TallyPath{}, err
	}
	if next, begins, err := log.nextBook(ctx, book, refunds, payment.Expiry()); begins || err != nil {
		return next, tallies.Path(payment), err
	}
	for _, r := range refunds {
		tallies.Add(r.payment, r.amount, r.reference)
	}
	return book, tallies.Path(payment), nil
}

// unmissed returns an expiry that is later than that of any payment whose refund the index has missed.
func (p *Progress) unmissed() chain.Expiry {
	return chain.ExpiryAt(p.Began.Time().Add(2 * (chain.MaxLifetime + time.Second)))
}

// MayLackRefundsIn reports whether a book may have refunds from before the index began, or be ruled out by them.
func (p *Progress) MayLackRefundsIn(book chain.RefundBook) bool {
	return p.Began != 0 && book.From < p.unmissed()
}

// skippedAtOnce is how many skipped refunds one transaction adds. The Writer waits for it.
const skippedAtOnce = 5000

// AddSkippedRefunds takes refunds from before the index began, as a node gives them. It may have some already.
func (db *DB) AddSkippedRefunds(ctx context.Context, n *Numbering, refunds []api.Receipt) error {
	var rows [][]any
	for i := range refunds {
		r := refunds[i]
		r.Seq = n.StoredSeq(r.Seq)
		rows = appendRefundRow(rows, &r)
	}
	insert := "INSERT INTO refund_log (" + strings.Join(refundLogColumns, ", ") + ") VALUES ($1, $2, $3, $4, $5, $6, $7, $8) ON CONFLICT DO NOTHING"
	for some := range slices.Chunk(rows, skippedAtOnce) {
		if err := db.update(ctx, func(tx transaction) error { return db.execEach(ctx, tx, insert, some) }); err != nil {
			return err
		}
	}
	return nil
}

// bookOf returns the book that holds the payments with an expiry, as far as the rows show.
func (l refundLog) bookOf(ctx context.Context, expiry chain.Expiry) (chain.RefundBook, error) {
	if expiry == chain.Never {
		return chain.FirstRefundBook, nil
	}
	books, err := collect(ctx, l.tx, func(b *chain.RefundBook) []any { return []any{&b.From, &b.Bits} },
		"SELECT book, bits FROM refund_log WHERE account = $1 AND book <= $2 AND position + 0 < $3 ORDER BY book DESC LIMIT 1", l.account[:], int64(expiry), int64(l.before))
	return append(books, chain.FirstRefundBook)[0], err
}

// nextBook returns a book to begin for a payment with this expiry, if the present one is crowded or older than the index, and the ledger allows it.
func (l refundLog) nextBook(ctx context.Context, present chain.RefundBook, tree []loggedRefund, expiry chain.Expiry) (next chain.RefundBook, begins bool, _ error) {
	next.Bits = present.Bits
	unmissed := l.unmissed()
	switch n := len(tree); {
	case expiry == chain.Never:
		return next, false, nil
	case l.Began != 0 && (present.From.Time().Before(l.Began.Time()) || present.From < unmissed && unmissed <= expiry):
		next.From = min(expiry, unmissed)
	case present.Bits < chain.MaxRefundBits && (n >= crowdedTree || n >= crowdedRefunds && tree[n-crowdedRefunds].position.seq()+crowdedPartials > l.before.seq()):
		next = chain.RefundBook{From: present.From + 1, Bits: min(present.Bits+moreBits, chain.MaxRefundBits)} // It may have had only transfers, which have no expiry.
	default:
		return next, false, nil
	}
	latest, err := collect(ctx, l.tx, func(id *chain.ID) []any { return []any{bytesInto(id[:])} },
		"SELECT payment FROM refund_log WHERE account = $1 AND payment < $2 AND position + 0 < $3 ORDER BY payment DESC LIMIT 1",
		l.account[:], binary.BigEndian.AppendUint32(nil, uint32(chain.Never)), int64(l.before))
	if len(latest) > 0 {
		next.From = max(next.From, latest[0].Expiry()+1)
	}
	if err != nil || next.From > expiry {
		return next, false, err
	}
	for begun := 0; err == nil && begun < chain.MaxRefundBooks; begun++ {
		if present.From == 0 {
			return next, true, nil
		}
		present, err = l.bookOf(ctx, present.From-1)
	}
	return next, false, err
}
