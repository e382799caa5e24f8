package client_test

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
)

// A chip counts its prompts, of which its user cancels the first.
type chip struct {
	*ecdsa.PrivateKey
	prompts atomic.Int32
}

func (c *chip) Sign(random io.Reader, hash []byte, options crypto.SignerOpts) ([]byte, error) {
	if c.prompts.Add(1) == 1 {
		return nil, errCancelled
	}
	return c.PrivateKey.Sign(random, hash, options)
}

func (c *chip) assert(challenge []byte) (a chain.Assertion, err error) {
	a.AuthenticatorData = append(make([]byte, 32), 5, 0, 0, 0, 0)
	a.ClientDataJSON = []byte(`{"type":"webauthn.get","challenge":"` + base64.RawURLEncoding.EncodeToString(challenge) + `","origin":"https://a.example"}`)
	clientData := sha256.Sum256(a.ClientDataJSON)
	hash := sha256.Sum256(slices.Concat(a.AuthenticatorData, clientData[:]))
	a.Signature, err = c.Sign(rand.Reader, hash[:], crypto.SHA256)
	return a, err
}

func TestAP256KeyIsAskedOnceHoweverManyLanesAreTried(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startIn(t, chain.LatestProtocol, 3)
		f.Run()
		var sends atomic.Int32
		for _, node := range f.Nodes {
			node.Intercept(func(p *chain.Payment, r reply) {
				if p.Payer != f.Address(0) && sends.Add(1) <= 2 {
					rpctest.Lose(p, r)
				} else {
					f.Accept(p, r)
				}
			})
		}
		for _, asPasskey := range []bool{false, true} {
			key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
			must(t, err)
			device := &chip{PrivateKey: key}
			signer, err := client.NewSigner(device)
			must(t, err)
			if public, _ := chain.NewP256Key(&key.PublicKey); asPasskey {
				signer = client.NewPasskey(public, device.assert)
			}
			funding, purchase := f.prepare(5, 0), f.prepare(5, 50*time.Second)
			funding.Payee, purchase.Payer = signer.Account(), signer.Account()
			_, err = f.pay(funding, chain.Locked)
			must(t, err)

			sends.Store(0)
			_, err = f.Pay(f.ctx, signer, purchase, chain.Locked)
			equal(t, errors.Is(err, errCancelled) && sends.Load() == 0, true)
			for range 2 {
				_, err = f.Pay(f.ctx, signer, purchase, chain.Locked)
				must(t, err)
			}
			equal(t, sends.Load() > 2, true)
			equal(t, device.prompts.Load(), 2)
		}
	})
}
