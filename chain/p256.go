package chain

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/asn1"
	"fmt"
	"math/big"
)

// A P256Key is the public key of a passkey or of a phone's secure chip: an uncompressed point, as in SEC 1.
type P256Key [65]byte

// NewP256Key converts a key of the standard library.
func NewP256Key(key *ecdsa.PublicKey) (P256Key, error) {
	point, err := key.Bytes()
	if err != nil || key.Curve != elliptic.P256() {
		return P256Key{}, fmt.Errorf("%w: the key is not on the curve P-256", ErrMalformed)
	}
	return P256Key(point), nil
}

// Address returns the account whose first key this is.
func (k P256Key) Address() Address { return keyAddress(k[:]) }

// Verify checks an ECDSA signature of the message's SHA-256 hash.
func (k P256Key) Verify(message []byte, signature P256Signature) bool {
	r, s := new(big.Int).SetBytes(signature[:32]), new(big.Int).SetBytes(signature[32:])
	key, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), k[:])
	hash := sha256.Sum256(message)
	return err == nil && signature.isLow() && ecdsa.Verify(key, hash[:], r, s)
}

// MarshalText implements encoding.TextMarshaler.
func (k P256Key) MarshalText() ([]byte, error) { return appendHex(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *P256Key) UnmarshalText(text []byte) error {
	if err := parseHex(k[:], text); err != nil {
		return err
	}
	if _, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), k[:]); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return nil
}

// A P256Signature is r and then s. Anyone can negate s, so only the lower of its two values is valid.
type P256Signature [64]byte

var (
	p256Order     = elliptic.P256().Params().N
	p256HalfOrder = new(big.Int).Rsh(p256Order, 1)
	p256HighestS  = p256HalfOrder.Bytes()
)

func (s *P256Signature) isLow() bool { return bytes.Compare(s[32:], p256HighestS) <= 0 }

// ParseP256Signature reads a signature in ASN.1 DER, as chips and authenticators give it, and lowers its s.
func ParseP256Signature(der []byte) (signature P256Signature, err error) {
	var values struct{ R, S *big.Int }
	inRange := func(n *big.Int) bool { return n.Sign() > 0 && n.Cmp(p256Order) < 0 }
	if rest, err := asn1.Unmarshal(der, &values); err != nil || len(rest) > 0 || !inRange(values.R) || !inRange(values.S) {
		return signature, fmt.Errorf("%w: not a P-256 signature in DER", ErrMalformed)
	}
	if values.S.Cmp(p256HalfOrder) > 0 {
		values.S.Sub(p256Order, values.S)
	}
	values.R.FillBytes(signature[:32])
	values.S.FillBytes(signature[32:])
	return signature, nil
}
