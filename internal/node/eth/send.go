package eth

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/math"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/lane"
)

const (
	// holdFor is how long a transfer waits for a lane, or for its payer's earlier ones while none of them executes.
	holdFor = 2 * time.Second
	// defaultSyncWait outlasts a dropped send and the one that repeats it.
	defaultSyncWait = 10 * time.Second
)

var errAlreadyKnown = errors.New("already known")

func (s *Service) sendRaw(ctx context.Context, args arguments) (any, error) {
	var raw hexutil.Bytes
	if err := args.into(1, &raw); err != nil {
		return nil, err
	}
	payment, err := s.send(ctx, raw)
	if err != nil {
		return nil, err
	}
	return payment.Transfer.Hash, nil
}

// sendRawSync is EIP-7966.
func (s *Service) sendRawSync(ctx context.Context, args arguments) (any, error) {
	var raw hexutil.Bytes
	timeoutMS := math.HexOrDecimal64(defaultSyncWait.Milliseconds())
	if err := args.into(1, &raw, &timeoutMS); err != nil {
		return nil, err
	}
	payment, err := s.send(ctx, raw)
	if err != nil {
		return nil, err
	}
	patience := time.Duration(min(uint64(timeoutMS), uint64(LongestCall.Milliseconds()))) * time.Millisecond
	if patience == 0 {
		patience = defaultSyncWait
	}
	// The transfer is on its way or done. Any other error than this one, with its hash, would pass for a refusal.
	receipt, err := s.awaitReceipt(ctx, payment.Transfer.Hash, patience)
	if receipt == nil || err != nil {
		message := fmt.Sprintf("The transaction was added to the transaction pool but wasn't processed in %v", patience)
		return nil, &Error{Code: codeSyncTimeout, Message: message, Data: payment.Transfer.Hash}
	}
	return receipt, nil
}

// send returns once a lane has accepted the transaction.
func (s *Service) send(ctx context.Context, raw []byte) (*chain.Payment, error) {
	if err := s.recovering.take(ctx); err != nil {
		return nil, err
	}
	payment, err := chain.NewTransfer(s.Network.ID, 0, raw)
	s.recovering.give()
	if err != nil {
		return nil, err
	}
	if locked, _, _ := s.Replica.Account(payment.Payer, chain.Locked); payment.Nonce < locked.Nonce {
		return nil, fmt.Errorf("nonce too low: next nonce %d, tx nonce %d", locked.Nonce, payment.Nonce)
	}
	switch {
	case s.outbox.renew(payment, time.Now()):
		return nil, errAlreadyKnown
	case s.Replica.JustSettled(payment.ID, 0):
		s.adopt(payment) // Clients take this error for success.
		return nil, errAlreadyKnown
	case s.outbox.full() && !s.outbox.mayExecute(payment.Transfer.Hash):
		return nil, &Error{Code: codeLimit, Message: "txpool is full"}
	}
	return payment, s.deliver(ctx, payment)
}

// adopt sees a transfer through that has executed by another way. Until it is locked, it may be revoked and need sending again.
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
	for last := false; ; {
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
				return s.giveUp(payment, refusal, doubtful)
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
			return s.giveUp(payment, refusal, doubtful)
		}
	}
}

// giveUp explains a failure. After an offer that got no answer, a refusal of a later one promises nothing.
func (s *Service) giveUp(payment *chain.Payment, refusal *api.Error, doubtful bool) error {
	open := s.outbox.mayExecute(payment.Transfer.Hash) // first, because a transfer leaves the outbox after it has executed
	switch receipt, _, _ := s.lookUp(payment.Transfer.Hash); {
	case receipt != nil: // The refusal is older than that.
		s.adopt(payment)
		return nil
	case doubtful:
		message := "outcome unknown: the validator did not answer, so the transaction may execute; send the same one again"
		return &Error{Code: codeUnavailable, Message: message, Data: payment.Transfer.Hash}
	case open:
		// A client that heard a refusal would pay anew. The lane's words are left out, because clients match on them.
		message := "outcome unknown: no lane takes the transaction now, but this node has sent it too, so it may execute; send the same one again, through any node"
		return &Error{Code: codeUnavailable, Message: message, Data: payment.Transfer.Hash}
	case refusal.Code == api.CodeOverloaded:
		return &Error{Code: codeLimit, Message: "txpool is full: " + refusal.Message}
	case refusal.Data.Retry == api.RetryElsewhere:
		return &Error{Code: codeUnavailable, Message: "this node is not in touch with a working majority; send through another"}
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
