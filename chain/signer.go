package chain

import "fmt"

// A key of any scheme is named by its address. An account's first key is the one with the account's own address.

// forAccount is added to a scheme's code when the key signs for another account than its own. That account's address then follows the code.
const forAccount = 0x80

// SignedBy returns the address of the key that signed.
func (r *Receipt) SignedBy() Address {
	if r.HasSigner() {
		return r.Signer
	}
	return r.Payer
}

// HasSigner reports whether another key signed than the payer's first.
func (r *Receipt) HasSigner() bool { return !r.Signer.Is(&Address{}) }

// HasSigner reports whether another key signed than the payer's first.
func (p *Payment) HasSigner() bool { return p.Signer != Address{} }

// Unsigned returns the payment of a purchase through one lane, for a key's SignPayment to complete.
func (p Purchase) Unsigned(chain Hash, lane Validator, nonce uint64) Payment {
	return Payment{Chain: chain, Lane: lane, Nonce: nonce, Purchase: p, ID: p.ID(chain)}
}

// nameSigner records which key signs for the payer. A scheme calls it as it signs.
func (p *Payment) nameSigner(key Address) {
	if p.Signer = key; key == p.Payer {
		p.Signer = Address{}
	}
}

// identify sets the payer, the signer and the id. A scheme calls it once it has read the key and the terms.
func (p *Payment) identify(key Address) {
	p.nameParties(key)
	p.ID = p.Purchase.ID(p.Chain)
}

// nameParties is identify without the id.
func (p *Payment) nameParties(key Address) {
	if p.Payer == (Address{}) {
		p.Payer = key
	}
	p.nameSigner(key)
}

// Admissible returns why no state could allow the payment in a version of the protocol, or nil.
func (p *Payment) Admissible(version Protocol) error {
	if p.HasSigner() && !version.Rules().AccountKeys {
		return fmt.Errorf("the chain runs version %d of the protocol, in which only an account's first key can sign", version)
	}
	if allowed := p.Scheme().allowed; allowed != nil && !allowed(version.Rules()) {
		return fmt.Errorf("the chain runs version %d of the protocol, which does not have this way to sign", version)
	}
	if p.Act != nil && !p.Act.AllowedBy(version.Rules()) {
		return fmt.Errorf("the chain runs version %d of the protocol, which has no act %q", version, p.Act.Kind())
	}
	return p.Kind().Admits(&p.Purchase, version)
}
