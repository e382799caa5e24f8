package chain

import (
	"errors"
	"fmt"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// ErrSignature is wrapped by every error about a signature that does not verify.
var ErrSignature = errors.New("bad signature")

// Under ZIP-215 a batch and a single check always agree, as validators must.
var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// A PublicKey is an Ed25519 public key.
type PublicKey [32]byte

// A Signature is an Ed25519 signature. Kestrel only ever signs a Hash.
type Signature [64]byte

// A PrivateKey signs for a payer or a validator. Printing it shows only its address.
type PrivateKey struct {
	// A pointer, because fmt bypasses String in an unexported field and would print a slice's bytes.
	key *[ed25519.PrivateKeySize]byte
}

// NewKey derives a key from a secret seed.
func NewKey(seed [32]byte) PrivateKey {
	return PrivateKey{(*[ed25519.PrivateKeySize]byte)(ed25519.NewKeyFromSeed(seed[:]))}
}

// Seed returns the secret that NewKey was given.
func (k PrivateKey) Seed() [32]byte { return [32]byte(k.key[:32]) }

// Public returns the public half of the key.
func (k PrivateKey) Public() PublicKey { return PublicKey(k.key[32:]) }

// Sign signs a digest.
func (k PrivateKey) Sign(digest Hash) Signature { return Signature(ed25519.Sign(k.key[:], digest[:])) }

// SignDigest is Sign in the form that the client's Signer has. It never fails.
func (k PrivateKey) SignDigest(digest Hash) (Signature, error) { return k.Sign(digest), nil }

func (k PrivateKey) String() string { return "key of " + k.Public().Address().String() }

// GoString keeps the secret out of %#v.
func (k PrivateKey) GoString() string { return k.String() }

// Address returns the account that the key controls.
func (k PublicKey) Address() Address {
	sum := TagAddress.Sum(k[:])
	return Address(sum[12:])
}

// Check refuses a key that nobody can sign for, because it is no point, or that anybody can, because its order is small.
// Signatures are verified under ZIP-215, which accepts both kinds.
func (k PublicKey) Check() error {
	var point curve.EdwardsPoint
	if _, err := point.SetCompressedY((*curve.CompressedEdwardsY)(&k)); err != nil || point.IsSmallOrder() {
		return fmt.Errorf("%#x is no usable public key: either nobody can sign for it, or anybody can", k[:])
	}
	return nil
}

// Verify checks one signature.
func (k PublicKey) Verify(digest Hash, signature Signature) bool {
	return ed25519.VerifyWithOptions(k[:], digest[:], signature[:], zip215)
}

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) { return appendHex(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) error { return parseHex(k[:], text) }

// MarshalText implements encoding.TextMarshaler.
func (s Signature) MarshalText() ([]byte, error) { return appendHex(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Signature) UnmarshalText(text []byte) error { return parseHex(s[:], text) }

// A Batch checks many signatures at once, for a third of the cost. The zero value is empty.
type Batch struct {
	verifier ed25519.BatchVerifier
	size     int
	spoiled  bool // by a bad signature that was checked alone
}

// Add puts one signature in the batch.
func (b *Batch) Add(key PublicKey, digest Hash, signature Signature) {
	// Few keys come twice, so tables made for each key would not pay.
	b.verifier.ForceNoPublicKeyExpansion()
	b.verifier.AddWithOptions(key[:], digest[:], signature[:], zip215)
	b.size++
}

// A preparedKey has the tables that make a key cheaper to check again and again. It is nil for a key that is no point.
type preparedKey = *ed25519.ExpandedPublicKey

func (k PublicKey) prepare() preparedKey {
	prepared, _ := ed25519.NewExpandedPublicKey(k[:]) // no signature verifies under nil
	return prepared
}

func (b *Batch) addPrepared(key preparedKey, digest Hash, signature Signature) {
	b.verifier.AddExpandedWithOptions(key, digest[:], signature[:], zip215)
	b.size++
}

// Len returns the number of signatures added.
func (b *Batch) Len() int { return b.size }

// Verify reports whether all the signatures are good, and empties the batch.
// It does not say which one is bad: the caller knows better where to look.
func (b *Batch) Verify() bool {
	good := !b.spoiled && (b.size == 0 || b.verifier.VerifyBatchOnly(nil))
	b.verifier.Reset()
	b.size, b.spoiled = 0, false
	return good
}
