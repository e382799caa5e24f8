package eth

import (
	"context"
	"encoding/json"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"kestrel/chain"
	"kestrel/internal/limit"
)

// smallBlock is how many payments a partial block may have, and be read without a turn.
const smallBlock = 16

// A block is a partial block as Ethereum's clients see it.
type block struct {
	*chain.Header
	// transactions leaves out purchases, which no such client could decode, and void transfers.
	transactions []*chain.Receipt
	// These describe the caller for whom it was loaded.
	sight sight
	doubt doubt
}

// An object is a JSON object in the making.
type object = map[string]any

// objectOf lets go-ethereum encode one of its types, so that the fields which it leaves to a node can be added.
func objectOf(value json.Marshaler) (o object, err error) {
	encoded, err := value.MarshalJSON()
	if err == nil {
		err = json.Unmarshal(encoded, &o)
	}
	return o, err
}

func isTransaction(r *chain.Receipt) bool { return r.Transfer != nil && r.Outcome.Settles() }

func (b *block) hash() common.Hash { return blockHash(b.Seq, b.Hash) }

// load reads a block. If the header was provisional, the block may be the one that has replaced it.
func (s *Service) load(header *chain.Header) (*block, error) {
	if header.Count == 0 {
		return &block{Header: header}, nil
	}
	frame, err := s.Replica.Frame(header.Seq)
	if err != nil {
		return nil, err
	}
	return blockOf(frame), nil
}

func blockOf(frame *chain.Frame) *block {
	b := &block{Header: &frame.Header}
	for i := range frame.Receipts {
		if r := &frame.Receipts[i]; isTransaction(r) {
			b.transactions = append(b.transactions, r)
		}
	}
	return b
}

// ofBlock makes a method whose first argument names a block. It answers null if there is no such block.
func ofBlock(serve func(*Service, *block, arguments) (any, error)) Method {
	return Method{Cost: frameCost, sized: true, serve: func(s *Service, ctx context.Context, args arguments) (any, error) {
		var t tag
		if err := args.into(1, &t); err != nil {
			return nil, err
		}
		header, err := s.resolve(ctx, t)
		if header == nil || err != nil {
			return nil, err
		}
		return s.withBlock(ctx, s.listing, header, func(b *block) (any, error) { return serve(s, b, args) })
	}}
}

// withBlock loads a block and encodes what describe makes of it, in its turn if there are turns. Only the encoding outlives the turn.
func (s *Service) withBlock(ctx context.Context, turns limit.Semaphore, header *chain.Header, describe func(*block) (any, error)) (any, error) {
	if header.Count > smallBlock && turns != nil {
		if !turns.Acquire(ctx, LongestCall) {
			return nil, ErrBusy
		}
		defer turns.Release()
	}
	meter(ctx, int(header.Count)/paymentsPerCall)
	b, err := s.load(header)
	if err != nil {
		return nil, err
	}
	b.sight, b.doubt = sightOf(ctx), doubtOf(ctx)
	result, err := describe(b)
	if err != nil {
		return nil, err
	}
	encoded, err := json.Marshal(result)
	return json.RawMessage(encoded), err
}

func (s *Service) blockNumber(ctx context.Context, _ arguments) (any, error) {
	header, err := s.resolve(ctx, latest)
	return hexutil.Uint64(header.Seq), err
}

func (s *Service) describeHeader(b *block) (object, error) {
	header := &types.Header{
		Number: new(big.Int).SetUint64(b.Seq), Time: uint64(b.Slot.Start().Unix()), Root: common.Hash(b.StateRoot),
		UncleHash: types.EmptyUncleHash, TxHash: types.EmptyTxsHash, ReceiptHash: types.EmptyReceiptsHash,
		GasLimit: uint64(max(chain.Protocol(b.Version), chain.FirstProtocol).Rules().PartialPayments) * chain.TransferGas, GasUsed: uint64(len(b.transactions)) * chain.TransferGas,
		Difficulty: new(big.Int), BaseFee: new(big.Int), MixDigest: common.Hash(b.Hash),
	}
	if b.Seq > 0 {
		header.ParentHash = blockHash(b.Seq-1, b.Parent)
	}
	if len(b.transactions) > 0 {
		header.TxHash, header.ReceiptHash = common.Hash(b.Contents), common.Hash(b.Receipts)
	}
	s.aliases.Add(header.Hash(), b.Position())
	o, err := objectOf(header)
	if err != nil {
		return nil, err
	}
	for name, value := range o {
		if value == nil { // a field of a later fork
			delete(o, name)
		}
	}
	o["hash"], o["size"] = b.hash(), hexutil.Uint64(len(b.Append(nil)))
	return o, nil
}

func (s *Service) describeBlock(b *block, args arguments) (any, error) {
	var full bool
	if err := args[1:].into(0, &full); err != nil {
		return nil, err
	}
	o, err := s.describeHeader(b)
	if err != nil {
		return nil, err
	}
	if o["uncles"] = []any{}; b.sight != nil {
		o["transactionsLimited"] = true
	}
	var withheld []any
	for _, r := range b.transactions {
		if !b.shows(r) && (b.doubt.has(r.Payer) || b.doubt.has(r.Payee)) {
			withheld = append(withheld, withheldHash)
		}
	}
	if full && len(withheld) > 0 {
		return nil, ErrWithheld
	}
	shown, err := b.each(func(i int) (any, error) {
		if full {
			return b.describeTransaction(i)
		}
		return b.transactions[i].Transfer.Hash, nil
	})
	o["transactions"] = append(shown, withheld...)
	return o, err
}

func (b *block) shows(r *chain.Receipt) bool { return b.sight.has(r.Payer) || b.sight.has(r.Payee) }

// each describes the transactions that the caller may read.
func (b *block) each(describe func(i int) (any, error)) ([]any, error) {
	list := make([]any, 0, len(b.transactions))
	for i, r := range b.transactions {
		if !b.shows(r) {
			continue
		}
		described, err := describe(i)
		if err != nil {
			return nil, err
		}
		list = append(list, described)
	}
	return list, nil
}

func (s *Service) blockReceipts(b *block, _ arguments) (any, error) { return b.each(b.describeReceipt) }

func (s *Service) countTransactions(b *block, _ arguments) (any, error) {
	return hexutil.Uint(len(b.transactions)), nil
}

func (s *Service) transactionAt(b *block, args arguments) (any, error) {
	var i hexutil.Uint64
	if err := args.into(2, new(tag), &i); err != nil || uint64(i) >= uint64(len(b.transactions)) {
		return nil, err
	}
	return b.describeTransaction(int(i))
}

// Head returns what a subscription to newHeads says of a locked partial block.
func (s *Service) Head(seq uint64) (any, error) {
	frame, err := s.Replica.Frame(seq)
	if err != nil {
		return nil, err
	}
	return s.describeHeader(blockOf(frame))
}
