package load

import (
	"fmt"
	"math"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"kestrel/chain"
	"kestrel/internal/lab/devnet"
	"kestrel/internal/state/ethtx"
)

const (
	// transferGap is about how long an Ethereum account waits between its transfers. Each
	// needs the one before, so with less a failure would be timed again in those that follow.
	transferGap = 5 * time.Second
	// transferPatience is how long a wallet keeps sending a transfer. It never expires.
	transferPatience = chain.MaxLifetime
)

// WithTransfers turns a share of the schedule's purchases into Ethereum transfers, and says from how
// many accounts. Overdrafts stay purchases: a transfer that is refused holds up its payer's later ones.
func (s Schedule) WithTransfers(share float64, balance chain.Amount) (_ Schedule, accounts int) {
	if share == 0 {
		return s, 0
	}
	purchases := 0
	for row := range s.Rows {
		if !row.Again {
			purchases++
		}
	}
	transfers := max(math.Ceil(share*float64(purchases)), 1)
	accounts = int(math.Ceil(transfers * min(transferGap.Seconds()/s.Duration.Seconds(), 1)))
	limit := max(balance/chain.Amount(math.Ceil(transfers/float64(accounts))), 1)
	return Schedule{Duration: s.Duration, Rows: func(yield func(Row) bool) {
		seen, turned := 0, 0
		repeated := map[uint64]Order{}
		for row := range s.Rows {
			if order, ok := repeated[row.Number]; ok {
				row.Order = order
			} else if !row.Again {
				if seen++; float64(turned) < share*float64(seen) && row.Amount <= balance/2 && row.Kind == SaleOrder {
					row.Transfer, row.Payer, row.Nonce = true, uint32(turned%accounts), uint64(turned/accounts)
					row.Amount, turned = min(row.Amount, limit), turned+1
				}
				if row.Transfer && row.Rows > 1 {
					repeated[row.Number] = row.Order
				}
			}
			if !yield(row) {
				return
			}
		}
	}}, accounts
}

// signTransfer gives the same transaction each time, whatever the lane. Payers take turns with the two types.
func (l *Load) signTransfer(order *Order, lane chain.Validator) chain.Payment {
	to, value, fee := common.Address(l.address(order.Payee)), order.Amount.Wei(), big.NewInt(1e9)
	var terms types.TxData = &types.DynamicFeeTx{Nonce: order.Nonce, To: &to, Value: value, Gas: chain.TransferGas, GasFeeCap: fee}
	if order.Payer%2 == 1 {
		terms = &types.LegacyTx{Nonce: order.Nonce, To: &to, Value: value, Gas: chain.TransferGas, GasPrice: fee}
	}
	raw, err := types.MustSignNewTx(devnet.EthereumKey(int(order.Payer)), ethtx.Signer(l.network.ID), terms).MarshalBinary()
	var payment *chain.Payment
	if err == nil {
		payment, err = chain.NewTransfer(l.network.ID, lane, raw)
	}
	if err != nil {
		panic(fmt.Sprintf("load: signing a transfer: %v", err))
	}
	return *payment
}

// expiry returns when a wallet stops sending a purchase.
func (l *Load) expiry(p *purchase) time.Duration {
	if p.Transfer {
		return p.First + transferPatience
	}
	return l.whenChainReaches(p.id.Expiry().Time())
}

// stranded reports whether a transfer or a capture has to be sent again, because no send is left that would bring its verdict.
func (p *purchase) stranded() bool {
	awaited := func(s *send) bool { return s.state == sendWaiting || s.state == sendAccepted }
	return (p.Transfer || p.mayOvertake() && p.accepted) && p.reached == 0 && !slices.ContainsFunc(p.sends, awaited)
}
