package load

import (
	"math/rand/v2"
	"time"

	"kestrel/chain"
)

// The retail mix, as shares of all purchases. Captures, releases and refunds count as purchases, so the rate is that of the plain mix.
const (
	holdShare   = 0.08
	refundShare = 0.03
	// Each key that is added then signs so many purchases, which makes a fifth of all.
	newKeyShare, purchasesPerKey = 0.01, 20

	// Of the holds, so many are released, and so many left to expire. The others are captured in part.
	releasedShare, forgottenShare = 0.1, 0.05
	// One sale in so many has no fee.
	feelessEvery = 10
	// One sale in so many names a fence, as an attempt at a link or with a tip does.
	fencedEvery = 10

	// What follows from a purchase is due between these times after it.
	soonestSequel, latestSequel = 1500 * time.Millisecond, 4 * time.Second
)

// An OrderKind says what an order asks for.
type OrderKind uint8

// The kinds of order.
const (
	SaleOrder OrderKind = iota
	HoldOrder
	// ForgottenHoldOrder expires within a few seconds.
	ForgottenHoldOrder
	CaptureOrder
	ReleaseOrder
	RefundOrder
	NewKeyOrder
)

// Retail is what the retail mix adds to an order. It is zero in the plain mix.
type Retail struct {
	Kind OrderKind
	// Fee says that it pays a shop's request, which can be paid once and gives a hundredth of the amount to the fee account.
	// ByAddedKey has the payer's second key sign.
	Fee, ByAddedKey bool
	// Refunded says that a refund of it will follow.
	Refunded bool
	// Origin is the hold or the sale that a capture, a release or a refund is about, or the grant of an added key. Its payee is this order's payer.
	Origin Origin
}

// An Origin is as much of an earlier order as its id depends on.
type Origin struct {
	Number uint64
	Amount chain.Amount
	First  time.Duration
	Payer  uint32
	Kind   OrderKind
	Fee    bool
	Entry  chain.Validator
}

// WithRetail returns a schedule with the same sends, of which most have a fee, and some are holds, captures, refunds or by added keys.
func (s Schedule) WithRetail(seed uint64, shape Shape) Schedule {
	return Schedule{Duration: s.Duration, Rows: func(yield func(Row) bool) {
		r := retailer{random: rand.New(rand.NewPCG(seed, 2)), shape: shape, hasKey: map[uint32]bool{}, later: map[int][]Order{}}
		for row := range s.Rows {
			if r.convert(&row); !yield(row) {
				return
			}
		}
	}}
}

// A retailer turns the plain mix into the retail one, row by row.
type retailer struct {
	random *rand.Rand
	shape  Shape
	// These count how many holds, refunds and new keys the rows so far are short of their shares.
	holds, refunds, newKeys float64
	hasKey                  map[uint32]bool
	// later holds the orders that follow from earlier ones, by the millisecond in which they are due. Those before next have moved to due.
	later map[int][]Order
	next  int
	due   []Order
}

func (r *retailer) convert(row *Row) {
	row.Fee = hasFee(&row.Order)
	if row.Again {
		return
	}
	r.holds, r.refunds, r.newKeys = r.holds+holdShare, r.refunds+refundShare, r.newKeys+newKeyShare
	for ; r.next <= int(row.At.Milliseconds()); r.next++ {
		r.due = append(r.due, r.later[r.next]...)
		delete(r.later, r.next)
	}
	switch {
	case row.Rows > 1 || row.Amount > r.shape.Balance/2 || int(row.Payee) >= r.shape.Accounts: // Repeats, overdrafts and newcomers stay as they are.
	case len(r.due) > 0:
		r.takeSequel(&row.Order)
		if row.Kind == RefundOrder { // The shop is where it made the sale.
			row.Validator, row.Entry = row.Origin.Entry, row.Origin.Entry
		}
	case r.holds >= 1:
		r.holds--
		r.hold(&row.Order)
	case r.refunds >= 1:
		r.refunds, row.Refunded = r.refunds-1, true
		r.follow(&row.Order, Order{Payer: row.Payee, Payee: row.Payer, Amount: 1 + row.Amount/2, Retail: Retail{Kind: RefundOrder}})
	case r.newKeys >= 1 && !r.hasKey[row.Payer]:
		r.newKeys, r.hasKey[row.Payer] = r.newKeys-1, true
		row.Payee, row.Retail = row.Payer, Retail{Kind: NewKeyOrder}
		for range purchasesPerKey {
			r.follow(&row.Order, Order{Payer: row.Payer, Retail: Retail{ByAddedKey: true}})
		}
	}
}

// hasFee depends only on what all of an order's rows share.
func hasFee(o *Order) bool {
	return o.Number%feelessEvery != 0 && o.Amount >= 1000
}

func (r *retailer) hold(o *Order) {
	o.Kind = HoldOrder
	switch fate := r.random.Float64(); {
	case fate < forgottenShare:
		o.Kind = ForgottenHoldOrder
	case fate < forgottenShare+releasedShare:
		r.follow(o, Order{Payer: o.Payee, Payee: o.Payee, Amount: o.Amount, Retail: Retail{Kind: ReleaseOrder}})
	default:
		r.follow(o, Order{Payer: o.Payee, Payee: o.Payee, Amount: o.Amount - o.Amount/3, Retail: Retail{Kind: CaptureOrder}})
	}
}

func (r *retailer) follow(origin *Order, sequel Order) {
	sequel.Origin = Origin{origin.Number, origin.Amount, origin.First, origin.Payer, origin.Kind, origin.Fee, origin.Entry}
	due := int((origin.First + soonestSequel + time.Duration(r.random.Int64N(int64(latestSequel-soonestSequel)))).Milliseconds())
	r.later[due] = append(r.later[due], sequel)
}

// takeSequel puts the next order that is due in the place of a plain one. An added key pays that one's payee.
func (r *retailer) takeSequel(o *Order) {
	sequel := r.due[0]
	if r.due, o.Payer, o.Retail = r.due[1:], sequel.Payer, sequel.Retail; sequel.ByAddedKey {
		o.Amount = min(o.Amount, 1+r.shape.Balance/(4*purchasesPerKey))
		o.Fee = hasFee(o)
	} else {
		o.Payee, o.Amount = sequel.Payee, sequel.Amount
	}
}

// spends reports whether the order's amount comes out of its payer's opening balance. A shop has been paid what it refunds.
func (r *Retail) spends() bool { return r.Kind <= ForgottenHoldOrder }

// mayOvertake reports whether a send is void if it comes before the order's origin, and has to be made again.
func (r *Retail) mayOvertake() bool { return r.Kind == CaptureOrder || r.Kind == ReleaseOrder }
