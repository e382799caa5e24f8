package eth

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/math"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/lane"
	"kestrel/internal/state/replica"
	"kestrel/internal/wait"
)

const (
	// holdFor is how long a transfer waits for a lane, or for its payer's earlier ones while none of them executes.
	holdFor = 2 * time.Second
	// defaultSyncWait includes the send. It ends within the 10 s after which viem gives up, and so would not learn the hash.
	defaultSyncWait = 7 * time.Second
	// nonceCache is for how long ethers 6 uses an answer again.
	nonceCache = 250 * time.Millisecond
)

func (s *Service) sendRaw(ctx context.Context, args arguments) (any, error) {
	var raw hexutil.Bytes
	if err := args.into(1, &raw); err != nil {
		return nil, err
	}
	payment, err := s.send(ctx, raw)
	if err != nil {
		return nil, err
	}
	// A wallet that went on sooner would sign its next payment with the same nonce. If that were for
	// the same payee and amount, it would pass for a repeat of this one.
	if at, ok := s.quoted.Peek(turnOf(payment)); ok {
		wait.For(ctx, nonceCache-time.Since(at))
	}
	return payment.Transfer.Hash, nil
}

type arrivalKey struct{}

// Arrived marks the present as the time when a call came in.
func Arrived(ctx context.Context) context.Context {
	return context.WithValue(ctx, arrivalKey{}, time.Now())
}

// syncDeadline counts from the call's arrival, as its caller does. But one that was held up still gets the time to reach a lane.
func syncDeadline(ctx context.Context, patience time.Duration) time.Time {
	if arrival, known := ctx.Value(arrivalKey{}).(time.Time); known {
		patience = max(patience-time.Since(arrival), min(patience, holdFor))
	}
	return time.Now().Add(patience)
}

// sendRawSync is EIP-7966.
func (s *Service) sendRawSync(ctx context.Context, args arguments) (any, error) {
	var raw hexutil.Bytes
	var timeoutMS math.HexOrDecimal64
	if err := args.into(1, &raw, &timeoutMS); err != nil {
		return nil, err
	}
	patience := time.Duration(min(uint64(timeoutMS), uint64(LongestCall.Milliseconds()))) * time.Millisecond
	deadline := syncDeadline(ctx, cmp.Or(patience, defaultSyncWait))
	if patience == 0 {
		bounded, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		ctx, patience = bounded, defaultSyncWait
	}
	payment, err := s.send(ctx, raw)
	if err != nil {
		return nil, err
	}
	// The transfer is on its way or done. Any other error than this one, with its hash, would pass for a refusal.
	receipt, err := s.awaitReceipt(ctx, payment.Transfer.Hash, time.Until(deadline))
	if receipt == nil || err != nil {
		message := fmt.Sprintf("The transaction was added to the transaction pool but wasn't processed in %v", patience)
		return nil, &Error{Code: codeSyncTimeout, Message: message, Data: payment.Transfer.Hash}
	}
	return receipt, nil
}

// send fails only if the transfer has not executed, and will not by this node's doing. A wallet has two readings of the answer,
// "sent" and "pay again", so a repeat and a send in doubt succeed, and the node sees them through.
func (s *Service) send(ctx context.Context, raw []byte) (*chain.Payment, error) {
	if !s.recovering.Acquire(ctx, LongestCall) {
		return nil, ErrBusy
	}
	payment, err := chain.NewTransfer(s.Network.ID, 0, raw)
	s.recovering.Release()
	if err != nil {
		return nil, err
	}
	switch {
	case s.spent(turnOf(payment)):
		return payment, s.explainSpent(ctx, payment)
	case s.outbox.renew(payment, time.Now()):
		return payment, nil
	case s.Replica.Payments.JustSettled(payment.ID, 0):
		s.adopt(payment)
		return payment, nil
	case s.outbox.mayExecute(payment.Transfer.Hash):
	case ctx.Err() != nil: // The node is stopping, or the wallet has given up.
		return nil, ErrBusy
	case s.outbox.size() >= mostSent:
		return nil, &Error{Code: codeLimit, Message: "txpool is full"}
	case s.Check != nil:
		if refusal := s.Check(payment); refusal != nil {
			return nil, &Error{Code: codeUnavailable, Message: refusal.Message}
		}
	}
	return payment, s.deliver(ctx, payment)
}

// spent reports whether a locked transfer has used a turn.
func (s *Service) spent(t turn) bool {
	payer, _, _ := s.Replica.Account(t.payer, chain.Locked)
	return payer.Nonce > t.nonce
}

// explainSpent fails if it was another transfer that used the nonce.
func (s *Service) explainSpent(ctx context.Context, payment *chain.Payment) error {
	receipt, _, err := s.lookUp(payment.Transfer.Hash)
	known := err == nil || errors.Is(err, replica.ErrPruned) && s.absentFromPast(ctx, payment.Transfer.Hash, s.Replica.Tips().Locked.Seq)
	if receipt != nil || !known {
		return nil
	}
	payer, _, _ := s.Replica.Account(payment.Payer, chain.Locked)
	return fmt.Errorf("nonce too low: next nonce %d, tx nonce %d", payer.Nonce, payment.Nonce)
}

// adopt sees a transfer through that no lane is known to hold for this node. Even one that has executed may be revoked, and need sending again.
func (s *Service) adopt(payment *chain.Payment) {
	s.outbox.add(payment, s.Replica.Tips().Shown.Slot+1, time.Now())
}

// deliver offers a transfer to the nearest lane when its turn has come. Clients send several at
// once, over many connections or through many nodes, so the one before may still be on its way.
//
// It does not wait for the lane's answer to the one before, which would cost a round trip for each. The way to a
// lane nearly always keeps their order. If not, the lane refuses this one, and it follows the other again: go-back-N.
func (s *Service) deliver(ctx context.Context, payment *chain.Payment) error {
	var reached uint64
	refusal := api.Refusef(api.CodeNonceTooHigh, "nonce too high: the payer's earlier transfers did not execute in time")
	doubtful, patience := false, time.NewTimer(holdFor)
	defer patience.Stop()
	for last := !s.LatelyCurrent(); ; {
		changed := s.Replica.Changed()
		follows, news := s.outbox.underWay(turn{payment.Payer, payment.Nonce - 1})
		payer, exists, _ := s.Replica.Account(payment.Payer, chain.Provisional)
		if payer.Nonce > reached && payer.Nonce <= payment.Nonce {
			reached = payer.Nonce
			patience.Reset(holdFor)
		}
		// The last offer is made even out of turn: the lane may know better, and if not it words the refusal.
		if last || !exists || payment.Nonce <= payer.Nonce || follows && payment.Nonce < payer.Nonce+lane.MaxTransfersAhead {
			if refusal = s.offer(ctx, payment); refusal == nil {
				return nil
			}
			doubtful = doubtful || refusal.Data.Scope == ""
			if last || refusal.Code != api.CodeNonceTooHigh && refusal.Data.Retry != api.RetryElsewhere {
				return s.conclude(ctx, payment, refusal, doubtful)
			}
		}
		select {
		case <-changed:
		case <-news:
		case <-patience.C:
			last = true
		case <-ctx.Done():
		}
		if ctx.Err() != nil { // Nobody would hear the answer to another offer.
			return s.conclude(ctx, payment, refusal, doubtful)
		}
	}
}

// conclude decides what to say of a transfer that no lane has accepted. After an offer that got no answer, a refusal of a later one promises nothing.
func (s *Service) conclude(ctx context.Context, payment *chain.Payment, refusal *api.Error, doubtful bool) error {
	hash, t := payment.Transfer.Hash, turnOf(payment)
	open := s.outbox.mayExecute(hash) // first, because a transfer leaves the outbox after it has executed
	if refusal.Code == api.CodeNonceTooLow {
		// The lane is ahead of this node, and does not say which transfer used the nonce.
		doubtful = !s.await(ctx, briefWait, func() bool { return s.spent(t) })
	}
	heard := !errors.Is(ctx.Err(), context.Canceled)
	switch receipt, _, _ := s.lookUp(hash); {
	case s.spent(t):
		return s.explainSpent(ctx, payment)
	case receipt != nil: // The refusal is older than that.
		s.adopt(payment)
	case doubtful || open || heard && s.mayQueue(t, refusal):
		if heard && s.outbox.find(hash) == nil { // A refused repeat does not prolong the resends.
			s.adopt(payment)
		}
	default:
		if !sightOf(ctx).has(payment.Payer) {
			refusal = WithoutBalance(refusal)
		}
		return refused(refusal)
	}
	return nil
}

// mayQueue reports whether to take a transfer that was turned away for a passing reason. The call may be a repeat
// by a library or a balancer, of one that another node has passed on and has not lived to answer.
func (s *Service) mayQueue(t turn, refusal *api.Error) bool {
	passing := lacksRoom(refusal) || refusal.Data.Retry == api.RetryElsewhere
	_, exists, _ := s.Replica.Account(t.payer, chain.Provisional)
	return passing && exists && s.LatelyCurrent() && !s.outbox.taken(t) && s.outbox.size() < mostQueued
}

func lacksRoom(refusal *api.Error) bool {
	return refusal.Code == api.CodeOverloaded || refusal.Code == api.CodeRateLimited
}

// WithoutBalance rewords a lane's refusal for a caller who may not read the payer's account.
func WithoutBalance(refusal *api.Error) *api.Error {
	if refusal.Code != api.CodeInsufficientFunds {
		return refusal
	}
	bare := *refusal
	bare.Message = "insufficient funds for gas * price + value"
	return &bare
}

// refused words a refusal as go-ethereum does, because clients match on that.
func refused(refusal *api.Error) error {
	switch {
	case lacksRoom(refusal):
		return &Error{Code: codeLimit, Message: "txpool is full: " + refusal.Message}
	case refusal.Data.Retry == api.RetryElsewhere:
		return &Error{Code: codeUnavailable, Message: "this node is not in touch with a working majority; send the same transaction through another"}
	}
	return errors.New(refusal.Message)
}

// offer submits a transfer to the nearest lane, and puts it in the outbox if it is accepted.
func (s *Service) offer(ctx context.Context, payment *chain.Payment) *api.Error {
	answered := make(chan *api.Error, 1)
	s.outbox.beginSend(payment)
	s.submit(payment, func(acceptance api.Acceptance, refusal *api.Error) {
		if refusal == nil {
			s.outbox.add(payment, acceptance.LastSlot, time.Now())
		}
		s.outbox.countOffer(turnOf(payment), -1)
		answered <- refusal
	})
	s.outbox.countOffer(turnOf(payment), 1)
	select {
	case refusal := <-answered:
		return refusal
	case <-ctx.Done():
		return api.Errorf(api.CodeOutcomeUnknown, "no answer")
	}
}

// submit makes a send that has been begun in the outbox.
func (s *Service) submit(payment *chain.Payment, reply func(api.Acceptance, *api.Error)) {
	routed := *payment
	routed.Lane, _ = s.Health()
	s.Submit(&routed, func(acceptance api.Acceptance, refusal *api.Error) {
		s.outbox.endSend(payment.Transfer.Hash, acceptance, refusal)
		reply(acceptance, refusal)
	})
}
