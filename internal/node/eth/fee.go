package eth

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/math"

	"kestrel/api"
	"kestrel/chain"
)

// These are go-ethereum's limits on a history of fees.
const (
	mostFeeBlocks   = 1024
	mostPercentiles = 100
)

// mostRewards keeps a short request from buying a huge answer. Clients must accept fewer blocks than they asked for.
const mostRewards = 3 * mostFeeBlocks

func (s *Service) feeHistory(ctx context.Context, args arguments) (any, error) {
	var asked math.HexOrDecimal64
	var newest tag
	var percentiles []float64
	if err := args.into(2, &asked, &newest, &percentiles); err != nil {
		return nil, err
	}
	header, err := s.resolve(ctx, newest)
	switch {
	case err != nil:
		return nil, err
	case header == nil:
		return nil, errors.New("request beyond head block")
	case len(percentiles) > mostPercentiles:
		return nil, fmt.Errorf("invalid reward percentile: over the query limit %d", mostPercentiles)
	}
	count := min(uint64(asked), mostFeeBlocks, uint64(mostRewards/max(len(percentiles), 1)), header.Seq+1)
	return map[string]any{
		"oldestBlock":   hexutil.Uint64(header.Seq + 1 - count),
		"baseFeePerGas": make([]hexutil.Uint64, count+1),
		"gasUsedRatio":  make([]float64, count),
		"reward":        slices.Repeat([][]hexutil.Uint64{make([]hexutil.Uint64, len(percentiles))}, int(count)),
	}, nil
}

// estimateGas is where most clients learn, before they sign, that a transaction would be refused.
func (s *Service) estimateGas(ctx context.Context, args arguments) (any, error) {
	var call struct {
		From, To    *common.Address
		Value       *hexutil.Big
		Data, Input *hexutil.Bytes
	}
	if err := args.into(1, &call); err != nil {
		return nil, err
	}
	// A null stands for a field that is left out.
	data, input := cmp.Or(call.Data, new(hexutil.Bytes)), cmp.Or(call.Input, new(hexutil.Bytes))
	if err := chain.CheckCall(call.To != nil, append(*data, *input...)); err != nil {
		return nil, err
	}
	amount, err := chain.AmountOfWei((*big.Int)(cmp.Or(call.Value, new(hexutil.Big))))
	if err == nil {
		err = chain.CheckPayee(chain.Address(*call.To), amount)
	}
	if err == nil {
		payer := chain.Address(*cmp.Or(call.From, new(common.Address)))
		purchase := chain.Purchase{Payer: payer, Payee: chain.Address(*call.To), Amount: amount, Expiry: chain.Never}
		err = s.foresee(ctx, purchase, call.From != nil && sightOf(ctx).has(payer))
	}
	return hexutil.Uint64(chain.TransferGas), err
}

// foresee returns why a transfer would move nothing, as far as the caller may know.
func (s *Service) foresee(ctx context.Context, p chain.Purchase, seesPayer bool) error {
	var payer chain.Standing
	var balance chain.Amount
	if seesPayer {
		if err := s.fresh(ctx); err != nil {
			return err
		}
		if denial := s.Replica.Authority(&chain.Payment{Purchase: p}); denial != 0 {
			return api.Deny(denial)
		}
		if payer, balance, _ = s.Replica.Standing(p.Payer, chain.Provisional); p.Amount > balance {
			return fmt.Errorf("insufficient funds for gas * price + value: address %v have %d want %d", common.Address(p.Payer), balance.Wei(), p.Amount.Wei())
		}
	}
	var payee chain.Standing
	if sightOf(ctx).has(p.Payee) {
		payee, _, _ = s.Replica.Standing(p.Payee, chain.Provisional)
	}
	governance, _ := s.Replica.Governance(chain.Provisional)
	var reason chain.Reason
	switch odd := p.Amount.Odd(governance.Unit); {
	case p.Amount == 0:
		return nil
	case payer.Flags&chain.FrozenPaying != 0:
		reason = chain.PayerFrozen
	case payee.Flags&chain.FrozenReceiving != 0:
		reason = chain.PayeeFrozen
	case odd != 0 && odd != balance.Odd(governance.Unit):
		reason = chain.OddAmount
	default:
		return nil
	}
	return fmt.Errorf("the transfer would be declined: %s", reason.Explain())
}
