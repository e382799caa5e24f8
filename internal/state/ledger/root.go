package ledger

import (
	"math/bits"

	"kestrel/chain"
)

// One call of Hash does about a millisecond of work.
const (
	settlementsPerStep = 8192
	branchesPerStep    = 4096
	branchesPerPage    = 5 // what a page's leaf costs, in branches
)

// Hash does a little of the work that Root needs, and reports whether all is done.
// The work of several blocks may be left to pile up: a page is then hashed only once.
func (l *Ledger) Hash() (done bool) {
	if !l.replay.hash(settlementsPerStep) {
		return false
	}
	if l.tree.levels == nil {
		l.tree.plant(len(l.balances))
	}
	var page [chain.PageSize]chain.Account
	return l.tree.refresh(func(i int) chain.Hash { return chain.PageLeaf(l.appendPage(page[:0], i)) })
}

// Root returns the base's state root and what it commits to. Closing is the hash of the base's header.
func (l *Ledger) Root(closing chain.Hash) (chain.Hash, chain.State) {
	l.finishHashing()
	state := chain.State{Closing: closing, Accounts: uint64(len(l.balances)), Replay: l.replay.sum(), Governance: l.base.governance.Hash()}
	return state.Root(l.tree.levels.Root()), state
}

// Prove returns an account's page in the base and its path. The caller adds the State and the Anchor.
func (l *Ledger) Prove(address chain.Address) (chain.BalanceProof, bool) {
	number, ok := l.find(l.base, address)
	if !ok {
		return chain.BalanceProof{}, false
	}
	l.finishHashing()
	i := int(number) / chain.PageSize
	return chain.BalanceProof{Page: l.appendPage(nil, i), PageIndex: uint64(i), Path: l.tree.levels.Path(i)}, true
}

func (l *Ledger) finishHashing() {
	for done := false; !done; {
		done = l.Hash()
	}
}

func (l *Ledger) appendPage(page []chain.Account, i int) []chain.Account {
	nonces := l.nonces.page(i)
	for number := i * chain.PageSize; number < min((i+1)*chain.PageSize, len(l.balances)); number++ {
		page = append(page, chain.Account{Address: l.address(number), Balance: l.balances[number], Nonce: nonces[number%chain.PageSize]})
	}
	return page
}

// A pageTree is the Merkle tree over the pages of accounts. It takes no memory until it is planted.
type pageTree struct {
	levels chain.Tree
	stale  [][]uint64 // for each level, a bit for each node that must be hashed again
}

func (t *pageTree) plant(accounts int) {
	t.levels = chain.Tree{}
	t.resize(accounts)
	for number := 0; number < accounts; number += chain.PageSize {
		t.touch(account(number))
	}
}

// resize makes room for new accounts. Touching them reaches every node that this adds or changes.
func (t *pageTree) resize(accounts int) {
	if t.levels == nil {
		return
	}
	for level, width := 0, (accounts+chain.PageSize-1)/chain.PageSize; ; level, width = level+1, (width+1)/2 {
		if level == len(t.levels) {
			t.levels, t.stale = append(t.levels, nil), append(t.stale, nil)
		}
		t.levels[level] = append(t.levels[level], make([]chain.Hash, width-len(t.levels[level]))...)
		t.stale[level] = append(t.stale[level], make([]uint64, (width+63)/64-len(t.stale[level]))...)
		if width <= 1 {
			return
		}
	}
}

func (t *pageTree) touch(number account) { t.mark(0, int(number)/chain.PageSize) }

func (t *pageTree) mark(level, i int) {
	if level < len(t.stale) {
		t.stale[level][i/64] |= 1 << (i % 64)
	}
}

// refresh hashes some stale nodes, from the leaves up, and reports whether none is left.
func (t *pageTree) refresh(leaf func(i int) chain.Hash) (done bool) {
	budget := branchesPerStep
	for level, words := range t.stale {
		for w := range words {
			for ; words[w] != 0; words[w] &= words[w] - 1 {
				if budget <= 0 {
					return false
				}
				i := w*64 + bits.TrailingZeros64(words[w])
				if level == 0 {
					t.levels[0][i] = leaf(i)
					budget -= branchesPerPage
				} else {
					t.levels[level][i] = chain.Parent(t.levels[level-1], i)
					budget--
				}
				t.mark(level+1, i/2)
			}
		}
	}
	return true
}
