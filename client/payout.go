package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"kestrel/chain"
	"kestrel/internal/verdict"
	"kestrel/internal/wait"
)

// A Payout is many payments from one account, such as a payroll.
type Payout struct {
	// ID is the payer's name for it, such as "salaries-2027-01". Under one name, each row is paid at most once, ever.
	// It must hold a date or a month, and the payout closes 35 days after that. Padding and the form of accents do not count.
	ID   string
	Rows []PayoutRow
	// DryRun makes all the checks and finds what has been paid, but sends nothing.
	DryRun bool
	// Rate is the most rows to send in a second: [DefaultPayoutRate] unless given.
	Rate int
	// OnResult, if not nil, is told of each row that is found to be paid, or is dealt with. Calls do not overlap.
	// It shows progress: that a row is paid is one node's word until PayOut returns.
	OnResult func(row int, result RowResult)
	// OnCheck, if not nil, shows progress likewise while paid rows are proven one by one, or a decline waits to be confirmed.
	OnCheck func()
}

// DefaultPayoutRate takes about 3,000 calls a second, which leaves room for tills under a node's usual limit for one address.
const DefaultPayoutRate = 1400

// A PayoutRow is one payment. It is known by its payee, amount and reference, wherever it stands. Equal rows are separate payments.
type PayoutRow struct {
	Payee     chain.Address
	Amount    chain.Amount
	Reference string
}

// A RowResult says what became of a row.
type RowResult struct {
	State RowState `json:"state"`
	// ID is that of the purchase that was paid, declined or left undecided. It is zero if the row is paid, but the purchase could not be confirmed, which may then be another run's.
	ID chain.ID `json:"id,omitzero"`
	// Reason says why it was declined. An undecided row has one if another run could still pay it.
	Reason chain.Reason `json:"reason,omitzero"`
	// Unproven says that a dry run has the state on the word of two nodes, or of the client's only one. No read can prove a row unpaid,
	// so pay it only under the same id.
	Unproven bool `json:"unproven,omitzero"`
	// IDUnproven says that the row is proven to be paid, but that its ID is the word of two nodes, or of the client's only one.
	// That is usual above 256 rows. [Client.Await] proves it.
	IDUnproven bool `json:"id_unproven,omitzero"`
}

// A RowState says how far a row has got. Another run tries again whatever is not paid.
type RowState string

// The states of a row.
const (
	RowUnpaid RowState = "unpaid"
	RowPaid   RowState = "paid"
	// RowAlreadyPaid means that another run paid it.
	RowAlreadyPaid RowState = "already_paid"
	// RowDeclined means that no earlier run can pay it either. That takes a second attempt, 12 s after the run's first decline.
	RowDeclined  RowState = "declined"
	RowUndecided RowState = "undecided"
)

// IsPaid reports whether the row was paid, by this run or another.
func (s RowState) IsPaid() bool { return s == RowPaid || s == RowAlreadyPaid }

// ErrPayoutIncomplete means that some rows are not known to be paid.
var ErrPayoutIncomplete = errors.New("the payout is incomplete")

// PayOut pays each row of a payout that has not been paid, after checking that the account can afford them all, and the key may sign them. The ledger
// remembers the paid rows, so it is safe to call again after any error or crash, from any machine, and twice at once.
// If two calls at once have different rows, one of them stops.
//
// Without an error, all rows are paid and final. With or without one, the validators' keys prove each result that is paid or declined,
// and its ID unless that is marked IDUnproven.
// If other calls' rows can be proven in no cheaper way, it sends them again, and the ledger declines them as already paid.
// A dry run cannot do that, so it is a preview, and marks what it cannot prove as Unproven. With only one node it calls no row unpaid, but undecided.
// If it returns no results it has paid nothing: see [ErrPayoutDate], [ErrPayoutClosed], [ErrPayoutChanged], [ErrPayoutFunds], [DeniedError] and [RowError].
// Otherwise there is one for each row, and an error wraps [ErrPayoutIncomplete].
func (c *Client) PayOut(ctx context.Context, key Signer, payout Payout) ([]RowResult, error) {
	ctx = ReadAs(ctx, key)
	run := &payoutRun{Client: c, Payout: payout, key: key}
	if err := run.plan(ctx); err != nil && run.askedLedger {
		return run.results, fmt.Errorf("%w: %w", ErrPayoutIncomplete, run.doubtUnproven(err))
	} else if err != nil {
		return nil, err
	} else if payout.DryRun {
		for i, result := range run.results {
			if run.results[i].Unproven = result.Unproven || !result.State.IsPaid(); result.State == RowUnpaid && run.hasOneWitness {
				run.results[i].State = RowUndecided
			}
		}
		return run.results, nil
	}
	run.provesRows = c.nodes.limited.Load()
	err := run.sendAll(ctx, func(i int) bool { return run.results[i].State == RowUnpaid }, run.attemptRow)
	if err == nil {
		err = run.settleDeclines(ctx)
	}
	if err != nil && run.hasRival(ctx) && run.paidByRival(ctx) {
		err = nil
	}
	for i, result := range run.results {
		if result.State == RowUnpaid && result.ID != (chain.ID{}) {
			run.note(i, RowResult{State: RowUndecided, ID: result.ID})
		} else if result.declinedForNow() && run.OnResult != nil {
			run.OnResult(i, result)
		}
	}
	err = cmp.Or(err, run.prove(ctx))
	if paid, _ := run.paid(); err == nil && paid < len(run.Rows) {
		err = fmt.Errorf("%d of its %d rows were declined", len(run.Rows)-paid, len(run.Rows))
	}
	if SafeToPayAfresh(err) { // That holds of one row, and not of the whole.
		err = errors.New("a row " + err.Error())
	}
	if err != nil {
		return run.results, fmt.Errorf("%w: %w", ErrPayoutIncomplete, err)
	}
	return run.results, nil
}

// A payoutRun is one call of PayOut.
type payoutRun struct {
	*Client
	Payout
	key Signer
	// names has the ledger's name for each row.
	names []chain.PayoutRow
	// planned goes with each row that the run sends.
	planned chain.PayoutPlan
	// provesRows says that each row that the run pays comes with its own proof.
	provesRows bool
	// proven marks the paid rows that have been checked one by one.
	proven []bool
	// askedLedger says that rows were sent to find out whether they are paid.
	askedLedger bool
	// hasOneWitness says that no second node can confirm to a dry run that rows are unpaid.
	hasOneWitness bool

	mu      sync.Mutex
	results []RowResult
	// earlierRunsEnd is when their attempts have all expired. The first decline sets it.
	earlierRunsEnd time.Time
}

const (
	// mostRowsOpen is how many rows may be on their way at once.
	mostRowsOpen = 512
	// rowAttempts is how often a row may expire before the run stops.
	rowAttempts = 3
)

// sendAll makes an attempt for each row that is due. It sends no more once one has failed, but waits for those on their way.
func (r *payoutRun) sendAll(ctx context.Context, due func(row int) bool, attempt func(context.Context, int) error) error {
	perSecond := cmp.Or(r.Rate, DefaultPayoutRate)
	pace := rate.NewLimiter(rate.Limit(perSecond), 1+perSecond/50)
	rows, sending := errgroup.WithContext(ctx)
	open := newRowWindow(mayPrompt(r.key))
	for i := range r.Rows {
		if due(i) && open.enter(sending) && wait.For(sending, pace.Reserve().Delay()) {
			_, _ = r.time.provenNow(sending) // Otherwise rows would gather behind a proof, and leave at once. The attempt reports a failure.
			rows.Go(func() error { return sendRow(sending, open, func() error { return attempt(ctx, i) }) })
		}
	}
	return cmp.Or(rows.Wait(), ctx.Err())
}

// sendRow has a row that has expired queue for the window again, which has then narrowed.
func sendRow(sending context.Context, open *rowWindow, attempt func() error) error {
	for attempts := 1; ; attempts++ {
		began := time.Now()
		err := attempt()
		if err != nil && (verdictOn(err).Why != verdict.Expired || attempts == rowAttempts) {
			return err
		}
		if open.leave(time.Since(began)); err == nil || !open.enter(sending) {
			return err
		}
	}
}

// pursueRow returns a new attempt at a row. It does not hedge, which would multiply the calls.
func (r *payoutRun) pursueRow(ctx context.Context, i int, plan chain.PayoutPlan) (*pursuit, error) {
	now, err := r.time.provenNow(ctx) // The next run waits for rowLifetime.
	if err != nil {
		return nil, err
	}
	terms, err := r.rowToSend(i).Purchase(plan, chain.ExpiryAt(now.Add(chain.DefaultLifetime)), newSalt())
	purchase := Purchase{ChainID: r.Network().ID, Purchase: terms}
	return &pursuit{tour: r.nodes.tour(), id: purchase.ID(), key: r.key, purchase: purchase}, err
}

func (r *payoutRun) attemptRow(ctx context.Context, i int) error {
	dated := r.isDated()
	p, err := r.pursueRow(ctx, i, r.planned)
	if err != nil {
		return err
	}
	p.unproven = !r.provesRows // One proof at the end covers all rows, unless the nodes withhold that.
	_, err = p.reach(ctx, chain.Locked)
	switch decline, declined := errors.AsType[*DeclinedError](err); {
	case err == nil:
		r.proven[i] = !p.unproven
		r.note(i, RowResult{State: RowPaid, ID: p.id})
	case declined && decline.Receipt.Reason == chain.AlreadyPaid:
		r.known.sawReceipt(&decline.Receipt) // A node that lags would lack the row's record.
		if err = r.recall(ctx, i, i+1, r.lockedRecords); !r.results[i].State.IsPaid() {
			r.note(i, RowResult{State: RowUndecided, ID: p.id})
			return cmp.Or(err, fmt.Errorf("%w: the node hides the payment of row %d", chain.ErrProof, i+1))
		}
	case declined && decline.Receipt.Reason == chain.PayoutDate && !dated && r.isDated(): // The chain has just switched.
		return r.attemptRow(ctx, i)
	case declined:
		r.note(i, r.resultOfDecline(p.id, &decline.Receipt))
		if decline.Receipt.Reason != chain.PayoutChanged && decline.Receipt.Reason != chain.PayoutDate {
			return nil
		}
	case verdictOn(err).Why == "":
		r.note(i, RowResult{State: RowUndecided, ID: p.id})
	case !SafeToPayAfresh(err): // It stays open, since a rival may have paid it.
		r.note(i, RowResult{State: RowUnpaid, ID: p.id})
	}
	return err
}

func (r *payoutRun) note(i int, result RowResult) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.results[i] = result; r.OnResult != nil && !result.isOpen() {
		r.OnResult(i, result)
	}
}

func (r *payoutRun) paid() (rows int, total chain.Amount) {
	for i, result := range r.results {
		if result.State.IsPaid() {
			rows, total = rows+1, total+r.Rows[i].Amount
		}
	}
	return rows, total
}
