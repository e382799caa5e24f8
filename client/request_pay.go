package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/retry"
	"kestrel/internal/wait"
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
// An attempt that an earlier call left undecided may still be on its way. So at a link, a no is returned only after about 23 s, when all such have expired.
// If the context ends first, or the request is a brief one that takes a tip, a decline is Unsettled: see [DeclinedError].
//
// A reusable request is different: each call is a new payment. Save the purchase that OnAttempt is given, and after a crash
// or an [UndecidedError] give that to [Client.Pay].
func (c *Client) PayRequest(ctx context.Context, key Signer, request chain.Request, options PayOptions) (Receipt, error) {
	options.Level = cmp.Or(options.Level, chain.Final)
	if err := checkLevel(options.Level); err != nil {
		return Receipt{}, err
	}
	r := &requestPayment{Client: c, PayOptions: options, key: key, request: request, calledAt: uptime()}
	receipt, err := r.run(ctx)
	if undecided, ok := errors.AsType[*UndecidedError](err); ok {
		err = undecidedAttempt(request, undecided.ID, undecided.Cause)
	}
	return receipt, err
}

// hasAttempts reports whether one payer's purchases with different ids may pay the request, so that none of them speaks for it.
func hasAttempts(request chain.Request) bool {
	return request.Salt.MarksRequest() && !request.IsReusable()
}

// undecidedAttempt names the attempt only if its fate is that of the payment.
func undecidedAttempt(request chain.Request, id chain.ID, cause error) error {
	if hasAttempts(request) {
		id = chain.ID{}
	}
	return &UndecidedError{ID: id, Cause: cause}
}

// A requestPayment is one call of PayRequest.
type requestPayment struct {
	*Client
	PayOptions
	key     Signer
	request chain.Request
	// began is the chain's time at the first attempt.
	began time.Time
	// skipped is the seq of an earlier call's decline, if the request has not been asked about since that was found.
	skipped uint64
	// calledAt is an uptime.
	calledAt time.Duration
	// signingTook is the time for the latest attempt's signature, and moreTime what a link's attempt gets beyond the usual.
	signingTook, moreTime time.Duration
}

func (r *requestPayment) run(ctx context.Context) (Receipt, error) {
	if r.parents.of(r.request.ChainID) != nil {
		return r.inEndedChain(ctx)
	}
	if r.request.IsLasting() { // Asking first spares the payer a signature and a decline.
		if _, err := r.nextAttempt(ctx, 0); err != nil {
			return Receipt{}, err
		}
		r.time.beginProof()
		if receipt, err := r.verdict(ctx, r.openAt(0)); !errors.Is(err, errStillOpen) {
			return receipt, err
		}
	}
	receipt, err := r.pay(ctx, 0)
	if no, ok := errors.AsType[openNo](err); ok && errors.Is(no.error, ErrExpired) && r.request.IsLasting() && r.signingTook > linkPrompt-time.Second {
		r.moreTime = min(r.signingTook+chain.DefaultLifetime, longestPrompt) - linkPrompt
		receipt, err = r.pay(ctx, 0)
	}
	if no, ok := errors.AsType[openNo](err); ok {
		return r.settle(ctx, no.error)
	}
	return receipt, err
}

// An openNo is an attempt's decline or expiry that leaves the request open.
type openNo struct{ error }

const (
	// linkAttemptLifetime is the longest that an attempt at a link lives once it is sent. It leaves a person time to sign,
	// and lets a call outwait all earlier attempts within the usual timeout of 30 s.
	linkAttemptLifetime = 20 * time.Second
	longestPrompt       = 55 * time.Second
	// linkPrompt is a little less, because a proven time is always old, and the attempt would have to wait for that.
	linkPrompt = linkAttemptLifetime - chain.SlotDuration
	// clockError is how far two clients' ideas of the chain's time may differ.
	clockError = time.Second
	// linkLeeway spares a first attempt a wait. Its expiry is rounded up to a second, as is the one that a later call outwaits.
	linkLeeway = time.Second + clockError/2
)

// settle says what an attempt's no means for an open request. Only a brief one with a fixed amount has no attempts but those that the call has taken up.
func (r *requestPayment) settle(ctx context.Context, no error) (Receipt, error) {
	decline, declined := errors.AsType[*DeclinedError](no)
	if declined && r.OnDeclined != nil {
		r.OnDeclined(decline.Receipt)
	}
	if !r.request.IsLasting() {
		if declined {
			decline.Unsettled = r.request.Open
		}
		return Receipt{}, no
	}
	receipt, err := r.outwait(ctx, chain.ExpiryAt(r.began.Add(linkAttemptLifetime+clockError)))
	if _, undecided := errors.AsType[*UndecidedError](err); undecided && declined && ctx.Err() != nil {
		decline.Unsettled = true
	} else if !errors.Is(err, errStillOpen) && !errors.Is(err, ErrExpired) {
		return receipt, err
	}
	return Receipt{}, no
}

// outwait returns the verdict once the request has one, or no purchase with the expiry can execute.
// A node may have told too early a time, so the device's clock must agree.
func (r *requestPayment) outwait(ctx context.Context, expiry chain.Expiry) (Receipt, error) {
	for {
		wait.For(ctx, time.Second)
		q := requestQuestion{openAt: r.openAt(0)}
		if now, _ := r.nodes.clock.now(); now.After(expiry.Time().Add(chain.SlotDuration)) && uptime()-r.calledAt > linkAttemptLifetime+linkLeeway+chain.SlotDuration {
			seq, err := r.nodes.seqPast(ctx, expiry, r.Level)
			q = requestQuestion{openAt: r.openAt(seq), seconded: err == nil}
		}
		if receipt, err := r.ask(ctx, q); q.seconded || !errors.Is(err, errStillOpen) {
			return receipt, err
		}
	}
}

func (r *requestPayment) nextAttempt(ctx context.Context, retry uint32) (Purchase, error) {
	lifetime := lifetimeFor(r.key)
	if r.request.IsLasting() {
		lifetime = min(lifetime, linkPrompt) + r.moreTime
	}
	return r.attempt(ctx, r.request, chain.Attempt{Payer: r.key.Account(), Extra: r.Extra, Retry: retry}, lifetime)
}

// lookUp returns the receipt of an attempt that an earlier call has made, if a node shows one promptly. It is only
// worth a round trip if signing may prompt a person, or an earlier call is known of.
func (r *requestPayment) lookUp(ctx context.Context, id chain.ID, retries uint32) (receipt Receipt) {
	if !r.guards(r.request) || r.request.IsLasting() || r.request.IsReusable() || retries == 0 && (!mayPrompt(r.key) || r.nodes.config.ahead != nil) {
		return Receipt{}
	}
	limit := r.nodes.config.Patience
	if retries == 0 {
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

// pay makes one attempt. It passes a no on only once the verdict on the request agrees.
func (r *requestPayment) pay(ctx context.Context, retry uint32) (Receipt, error) {
	if r.request.IsLasting() {
		if err := r.time.awaitProof(ctx); err != nil {
			return Receipt{}, &UndecidedError{Cause: err}
		}
	}
	purchase, err := r.nextAttempt(ctx, retry)
	if err != nil {
		return Receipt{}, err
	}
	if retry == 0 {
		r.began, _ = r.nodes.clock.now()
	}
	earlier := r.lookUp(ctx, purchase.ID(), retry)
	if earlier.Outcome == chain.Declined && earlier.Reason != chain.AlreadyPaid && earlier.Level >= chain.Locked {
		r.skipped = earlier.Seq
		return r.pay(ctx, retry+1)
	}
	if r.skipped != 0 && earlier.Level == 0 {
		if receipt, err := r.verdict(ctx, r.openAt(r.skipped)); !errors.Is(err, errStillOpen) {
			return receipt, err
		}
	}
	if r.skipped = 0; r.OnAttempt != nil {
		r.OnAttempt(purchase)
	}
	p := r.paying(r.key, purchase)
	p.executed, p.restart = earlier.Level, r.known.lastRestart()
	if early := r.tooEarlyBy(purchase.Expiry); r.request.IsLasting() && early > 0 {
		p.notBefore = uptime() + early
	}
	receipt, no := r.follow(ctx, p)
	r.signingTook = p.signingTook
	if !hasAttempts(r.request) || verdictOn(no).Why == "" {
		return receipt, no
	}
	openAt := r.openAt(p.refusedAt)
	decline, declined := errors.AsType[*DeclinedError](no)
	if declined && decline.Receipt.Reason == chain.AlreadyPaid {
		openAt = nil
	} else if declined {
		openAt = r.openAt(decline.Receipt.Seq)
	}
	receipt, err = r.verdict(ctx, openAt)
	open := errors.Is(err, errStillOpen)
	switch {
	case open && declined && r.isEarlier(&decline.Receipt, retry, p.sent != nil) && r.nodes.checkedProtocol(ctx).Rules().RequestsPaidOnce:
		return r.pay(ctx, retry+1) // Every call counts alike, and so takes up any attempt that another has left undecided.
	case open && !isDenied(no):
		return Receipt{}, openNo{no}
	case open, errors.Is(err, ErrExpired) && !isDenied(no):
		return Receipt{}, no
	case hasCode(err, api.CodeNoMethod) && !r.guards(r.request): // Before version 3 a payer has only one attempt.
		return Receipt{}, no
	}
	return receipt, err
}

// tooEarlyBy returns how long a link's attempt must be held back so that any later call outwaits it, even if a node has told too late a time.
func (r *requestPayment) tooEarlyBy(expiry chain.Expiry) time.Duration {
	now, _ := r.nodes.clock.now()
	early := expiry.Time().Sub(now) + r.nodes.clock.lead() - linkAttemptLifetime
	if r.moreTime == 0 {
		early -= linkLeeway
	}
	return early
}

// isEarlier reports whether a decline is that of an earlier call. No lane accepts a purchase that is settled already.
func (r *requestPayment) isEarlier(decline *Receipt, retry uint32, accepted bool) bool {
	if r.request.IsLasting() { // No two calls share an attempt.
		return false
	}
	slot, began := decline.Proof.Headers[0].Slot, chain.SlotAt(r.began)
	return slot < began || !accepted && (retry == 0 || slot <= began+1)
}

// openAt returns the seq for a requestQuestion, or nil once the request's time is up.
func (r *requestPayment) openAt(seq uint64) *uint64 {
	if now, _ := r.nodes.clock.now(); !now.Before(r.request.Expiry.Time()) {
		return nil
	}
	return new(max(seq, r.known.sawProven(chain.Locked, 0)))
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

// verdict says what the request's state means for this payer. Without openAt it waits until the request is paid or expired.
func (r *requestPayment) verdict(ctx context.Context, openAt *uint64) (Receipt, error) {
	return r.ask(ctx, requestQuestion{openAt: openAt})
}

func (r *requestPayment) ask(ctx context.Context, q requestQuestion) (Receipt, error) {
	q.request, q.level = r.request, max(r.Level, chain.Locked)
	switch receipt, err := r.awaitRequest(ctx, q); {
	case errors.Is(err, errStillOpen):
		return Receipt{}, err
	case errors.Is(err, ErrLost):
		return Receipt{}, ErrLost
	case errors.Is(err, ErrRequestExpired):
		return Receipt{}, ErrExpired
	case err != nil:
		return Receipt{}, &UndecidedError{Cause: fmt.Errorf("an earlier attempt may have paid the request: %w", err)}
	case receipt.Payer != r.key.Account():
		return Receipt{}, &RequestPaidError{By: receipt}
	default:
		return receipt, nil
	}
}

// inEndedChain sends nothing, and tells what the successor has kept.
func (r *requestPayment) inEndedChain(ctx context.Context) (Receipt, error) {
	if r.request.IsReusable() {
		return Receipt{}, r.checkRequest(r.request)
	}
	if r.request.IsPlain() {
		first := Purchase{ChainID: r.request.ChainID, Purchase: r.request.Purchase(r.key.Account())}
		if receipt, err := r.Pay(ctx, r.key, first, r.Level); !SafeToPayAfresh(err) || !hasAttempts(r.request) {
			return receipt, err
		}
	}
	return r.verdict(ctx, nil)
}

// PurchaseFor returns a purchase by which a payer pays a request, for a wallet that signs now and sends later. Others use
// [Client.PayRequest], which also knows what became of the attempts of other processes.
//
// For a request that lasts under a minute, the same payer gets the same purchase until this client has seen that declined. For a longer one
// each call makes a new attempt, and once one is paid the others are declined. For a reusable one, each call makes a new payment.
func (c *Client) PurchaseFor(ctx context.Context, request chain.Request, payer chain.Address) (Purchase, error) {
	if c.parents.of(request.ChainID) != nil && !request.IsLasting() && !request.IsReusable() {
		terms, err := request.Attempt(chain.Attempt{Payer: payer})
		return Purchase{ChainID: request.ChainID, Purchase: terms}, err
	}
	for a := (chain.Attempt{Payer: payer}); ; a.Retry++ {
		if purchase, err := c.attempt(ctx, request, a, chain.DefaultLifetime); err != nil || !c.guards(request) || !c.nodes.declines.has(purchase.ID()) {
			return purchase, err
		}
	}
}

// clockTolerance is how far a shop's idea of the chain's time may be ahead of a wallet's.
const clockTolerance = 10 * time.Second

// attempt fills in what the request leaves to the wallet.
func (c *Client) attempt(ctx context.Context, request chain.Request, a chain.Attempt, lifetime time.Duration) (Purchase, error) {
	if err := c.checkRequest(request); err != nil {
		return Purchase{}, err
	}
	if request.Amount == 0 && a.Extra == 0 {
		return Purchase{}, errors.New("the request leaves the amount to the payer, who has given none")
	}
	now, err := c.Time(ctx)
	if err != nil {
		return Purchase{}, err
	}
	if a.Expiry, a.Salt = chain.ExpiryAt(now.Add(lifetime)), newSalt(); request.IsLasting() {
		a.Expiry, a.Retry = min(max(a.Expiry, request.Since), request.Expiry), newRetry()
	}
	terms, err := request.Attempt(a)
	if err != nil {
		return Purchase{}, err
	}
	// Validators would hold such a purchase off until its last minute, and charge it then, long after the tap.
	if left := terms.Expiry.Time().Sub(now); left > chain.MaxLifetime+clockTolerance {
		return Purchase{}, fmt.Errorf("the request expires in %v, but can only be paid in its last %v", left.Round(time.Second), chain.MaxLifetime)
	}
	return Purchase{ChainID: request.ChainID, Purchase: terms}, nil
}

func newRetry() uint32 { return max(rand.Uint32(), 1) }
