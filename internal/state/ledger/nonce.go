package ledger

import "kestrel/chain"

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
