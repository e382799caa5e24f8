package chain

import "errors"

// A proof of absence shows anybody the fingerprints of paid requests, against which they can test guesses at leisure.
// The mark leaves a request's salt only 40 random bits, so [Request.Nonce] adds 64.

// HasNonce reports whether the request has a nonce. Even a plain request is then paid by a sale.
func (r Request) HasNonce() bool { return r.Nonce != Salt{} }

// appendNonce appends nothing for a zero one.
func appendNonce(b []byte, nonce Salt) []byte {
	if nonce == (Salt{}) {
		return b
	}
	return append(b, nonce[:]...)
}

func (f *fields) nonce() (nonce Salt) {
	f.fill(nonce[:])
	f.require(nonce != Salt{})
	return nonce
}

// checkSaleIn refuses the terms of a sale or a hold that a version does not have.
func checkSaleIn(p *Purchase, rules Rules) error {
	if !rules.RequestNonces && p.saleTerms().nonce != (Salt{}) {
		return errors.New("before version 5 of the protocol, a request has no nonce")
	}
	return checkFenceIn(p, rules)
}
