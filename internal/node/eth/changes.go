package eth

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"kestrel/chain"
)

// A change is what one block added to an account. The balance wraps around if it fell.
type change struct {
	address chain.Address
	nonce   uint32
	balance chain.Amount
}

func compareAddresses(a, b change) int { return bytes.Compare(a.address[:], b.address[:]) }

// blockChanges has one change for each account that a block touched, in the order of their addresses.
type blockChanges struct {
	hash, parent chain.Hash
	changes      []change
}

func changesIn(frame *chain.Frame) *blockChanges {
	all := make([]change, 0, 2*len(frame.Receipts))
	for i := range frame.Receipts {
		r := &frame.Receipts[i]
		if isTransaction(r) {
			all = append(all, change{address: r.Payer, nonce: 1})
		}
		for p := range r.Postings() {
			if p.Credits() {
				all = append(all, change{address: p.To, balance: p.Amount})
			}
			if p.Debits() {
				all = append(all, change{address: p.From, balance: -p.Amount})
			}
		}
	}
	slices.SortFunc(all, compareAddresses)
	sums := all[:0]
	for _, c := range all {
		if last := len(sums) - 1; last >= 0 && sums[last].address == c.address {
			sums[last].nonce += c.nonce
			sums[last].balance += c.balance
		} else {
			sums = append(sums, c)
		}
	}
	return &blockChanges{frame.Header.Hash, frame.Header.Parent, slices.Clone(sums)}
}

func (b *blockChanges) undo(account *chain.Account) {
	if i, found := slices.BinarySearchFunc(b.changes, change{address: account.Address}, compareAddresses); found {
		account.Nonce -= uint64(b.changes[i].nonce)
		account.Balance -= b.changes[i].balance
	}
}

// changesLifetime is a little longer than the chain takes to make mostUndone blocks.
const changesLifetime = 40 * time.Second

// recentChanges caches the changes of the last mostUndone blocks. A block is read when a call first
// needs it, once for all callers, so a node that nobody asks spends neither time nor memory.
type recentChanges struct {
	read  func(seq uint64) (*chain.Frame, error)
	slots [mostUndone]struct {
		sync.Mutex
		block *blockChanges
	}
}

// of returns the changes of the locked block that has this seq and hash.
func (r *recentChanges) of(seq uint64, hash chain.Hash) (*blockChanges, error) {
	slot := &r.slots[seq%mostUndone]
	slot.Lock()
	defer slot.Unlock()
	if slot.block == nil || slot.block.hash != hash {
		frame, err := r.read(seq)
		if err != nil {
			return nil, err
		} else if frame.Header.Hash != hash {
			return nil, ErrStale
		}
		slot.block = changesIn(frame)
		time.AfterFunc(changesLifetime, func() {
			slot.Lock()
			defer slot.Unlock()
			if slot.block != nil && slot.block.hash == hash {
				slot.block = nil
			}
		})
	}
	return slot.block, nil
}
