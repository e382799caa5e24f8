// Package hsm signs with Ed25519 and P-256 keys that stay in a hardware security module, through PKCS #11.
package hsm

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"encoding/asn1"
	"errors"
	"io"
	"math/big"
	"sync"
)

// ErrCurve refuses a key that could never sign a payment.
var ErrCurve = errors.New("the key in the HSM is neither Ed25519 nor P-256")

var (
	errNoKey     = errors.New("the HSM has no such public key")
	errSignature = errors.New("the HSM's signature does not go with its public key")
)

// A Key is a crypto.Signer that is safe for concurrent use. It lasts until Close, or until the program ends.
type Key struct {
	helper *helper
	public crypto.PublicKey
	// logIn tries only once, since a few wrong PINs lock a token.
	logIn func() error
}

// Open finds a key. It asks for the PIN only if the token hides the public half.
func Open(uri URI, pin func() ([]byte, error)) (*Key, error) {
	return open(uri, pin, func(k *Key) error {
		err := k.readPublic()
		if errors.Is(err, errNoKey) {
			if err = k.logIn(); err == nil {
				err = k.readPublic()
			}
		}
		return err
	})
}

// Generate has the token make a key that can never leave it. It fails if the URI names one already.
func Generate(uri URI, pin func() ([]byte, error), p256 bool) (*Key, error) {
	request := Request{Action: GenerateEd25519}
	if p256 {
		request.Action = GenerateP256
	}
	return open(uri, pin, func(k *Key) error {
		if err := k.logIn(); err != nil {
			return err
		}
		if _, err := k.helper.ask(request); err != nil {
			return err
		}
		return k.readPublic()
	})
}

func open(uri URI, pin func() ([]byte, error), find func(*Key) error) (*Key, error) {
	h, err := startHelper()
	if err != nil {
		return nil, err
	}
	token, err := h.ask(Request{Action: OpenToken, URI: uri})
	k := &Key{helper: h, logIn: sync.OnceValue(func() (err error) {
		request := Request{Action: LogIn}
		if !token.PINPad {
			request.Data, err = pin()
		}
		if err == nil {
			_, err = h.ask(request)
		}
		return err
	})}
	if err == nil {
		err = find(k)
	}
	if err != nil {
		k.Close()
		return nil, err
	}
	return k, nil
}

func (k *Key) readPublic() error {
	answer, err := k.helper.ask(Request{Action: ReadPublicKey})
	if err == nil {
		k.public, err = parsePoint(answer.Point)
	}
	return err
}

// parsePoint takes a bare point, or one in an OCTET STRING. Tokens differ in that.
func parsePoint(point []byte) (crypto.PublicKey, error) {
	const p256Size = 65
	if size := len(point) - 2; (size == ed25519.PublicKeySize || size == p256Size) && point[0] == asn1.TagOctetString && int(point[1]) == size {
		point = point[2:]
	}
	switch public, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), point); {
	case len(point) == 0:
		return nil, errNoKey
	case len(point) == ed25519.PublicKeySize:
		return ed25519.PublicKey(point), nil
	case err == nil:
		return public, nil
	}
	return nil, ErrCurve
}

// Public returns an ed25519.PublicKey or an *ecdsa.PublicKey.
func (k *Key) Public() crypto.PublicKey { return k.public }

// Unlock asks for the PIN now, and not at the first signature.
func (k *Key) Unlock() error { return k.logIn() }

// Sign returns only a signature that it has verified.
func (k *Key) Sign(_ io.Reader, digest []byte, _ crypto.SignerOpts) ([]byte, error) {
	if err := k.logIn(); err != nil {
		return nil, err
	}
	if public, ok := k.public.(*ecdsa.PublicKey); ok {
		return k.signP256(public, digest)
	}
	answer, err := k.helper.ask(Request{Action: SignEd25519, Data: digest})
	if err == nil && !ed25519.Verify(k.public.(ed25519.PublicKey), digest, answer.Signature) {
		return nil, errSignature
	}
	return answer.Signature, err
}

func (k *Key) signP256(public *ecdsa.PublicKey, digest []byte) ([]byte, error) {
	answer, err := k.helper.ask(Request{Action: SignP256, Data: digest})
	if err != nil {
		return nil, err
	}
	half := len(answer.Signature) / 2
	r, s := new(big.Int).SetBytes(answer.Signature[:half]), new(big.Int).SetBytes(answer.Signature[half:])
	if !ecdsa.Verify(public, digest, r, s) {
		return nil, errSignature
	}
	return asn1.Marshal([]*big.Int{r, s})
}

// Close ends the session with the token.
func (k *Key) Close() { _ = k.helper.stop() } // All its answers have been checked.
