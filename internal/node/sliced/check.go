package sliced

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
)

const (
	// positionPatience is how long the node waits for a partial block that a parent's answer speaks of.
	positionPatience = 1500 * time.Millisecond
	// oldestAnswer is how many partial blocks an answer may be behind the node's own chain, and still be current. A proven one is a few blocks old.
	oldestAnswer = 6 * chain.PartialsPerBlock
)

// A lie is an answer that no honest parent gives.
type lie struct{ error }

func lief(format string, args ...any) error { return lie{fmt.Errorf(format, args...)} }

// judgeProof takes the error of a proof. One of an epoch that the node has yet to learn of, or has left, is no lie.
func judgeProof(err error) error {
	if errors.Is(err, chain.ErrEpoch) || errors.Is(err, chain.ErrEpochEnded) {
		return api.Errorf(api.CodeBehind, "this node and its parent are in different epochs: %v", err)
	} else if err != nil {
		return lie{err}
	}
	return nil
}

// A question puts one call to one parent, and checks the answer against the node's own chain.
// Its methods fail with a lie, an *api.Error for the client, or an error of the connection.
type question struct {
	chain *replica.Sliced
	call  func(ctx context.Context, method string, params, result any) error
	// current reports whether the node is.
	current func() bool
	// private says that the node shows a token, which may not be allowed the proofs of the state.
	private bool
	// wait is what is left of the caller's, if it has one.
	wait time.Duration
	// hasOthers says that another parent can be asked, and othersKeepUp that this one need not wait while it is stale.
	hasOthers, othersKeepUp bool
	// unprovenAbsence says that the parent has shown no account or record, where it would have had to prove one. hasSeconder says that another can be asked that.
	unprovenAbsence, hasSeconder bool
	// lastResort says that no other parent could take the call, even if this one has not been sent it.
	lastResort bool
	// shownFinal is the seq that the node called final when it was asked. It may have that from a quicker parent than this one.
	shownFinal uint64
}

func (q *question) ask(ctx context.Context, params any) (any, error) {
	q.shownFinal = q.chain.Tip(chain.Final).Seq
	switch p := params.(type) {
	case *api.SendParams:
		return q.send(ctx, *p)
	case *api.PaymentParams:
		asked := *p
		asked.TimeoutMS, asked.WhileStale = int(q.wait.Milliseconds()), p.WhileStale && !q.othersKeepUp
		return q.payment(ctx, asked)
	case *api.RequestParams:
		asked := *p
		asked.TimeoutMS = int(q.wait.Milliseconds())
		return q.request(ctx, asked)
	case *rpc.GovernanceParams:
		var answer api.Governance
		if err := q.call(ctx, api.MethodGovernance, nil, &answer); err != nil {
			return nil, err
		} else if answer.Governance == nil || slices.Contains(answer.Governance.Succession, nil) {
			return nil, lief("the answer has no governance")
		}
		return &answer, q.date(ctx, &answer.AsOf)
	case *api.AbsenceParams:
		return q.absence(ctx, p)
	case *api.BalanceParams:
		return q.balance(ctx, *p)
	case *api.RecordsParams:
		return q.records(ctx, *p)
	case *api.BalancesParams:
		return q.balances(ctx, *p)
	case *api.EndParams:
		var answer api.Epochs
		return &answer, q.call(ctx, api.MethodEnd, p, &answer)
	}
	panic(fmt.Sprintf("sliced: no question takes %T", params))
}

// dated makes a call, and dates its answer. Once the chain has a successor, only an answer as of its base says what has been kept.
func (q *question) dated(ctx context.Context, method string, params, result any, asOf *api.AsOf) error {
	if err := q.call(ctx, method, params, result); err != nil {
		return err
	}
	if base := q.chain.Ending().Base(); base != nil && asOf.Position != base.Position() {
		return api.Errorf(api.CodeBehind, "this node's parent does not know of the chain's successor")
	}
	return q.date(ctx, asOf)
}

// date makes a parent's as_of the node's own, once its chain has that position. A current answer never goes back on what the node has called final.
// One from before the node's history is stale. A proof of absence may be so old, and holds all the same.
func (q *question) date(ctx context.Context, asOf *api.AsOf) error {
	if asOf.Seq+1 < q.chain.Tips().Oldest {
		asOf.Stale = true
	} else if err := q.await(ctx, asOf.Position); err != nil {
		return err
	}
	asOf.Slow = false
	asOf.Stale = asOf.Stale || !q.current() || asOf.Seq < q.shownFinal || asOf.Seq+oldestAnswer < q.chain.Tip(chain.Final).Seq
	return nil
}

// await fails unless the node's chain has a position, or soon does.
func (q *question) await(ctx context.Context, at chain.Position) error {
	ctx, cancel := context.WithTimeout(ctx, positionPatience)
	defer cancel()
	for {
		changed := q.chain.Changed()
		header, err := q.chain.Header(at.Seq)
		if err == nil && header.Position() == at {
			return nil
		}
		if at.Seq <= q.chain.Tip(chain.Locked).Seq {
			cancel()
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return api.Errorf(api.CodeBehind, "this node's parent speaks of a partial block %d that is not on this node's chain", at.Seq)
		}
	}
}

func (q *question) send(ctx context.Context, p api.SendParams) (*api.Payment, error) {
	payment, err := chain.Decode[chain.Payment](p.Payment)
	if err != nil {
		return nil, api.Refusef(api.CodeMalformed, "the payment is %v", err)
	}
	var answer api.Payment
	proof := p.Proof
	p.Proof = p.Wait != 0 // Without a wait, it would count as fifty sends against this node's rate.
	if err := q.call(ctx, api.MethodSend, &p, &answer); err != nil {
		return nil, err
	}
	if answer.State == api.StateAccepted { // It says nothing about the chain, and must not wait for that.
		asOf := api.AsOf{Stale: !q.current(), Position: q.chain.Tip(chain.Provisional).Position()}
		return &api.Payment{ID: payment.ID, State: api.StateAccepted, Acceptance: answer.Acceptance, AsOf: asOf}, nil
	}
	if !p.Proof { // It has been settled before.
		return q.payment(ctx, api.PaymentParams{ID: payment.ID, Proof: proof, IgnoreParents: true})
	}
	if err := q.date(ctx, &answer.AsOf); err != nil {
		return nil, err
	}
	return &answer, q.checkPurchase(ctx, &answer, &api.PaymentParams{ID: payment.ID, Proof: proof, IgnoreParents: true})
}

func (q *question) payment(ctx context.Context, p api.PaymentParams) (*api.Payment, error) {
	var answer api.Payment
	proven := p
	proven.Proof = true
	if err := q.dated(ctx, api.MethodPayment, &proven, &answer, &answer.AsOf); err != nil {
		return nil, err
	}
	if p.Transaction != (chain.Hash{}) {
		if p.ID = chain.TransferID(p.Transaction); answer.Receipt != nil && !answer.Receipt.Transfer.Is(p.Transaction) {
			return nil, lief("the receipt is of another transfer")
		}
	}
	if shown, err := replica.ParseCursor(string(p.Cursor)); err == nil { // The parent must not keep a revocation back.
		own, _ := q.chain.PaymentSince(shown, p.ID, 0, false)
		answer.Revoked = answer.Revoked || own.Revoked
	}
	return &answer, q.checkPurchase(ctx, &answer, &p)
}

func (q *question) checkPurchase(ctx context.Context, answer *api.Payment, p *api.PaymentParams) error {
	switch parent := q.chain.Network().Parent; {
	case answer.ID != p.ID, answer.State == api.StateCancelled:
		return lief("the answer is not about the purchase %v", p.ID)
	case answer.State != api.StateExpired:
	case parent != nil && !p.IgnoreParents && p.ID.Expiry().FirstSlot() <= parent.Base.Slot:
		return api.Errorf(api.CodePruned, "%v", replica.ErrOfParent)
	default:
		if _, err := q.absence(ctx, &api.AbsenceParams{ID: p.ID, AfterEnd: p.AfterEnd}); err != nil {
			return unprovenNo(err)
		}
	}
	return q.checkState(ctx, answer, p.Proof)
}

// unprovenNo keeps the error about a proof of absence from being taken for the answer to the question itself.
func unprovenNo(err error) error {
	refusal, ok := errors.AsType[*api.Error](err)
	if !ok {
		return err
	}
	code := api.CodeBehind // A till must ask again for a proof that is only late.
	if refusal.Data.Retry == api.RetryNever || refusal.Code == api.CodePruned || refusal.Code == api.CodeNotFound {
		code = api.CodePruned
	}
	return api.Errorf(code, "this node's parent calls it expired, and has not proved that: %s", refusal.Message)
}

func (q *question) request(ctx context.Context, p api.RequestParams) (*api.Payment, error) {
	var answer api.Payment
	proven := p
	proven.Proof = true
	err := q.dated(ctx, api.MethodRequest, &proven, &answer, &answer.AsOf)
	switch {
	case err != nil:
	case answer.Receipt != nil && !p.Request.AttemptedBy(&answer.Receipt.Receipt):
		err = lief("the receipt is no attempt to pay the request")
	case answer.State == api.StateExpired:
		_, err = q.absence(ctx, &api.AbsenceParams{Request: &p.Request, AfterEnd: p.AfterEnd})
		err = unprovenNo(err)
	case answer.State == api.StateCancelled:
		err = q.checkCancellation(ctx, &p, answer.ID)
	}
	if err == nil {
		err = q.checkState(ctx, &answer, p.Proof)
	}
	if answer.Receipt != nil {
		answer.Scope = "" // A decline leaves the request open.
	}
	return &answer, err
}

func (q *question) checkCancellation(ctx context.Context, p *api.RequestParams, id chain.ID) error {
	answer, err := q.payment(ctx, api.PaymentParams{ID: id, AfterEnd: p.AfterEnd})
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == api.CodePruned {
		return q.checkCancellationsRecord(ctx, &p.Request, id)
	} else if err != nil {
		return err
	}
	if answer.State.Level() >= chain.Locked && answer.Receipt.Outcome == chain.Paid {
		if cancelled, ok := answer.Receipt.Cancels(); ok && cancelled.CancelKey() == p.Request.CancelKey() {
			return nil
		}
	}
	return lief("%v has not cancelled the request", id)
}

// checkCancellationsRecord goes by the ledger's record, which outlasts the receipt.
func (q *question) checkCancellationsRecord(ctx context.Context, request *chain.Request, id chain.ID) error {
	answer, err := q.records(ctx, api.RecordsParams{Keys: []chain.RecordKey{request.CancelKey()}})
	if err != nil {
		return err
	}
	if record, found := answer.Find(request.CancelKey()); !found || !bytes.HasPrefix(record.Value, id[:]) { // The request may just have expired.
		return api.Errorf(api.CodeBehind, "this node's parent calls the request cancelled, and has not proved that")
	}
	return nil
}

// checkState compares an answer with its proof, and then leaves out what the node cannot vouch for, or the client has not asked for.
func (q *question) checkState(ctx context.Context, answer *api.Payment, keepProof bool) error {
	answer.Scope = ""
	switch withoutReceipt := []api.State{api.StatePending, api.StateUnknown, api.StateDropped, api.StateExpired, api.StateCancelled}; {
	case answer.Receipt != nil:
		if err := q.checkReceipt(ctx, answer); err != nil {
			return err
		}
	case !slices.Contains(withoutReceipt, answer.State):
		return lief("the state %.20q has no receipt", answer.State)
	}
	if answer.State == api.StateExpired || answer.State == api.StateFinal && answer.Receipt.Outcome == chain.Declined {
		answer.Scope = api.ScopePurchase
	}
	if answer.AsOf.Stale && (answer.State == api.StatePending || answer.State == api.StateProvisional) {
		answer.State, answer.Receipt, answer.Cursor = api.StateUnknown, nil, ""
	}
	if !keepProof || answer.Receipt == nil {
		answer.Proof = nil
	}
	return nil
}

func (q *question) checkReceipt(ctx context.Context, answer *api.Payment) error {
	receipt, proof := answer.Receipt, answer.Proof
	if proof == nil || receipt.ID != answer.ID || !receipt.Outcome.Settles() {
		return lief("the receipt has no proof, or does not settle the purchase")
	}
	level, err := proof.Verify(q.chain.Network(), &receipt.Receipt)
	if err != nil {
		return judgeProof(err)
	}
	h := &proof.Headers[0]
	if answer.State != api.StateAt(level) || receipt.Index != proof.Index ||
		receipt.Seq != h.Seq || receipt.Block != h.Block || receipt.Part != h.Part || receipt.Time != api.TimeOf(h.Slot) {
		return lief("the receipt's level or place is not the proven one")
	}
	return q.checkBranch(ctx, h, level, answer.AsOf.Seq)
}

// checkBranch fails unless a proven header lies on the node's own chain, up to the seq of the answer.
// A signed one may long have been revoked, and a certified one may be on another side of a fork, or lost with the chain's end.
func (q *question) checkBranch(ctx context.Context, h *chain.Header, level chain.Level, upTo uint64) error {
	elsewhere, base := api.Errorf(api.CodeBehind, "this node's parent shows a receipt in a partial block %d that is not on this node's chain", h.Seq), q.chain.Ending().Base()
	switch own, known := q.chain.Forks().LockedAt(h.Seq); {
	case h.Seq > upTo, known && own != h.Hash:
		return elsewhere
	case known:
		return nil
	case level == chain.Provisional, h.Seq >= q.chain.Tips().Oldest:
		return q.await(ctx, h.Position())
	case base == nil: // It is before the node's history, and nothing says that there is another side.
		return nil
	}
	switch path, err := q.kept(ctx, h.Seq, base); {
	case err != nil:
		return err
	case path == nil:
		return api.Errorf(api.CodePruned, "this node cannot tell whether the successor has kept partial block %d", h.Seq)
	case path.Hash != h.Hash:
		return elsewhere
	}
	return nil
}

func (q *question) absence(ctx context.Context, p *api.AbsenceParams) (*api.Absence, error) {
	var answer api.Absence
	if err := q.dated(ctx, api.MethodAbsence, p, &answer, &answer.AsOf); err != nil {
		return nil, err
	}
	if network := q.chain.Network(); p.Request != nil {
		return &answer, judgeProof(answer.Proof.VerifyRequest(network, *p.Request))
	}
	return &answer, judgeProof(answer.Proof.VerifyPurchase(q.chain.Network(), p.ID))
}

// withProof asks with a proof of the state if there can be one, and reports whether it did. A private network keeps those from most tokens.
func (q *question) withProof(proof *bool, provable bool, ask func() error) (asked bool, err error) {
	wanted := *proof
	*proof = wanted || provable
	err = ask()
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == api.CodeForbidden && q.private && !wanted && provable {
		*proof = false
		err = ask()
	}
	return *proof, err
}

func isFinal(level chain.Level) bool { return level == 0 || level == chain.Final }

func (q *question) balance(ctx context.Context, p api.BalanceParams) (*api.Balance, error) {
	var answer api.Balance
	keepProof := p.Proof
	p.Logins, p.NotBefore = nil, max(p.NotBefore, q.shownFinal)
	asked, err := q.withProof(&p.Proof, isFinal(p.Level), func() error { return q.dated(ctx, api.MethodBalance, &p, &answer, &answer.AsOf) })
	proof := answer.Proof
	switch answer.Account = p.Account; {
	case err != nil:
		return nil, err
	case !asked, proof == nil && answer.Balance == 0 && answer.Held == 0: // The state tree cannot show that an account is absent.
		answer.Proof, q.unprovenAbsence = nil, asked
		return &answer, nil
	case proof == nil:
		return nil, lief("the balance has no proof")
	}
	balance, block, err := proof.Verify(q.chain.Network(), p.Account)
	if err != nil {
		return nil, judgeProof(err)
	}
	standing, err := proof.VerifyStanding(p.Account)
	if err != nil || balance != answer.Balance || standing.Held != answer.Held || standing.Flags != answer.Flags || block != answer.AsOf.Position.Block {
		return nil, lief("the balance is not the proven one")
	}
	if !keepProof {
		answer.Proof = nil
	}
	return &answer, nil
}

func (q *question) balances(ctx context.Context, p api.BalancesParams) (*api.Balances, error) {
	var answer api.Balances
	p.NotBefore = max(p.NotBefore, q.shownFinal)
	return &answer, q.dated(ctx, api.MethodBalances, &p, &answer, &answer.AsOf)
}

func (q *question) records(ctx context.Context, p api.RecordsParams) (*api.Records, error) {
	var answer api.Records
	keepProof := p.Proof
	p.Logins, p.NotBefore = nil, max(p.NotBefore, q.shownFinal)
	asked, err := q.withProof(&p.Proof, isFinal(p.Level) && len(p.Keys) == 1, func() error { return q.dated(ctx, api.MethodRecords, &p, &answer, &answer.AsOf) })
	switch {
	case err != nil:
		return nil, err
	case !asked, len(answer.Records) == 0:
		answer.Proof, q.unprovenAbsence = nil, asked
		return &answer, nil
	case answer.Proof == nil || len(p.Keys) != 1:
		return nil, lief("the record has no proof")
	}
	record, block, err := answer.Proof.Verify(q.chain.Network(), p.Keys[0])
	if err != nil {
		return nil, judgeProof(err)
	}
	if !reflect.DeepEqual(answer.Records, []chain.Record{record}) || block != answer.AsOf.Position.Block {
		return nil, lief("the record is not the proven one")
	}
	if !keepProof {
		answer.Proof = nil
	}
	return &answer, nil
}

// kept returns the path from a partial block to a later header, or nil if the parent lacks it.
func (q *question) kept(ctx context.Context, seq uint64, top *chain.Header) (*chain.Ancestor, error) {
	var answer api.Epochs
	err := q.call(ctx, api.MethodEpochs, api.EpochsParams{After: chain.MaxEpoch, Protocol: chain.LatestProtocol, Kept: seq, KeptIn: top.Seq}, &answer)
	switch {
	case err != nil:
		return nil, err
	case answer.Kept == nil && !answer.KeptLater:
		return nil, nil
	case answer.Kept == nil || answer.Kept.Seq != seq || !answer.Kept.Of(top):
		return nil, api.Errorf(api.CodeBehind, "the parent has not shown what the chain kept")
	}
	return answer.Kept, nil
}
