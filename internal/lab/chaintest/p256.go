package chaintest

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"

	"kestrel/chain"
)

// Card returns a P-256 key, which is always the same.
func Card() (*ecdsa.PrivateKey, chain.P256Key) {
	secret := must(ecdsa.ParseRawPrivateKey(elliptic.P256(), bytes.Repeat([]byte{7}, 32)))
	return secret, must(chain.NewP256Key(&secret.PublicKey))
}

// Endorse signs a payment as a card does. It follows RFC 6979, so the bytes are the same in every run.
func Endorse(p *chain.Payment, card *ecdsa.PrivateKey, sendKey chain.PrivateKey) {
	hash := sha256.Sum256(new(p.Challenge(sendKey.Public()))[:])
	signature := must(chain.ParseP256Signature(must(card.Sign(nil, hash[:], crypto.SHA256))))
	p.Endorse(chain.Endorsement{Key: must(chain.NewP256Key(&card.PublicKey)), Signature: signature}, sendKey)
}
