package chain

import (
	"fmt"
	"time"
)

// PayoutLifetime is how long after a payout's first row others can be paid. The ledger then forgets the rows, but never the payout.
const PayoutLifetime = 35 * 24 * time.Hour

// The tables of payouts.
const (
	// PayoutTable has a [PayoutState] for each payout that has paid a row, for good.
	PayoutTable Table = 5
	// PayoutRowTable has the amount, expiry and salt of each paid row, until its payout closes.
	PayoutRowTable Table = 6
)

// The tags of the hashes that name a payout and a row.
const (
	TagPayout    Tag = 49
	TagPayoutRow Tag = 50
)

const payoutCode, payoutDetailsSize = 16, len(PayoutID{}) + 4

// A payout's row is a purchase that is paid at most once, whatever its expiry and salt. Its details are the payout's id and its rank.
var payoutKind = Kind{
	Name: "payout", Code: payoutCode, MaxDetails: payoutDetailsSize,
	WellFormed: func(details string) bool { return len(details) == payoutDetailsSize },
	Allowed:    func(r Rules) bool { return r.Payouts },
	Check:      CheckPurchase,
	Execute:    executePayoutRow,
}

// A PayoutID names one of an account's payouts.
type PayoutID [16]byte

// PayoutNamed returns the id of the payout that its payer calls so.
func PayoutNamed(name string) PayoutID {
	sum := TagPayout.Sum([]byte(name))
	return PayoutID(sum[:])
}

// RecordKey returns the key of the payout's state.
func (id PayoutID) RecordKey(payer Address) RecordKey { return PayoutTable.Key(payer[:], id[:]) }

// A PayoutRow names one payment of a payout. The amount is no part of it, so a row whose amount is changed is not paid again.
type PayoutRow struct {
	Payout       PayoutID
	Payer, Payee Address
	Reference    string
	// Rank tells apart the rows that agree in all else. They count from zero, in the order of their amounts.
	Rank uint32
}

// RecordKey returns the key of the record that says that the row was paid.
func (r *PayoutRow) RecordKey() RecordKey {
	var details [payoutDetailsSize]byte
	sum := TagPayoutRow.Sum(r.Payer[:], r.Payee[:], r.appendDetails(details[:0]), []byte(r.Reference))
	return PayoutRowTable.Key(sum[:20])
}

func (r *PayoutRow) appendDetails(b []byte) []byte {
	return be.AppendUint32(append(b, r.Payout[:]...), r.Rank)
}

// Purchase returns an attempt to pay the row.
func (r *PayoutRow) Purchase(amount Amount, expiry Expiry, salt Salt) (Purchase, error) {
	plain := Purchase{Payer: r.Payer, Payee: r.Payee, Amount: amount, Reference: r.Reference, Expiry: expiry, Salt: salt}
	return plain.withDetails(&payoutKind, r.appendDetails(nil))
}

// PurchaseIn returns the purchase that paid the row, given its record.
func (r *PayoutRow) PurchaseIn(record *Record) (Purchase, error) {
	f := fields{rest: string(record.Value)}
	amount, expiry, salt := Amount(f.uint64()), Expiry(f.uint32()), Salt{}
	if f.fill(salt[:]); !f.done() || record.Key != r.RecordKey() {
		return Purchase{}, fmt.Errorf("%w: the record is not of this row's payment", ErrMalformed)
	}
	return r.Purchase(amount, expiry, salt)
}

// A PayoutState sums up the paid rows of a payout.
type PayoutState struct {
	// Closes is the second from which no row can be paid.
	Closes Expiry
	Rows   uint32
	// Total is the rows' sum, modulo 2^64.
	Total Amount
}

// PayoutStorage returns the size of the records of a payout with so many paid rows.
func PayoutStorage(rows int) uint64 {
	const state, row = RecordOverhead + len(Address{}) + len(PayoutID{}) + 4 + 4 + 8, RecordOverhead + 20 + 8 + 4 + len(Salt{})
	return uint64(state + rows*row)
}

// ReadPayoutState reads a record of [PayoutTable].
func ReadPayoutState(record *Record) PayoutState {
	f := fields{rest: string(record.Value)}
	return PayoutState{Closes: Expiry(f.uint32()), Rows: f.uint32(), Total: Amount(f.uint64())}
}

func executePayoutRow(l Ledger, r *Receipt) (Outcome, Reason) {
	details, row := fields{rest: r.Details.Data()}, PayoutRow{Payer: r.Payer, Payee: r.Payee, Reference: r.Reference}
	details.fill(row.Payout[:])
	row.Rank = details.uint32()

	now, stateKey, rowKey := l.Place().Slot.Second(), row.Payout.RecordKey(r.Payer), row.RecordKey()
	state := PayoutState{Closes: now + Expiry(PayoutLifetime/time.Second)}
	if record, begun := l.Record(stateKey); begun {
		state = ReadPayoutState(&record)
	}
	if now >= state.Closes {
		return Void, 0
	}
	if _, paid := l.Record(rowKey); paid {
		return Declined, AlreadyPaid
	}
	value := be.AppendUint32(be.AppendUint64(l.Buffer(), uint64(r.Amount)), uint32(r.Expiry))
	l.Put(Record{Key: rowKey, Owner: r.Payer, Deadline: state.Closes, Value: append(value, r.Salt[:]...)})
	value = be.AppendUint32(be.AppendUint32(l.Buffer(), uint32(state.Closes)), state.Rows+1)
	l.Put(Record{Key: stateKey, Owner: r.Payer, Value: be.AppendUint64(value, uint64(state.Total+r.Amount))})
	return l.Post()
}
