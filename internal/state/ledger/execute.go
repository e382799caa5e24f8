package ledger

import (
	"errors"
	"fmt"
	"math/bits"

	"kestrel/chain"
)

// ErrFalseReceipt is wrapped by the error about an outcome that execution does not give.
var ErrFalseReceipt = errors.New("false receipt")

// A Layer is what one partial block changed.
type Layer struct {
	parent   *Layer // nil once it is merged
	seq      uint64
	slot     chain.Slot
	accounts int // how many exist after it
	balances map[account]chain.Amount
	// written has a bit for each of the balances, by the low bits of its account. Most look-ups
	// miss in most layers, and this is small enough to stay in the caches, unlike the map.
	written []uint64
	nonces  map[account]uint64
	opened  map[chain.Address]account
	// addresses lists the opened accounts by number.
	addresses []chain.Address
	settled   settlements
	// governance is shared with the parent, unless an act has changed it.
	governance *chain.Governance
	// committee is that of the partial block's epoch, which an act may change.
	committee *chain.Committee
}

// below returns the next layer on the way down to the base.
func (y *Layer) below() *Layer {
	if y.parent == nil {
		panic("ledger: the layer does not descend from the final block")
	}
	return y.parent
}

func (y *Layer) setBalance(number account, balance chain.Amount) {
	y.balances[number] = balance
	y.written[int(number/64)&(len(y.written)-1)] |= 1 << (number % 64)
}

// balance returns an account's balance, if this very layer has changed it.
func (y *Layer) balance(number account) (balance chain.Amount, changed bool) {
	if y.written[int(number/64)&(len(y.written)-1)]&(1<<(number%64)) != 0 {
		balance, changed = y.balances[number]
	}
	return balance, changed
}

// Follows reports whether the layer was executed on top of parent.
func (y *Layer) Follows(parent *Layer) bool { return y.parent == parent }

// Execute runs one partial block's payments in order on top of parent, and sets
// each receipt's Outcome and Reason. It changes neither the ledger nor the parent. The parties are Resolve's, or nil.
func (l *Ledger) Execute(parent *Layer, committee *chain.Committee, slot chain.Slot, receipts []chain.Receipt, parties []Parties) *Layer {
	layer := parent.child(committee, slot, len(receipts))
	if parties == nil {
		parties = l.Resolve(nil, receipts)
	}
	for i := range l.withBalances(parties) {
		receipts[i].Outcome, receipts[i].Reason = l.execute(layer, &receipts[i], parties[i], uint16(i))
	}
	return layer
}

// Verify is like Execute, but compares the outcomes and reasons instead of setting them.
func (l *Ledger) Verify(parent *Layer, committee *chain.Committee, slot chain.Slot, receipts []chain.Receipt, parties []Parties) (*Layer, error) {
	layer := parent.child(committee, slot, len(receipts))
	if parties == nil {
		parties = l.Resolve(nil, receipts)
	}
	for i := range l.withBalances(parties) {
		r := &receipts[i]
		switch outcome, reason := l.execute(layer, r, parties[i], uint16(i)); {
		case outcome != r.Outcome:
			return nil, fmt.Errorf("%w: payment %d is %s, not %s", ErrFalseReceipt, i, outcome, r.Outcome)
		case reason != r.Reason:
			return nil, fmt.Errorf("%w: payment %d is %s for %s, not %s", ErrFalseReceipt, i, outcome, reason, r.Reason)
		}
	}
	return layer, nil
}

func (y *Layer) child(committee *chain.Committee, slot chain.Slot, payments int) *Layer {
	child := &Layer{
		parent: y, seq: y.seq + 1, slot: slot, accounts: y.accounts, governance: y.governance.During(committee), committee: committee,
		balances: make(map[account]chain.Amount, payments*3/2), written: make([]uint64, 1<<bits.Len(uint(payments/4))),
	}
	child.settled.reserve(payments)
	return child
}

func (l *Ledger) execute(layer *Layer, r *chain.Receipt, parties Parties, index uint16) (outcome chain.Outcome, reason chain.Reason) {
	if r.Act == nil && chain.CheckPayee(r.Payee, r.Amount) != nil {
		return chain.Void, 0
	}
	if r.Transfer != nil {
		return l.executeTransfer(layer, r, parties, index)
	}
	// Expiry comes first, so that no outcome depends on how much has been forgotten yet.
	if r.Amount == 0 && r.Act == nil || !r.Expiry.Allows(layer.slot) {
		return chain.Void, 0
	}
	hash := hashID(&r.ID)
	if _, settled := l.settlement(layer, &r.ID, hash); settled {
		return chain.Duplicate, 0
	}
	if r.Act == nil {
		outcome, reason = l.pay(layer, &r.Purchase, parties)
	} else if outcome, reason = l.executeAct(layer, r); !outcome.Settles() {
		return outcome, 0
	}
	layer.settled.add(&Settlement{ID: r.ID, Seq: layer.seq, Index: index, Outcome: outcome}, hash)
	return outcome, reason
}

// executeTransfer settles a transfer only if it has its payer's next nonce. One from an
// account that does not exist is void: there is no row to count it in, and none is free.
func (l *Ledger) executeTransfer(layer *Layer, r *chain.Receipt, parties Parties, index uint16) (outcome chain.Outcome, reason chain.Reason) {
	payer, ok := l.findHinted(layer, r.Payer, parties.Payer)
	if !ok || l.nonce(layer, payer) != r.Transfer.Nonce {
		return chain.Void, 0
	}
	if layer.nonces == nil {
		layer.nonces = map[account]uint64{}
	}
	layer.nonces[payer] = r.Transfer.Nonce + 1
	outcome = chain.Paid // Wallets send nothing to use up a nonce. That opens no account.
	if r.Amount > 0 {
		outcome, reason = l.pay(layer, &r.Purchase, parties)
	}
	layer.settled.add(&Settlement{ID: r.ID, Seq: layer.seq, Index: index, Outcome: outcome}, hashID(&r.ID))
	return outcome, reason
}

func (l *Ledger) pay(layer *Layer, p *chain.Purchase, parties Parties) (chain.Outcome, chain.Reason) {
	payer, left, reason := l.afford(layer, p.Payer, parties.Payer, p.Amount)
	if reason != 0 {
		return chain.Declined, reason
	}
	if p.Payee == p.Payer {
		return chain.Paid, 0
	}
	if reason := l.credit(layer, p.Payee, parties.Payee, p.Amount); reason != 0 {
		return chain.Declined, reason
	}
	layer.setBalance(payer, left)
	return chain.Paid, 0
}

// afford returns what an account would have left after paying an amount, or why it cannot.
func (l *Ledger) afford(layer *Layer, address chain.Address, hint Hint, amount chain.Amount) (payer account, left chain.Amount, _ chain.Reason) {
	payer, ok := l.findHinted(layer, address, hint)
	if !ok {
		return 0, 0, chain.InsufficientFunds
	}
	switch funds := l.balance(layer, payer); {
	case funds < amount:
		return 0, 0, chain.InsufficientFunds
	case l.belowReserve(layer, payer, funds-amount):
		return 0, 0, chain.PayerReserve
	default:
		return payer, funds - amount, 0
	}
}

// credit adds to an account, which it opens if need be, or returns why it cannot.
func (l *Ledger) credit(layer *Layer, address chain.Address, hint Hint, amount chain.Amount) chain.Reason {
	switch payee, exists := l.findHinted(layer, address, hint); {
	case exists:
		// This cannot overflow, because the whole supply fits in an Amount.
		layer.setBalance(payee, l.balance(layer, payee)+amount)
	case l.belowReserve(layer, account(layer.accounts), amount):
		return chain.PayeeReserve
	default:
		layer.open(address, amount)
	}
	return 0
}

// belowReserve reports whether a balance is too low for the account with this number. See [chain.Governance.FreeAccounts].
func (l *Ledger) belowReserve(layer *Layer, number account, balance chain.Amount) bool {
	return balance < layer.governance.Reserve && uint64(number) >= uint64(l.opening.Len())+layer.governance.FreeAccounts(layer.seq)
}

func (y *Layer) open(address chain.Address, balance chain.Amount) {
	if y.opened == nil {
		y.opened = map[chain.Address]account{}
	}
	y.opened[address], y.addresses = account(y.accounts), append(y.addresses, address)
	y.setBalance(account(y.accounts), balance)
	y.accounts++
}
