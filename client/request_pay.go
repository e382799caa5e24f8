package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/retry"
)

// PayOptions are a payer's choices about a request.
type PayOptions struct {
	// Level is the one to wait for: final unless given.
	Level chain.Level
	// Extra is added to the amount of an open request: a tip, or all that is paid if the request names no amount.
	Extra chain.Amount
	// OnAttempt, if not nil, is given each purchase before it is sent.
	OnAttempt func(Purchase)
	// OnProgress, if not nil, is given each step that [Client.Track] would yield.
	OnProgress func(Progress)
	// OnDeclined, if not nil, is told at once if the call's attempt is declined while the request is open.
	OnDeclined func(Receipt)
}

// A RequestPaidError means that another account has paid the request, so this one was not charged. It wraps [ErrDeclined].
type RequestPaidError struct {
	// By is that payment's receipt, which is locked or final.
	By Receipt
}

func (e *RequestPaidError) Error() string {
	return fmt.Sprintf("%v: the request was already paid, by %v", ErrDeclined, e.By.Payer)
}

func (e *RequestPaidError) Unwrap() error { return ErrDeclined }

// PayRequest pays a shop's request. It is safe to call again after any error, at any time and from any device: if
// the account has paid the request, it returns that receipt, and after a decline it tries again. Its errors are those of
// [Client.Pay], and a *[RequestPaidError]. A request that the ledger does not guard stays declined: see [chain.Request].
//
// Each error speaks of the request, and not only of this call's attempt. So an [UndecidedError] has no id: call PayRequest or [Client.AwaitRequest] again.
//
// A decline is safe as soon as it is final, since it rules out the attempts that earlier calls left undecided: see [chain.Fence].
// All calls begin a brief request with the same attempt, whose decline may be an old one. So a second follows, and the key signs twice.
// Before version 5 of the protocol nothing does, so the decline of a link or of a request with a tip is undecided.
//
// A reusable request is different: each call is a new payment. Save the purchase that OnAttempt is given, and after a crash
// or an [UndecidedError] give that to [Client.Pay].
func (c *Client) PayRequest(ctx context.Context, key Signer, request chain.Request, options PayOptions) (Receipt, error) {
	return c.payingRequest(key, request, options).call(ctx)
}

// undecidedAttempt names the attempt only if its fate is that of the payment.
func undecidedAttempt(request chain.Request, id chain.ID, cause error) error {
	if hasAttempts(request) {
		id = chain.ID{}
	}
	return &UndecidedError{ID: id, Cause: cause}
}

// A requestPayment is one call of PayRequest or CancelPayment.
//
// Every call begins a brief request with the same attempt, which names no fence and so is a plain purchase.
// All other attempts are the call's own, and name one. On a chain without fences, every call counts its retries alike instead.
type requestPayment struct {
	requestResolver
	PayOptions
	key Signer
	// fence is what the next attempt names, and retry its number if that is zero.
	fence chain.Fence
	retry uint32
	// began is the chain's time at the first attempt.
	began time.Time
	// skipped is the seq of a decline that said nothing of the request, if that has not been asked about since.
	skipped uint64
	patience
}

func (c *Client) payingRequest(key Signer, request chain.Request, options PayOptions) *requestPayment {
	options.Level = cmp.Or(options.Level, chain.Final)
	resolver := requestResolver{Client: c, request: request, payer: key.Account(), level: options.Level}
	return &requestPayment{requestResolver: resolver, PayOptions: options, key: key}
}

// errTryAgain means that an attempt has failed, and that only another can decide.
var errTryAgain = errors.New("it takes another attempt")

func (r *requestPayment) call(ctx context.Context) (Receipt, error) {
	if err := checkLevel(r.Level); err != nil {
		return Receipt{}, err
	}
	receipt, err := r.run(ctx)
	if undecided, ok := errors.AsType[*UndecidedError](err); ok {
		err = undecidedAttempt(r.request, undecided.ID, undecided.Cause)
	}
	return receipt, err
}

func (r *requestPayment) run(ctx context.Context) (Receipt, error) {
	if r.parents.of(r.request.ChainID) != nil {
		return r.inEndedChain(ctx)
	}
	if _, err := r.nextAttempt(ctx); err != nil {
		return Receipt{}, err
	}
	r.began, _ = r.nodes.clock.now()
	if setsOwnExpiry(r.request) {
		r.time.beginProof()
	}
	if setsOwnExpiry(r.request) || r.request.Open && r.nodes.config.ahead == nil {
		r.fence = cmp.Or(r.fence, r.firstFence())
	}
	// Looking first costs a round trip, and may spare a prompt and a decline.
	for looks := r.request.IsLasting() || r.fence != 0 && mayPrompt(r.key); ; looks = r.fence != 0 || r.request.IsLasting() {
		if looks {
			if receipt, err := r.look(ctx); !errors.Is(err, errStillOpen) {
				return receipt, err
			}
		}
		if receipt, err := r.pay(ctx); !errors.Is(err, errTryAgain) {
			return receipt, err
		}
	}
}

// look returns errStillOpen if an attempt is called for, once that is ready to be made.
func (r *requestPayment) look(ctx context.Context) (Receipt, error) {
	var reading sync.WaitGroup
	defer reading.Wait()
	if r.fence != 0 && r.fence != chain.Withdrawal {
		reading.Go(func() { r.fence = r.readFence(r.readerOfFence(ctx), r.request.FenceKey(r.key.Account())) })
	}
	openAt := r.openAt(r.skipped)
	if r.skipped = 0; r.request.IsReusable() {
		return Receipt{}, errStillOpen
	}
	return r.ask(ctx, openAt)
}

// readerOfFence logs in only once that is known to be worth a prompt. Only a printed code's fence can need it.
func (r *requestPayment) readerOfFence(ctx context.Context) context.Context {
	if r.request.IsReusable() && r.overtaken > 0 {
		return ReadAs(ctx, r.key)
	}
	return ctx
}

func (r *requestPayment) nextAttempt(ctx context.Context) (Purchase, error) {
	a := chain.Attempt{Payer: r.key.Account(), Extra: r.Extra, Retry: r.retry, Fence: r.fence}
	if a.Fence != 0 {
		a.Retry = newRetry() // Nobody can then have foreseen the fence that its decline puts up.
	}
	return r.attempt(ctx, r.request, a, lifetimeFor(r.key))
}

// lookUp returns the receipt of an attempt that an earlier call has made, if a node shows one promptly. It is only
// worth a round trip if signing may prompt a person, or an earlier call is known of.
func (r *requestPayment) lookUp(ctx context.Context, id chain.ID) (receipt Receipt) {
	if !r.sharesAttempts() || r.retry == 0 && (!mayPrompt(r.key) || r.nodes.config.ahead != nil) {
		return Receipt{}
	}
	limit := r.nodes.config.Patience
	if r.retry == 0 {
		limit = max(r.nodes.advisor.UsualLimit(retry.Acceptance), 2*retry.HeadStart)
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	_ = r.nodes.read(ctx, func(l *link) error { // Sending the attempt finds its receipt too.
		var answer api.Payment
		err := r.nodes.call(ctx, l, 0, api.MethodPayment, api.PaymentParams{ID: id, Proof: true, IgnoreParents: len(r.parents) > 0}, &answer)
		if err == nil && answer.Receipt != nil {
			receipt, err = r.known.checkReceipt(id, &answer)
		} else if err == nil && answer.AsOf.Stale {
			err = ErrStale
		}
		return err
	})
	return receipt
}

// sharesAttempts reports whether an earlier call may have made the very attempt that is next.
func (r *requestPayment) sharesAttempts() bool {
	return r.fence == 0 && hasAttempts(r.request) && !r.request.IsLasting()
}

// moveOn leaves a decline behind that says nothing of the request.
func (r *requestPayment) moveOn(decline *Receipt) error {
	r.fence, r.retry, r.skipped = r.firstFence(), r.retry+1, decline.Seq
	return errTryAgain
}

// pay makes one attempt.
func (r *requestPayment) pay(ctx context.Context) (Receipt, error) {
	if setsOwnExpiry(r.request) {
		if err := r.time.awaitProof(ctx); err != nil && r.request.IsLasting() {
			return Receipt{}, &UndecidedError{Cause: err}
		} else if err != nil {
			return Receipt{}, err
		}
		r.fence = cmp.Or(r.fence, r.firstFence())
	}
	purchase, err := r.nextAttempt(ctx)
	if err != nil {
		return Receipt{}, err
	}
	earlier := r.lookUp(ctx, purchase.ID())
	if earlier.Outcome == chain.Declined && !closesRequest(&earlier) && earlier.Level >= chain.Locked {
		return Receipt{}, r.moveOn(&earlier)
	}
	if r.skipped != 0 && earlier.Level == 0 {
		if receipt, err := r.ask(ctx, r.openAt(r.skipped)); !errors.Is(err, errStillOpen) {
			return receipt, err
		}
	}
	r.nodes.drawn.outdate(&purchase)
	if r.skipped = 0; r.OnAttempt != nil {
		r.OnAttempt(purchase)
	}
	p := r.paying(r.key, purchase)
	p.executed, p.restart = earlier.Level, r.known.lastRestart()
	receipt, no := r.follow(ctx, p)
	if decline, declined := errors.AsType[*DeclinedError](no); declined && r.request.Salt.MarksRequest() {
		return r.afterDecline(ctx, decline, p.sent != nil)
	} else if !hasAttempts(r.request) || verdictOn(no).Why == "" {
		return receipt, no
	}
	if receipt, err := r.after(ctx, no, p.refusedAt); !errors.Is(err, errStillOpen) {
		return receipt, err
	} else if isDenied(no) {
		return Receipt{}, no
	}
	return Receipt{}, cmp.Or(r.bearExpiry(), errTryAgain)
}

// afterDecline makes another attempt wherever a decline does not speak for the request, and a later one could.
func (r *requestPayment) afterDecline(ctx context.Context, no *DeclinedError, accepted bool) (Receipt, error) {
	decline := &no.Receipt
	switch {
	case decline.Reason == chain.Overtaken:
		return Receipt{}, cmp.Or(r.bearOvertaking(r.Client, decline), r.moveOn(decline))
	case decline.PutsUpFence(), r.request.IsReusable(): // The attempt is this call's own, so its decline is news.
		return Receipt{}, r.tell(decline, no)
	case decline.Fence() == 0 && r.firstFence() != 0 && !closesRequest(decline): // Any call may have made it, and then another.
		return Receipt{}, r.moveOn(decline)
	}
	if receipt, err := r.after(ctx, no, 0); !errors.Is(err, errStillOpen) {
		return receipt, err
	}
	if decline.Fence() == 0 && !r.request.IsLasting() && r.isEarlier(decline, accepted) {
		return Receipt{}, r.moveOn(decline)
	}
	return Receipt{}, r.tell(decline, r.whileOpen(no))
}

func (r *requestPayment) tell(decline *Receipt, err error) error {
	if r.OnDeclined != nil {
		r.OnDeclined(*decline)
	}
	return err
}

func closesRequest(decline *Receipt) bool {
	return decline.Reason == chain.AlreadyPaid || decline.Reason == chain.RequestCancelled
}

// isEarlier reports whether a decline is that of an earlier call, on a chain without fences. No lane accepts a purchase that is settled already.
func (r *requestPayment) isEarlier(decline *Receipt, accepted bool) bool {
	slot, began := decline.Proof.Headers[0].Slot, chain.SlotAt(r.began)
	return slot < began || !accepted && (r.retry == 0 || slot <= began+1)
}

func (r *requestPayment) follow(ctx context.Context, p *pursuit) (receipt Receipt, err error) {
	if r.OnProgress == nil {
		return p.reach(ctx, r.Level)
	}
	p.track(ctx, r.Level, func(step Progress, failure error) bool {
		if receipt, err = step.Receipt, failure; err == nil {
			r.OnProgress(step)
		}
		return receipt.Level < r.Level
	})
	return receipt, err
}

// inEndedChain sends nothing, and tells what the successor has kept.
func (r *requestPayment) inEndedChain(ctx context.Context) (Receipt, error) {
	if r.request.IsReusable() {
		return Receipt{}, r.checkRequest(r.request)
	}
	if r.request.IsPlain() && r.fence != chain.Withdrawal {
		first := Purchase{ChainID: r.request.ChainID, Purchase: r.request.Purchase(r.key.Account())}
		return r.Pay(ctx, r.key, first, r.Level)
	}
	return r.ask(ctx, nil)
}
