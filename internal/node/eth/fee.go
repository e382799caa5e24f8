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
	if err != nil || call.From == nil || !sightOf(ctx).has(chain.Address(*call.From)) {
		return hexutil.Uint64(chain.TransferGas), err
	}
	_, err = s.resolve(ctx, tag{level: chain.Provisional})
	payer, _, _ := s.Replica.Account(chain.Address(*call.From), chain.Provisional)
	if err == nil && amount > payer.Balance {
		err = fmt.Errorf("insufficient funds for gas * price + value: address %v have %d want %d", call.From, payer.Balance.Wei(), amount.Wei())
	}
	return hexutil.Uint64(chain.TransferGas), err
}
