// Package simcard is a payment card in software, for trying a till. It speaks the bytes of docs/cards.md, and keeps its key in ordinary memory.
package simcard

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"kestrel/chain"
	"kestrel/internal/apdu"
)

// A Card is a [kestrel/client.Card]. Like a real one, it serves one reader at a time.
type Card struct {
	// Approve, if not nil, is shown the terms before they are signed, and can refuse them.
	Approve func(chain.CardTerms) bool

	key     *ecdsa.PrivateKey
	public  chain.P256Key
	account chain.Address

	// These are lost with the power.
	selected, signed bool
	chained          []byte
}

// New returns a card that pays from an account, or if that is zero from the key's own.
func New(key *ecdsa.PrivateKey, account chain.Address) (*Card, error) {
	public, err := chain.NewP256Key(&key.PublicKey)
	if err != nil {
		return nil, err
	}
	if account == (chain.Address{}) {
		account = public.Address()
	}
	return &Card{key: key, public: public, account: account}, nil
}

// Leave takes the card out of the reader's field. It signs once in each visit.
func (c *Card) Leave() { c.selected, c.signed, c.chained = false, false, nil }

// Transmit answers one command. It never fails: the response ends with a status.
func (c *Card) Transmit(command []byte) ([]byte, error) {
	data, status := c.answer(command)
	return binary.BigEndian.AppendUint16(data, uint16(status)), nil
}

func (c *Card) answer(encoded []byte) ([]byte, apdu.Status) {
	earlier := c.chained
	c.chained = nil // Anything but its next link ends a chain.
	command, ok := apdu.Parse(encoded)
	switch header := command.Header; {
	case !ok:
		return nil, apdu.WrongLength
	case header == apdu.Select:
		if c.selected = string(command.Data) == apdu.Application; !c.selected {
			return nil, apdu.NotFound
		}
		return slices.Concat([]byte{apdu.Profile}, c.public[:], c.account[:]), apdu.OK
	case header != apdu.Sign && header != apdu.SignMore:
		return nil, apdu.UnknownCommand
	case !c.selected || c.signed:
		return nil, apdu.NotNow
	case len(earlier)+len(command.Data) > apdu.MaxChained:
		return nil, apdu.WrongLength
	case header == apdu.SignMore:
		c.chained = slices.Concat(earlier, command.Data)
		return nil, apdu.OK
	}
	return c.sign(slices.Concat(earlier, command.Data))
}

func (c *Card) sign(data []byte) ([]byte, apdu.Status) {
	terms, err := chain.ReadCardTerms(data, c.account)
	switch {
	case err != nil:
		return nil, apdu.BadTerms
	case c.Approve != nil && !c.Approve(terms):
		return nil, apdu.Refused
	}
	message := terms.Message()
	hash := sha256.Sum256(message[:])
	der, err := c.key.Sign(nil, hash[:], crypto.SHA256) // By RFC 6979, as in the vectors.
	if err != nil {
		return nil, apdu.Broken
	}
	c.signed = true
	return der, apdu.OK
}
