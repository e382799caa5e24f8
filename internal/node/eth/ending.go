package eth

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"kestrel/chain"
	"kestrel/internal/wait"
)

// A transfer whose nonce another has used, or whose key has lost its authority, never gets a receipt.
// A library would poll for ever, so the node that gave out the hash answers with an error in place of null.

// An ending is what is remembered of a transfer that has left the outbox.
type ending struct {
	turn turn
	// why is what made the node give it up, if its nonce was still unused.
	why error
}

var (
	errTimeUp   = errors.New("it did not execute within a minute")
	errOrphaned = errors.New("an earlier transfer of its payer's was denied")
	errRival    = errors.New("another transfer with its nonce was sent")
)

// withEnding adds those errors to the method for a receipt.
//
// ethers fails its wait() only on an error in the first such call, so that one lasts until the transfer ends. Later ones last only
// if an ending can be foreseen, so that a library with a short timeout can poll. But after null, an anonymous caller would ask for withheld blocks.
func withEnding(m Method) Method {
	find := m.serve
	m.serve = func(s *Service, ctx context.Context, args arguments) (any, error) {
		var hash common.Hash
		if err := args.into(1, &hash); err != nil {
			return nil, err
		}
		sending := s.outbox.find(chain.Hash(hash))
		patient := sending != nil && !sending.asked.Swap(true) || isAnonymous(ctx)
		for began := time.Now(); ; {
			before := s.progressOf(chain.Hash(hash))
			if receipt, err := find(s, ctx, args); receipt != nil || err != nil {
				return receipt, err
			}
			if done, err := s.explainNull(ctx, chain.Hash(hash), before, began, patient); done || ctx.Err() != nil || s.LockInDoubt() {
				return nil, err
			}
		}
	}
	return m
}

// progress is what the node knew of a transfer before it looked for the receipt. Only that order proves an ending.
type progress struct {
	ending
	// open is as in outbox.mayExecute. spent says that it has ended, and that its nonce is used.
	open, ended, spent bool
}

func (s *Service) progressOf(hash chain.Hash) (p progress) {
	p.open = s.outbox.mayExecute(hash)
	p.ending, p.ended = s.outbox.ended.Peek(hash)
	p.spent = p.ended && s.spent(p.turn)
	return p
}

// explainNull returns the error, if any, for a transfer without a locked receipt. Or it waits until another look is due.
func (s *Service) explainNull(ctx context.Context, hash chain.Hash, before progress, began time.Time, patient bool) (done bool, _ error) {
	executed := func() bool {
		meter(ctx, lookUpCost)
		receipt, _, _ := s.lookUp(hash)
		return receipt != nil
	}
	switch {
	case before.spent && !executed():
		return true, before.replaced(sightOf(ctx))
	case before.ended && !before.open: // It may just have been sent again, through any node.
		if !s.await(ctx, briefWait, executed) && s.progressOf(hash) == before && s.current() {
			return true, before.givenUp()
		}
	case s.isBlocked(hash), s.outbox.ended.Contains(hash), before.open && patient:
	case !isAnonymous(ctx) || !s.await(ctx, arrivalWait-time.Since(began), executed) && s.current():
		return true, nil
	}
	wait.For(ctx, chain.PartialInterval)
	return false, nil
}

// replaced is nil for a caller who can find the other transfer in its block, as libraries do.
func (e ending) replaced(caller sight) error {
	if caller.has(e.turn.payer) {
		return nil
	}
	return fmt.Errorf("nonce too low: another transfer has used nonce %d, so this one will never execute", e.turn.nonce)
}

func (e ending) givenUp() error {
	return fmt.Errorf("transaction dropped: %w. It is still valid, so send it again, or pay with its nonce, %d", e.why, e.turn.nonce)
}

// denial returns why the key has no authority for a transfer whose turn has come, or zero.
func (s *Service) denial(p *chain.Payment) chain.Denial {
	denial := s.Replica.Authority(p) // first, because its own execution may use up the budget
	if payer, _, _ := s.Replica.Account(p.Payer, chain.Provisional); payer.Nonce != p.Nonce {
		return 0
	}
	return denial
}

// isBlocked reports whether a transfer in the outbox is denied, or follows one there that is.
func (s *Service) isBlocked(hash chain.Hash) bool {
	sending := s.outbox.find(hash)
	if sending == nil {
		return false
	}
	payer, _, _ := s.Replica.Account(sending.Payer, chain.Provisional)
	next := s.outbox.inTurn(turn{sending.Payer, payer.Nonce})
	return next != nil && s.denial(next.Payment) != 0
}
