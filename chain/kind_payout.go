package chain

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"
)

// PayoutLifetime is how long after a payout's date its rows can be paid. The ledger then forgets it.
// Before [Rules.DatedPayouts] it counted from the first row, and the ledger remembers those payouts' ids for good.
const PayoutLifetime = 35 * 24 * time.Hour

// The tables of payouts.
const (
	// PayoutTable has a [PayoutState] for each payout that has paid a row.
	PayoutTable Table = 5
	// PayoutRowTable has the plan, expiry, salt and any date of each paid row, until its payout closes.
	PayoutRowTable Table = 6
)

// The tags of the hashes that name a payout, a row and a list of rows.
const (
	TagPayout     Tag = 49
	TagPayoutRow  Tag = 50
	TagPayoutList Tag = 51
)

const (
	payoutCode        = 16
	payoutPlanSize    = len(PayoutList{}) + 4
	payoutDetailsSize = len(PayoutID{}) + 4 + payoutPlanSize
	payoutDaySize     = 2
)

// A payout's row is a purchase that is paid at most once, whatever its plan, expiry and salt. Its details are the payout's id, its rank, the plan and any date.
var payoutKind = Kind{
	Name: "payout", Code: payoutCode, MaxDetails: payoutDetailsSize + payoutDaySize, Right: MayPayOut,
	WellFormed: func(details string) bool {
		return len(details) == payoutDetailsSize || len(details) == payoutDetailsSize+payoutDaySize && details[payoutDetailsSize:] != "\x00\x00"
	},
	Allowed: func(r Rules) bool { return r.Payouts },
	Check:   CheckPurchase,
	CheckIn: func(p *Purchase, rules Rules) error {
		if len(p.Details.Data()) > payoutDetailsSize && !rules.DatedPayouts {
			return errors.New("in the chain's version of the protocol, a payout has no date")
		}
		return nil
	},
	Execute: executePayoutRow,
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

// A PayoutRow names one payment of a payout.
type PayoutRow struct {
	Payout       PayoutID
	Payer, Payee Address
	Amount       Amount
	Reference    string
	// Rank tells apart the rows that agree in all else. They count from zero.
	Rank uint32
	// Day is what [PayoutDayOf] finds in the payout's name, or zero without [Rules.DatedPayouts]. The row is the same with or without it.
	Day PayoutDay
}

// RecordKey returns the key of the record that says that the row was paid.
func (r *PayoutRow) RecordKey() RecordKey {
	var numbers [4 + 8]byte
	be.PutUint32(numbers[:], r.Rank)
	be.PutUint64(numbers[4:], uint64(r.Amount))
	sum := TagPayoutRow.Sum(r.Payer[:], r.Payee[:], r.Payout[:], numbers[:], []byte(r.Reference))
	return PayoutRowTable.Key(sum[:20])
}

// A PayoutList names a set of rows, such as one version of a file.
type PayoutList [8]byte

// PayoutListOf returns the name of the rows, whatever their order. Each payee sees it, and could
// test guesses at the other rows but for the secret: the text of a signed [PayoutLogin], or a random one.
func PayoutListOf(secret string, rows []PayoutRow) PayoutList {
	keys := make([][]byte, len(rows))
	for i := range rows {
		keys[i] = rows[i].RecordKey().Bytes()
	}
	slices.SortFunc(keys, bytes.Compare)
	salt := TagPayoutList.Sum([]byte(secret))
	sum := TagPayoutList.Sum(salt[:], bytes.Join(keys, nil))
	return PayoutList(sum[:])
}

// PayoutLogin returns what a key signs to get the same secret in each run. It is never sent, has expired, and names no possible host.
func PayoutLogin(payer Address) Login { return NewLogin(payer, "payout", 0, Salt{}) }

// A PayoutPlan is what one run of a payout sets out from. The ledger lets it take over from another list only
// if it has found every paid row among its own. So whatever runs at once, the paid rows all belong to one list.
type PayoutPlan struct {
	List PayoutList
	// Found is how many of the list's rows were paid when the run began.
	Found uint32
}

func (p PayoutPlan) append(b []byte) []byte { return be.AppendUint32(append(b, p.List[:]...), p.Found) }

func readPayoutPlan(f *fields) (p PayoutPlan) {
	f.fill(p.List[:])
	p.Found = f.uint32()
	return p
}

// append appends nothing for zero.
func (d PayoutDay) append(b []byte) []byte {
	if d == 0 {
		return b
	}
	return be.AppendUint16(b, uint16(d))
}

// readPayoutDay reads the end of a row's details, or of its record.
func readPayoutDay(f *fields) PayoutDay {
	if f.rest == "" {
		return 0
	}
	return PayoutDay(f.uint8())<<8 | PayoutDay(f.uint8())
}

// Purchase returns an attempt to pay the row.
func (r *PayoutRow) Purchase(plan PayoutPlan, expiry Expiry, salt Salt) (Purchase, error) {
	plain := Purchase{Payer: r.Payer, Payee: r.Payee, Amount: r.Amount, Reference: r.Reference, Expiry: expiry, Salt: salt}
	return plain.withDetails(&payoutKind, r.Day.append(plan.append(be.AppendUint32(r.Payout[:], r.Rank))))
}

// PurchaseIn returns the purchase that paid the row, given its record.
func (r *PayoutRow) PurchaseIn(record *Record) (Purchase, error) {
	f := fields{rest: string(record.Value)}
	plan, expiry, salt := readPayoutPlan(&f), Expiry(f.uint32()), Salt{}
	f.fill(salt[:])
	paid := *r
	if paid.Day = readPayoutDay(&f); !f.done() || record.Key != r.RecordKey() {
		return Purchase{}, fmt.Errorf("%w: the record is not of this row's payment", ErrMalformed)
	}
	return paid.Purchase(plan, expiry, salt)
}

// A PayoutState sums up the paid rows of a payout.
type PayoutState struct {
	// Closes is the second from which no row can be paid.
	Closes Expiry
	Rows   uint32
	// Total is the rows' sum, modulo 2^64.
	Total Amount
	// List is that of the latest paid row. It has all the others too.
	List PayoutList
}

// PayoutStorage returns the size of the records of a dated payout with so many paid rows.
func PayoutStorage(rows int) uint64 {
	const state, row = RecordOverhead + len(Address{}) + len(PayoutID{}) + 4 + 4 + 8 + len(PayoutList{}), RecordOverhead + 20 + payoutPlanSize + 4 + len(Salt{}) + payoutDaySize
	return uint64(state + rows*row)
}

// ReadPayoutState reads a record of [PayoutTable].
func ReadPayoutState(record *Record) PayoutState {
	f := fields{rest: string(record.Value)}
	state := PayoutState{Closes: Expiry(f.uint32()), Rows: f.uint32(), Total: Amount(f.uint64())}
	f.fill(state.List[:])
	return state
}

func executePayoutRow(l Ledger, r *Receipt) (Outcome, Reason) {
	details, row := fields{rest: r.Details.Data()}, PayoutRow{Payer: r.Payer, Payee: r.Payee, Amount: r.Amount, Reference: r.Reference}
	details.fill(row.Payout[:])
	row.Rank = details.uint32()
	plan, day := readPayoutPlan(&details), readPayoutDay(&details)

	at, stateKey, rowKey := l.Place(), row.Payout.RecordKey(r.Payer), row.RecordKey()
	now := at.Slot.Second()
	state := PayoutState{Closes: now + Expiry(PayoutLifetime/time.Second)}
	kept, begun := l.Record(stateKey)
	switch {
	case begun: // So a payout of an earlier version goes on as it began, whatever date a row has.
		state = ReadPayoutState(&kept)
	case !at.Committee.Version().Rules().DatedPayouts:
	case !day.Allows(now.Time()):
		return Declined, PayoutDate
	default:
		state.Closes = ExpiryAt(day.Closes())
		kept.Deadline = state.Closes
	}
	if now >= state.Closes {
		return Void, 0
	}
	if _, paid := l.Record(rowKey); paid {
		return Declined, AlreadyPaid
	}
	if plan.List != state.List && plan.Found < state.Rows {
		return Declined, PayoutChanged
	}
	value := be.AppendUint32(plan.append(l.Buffer()), uint32(r.Expiry))
	l.Put(Record{Key: rowKey, Owner: r.Payer, Deadline: state.Closes, Value: day.append(append(value, r.Salt[:]...))})
	value = be.AppendUint32(be.AppendUint32(l.Buffer(), uint32(state.Closes)), state.Rows+1)
	l.Put(Record{Key: stateKey, Owner: r.Payer, Deadline: kept.Deadline, Value: append(be.AppendUint64(value, uint64(state.Total+r.Amount)), plan.List[:]...)})
	return l.Post()
}
