package eth

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"kestrel/chain"
)

func (s *Service) balance(ctx context.Context, args arguments) (any, error) {
	address, t := common.Address{}, latest
	if err := args.into(1, &address, &t); err != nil {
		return nil, err
	}
	account, err := s.account(ctx, chain.Address(address), t)
	return (*hexutil.Big)(account.Balance.Wei()), err
}

func (s *Service) transactionCount(ctx context.Context, args arguments) (any, error) {
	address, t := common.Address{}, latest
	if err := args.into(1, &address, &t); err != nil {
		return nil, err
	}
	account, err := s.account(ctx, chain.Address(address), t)
	if err == nil && t.level == chain.Provisional {
		if s.NextNonce != nil {
			account.Nonce = max(account.Nonce, s.NextNonce(ctx, account.Address))
		}
		for s.outbox.taken(turn{account.Address, account.Nonce}) {
			account.Nonce++
		}
		s.quoted.Add(turn{account.Address, account.Nonce}, time.Now())
	}
	return hexutil.Uint64(account.Nonce), err
}

// mostUndone is how many blocks back an account can be read. Wallets ask at a number that they polled seconds ago.
const mostUndone = 300

// account returns an account as of a block.
func (s *Service) account(ctx context.Context, address chain.Address, t tag) (chain.Account, error) {
	header, err := s.resolve(ctx, t)
	switch {
	case err != nil:
		return chain.Account{}, err
	case header == nil:
		return chain.Account{}, errors.New("header not found")
	case t.level == 0:
		return s.earlierAccount(ctx, address, header.Seq)
	case t.level == chain.Locked:
		s.awaitLock(ctx, address)
	}
	account, _ := s.withHeld(address, t.level)
	return account, nil
}

// withHeld counts an account's held money in its balance. Only that sum can be traced back, since an expiry has no receipt.
func (s *Service) withHeld(address chain.Address, level chain.Level) (chain.Account, chain.Position) {
	for {
		account, _, at := s.Replica.Account(address, level)
		if standing, _, also := s.Replica.Standing(address, level); also == at {
			account.Balance += standing.Held
			return account, at
		}
	}
}

// awaitLock lets a provisional change to an account become locked. The client
// may already have its receipt, from a node that had the votes a moment sooner.
func (s *Service) awaitLock(ctx context.Context, address chain.Address) {
	provisional, _, shown := s.Replica.Account(address, chain.Provisional)
	hidden := !sightOf(ctx).has(address) // Then the wait must not show that money has just come.
	s.await(ctx, briefWait, func() bool {
		locked, _, at := s.Replica.Account(address, chain.Locked)
		return locked == provisional || hidden && locked.Nonce == provisional.Nonce || at.Seq >= shown.Seq
	})
}

// earlierAccount undoes blocks, from the latest locked one back to seq.
func (s *Service) earlierAccount(ctx context.Context, address chain.Address, seq uint64) (chain.Account, error) {
	account, at := s.withHeld(address, chain.Locked)
	if at.Seq-seq > mostUndone {
		return account, fmt.Errorf("historical state is not available: this node reads accounts up to %d blocks back", mostUndone)
	}
	for undone, hash := at.Seq, at.Hash; undone > seq; undone-- {
		block, err := s.recent.of(undone, hash)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return account, err
		}
		block.undo(&account)
		hash = block.parent
	}
	return account, nil
}
