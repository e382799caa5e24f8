package keyfile

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"

	"kestrel/internal/state/fsync"
)

// ErrPEM means that [Load] was given a file for [LoadP256].
var ErrPEM = errors.New("this needs an Ed25519 key from 'kestrel key new', and not a PEM file")

const pkcs8Block, sec1Block = "PRIVATE KEY", "EC PRIVATE KEY"

// SaveP256 is [Save] for a P-256 key, which it writes as PKCS #8 in PEM.
func SaveP256(path string, key *ecdsa.PrivateKey) error {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return fsync.Create(path, pem.EncodeToMemory(&pem.Block{Type: pkcs8Block, Bytes: der}))
}

// LoadP256 reads what SaveP256 or OpenSSL wrote, if the file is private.
func LoadP256(path string) (*ecdsa.PrivateKey, error) {
	text, err := ReadPrivate(path)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		var parsed any
		switch block.Type {
		case pkcs8Block:
			parsed, err = x509.ParsePKCS8PrivateKey(block.Bytes)
		case sec1Block:
			parsed, err = x509.ParseECPrivateKey(block.Bytes)
		}
		if key, ok := parsed.(*ecdsa.PrivateKey); ok && err == nil && key.Curve == elliptic.P256() {
			return key, nil
		}
	}
	return nil, fmt.Errorf("%s holds no unencrypted P-256 private key", path)
}
