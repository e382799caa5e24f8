package eth

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/ethtx"
	"kestrel/internal/state/replica"
)

// lookUp returns a transfer's receipt, if it has one. It fails with replica.ErrPruned if the node's history cannot say.
func (s *Service) lookUp(hash chain.Hash) (receipt *api.Receipt, locked bool, err error) {
	answer, err := s.Replica.Payments.Payment(chain.TransferID(hash), 0, false)
	if err == nil && answer.Receipt == nil {
		err = s.Replica.Payments.CheckParents(answer.ID, 0)
	}
	if err != nil || answer.Receipt == nil || !answer.Receipt.Transfer.Is(hash) {
		return nil, false, err
	}
	return answer.Receipt, answer.State.Level() >= chain.Locked && !s.Replica.Epochs.AwaitsRestart(answer.Receipt.Seq), nil
}

// trace is lookUp that also finds a transfer which this node is sending. While its nonce is unused, no history is needed to know that it is pending.
func (s *Service) trace(hash chain.Hash) (sending *sent, receipt *api.Receipt, locked bool, err error) {
	sending = s.outbox.find(hash) // first, because a transfer leaves the outbox after it is locked
	unused := sending != nil && !s.spent(turnOf(sending.Payment))
	if receipt, locked, err = s.lookUp(hash); unused && errors.Is(err, replica.ErrPruned) {
		err = nil
	}
	return sending, receipt, locked, err
}

// awaitReceipt waits for the locked receipt of a transfer, as long as that is known to be on its way.
func (s *Service) awaitReceipt(ctx context.Context, hash chain.Hash, patience time.Duration) (any, error) {
	var receipt *api.Receipt
	var locked bool
	var err error
	s.await(ctx, patience, func() bool {
		var sending *sent
		sending, receipt, locked, err = s.trace(hash)
		return locked || err != nil || receipt == nil && sending == nil
	})
	if !locked {
		return nil, err
	}
	return s.describe(ctx, receipt, (*block).describeReceipt)
}

// A pending object describes a transfer that is not locked.
type pending object

// ofTransfer makes a method whose argument is a transfer's hash. Its find returns nil if the node knows of no such transfer.
// Like that, "pending" is the answer of a current node only.
func ofTransfer(find func(*Service, context.Context, chain.Hash) (any, error)) Method {
	return Method{Cost: frameCost, sized: true, Patient: true, serve: func(s *Service, ctx context.Context, args arguments) (result any, err error) {
		var hash common.Hash
		if err := args.into(1, &hash); err != nil {
			return nil, err
		}
		if hash == withheldHash && sightOf(ctx) != nil {
			return nil, ErrWithheld
		}
		look := func() bool {
			result, err = s.beyondHistory(ctx, chain.Hash(hash), func() (any, error) { return find(s, ctx, chain.Hash(hash)) })
			_, isPending := result.(pending)
			return result != nil && !isPending || err != nil
		}
		own := s.outbox.find(chain.Hash(hash)) != nil
		stale := s.search(ctx, look)
		for stale != nil && own && s.outlast(ctx, LongHalt) {
			stale = s.search(ctx, look)
		}
		return result, cmp.Or(stale, err)
	}}
}

// receiptByHash waits a little instead of answering null, because clients poll only every few seconds.
func (s *Service) receiptByHash(ctx context.Context, hash chain.Hash) (any, error) {
	return s.awaitReceipt(ctx, hash, briefWait)
}

func (s *Service) transactionByHash(ctx context.Context, hash chain.Hash) (any, error) {
	switch sent, receipt, locked, err := s.trace(hash); {
	case err != nil:
		return nil, err
	case locked:
		return s.describe(ctx, receipt, (*block).describeTransaction)
	case receipt != nil:
		return describePending(receipt.Transfer, receipt.Payer)
	case sent != nil:
		return describePending(sent.Transfer, sent.Payer)
	}
	return nil, nil
}

// describe finds a locked receipt's place among its block's transactions.
func (s *Service) describe(ctx context.Context, receipt *api.Receipt, as func(*block, int) (any, error)) (any, error) {
	header, err := s.Replica.Header(receipt.Seq)
	if err != nil {
		return nil, err
	}
	turns := s.picking
	if header.Block >= s.Replica.Tips().Final.Block { // It is in memory, and a wallet is probably waiting for it.
		turns = nil
	}
	return s.withBlock(ctx, turns, header, func(b *block) (any, error) {
		return as(b, slices.IndexFunc(b.transactions, func(r *chain.Receipt) bool { return r.ID == receipt.ID }))
	})
}

func describePending(transfer *chain.Transfer, payer chain.Address) (pending, error) {
	tx, err := ethtx.Of(transfer)
	if err != nil {
		return nil, err
	}
	o, err := objectOf(tx)
	if err != nil {
		return nil, err
	}
	if tx.Type() == types.LegacyTxType {
		delete(o, "maxFeePerGas")
		delete(o, "maxPriorityFeePerGas")
	} else {
		o["gasPrice"] = zero
	}
	o["from"], o["blockHash"], o["blockNumber"], o["transactionIndex"] = payer, nil, nil, nil
	return o, nil
}

func (b *block) describeTransaction(i int) (any, error) {
	o, err := describePending(b.transactions[i].Transfer, b.transactions[i].Payer)
	if err != nil {
		return nil, err
	}
	return b.place(o, i), nil
}

func (b *block) describeReceipt(i int) (any, error) {
	r, status := b.transactions[i], types.ReceiptStatusFailed
	if r.Outcome == chain.Paid {
		status = types.ReceiptStatusSuccessful
	}
	tx, err := ethtx.Of(r.Transfer)
	if err != nil {
		return nil, err
	}
	return b.place(object{
		"transactionHash": r.Transfer.Hash, "type": hexutil.Uint(tx.Type()), "from": r.Payer, "to": r.Payee,
		"status": hexutil.Uint64(status), "contractAddress": nil, "logs": []any{}, "logsBloom": types.Bloom{},
		"gasUsed": hexutil.Uint64(chain.TransferGas), "cumulativeGasUsed": hexutil.Uint64((i + 1) * chain.TransferGas), "effectiveGasPrice": zero,
	}, i), nil
}

func (b *block) place(o object, i int) object {
	o["blockHash"], o["blockNumber"], o["transactionIndex"] = b.hash(), hexutil.Uint64(b.Seq), hexutil.Uint(i)
	return o
}
