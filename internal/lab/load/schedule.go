package load

import (
	"iter"
	"math/bits"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/scenario"
)

// A Schedule says what to send, and when.
type Schedule struct {
	// Rows yields the sends in order of time, the same ones each time it is run.
	Rows     iter.Seq[Row]
	Duration time.Duration
}

// A Row is one scheduled send.
type Row struct {
	At        time.Duration
	Validator chain.Validator
	// Again is set in all but a purchase's first row.
	Again bool
	Order
}

// An Order is what all the rows of one purchase share.
type Order struct {
	Number uint64
	// Payer and Payee are indexes of accounts. Beyond the opening ones, they name new accounts.
	Payer, Payee uint32
	Amount       chain.Amount
	// Transfer says that it is an Ethereum transfer with this Nonce, and that Payer is an Ethereum account.
	Transfer bool
	Nonce    uint64
	// AtBusyShop says that [Schedule.WithBusyShop] chose the payee.
	AtBusyShop bool
	// First and Entry are the time and the validator of the first row.
	First time.Duration
	Entry chain.Validator
	Rows  uint32
	Retail
}

// A Shape is what a schedule needs to know of a network.
type Shape struct {
	Validators, Accounts int
	// Balance is each account's opening balance.
	Balance chain.Amount
	Usage   scenario.AccountUsage
}

// InUse returns a function that reports whether any row names an account, of the first so many.
func (s Schedule) InUse(accounts int) func(account int) bool {
	named := make([]bool, accounts)
	for row := range s.Rows {
		for _, account := range []uint32{row.Payer, row.Payee} {
			if int(account) < accounts {
				named[account] = true
			}
		}
	}
	return func(account int) bool { return named[account] }
}

// A survey is what can only be known from the whole of a schedule.
type survey struct {
	rows int
	fees bool
	// overdrawn marks the opening accounts whose purchases add up to more than their balance.
	overdrawn []bool
	// refunds counts each account's.
	refunds map[uint32]int
	// grants are the keys that it adds, in order.
	grants []grant
	// keys says which of each account's keys the rows need. It goes on past the opening accounts, to those that the rows open.
	keys []keySet
}

type keySet uint8

const (
	firstKey keySet = 1 << iota
	addedKey
)

func (s *survey) need(account uint32, keys keySet) {
	// An index far beyond the others, as a trace may have, is not worth the memory.
	if int(account) < min(len(s.overdrawn)+s.rows, keptPublicKeys) {
		*element(&s.keys, int(account)) |= keys
	}
}

func (s Schedule) survey(shape Shape) survey {
	result := survey{overdrawn: make([]bool, shape.Accounts), refunds: map[uint32]int{}}
	spent := make([]uint64, shape.Accounts)
	for row := range s.Rows {
		if result.rows++; row.Kind == RefundOrder {
			result.refunds[row.Payer]++
		} else if row.Kind == NewKeyOrder {
			result.grants = append(result.grants, grant{row.Payer, row.At})
		}
		result.fees = result.fees || row.Fee
		result.need(row.Payee, firstKey)
		if row.ByAddedKey || row.Kind == NewKeyOrder {
			result.need(row.Payer, firstKey|addedKey)
		} else if !row.Transfer {
			result.need(row.Payer, firstKey)
		}
		if row.Again || row.Transfer || !row.spends() || int(row.Payer) >= shape.Accounts {
			continue
		}
		sum, carry := bits.Add64(spent[row.Payer], uint64(row.Amount), 0)
		spent[row.Payer] = sum
		if carry != 0 || sum > uint64(shape.Balance) {
			result.overdrawn[row.Payer] = true
		}
	}
	return result
}

func (s survey) funded(payer uint32) bool {
	return int(payer) < len(s.overdrawn) && !s.overdrawn[payer]
}
