package client

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"sync"
	"time"

	"kestrel/chain"
)

// NewPasskey returns a [Signer] that calls assert once for each purchase. Pass the challenge to the
// platform's WebAuthn, and require user verification. The call may block until the user has answered.
func NewPasskey(key chain.P256Key, assert func(challenge []byte) (chain.Assertion, error)) Signer {
	return &p256Signer{account: key.Address(), endorse: func(_ chain.Payment, challenge chain.Hash) (chain.Endorsement, error) {
		assertion, err := assert(new(challenge)[:])
		if err != nil {
			return chain.Endorsement{}, err
		}
		return assertion.Endorsement(key, challenge)
	}}
}

func newP256Signer(signer crypto.Signer, public *ecdsa.PublicKey) (Signer, error) {
	key, err := chain.NewP256Key(public)
	if err != nil {
		return nil, err
	}
	return &p256Signer{account: key.Address(), endorse: func(terms chain.Payment, challenge chain.Hash) (chain.Endorsement, error) {
		hash := sha256.Sum256(challenge[:])
		der, err := askKey(signer, terms, hash[:], crypto.SHA256)
		if err != nil {
			return chain.Endorsement{}, err
		}
		signature, err := chain.ParseP256Signature(der)
		return chain.Endorsement{Key: key, Signature: signature}, err
	}}, nil
}

// promptLifetime leaves a user time to answer a passkey's prompt.
const promptLifetime = 50 * time.Second

// lifetimeFor returns that of a purchase which the client itself prepares for a key.
func lifetimeFor(key Signer) time.Duration {
	if mayPrompt(key) {
		return promptLifetime
	}
	return chain.DefaultLifetime
}

// mayPrompt reports whether a signer may ask its user, as any but a key in memory may.
func mayPrompt(key Signer) bool {
	_, local := bare(key).(chain.PrivateKey)
	return !local
}

// A p256Signer asks its key once for each purchase, however many lanes and calls send that.
type p256Signer struct {
	account chain.Address
	endorse func(terms chain.Payment, challenge chain.Hash) (chain.Endorsement, error)
	// asked maps each recent question to a function that waits for its consent.
	asked sync.Map
}

// A question has the terms too, because an id need not cover them all.
type question struct {
	id    chain.ID
	terms chain.Purchase
}

type consent struct {
	endorsement chain.Endorsement
	sendKey     chain.PrivateKey
}

func (s *p256Signer) Account() chain.Address { return s.account }

func (s *p256Signer) SignPayment(payment *chain.Payment) error {
	q, unsigned := question{payment.ID, payment.Purchase}, *payment
	answer, _ := s.asked.LoadOrStore(q, sync.OnceValues(func() (consent, error) {
		given, err := s.ask(unsigned)
		if err != nil {
			s.asked.Delete(q) // The user may try again.
		} else {
			time.AfterFunc(consentLifetime(&unsigned), func() { s.asked.Delete(q) })
		}
		return given, err
	}))
	given, err := answer.(func() (consent, error))()
	if err == nil {
		payment.Endorse(given.endorsement, given.sendKey)
	}
	return err
}

func consentLifetime(payment *chain.Payment) time.Duration {
	if payment.IsLogin() {
		return time.Duration(loginPeriod) * time.Second
	}
	return chain.MaxLifetime
}

func newSendKey() chain.PrivateKey {
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // It never fails.
	return chain.NewKey(seed)
}

func (s *p256Signer) ask(payment chain.Payment) (consent, error) {
	sendKey := newSendKey()
	payment.Key = sendKey.Public()
	endorsement, err := s.endorse(payment, payment.Challenge(payment.Key))
	if err != nil {
		return consent{}, err
	}
	if payment.Endorse(endorsement, sendKey); !payment.Verify() { // A bad answer must not be remembered.
		return consent{}, chain.ErrSignature
	}
	return consent{endorsement, sendKey}, nil
}
