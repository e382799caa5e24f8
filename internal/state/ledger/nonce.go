package ledger

import (
	"encoding/binary"

	"kestrel/chain"
)

// nonces holds the base's nonces by page. Only a payer of transfers has one above zero,
// so the ledger of a chain without transfers spends nothing on them.
type nonces map[account]*[chain.PageSize]uint64

var noNonces [chain.PageSize]uint64

// page returns the nonces of one page of accounts, which the caller must not change.
func (n nonces) page(i int) *[chain.PageSize]uint64 {
	if page := n[account(i)]; page != nil {
		return page
	}
	return &noNonces
}

func (n nonces) get(number account) uint64 {
	return n.page(int(number / chain.PageSize))[number%chain.PageSize]
}

func (n nonces) set(number account, nonce uint64) {
	if n[number/chain.PageSize] == nil {
		n[number/chain.PageSize] = new([chain.PageSize]uint64)
	}
	n[number/chain.PageSize][number%chain.PageSize] = nonce
}

// Account returns an account's row after a layer, and whether the account exists there.
func (l *Ledger) Account(at *Layer, address chain.Address) (chain.Account, bool) {
	number, ok := l.find(at, address)
	if !ok {
		return chain.Account{Address: address}, false
	}
	return chain.Account{Address: address, Balance: l.balance(at, number), Nonce: l.nonce(at, number)}, true
}

func (l *Ledger) nonce(at *Layer, number account) uint64 {
	for layer := at; layer != l.base; layer = layer.below() {
		if nonce, ok := layer.nonces[number]; ok {
			return nonce
		}
	}
	return l.nonces.get(number)
}

// executeTransfer settles a transfer only if it has its payer's next nonce. One from an
// account that does not exist is void: there is no row to count it in, and none is free.
func (l *Ledger) executeTransfer(layer *Layer, r *chain.Receipt, index uint16) chain.Outcome {
	payer, ok := l.find(layer, r.Payer)
	if !ok || l.nonce(layer, payer) != r.Transfer.Nonce {
		return chain.Void
	}
	if layer.nonces == nil {
		layer.nonces = map[account]uint64{}
	}
	layer.nonces[payer] = r.Transfer.Nonce + 1
	outcome := chain.Paid // Wallets send nothing to use up a nonce. That opens no account.
	if r.Amount > 0 {
		outcome = l.pay(layer, &r.Purchase)
	}
	layer.settled.add(&Settlement{ID: r.ID, Seq: layer.seq, Index: index, Outcome: outcome}, hashID(&r.ID))
	return outcome
}

// A nonceList encodes, for each account whose nonce is not zero, the number of accounts skipped and the nonce.
type nonceList struct {
	encoded []byte
	count   int
	next    int // the account after the last one listed
}

// capture adds the pages that hold the accounts from first, which starts one, to end.
func (list *nonceList) capture(n nonces, first, end int) {
	for start := first; start < end && len(n) > 0; start += chain.PageSize {
		for i, nonce := range n.page(start / chain.PageSize) {
			if nonce != 0 {
				list.encoded = binary.AppendUvarint(binary.AppendUvarint(list.encoded, uint64(start+i-list.next)), nonce)
				list.count, list.next = list.count+1, start+i+1
			}
		}
	}
}

func (l *Ledger) readNonces(d *chain.Decoder) {
	next := 0
	for range d.Count(len(l.balances), 2) {
		skipped, nonce := d.Uvarint(), d.Uvarint()
		if skipped >= uint64(len(l.balances)-next) || nonce == 0 {
			d.Require(false, "a nonce that is zero or has no account")
			return
		}
		l.nonces.set(account(next+int(skipped)), nonce)
		next += int(skipped) + 1
	}
}
