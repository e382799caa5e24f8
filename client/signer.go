package client

import (
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"

	"kestrel/chain"
	"kestrel/internal/state/keyfile"
)

// A Signer signs payments for one account. A [chain.PrivateKey] is one. Another may keep its key
// elsewhere, such as in a hardware module or a key service: see [NewSigner].
//
// The client asks for a signature for each lane that it tries, so one purchase may need several.
// If each needs a person's consent, set [Config.NoHedging], which leaves only the retries after a failure.
type Signer interface {
	// Account returns the account that it signs for.
	Account() chain.Address
	// SignPayment adds a key and its signature to a payment of that account, as with [chain.Payment.SetSignature].
	// It may block: when the payment's context ends, the client stops waiting and never sends the result.
	SignPayment(payment *chain.Payment) error
}

// OnBehalfOf returns a signer that uses a key for an account whose owner has authorized it.
func OnBehalfOf(account chain.Address, key Signer) Signer { return addedKey{key, account} }

type addedKey struct {
	Signer
	account chain.Address
}

func (k addedKey) Account() chain.Address { return k.account }

// bare returns the key that a signer uses, for that key's own account.
func bare(signer Signer) Signer {
	if added, ok := signer.(addedKey); ok {
		return bare(added.Signer)
	}
	return signer
}

// keyOf returns the address of a signer's key, unless the signer is of the caller's own making.
func keyOf(signer Signer) (address chain.Address, known bool) {
	switch key := bare(signer); key.(type) {
	case chain.PrivateKey, standardSigner, *p256Signer:
		return key.Account(), true
	}
	return chain.Address{}, false
}

// LoadKey reads a key file, as 'kestrel key new' writes one. It refuses a file that other users can read.
func LoadKey(path string) (chain.PrivateKey, error) { return keyfile.Load(path) }

// ErrSigner is wrapped by the error about a [Signer] that failed, or gave a signature that does not verify.
var ErrSigner = errors.New("the signer failed")

// NewSigner adapts an Ed25519 or P-256 [crypto.Signer], which is what libraries for secure chips, hardware modules
// and key services provide. A P-256 key is asked only once for each purchase. To see what it signs, make it a [TermsSigner].
func NewSigner(key crypto.Signer) (Signer, error) {
	if public, ok := key.Public().(*ecdsa.PublicKey); ok {
		return newP256Signer(key, public)
	}
	public, ok := key.Public().(ed25519.PublicKey)
	if !ok || len(public) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("a signer needs an Ed25519 or P-256 key, not a %T", key.Public())
	}
	return standardSigner{key, chain.PublicKey(public)}, nil
}

// A TermsSigner is a key for [NewSigner] that will not sign blind. It gets SignTerms in place of Sign.
type TermsSigner interface {
	crypto.Signer
	// SignTerms is shown an unsigned payment, which may be a login, a change of keys or any other kind. It computes the message itself:
	// Digest() for Ed25519, or for P-256 Challenge(payment.Key), which it signs with SHA-256 and returns in DER.
	SignTerms(payment chain.Payment) ([]byte, error)
}

func askKey(key crypto.Signer, terms chain.Payment, digest []byte, hash crypto.Hash) ([]byte, error) {
	if seeing, ok := key.(TermsSigner); ok {
		return seeing.SignTerms(terms)
	}
	return key.Sign(rand.Reader, digest, hash)
}

type standardSigner struct {
	key    crypto.Signer
	public chain.PublicKey
}

func (s standardSigner) Account() chain.Address { return s.public.Address() }

func (s standardSigner) SignPayment(payment *chain.Payment) error {
	var signature chain.Signature
	digest := payment.Digest()
	signed, err := askKey(s.key, *payment, digest[:], 0)
	copy(signature[:], signed)
	payment.SetSignature(s.public, signature)
	return err
}

// sign makes a payment of the purchase for one lane. The signer must be the purchase's payer.
func sign(ctx context.Context, signer Signer, purchase Purchase, lane chain.Validator, nonce uint64) (chain.Payment, error) {
	return complete(ctx, signer, purchase.unsigned(lane, nonce))
}

// complete adds the signature to a payment.
func complete(ctx context.Context, signer Signer, payment chain.Payment) (chain.Payment, error) {
	if err := ctx.Err(); err != nil {
		return chain.Payment{}, err // Nobody is asked to consent to what has been cancelled.
	}
	if key, local := bare(signer).(chain.PrivateKey); local {
		err := key.SignPayment(&payment) // It cannot block.
		return payment, err
	}
	done := make(chan error, 1)
	go func() {
		err := signer.SignPayment(&payment)
		// Nodes hold a bad signature against the connection that sent it, so it is better caught here.
		if err == nil && !payment.Verify() {
			err = chain.ErrSignature
		}
		done <- err
	}()
	select {
	case <-ctx.Done():
		return chain.Payment{}, ctx.Err()
	case err := <-done:
		if err != nil {
			return chain.Payment{}, fmt.Errorf("%w: %w", ErrSigner, err)
		}
		return payment, nil
	}
}
