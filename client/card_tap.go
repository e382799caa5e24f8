package client

import (
	"encoding/json"
	"fmt"

	"kestrel/chain"
)

// A CardTap is what a card leaves behind: its consent to one purchase. It is a [Signer] of that purchase, for any lane.
// encoding/json saves and restores it. Whoever steals it can only send that same purchase.
type CardTap struct {
	Purchase Purchase
	Card     chain.P256Key
	// Denied says that a [CardTill] has reported that the nodes refuse it, and so sends the tap no more.
	Denied bool
	// Declined says that it is settled, and only saved so that a restarted till does not make the same attempt again.
	Declined bool

	stamp     chain.Stamp
	signature chain.P256Signature
	sendKey   chain.PrivateKey
}

// Account implements [Signer].
func (t CardTap) Account() chain.Address { return t.Purchase.Payer }

// SignPayment implements [Signer].
func (t CardTap) SignPayment(payment *chain.Payment) error {
	payment.Endorse(chain.CardEndorsement(t.Card, t.signature, t.stamp), t.sendKey)
	return nil
}

func (t CardTap) terms() *chain.CardTerms {
	return &chain.CardTerms{Chain: t.Purchase.ChainID, Stamp: t.stamp, SendKey: t.sendKey.Public(), Purchase: t.Purchase.Purchase}
}

func (t CardTap) check() error {
	if message := t.terms().Message(); !t.Card.Verify(message[:], t.signature) {
		return chain.ErrSignature
	}
	return nil
}

type savedTap struct {
	Purchase  json.RawMessage `json:"purchase"`
	Card      chain.P256Key   `json:"card"`
	Stamp     chain.Stamp     `json:"stamp"`
	Signature chain.Signature `json:"signature"`
	SendSeed  chain.Hash      `json:"send_seed"`
	Denied    bool            `json:"denied,omitzero"`
	Declined  bool            `json:"declined,omitzero"`
}

// MarshalJSON implements json.Marshaler.
func (t CardTap) MarshalJSON() ([]byte, error) {
	saved, err := t.saved()
	if err != nil {
		return nil, err
	}
	return json.Marshal(saved)
}

func (t CardTap) saved() (savedTap, error) {
	purchase, err := t.Purchase.Save()
	return savedTap{purchase, t.Card, t.stamp, chain.Signature(t.signature), t.sendKey.Seed(), t.Denied, t.Declined}, err
}

// UnmarshalJSON implements json.Unmarshaler. It fails with [ErrAltered] unless the card has signed just this.
func (t *CardTap) UnmarshalJSON(text []byte) error {
	var saved savedTap
	if err := json.Unmarshal(text, &saved); err != nil {
		return err
	}
	read := CardTap{Card: saved.Card, Denied: saved.Denied, Declined: saved.Declined, stamp: saved.Stamp, signature: chain.P256Signature(saved.Signature), sendKey: chain.NewKey(saved.SendSeed)}
	if err := json.Unmarshal(saved.Purchase, &read.Purchase); err != nil {
		return err
	}
	if read.check() != nil {
		return fmt.Errorf("tap %v: %w", read.Purchase.SavedID, ErrAltered)
	}
	*t = read
	return nil
}
